# A user's floor stays in the scheduler after `RESET`

Broken promise. Fixed.

**How it showed.** By reading the code.

**Cause.** The scheduler was told of floors, but never of their absence.

**Fix.** It is told with each query, and zero removes the floor.

**Test.** The script `more_users_than_slots` holds the scheduler's half, and
`a_users_floor_goes_with_their_first_query_that_has_none` the coordinator's.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
