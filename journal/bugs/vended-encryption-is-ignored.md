# A catalog's `s3.sse.type` is ignored

Security (j2l). Fixed.

**How it showed.** Files were uploaded without the header for server-side encryption.

**Cause.** Only keys, endpoints and regions were taken from the catalog's answer.

**Fix.** Iceberg's four kinds are passed to the S3 client, also when a location's keys are used. An unknown kind refuses writes.

**Cost.** None. Earlier files keep the bucket's default encryption until they are rewritten.

**Test.** `tests/test_vended_settings.py` checks the headers for `s3` and `kms`. No bucket with a key service was tried, and neither was `custom`.

**Found by** the outside test of attached catalogs and files at dbe78dcf.
