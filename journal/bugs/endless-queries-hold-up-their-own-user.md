# A user's endless queries hold up that user's other heavy ones

Hang. Fixed.

**How it showed.** Once runaway recursions of one task each had all of a user's slots, that user's next heavy query waited until one was
cancelled. Four large runaways also kept every place for large queries.

**Cause.** Among one user's queries, preemption left each its oldest attempt. Admission took every large query to end some day.

**Fix.** A query that is 30 s old and has no slot takes one from a task of its own user that has run for 30 s. Taking it is not enough,
since the runaway is older and would be back after each task. So the query is owed that slot from then on, and may take it back
after a pause between stages. A place for a large query counts only while that query finishes tasks.

The simulation gave all endless queries to a user of their own. A second kind of run gives them to the users of the finite ones,
and found more of the kind, all mended:
- A slot was made on a worker that the task would not use, or for a user whose older runaway then took it.
- Attempts on a worker that hung were billed, so their user lost their turns on the others.
- Runaways that took turns were each protected from preemption, so a task that needed a whole worker never got one.
- Two tasks that each needed a whole worker preempted each other for ever, if their users had older attempts elsewhere.

**Cost.** On a full cluster, a user's long task can lose its work to that user's next query. The user's oldest attempt is spared if
there is another. In a model, eight tasks of five minutes that filled a small cluster took two to three times as long while their user
kept sending heavy queries, and sixty took six times as long. Before, those queries had waited for them. Large queries whose tasks take over 30 s are admitted beyond the usual four.

**Test.** `tests/test_worker_faults.py::test_a_users_heavy_query_gets_a_slot_beside_their_own_endless_ones`, the scripts
`own_runaways_make_room`, `runaways_give_up_their_places` and `large_tasks_take_ever_longer_turns`,
`long_tasks_end_while_their_user_keeps_sending_heavy_queries`, and the simulation's
`queries_end_beside_their_users_endless_ones_and_without_the_large_worker`.

**Found by** the outside review of 5eb2023, or those who mended its bugs. Which was not recorded.
