# A first row that is spelled like a header is lost

Wrong answers (what was left of h2a, t4h, kn22 and fi1), and a needless error (t8b). One more kind is fixed. The others stay open: only refusing ordinary files would fix them.

**How it showed.** `adidas,1999` above `Nike,899`, and `other,0` above `Kiel,5`, were taken for the headers of pivot tables.

**Cause.** A word in another case than those below, and one number that is a year or zero, counted as two signs. Rows often have both.

**Fix.** Before a single number, every word must be a usual name, and only a zero may follow an empty field. Otherwise the line is in doubt, which is an error.
At first an underscore or one usual word sufficed. The outside test at a7c98394 (k2n) then lost `north_east,0`, `no name,0` and `total,2000`.

**Cost.** `fruit,2024`, `sales_rep,2024` or `,2024` above `Apple,5` needs `header => true`.

**Test.** `tests/test_first_lines.py` is the table of cases for the whole rule.

**Found by** the outside test of files at b27f5502.

## Why the rest stays open

The reader gets only bytes, and has three answers: the first reading, the second, or an error. Two things are required of it: an ordinary file needs no option, and no file is misread in silence.
In each line below, two programs write the same bytes and mean different rows. The first requirement forces the first reading, and the second forbids it.
The first is our choice. An error for each pair would end the wrong answers, but would refuse files as common as a column `fruit` above `Apple`, which a3f88f76 documents as read.

| Bytes | The ordinary file | The other |
|---|---|---|
| `,0` / `Galaxy,899` (h2a) | pandas: `Series({"Galaxy": 899}).to_csv()` | PostgreSQL: `COPY (VALUES (NULL, 0), ('Galaxy', 899)) TO STDOUT (FORMAT csv)` |
| `adidas` / `Nike` (t4h) | A column with a name in lower case, as any SQL export has, above proper nouns | A list of brands |
| `adidas,1999,2000` / `Nike,899,950` (k2n) | A pivot table of two years | Brands with two prices |
| `Order` / `Refund` (kn22) | A column named `Order` | A list of kinds of documents |
| `release` / `1.10` / `2.25` (kn22) | A column of `numeric(3, 2)` | A column of versions |
| `Shirt labels` / `size\|fit\|length` / `38\|40\|42` (fi1) | A table below its title | One column of text |

A dictionary of words would move the line, but not remove it, since any word can be both a name and a value. t8b is the same fact from the other side:
`Fruit` above `Apple` is refused because `Pear` above `Apple` must not lose a row.
A file of the other kind is read rightly with `header`, `skip` or `columns`. The expected failures stay in `tests/known_issues/test_open_files.py`.
