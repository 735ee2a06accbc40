# The cores that a cluster wants

**Decision.** The coordinator publishes the cores that would do the work that is left within a minute, and never fewer than have a task. A query waits ten minutes for a first worker.

## The problem

The manual said to scale on unfinished tasks. A task may take 10 ms or a minute, so that figure gave no number of workers. And a query failed after 30 s without one, which is less than a machine takes to start.

## Options

These were weighed by argument. Only the last was built, and it has not met a real autoscaler.

| Figure | Why not |
|---|---|
| The workers' CPU | It is never above what there is, and is nothing with no workers |
| The work left, over the horizon | It falls as the job goes on, so workers would be drained under it and the job would end ever more slowly |
| The busy cores plus that | It adds the same work again at each look, and overshoots |
| **The larger of the two, with a core for each query** | A crowd of short queries has little work left at any moment, and still needs cores |

A query's bytes are priced as its ended tasks' were, and at 50 MB a CPU second before any has ended. It counts for no more cores than it has tasks.
One that waits for its client, a store or its role's memory counts for none. A query that came and went between two looks keeps one core wanted for the horizon, and so does a commit while it waits for a witness.

`/demand` needs no login. With one, the autoscaler would need a user and TLS before the first query could run.

## A standby that is ready

Disruption budgets and rolling updates count ready pods, but a service sends clients to all of them.

| Option | Verdict |
|---|---|
| The standby relays clients to the holder | Half of the results take another hop, and replacing the standby cuts their connections |
| **A sidecar labels the pod that serves, and the service selects that label** | The engine needs only a port for probes. A failover needs the API server, as it does with readiness |

KEDA is used because Kubernetes' own autoscaler does not go down to no pods.
