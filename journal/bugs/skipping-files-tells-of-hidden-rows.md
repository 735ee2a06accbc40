# A query's time, or its reaching `max_scanned_mib`, tells the extremes of rows that a view hides

Security hole. Open.

**How it showed.** A view hides the one row whose `pay` is 7773. Through it, `WHERE pay >= 7773` reached its user's limit of 1 MiB and
`WHERE pay >= 7774` did not, so bisection finds the value. Without a limit the first took a few milliseconds longer, on a million rows.
It works only on columns that the view shows, and a view that hides only columns gives nothing away.

**Cause.** A comparison cannot fail, so it passes the view's barrier and skips files by their bounds, which cover the hidden rows too.
PostgreSQL's `security_barrier` views have the same leak, through indexes.

**Fix.** None. Not counting such queries would let anyone get round their limit, and would leave the time. Counting them as if nothing
were skipped would refuse ordinary ones, and also leave the time. The only whole cure is to let no condition of the reader's, and no runtime
filter, below a view that hides rows. Every query through such a view would then read its whole table, however few days it asks for.
We judged that to be worse, and did not try it. Where the values matter that much, share a materialized view, whose files hold no hidden row.

**Test.** `tests/known_issues/test_security.py::test_the_limit_on_scanned_bytes_tells_nothing_of_hidden_rows`
