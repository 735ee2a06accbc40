# CSV with two readings is read by a guess

Wrong answers (fi1, fi2, fi6, fi8, kn22). Fixed, but for the files under "What is left".

| How it showed | Cause | Fix |
|---|---|---|
| One column with `S\|M\|L` above `38\|40\|42` lost the rows above them | Any delimiter could make a title of them | That is an error, unless a blank line, `#` or the declared names set them off, or they begin with a heading of several words and are fewer than the table's lines |
| Texts lost their leading spaces, even with `delimiter` | Padding was always guessed | Not if the delimiter is given. Uneven spaces without a header are an error |
| A column of only nulls had no rows | Blank lines gave the layout no field | The declaration gives it one |
| `"-1"` was null under `NULL '-1'` | Quotes counted only in text | They count wherever the word is a value of the type, unless the writer quotes regardless |
| `Ann,Kiel` above `Bob,Ulm` was a header | Words above words always were | Only with a usual name or another spelling. Otherwise it is an error |

The writer now runs the reader on its first rows, and quotes the header if it would not be known.
Refusing all files of only words was rejected, since `name,city` must need no option.

**A bug of the fix.** The outside test of disks at b99f07cc found that earlier builds' views and external tables over only words no longer opened, and that padded files gave other texts.
The upgrade now writes the options that keep the old reading into each stored query, so the reader needs no rule for them. a7173281's get `header => true`, and `delimiter` if a sampled file is padded.
a3f88f76 has today's catalog format, so a value in the root lists its queries of files until each has been looked at. A new format was rejected, since it would end rolling upgrades.
Such a query gets `header => true`, or loses `delimiter`, only if that suits all sampled files. Otherwise, and until its files are in reach, it follows the new rules. `tests/test_old_csv.py` shows both.

**What is left.** One column under a capitalized name of several words, whose first values are all like `S|M|L` and `38|40|42`, is byte for
byte a table with a title. A first row that holds a usual name, such as `Order`, passes for a header. Versions such as `1.10` and `2.25` look like prices.

**Cost.** A header of unusual words that are spelled like the values needs `header => true`. The reader has a list of some 160 usual names.

**Test.** `tests/test_reading_back.py`, which also exports random values with random options.

**Found by** the outside tests of files and of known issues at a3f88f76.

**Found later** by the outside test of fixes at e8ceb65e. The tests are in the same file.

| How it showed | Cause | Fix |
|---|---|---|
| `"#12"` above `13` was dropped as a header, even with declared columns (t4d, from this fix) | Quotes overrode all other evidence | They decide only without declared columns, and if the fields do not explain them. Otherwise the line is in doubt, since an export could have such a header |
| An export with `"Sales Rep","Sales Territory"` was refused (t4f, from this fix) | A space always explained quotes | Not if a row has one without quotes, or if several such names are above ten rows |
| `USA` above `Germany`, and `Ann,Kiel` alone, were headers (t4h) | One column was a majority, and no values below were a sign | Both now take a usual word, or an identifier's spelling |

Still taken for headers: `adidas` above `Nike`, which is spelled like `fruit` above `Apple`, and `"Ann","Kiel"` alone, which is like an export without rows.
