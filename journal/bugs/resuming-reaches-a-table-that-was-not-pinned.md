# A job or a resumed query reads old versions beside what it had not pinned

Lost data, and wrong answers. Fixed.

**Who found it.** The test of the [first fix](resuming-after-a-swap-by-renaming.md) of ex1 and tb2, and the outside tests of connectors (lk3, lk7)
and of tables (tb9) at a3f88f76.

**How it showed.** Each took a crash of the coordinator during a job.

| Id | Meanwhile | Result |
|---|---|---|
| ex1, tb2 | A view was redefined, or a table was made earlier in the search path | A `DELETE` removed rows that no committed state matched |
| lk3 | Nothing. An attached table's columns had changed since its last write | A dropped column's values came back |
| lk7 | An attached table was replaced | The job failed with 42704 |
| tb9 | The source of another user's materialized view changed | The refresh forgot its versions |

**Cause.** The statement's text is bound again in a snapshot that is the present, but for the tables that it had pinned. Nothing noticed if it reached anything else.
Of an attached table only the snapshot's id was kept, and nothing if it was empty or was read by a branch or tag. The session saved a job's pins,
and the session of a view's owner knew of no job.

**Fix.** catalog/src/transactions/read_set.rs has the rule. A read set holds tables, views with a digest of their definitions, and attached tables with their UUID, snapshot and schema.
`return_to` requires that all of it can be read again, and `confirm_read_set` that binding has added nothing to it. That call also saves a job's set, in whichever session.
A job that fails either check starts over, and `RESUME QUERY` gives 40001.

Three more were found by reading. A prepared `RESUME QUERY` was described with its tables' present columns, and now has the pinned ones.
A retry after a conflict kept the notes of the earlier snapshot, so each snapshot now begins a new set.
And a statement that waited for its turn, or retried, kept the schemas that its names had in its first snapshot. That needed no crash. It now looks them up again.

**Not chosen.** Putting a view's old definition back would let a job go on, but would show rows that the view's owner has since hidden.

**Cost.** `RESUME QUERY` gives 40001 after any change to a view that it reads, where it used to read the new definition.

**Test.** tests/test_read_sets.py.

## What the fix missed, and what it broke

The outside test of jobs at e8ceb65e found both. Their tests are in the same file.

**t5a, wrong stored data.** A job ran `INSERT INTO lake.sales.t SELECT * FROM staged`. Both tables lost `card` and gained `note`, and after a crash `note` held the card numbers.
A target that was dropped and made again took the old rows too. A plain `INSERT` never reads its attached target, so that was in no read set.
The set now has the target's UUID and the field ids of the columns that get values. Pinning the whole version would have made a job start over after any other writer's append.
It costs one more commit of the root for such a job if it reads no table. If the target or a named column is simply gone, the error is still that of a missing name.

**t5b, a regression.** A statement that read `information_schema.columns` or `pg_class` started over, or gave 40001, after any unrelated `CREATE TABLE`.
Listing pins each table to describe it, which put all of them into the read set. Listings now run outside it, as does the search for materialized views.
So after a failover the catalog's tables show the present, except for the tables whose rows the statement reads.
Keeping the listed tables pinned and hiding new ones was not chosen: any unrelated `DROP TABLE` would still have cost a job its versions.
