# Views and defaults that an earlier version stored are still read in their reader's zone

Wrong answer. [No upgrade can fix it](../upgrading-the-catalog.md#what-no-upgrade-can-recover), so the manual states it.

**How it showed.** A time without a zone in such a view, materialized view or `DEFAULT` is another moment for a user in another zone.

**Cause.** Its author's zone was never stored: not in the root, the table's properties or the audit trail. We checked that with the earlier version: after a session that
logged in with `Asia/Tokyo` had made all three, no file of any node named the zone or its offset. So authors in two zones leave the same catalog, and no reading of it is right for both.

**Fix.** None can restore it. Taking UTC would change the answers of a team that works in one other zone, for whom they are right today.
An error only where the zone matters was weighed too. The binder knows that place: a quoted literal without an offset that becomes a `timestamptz`.
But that is every `WHERE created_at >= '2024-01-01'`, so an upgrade would stop such views, and inserts that use such a default, also where author and reader
share a zone and the answer is right. Sparing readers in UTC leaves the wrong answer for them, and still stops the other teams. To settle the zone, create the view again or set the default again.

The upgrade now names those views in its log (kn16). It finds them by binding each in two zones, and comparing the plans. That is no fix, and defaults are not named.

**Test.** `tests/test_old_views.py::test_a_literal_in_an_old_view_is_read_in_the_readers_zone_until_the_view_is_created_again`

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
