# A crash loses the audit trail's last seconds

Lost data (kn9). Fixed for a crash of the process, and for a stop while the stores are slow.

**How it showed.** An acknowledged `DELETE` was missing from the trail after the coordinator was killed.

**Cause.** Events waited in memory for up to 5 s, and a statement had none until it ended.

**Fix.** `audit/ledger.rs` adds each statement's start and each event to a local file, which takes the number of its batch. The next coordinator in that folder stores the batches that the store lacks, so none comes twice.

The outside test of this fix found that a crash then showed a transaction's writes as done though they never committed, and missed loads, waiting statements and a read's objects.
An open transaction now leaves a commit of unknown outcome (`tests/test_trail_through_faults.py`).

The first version wrote on the statement's own thread, so a disk that hung stopped logins, as `test_a_standby_whose_own_disk_fails_takes_over` showed. `audit/disk.rs` now waits at most 0.2 s.

**Cost.** Up to three small writes for each statement, without a sync.

**A lost folder.** Each commit now carries, in the root, the events of the changes that no stored batch has (`audit/tail.rs`). A successor looks for them in the predecessor's last files, and stores the rest.
That file gives way if the predecessor's own later batches still come. Storing a batch before each acknowledgement was rejected, since it adds a request and a file to every write.
It costs no request for a commit. The root grows by those events, compressed: at most 512 KiB before compression, and a batch is written early at 128 KiB. The tests are in `tests/test_trail_of_changes.py`.

**Left.** A lost folder or a power cut still loses 5 s of logins, reads, refusals and uses of the Iceberg catalog. So it does a change, if one late batch of a replaced coordinator arrives and the next does not.
A standby stores its leftovers only once it serves, and an outage still drops what passes 64 MiB.

**Test.** `test_a_crash_loses_no_event_of_the_trail_and_repeats_none` in `tests/test_watching.py`.

**Found by** the outside review of known issues at a3f88f76.
