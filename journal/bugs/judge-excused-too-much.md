# The check of the promises excused too much, and CI left out its handovers

Loosened test (kn68). Fixed.

| It allowed | It now demands |
|---|---|
| Any error without a SQLSTATE near a coordinator's death | A broken connection, or the text of 57P01 where the client shows no code. If the coordinator left by itself, a client that waited for a running read must get 57P01 |
| The 60 s stood still for any fault of that store or of a coordinator | They stand still only while nobody can delete there. They run through a handover, a jump of a clock and a cut from the workers, and from the moment that a successor serves |
| Any memory on a coordinator | At most 1 GiB at its peak. It takes about 340 MiB |
| CI did not run `promises handover` | It runs one round. A takeover that nobody planned excuses nothing |

A second staged failover was added. Two columns trade names under six long statements and jobs, the coordinator is replaced, a table is swapped for another, and the successor is replaced too.

**What it found.** [A deposed coordinator left without a word](deposed-coordinator-leaves-without-a-word.md), and
[a woken one made the next failover keep dead spools](woken-coordinator-prolongs-dead-spools.md).

**Where the check itself was wrong.**

- A replacement counted as over before the old coordinator had stepped down, so a login that it refused had no cause.
- A client that had stopped reading heard of a takeover only during the next handover, which was blamed for it.
  It is excused only if it had asked the old coordinator before a successor served, and its stall had not ended when that fault began.
- Adopted exchange data keeps the name of the first query. For the statements of the two failovers, the 60 s begin when the last of them has ended. Their threads get no more time.

The last two excuses were wider at first. An outside review of the changed tests noticed, and three further lies now hold them to this.

**Still open.** `crossdock load` prints no SQLSTATE, so any error of its is allowed while a store has an old or empty disk.

**Cost.** The two failovers take about half a minute. Without a standby they are a test of their own, so that the usual round keeps its 600 s. The new test of handovers has 30 minutes. Each statement still has 240 s.

**Test.** `tests/test_promises.py` plants five more lies. A record of an earlier build, which the old judge passed, fails the new one.

**Found by** the outside review of a3f88f76.
