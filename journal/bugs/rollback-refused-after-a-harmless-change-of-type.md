# A rollback is refused after a harmless change of a column's type

Broken promise. Fixed.

**How it showed.** After a `text` column was changed to `varchar`, `rollback_to_version` gave 0A000. So it did after `ADD COLUMN`, if any column had a limit. Both worked at a3f88f76.

**Cause.** The rollback refused any version for which a past type was on record, and the fix of tb6 records more of them. It also took any change of columns for one that may have set a limit without a record.

**Fix.** It compares each column's past type with its present one. A dated change says whether it has recorded all past types, and only those of earlier builds are doubted.

**Test.** `tests/test_expiry.py::test_a_rollback_is_refused_only_past_a_change_to_a_narrower_type`

**Found by** the test of the fixes of `ALTER`.
