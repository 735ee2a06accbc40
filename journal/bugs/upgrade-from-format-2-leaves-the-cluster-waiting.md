# An upgrade from a7173281 leaves the cluster waiting

Hang. Fixed, but for a crash during the upgrade.

**How it showed.** After a handover to a standby with new workers, writes waited for the old ones. And a coordinator that was started beside a running one never got its workers.

**Cause.** Format 2 records no resignation, and nodes of another build refuse the calls that would fence them. The old coordinator also takes a root of a later format for a passing error, and so never exits.

**Fix.** A released lease counts as that build's resignation. If another build answers at the address in a root of format 2, the successor first ends its term in that format, and waits for it to exit.

**What is left.** If the old coordinator crashes and its workers are replaced under new names, writes wait for `recover`, as [without an upgrade](../waits-that-safety-needs.md).
Released builds hang up on any other, so no call can reach those workers while they still run.

**Cost.** A start beside an idle coordinator of a7173281 takes up to 30 s, since that reads the root no more often.

**Test.** `tests/test_earlier_coordinators.py::test_a_released_lease_counts_as_the_resignation_of_an_earlier_build` and the test after it.

**Found by** the outside test of backups at a3f88f76, and a test of upgrades after it.
