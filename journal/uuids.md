# UUIDs between operators

**Decision.** Text that consists of UUIDs is one more encoding of a batch, at 16 bytes a row. The scan parses it once. The column cache, the exchange, a join's key and payload, and `=` keep it so.

## The problem

With a text UUID as its key, the main job took 0.96 of DuckDB's CPU on a cold run, the worst of its variants. A UUID took 52 bytes in the cache, so less of the table fitted.
Each writer parsed it, each reader spelled it out again, and the join hashed and compared strings.

## Options

| Option | Verdict |
|---|---|
| Widen templates to two numbers | Not built. Code that reads only the first number would still compile, and give wrong answers |
| Pack UUIDs in the cache only | Not built. It saves the memory, but adds a spelling to every warm read |
| **An encoding of its own** | Chosen. The compiler finds every match on encodings, and all other code flattens it |
| Also look up a Parquet dictionary of UUIDs | Built, and removed untimed. A code takes a quarter of the room, and aggregates and filters remember their work on a dictionary's entries |

## What it gains

Three million orders on two workers of 4 GiB, under AVX2, in CPU seconds of all nodes. The builds ran in turn, once each, on a busy machine.
The second also has the changes of [a cache that stays](a-cache-that-stays.md), so the encoding was not timed by itself.

| | Cold | Filling the cache | Warm | A worker's peak, MiB |
|---|--:|--:|--:|--:|
| Before | 7.6 | 10.6 | 4.4 | 1,998 |
| After | 6.5 | 6.7 | 3.8 | 1,332 |

The exchange still spells a key out to hash it, which is 5% of the warm run. A hash must not depend on the encoding, and hashing the number instead would make every flat string of 36 bytes pay for a parse.
Joins on several keys, and aggregates, flatten UUIDs.
