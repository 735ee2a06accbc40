# One double quote in a comment kept quoted names in the trail

Hole (f3e). Fixed.

**How it showed.** `SELECT a /* 5" disk */ FROM t WHERE a = "Private9"` left `Private9` in the audit trail and the log.

**Cause.** [The masking of quoted names](comments-and-quoted-names-last.md) split the text at every `"`, so one in a comment or a string turned it inside out.

**Fix.** It uses the lexer's tokens. A comment that holds a `"` goes too, as does a name that was cut short.

**Cost.** The text of a statement that fails for an unknown column is read once more.

**Test.** `tests/test_what_lasts.py::test_a_quoted_name_is_not_kept_after_a_comment_with_a_quote`, and `quotes_in_comments_and_strings_do_not_hide_a_quoted_name`

**Found by** the outside test of db92c085.
