# Timelines: the operator says what is a copy

**Decision.** Each store tells its own address, and every mark records those of the whole list. A list in which one has changed serves no
coordinator. `crossdock recover` gives a list whose addresses are all new a new timeline. `recover --moved` only records the addresses.
A node's memory counts against its own timeline and that one's descendants, and against no other.

## The problem

A drill and a move leave the same bytes, and a copy had its original's id. So the code guessed, from inodes, bits in coordinators' UUIDs,
two counters of takeovers, and calls to the old addresses. Each guess failed when its evidence was away:

| Bug | What was away |
|---|---|
| A drill that named the live first store took it over, and dropped live tables | The live second store, which the probe had to reach |
| A drill's worker stopped the live cluster | The coordinator's folder, or any counter on a bucket |
| A drill's standby stopped the live cluster for good | Nothing: the lease compared revisions, and not histories |
| A refused drill could not start with the right list | Its standby had saved the live lease's checkpoint |
| A store that had moved blocked the upgrade | Any way for the operator to say so |

## Options

| Option | Verdict |
|---|---|
| More proofs | Five rounds of them are in [bugs](bugs/drill-worker-stops-the-live-coordinator.md), and one lost data |
| A new cluster id for a copy | Jobs' marks hash that id, and the original's workers could no longer stop a copy that was started by mistake |
| A timeline at every restore, as in PostgreSQL | Stores that later went back to the same backup would dismiss the restored cluster's workers. A restore in place therefore keeps its timeline |
| **A timeline only at new addresses** | Chosen. A disk from before the fork has the old addresses, so it never serves without a new word |

## How it is built, and what was set aside

- **The address travels in a header of every answer,** and a client fails if it changes. So a serving coordinator stops when a name is pointed at a copy.
  A store that refused requests by itself would need a second way in for `recover`. An address in the ETag would tell nothing of an empty store.
  Mixing it into the store's identity would make the store's own upgrade look like a lost disk.
- **Every mark has the whole list.** With only its own address, an empty store had none to compare, and a drill whose one copy had failed could take over
  the live stores beside it. A store that is left running after a move is refused for the same reason. So a replacement at a new address takes `--moved` too.
- **`recover` writes no root.** It gives the marks the timeline, and the next takeover's compare-and-swap adopts it. All marks are forked before any gets
  its addresses, so a run that is cut short can be repeated. One write for both was the first idea. But then a half-done fork looks like an old backup
  listed beside a live store of a later timeline, and repeating the command would rename that store.
- **The operator's word names its timeline.** A waiting coordinator may read the marks before `recover` and the word after it, and would then serve the copy unforked.
- **`--moved` gives up no worker.** The moved folder may be stale, and only a witness can tell. If the workers are gone too, a plain `recover` follows.
- **A standby learns nothing from a lease of another timeline, or with no memory of its own, until its list is checked.** It exits if its memory is a stray.
- **`up` always says `--moved`,** since its store's port changes whenever another program has taken it. It first gives the coordinator the latest memory of any
  folder in its home, because it may start fewer workers than last time.
- **`up` records its home's path, and takes a new one for a copy** (tl3). It gives the store another port, and says `--copy`. The path is recorded only once the copy serves, so a start
  that is cut short forks again. An inode would also fork at a restore in place, and a host name at each start of a container. A move forks too, which costs only an unfinished export's files.
- **A restore gives up revisions of its own timeline** (tl2), and an ancestor's only if a lost memory of that ancestor was at hand. One number for all excused the original's later commits.
- **A fork never deletes an export that was under way in its parent.** That replaces the lease that every export renewed, and the 15 s for which every
  takeover on S3 waited before it cleaned up. Forgetting the export instead would let queries read a part of it. The markers of `publication.rs` stay,
  since a restore in place must still find out whether an export was completed.
- **Nor does a fork undo a write to an attached table.** At first it spared only exports, and a drill from a live snapshot gave a table its name back
  just before the original dropped it.
- **Marks without addresses** pass in a takeover, unless only some look like copies, by their inodes or by the list that 084df81f recorded. `recover` demands a choice.

`commit/src/branch.rs`, the proofs in `lineage.rs` and the calls to old addresses are gone.

## The simulation

It now has buckets, and drills in which an operator mistypes lists, `recover` dies after any write, both sides go through a storm, and workers change sides.
Two planted faults show that it sees what it should: a copy that keeps its timeline stops the original, and a bucket that goes back with a coordinator's volume loses writes.

## Cost, and what is left

If the original is gone, the files of an export that it left unfinished stay until they are deleted by hand, and an attached table keeps its temporary name. The log names both.
Moving a store takes a command. A second drill on the same machines needs empty folders for its coordinator and workers.

- A clone of whole machines with the same addresses is no copy to this rule. It cannot reach the original's nodes, but it can make an export
  that was under way fail. Its bytes, addresses and paths are those of a restart, so nothing can tell.
- If only earlier versions have served both sides, and snapshots hide the copy from the inode test, a coordinator cannot tell a mixed list from an upgrade in place.
  `recover` refuses it until it is given a choice, which it then believes.
- A standby with an empty folder and another cluster's whole list is simply that cluster's standby.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Copies

**A store at a new address serves no coordinator until you say whether it is a copy or has moved.** Its address is its `--host` and port,
with the machine's name in place of `0.0.0.0`.

After `crossdock recover`, a copy is a new *timeline*, and may run beside the original. The original refuses the copy's nodes until you empty their folders,
and a list that mixes their stores is refused. A worker of the original that remembers more stops the copy.
Add `--copy` where no address can show one: for a bucket in another service, or a backup that 084df81f or an earlier version wrote. `crossdock up` takes a home at a new path for a copy.

### Exports of a copy

A [copy of the cluster](../docs/backups.md#drills-and-new-machines) leaves its original's unfinished exports alone, and its queries pass over their files.
