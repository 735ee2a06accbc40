# A cancelled write can be resumed

This bug is open. If the coordinator dies just after a cancel, `RESUME QUERY` can still commit the write, once.

A cancel is answered from memory. The sweeper closes the write's folder in the root a moment later, and until then a successor takes the write for one that died uncommitted.

Nothing has been tried yet. Closing the folder before the answer would mend it, but a cancel must also work while a store is away, and would then have to say that it is not durable.
