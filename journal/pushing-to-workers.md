# Pushing outputs to workers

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
could not. These runs shared the machine with compilers, so trust their order more than their size. [The benchmarks](../docs/benchmarks.md) have quiet ones.

## What goes to the store

- **By age.** A long query must not have much to redo, so an output that is still needed at 8 s is uploaded, and at 10 s its query starts
  nothing new until it is. The first choice was 6 s, which caught the wide job in its scan and cost it 3 s.
- **The small thing, not the large.** An output inherits the age of the inputs that are kept for its sake. So a join's small output is
  uploaded, and its large inputs are deleted without ever being.
- **Only what was lost.** With 96 homes, one death leaves every output one part short. The first version then uploaded the whole
  exchange, which is write-through at the worst moment. Now each producer uploads only the dead replica's part.
- **One request for a segment, however many read it.** When both copies are gone and the store has one, a single worker downloads it and
  serves the others. Otherwise a mass failure would bring back the million requests.

## Where a part goes

A part whose home shares the producer's machine goes to a spare worker, since two copies on one machine are one. So does a hot partition,
which would swamp its home's link. A segment with under 12 kB for each home goes whole to one spare, because a request costs as much as moving that.
A home is only a preference: a task that would wait over 0.3 s for it runs elsewhere and fetches.

Copies live in files without names, so a restarted worker has no stale ones, and the page cache keeps them in spare memory.
