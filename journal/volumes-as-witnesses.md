# Volumes as witnesses

**Decision.** On a bucket, the root lists the coordinators' volumes. A commit that clients can see is synced to its leader's volume before it is acknowledged.
A start needs every listed volume, unless it [followed its predecessor](followers.md) to the end. Workers stand in only for a volume that is lost.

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

That argument assumes that a start hears the volumes. Two older ways round them could miss a commit, and [followers](followers.md) have replaced them.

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
Workers stand in only for a volume in whose place another folder has answered, or for a lone coordinator that one of them has outlived.

## What the simulation and the tests found

The simulation has pods whose workers never return, losses of power, and a bucket that goes back to any root which lists the next leader. Three planted defects each show within six seeds.

- **A wait without end after a restore** (6 of 3,000 runs). A standby whose memory the restore had excused was dropped altogether, and so never counted as heard.
- **Moving a lone coordinator with no workers waited for ever,** though the old one was running. It now answers a roll that the new one posts.
- **A standby said that it stood by before it had seen a renewal.** If the holder died just then, with no workers, nothing vouched for the bucket.

## Not done

With several buckets, a successor must fence its predecessor through workers, so those stay the only witnesses.

## A predecessor that is cut off from the bucket

It cannot answer a roll, so a second coordinator with no workers waited for it, and the recorded case w33 failed. A start now also calls the root's writer at its address, and asks for each listed volume by its id.
That answer is as fresh as one to a roll, and tells the predecessor nothing. Dropping the posted roll in its favour was tried: a successor behind a firewall then never started, so both stay.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

A bucket does not show that it was put back, so **give each coordinator a volume.** The root lists those of the coordinator and its standbys, and each commit is synced to
the coordinator's. With the volumes kept, every node may be stopped or killed in any order, and come back at a new address.

A start hears every listed volume, unless it is a standby that has followed its predecessor. An empty or copied folder is a new volume. If it is at a listed volume's host and path, all the listed workers stand in for that one.
They also do for a coordinator that had no standby, if one of them has not restarted. Otherwise it takes `crossdock recover`. A standby that is removed is taken off the list within 30 s.
