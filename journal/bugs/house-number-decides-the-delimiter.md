# A house number decides between two delimiters

Wrong answer (k2l), from the fix for [old views' delimiters](old-view-loses-its-delimiter.md). Fixed.

**How it showed.** `12,rue de la Paix;75002` was cut at the comma, in a query and in a load.

**Cause.** A first column of numbers was taken for keys, and so for proof of the delimiter.

**Fix.** That rule is gone. Only declared columns decide between two delimiters that both give a table.

**Cost.** A new query of `1,x|y` without a header needs `delimiter` or `columns`.

**Test.** `test_a_delimiter_inside_values_is_known_only_by_declared_columns` in `tests/test_reading_back.py`

**Found by** the outside test of files at a7c98394.
