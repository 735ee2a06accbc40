# A full store ends a query that only uploaded as a precaution

Broken promise. Fixed.

**How it showed.** By reading the code.

**Cause.** Any upload that met a full store failed its query with 53100, though the output had two copies, and another store might have
room.

**Fix.** Spooled data goes to the next store if its own is full. If that fails too, the query goes on and tries again every 5 s, unless a
reader or a client needs the upload.

**Test.** The script `store_too_full_for_a_precaution`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
