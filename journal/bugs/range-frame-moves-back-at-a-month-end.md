# A `RANGE` frame of months or days moves back, where PostgreSQL's does not

Wrong answer. Fixed.

**How it showed.** `count(*) OVER (ORDER BY at RANGE '1 month' PRECEDING)` differed from PostgreSQL's on the last days of some months. Frames of days
differed around a change of clocks. An offset of `'-1 day 48 hours'` was refused as negative, and one of `'1 day -48 hours'` was not.

**Cause.** A month before 31 March 01:00 is earlier than a month before 30 March 23:00. We found each row's bounds afresh, and PostgreSQL only
ever advances them. The sign of an interval was taken from its first field.

**Fix.** A bound never moves back within its partition. The sign is that of the whole length.

**Test.** `crates/sql/tests/logic/arguments.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
