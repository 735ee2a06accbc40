# A quoted literal in the step of a recursion is taken for text

Broken promise. Fixed.

**How it showed.** `SELECT 1 UNION ALL SELECT '7' FROM r` failed with 42804.

**Cause.** Only a plain union looked behind its columns for literals.

**Fix.** A step does too.

**Test.** `crates/sql/tests/logic/syntax.slt`

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
