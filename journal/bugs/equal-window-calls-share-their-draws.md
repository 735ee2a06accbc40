# Two equal window calls share their random numbers

Wrong answer. Fixed.

**How it showed.** `sum(random()) OVER ()`, written twice, gave one value twice.

**Cause.** Equal calls were merged without asking whether they are volatile, as aggregates do ask.

**Fix.** Such calls are kept apart.

**Test.** `crates/sql/tests/logic/frames.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
