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
