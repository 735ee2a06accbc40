# A doubled slash drops files and shows hidden ones

Wrong answer (k2c). Fixed.

**How it showed.** In a bucket, `sales//*.csv` read 3 of the files `1.csv` to `12.csv`, and `sales//**/*.csv` read those in `_temporary`.

**Cause.** The listing dropped the spare slash, so each name lost its first character before it was matched.

**Fix.** A URL loses the spare slashes at both ends of the path before its wildcards.

**Cost.** None.

**Test.** `tests/test_doubled_slashes.py`

**Found by** the outside test of files at a7c98394.
