# A small worker refuses a task memory though a larger one has room for it

Broken promise. Fixed.

**How it showed.** 53200 came whenever the larger worker was claimed by another task, or silent for a moment.

**Cause.** Only free, active workers were considered, and any failure alone was final.

**Fix.** It is final only on a worker as large as any that has been active in the last 30 s.

**Cost.** For 30 s after the largest worker has gone for good, such a refusal waits.

**Test.** The script `only_the_largest_refuses_memory`, and the simulation with partial faults.

**Found by** the outside review of 5eb2023.
