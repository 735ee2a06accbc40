# Nothing stops a statement that allocates what nobody charged for

Crash. Fixed.

**How it showed.** `array_replace` of 20,000 elements by a string of 100 kB, in a query that reads no table, took the coordinator past
2 GiB, with `--client-memory 512MiB`.

**Cause.** The coordinator relied on every path charging its memory in advance. One that was overlooked had no bound at all.

**Fix.** The allocator's gate, which workers had, now holds on the coordinator too, for all that it runs off its I/O threads: parsing, planning,
queries that read no table, decoding and encoding results, `COPY`, footers and manifests (`resources/src/gate.rs`). Together such work may hold half of
`--client-memory`, or 512 MiB if that is more. Beyond that it takes turns. One piece that needs more by itself is abandoned, and its
statement gets 53200. Making the allocation fail instead was ruled out: stable Rust then aborts the process.

At first the losses could grow until every statement was refused, each further one kept a thread, and an abandoned step kept its turn
at decoding footers. Now the coordinator restarts in good order, with a handover if it has standbys, once more than the limit or 32 threads are lost,
and permits are given back. Work that waited for the turn under a lock could also deadlock with the work that had it, so a turn
that goes unused for 3 s no longer holds up the next.

**Cost.** An abandoned thread sleeps for good. What it held is lost until the coordinator restarts, which is logged, and half of that
comes off the limit. So this is a last resort, and every known path is also bounded in advance. Whoever finds another and repeats it causes a restart.
The I/O threads, which read and decode messages, cannot be held up.
What they take is only charged.

That memory cannot be given back. An allocator may neither fail nor unwind, so the step's own code never runs again to free it. Freeing it from outside would
be unsound, since some of it may be shared by then, as in a cache. So each statement that is found to get this far is a bug, and is bounded in advance, as were
[long values](many-expressions-give-one-long-value.md) and [manifests](manifest-is-abandoned-half-decoded.md). None is known now.

**Test.** `crates/worker/tests/gate.rs`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
