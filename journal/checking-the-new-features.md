# Checking results from workers, policies, kept bounds and overload

**Decision.** They are a mode of their own, `promises features`, with rules that are added to the judge's. CI's rounds and rules stay as they were, and CI does not run this one.
[The check's README](../tests/promises/README.md) says what it does.

## Every run

All used a release build of ed4581c3, with four workers on eight shared cores of a machine with a load of 60 to 130. Each had 21 faults, three of them spikes.

| Seed | Statements | Verdict | Cause |
|---|---|---|---|
| 771201 | 4,665 | BROKEN | The draft's rule. A part was asked for after its sender had been paused, and got 42704, as does the ticket of any failed query |
| 771202 | 9,404 | BROKEN | The draft's rule expected 58000 of a lost sender, which gives 53000. And none of the guest's results came from workers |
| 771203 | 9,129 | The tally crashed | Judged again once that was mended, it lacked only a guest's result from workers |
| 771204 | 5,175 | Kept | 21 of 21 lies were found |
| 771205 | 7,194 | Kept | 21 of 21 lies were found |
| 771206 | 5,723 | Kept | 21 of 21 lies were found |

The first three ran on drafts of the mode. Three more starts were stopped within two minutes: 771201 since workers with `--result-port` need 448 MiB, and 771204 and 771205 to mend the tally.

## What was seen

- A result of 31 MB came through the coordinator in spite of `crossdock-from-workers`, whenever the planner had guessed it small and given it one task. So the check's long results are materialized first.
- In the spikes of 771204 and 771205, 788 reads ended well, 345 were refused, and 492 ran into their deadline of 2 or 4 s. No promise bounds that share.

## What is not covered

- ADBC does not say who sends a result that it takes at once, so the loss of any worker excuses its failure. Parts that are taken one by one are excused only by their own senders.
- The guest only reads, and the policy and the mask never change during a run. The other program's files are a local folder of Parquet, and no attached catalog.
- The coordinator is killed, drained and replaced, but not paused or cut off. No worker is made slow, no store loses its disk, and a spike never fills the queue.
