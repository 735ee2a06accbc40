# One user's long queries of one task each take the cluster from everyone else

Hang. Fixed.

**How it showed.** On 2 cores, four runaway recursions kept another user's heavy query from starting, and sixteen stopped even a sum over
1,000 rows.

**Cause.** Preemption evened out queries, not users, and took nothing from a query with one attempt. Misjudged express attempts joined the
bulk lane past its limit, and so filled the express reserve. The simulation found three more ways to wait for ever behind such tasks: for a
home whose slots never come free, in the line for a warm worker, and behind a preempted user whose refund gave them the slot back.

**Fix.** Room is made for the waiting user who is worst off, from the users who hold most, respecting floors, and that user gets the next
turn. What overflows the bulk lane is stopped when a short query has waited 250 ms. After 30 s a user with no slot takes even another's only
one, which is then safe for twice as long as it had run. A user's own runaways can still hold up that user's heavy queries.

**Cost.** A preempted attempt's work is lost.

**Test.** The scripts `one_users_runaways_make_room` and `more_users_than_slots`, and the simulation with partial faults.

**Found by** the outside review of 5eb2023.
