# A load of JSON stores null despite a `DEFAULT`

No bug. A change was made in 943ffbe5, and undone.

The manual says that a key which an object lacks is null. Writers such as Spark leave out every null, so a default would store a value that the source never had.

**Found by** the outside test of files at b27f5502, and ruled out by that of clients at dbe78dcf.
