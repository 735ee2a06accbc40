# Surviving the coordinator

**The problem.** A pause of 4 s made every worker delete its copies, and cost a job of 41 s another 28. With a standby, a kill or a pause of 2.5 s
ended the job, and sending it again cost 57 s more. A long write also died with its client's connection.

## What each part gains

These are single runs of the reconciliation on capped links, on a machine with a load of over 100. Every answer was checked.

| Change | Fault | Calm | With the fault | More than calm, before |
|---|---|---|---|---|
| A lapse keeps the registration | The coordinator pauses for 4 s; 30 s of wire | 38.0 s | 46.1 s | 28 s |
| Adoption | It is killed, and the job is sent to the standby; 60 s of wire | 90.7 s | 96.5 s | 57 s |
| Jobs | A `CREATE TABLE AS` bound by CPU, with 3 failovers, 18 kills among 4 workers, and appends | 244 s | 284 s | It failed |

Later runs had eight cores that little else used:

| Fault | Calm | With the fault |
|---|---|---|
| A pause of 4 s; 30 s of wire; 272f9ed1 | 35.4 s | 40.9 and 38.8 s |
| The same, with reconnection | 36.8 s | 38.4 and 39.0 s |
| A kill, with a standby; 60 s of wire | 72.6 s | 78.9 s |
| A pause of 2.5 s, with a standby | 72.6 s | 77.8 s |

Nothing was changed to make the pause cheaper, so the first two rows differ by chance. No finished task runs again, but the lapse stops 13 or 14 attempts, and 25 to 50 MB cross the narrow link again.
Suspending them would save that. We did not try it, because a cut-off worker must have stopped a cancelled query's tasks within 5 s.
In another run of the last row, the old coordinator was quick enough to send 57P01. The benchmark sends a statement again only after a lost connection, so that run gave no figure.

## Choices

The alternatives here were rejected by reasoning, and not built.

**A lapse keeps the connection.** A worker could register again and report its copies. But the waking coordinator would first see every old connection closed,
and withdraw all winners. On the old connection nothing has to be taken back. A worker leaves it for a successor that it has heard of.

**A registration can move to a new connection.** A coordinator that was cut off gave up all copies after 1.5 s. Now the scheduler gives up nobody while every worker is silent,
for up to 12 s, since nobody could compute anything again meanwhile. Those that return first get no task for up to 3 s, since it would miss the others' copies.
That alone was not enough. TCP doubles its pause between retransmissions, so after a cut of 7 s the old connection stays silent until 12.6 s, and the worker would register again as a stranger.
Taking it back under its old id would have meant resetting its attempts, copy orders, logs and plans. Instead both ends count their messages, and replay on the new connection what the other lacks.
Nothing above the link knows. The cost is that commits wait for a witness for 12 s, and not 5, when all workers really vanish without closing their connections.

**A checkpoint is one moment of the whole query.** A log of winners would be smaller, but its reader would have to work out again which outputs were made from which.
A copy of the scheduler's state, fingerprints included, turns adoption into a loss of attempts and copies, which recovery already keeps exact.
Each save replaces one object, so a lost or late write does no harm. Saves were paced to 2 MB a second, and a wide shuffle of 0.3 TB then sent 200 to 290 MB of them.
They now slow down towards 50 kB a second, as far as that risks no more than a fifth of the work so far, or 30 s. Writing only what has changed would risk nothing, and has not been tried.

**The adopting query keeps the dead one's ids.** Blocks are sealed with their names. An alias for each winner would have reached every part of the exchange.
Instead, each epoch has its own range of numbers for attempts and objects.

**The planner is replayed, and the result is checked.** Storing the planner's state would have tied a format to all of its insides, and would prove nothing about a new snapshot.
The checkpoint has the planner's inputs instead, and a digest of what each stage's tasks were sent. Runtime filters, sort ranges, files and `now()` are in that digest or in an input stage.

**Checkpoints are not in the root.** A read would then commit, and could be held up like a write. A successor reads them before it sweeps anything.
A job's record and pins are in the root, since its success must be one commit with its rows.

**A write's folder is inherited.** Copying its files would take as long as writing them. So once a write has a checkpoint, its coordinator no longer deletes the folder without asking the root.

## What went wrong

With a pause of 2.5 s and a standby, the first version took 143 s and kept nothing. The old coordinator woke up, found its lease gone and dropped its clients.
It then took their queries for abandoned, and had the workers delete their copies. The tests had missed that, since they woke it only after the workers had moved.
It now lets the workers go first. With 30 s of wire, that fault then took 44 s. In that run 16 of the first stage's 30 tasks ran again, and we do not know why.

A write counted as resumable if nothing came before it in its transaction. So `RESUME QUERY` committed the first half of `INSERT ...; DELETE ...`.
Storing the rest of the script cannot work for a pipeline, whose rest may not have been sent. A write is now resumable only outside any block, even an implicit one.

A checkpoint is deleted up to 2 s after its statement ends, and a successor listed every one as a failed query, with the advice to send it again. That doubled the rows of a write
that had committed. The root proves only that a write has not committed, so any other write is now left out of the list, as short queries are.

At first every successor gave the orphans a whole grace period, so frequent failovers kept dead queries' spools for up to 200 s. Now `checkpoints/first-seen` says when each was first found, by the store's clock.
A checkpoint's own date would not do, since a query that makes no progress saves nothing. Adding up the terms would leave out the time between them.

## Left to do

- A coordinator that is cut off from most workers, but not from all, still gives their copies up after 1.5 s.
- Scouts run again. So does all of a `REFRESH` that reads as the view's owner, and the last stage of a `CREATE TABLE AS` in another catalog.
- A checkpoint is written whole. Its size and cost at 10 TB have not been measured.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Sending a statement again

Once a query has run for 2 s, the coordinator saves its progress in the store about twice a second. A shorter query saves nothing.
A query of very many tasks is saved less often, so that a failover can cost it a fifth of its work, or about 30 s if that is less.
After a failover, workers and the successor keep its output and its table versions for 45 s, and then delete what nobody has claimed. Further failovers do not extend that time.
Only a coordinator that is stopped with no standby deletes at once the results that clients have begun to read.

If the same user sends the same text with the same parameters and settings in that time, the new query adopts the finished tasks, also of a stage that was half done.
`reused` in `system.queries` says how many. It computes a stage again, with all that follows from it, if:

- the stage now reads other files, or has another value of `now()`;
- it calls a function such as `random()`;
- the cluster runs another build.

A write adopts its finished files too, but only if the catalog proves that it had not begun to commit. Otherwise it is simply a second write,
so [look before you repeat it](../docs/failures.md#writes), or resume it.

### Resuming

The error 57P01 names the id. If the connection was only lost, the successor lists the query in `system.queries`.
It leaves out a write that may have committed, so look at the table before you repeat a write that is not listed.
On a bucket, a write to an attached table writes its files again. It is resumed only if that table still has every snapshot since the write began, or in format version 1 has had no commit. One that creates the table cannot be resumed there.
`RESUME QUERY` returns what the statement would have, from its first row, with its settings, its `now()` and the random values that it has drawn.
Folders, `system`, `pg_catalog` and `information_schema` have no versions, and are read again. Rights are those of now. After an upgrade, random values are drawn again.
`CANCEL QUERY` gives such a query up. [A cancelled query](../docs/clients.md#cancelling) cannot be resumed.

| Error | Cause |
|---|---|
| 42704 | The query was short, is another user's, was cancelled, was adopted already or is over 45 s old. Or it is a write that may have committed |
| 0A000 | It depended on its transaction or on temporary tables, or its text held a secret. A write must have stood alone: the only statement of its message, or followed at once by `Sync` |
| 40001 | One of its names no longer leads to what it read: a table or view was dropped, renamed or replaced, another comes earlier in the search path, or an attached table's version has expired. Or the table that it inserts into, or a column of that, was replaced |
