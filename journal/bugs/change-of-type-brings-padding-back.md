# Changing a `char(n)` to `varchar` brings another tool's padding back

Wrong answer (t2g). Fixed.

**How it showed.** PyIceberg stored `'DE '` in a `char(3)`. After a change to `varchar(2)` its length was 3.

**Cause.** The values were judged through the old type's scan, which hides the padding.

**Fix.** Before a `char(n)` or an array of them gets a type that shows spaces, its stored text is compared with what queries read,
and the rows that differ are updated. `jsonb` to `text` is left alone, since that is the documented way to read text that is no JSON.

**Cost.** Such a change reads the column, also if the new type is longer, and conflicts with writes meanwhile.

**Test.** `tests/test_foreign_text.py::test_padding_stays_hidden_when_a_char_column_gets_another_type`

**Found by** the outside test of attached catalogs at ff99bbb2.
