# Deleting and overwriting only on proof

Four losses had one cause: something was deleted or overwritten because nothing spoke for it. A URL could not be mapped, a name looked like ours, a copy was shorter,
or a file had appeared in a dropped folder. The rule is now the reverse: a file stays unless something proves it needless. A leak is better than a loss.

One gate for all deletions was considered, and not built. The proofs differ too much for a gate to check more than the epoch. So this page lists each call with its proof.
"Confirmed" means that the coordinator checks its epoch and the stored root after it has looked, and before it acts.

## Files of tables (`catalog`)

| Call | Proof |
|---|---|
| `sweep::delete_waste_in`, also for `late_files` | The stored root calls the folder abandoned or dropped. Or it is committed, every manifest was read, every URL was mapped, and none names the file. On a bucket, the drop has not deleted that name before. Confirmed |
| `Sweeper::pass`, discarded folders | This process's own writer gave the folder up. Not confirmed: no root names its files |
| `Sweeper::delete_unlisted_metadata` | A commit took the file off the table's log, it lies in that table's folder, and no query or expiry holds it. Not confirmed: no later root lists it again |
| `Sweeper::delete_old_tombstones` | The name has our form, and its folder is no longer watched. Confirmed |
| `Expired::delete` | An expired version names it inside the table's folder. All kept lists and manifests were read, and none names it, under any bucket. Confirmed |
| `delete_foreign_files` | A client asked. No version or pending expiry has the name, while commits to the table wait. Confirmed, and conditional on the object's tag |
| `uploads::abort_uploads_in` | The upload's write can no longer commit. No object is touched |
| The S3 endpoint in `frontend` | It deletes only the parts of the upload that the client completes or aborts |

## Copies (`catalog`, `storage`)

`soundness` ranks a copy as missing, refused by its store, served, or whole by the checksums inside it.

| Call | Proof |
|---|---|
| `copies::copy` | The place is empty, or `may_replace` holds: the source is whole and the target is not; or both stores were given the same bytes and only the source still has them; or one is a prefix of the other, and the longer wins unless only the shorter ends as its format demands |
| `repair::repair` | `may_replace`, and the source is checked again as it is sent. Confirmed, and conditional on the target's tag |
| `delete_stand_ins` | Both holders' copies were read, and are as sound as the third. Otherwise it stays for the repair, or is set aside if it may be another file. Confirmed, conditional |
| `delete_outdated` | The store is behind, the name is reusable, the bytes differ, and the current copy is as sound. Otherwise it is set aside first. Confirmed, conditional |
| `catch_up::delete_waste` | The store is behind, its neighbour lacks the file, and the root has no such table, or all of the table's metadata was read and lacks the name. Confirmed, conditional |
| `readmission::readmit` | This process wrote that name again while the store was excluded. Confirmed, conditional |
| `reused_names::set_aside` | The file has been copied to `set-aside/`, or its store refuses to serve it |
| `make_second_copies` | The root still has the first format, whose one copy is on the home store |
| `Storage::complete_copies` | The file is not committed yet, and was just copied to the holder that lacked it. The other holder's copy is seconds old, and is not read |

## The catalog's own objects

| Call | Proof |
|---|---|
| The root, its copy, the marks and the lease | Compare-and-swap on the version that was read |
| `RootSlot::scrub` | The stored base fails its checksum, and the stored root still names the one in memory |
| `delete_unused_bases` | The base is older than that of the stored root, which is read again before a conditional delete |
| Metadata and outlines | The name belongs to one snapshot |
| Probes, the word of `recover`, tombstones | Nothing else has these names |

## Elsewhere

| Call | Proof |
|---|---|
| The audit trail's `delete_waste` | A coordinator could have written exactly this name, and the file is past its retention or covered by a merged file. That merged file is not read again |
| `sources::staging` | The root recorded the paths before the write began, and its writer has gone. If the root may be a backup's, `publication` must also find the export incomplete |
| `sources::publication`, `sources::lease` | They write only their own markers |
| The janitor, and `adoption` | The name is that of a query that has ended and that nobody may adopt. Spooled data can be made again |
| `storage`'s unfinished uploads and local parts | The process's own upload, by its id |
| A store's drafts and expired uploads, a worker's cache and scratch, and the nodes' folders of `up` | The folder is marked as that node's |
