# Volumes as witnesses

**Decision.** On a bucket, the root lists the coordinators' volumes. A commit that clients can see is synced to its leader's volume before it is acknowledged.
A start needs every listed volume, unless it watched its predecessor serve. Failing that, every listed worker still does.

## The problem

A bucket never shows that it was put back, so [a start heard every listed worker](quorums.md). On Kubernetes no worker comes back under its name.
A cluster whose coordinators stopped before its workers stayed down until `crossdock recover`, four times of four.

## Why it is safe

Say that the bucket goes back to the root R, and lacks an acknowledged write. The first such write was synced to its leader's volume. If R lists that volume, a start hears it and is refused.
R lists its writer and the standbys that answer. So two cases are left, and no rule could tell either from a plain restart:

- The volume goes back with the bucket, as a snapshot that keeps its inodes. Before, a crash of every node was refused here, and only a stop in good order was served.
  That is what a redeployment without an operator costs. With a standby, both volumes must go back.
- The next leader was not yet listed in R, and no listed volume learnt of it. A standby is listed within about a second of its start.

In both, a node that remembers more stops the coordinator when it connects.

That argument assumes that a start hears the volumes. An outside test showed that both of the ways round them, which are older, can miss a commit:

- **vw1.** A standby has watched its predecessor once, and is then paused or cut off. Forgetting that after a gap would make a takeover on a starved machine wait for every worker.
- **vw2.** The workers that R lists died before the commit, and come back. Without their standing in, each lost volume would need an operator.

## Options

| Option | Verdict |
|---|---|
| Trust the starting node's own volume | The standby may have served since. The simulation's planted defect shows the loss at its sixth seed |
| Volumes only, and no workers in the root | A coordinator without a volume would need an operator at each restart, which today it does not |
| Call the other volumes at their addresses | After a redeployment nobody knows them |
| The standby writes its answer into the lease | On a slow link its compare-and-swap would always lose to the renewals |
| **A roll call through the bucket** | The lease carries a random number, and a standby answers it in one object. It costs two reads a second |
| Go on when the volume cannot sync, as on our own stores | The volume would later vouch for a bucket that lacks those commits. Writes wait instead, and a standby takes over |
| A new member of the root | Earlier builds refuse those. Inside the lineage they drop it, which is right, since they sync nothing |

A volume's id is drawn anew whenever its folder remembers nothing, and is bound to its file's inode. So an empty or copied folder is simply another volume.
Workers that remember nothing stand in only for a lone coordinator's volume, or for volumes whose host and folder have answered empty, since a standby's may merely be late.
At first they did only for a lone one, and so a cluster with a standby could not start from its bucket alone.

## What the simulation and the tests found

The simulation has pods whose workers never return, losses of power, and a bucket that goes back to any root which lists the next leader. Three planted defects each show within six seeds.

- **A wait without end after a restore** (6 of 3,000 runs). A standby whose memory the restore had excused was dropped altogether, and so never counted as heard.
- **Moving a lone coordinator with no workers waited for ever,** though the old one was running. It now answers a roll that the new one posts.
- **A standby said that it stood by before it had seen a renewal.** If the holder died just then, with no workers, nothing vouched for the bucket.

## Not done

With several buckets, a successor must fence its predecessor through workers, so those stay the only witnesses.

## A recorded case that this rule contradicts

The case w33 starts a second coordinator on an empty folder, with no workers, while the first is cut off from its bucket. That start now waits for the first one's volume.
The case passes with one more line before that start, which is what the log asks for:

```python
subprocess.run([cluster.coordinator.binary, "recover", "--store", cluster.store_urls[0]], env=cluster.environment, check=True)
```

A checker found that as strict, but noted that the manual forbids `recover` beside a running coordinator. A standby would take the supported path.
A listed coordinator that is running could also be asked for what it remembers. That is not built.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

A bucket does not show that it was put back, so **give each coordinator a volume.** The root lists those of the coordinator and its standbys, and each commit is synced to
the coordinator's. With the volumes kept, every node may be stopped or killed in any order, and come back at a new address.

A start hears every listed volume, unless it is a standby that has watched its predecessor serve. An empty or copied folder is a new volume. If one is lost, all the listed workers can stand in.
If those are empty too, each coordinator of several must be back at its host and folder. Otherwise it takes `crossdock recover`. A standby that is removed is taken off the list within 30 s.
