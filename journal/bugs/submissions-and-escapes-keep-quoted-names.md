# A job's submission, and Unicode escapes, kept quoted text in the trail

Hole, and in part a regression (k1f). Fixed.

**How it showed.** `SUBMIT JOB 'j' AS DELETE FROM t WHERE a = "Private9"` left the name in the submission's row, though the job failed for an unknown column. `U&"Private9" UESCAPE '!'` stayed in the trail and the log.

**Cause.** A submission succeeds, and is recorded, before its job is bound. The masking knew a quoted name by its last character.
The lexer also took the blanks after `U&"..."` or `U&'...'` into the token, so that such a string was not masked in any statement.

**Fix.** A submission keeps no quoted names. A name is known by its token's kind, and a token ends before the blanks.

**What is left.** The test of jobs found [another hole](quoted-strings-of-unbound-statements-are-kept.md), which has been fixed since.

**Cost.** A sound job's quoted names are only in the row of its run, and in its record.

**Test.** `tests/test_what_lasts.py::test_text_with_unicode_escapes_is_not_kept`, `test_the_trail_keeps_a_jobs_quoted_name_only_if_it_is_a_column`

**Found by** the outside test of a7c98394.
