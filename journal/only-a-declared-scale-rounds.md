# Only a declared scale rounds

**Decision.** A plain `numeric` column holds a value whole, or gives 22003. A column that a query computes from quotients is declared with 16 to 24 places,
and that scale rounds quotients and nothing else. Tables, Parquet exports and Flight results follow this one rule.

## The problem

A plain `numeric` has 16 places in its Iceberg column, and rounded every inexact value to them without a word. Flight did the same, and to products of stored values too.
So `DELETE ... WHERE ratio <> a / b` deleted rows that PostgreSQL keeps (kn8), `SELECT 1 / 3.0` lost four digits over Flight (kn19),
and `balance * coalesce(rate, 1 / 3.0)` was rounded where `balance * rate` was refused (j1d). [Each fix](a-real-numeric.md) had added a state to `Exactness`, up to eight.

## Options

| Option | |
|---|---|
| Refuse every quotient that does not fit | No `CREATE TABLE AS SELECT a / b` would work. Not built |
| 24 places for every quotient | Leaves 14 digits before the point, which an average of `bigint` overflows. Not built |
| An ordinary `numeric(38, 24)` | It would round given digits beside a quotient. And it is read as exact, so the product of two stored ratios, with 48 places, would be refused. Not built |
| 24 places where the types leave room, recorded as a scale for quotients | Chosen |

## How it works

- **Room.** A `Numeric` type knows how many digits its values can have before the point. A quotient has its dividend's and the divisor's places, and an average those of its terms.
  A sum of rows, a power, a plain `numeric` and a quotient by one may have any size, so they keep 16 places. A quotient that fitted before still does.
- **The column** has the modifier `QuotientScale`. Its values are read as inexact, so the next model's `ratio * ratio` is a column of quotients too.
  They stay decimals while they are only compared, grouped or sorted, as those of a plain `numeric` do.
- **A mark on each value** says whether it is exact although its type is not. A cast sets it. Sums, products and `sum` keep it if all their operands have it.
  The old mark counted only places past the 16th, so it could not see that a short factor was given. Reading a marked value no longer takes big integers, since `ELSE 0` is now marked too.
- **Zero.** A quotient that would become zero is refused. A sum of quotients may have cancelled, so it is rounded to zero unless a term was that small by itself.
  Without that, `100 - sum(percentage)` [would fail again](bugs/difference-of-quotients-cannot-be-stored.md).

The states Stored, Product, SumOfProducts and Mixed are gone, with Flight's own cast and the rule of five digits. `marks.rs` replaces `given_places.rs` and `tiny_terms.rs`.

## The upgrade

An earlier refusal stopped old views' refreshes (k7d), and an incremental dbt model would stop likewise. The plan was to declare all existing computed columns.
But earlier builds recorded nothing for a plain `numeric`, so a column of quotients looks like a copy of prices.

- **A materialized view's query tells.** Its first refresh declares the scale of each column that gets quotients. That scale rounds everything,
  since an old view may multiply by a stored quotient, which looks like given digits.
  A property marks newer views, which must not round like that when a source gains quotients. Their column is replaced by the one that a new view would have, as it is when a widened source leaves it too little room.
- **A table's rows tell, nearly.** The upgrade reads each undeclared column once, unless the table was created empty, and declares it if a value uses the last place.
  It gets a scale of unknown origin, which rounds new quotients and is read as exact. A scale for quotients was tried first. But given amounts fill their places too,
  and `UPDATE ... SET balance = balance * 1.05`, which 084df81f refused, was then rounded.
  A column whose quotients have all been short stays plain, and the error's hint gives the `ALTER TABLE`.

Two simpler ways were rejected. To declare every plain column of a table that was made from rows would turn `code::text` from `42` into `42.0000000000000000`.
To let old plain columns round as before would have kept the bug in every existing table.

## Changing a column's scale

`ALTER COLUMN .. TYPE numeric` copies the values to a new field. That failed on loaded Parquet, whose name mapping keeps the old field (m1i), and lost another tool's defaults (lk2).
It is now refused for both kinds of table. Its hint gives the three statements that do the same openly.

## Costs

- Most quotients below 1 need `round` to go into a plain `numeric`, as do floats with over 16 places.
- Flight refuses a product of plain columns that has over 20 places. A table that is made from such a product has 20 places, where it had 16, and shows them all.
- A column of quotients cannot record which of its rows were given, so their later products may be rounded.
- Arithmetic on inexact values looks at each operand's mark. That was not timed.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Arithmetic and columns

Arithmetic on `numeric` gives PostgreSQL's digits, up to 400 on each side of the point. Columns with a declared scale, and their sums,
differences and products, have 38 digits and are quicker. Overflow is an error, which a cast of one operand to plain `numeric` avoids.
A constant zero beside such a column takes its scale, so `coalesce(price, 0)` shows `0.00`.

A column of a table, an export or a Flight result has one scale for all its values. **Only a declared scale rounds.** Any other column holds a value whole, or gives 22003.

| Column | Places | Rounds |
|---|---|---|
| `numeric(12, 2)` | As declared | Every value |
| Plain `numeric` | 16, which leaves 22 digits before the point | Nothing |
| Computed by sums and products | Those of its operands together: up to 20, or 28 for two declared scales | Nothing |
| Computed from a quotient, an average, a power, a logarithm or a float | Declared as 24, or as few as 16 where the operands' types need the room | Those values, but never to zero |

- Given digits, and their sums and products, stay exact beside a quotient. So `coalesce(x, a / b)` is refused in a row whose `x` has more places than the column.
  Whatever is read from a column of quotients counts as a quotient.
- Quotients may cancel, so their sum or difference is rounded even to zero, unless a term is that small by itself.
- A variance or a standard deviation becomes a `double precision`, unless you round it or cast it to `numeric`, or it shares a column with numbers of over 15 digits.
- An export to CSV or JSON writes whole what a table would refuse. [Flight clients](../docs/clients.md) can ask for every digit.

### Tables

- A `numeric` column [rounds only to a declared scale](../docs/sql.md#numbers). One that an ingestion makes has the scale of its Arrow type, and refuses more places.
- A table that is made from Parquet has the file's digits, which its writer may have inferred. So it too refuses more places, even those of `price * 1.1`.
- Where a table does not record the origin of a scale, a quotient is rounded to it, but given digits and products that do not fit are refused. That holds for other engines' columns,
  for those of build 5eb2023, and for tables that builds up to a3f88f76 made from rows or whose first version they have expired.
- `ALTER COLUMN price TYPE numeric(15, 2)` declares the scale that the column has, so that it rounds from then on. It rewrites nothing.
- `ALTER COLUMN .. TYPE numeric` makes a decimal column a plain `numeric`. That rewrites the table, so no view may read the column, and it cannot be a partition key.
  It is refused for a table that is attached, was loaded from Parquet, was made by another tool, or has other branches. A write that began before it fails, and the table cannot be rolled back past it.
- `SHOW CREATE TABLE` prints a column of quotients with its digits, and another computed one as a plain `numeric` if that holds all its values. For any other scale that was not declared, it prints the digits, and
  `WITH (refuse_rounding = 'column')`, which makes a declared column refuse more places as a computed one does.
