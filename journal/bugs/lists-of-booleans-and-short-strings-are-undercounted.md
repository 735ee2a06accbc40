# Lists of booleans or short strings are counted at a fraction of what they take

Broken promise. Fixed.

**How it showed.** In the randomised run, `first_value` of an array of 50,000 booleans restarted a worker of 256 MiB. So did a join on nested lists of short strings.

**Cause.** A boolean was counted as one bit, but gathering takes 16 bytes for each element. A scan took a string in a list for 8 bytes, where its view alone has 16,
and the slices of its large batch each kept all of that batch's elements.

**Fix.** An element counts as at least four bytes, and a scanned string in a list as 24. A batch that is cut up gives each slice only its own elements.

**Cost.** Batches of such lists are smaller, and they spill sooner.

**Test.** `tests/test_random_shapes.py`, seeds 1000 and 1010.

**Found by** a developer or a reviewer, while the outside review's bugs were mended. Which one was not recorded.
