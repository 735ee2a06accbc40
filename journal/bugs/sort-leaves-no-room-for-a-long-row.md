# A sort or an aggregate that could spill leaves no room for a long row

Broken promise. Fixed.

**How it showed.** On a worker of 256 MiB, `GROUP BY to_jsonb(document)` of documents of 1 MB failed with 53200, "json.of needs 5 MiB and can have 3 MiB".
So did a condition on one long text below a large sort.

**Cause.** An expression asks for memory only when it meets a row that needs more than a batch. By then an operator that could have spilled may have
taken it all, and one operator cannot make another spill. More memory does not help, since that operator takes more too.

**Fix.** Once a task has run out of memory, its later attempts keep a quarter of their share for what cannot be done without. A large row may also take from
other operators' floors, as everything else may that cannot wait. First attempts use their memory as before.

**Cost.** Such attempts spill sooner. `Assignment` has a new member.

**Test.** `tests/test_wide_and_uneven.py::test_an_operator_that_could_spill_leaves_room_for_a_long_row`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
