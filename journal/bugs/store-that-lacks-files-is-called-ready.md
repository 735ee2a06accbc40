# A store that restarts without some files is called ready

Lost data. Fixed.

**How it showed.** `/ready` said 200, and replacing the neighbour's disk then lost those files.

**Cause.** The mark was trusted after a restart in place, and two stores were never compared.

**Fix.** The stores are compared after each restart and takeover, and `/ready` waits for that.

**Cost.** A listing of every table each time.

**Test.** `tests/test_store_upkeep.py::test_ready_means_that_the_next_disk_may_be_replaced`.

**Found by** the outside test of backups at a3f88f76.
