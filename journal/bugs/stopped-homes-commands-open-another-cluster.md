# With `CROSSDOCK_URL` set, a command for a home whose cluster is down opens another cluster

Lost data. Fixed.

**How it showed.** `crossdock sql --home scratch 'DROP TABLE orders'` was refused while the scratch cluster ran. Once that had stopped, it dropped
the table of the cluster that the variable named. So it went for `load` with `CROSSDOCK_SERVER`, and for a mistyped home.

**Cause.** [The earlier fix](ups-commands-open-another-cluster.md) took a home to be meant only while a cluster ran in it.

**Fix.** `--home` on the command line says which cluster is meant, whether or not it runs. `CROSSDOCK_HOME` still counts only while one does,
since it may be set merely to move the shell's history.

**Test.** `tests/test_local_cluster.py::test_a_command_for_a_home_whose_cluster_is_down_does_not_follow_the_environment_either`

**Found by** a tester of an earlier fix.
