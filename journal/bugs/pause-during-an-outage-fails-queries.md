# During a store's outage, a second's pause of the workers fails every waiting query

Broken promise. Fixed.

**How it showed.** They got "no worker has been able to take tasks for 30 s".

**Cause.** The waits for workers and for stores were measured from the same moment.

**Fix.** Each has a clock of its own.

**Test.** The script `silence_during_an_outage`.

**Found by** the outside review of 5eb2023.
