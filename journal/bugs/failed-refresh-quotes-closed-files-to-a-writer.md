# A refresh that fails quotes others' queries, and closed files, to a writer

Security hole. Fixed.

**How it showed.** A writer refreshed an administrator's materialized view, and the error quoted another user's SQL, or a line of a file in a location
for administrators.

**Cause.** The error was withheld only if the user lacked `SELECT` on something. That right says nothing of locations, or of how much a system table
shows.

**Fix.** `is_open_to_client` asks about those too, for errors from running the query and from inspecting its files.

**Cost.** When someone who is no administrator refreshes an administrator's view of files, they are listed twice, and an error from inspecting them
gives only its SQLSTATE.

**Test.** `tests/clients/test_rights_by_detours.py::test_a_refresh_that_fails_quotes_nothing_to_a_writer_that_only_administrators_see` and
`test_a_refresh_quotes_no_line_of_a_closed_file_to_a_writer_while_it_is_inspected`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
