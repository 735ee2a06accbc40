# A store's server returns while its work on the disk goes on

A test that failed by chance. Fixed.

**How it showed.** `a_store_that_comes_back_empty_is_neither_read_nor_written` could not remove the stopped store's folder, once, under load.

**Cause (read).** Stopping dropped the tasks, but not the blocking work that they had started, such as making the ballast.

**Fix.** The server waits for that work.

**Test.** The same one, which shows the race only rarely.

**Found by** a run of the Rust tests at b99f07cc.
