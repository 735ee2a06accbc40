# Text in one pass

**Decision.** The readers of CSV and JSON keep their general code, and put a quick path before it. A quick path either gives
what the general code would, or declines. So every error still comes from one place.

## The problem

Large files took 2 to 35 times DuckDB's time. `count(*)` ran as one task, because work was sized by the columns that were returned.
Local files were read 8 KiB at a time. Each object of JSON was walked three times, and each value went through the casts of SQL.

| Option | Verdict |
|---|---|
| Arrow's readers, or another library's | Not tried. [One reader](one-reader-of-files.md) has our rules for nulls, quotes, keys and positions of errors |
| An index of a whole buffer's structure, as simdjson builds | Not built. It would be a second parser, with errors of its own |
| Quick paths for usual rows | Chosen. Random text, often damaged, compares each with the general code |

## The gains

CPU seconds for 5 million rows of six columns, measured as in [Grouping once](grouping-once.md). Every column includes reading each local range at once.

| | Before | One pass | Following the last object | DuckDB |
|---|--:|--:|--:|--:|
| CSV, `count(*)` | 2.4 | 0.81 | | 1.3 |
| CSV, five columns | 6.0 | 2.5 | | 2.6 |
| JSON, `count(*)` | 14.5 | 2.8 | 1.6 | 1.1 |
| JSON, one column | 16.6 | 4.0 | 2.0 | 2.0 |
| JSON, five columns | 16.9 | 6.1 | 3.8 | 3.4 |

- **One pass.** A line of CSV is split with vector instructions. An object is checked while its members are found. Plain numbers and times are converted directly.
- **Following the last object.** The bytes between two values are compared with those of the object before. If all are equal, no key is read.
- **Tasks by the bytes to parse.** The two counts now have 14 and 17 tasks.
- **Ranges at once.** By itself, that took a first run over three columns of Parquet from 1.0 to 0.67. DuckDB takes 0.49.

A first run over Parquet still takes up to twice DuckDB's CPU. Up to two fifths of it is the kernel's, mostly for the new pages of the column cache.

## An export to one file

One task encoded it all. Now each task writes a part in the hidden folder, and one task copies the winners' parts into the file, in order.
It decodes nothing: row groups are appended, and compressed text is a series of streams. An input that one task would read is written as before.

Five million rows to Parquet took 3.1 s, and now 0.98 s on four cores. DuckDB takes 0.81 s. The price is that the bytes are stored twice until the export ends.
