# One cardinality estimator

**Decision.** The optimiser and the stage planner use the same formulas and the same column statistics (`plan/src/cardinality.rs`).
The planner replaces a guess by a stage's real rows as soon as it has them.

## The problem

The planner had an estimator of its own, without statistics. To it every equality kept a tenth, and every `GROUP BY` a quarter:
300,000 groups for `x % 5`. Once `EXPLAIN` showed estimates beside real rows, it was plain that these were not the ones that had ordered the joins.

## What changed

I expected some plans to get worse, since the old guesses erred upward and too few partitions cannot be mended. At scale factor 4,
from 2cf8c80 to cac3b72, the plans of most queries stayed as they were. Of the bytes saved, 13 MB are due to another change between those.

| Bytes exchanged, MB | Two estimators | One |
|---|--:|--:|
| TPC-DS, all | 1,289 | 1,160 |
| TPC-DS 78 | 70 | 37 |
| TPC-DS 65, the one that lost most | 19 | 24 |
| TPC-H, all | 148 | 132 |

Two allowances were needed. A partial aggregation is expected to emit every group once for each task. And a scan that was pruned by
a join's keys must not be thinned by that join a second time: TPC-DS 39 expected 40,000 rows and had 1.1 million.

It remains poor after `HAVING` and for several equalities on correlated columns, where it can be wrong ten thousandfold.
