# Four more kinds of CSV with two readings are read by a guess

Wrong answers, left by [an earlier fix](csv-with-two-readings.md). h2b is fixed, and t8d is now only a needless error. f2b and fi1 are narrowed.

| How it showed | Cause | Fix |
|---|---|---|
| `1,188;35;227` was split at the semicolons (h2b) | A comma between digits always counted as a decimal one | It is a rival delimiter if the other one then stands only in lists of whole numbers |
| `"007"` above `12`, or `"Ann","Kiel"` alone, was lost after a byte order mark (f2b) | That is how an export marks its header | An export never ends a line in `CR LF`, as Excel, PowerShell and Python's `csv` do. Such a line gets the usual rules |
| An export with the one name `1,5` gained it as a row (t8d) | Quotes that a name needs are no mark | A line that has an export's marks, and rows below it, is never taken for a row without an option |
| `Shirt sizes` above `S\|M\|L` and `38\|40\|42` lost a row (fi1) | A heading of several words made a title | It also takes a usual name in the header, or three rows below it |

Each is now an error that names the option.

**Cost.** Without a header, a file of only numbers needs `delimiter` if it has semicolons and equally many decimal commas in each line. A titled table of one or two rows with only unusual names needs `skip`.

**What is left.** f2b with bare `LF` is byte for byte our own export. The rest is in [the table of files that have the same bytes](first-row-that-is-spelled-like-a-header.md#why-the-rest-stays-open).
To read t8d's export without `header` would lose the first row of what pandas writes with `utf-8-sig` and no header.

**Test.** `test_a_file_with_two_readings_asks_for_the_option_that_decides` and `test_the_ordinary_kin_of_files_with_two_readings_need_no_option` in `tests/test_reading_back.py`.
`tests/known_issues/test_open_files.py` has what is left.

**Found by** the outside tests of files and of fixes at a3f88f76, b27f5502 and dd391834.
