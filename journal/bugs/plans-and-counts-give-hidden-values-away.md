# Plans and counts give away what a view hides

Security hole. Fixed.

**How it showed.** `EXPLAIN ANALYZE` of a view with `ORDER BY salary LIMIT 3` showed salaries. `input_rows` in `system.queries` spelt out a
hidden text, a letter at a time.

**Cause.** Scouts put values into a scan's filter, and the user's conditions prune files by the statistics of hidden rows. Both were shown
to the user.

**Fix.** A query through such a view is confidential. For all but administrators it has no `EXPLAIN`, no stages, operators or tasks, and
counts of zero, in `/metrics` too. How long it takes is still seen.

**Cost.** Such users cannot tune their queries, and a scraper that is no administrator misses those queries' work.

**Test.** `tests/clients/test_rights.py::test_no_plan_and_no_count_tells_what_a_view_hides`

**Found by** the outside review of 5eb2023.
