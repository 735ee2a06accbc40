# A list's former owner can still replace it, and so open what a view hides

Security hole. Open.

**How it showed.** A user owned a list of permitted rows when a view was created on it. An administrator then took the list over. The user still had
`CREATE` and `ALTER` on the schema, replaced the list, and saw the hidden rows.

**Cause.** A view trusts whoever owned each of its sources when it was created, so that they can go on dropping and making it. Once a name is free,
nothing says whether the user who freed it still owned what was there.

**Fix.** None yet. Creating the view again ends the trust. These were weighed, and not built:

- Trusting an owner only within one transaction refuses the view after an ordinary `DROP TABLE` and `CREATE TABLE`.
- Telling the views of each change of owner misses a list that is renamed first, or that an administrator replaces.
- A record of who freed each name would be exact. It makes the root grow with every drop, so it has to expire, and without making a long
  `CREATE TABLE AS` conflict.

**Test.** `tests/known_issues/test_rights_of_former_owners.py`
