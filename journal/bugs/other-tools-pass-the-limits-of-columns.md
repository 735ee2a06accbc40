# Another tool's append passes the limit of a `smallint` or a `varchar(n)`

Broken promise. Fixed for the cluster's own tables.

**How it showed.** PyIceberg appended 100000 to a `smallint`, also with files from before the `ALTER` that set the limit.

**Cause.** Iceberg has neither type. The limit is a property that only our writers read.

**Fix.** The catalog reads the limited columns of each file that a commit gives to a branch, unless it comes from a compaction. Bounds cannot give a string's length, so they are not used. The files are read before the commit takes the table's turn, so other writers do not wait.
An error at read time was the other option. It would have made an acknowledged row unreadable.

**Wrong guesses.** The first fix read all of a file's columns at once in 128 MiB, and so refused 20 columns of valid strings (f3b). It also let trailing spaces pass a `varchar(n)`, as our writer does, which however cuts them (f3d).

**Cost.** Those columns pass through the coordinator, four at a time and in 128 MiB each, so a large commit takes longer. One that needs more is read alone, in at most 2 GiB. At first a misfit counted [even if it was deleted, or not new](limit-check-refuses-rollbacks-and-deletes.md). Tables without limits pay one cached read of their metadata.

**What is left.** Another party's catalog does not ask us about other engines' commits.

**Test.** `tests/test_altering_beside_writers.py::test_another_tools_append_cannot_pass_a_limit`, and `tests/test_altering_against_a_model.py`, which found it again

**Found by** an outside test of the fixes since a3f88f76.

Three tests put such values into our own tables by an append. They now use an attached table, with the same assertions: `tests/test_values_past_limits.py`.
