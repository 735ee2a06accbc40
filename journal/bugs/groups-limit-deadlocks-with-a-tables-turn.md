# A group's `max_queries` deadlocks with a table's turn

Hang. Fixed.

**How it showed.** Sessions whose open cursors held all of a group's places sent `UPDATE t`, after another member had. All waited for ever, and so did every other user's change of `t`.

**Cause.** A statement that stands alone took its table's turn first, and its queries passed the group's gates later. A session with a cursor took the two in the other order.

**Fix.** The statement passes the gates before it takes the turn, and keeps its place until it ends. `TRUNCATE` runs no query, and needs no place.

**Cost.** Such a statement uses one of its group's places while it waits for the table.

**Test.** `tests/clients/test_groups.py::test_a_change_that_waits_for_its_group_holds_up_no_other_change_of_its_table`

**Found by** a tester of the core.
