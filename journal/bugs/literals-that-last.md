# Secrets and erased values stay in the trail, the log and jobs' records

Security (se2, se3, kn28). Fixed, but for names and bare words in comments.

**How it showed.** `'password=Ab1&rest'` left `rest` in the trail, and `'user=u,password=x'` all of it. The log had every `INSERT`. A job's error kept a constant, and `WAIT FOR JOB` copied it to the trail.

**Cause.** The system guessed which strings were secret and where they ended, and the three records each had a rule of their own.

**Fix.** `with_literals_masked` masks every literal, and `LastingText::error` decides for all three what lasts of an error. A marked secret, which `system.queries` masks too, reaches to its string's end.
Dropping comments was considered. But dbt and schedulers tag statements by them, and the trail is searched by those tags, so only a comment with a string or a mark goes.
Names stay, or a user could hide what a statement did. `system.queries` keeps literals: it ends with the process, and clients find their query there by its text.

The outside test of this fix found that an export to a plain path lost its destination, and that workers' logs and errors of running queries kept values. Both are fixed (`tests/test_trail_through_faults.py`).

**Cost.** Each statement is cut into tokens again for the trail and the log. A job's data error has its message only in `system.queries`. Statements cannot be run again from the history without `--record-literals`.

**Test.** `tests/test_what_lasts.py`. Six older tests found statements in the trail or the log by their literals, and now use a comment or the masked text.

**Found by** the outside test of access, and the review of known issues, at a3f88f76.
