# A list's former owner can still replace it, and so open what a view hides

Security hole. Fixed.

**How it showed.** A user owned a list of permitted rows when a view was created on it. An administrator then took the list over. The user still had
`CREATE` and `ALTER` on the schema, replaced the list, and saw the hidden rows. They could also fill its name while it stood empty, or steer it by a refresh.
`INSERT` and `DELETE` on the schema were enough to replace a list that had been a table once, and was a view by now. And a writer who had replaced a list
could go on changing it after a demotion, since they had been able to read everything then.

**Cause.** A view judged a replacement by what had been true when the view was created: who owned the list, and whether it was a table.

**Fix.** A replacement is judged against the very relation that it replaces. Its record says by which right its maker could choose that one's rows, and
it is trusted while they keep that right. A view keeps only the ids of the records that its author found, and no longer any owners or schemas.
The root remembers what last had an empty name, so that `DROP` and then `CREATE` works. If that changes while the creating transaction is open, the new
relation is not trusted. See `catalog/src/transactions/succession.rs`.

PostgreSQL's rule, that only an owner drops a table, would take away what `ALTER` on a schema is documented to allow. Nor would it keep others from an empty name.

**Cost.** The root gains `vacancies`: the last 200 names that fell empty, and those that a view reads, at about 200 bytes each. `placed_by` has a new form.
A view is refused until it is created again in three cases that used to be trusted: the name has been forgotten; an administrator dropped their own list
and a user made the next; or a member of the owning role replaces a list that another member now owns, without `INSERT` and `DELETE` on the schema.

**Test.** `tests/clients/test_rights.py::test_a_list_that_was_taken_from_its_owner_is_no_longer_theirs_to_replace` and the five after it;
`tests/test_attached_faults.py::test_having_once_owned_a_name_gives_no_say_in_another_engines_list`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
