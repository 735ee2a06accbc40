# A view's `FOR TIMESTAMP AS OF` moves (m1f)

**Found by** the outside test of the core at 8ec91400. A reader in New York got a later version from `AS OF timestamp '...'`, and `AS OF 'now'` followed the clock.

**Cause.** The moment was cast in the reader's zone, and only literals inside casts were settled when the view was written.

**Fix.** A moment that calls no function is computed in the writer's zone. One that does still follows the reader, as it did at a3f88f76. The literal after `AS OF` is settled like one in a cast. Views that are stored already keep their `'now'`.

**Test.** `test_a_view_of_a_written_time_shows_everyone_the_same_version`.
