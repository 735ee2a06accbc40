# A full audit backlog refuses changes

**Problem.** While no store takes the trail's files, each commit carries the unstored changes in the root. It carried the latest 512 KiB, so later changes
[pushed out a `GRANT`](bugs/failed-statements-push-a-change-out-of-the-trail.md), which was then lost with the coordinator's folder.

**Rule.** With 256 KiB of ended changes unstored, a further change first stores a batch, and fails with the store's error if it cannot. On a healthy cluster that is only backpressure.
`DROP` of tables and schemas, `expire_versions`, cancels and the end of a transaction are never refused, so that an operator can free a full store.
Nor are `REVOKE` and `DROP USER`. They were at first, and then an outage of the trail kept an intruder's rights alive.

- The root now takes the oldest changes first. Otherwise a flood of `DROP TABLE IF EXISTS` would push out the `GRANT` again.
- Statements in flight have room of their own, and do not count as backlog. No batch could make room for them, so a busy, healthy cluster would refuse changes.
- Refusing in the commit itself was rejected: the catalog cannot tell which changes free space, and the statement's work would already be done.
- Carrying every change without a limit would let one user grow the root of a store that is full.

**Cost.** The statements that are never refused have 256 KiB of room, and those beyond it are only in the coordinator's folder.
