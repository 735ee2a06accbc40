# A first row that is spelled like a header is lost

Wrong answers (what was left of h2a, t4h, kn22 and fi1), and a needless error (t8b). One more kind is fixed. For the others, no fix is possible.

**How it showed.** `adidas,1999` above `Nike,899`, and `other,0` above `Kiel,5`, were taken for the headers of pivot tables.

**Cause.** A word in another case than those below, and one number that is a year or zero, counted as two signs. Rows often have both.

**Fix.** Before a single number, the word must hold a usual name or an underscore, and only a zero may follow an empty field. Otherwise the line is in doubt, which is an error.

**Cost.** `fruit,2024` or `,2024` above `Apple,5` needs `header => true`.

**Test.** `tests/test_first_lines.py` is the table of cases for the whole rule.

**Found by** the outside test of files at b27f5502.

## Why the rest cannot be fixed

The reader gets only bytes, and has three answers: the first reading, the second, or an error. Two things are required of it: an ordinary file needs no option, and no file is misread in silence.
In each line below, two programs write the same bytes and mean different rows. The first requirement forces the first reading, and the second forbids it.

| Bytes | The ordinary file | The other |
|---|---|---|
| `,0` / `Galaxy,899` (h2a) | pandas: `Series({"Galaxy": 899}).to_csv()` | PostgreSQL: `COPY (VALUES (NULL, 0), ('Galaxy', 899)) TO STDOUT (FORMAT csv)` |
| `adidas` / `Nike` (t4h) | A column with a name in lower case, as any SQL export has, above proper nouns | A list of brands |
| `Order` / `Refund` (kn22) | A column named `Order` | A list of kinds of documents |
| `release` / `1.10` / `2.25` (kn22) | A column of `numeric(3, 2)` | A column of versions |
| `Shirt sizes` / `S\|M\|L` / `38\|40\|42` (fi1) | A table below its title | One column of text |

A dictionary of words would move the line, but not remove it, since any word can be both a name and a value. t8b is the same fact from the other side:
`Fruit` above `Apple` is refused because `Pear` above `Apple` must not lose a row.
A file of the other kind is read rightly with `header`, `skip` or `columns`. The expected failures stay in `tests/known_issues/test_open_files.py`.
