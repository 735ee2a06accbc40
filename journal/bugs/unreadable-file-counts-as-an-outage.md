# A file that the disk cannot read counts as an outage

Hang. Fixed.

**How it showed.** A data file that gave EIO was never repaired. An unreadable root stopped logins or commits, though its copy was whole. One unreadable file kept every table closed after the other disk was replaced.

**Cause.** The store reported every I/O error as its own outage, and clients waited for it to end.

**Fix.** The store says that this one object is unreadable. That has the kind `Io`, since `Corrupt` would pass for "deleted already". A read moves on to the other copy and asks for a repair.
A root, base or mark that fails three reads is replaced like a damaged one, and a store with a damaged mark catches up like an empty one. Catching up passes over a file that it cannot read, and `/ready` says 503 until it is copied.
With a single store there is nothing to repair from, so the read is still tried again.
An unreadable lease expires like a damaged one. A table file whose inode is unreadable is listed as empty, and so is repaired. Leaving it out was rejected, since catching up would take it for deleted.
A write's folder that cannot be read is listed as one object of a reserved name. Nothing in that folder is then copied or deleted, all else is, and `/ready` says 503.
Moving the folder aside was rejected, since the fault may pass, and the folder may hold the only copies.

**Left.** Any other folder that cannot be read still fails its listing, and the store's start, so that store must be emptied. Such folders may hold other tools' files, and without their names an old disk's outdated copies would be served.

**Cost.** If both of the root's disks fail reads at the same moment, the coordinator may exit where it used to wait.

**Test.** `tests/test_unreadable_files.py` and `tests/test_unreadable_folders.py`.

**Found by** the outside test of backups at a3f88f76.
