# A disk that is put back while a coordinator starts is served without a wait for its witnesses

Lost data. Fixed.

**How it showed.** By reading, and staged. A coordinator had read the root, and was waiting for workers, when the store was given an older disk. It took that one over, though the worker that it listed was away.

**Cause.** The root was read once to decide whom to wait for, and again to take over. Nothing checked that both came from the same life of the store.

**Fix.** The takeover checks that, unless a store that has run throughout vouches for the root. If the store has restarted, so does the coordinator, and it waits afresh.
It now does the same, and no longer exits, if its only store is away for too long during a start.

**Test.** `tests/test_old_disks.py::test_a_disk_that_is_put_back_during_a_start_is_not_served_before_its_witnesses_are_heard`

**Found by** a developer, reading the code.
