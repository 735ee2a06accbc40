# On a full store, the audit trail cannot be read

Outage (h3e). Fixed.

**How it showed.** `system.audit` and `system.history` gave 53100, while other tables could be read.

**Cause.** A read first stores the waiting events, and failed with that write.

**Fix.** If that write finds no room, the query reads the stored files together with the events that wait in the coordinator's memory and folder.
Reading only the files would hide the latest events without a word. Giving the trail the catalog's reserve would let queries use that up.

**Cost.** Such a query holds a copy of the waiting events, which is charged to its user.

**Test.** `tests/test_trail_on_a_full_store.py`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
