# A standby that names a spare store stops the serving coordinator

Outage. Fixed.

**Found** by the outside test of the fixes up to bd3c2388 (k6c). With an empty store first in its list, a standby took over, and the right list was then refused. With one store named twice, it stood by for ever.

**Cause.** The check of the list passed every store without a mark, though its original still answered. A store at another's address counts as an outage.

**Fix.** A standby asks the earlier address for an empty store as for a copy, and refuses an address that is given twice.
The first attempt did so for every coordinator, and broke a deliberate takeover with a new first store, which `tests/test_replaced_coordinator.py` makes.
Two names for one store still count as an outage, with a warning, since an absent store's address may be forwarded.

**Cost.** With `--standby`, a store must be stopped before an empty one replaces it at a new address.

**Test.** `test_a_standby_that_names_a_spare_store_or_one_store_twice_exits` in `tests/test_standby.py`.
