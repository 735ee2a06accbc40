# An interrupted copy left its upload on a store

Broken promise. Fixed.

**How it showed.** The check of the promises failed once on a slow machine: a minute after the last fault, a store still had one file of an unfinished upload.

**Cause.** The record was not kept, so this is inferred. Uploads among the tables were aborted once at a takeover, on the stores that answered then, and later only
in folders that the sweeper had just looked at. But a store that catches up is sent files of any age. If that was interrupted, the upload lay in a folder that nobody
would look at for minutes, and the store itself waits 15.

**Fix.** With several stores, the coordinator asks each for its uploads every 5 s, and aborts those in the folders of writes that have ended.

**Test.** `tests/test_store.py::test_an_interrupted_copy_is_aborted_in_a_folder_that_is_no_longer_watched`

**Found by** `tests/test_promises.py`.
