# The last change is missing from the trail when the coordinator's folder is lost

Broken promise (k4a). Fixed.

**How it showed.** `crossdock load` and `CALL expire_versions` left no row. Any other last statement named no objects, so `DROP TABLE api_tokens` left only `DROP TABLE ...`.

**Cause.** A commit [carries the events](crash-loses-the-end-of-the-trail.md) of the changes that have noted their start. The load noted none, and `CALL` did not count as a change.
An event was encoded at its start, before it had touched anything.

**Fix.** The load notes its start, `CALL` and `ANALYZE` count, and an event that is under way is encoded at each commit, with the objects that it has by then.
A text that hints at a secret stays cut until its statement has ended. It may yet fail, and another's commit would have stored the secret.

**Cost.** Each commit encodes the changes that are under way.

**Test.** `test_the_last_change_is_in_the_trail_with_its_table` in `tests/test_trail_of_changes.py`.

**Found by** the outside test of 4034c8ea.
