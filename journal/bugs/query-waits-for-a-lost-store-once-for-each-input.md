# A query whose client has rows waits two minutes for each input on a lost store

Hang. Fixed.

**How it showed.** Among the slowest runs of the simulation. A result stage read three others, which all had outputs on a store that was gone for good.
Its task waited two minutes, had the first input computed again, and began to wait for the second: six minutes in all.

**Cause.** The patience with a store was counted anew whenever an input had been given up.

**Fix.** A query remembers when it gave up a store. If that store has been down ever since, its other outputs there are given up at once.

**Test.** The script `lost_store_is_waited_for_once`.

**Found by** a developer, with the simulation.
