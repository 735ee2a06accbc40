# SQL/JSON paths

A path is followed over the text of a `jsonb` value, by our own parser and search, with PostgreSQL's meaning.

| Option | Why not |
|---|---|
| A library for RFC 9535 | That is another language, without the lax mode, arithmetic or unknown outcomes |
| A library that works on `serde_json` trees | It would build a tree for each row, and round numbers to doubles. None was tried |
| Restate a path as `->` and subqueries | A path may be a column or a parameter, and errors inside a predicate must become unknown |
| **A depth-first search over the text** | |

6,000 random paths over three documents were compared with PostgreSQL 15. At first 40 differed, for two reasons, and then none did.
A lax `exists(-x)` passes over what is no number. And where errors are hidden, `.**` goes on to a value's parts after an error in the value itself.
Both look like accidents of PostgreSQL's code, but they are its answers, so we give them.

`JSON_EXISTS`, `JSON_VALUE` and `JSON_QUERY` have one grammar, and in each dialect its own meaning. Of 3,000 random calls with all their clauses, 2,991 gave PostgreSQL 17.10's value and type, or failed as it did.
The other nine have a null beside a malformed path or text. PostgreSQL fails on those, and we give a null.
