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
Doubt arises for one year above other numbers, for `0,1,2`, for a word that repeats in its column, and for declared columns of text that the line does not name.
**No reader can tell whether a file of only words has a header.** Undeclared, its first line stays the header, and the result's names show that.

Only lines of one field are passed over as a title. `Exported,2024-01-01` above a blank line looks just like a first table, so that is an error which gives the number for `skip`.

## Types

- **Long fractions are `numeric`,** so the binder no longer traces guessed doubles into a table. But pandas prints `0.30000000000000004`, whose 17 places no plain `numeric` column holds.
  Such a value counts as a float, as an exponent does. Otherwise the most ordinary files could not be loaded.
- **Versions.** Making text of every `1.10` would do the same to prices. Making text of any column with both `9.5` and `10.50` would sort typed prices wrongly. So a column is text only if it counts like versions:
  `1.9` beside `1.10`, and nothing like `2.05` or `2.50`. `22.04` and `22.10` cannot be told from prices. A folder's name is a label, so there any lost zero makes text.
- **Other notations stay text:** `01/02/2024`, `9,5`, `1,234.5`, a row of units or totals. Nothing is lost, the type shows it, and arithmetic on it fails. An error would refuse columns that really are text.
- **`bigint` beside a double** has no type that holds all values of both. It becomes a double, each integer is checked, and that file's bounds are not used.
- **`""` is an empty string,** as in PostgreSQL and our exports. The load's null was given up, since only this reading brings an export back whole. For the same reason `,,,` stays a row of nulls.

A load still refuses a CSV or Parquet file whose columns differ from the others', where a query gives nulls. A query can be run again, but a stray file would stay in the table.

## Late keys

A `*` over inferred JSON makes that scan refuse an unknown key. Refusing only if the scan still reads all the star's columns would spare `SELECT id FROM (SELECT * ...)`, but an outer `* EXCLUDE` would lose the key in silence.
So that query now fails too. Inside a column, the optimiser follows members through `unnest`, subscripts, unions and `WITH`, and the scan gives nulls for those that nobody uses.

[`tests/test_both_ways.py`](../tests/test_both_ways.py) has the corpus.
