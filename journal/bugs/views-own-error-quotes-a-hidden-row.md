# A view's own error quotes a row that it hides

Security hole. Fixed.

**How it showed.** A view said `WHERE note::int = 1`. Its reader, who had no right on the table, got `invalid input syntax` with the note of a hidden row.

**Cause.** The barrier keeps the reader's expressions from hidden rows. The view's own must meet them, and their errors went to the reader whole.

**Fix.** If anything behind a barrier could fail, and the user may not read what is there, an error about a value loses its message when the query ends.
Tracing each error to its operator was ruled out: the view's part of a plan is cut into stages and copied into scouts.

At first the finished plan was searched for what could fail. But a reader's subquery and `LIMIT` have a view's recursion read in blocks, which moves it out from
behind the barrier, and its error came through whole. So the search now comes before any rewrite that moves work. Messages are withheld only once
the query runs: until then no row has been read, and a mistake such as an unknown partition column keeps its message.
An error about memory keeps only its hint, since `repeat needs 2000 MiB` told a number from a hidden row.

**Cost.** In such a query the reader's own errors about values lose their message too, also in the history. The SQLSTATE stays.

**Test.** `tests/clients/test_rights.py::test_a_views_own_error_quotes_no_hidden_row`, and the three tests after it

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
