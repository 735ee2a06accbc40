# A coordinator that starts from a snapshot deletes an export that was acknowledged

Lost data. Fixed.

**How it showed.** A store was copied during an export. If the copy was started beside the live cluster while that was still placing the files, it deleted them, and the live cluster then acknowledged the export.
A later restore deleted a finished export too, if the request for its empty marker had landed late and the bucket had refused to delete its hidden files.

**Cause.** [An export that looked unfinished](interrupted-export-is-taken-for-complete.md) was taken to have failed. That proves neither that it was never acknowledged, since one object stood for both "begun" and "done",
nor that it never will be, since nothing told its writer to stop.

**Fix.** The two coordinators agree through the export's folder, in `publication.rs`. The export writes `_published` and then looks for `_abandoned`. The other writes `_abandoned` and then looks for `_published`. So at most one
goes ahead, on any service, with or without conditional writes. These two are never changed, and are deleted after the hidden files. In case all of those land late, the first marker's name counts the files,
and an export that has them all and a later `_SUCCESS` is kept. Until it can write `_abandoned`, a coordinator hides the files and deletes none.
A refused look for `_abandoned` must count as its absence, for keys that may not list. A tester lost an export that way, so the other coordinator also fills the first marker, which the export must find empty.
Two neighbouring faults went with it. An export that was found complete never got its `_SUCCESS`. And a replaced coordinator gave a plain error for an export that its successor found complete, and now says that it is in doubt.

**Cost.** Each export to a folder takes two more small reads, and one more listing and deletion. The root's `leftovers` have a new member, `may_go_on`.

**The drill still failed the export,** because it could not tell a live writer from a dead one. An export now changes `_lease` beside its hidden folder every 2 s (`lease.rs`), and the other coordinator
touches nothing until that has stood still for 15 s. The export of an earlier version renews nothing, and is left alone for a day. A writer that is stalled for longer is still given up,
and then fails by the agreement above, so no acknowledged export rests on the timer. Three other ways were weighed and not built:

- Never to clean up in doubt would leave the files of every export that a crash interrupts on S3, where each takeover is in doubt.
- To finish the export in its writer's place could publish one whose client was told that it had failed.
- To compare the stores' addresses would miss a drill on cloned machines or in another namespace, which has the same ones.

**Test.** `tests/test_exports.py::test_a_restore_keeps_a_complete_export_whose_hidden_files_all_landed_late` and the four tests after it

**Found by** a tester of an earlier fix.
