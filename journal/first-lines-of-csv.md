# What the input does not prove, the user must say

This page covers the first lines of CSV, and definitions that earlier builds stored without a fact that their meaning depends on.

## The problem

At 084df81f the reader told a header from a row by 221 usual names, the spelling of words, and the quotes, byte order mark and carriage returns that our
exports put on a header. Every list of names both lost rows (`Ann,Valid`, `total,2000`) and refused ordinary files: `Artist,Album,Song` failed where
`Artist,Album,Title` worked, and so did every header in Cyrillic. An export's carriage returns broke `COPY FROM`. Upgraded views kept older guesses through `guess_layout`.

## Options

| Option | Verdict |
|---|---|
| A longer list, or more rules of spelling | No. Any word can be a name and a value |
| Refuse all that is not proved | No. That is every table of text |
| Always a header, as in pandas | No. Spark writes no header by default, and `1,Ann` above `2,Bob` plainly has none |
| **Kinds decide. Otherwise the line names the columns, with a notice** | Yes. The line stays in sight, as names or as a row |

[The manual](../docs/files.md#csv) has the rule. These parts were not in its first draft:

- **Pivot tables.** By kinds alone, `shop,2023,2024` above `Kiel,5,6` is a row, and a sum would include the year. So years above other numbers, and numbers that
  count up after a corner, are a sign of a header. With signs of both, the line is refused. Three years, or pandas' empty corner, make it the header, with a notice.
  Two years do not, since `adidas,1999,2000` has those bytes. The cost: some pivot tables that 084df81f read now need `header`, and `shop,0.25,0.5` is a row.
- **Exports.** With no mark at all, an export whose names are numbers would gain a row. So it quotes a name that is not a word, as R does, and any reader takes a quoted
  number above bare ones for a name. That also reads the quoted headers of earlier exports. The writer no longer tries its header against the reader.
  `"007"` and `"1,5"` above numbers are refused, since other writers quote such values too. One line of code remains for earlier exports without rows, which end in a carriage return.
- **A line alone** has nothing below it. A bare number makes it a row, since a folder without headers often has a file of one row.
- **Folders.** One shared name used to join two files. If either header is only assumed, one must now have all the names of the other.
- **Titles** need no usual name below them, nor three rows. That reads `Shirt labels` above `size|fit|length` as a title again, but a notice quotes it.
  A full line of words above a second one is no longer refused as a possible title, since an export can begin so.
- **Spellings of null,** such as `NA`, are still known. They only keep a field from counting as a sign. So do `inf` and `nan`, which made a row of `land,inf`.

A notice quotes the file, so a reader whom a view shields from the file gets none. Notices come from the coordinator's sample of 16 files. At first, workers passed over
the titles of other files in silence. Now they do so only if the sample has shown a title, and the notice says so. Otherwise it is an error, like all else that a sample misses.
Notices from workers were not built, since a reused result would lack them.

## Trials

DuckDB and we gave the same shape for 37 of 46 everyday layouts. It misread five of the others: two pivot tables, two files without a header, and a `sep=` line. We refused the pivot tables and read the rest.
It read four that we refused. Two of those led to changes: a one-word title above two names, and years of which the last has no values yet.
A comment that holds the delimiter, and a file that two delimiters cut evenly, are still refused.
Of 114 respellings of two small files, none lost or gained a row through its first lines.

## Stored queries

The root lists the queries of files that an earlier build stored, and the upgrade visits each once. It removes `guess_layout`. If today's rule would refuse or change
the reading, and all sampled files agree, it writes down `header` or `delimiter`. For undeclared columns the evidence is a recorded fact: the names that the view's author saw.
For declared columns every file is read first, since `header => true` drops a line unseen: by a sample alone, a file without a header lost its first row.
An external table without declared columns has no such record. At first it followed today's rule, and so gained its header `shop,0` as a row (cs1). Now the upgrade gives it
`header => 'unrecorded'`, which fails with a hint, if a sampled file has a first line on which the two rules can differ. That is a run of labels, which 084df81f took for a header or refused,
or a `nan` or `inf`, which it took for a value. Replaying the old rule would have spared the refusal, but needs its 221 names, and the file may have changed since.

## Times without a zone

5eb2023 did not store an author's zone, and its views and defaults were read in the reader's. Taking UTC would be silently wrong for every other team.
Such SQL is now bound with an unrecorded zone, in which a literal is read in two zones and fails if they differ. Doing it in the binder, and not only in the upgrade,
also covers defaults and the views that earlier builds have upgraded already. It replaces the upgrade's comparison of two plans.

## Structs that were loaded with foreign ids

A member's name counts first in such a file, as long as the name has never changed. After a rename the id was believed, which swapped values. Now the file's members are
compared with the pairs of id and name that the table has had. A name under a strange id fails, and so do two members that have traded names. A sound file is still read after a plain rename.

Files that other engines would misread are rewritten half a minute after an upgrade, even where maintenance is off. The cost is one commit that another tool's writer may have to retry.
A file that an earlier build has rewritten with swapped members cannot be recognised (kn17). It has the table's ids and names, and so the bytes of a sound file of other values.
The loaded file is the only evidence, and goes when its version expires. While it lasts, it shows that a swap once happened, but not in which of today's rows: rewrites mix files,
and a user may have swapped the members back. Swapping them again, or refusing the table, would harm those who did. So such a struct must be loaded again.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

```text
Depots in 2024;;
;;
id; name; opened
1; Kiel; 2024-01-31
```

This gives one row of `id bigint, name text, opened date`. Each file's first lines show its layout:

| | Rule | Option |
|---|---|---|
| Delimiter | A comma, a semicolon, a tab or a bar, or what a first line `sep=;` names. It is an error if two give a table, unless only one fits the declared columns. A comma between digits counts as a decimal one, unless the file could hold lists of numbers, as `1,188;35;227` could. If a space follows every delimiter, it belongs to no value, unless the delimiter is given without it | `delimiter` |
| Title | Lines of one field are passed over, and quoted in a notice, if they begin with `#`, end with a blank line, or are above three or more names. A file of only words that could be one column is read as one. Any other later line that looks like the header is an error | `skip` |
| Header | The first line names the columns, or it is a row. It is never thrown away | `header` |

| The first line | Example | Is |
|---|---|---|
| has words above numbers or dates | `id,name` / `1,Ann` | The header |
| has only words above words | `Artist,Album` / `The Owls,Night` | The header, with a notice |
| has a pivot table's labels: three or more years, or those after an empty corner | `shop,2022,2023,2024` / `Kiel,5,6,7` | The header, with a notice |
| has numbers or dates above the like | `Ann,7` / `Bob,3` | A row. The columns are `column1`, `column2` and so on |
| has signs of both | `id,2023` / `1,5`, or `shop,1,2` / `Kiel,5,6` | An error |

With declared columns, or in a load into an existing table, the line is the header if its fields are their names. It is a row if it fits their types, and one of
those is a number or a date. Otherwise give `header`. That is also needed for a folder's file whose first line could be a row, and is not the other files' header.

`header` says what the very first line is, after those that `skip` gives. With either option, no title is looked for. A query quotes its sample's titles. If that has none, another file's is an error.
A number in quotes above bare ones is a name, and an export writes such names so. A column without a name is called after its place, and a repeated name gets that number too.

An empty field is null, but `""` in a column of text is an empty string. A line of only delimiters is a row of nulls, and so is an empty line in a file of one column.
The word for `null` is a value if it has quotes and fits the column, unless the file quotes other values needlessly and never has that word bare.
Text after a closing quote is an error. An export quotes each value that begins with a space or holds any of the four delimiters.
