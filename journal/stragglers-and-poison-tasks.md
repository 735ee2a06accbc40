# Stragglers and poison tasks

*The part on poison tasks is replaced: a task is now [blamed only on evidence](recomputation.md#blaming-a-task).*

**Decision.** A slow attempt gets one duplicate, on an idle core. A task that sees workers die is run alone, and fails its
query only when bad luck no longer explains the deaths. Each kind of trouble has a budget of its own.

## Stragglers

An attempt is a straggler once half of its stage's tasks have winners, and it has taken three times as long as they did and
0.5 s more. The duplicate goes only to an idle core, so it never delays other work. Those two constants were not tuned.

We slowed one of 6 workers to about a twenty-fifth, by pausing it for 100 ms at a time, which its heartbeats survive. The
main job's join and grouping at 3 million orders takes 0.4 to 2 s undisturbed. The load average was 137, so the spread is wide.

| | Seconds | Extra attempts |
|---|---|---|
| No duplicates | 5.46, 7.04, 5.32, 2.77, 8.83 | none |
| Duplicates | 1.94, 5.17, 9.19, 5.69, 1.63 | 3, 1, 2, 2, 0 |

That shows no clear gain, and we had expected one. So we took turns between slowed and undisturbed runs, with duplicates on,
and read `system.tasks`. Slowed took 2.69, 2.02, 3.57, 1.27 and 2.85 s, and undisturbed 3.73, 2.68, 2.53, 0.46 and 0.90 s: the
machine's noise is as large as the effect. But the attempts are clear. A duplicate began 0.9 to 1.6 s after its straggler,
took 0.1 to 0.3 s, and won eight times of nine. They also show the rule's weakness: a slow worker is not remembered, so it
gets tasks in every stage, and every stage pays that wait again.

With no winners to compare with, any attempt was duplicated after 10 s. That is right for a lone task. But a stage of 600
tasks on 1,200 cores that all wait for the same busy stores would be doubled, and so would the load on the stores. Now a
stage with more than four unfinished tasks and too few winners gets 60 s. This one is reasoned, not measured.

## Tasks that kill their workers

Two promises pull apart. A query completes while half of the workers are reachable. And a task that crashes whatever runs
it must not take the cluster down. From outside, a crash and a kill look the same: a connection closes.

| Option | Verdict |
|---|---|
| Count lost workers among a task's four failures | Not built. When half of the workers go one after another, some task meets four deaths by chance |
| Never count them | Not built. One task then kills every worker in turn |
| Let a dying worker name the culprit | Not built. The kernel's killer allows no last words |
| Run a suspect alone, and weigh each death by how likely it was anyway | Chosen |

After two deaths a task runs alone, so it harms no other and no other can frame it. The chance of each further death is
taken from how fast other workers have died in the last minute, between 0.001 and 0.25. The chances are multiplied.

The idea held. Its thresholds were wrong three times, and each time an innocent query failed.

1. **Four deaths convicted a task on a calm cluster.** Four is half of eight, and promise 3 covers that. We saw it on
   reading the script. The bar went from 1 in 100,000 to 1 in 10 million, which is five deaths.
2. **Killing the busiest worker again and again.** The window over the hot key ends in one long task, so every kill hit it.
   A real run failed with "7 workers died", although each was replaced at once. No statistic tells that from
   poison, so we asked what patience costs. If the dead come back, another try costs one restart of an otherwise empty
   worker. So while at most two are missing, a death counts as 0.25, and it takes fourteen.
3. **A cluster that shrinks anyway.** To spare the last workers, one death alone was enough once over half of the cluster
   was gone. The [long query](clean-up.md#the-long-query) lost workers from six to two, and failed within three minutes. Now that
   case only lowers the bar to 1 in 1,000, which one death meets only if no other worker is dying.

| A task that always crashes its worker | Deaths before 58000 |
|---|---|
| 4 workers that stay dead | 3 |
| 8 or more that stay dead | 5 |
| Workers that are restarted at once | 14 |

What is left: whoever kills the same task's worker fourteen times running fails its query. And a task that takes longer than
the time between such kills cannot finish until they stop, since tasks have no checkpoints.

## The other budgets

| Trouble | What follows | The query fails |
|---|---|---|
| A lease lapsed, or a worker fell silent | Again at once | After 1,000 attempts |
| Out of memory | Again with three times as much, and at last alone | If it fails alone on the largest worker |
| A store is away | Again after 250 ms | After two minutes and four failures |
| A full or broken disk, damaged data | Again on another worker | At the fourth failure |

Two of these were wrong. The two minutes counted from a task's first failure, so two short outages an hour apart ended a
long task's query. And when the only connected worker had a full disk, a task used all four failures there in 30 ms, while a
sound worker was reconnecting. The simulation found that (seed 2623). A task now waits a second before it returns to a
worker that has failed it.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

| What happens | Queries in flight | If it does not pass |
|---|---|---|
| **A task** runs out of memory | It runs again with three times as much, and finally alone on the largest worker. Its operators then spill early enough to leave a quarter for large rows. After 10 s it preempts what is in its way | 53200, naming the stage. No other query is harmed |
| … crashes its worker, by a stack overflow or an abort | The worker reports which attempt it was, and restarts. The task runs again elsewhere. | 58000 at the second crash |
| … has its worker killed by the kernel for want of memory | The worker reports that once it restarts in the same folder. After 2 reports the task runs alone | 53200 after 2 more, from two hosts if there are several. That is usually the sixth death |
| … has its worker killed in any other way | It runs again, and after 24 deaths alone | 53000 after 8 more while no other worker dies, or after 100 in all |
| … never ends | Other users get their share of its user's slots after 3 s, and short queries pass it. Each user runs only a few large queries at a time, not counting those that have finished no task for 30 s | |
| … never ends, and a query has gone 30 s without a slot on a worker that is getting its tasks done | That query takes turns of at least 30 s on such a worker, with the younger half of its user's attempts, or of everybody's if that user has none. A stopped attempt starts over, and its turns grow fourfold | |
