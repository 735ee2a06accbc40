# A calm query could lose hours of work with its workers

Broken promise and loosened test (kn67). Fixed.

**How it showed.** The simulation once demanded that no output stay outside the store for over 10 s. That check went when [saving by risk](../saving-by-risk.md)
came, and nothing took its place.

**Cause.** A cluster without incidents is taken to lose a quarter of its machines once a day. At that rate, a task of 4 s with 125 MB of output is saved only if
its query has 15 hours left. So the first loss of all workers took everything that a long query had done.

**Fix.** Whatever the estimate, each stage's needed output is saved every five minutes. No task waits for that, and a store that is too full for it fails no query.
So the work at risk is five minutes and what the saves lag behind. The old bound cannot come back: with it, a job under steady losses never ended.

**Cost.** A query that needs a stage's output for over five minutes sends it to the store once. On narrow links, sending everything took 1.57 times the wire, against 1.30.

**The seeds.** None was lost in 45ced9e8. Fifteen tests became one, which runs all 49 of their seeds against the same checker.

**Test.** The scheduler's script `work_at_risk_is_bounded`, and `losing_every_worker_late_in_a_calm_stage_of_twenty_minutes_costs_at_most_ten` in its `long_shuffle.rs`

**Found by** the outside review of a3f88f76.
