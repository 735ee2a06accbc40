# The tests' relay can cut itself again after it is healed

A test that failed by chance. Fixed.

**Found** in a run on a loaded machine. `test_a_change_that_was_withdrawn_loses_to_no_later_one` failed once, because the store behind the relay never answered after `heal`.

**Cause.** A forwarding thread could find the condition of `cut_when` true, lose the processor to `heal`, and then cut. This was read from the code, and fits the error.

**Fix.** The relay does not cut if it has been healed since it began to test the condition.
