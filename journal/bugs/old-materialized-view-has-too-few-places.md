# A materialized view of an earlier version cannot be refreshed

Broken promise. Fixed.

**How it showed.** After the upgrade, `REFRESH` gave 42804 for `price::numeric` and for products of wide decimals.

**Cause.** Those have other types now, and `REFRESH` compared the types' places.

**Fix.** A column of doubles takes numerics, and a decimal's places are judged by its value.
If one does not fit, the refresh gives each such column the query's type, and runs again (kn57). To do so at once would fail large values that fit today, since a decimal has 38 digits in all.

**Cost.** That one refresh computes its result twice. Iceberg cannot change a scale, so the column gets a new field id, and the view cannot be rolled back past that.

Other views [follow the column to its new id](refresh-that-widens-breaks-views.md).

**Test.** `tests/test_stored_sql.py::test_a_refresh_keeps_a_product_that_has_more_places_than_its_column`

**Found by** a comparison with a7173281.
