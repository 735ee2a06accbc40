# With `CROSSDOCK_URL` set, the commands that `up` prints open another cluster

Lost data. Fixed.

**How it showed.** `crossdock sql --home scratch` ran its statements, a `DROP TABLE` as much as any, on the cluster that the variable named. So did `load` with `CROSSDOCK_SERVER`.

**Cause.** An address from the environment counted like one on the command line, and won over the local cluster.

**Fix.** If a home is given, a cluster is running there, and the environment has an address, the command refuses to choose. The commands that `up` prints unset those variables.

**Test.** `tests/test_local_cluster.py::test_a_command_for_a_local_cluster_never_follows_the_environment_to_another`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
