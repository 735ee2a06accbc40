# Pushing outputs to workers

The index and the uploads described here have since been replaced: see [indexing at the homes](indexing-at-the-homes.md).

**Decision.** A producer keeps its output and pushes each partition to that partition's home, on another machine. Those two
copies commit it. The consumer runs at the home and reads from its own disk. The store gets an output only when it loses a copy, is
still needed after 8 s, or feeds a result that is streaming. This replaces [the first exchange](the-exchange.md) and
[its copies](reading-from-the-producer.md).

## The problem

Every exchanged byte went into a store and came out again. Behind a capped link the main job took 2.86 times what the wire
needed for the scan alone. On S3 each piece was a request: with 96 workers the job made over a million and took 14.5 times the wire's time.

We measure on two shapes, each with an S3 that answers late and throttles. The **narrow** one has 8 workers of 4 cores. The **wide** one
has 96 small workers, each behind a slow link. In both, the job on 30 million orders needs 5.53 s of the wire, and caches start empty.

## Two designs

Both were built in 1a9a917, where `CROSSDOCK_WRITE_THROUGH` chooses between them.

- **Write through.** The producer keeps its output and also writes it to the store, which commits it. Consumers fetch from producers.
  It is simple, and nothing is ever computed again. But every byte crosses a worker's link twice, and the join cannot begin
  before its fetches do.
- **Push.** As above. Every byte crosses once, during the scan, when the workers' outgoing links are idle. It needs
  [recomputation](recomputation.md) for when two machines go at once.

| Seconds, on a busy machine | No faults | A worker killed | The join alone |
|---|---|---|---|
| Narrow, write through | 11.59 | 11.47 | 2.8 to 3.2 |
| Narrow, push | 10.42, 9.85 | 10.32, 11.15 | 2 |
| Wide, write through | 17.32 | 16.59 | 5.7 to 6 |
| Wide, push as first built | 19.16, 17.70 | 18.21 | 3.3 to 4.3 |
| Wide, push with [windows](bytes-in-flight.md) and no uploads | 13.95, 14.03, 13.34 | | |

We expected push to win everywhere, and at first it lost on the wide shape. Its join was faster, as planned, but its scan was slower:
pushes and downloads shared each worker's incoming link, whose queue overflowed. That could be cured, and write-through's second crossing
could not. These runs shared the machine with compilers, so trust their order more than their size. [The benchmarks](earlier-benchmarks.md) have quiet ones.

## What goes to the store

- **By age.** A long query must not have much to redo, so an output that is still needed at 8 s is uploaded, and at 10 s its query starts
  nothing new until it is. The first choice was 6 s, which caught the wide job in its scan and cost it 3 s.
- **The small thing, not the large.** An output inherits the age of the inputs that are kept for its sake. So a join's small output is
  uploaded, and its large inputs are deleted without ever being.
- **Only what was lost.** With 96 homes, one death leaves every output one part short. The first version then uploaded the whole
  exchange, which is write-through at the worst moment. Now each producer uploads only the dead replica's part.
- **One request for a segment, however many read it.** When both copies are gone and the store has one, a single worker downloads it and
  serves the others. Otherwise a mass failure would bring back the million requests. They do come back if workers cannot reach each other at all,
  or have no room for copies, since each reader then asks S3 for its own pieces.

## Where a part goes

A part whose home shares the producer's machine goes to a spare worker, since two copies on one machine are one. So does a hot partition,
which would swamp its home's link. A segment with under 12 kB for each home goes whole to one spare, because a request costs as much as moving that.
A home is only a preference: a task that would wait over 0.3 s for it runs elsewhere and fetches.

Copies live in files without names, so a restarted worker has no stale ones, and the page cache keeps them in spare memory.

## At full size

On 152 workers on real machines the job went from 16 s to 10, and its stages take 6.5 s. On 600 the first runs took **57 s**, against 37 before.
They were exact, but nearly every scan task had run twice, with no fault.

Each of the join's tasks names 3,600 pieces, and finding each piece's replica was a binary search through memory that no cache held. The
coordinator needed 14 CPU s to spell out the first wave. A worker's lease stood in the same queue as its tasks, so all 600 leases lapsed together, and
every copy went with them. We first suspected the coordinator's link, and then the scheduler. Sampling the coordinator's threads showed four busy cores and nothing being sent.

Leases now pass tasks that are being spelled out, and the search starts where even runs would put the replica. The job then took 18.5 s, and
nothing ran twice. The lesson is that a lapsed lease used to cost a few attempts and now costs a worker's copies, so whatever can delay leases matters more.
A coordinator that stalls for over 3 s still makes every query in flight redo its last 10 s.

What is left, in the order in which we would try it:

- **The final aggregate takes 4 s for 34 CPU s.** Its input is too small to push, so each of 1,200 tasks fetches a few kilobytes from each of 600 workers.
  Fewer tasks would mean fewer requests.
- **The scan takes 7.2 s**, at about 260 MB/s from each store.
- **The client needs 3 s** after the last stage.
