# A coordinator or a worker writes over a file called `cluster-id` in its folder

Lost data. Fixed.

**How it showed.** Started with `--dir /data`, either replaced another program's `/data/cluster-id` with its own checkpoint.

**Cause.** The file was taken for ours because of its name. One that could not be parsed counted as a damaged checkpoint.

**Fix.** In a folder that no node has marked yet, such a file makes the node refuse to start, and name it.

**Test.** `tests/test_local_cluster.py::test_a_node_writes_over_no_file_of_another_program`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
