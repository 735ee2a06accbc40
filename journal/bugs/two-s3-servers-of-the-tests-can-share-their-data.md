# Two S3 servers of the tests can share their data

Broken promise. Fixed.

**How it showed.** Each test process starts its own SeaweedFS, on ports that it draws from 2,000 sets. With ten processes, two draw the same in about one run of 45.
Staged, the second server listed the first one's buckets, and could not read its own objects once the first had stopped. No failed run has been traced to it.

**Cause.** The servers have different hosts, but SeaweedFS names its sockets in `/tmp` after its ports alone.

**Fix.** A server holds a lock on its set of ports for as long as it lives, and takes the next set if the one that it drew is held.

**Test.** `tests/test_harness.py::test_two_s3_servers_that_draw_the_same_ports_keep_their_data_apart`

**Found by** a developer, reading the tests.
