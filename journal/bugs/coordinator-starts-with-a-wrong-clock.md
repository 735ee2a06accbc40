# A coordinator that starts with a wrong clock misdates versions

Wrong answers and needless refusals (kn25, kn60). The vote below has since given way to [one clock](../one-clock.md).

**How it showed.** After one commit by a coordinator that had started a day ahead, times were refused and Spark could not expire versions, until that day. With a clock that was behind, `FOR TIMESTAMP AS OF now()` missed the latest rows.

**Cause.** A clock was overruled only if a store had once agreed with it. And `now()` was never overruled.

**Fix.** Each worker shows its clock as it joins. If more of them agree with the stores than with the coordinator, that takes their time, for dates and for `now()`.

**Cost.** One more field in a worker's registration.

**What is left.** A date is wrong if the stores or the workers were wrong too, or if no worker had joined. No node then knows better. Changes of columns by earlier builds have no date.

**Test.** `tests/test_clocks.py::test_a_coordinator_does_not_start_beside_a_wrong_clock`

**Found by** the outside review of known issues at a3f88f76.
