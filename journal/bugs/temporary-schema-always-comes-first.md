# A temporary table hides another although the search path puts `pg_temp` last

Wrong answer. Fixed.

**How it showed.** After `SET search_path = sales, pg_temp`, `UPDATE t` changed the temporary `t`. PostgreSQL changes `sales.t`.

**Cause.** The temporary schema was always searched first.

**Fix.** It is first only if the path does not name it.

**Test.** `tests/test_stored_sql.py::test_a_temporary_table_hides_another_unless_the_search_path_puts_it_later`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
