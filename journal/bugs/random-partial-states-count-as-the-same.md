# Partial states of random values count as the same when they are computed again

Wrong answer. Fixed.

**How it showed.** By reading. In `WHERE x < (SELECT avg(random()) FROM t)` every task may finish the aggregate for itself. If a partial state was lost and
drawn again, the tasks that had run were kept, and the others compared with another value.

**Cause.** A partial aggregate counted as reproducible if its input was. Its own arguments and filters were not looked at.

**Fix.** They must not be volatile either. Otherwise its readers start over.

**Test.** The planner's `the_readers_of_partial_states_start_over_if_those_were_drawn_at_random`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
