# `crossdock up` keeps its ports

**The problem.** `up` found free ports by binding them, and closed them before its nodes started. Another program, or another `up`, could take one in between, or while a node restarted (up2).

| Option | Verdict |
|---|---|
| Start again with other ports | It does not cover a node's restart, when clients know the ports |
| Hand the listening sockets to the nodes | While a node is down, connections would hang and not be refused |
| Hold a bound socket with `SO_REUSEADDR` | It keeps out no server, since they all set that too |
| **Hold a bound socket with only `SO_REUSEPORT`** | Chosen. Only the store and the coordinator that `up` starts set that option |

The socket first listens without that option, which proves that the port is free, even of another `up`. It then stops listening, and stays bound.
A node that is started by hand never sets the option, so two cannot share a port by mistake.
