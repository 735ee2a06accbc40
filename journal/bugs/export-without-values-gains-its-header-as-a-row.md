# An export without values gains its header as a row

Wrong answer (t8d). Fixed, but for the last paragraph.

**How it showed.** An export of no rows with the columns `"Sales Rep"` and `"42"` was read as one row. One whose only column was `"x|y"` was refused.

**Cause.** Its strongest mark was quotes after a byte order mark, and other programs write a lone row just so.

**Fix.** As a last resort, such a file ends its lines in bare carriage returns, which readers of CSV accept and today's writers do not produce. And quotes around a bar count as needless after the mark, since no spreadsheet adds them.

**Cost.** `wc -l` counts no lines in such a file.

**Test.** `test_an_export_without_values_whose_names_look_like_values_is_read_back` in `tests/test_reading_back.py`, whose random exports no longer leave these cases out.

**Found by** the outside test of fixes at b27f5502.

**What is left.** An export with values whose every name holds a comma, a semicolon or a tab is what Excel writes for such a row, and can need `header`.
Carriage returns were rejected there, since tools that split lines would lose real rows.
