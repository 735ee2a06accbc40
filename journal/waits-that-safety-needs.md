# Two waits that safety needs

**Decision.** Both stay, and `crossdock recover` ends them. Each argument gives two runs that the deciding node cannot tell apart.
They assume what the product promises: no clock is trusted, and a store that restarts may have an older disk.

## A coordinator is lost with half of the workers

The coordinator C has workers A and B. The standby S reaches the store and B.

1. C and A are dead. Users want S to write.
2. C and A are cut off. S writes. Then S and B are cut off, the store returns with a disk from before S, and C reaches it.

S sees the same in both. And in the second, C sees what it would if S had never started, B had died and the store had merely restarted.
So either S does not write with half of the workers, or C does not answer with half after a restart of its stores. Otherwise C answers without an acknowledged write.

| Option | Why not |
|---|---|
| C needs over half, and S half | Queries must finish when half of the workers die, also beside a store's restart or without the second store |
| One fixed worker breaks the tie | It is safe, but each side then stops in half of these cases. That gives up the same promise half of the time |
| A refused connection counts as death | Built, and [it lost a write](bugs/a-firewall-between-two-halves.md) |
| The store votes for S, since it has not restarted | It can restart and forget afterwards, as in the second run |
| A third party that keeps its disk votes | It works, and exists: a worker on a third machine |

## A listed worker is gone after the stores have restarted

The root lists A and B. After a power cut, the store and A return.

1. B is destroyed, and every other disk is the latest. Users want a start.
2. B is late. A write was acknowledged, and the other disks are from before it.

The starting coordinator sees the same in both, so it cannot serve the first and refuse the second. The promise is that an old disk is refused while any one listed worker remembers more.

Committing to a majority and starting on a majority would be a weaker promise. A worker may return with an old or empty folder, and still vote: with three workers, a commit on A and B is lost
when A is emptied and B is late. An old root also has an old list, whose majority need not meet the one that witnessed.

The wait is needed only if every store that holds the root has restarted. A second store on other power avoids it.

## Tests

`tests/test_needed_waits.py` holds both sides of each boundary. With one worker more, or one store that kept running, no operator may be needed. At the boundary, the wait must name exactly
the absent workers, and one of them or one command must end it. A write that waited must land once, and the next power cut must need no command.
The check of promises ends a workers' fault early only if the successor has logged the first wait, and then plays that fault again in full.

The outside test of disks at b99f07cc found the argument for kn50 sound. For kn49 it noted a way that is not weighed here: listed standbys could vote.
