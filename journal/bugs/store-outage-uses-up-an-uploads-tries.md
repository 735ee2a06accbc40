# After a store's outage, a moment's silence of a worker costs an output

Broken promise. Fixed.

**How it showed.** By reading, and then in a script. An upload had failed 20 times while the store was away. When a replica was then silent for
0.6 s, the output was given up as lost, although it was whole. An uploader that hung was also waited for eight times as long.

**Cause.** One list of the workers that had been tried served three purposes: whose turn it is, how long to wait, and how often to excuse a missing part.

**Fix.** Only uploads that took too long lengthen the wait, and only missing parts use up the excuses.

**Test.** The scheduler's `uploads_that_failed_in_an_outage_do_not_turn_a_moments_silence_into_a_loss`.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
