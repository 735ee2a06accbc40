# Trailing spaces count in `char(n)`

Wrong answer. Partly fixed.

**How it showed.** The padded values of a dump matched nothing.

**Cause.** The column was plain text.

**Fix.** Such a column stores its values without trailing spaces. Text that is compared with it, or with a cast to `char(n)`, loses
its own, and `LIKE` sees it padded. The first fix forgot the type after `WITH`, `UNION`, an aggregate or a subquery, so a padded literal
matched nothing there. `bind/origins.rs` now follows it through the whole plan, and into the table that `CREATE TABLE AS` makes. At first
it also followed a cast to `text`, which left no trace in the plan, so `code::text LIKE 'DE'` saw padding and matched nothing.
Such a cast now stays until the uses have been mended.

Three cases are left. `text` cannot be told from `varchar`, so its trailing spaces are ignored too, where PostgreSQL counts them.
`CREATE TABLE AS` makes text of a column that mixes a `char(n)` with literals or other lengths, since it has no one length.
Columns that were made earlier are text, since nothing recorded how they were declared.

**Cost.** A table property, `crossdock.char-length.ID`, for each such column.

**Test.** `tests/test_types.py::test_trailing_spaces_do_not_count_in_a_char_column` and the test after it, `crates/sql/tests/logic/text.slt`, and for what is left,
`tests/known_issues/test_queries.py`
