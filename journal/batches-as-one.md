# A driver's batch as one statement

**Decision.** Many executions of one `INSERT`, `UPDATE` or `DELETE` are restated as one statement. That is only a shortcut: if
it fails, or might mean something else, they run in turn. So an error is always that of its own execution.

| Option | Verdict |
|---|---|
| Keep the bound plan, and put each row's parameters in | Not built. The binder folds parameters and types by their values, and an `UPDATE` would still write files for each row |
| Answer at once, and run the rows at the commit | Not built. Counts and errors would come too late |
| Restate what has already arrived, up to 1,024 executions | Chosen. Nothing waits for a message, and the usual code binds and runs it |

An `INSERT` gets all the `VALUES`. An `UPDATE` or a `DELETE` is joined to a list of its parameters, and one more query counts each execution's rows.

## When executions run in turn

- The statement reads another table, or its own in a subquery.
- One execution could make a row match a later one, or two match the same row.
- The condition calls a function, or a subquery draws a random value.
- The statement or a default reads the statement's time, by which people order their rows.
- A string without a declared type is more than stored or compared with a column.
- A policy, a mask or a column grant restricts what the user may change, or the table is attached.

`tests/clients/test_batches.py` compares the counts, errors and rows of random batches with those of their executions in turn.

## The gain

Development builds on a busy machine, from one or two runs each. The client's own time is included.

| | Before | After |
|---|--:|--:|
| psycopg, 5,000 inserts | 12.3 s | 0.24 s |
| psycopg, 100 updates by id | 5.8 s | 0.16 s |
| JDBC, 20,000 inserts | 62 s | 2.5 s |
| JDBC, 200 updates by id | 20 s | 0.23 s |

What is left of the inserts is spread thinly, since each row's values are still bound. [Release builds](queries-we-did-not-choose.md) take 0.7 s for those, and 0.1 s for the updates.

A batch is not recorded execution by execution, in `system.queries` or in the audit trail. One that is given up shows there as failed, before its executions. One that passes `statement_timeout` starts again in turn.
A lone `INSERT` or `UPDATE` is no quicker.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

`COPY table [(columns)] FROM STDIN` takes PostgreSQL's text, CSV and binary formats, and so do psql's `\copy` and the
drivers' bulk loaders. A bad row fails it, and is named by its line. Rows that are sent by `INSERT ... VALUES` in one
transaction, as by `executemany`, are gathered: they make one version, and one file for each 96 MB or partition.
The coordinator writes these files itself.

A driver's batch of `INSERT`, `UPDATE` or `DELETE` runs as one statement where that means the same.
Each execution still gets its own count or error.
