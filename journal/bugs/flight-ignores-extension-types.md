# Flight took the stored values of Arrow's extension types

Wrong answer (j2j). Fixed.

**How it showed.** `adbc_ingest` stored pandas' month 2024-01 as 648, and `arrow.bool8` as integers. An `arrow.uuid` parameter became `\x...` in a text column, and was refused for a `uuid` one.

**Cause.** Only a field's mark says what such values mean, and only the creation of a table looked at it, for UUIDs.

**Fix.** Every upload passes `extension_types::as_meant`, which makes booleans of `bool8` and refuses periods, at any depth. A marked parameter is a `uuid`.
Other extension types keep their stored values, as Arrow's specification asks.

**Cost.** A program that sends `bool8` to an integer column, or a UUID to `bytea`, must cast it first.

**Test.** `tests/clients/test_uploaded_values.py`

**Found by** the outside test of clients at dbe78dcf.
