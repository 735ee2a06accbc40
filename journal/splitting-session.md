# Splitting `session`

**The problem.** `session` had 21,200 lines, and 62 of its files formed one import cycle. The audit trail, the users and
PostgreSQL's catalog could each reach anything in a session, and no file could be read without the others.

**What was done.** Code was moved, and behaviour did not change. Only the crate's name in a moved log line did.

| Crate | Lines before | Lines after | Largest cycle before | Largest cycle after |
|---|---|---|---|---|
| `session` | 21,200 | 17,400 | 62 files | 3 |
| `pg-catalog` | | 1,500 | | 0 |
| `audit` | | 1,400 | | 4 |
| `users` | | 1,100 | | 3 |
| `table-builder` | | 80 | | 0 |

- `users` records logins, and the trail names users. `audit` lies lower, and knows a user only as a `Sender`.
- Three crates build small tables. `plan` could have held the builder, but it is about plans, so the builder is a crate.
- The crates alone left a cycle of 50 files. Nearly all of it had one cause: a file defined a type that `Session` holds,
  and also methods of `Session`. So each such type now has a file apart from those methods, in the same folder:
  `transaction/block.rs`, `query/execution.rs`, `jobs/tasks.rs`, and the `mod.rs` of `settings`, `cursors` and `tables/ingest`.
  `session/execute.rs` and `database/start.rs` stand apart from their structs for the same reason.
- The rest came from small functions that lay beside their first caller. They are in `statement/text.rs`,
  `tables/errors.rs` and `tables/columns.rs`.

**What still ties it together.** A call of a method needs no import, so `tests/imports.py` does not see it. `Session` still
has about 30 fields that the whole crate can read, and its methods in every folder call each other. So those folders cannot
become crates yet. The next step is a struct for the fields that last for one statement, passed to the code that needs it.
`pg_catalog/facts.rs` and the migrations in `upgrade` stay because they bind queries through a session.
