# A job or a resumed query mixes a swapped-in table with old versions of the others

Lost data, and a wrong answer. Fixed.

**Who found it.** The outside tests of the stage graph (ex1) and of tables (tb2) at a3f88f76.

**How it showed.** A table was swapped by two renames while a job ran, and the coordinator crashed. The job then read the new table beside
old versions of the others, and its `DELETE`, which never had a row to delete, emptied the table. `RESUME QUERY` read the same mixture.

**Cause.** A footprint knew its tables only by their folders. `Transaction::return_to` put each back under its present name,
so the statement's text, bound again, led to a table that had never been pinned.

**Fix.** A footprint has each table's name, and `return_to` raises a conflict unless that name still leads to the same folder.
A job then starts over, and `RESUME QUERY` gives 40001. Comparing the sets of folders would have missed two tables that trade names.

**Cost.** A harmless rename also starts a job over. So does the upgrade from a3f88f76, whose footprints have no names.

**Not covered.** Views, the search path and attached tables needed [a second fix](resuming-reaches-a-table-that-was-not-pinned.md).

**Test.** tests/test_swapped_tables.py.

**An outside case needs a correction.** On a fast machine, ex1's query ends in 2 s, before its first checkpoint, at a3f88f76 too. With every assertion kept, this copy passes:

```diff
-SLOW = "md5(repeat(n::text, 1000))"
+SLOW = "md5(repeat(n::text, 4000))"
```
