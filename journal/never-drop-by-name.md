# Never drop by name

## The problem

Iceberg's REST protocol drops and renames a table by its name, with no condition. A request that a gateway delivers late acts on whichever table has the name by then.
So a table is first renamed to a name that no other ever has. Where the catalog could not load or rename it, we fell back on its own name. That left four bugs:

| Id | What happened |
|---|---|
| j2b | A late `DROP` took the table that another engine had since made |
| n1b | A late `DROP` of a table that could not be loaded took one that was renamed to its name |
| n3d | A `GRANT` that waited for its `COMMIT` reached the next table of that name |
| r26 | Where the route for renames gave a bare 404, every `DROP` looked like an outage |

## The options

| Option | Verdict |
|---|---|
| Record the drop, and keep the name vacant for an hour | It was built. It binds no other engine, guesses how late a request can be, and needs the UUID that a table which cannot be loaded lacks |
| Send the request only once | That one can land late |
| Refuse | Chosen. The catalog's own tools can still drop the table, so this costs convenience and no data. It reverses k5g |

## The rule

**If an attached table cannot be loaded and set aside, `DROP` and `RENAME` fail with 0A000.** Every `DELETE` that we send names a table under one of our temporary names.

- A route that the catalog's `endpoints` lacks counts as refused, and nothing is sent. If the catalog has no such list, a bare 404 from the route for renames or views means the same.
  If it lists the route, a bare 404 is a gateway's, and so an outage.
- An outage or throttling keeps its own error. Nothing is dropped then either, and the user should try again rather than reach for other tools.
- Earlier builds' records of a drop by name are read, and leave nothing to do.

## A pending grant

In a block, `GRANT` and `OWNER TO` note the table's UUID. `COMMIT` asks the catalog again, and fails with 40001 if the name has another table or none.
A drop can come between that answer and the root's commit. So the commit also fails if the root has a new record of a drop or a rename of that name.

Two other ways were rejected:

- Storing the UUID in the list of rights has no race. But it would end all grants on a table whenever another engine rebuilds it, and those go by name on purpose.
- The root's vacancies looked like a record of every drop. They are not: an administrator's drop of an unowned table leaves none.

## What else a catalog says

- **Throttling (r27).** One function sends every request that creates, drops or renames. After a 429 it waits as long as `Retry-After` asks, and checks the epoch and the user again.
  A statement whose first request was turned away can be cancelled meanwhile. A wait beyond our patience fails at once.
- **Restrictions (r30).** `read-restrictions` and `scan-planning-mode = server` are checked where a table is pinned and where a write begins.
  The place where its files are opened would have been one check, but the cleaner comes that way too. Such a table is still listed, without its size. Dropping or renaming it reads no row, and is left to the catalog.
- **Other engines' views.** The catalog is asked for a view whenever a name is about to be taken, or is found to have no table. The cluster keeps our views, so no request can stop another engine from taking such a name later.

The tests are `test_attached_names.py`, `test_grants_beside_attached_changes.py` and `test_attached_refusals.py`.
