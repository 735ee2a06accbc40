# Readers that go by position mix two runs of a shared relation

Wrong answer. Fixed.

**How it showed.** The first thousand rows of an unsorted `WITH` and all the others lost and doubled rows, when its workers died
between the two readers.

**Cause.** An output that was computed again counted as equivalent if it had the same rows, in any order.

**Fix.** The stage of a shared relation is equivalent only byte for byte. Otherwise all that depends on it starts over. Restarting
only the direct readers with a `LIMIT` would not do: a filter may stand between, and a reader may not be planned yet.

**Cost.** More is computed again after both copies of a shared relation are lost.

**Test.** `crates/planner/tests/planner/strategies.rs`, `the_readers_of_a_shared_relation_start_over_if_its_order_changes`

**Found by** the outside review of 5eb2023.
