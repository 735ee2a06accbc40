# A long write to another table puts off an erasure

Late erasure (h1c). Open.

**How it showed.** While a job updates another table or exports, an erased file stays, with no warning. So it does beside an idle block that has inserted into the table.

**Cause.** Read, not proved: a statement's snapshot holds every table, and only an append releases it early. An ingestion pins its table's version.

**Fix.** Not tried. Exports could release the snapshot once planned. Changes read the catalog again after their query, so they need a snapshot of only their own tables.

**Test.** `tests/known_issues/test_open_erasure.py`

**Found by** the outside test of jobs and maintenance at b27f5502.
