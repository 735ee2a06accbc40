# Large groupings

**Decision.** A large rollup computes its coarser sets from its finest. Several `DISTINCT` calls with many values each read their input.
`INTERSECT ALL` and `EXCEPT ALL` count rows. A join does not give its text as codes. [Grouping once](grouping-once.md) goes on from here.

## The problem

TPC-DS 67 at scale 2 repeated 777,000 groups for each of nine sets, and hashed five strings in each of those 7 million rows. Two `count(DISTINCT)` beside
a sum turned 24 million rows into 72 million, with every call's column in every key. The copies for the sum reduce to 20,000 groups and the others not at all,
but one table judged them together, and so sent 62 million rows on.

## The design

| Rewrite | When | Why not always |
|---|---|---|
| The finest set's groups are a shared relation. They are that set's answer, and the input of the other sets. This is done for up to two levels | Repeating the groups would give over 2 million rows, and the other sets together have fewer keys | A level takes two more stages. In a cube, the other sets need all the keys |
| Each list of distinct values has an aggregation of its own, and so have the plain calls | The input is little more than a scan, and some call is expected to have 100,000 groups, and one for every 100 rows | A partial aggregation absorbs the copies if values are few. A join would have to be spooled |
| Both sides of a set operation count their rows, and the result is repeated from a series | Always | |

The thresholds are reasoned, not measured.

## What each gains

CPU s of the whole cluster, from one or two warm runs with equal answers, on a machine with a load of over 100. "Before" is 8085fb30, so each figure includes
[wide vectors](wide-vectors.md) and a first version of the column cache. TPC-DS 4, which no rewrite touches, was level: 1.6 s before and after.

| | Before | After |
|---|--:|--:|
| TPC-DS 67 | 3.3 | 1.9 |
| Two `count(DISTINCT)` and a sum, by shop | 17.7 | 13.2 |
| `EXCEPT ALL` of TPC-H's parts and ship modes | 5.5 | 2.6 |
| `INTERSECT ALL` of line items' keys, which are unique and stored in order | 2.8 | 3.1 |
| TPC-DS 36, a small rollup | 0.11 | 0.13 |

Counting loses a little where sorting is at its best and no row repeats.

## What did not pay

**Codes through a join.** An aggregation now hashes each entry of a column's dictionary once. So we let a join give the text of a small build side as a dictionary, with row numbers
as codes. TPC-DS 67, 4, 23 and 47 took 5.36 s without that and 5.39 with it. Their groups were already remembered by build row or by view, and most of their strings are hashed after an
exchange, where codes are gone. The commit "Try giving a small build side's text as codes" has it, and the next removes it.

## Not built

The exchange does not carry hashes, or dictionaries of over 255 entries. A long text key is still looked up twice: once for its number, and once for its group.

A shared level always runs, so a rollup in a branch of `CASE` that was not taken began to fail on its rows. Rollups in a subquery that is a value, or in `WITH`, therefore
still repeat their groups. Running shared relations lazily would lift that.
