# Comments, and strings in double quotes, stayed in the trail and the log

Hole (kn28). Partly fixed.

**How it showed.** `-- WHERE card = 4111` and `WHERE password = "hunter2"` were kept for 90 days.

**Cause.** A comment went only if it seemed to hold a string, which is one more guess at what is secret. Double quotes make a name here, though users of other dialects mean a string.

**Fix.** A statement that fails for an unknown column loses all its quoted names, since the error names only the first, and with them its message.

**Left.** We dropped every comment, and took that back. Programs find their statements in the log by tags such as `/* op 7 */`, as the outside check of the promises does,
and no rule tells a tag from a secret. `tests/known_issues/test_open_sharing.py` shows it.

Other names stay. The trail is there to say which objects were used, and the catalog keeps their names anyway. A statement that fails earlier for another reason [now loses its quoted words too](quoted-strings-of-unbound-statements-are-kept.md).

**Cost.** The trail no longer says which quoted column was mistyped.

**Test.** `tests/test_what_lasts.py::test_no_literal_is_kept_in_anything_that_lasts`

**Found by** the outside review of a3f88f76.
