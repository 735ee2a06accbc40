# Joins without equal keys

**Decision.** A join's inequalities are searched inside the hash join, among the build rows of each key. A join on an `OR`
of equalities becomes one hash join for each term. Neither needs a new operator or a new kind of exchange.

## The problem

We wrote 68 queries as Harrowgate's analysts might, and ran each here and in DuckDB. Seven did not finish in 5 s, and all
seven were joins: on a range, on an `OR`, or on a key and a window of time. The last kind had a key, so it looked safe. But
one customer has about a fifteenth of the orders, and the join tried every pair of those.

These are CPU seconds at 3 million orders, on two workers of three cores, from one run each on a busy machine. "Stopped"
means cancelled after 5 s of wall time.

| Join | Before | After | DuckDB |
|---|--:|--:|--:|
| Orders into 200 bands of weight | 5.74 | 0.27 | 1.74 |
| Orders open on each of 365 days | 4.31 | 0.41 | 3.52 |
| 721 hours, left-joined to 20 million events | stopped | 1.45 | 4.23 |
| Orders within 30 s of each other | stopped | 1.38 | 2.57 |
| Events at the same depot, within a minute of a shock | stopped | 1.52 | stopped |
| The same customer's orders within ten minutes | stopped | 1.06 | stopped |
| `EXISTS` another order of that customer within a day | stopped | 0.79 | stopped |
| Two customers' orders whose periods overlap | 1.19 | 0.23 | 0.41 |
| `abs(a.amount - b.amount) < 0.02` | 1.97 | 0.24 | 0.54 |
| A day's events and orders, by id `OR` by reference | stopped | 0.03 | 1.59 |
| `NOT EXISTS` with the same `OR`, over two days | stopped | 0.01 | stopped |
| Orders to 400 depots, by origin `OR` destination | 0.31 | 0.15 | 5.50 |

## Ranges

Only the last option was built.

| Option | Verdict |
|---|---|
| Cut the line into buckets, and hash on the bucket | It would distribute well. But it needs a width, which only constant bands give, and one long interval is copied into every bucket |
| A sort-merge join, or IEJoin | A second join operator, with its own eight kinds of join, its own spilling and its own memory. And no help for a key with a range |
| Sort each key's rows in the hash join's index, and search them | Chosen, in `9c35264`. A join without keys is one key. Kinds, chunks and cancelling stay as they were |

- **One shape.** Every inequality is restated as "the build row's place is at most the probe row's". Rows are sorted by
  the first. A tree of minima finds those that also pass the second. A binary search alone would serve points in a range,
  but among intervals one long one would bring back the whole scan.
- **The search only proposes.** The whole condition still judges each pair. So places can be floats for every type, `<` can
  be taken as `<=`, and a margin can be rounded outwards. A value that fails to evaluate rules nothing out, so the search
  raises no error of its own.
- **Differences count.** `b.t - a.t < INTERVAL '5 minutes'` and `abs(a.x - b.x) < 1` are inequalities with a margin.
- **It is not always made.** If the usual build row shares its key with fewer than eight, trying them all is as quick. A join
  with an inequality reserves 33 more bytes for each build row either way.

## `OR`

An index for each term inside the operator would have been less code, but one side would have to be broadcast however large.
So the optimiser makes a union of keyed joins, in which each drops the pairs that an earlier term has made. `EXISTS` becomes a
mark for each term. An outer join adds the rows that anti joins leave. A side is scanned again if it is a plain scan, and is
otherwise computed once and shared. `a = b OR (a IS NULL AND b IS NULL)` is simply `IS NOT DISTINCT FROM`.

## In little memory

On two workers of two cores and 256 MiB, all 20 million events joined to 6 million readings on a two-second band alone took 17.1 CPU s, and
left-joined to all orders on the `OR` 7.9. Both spilled, and both gave the answer that DuckDB gives to a rewritten query. A band of 300 days, which
cannot finish, had no attempt running 12 ms after the client heard of its cancel. The workers' peak was 224 MiB.

We overlooked that a key is computed for every row. `a.id = b.id OR (a.code ~ '^[0-9]+$' AND a.code::int = b.id)` had worked
while every pair was tried, and failed once it was split. A review found it. Now a key that can fail is null in the rows that
the conditions on its own side reject, in any join.

## What it costs elsewhere

With this and the scouts of [the short path](the-short-path.md), at scale factor 1, the best of three for each query, run
alternately: TPC-H took 3.73 CPU s before and 3.79 after, and TPC-DS 14.17 and 14.43. No query moved by a quarter and 0.02 s.

## What is left

- Without a key, the smaller side still goes to every task. If it is large, each task indexes its own share of the other side
  and streams the broadcast one past it. That costs the smaller side once for each core, which two tables of billions of
  rows would feel. They would need an exchange by ranges.
- A join that really has very many pairs still makes them all, as `max(t) WHERE t <= outer.t` does.
- Strings are placed by their first six or seven bytes, so a long common prefix rules nothing out.
- An `OR` with a term that has no key, one of more than eight terms, and a scalar subquery on an `OR` still try every pair.
- The order of joins is chosen as if these joins tried every pair, so it puts keyed joins first.
