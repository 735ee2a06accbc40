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

**Found later still** by the outside tests of fixes (t8b, t8d) and of files at b27f5502 (h2a, h2b). The tests are in the same file.

| How it showed | Cause | Fix |
|---|---|---|
| Exports with `"Sales Rep"` or `"<18"` were refused or gained a row (t4f, t8d). `"Ann","Kiel"` alone was lost (t4h) | Quotes were an export's only mark, and other programs quote rows alike. Four exceptions tried to tell them apart | The exceptions are gone. Quotes decide around a plain word, or after a byte order mark. An export adds that mark as its last resort |
| `customerId` above `C001` was refused (t8b) | It was one unknown word | Two usual names may be joined |
| `iPhone,1999`, and `,0` with declared columns, were pivot tables' headers (h2a) | A small first letter was a name's style, and the declaration was not asked | Both are in doubt |
| `Tee;2,50` was cut at the comma (h2b) | The likelier of two delimiters won | That is an error |

Ending the header with CRLF and the rows with LF would have been a quieter mark, but PostgreSQL's `COPY` refuses mixed line ends.

Two shorter rules for the whole were rejected. "The first line is always the header" loses a row of every file without one. "Words above words are always
an error" refuses `name,city`. Any rule between them goes by spelling, and must treat alike two files that are spelled alike.
So `adidas` above `Nike` is still a header, as `fruit` above `Apple` is, and so is `,0` above `Galaxy,899`, which pandas writes for a series.
A file with a byte order mark whose only row is all in needless quotes now passes for an export without rows.
An export whose every name holds a delimiter can still need `header`, since Excel writes `"Lee, Ann"` after that mark too.

**Two regressions of dd391834** (f2a and f2b, found by the outside test of that commit). `Ann,Valid` was taken for a header, since `Valid` is `val` and `id`:
a capital must now begin the second name. And a file of one quoted row after a byte order mark was taken for an export without rows, even if it held numbers and dates.
Such a line is a row again, so an export without rows whose names look like values still gains one (t8d). The two files have the same bytes, and to lose a row is worse.
Both cases are in `test_reading_back.py`.
