# One reader of files

## The problem

`crossdock load` and queries in place had their own code for headers, JSON, encodings and Hive folders. Trying other engines' bug reports showed the results.
An ISO time in JSON was a timestamp when loaded and text in place, so one filter admitted different rows. A JSON array could be loaded but not queried.
Files without a header lost their first row, `firmware=1.1` and `firmware=1.10` became one value, and one `NaN` made a column of numbers sort as text.
One Parquet column whose type differed between files closed a whole folder.

## Where a load reads

| Option | Verdict |
|---|---|
| Stage the files, and run `INSERT .. SELECT` | Not built. It uploads text where Parquet is half the size, infers from a sample where a load promises all rows, and a task that begins mid-file cannot name a line |
| Give the scan's reader any stream of bytes, and run it in the client | Chosen. `Text`, `Layout`, `Rows`, `Inference` and `BatchReader` serve both, and `COPY` uses the same parser of records |

Two small scanners of quotes remain, because they find the ends of records without parsing them: one cuts a large file on all cores, and one cuts `COPY`'s stream as it arrives.

The client's CPU seconds to load a million rows of six columns into a new table, best of four on four busy cores. The old build is a release. The new one has overflow checks, and `-O3` only in `datafile` and `expression`.

| File | Before | After |
|---|--:|--:|
| CSV, 83 MiB | 2.12 | 2.22 |
| CSV with every field quoted | 2.88 | 2.38 |
| JSON lines, 118 MiB | 6.45 | 3.68 |
| Parquet, 44 MiB | 0.21 | 0.23 |

Runs varied by 20%, so plain CSV is unchanged. Quoted text is now copied in runs, and JSON is no longer rewritten as CSV first. The new load also checks Parquet's statistics.

**We guessed that about 900 lines would go. About 950 came.** The load's own readers and the binder's tracing went, but neither reader had ever looked for a title or a missing header,
checked that a date exists, or followed a member through a query.

## Headers and titles

Each file's layout depends only on the options and its own first 32 records. Letting the names of other files help was rejected: the sample knows fewer of them than the scan, so the two could disagree about one file.

Always taking the first line for a header loses a row. Refusing every file without the option would break most programs. So the first line is compared with those below it, and doubt is an error.
**No reader can tell whether a file of only words has a header.** Undeclared, its first line stays the header, and the result's names show that.

**Our first rules guessed too readily.** They called any numbers above numbers a row, let one word outvote that, and passed over any line of one field.
Some 150 small files, read beside the previous release, showed pandas' `,0` and most pivots gaining a row, and files of one column losing up to four of five.
Now each guess needs evidence that the other reading lacks:

- A run of sorted labels is never a row. It is a header with two signs, one of them from the first two: a name in the corner that is unlike those below, labels such as years, even steps, values below of another size.
  One sign is not enough, since `Rent,2000` has a year and `Ann,1,2` has even steps. The price is that `Ann,5` above `Bob,6` needs the option.
- A title must be two fields shorter than the header, or be set off. `name,` above `Ann,absent` and `Bob,5` has the very form of `Report,` above `Name,Age` and `Bob,5`, so both are errors.
- `header` turns the search for a title off, since an option that is then second-guessed settles nothing.

A line of words that cannot be a row of the declared types stays a header, because a declaration may rename columns.

## Types

- **Long fractions.** We first made every fraction of over 15 digits `numeric`, to spare the binder from tracing doubles. But pandas prints such digits, and 11 of 20 files of its random floats then failed on a smaller value after the sample.
  So only amounts, and numbers that a double would change, are `numeric`. A column that mixes amounts and floats still lost digits when it was inserted, so one pass over the bound tree now finds the doubles that were only copied.
- **Versions.** Making text of every `1.10` would do the same to prices, and so did our first rule, which took `9.5` beside `9.20` for versions. Now a column is text only if two values would become one, as `1.1` and `1.10` would,
  and it has nothing like `2.05` or `2.50`. A scan checks each batch together with the sample. Programs write folders' names, so there a spare zero makes text unless all have the same places.
- **A column that is empty in the sample** has no type to go by. Reading on until it has one could take the whole file at planning, so later numbers or dates are an error.
- **Other notations stay text:** `01/02/2024`, `9,5`, `1,234.5`, a row of totals. Nothing is lost, the type shows it, and arithmetic on it fails. An error would refuse columns that really are text.
- **`bigint` beside a double** has no type that holds all values of both. It becomes a double, each integer is checked, and that file's bounds are not used.
- **`""` is an empty string,** as in PostgreSQL and our exports. The load's null was given up, since only this reading brings an export back whole. For the same reason `,,,` stays a row of nulls.

A load still refuses a CSV or Parquet file whose columns differ from the others', where a query gives nulls. A query can be run again, but a stray file would stay in the table.

## Late keys

A `*` over inferred JSON makes that scan refuse an unknown key. Refusing only if the scan still reads all the star's columns would spare `SELECT id FROM (SELECT * ...)`, but an outer `* EXCLUDE` would lose the key in silence.
So that query now fails too. Inside a column, the optimiser follows members through `unnest`, subscripts, unions and `WITH`, and the scan gives nulls for those that nobody uses.

[`tests/test_both_ways.py`](../tests/test_both_ways.py) has the corpus.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### Loads

All the files become one new version, or nothing changes and nothing is left behind. The table is created if it does not
exist. The command exits 0 once the version is durable. It sends the files straight to the store, by URLs that the coordinator signs.
If it cannot reach the store, or only unencrypted while `--server` is `https://`, they go through the coordinator.
With several stores, the coordinator makes the second copies for a lone load. Loads that run at once each send both, so many machines can load side by side.
A file that changes meanwhile fails the load. If only its mode, owner or hard links change, the load starts again by itself, and compares checksums.

**Parquet** files are stored as they are, with [checksums](../docs/tables.md#damage) added, if other engines would read them rightly as Iceberg's.
Others are encoded again, which takes longer: those with timestamps that are not in microseconds, unsigned integers, an older layout of lists,
or other field ids than the table's. So is a file whose types differ from the table's, if [each value fits](../docs/files.md). Each file is read
to its end before it is sent, so a page that cannot be decoded, or that fails its CRC, or a value that does not fit, is found now and not by a query. Columns may be nested
32 deep. Dates and timestamps in Spark's legacy calendar are read as Spark reads them, except that a timestamp before 1900 is
refused unless the file says that it was written in UTC.

**CSV and JSON** are [read as a query reads them](../docs/files.md), but a new table's types are inferred from every row. For exact money, create the table
with a `numeric` column first. A bad row fails the load, which names its file, line and column. So does a value that its column would cut,
such as a time of day in a `date`. Only a declared scale rounds. A large file is cut between rows and converted on all cores, and each part
becomes a file of the table. `-` reads standard input. All but plain files in UTF-8 are first unpacked into `TMPDIR`.

A file of Parquet or CSV must have exactly the table's columns, in any order, except those that its folders give. A new table gets a
column for all folders such as `year=2024`, and an existing table takes those that it has. JSON may lack keys, but have no others.

### JSON, inferred types and Parquet

Text may be compressed with gzip or zstd. It is UTF-8, or UTF-16 with its byte order mark. `encoding` names any other that browsers know, such as `windows-1252`.

Each row is an object. The objects follow each other, on one line or many, or are in an array. A nested object becomes a struct, and an array an array.
Values of mixed kinds are kept as text. A string never becomes a number, but may become a date or a time. A key that an object lacks is null, unless its folder gives it.
A load keeps an object as text if a member's path is also a key, as with `"log"` and `"log.level"`, since Iceberg cannot tell them apart.

A column gets a type only if all its values have it. Otherwise it is `text`, and every value stays as it was written.

| Type | Values | These stay text |
|---|---|---|
| `boolean` | `true`, `FALSE` | `yes` |
| `bigint` | `-42` | `00501`, `+4930123`, 20 digits |
| `double precision` | `9.5`, `1e-05`, `NaN` | `9,5`, `12e3` without fractions beside it, versions such as `1.1` beside `1.10` |
| `numeric` | Fractions, if a double would change one, or if one has over 15 digits and all are amounts of up to 9 places | Those that need over 38 digits, with at least 16 places |
| `date`, `timestamp`, `timestamptz` | ISO 8601: `2024-01-31T08:00:00Z` | `01/02/2024`, `2024-13-45`, times finer than a microsecond |

Other versions look like prices, so declare their column as `text`. An inferred double that is stored in a `numeric` column keeps the file's digits.
If all numbers in a query's sample could be versions, later ones must be spelled alike: `1.10` after `2.5`, or `1.1` after `2.20`, is an error that asks for `columns`.
In a query, a column that is empty throughout the sample is `text`, and later numbers or dates in it are an error that asks for `columns`.

Folders such as `year=2024` are inferred likewise, except that two names are always two values, and `python=3.10` beside `python=3.9` is text.
Escapes that are not UTF-8 stay as they are written, so `M%FCller` beside `M%25FCller` is an error where it is read, as is `100%` beside `100%25`. If the names are text and some files hold the column as numbers, reading it from the others is an error that asks for `columns`.

## Parquet

Where files differ in a column's type, it gets one that holds both: `bigint` and `double precision` give the latter, and decimals get the digits of both. A file with only nulls there has no say.
A value that does not fit exactly is an error that names its file, and so is a type that cannot be converted, such as `timestamp` beside `timestamptz`. Only a query that reads that column fails.
A decimal of over 38 digits gets 38, and gives up places, down to 16, before it gives up digits before the point.

A duration, an interval of Spark, a period of pandas or a `VARIANT` is an error, since its stored form means something else than it shows. To get that form, declare the column, in `columns` or by creating the table before the load. In `columns`, a `VARIANT` may also be declared as `jsonb`.
A time outside the day is an error. So is one that is finer than a microsecond, unless `columns` declares its type or a load has `--drop-nanoseconds`. Spark's 96-bit timestamps are instants.
