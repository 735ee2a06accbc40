# A materialized view of an earlier version cannot be refreshed

Broken promise. Partly fixed.

**How it showed.** After the upgrade, `REFRESH` gave 42804 for `price::numeric` and for products of wide decimals.

**Cause.** Those have other types now, and `REFRESH` compared the types' places.

**Fix.** A column of doubles takes numerics, and a decimal's places are judged by its value. A product that the earlier version rounded to its column still fails, with 22003:
a refresh cannot tell that from a source that has gained places.
To widen the column in the refresh was weighed (kn57). Iceberg cannot change a scale, so the column would get a new field id, and the views above it find their columns by id.

**Test.** `tests/known_issues/test_views.py::test_a_refresh_keeps_a_product_that_has_more_places_than_its_column`

**Found by** a comparison with a7173281.
