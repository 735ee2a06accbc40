# One store's dead disk stops the coordinator

Outage. Fixed.

**How it showed.** A store whose whole disk gave EIO was said to have come back empty. The coordinator restarted, and then exited or never opened its ports.

**Cause.** An [earlier fix](unreadable-file-counts-as-an-outage.md) took every unreadable mark for a damaged one. A start also took EIO on its probe as final.

**Fix.** An object counts as unreadable only if its disk takes a write between the failed reads. Otherwise the store is away. A start waits for such a store.

**Cost.** Three small writes before an unreadable object is replaced.

**Test.** `tests/test_dead_disks.py`.

**Found by** the outside test of disks and operators' mistakes at b27f5502.
