# A query's time, or its reaching `max_scanned_mib`, tells the extremes of rows that a view hides

Security hole. Fixed.

**How it showed.** A view hides the one row whose `pay` is 7773. Through it, `WHERE pay >= 7773` reached its user's limit of 1 MiB and
`WHERE pay >= 7774` did not, so bisection finds the value. Without a limit the first took a few milliseconds longer, on a million rows.
It works only on columns that the view shows, and a view that hides only columns gives nothing away.

**Cause.** A comparison cannot fail, so it passes the view's barrier and skips files by their bounds, which cover the hidden rows too.
PostgreSQL's `security_barrier` views have the same leak, through indexes.

**Fix.** An opaque barrier is put above whatever drops a view's rows (`sql/src/tree/barriers.rs`), and stays in the plan that runs. No condition, runtime filter,
scout or top-N passes it, and the tables below it are estimated without their bounds, since a reader can observe the order of joins. The view's own conditions
still skip files, also through a view below it whose rows its owner may all read. A view that only picks, computes or groups columns gets no such barrier.
Not counting these queries would have let anyone get round their limit, and counting them as if nothing were skipped would have left the time.

**Cost.** For those who may not read its tables, each query through a view that filters, joins or limits reads all that the view does, however few days it asks for.
So it may reach a `max_scanned_mib` that it did not before. A materialized view avoids that. Plans have a new operator, so workers must be as new as their coordinator.
A query's time still hints at how much the view reads.

**Test.** `tests/clients/test_rights.py::test_what_a_query_scans_tells_nothing_of_hidden_rows`,
`::test_files_are_skipped_by_a_views_own_conditions_and_through_a_view_that_hides_only_columns`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
