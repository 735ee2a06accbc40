# Declared columns of a CSV file ignore its header

Wrong answer. Fixed.

**How it showed.** With `columns => 'id int, qty int'`, or as an external table, a file whose header was `qty,id` gave its quantities as `id`. Without the declaration it was read rightly.

**Cause.** Declared columns went by place, so that they could rename fields, and the header was skipped unread.

**Fix.** Each file's header is read. If it has the declared names in another order, they go by name. If it has only some of them, and one in another place, that is an error. Otherwise they still go by place.

**Cost.** Each later split of such a file reads its first line, as those of undeclared files do. A declaration that gave a field the name of another now goes by name, or fails.

**Test.** `tests/test_file_values.py::test_declared_columns_follow_the_order_of_each_csv_files_header`

**Found by** a tester of the clients.
