# Slow workers

**Decision.** The scheduler compares each worker with the median one, by four symptoms. An outlier is treated like a worker that is leaving,
its attempts get duplicates, and it returns after three probes.

## The problem

Every producer pushes to every home. So with one slow home, all tasks are late alike, and none is a straggler. A push was given up only after 5 s and its size at 64 kB/s.
One link at a twentieth of its speed made the main job take up to ten times as long as that worker's death did.
