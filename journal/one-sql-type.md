# One SQL type, with its modifier

## The problem

The binder's only type was Arrow's. What Arrow cannot say travelled beside it: in seven fields of `TableColumn`, five of `NewColumn`, a `Declaration`
for each result column, and a map of scales that the binder kept only for `CREATE TABLE AS`. Each path copied some of them. So a `varchar(3)` from a query
accepted `abcd`, and clients were told that every string was `text`.

These bugs held each other in place. A limit on a copied column would have broken dbt, which widens a column only if the catalog shows a length.
And obeying a parameter's declared type [made drivers delete the wrong rows](bugs/text-parameter-loses-its-spaces-beside-a-char.md), because they declared what they were told.

## The design

`SqlType` is a base type and an optional modifier, like PostgreSQL's type and `typmod`. Columns, casts and results have one.
`table-format/src/column_types.rs` converts it to and from table properties. Those keep their format, so there is nothing to migrate.
71 tables and materialized views that each of 5eb2023 and a7173281 wrote were read before and after. Against a7173281 only two things differed:
`pg_typeof` now says `smallint`, and `SHOW CREATE TABLE` spells out the members of a row.

| Where an expression's modifier could live | Verdict |
|---|---|
| In the Arrow type, as the length of a `char(n)` does | Not built. `varchar(3)` and `varchar(4)` would differ to every rule that compares types, and a timestamp would need a wrapper that no kernel knows |
| In a field of `Expression` | Not built. The optimizer matches expressions by equality, and no plan needs the modifier |
| In a map by column, as scales were | Removed. `p` and `p::numeric` share a column, so each decimal needed a copy in the plan |
| Computed as each value is bound, and kept beside a query's column names | Chosen. The rules are in one file, `sql/src/bind/modifiers.rs`, and plans do not see them |

**`varchar` is now always a type of its own in the binder.** Before, a statement was bound with `text` in its place, and bound again if it met a `char`.
The guess was that the second path was ready for everyone. It was not quite. 303 statements of the existing tests were run with `varchar` in the place of `text`.
One failed, because a cast of a `varchar` to a number was not known to be risky and ran on rows that no join matched. 15 plans changed, most by a projection that only copied a column.
After both were mended, no answer differed for that reason, and four plans still did.

**A `smallint` column is an `integer` with a modifier.** Reading it as Arrow's `Int16` would be closer to PostgreSQL, and was not built for three reasons.
`s * s` would begin to overflow in queries that work today. A cast over the scan would hide the column from statistics and runtime filters.
And another engine may store 40000 in Iceberg's `int`, after which no `UPDATE` could rewrite that row.

## Parameters

A statement is bound with the declared types, and one beside a `char` is described as `bpchar`. But JDBC's `setString` declares a `varchar` for dates and numbers too,
which has always worked here. So a statement that fails with the declared types is bound again with its `text` and `varchar` parameters as quoted literals.
The other way, a kind of literal that is firm only beside strings, would have needed a case in each rule of strings.

Compared with PostgreSQL 15:

| What | Cases | Differences |
|---|--:|---|
| Described types, and the rows that a padded parameter finds when it is sent in five ways | 1,236 | 25 |
| `SELECT` and `DELETE` through psycopg, in text and binary | 264 | 4 |
| The same through asyncpg | 133 | 2 |
| The same through JDBC, with `varchar`, with no type, and described first, and its metadata of columns | 345 | 0 |

No statement that PostgreSQL answers found other rows. The drivers' 6 differences, and 12 of the 25, are statements that PostgreSQL refuses.
In 7, `(array_agg(x))[1]` keeps the modifier of `x`. In 3 a `smallint` column comes out as `integer`, in 2 a parameter in a list is `text` for `varchar`,
and `nullif(time, timetz)` stays a `time`. `tests/described_types.txt` keeps a sample with PostgreSQL's answers.

## timetz

A value is one 64-bit number: the time in UTC, then the offset. The numbers sort and compare as PostgreSQL's values do, so no operator knows of the type.
The number is typed as a `timestamptz`, because such a type already carries the session's zone to every cast, and text without an offset needs that zone.
A table stores the text, which other engines can read. Inside an array or a struct it stores the number.

## What stays as it is

**A limit that was never recorded.** 5eb2023 stored `varchar(3)` as Iceberg's `string` and `smallint` as `int`, with no property. `CREATE TABLE AS` in a7173281 recorded that a column was a `varchar`,
but not its length. Such metadata equals that of a column which was declared without a limit, so no program can tell the two apart. A limit guessed from the stored values would refuse
valid rows. Nothing is lost or misreported: the column is described as having no limit, and gives back whatever was written. `ALTER COLUMN .. TYPE` adds one.
The length of a copied `char(n)` was recorded, so that one is now enforced.

**An interval of over 292 years of hours, over Flight.** Arrow's interval counts its time in 64 bits of nanoseconds, so it cannot hold `3000000:00:00`. A result's schema is sent before its values,
so the type cannot depend on them. Text or a struct for every interval would break each Arrow client for the sake of this case, and an error would refuse an ordinary `sum(duration)`.
The value that is sent, with days for the excess, is equal to the true one by SQL's `=` and has the same `epoch`. A cast to text gives the exact fields.
`tests/test_stored_values.py::test_a_long_time_of_an_interval_reaches_each_client` holds that rule.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Columns of tables

- A column can be widened: `integer` to `bigint`, `real` to `double precision`, `numeric` to more digits of the same scale.
  A `char(n)` can be given another length, and a time more digits. A change to `smallint` or to a shorter length reads the column, and fails if a value does not fit.
  Spaces past a new `varchar(n)`, and padding that another tool stored in a former `char(n)`, are cut off, as by an `UPDATE`, and with the right to make one.
- A length or a precision also holds inside a struct or a map, where `char(n)` is `varchar(n)` and a key is never cut or rounded. `LIKE` copies it, and `CREATE TABLE AS` does not. Tables from before 084df81f have no such limits.
- `CREATE TABLE copy (LIKE original)` takes the names, types and `NOT NULL` of a table's or a view's columns. `INCLUDING` is refused.
- `CREATE OR REPLACE TABLE` drops and creates in one step, so the old table's versions go with it. It cannot have `IF NOT EXISTS`, or replace a view of either kind.
- A statement for one kind of relation refuses the others, and an external table counts as a table. As in PostgreSQL, `ALTER TABLE` renames a view too.
  Of a materialized view it changes only the names, the owner and how many versions are kept.
- `CREATE TEMPORARY TABLE` and `VIEW` are seen by one connection, and go with it, also after a crash. Their rows are in
  the store like any others.
- A time without a zone in a view or a `DEFAULT` is read in the zone of the session that wrote it. `'now'` and `'today'` there keep the moment
  of writing, as in PostgreSQL: use `now()` and `current_date` to follow the clock. One that build 5eb2023 stored has no
  zone, and fails until it is written again.
- A name that a loaded column once had cannot be given to another column, because those files know it only by name.

Types are stored as Iceberg has them: `smallint` becomes `integer` (with a property that records its limit, as for `varchar(n)`),
unsigned integers become the next wider type, and
timestamps have microseconds. Parquet or Arrow data may count in nanoseconds, but a time that is finer than a microsecond is an error, unless its
column declares fewer digits. So is a zero byte in text, and a map that repeats a key. An ingested float keeps all the digits that a `numeric` column has room for, where
SQL's cast keeps 15. Intervals cannot be stored.

### Lengths and other modifiers

A column or a cast keeps its length or its digits through subqueries, views and `WITH`. `CASE`, `coalesce`, `UNION` and `VALUES` keep
those that all their sides share, and any other expression has none. Clients and the catalog are told that type, and `CREATE TABLE AS` copies it.

```sql
CREATE TABLE ports AS SELECT 'HAM'::varchar(3) AS code, upper('Hamburg'::varchar(9)) AS name;  -- varchar(3) and text
INSERT INTO ports VALUES ('KIEL', 'Kiel');                                                     -- fails with 22001
```

- A `char(n)` is padded where it is shown or matched with a pattern. Its trailing spaces count for nothing else, and it is stored without them.
- A parameter has the type that the client declares, or else the one that PostgreSQL would infer. So beside a `char(n)` it is a `bpchar`, and its
  trailing spaces count only if it is declared as `text`. If a statement cannot be typed that way, as with a `varchar` for a date, its string parameters
  are read like quoted literals. Those of Flight SQL always are.
- A `timetz`, such as `current_time`, is text to Flight SQL and to other readers of a table. Tables and Parquet exports refuse one inside an array, a struct or a map,
  and a `RANGE` frame over one takes no offset.
- A limit exists only where the table records it. A column that another engine made has none, nor has one for which an earlier version recorded none.
  It stores any value whole, until `ALTER COLUMN .. TYPE` gives it a limit.
