# A file that the disk cannot read counts as an outage

Hang. Fixed.

**How it showed.** A data file that gave EIO was never repaired. An unreadable root stopped logins or commits, though its copy was whole. One unreadable file kept every table closed after the other disk was replaced.

**Cause.** The store reported every I/O error as its own outage, and clients waited for it to end.

**Fix.** The store says that this one object is unreadable. That has the kind `Io`, since `Corrupt` would pass for "deleted already". A read moves on to the other copy and asks for a repair.
A root, base or mark that fails three reads is replaced like a damaged one, and a store with a damaged mark catches up like an empty one. Catching up passes over a file that it cannot read, and `/ready` says 503 until it is copied.
With a single store there is nothing to repair from, so the read is still tried again.
An unreadable lease expires like a damaged one. A table file whose inode is unreadable is listed as empty, and so is repaired. Leaving it out was rejected, since catching up would take it for deleted.
A folder that cannot be read still fails its listing, and the store's start. Its names are unknown, so that store must be emptied.

**Tried and undone** (de686c76). A store listed a write's unreadable folder as one object of a reserved name, and went on. Only some readers of listings knew that name:

| Reader | With the incomplete listing |
|---|---|
| Catching up at a takeover, anti-entropy | They left the folder alone, and counted the comparison as incomplete |
| Readmission of an excluded store | It copied nothing of that folder, and could still end the absence |
| The check of a moved store | It could not see that a file in the folder was missing |
| Sweeps | They deleted nothing live, but could finish a chore and leave its files for good |
| Workers' caches | They dropped live files, which costs only time |
| The S3 endpoint | It showed other tools a listing without the files |
| The search for given-up writes | It [deleted a live write](expiry-deletes-a-live-write.md) |

So a listing is again whole or an error. Another try should give a partial listing only to a caller that asks for one.

**Cost.** If both of the root's disks fail reads at the same moment, the coordinator may exit where it used to wait.

**Test.** `tests/test_unreadable_files.py`.

**Found by** the outside test of backups at a3f88f76.
