# A query's last attempt is stopped although no other query wants its slot

Broken promise. Open.

**How it showed.** In one of a million seeds of the simulation that spares nobody, whose checker allows that only to make room for another query.

**Cause.** Not established. A task of the same query may have claimed the worker.

**Fix.** None was tried.

**Test.** `tests/known_issues/test_scheduling.py::test_a_querys_last_attempt_is_stopped_only_for_another_query`
