# Where the build's time goes

## The problem

From a fresh clone the demo took 2 min 57 s on 32 cores and 29 min 55 s on two, nearly all of it compiling.
`cargo build --timings` gives wall times, which mean little on a busy machine, so we logged the CPU seconds of each
call of `rustc`. Every figure here is from a machine that others were using, and moves by a tenth from run to run.

| CPU seconds, on one commit | Before | After |
|---|---|---|
| Our 21 crates | 976 | 879 |
| DataFusion | 758 | 302 |
| Arrow and Parquet 60 | 556 | the same |
| Arrow and Parquet 58, which `iceberg` brings | 389 | 55 |
| `sqlparser` | 134 | 65 |
| `iceberg` | 109 | 100 |
| All other Rust | 687 | 681 |
| **All Rust** | **3,608** | **2,638** |

C and the rest add about 215. The tests added 628, and now add about 260.

## What helped

**Features.** DataFusion's `sql` feature puts `sqlparser`'s syntax tree inside its own expressions, and so compiles
`Hash`, `Ord` and `Clone` for all of it. We have our own binder. We also borrow none of its functions for dates, regular
expressions or encodings. With the next change, `datafusion-expr` went from 209 to 56, and `datafusion-functions` from 135 to 52.

**One code unit, for five crates.** A crate is compiled in up to 16 units, and each gets its own copy of the inline
functions that it calls. With one unit `sqlparser` takes half as long.

**Less optimisation for code that never runs.** We use `iceberg` for metadata only, and DataFusion's aggregate and
window functions only for their signatures.

**Boxed futures.** An `async fn` is compiled in the crate that awaits it, with all that it awaits in turn. So the
command line, 2,800 lines, was the dearest crate of all: it held a second copy of the session, the catalog and storage.
Six functions now return a `BoxFuture`. The command line went from 231 to 103, and the frontend from 160 to 114.
The catalog rose from 19 to 45, and the session from 178 to 202, as each now compiles its own code.

**No empty test programs.** All our tests are in `tests/` folders, yet Cargo built each library again to look for
more. That was 271 of the tests' 628. `scripts/test` now names the folders, and refuses a test that lies elsewhere.

## What did not

**One code unit everywhere.** Arrow gained next to nothing: `arrow-cast` took 100 either way. Our own crates gained up
to a third, but then the frontend takes two minutes on one core, however many there are, and so does every edit.

**No optimisation for DataFusion's aggregates.** It is the cheapest by far:

| `datafusion-functions-aggregate`, at level | 3 | 1 | z | 0 |
|---|---|---|---|---|
| CPU seconds (level 3 in 16 units, the others in one) | 147 | 80 | 58 | 15 |

But a generic function marked `#[inline(never)]` is not compiled again if a dependency already has it. `nm` showed that
our planner was then sorting `u64`s with that crate's unoptimised copy of `sort_unstable`, and that the expression crate
grew a hash table with `arrow-json`'s. The next such loan could be in a hot loop, and no test would notice. So nothing
that the operators depend on is built at level 0. Only the catalog and the crates above it can borrow from Arrow 58,
and we found only the growing of vectors and maps, one sort, and failed assertions.

**Level 1 for `iceberg`.** It saved a quarter. But at that level a crate borrows any generic function, and `iceberg`
took 2,100 symbols from unoptimised crates. It runs in every commit.

## What it costs queries

Nothing that we could measure. Arrow and Parquet 60 are built as before. These are the CPU seconds of all nodes, for two
clusters that took turns on a busy machine: the median of 15, and the range.

| | Before | After |
|---|---|---|
| The main job, with 3 million orders | 5.99 (5.35 to 7.46) | 5.82 (5.26 to 6.64) |
| 900 short queries | 1.24 (1.17 to 1.36) | 1.25 (1.13 to 1.37) |
| `EXPLAIN` of all of TPC-DS, five times: parsing and planning | 1.27 (1.13 to 1.45) | 1.26 (1.14 to 1.44) |
| All of TPC-DS, at scale 0.05 | 1.32 (1.00 to 1.54) | 1.34 (1.23 to 1.50) |

An earlier run of seven gave the main job 5.78 and 5.92. Single-row inserts looked 4% and 12% dearer in those two runs.
Taking turns at every statement instead, 1,000 of them cost the coordinator 17.5 and 17.7.

## Proofs of `Send`

After an edit in `session`, `frontend` took 115 s, nearly all of it before code generation. The compiler's own profile showed eight items that
took over 3 s each without incremental compilation, all methods of `async_trait` traits. Each has bounds of its own, and a proof is cached only
for one set of bounds. So the compiler showed again, for each, that `Database` is `Sync`, through every type of Iceberg and of the syntax tree.

One run each, in seconds, beside other work:

| | `session` | `frontend` |
|---|--:|--:|
| Before | 38 | 118 |
| 30 entry points boxed by `async-recursion`, whose bounds are different for each | 128 | 109 |
| 12 boxed by hand | 31 | 96 |
| `Database`, `Session` and `Statement` declared `Send` and `Sync` | 23 | 73 |
| The catalog's `Shared` and the coordinator's `Parts` too | 26 | 52 |
| That, and the 12 boxed by hand | 25 | 30 |

We had blamed the size of the futures, and boxing them first made things worse. The declarations are `unsafe`, so `prove_thread_safe_once!` leaves them
out when the crate's own tests are compiled, and has the compiler prove them there.

## What we guessed wrong

- We blamed the many test programs. Each crate already has just one, and the empty ones cost three quarters as much as those.
- We expected tests to fail on two cores. All passed, one at a time. The slowest was not short of cores at all:
  it spent over three minutes waiting between retries, one damaged file after another, and now takes 21 s.

## What is left

More than half of the session's code is nine copies of a walk over `sqlparser`'s tree, one for each visitor. One walk
that calls a `dyn` visitor would save most of that. Declaring the aggregates' signatures ourselves would drop four
crates of DataFusion. We built neither.
