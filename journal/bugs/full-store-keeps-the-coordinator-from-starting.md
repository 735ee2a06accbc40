# No coordinator starts while a store is too full to catch up

The cluster stayed down. Fixed.

**How it showed.** The third store missed more than it had room for. A restarted coordinator exited, so nothing could be dropped to make room.

**Cause.** Catching up had to make every copy before the coordinator served.

**Fix.** It first deletes what may be outdated, so that the store has the right file or none. It then makes the copies that fit, and leaves the marks in doubt. The comparison that follows each start goes on trying, and holds `/ready` at 503.
Keeping the store absent was the other way. It would not help an old or smaller disk, or the root's two stores.

**Cost.** The cluster serves while some files have one copy, and lists the stores every 16 s until they have two. If the other copy's disk is lost meanwhile, those tables give XX001.

**Test.** `tests/test_store_upkeep.py::test_a_coordinator_starts_though_a_store_is_too_full_to_catch_up`.

**Found by** the outside test of backups at a3f88f76.
