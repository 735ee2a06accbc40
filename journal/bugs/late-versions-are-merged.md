# Versions that first differ after the sample are read as one number

Wrong answer. Fixed.

**How it showed.** A CSV column had only values such as `2.5` in its sample, and `1.1` and `1.10` far apart after it. A query in place counted those two as one. A load, which infers from every row, makes the column text.

**Cause.** The column is a double by its sample. A scan compared a value's spelling with the sample's and with those in its own batch, but tasks share nothing.

**What was tried.** Taking any trailing zero for a version made text of prices such as `9.5` beside `9.20`, which is the far commoner file ([one reader of files](../one-reader-of-files.md)).

**Fix.** The sample now allows one spelling of every number that has two: the one that it has itself, else `1.10` if all its numbers have two places, else `1.1`. The other is an error that asks for `columns`.
So no two tasks can accept different spellings. A value such as `2.50` or `9.99`, in the sample or in the same batch, proves that a load would make numbers of the column too, and lifts the rule.

**The price.** After a sample of only `0.25`, a lone `0.3` is now an error. No rule of the sample and the value avoids that: one that accepts `0.3` in one file and `0.30` in another accepts both in a third.
Reading on until the column is settled could take the whole file at planning. Comparing the tasks' spellings at the end would come after rows had been sent.

**Test.** `tests/test_both_ways.py`
