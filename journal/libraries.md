# Which libraries, and how much of DataFusion

## The problem

DataFusion 56 offers a whole engine: parser, binder, optimiser, physical planner, operators and a wire
format for plans. The obvious design cuts its physical plan at each repartition and ships the parts with
`datafusion-proto`. We went through what our promises ask of each operator before taking it.

| Part | What stood in the way |
|---|---|
| Hash join | Does not spill. Broadcast and null-aware joins are wrong once split over tasks. |
| Aggregation | Sums wrap silently, and float sums depend on the order of rows, so a retry could change an answer. |
| Sort | Its merge can itself run out of memory. |
| Windows | Hold a whole partition, unaccounted. One of ours has 15% of the table. |
| Scan | Unaccounted buffers; assumes that sibling partitions share a process. |
| Plan encoding | Has dropped fields silently in several releases, and cannot carry recursion. |

What would have been left is filter, projection, limit and union. Plain DataFusion also takes 2.5 times
DuckDB's time on the main job before any exchange, and we have to add an exchange and still match DuckDB.

## Options

1. **Extend Ballista.** Its shuffle lives on the executor's disk, and the parts that we would replace are
   the ones its task manager hard-codes. Rejected on reading, not built.
2. **DataFusion's physical plans, with our operators plugged in.** Every operator that matters would be
   ours anyway, written as an async stream, plus a codec for each, plus rewrites of a plan of trait objects
   each time a stage finishes. Rejected on reading, not built.
3. **DataFusion for SQL and functions; our own plan and operators.** Chosen. Its binder and optimiser were later
   replaced too: see [what-we-take-from-datafusion.md](what-we-take-from-datafusion.md).

## What that gives

- `crossdock_plan::Relation` is one enum that derives `Serialize` and `PartialEq`. No field can be forgotten
  on the wire, and the planner's tests compare every task with its decoded self.
- Replanning is a walk over plain data.
- Operators are ordinary iterators on one thread. A stop is a flag, memory belongs to one attempt, and
  the kernel's scheduler can favour short queries.

The cost is that we own a join, a sort, an aggregation and a window operator, and their bugs. Each is tested
against a naive oracle, against its own unspilled self, and against DuckDB through the cluster.

## The rest

| For | Library | Note |
|---|---|---|
| Columns, Parquet | `arrow`, `parquet` 60 | |
| Table metadata | `iceberg` 0.11 | Metadata only; it brings a second Arrow, which no row passes through. |
| S3 server and client | `s3s` 0.14, `object_store` | Our own back end: the sample one checks, then writes, without a lock. |
| Client protocols | `pgwire`, `arrow-flight`, `axum` | |
| Messages between nodes | `postcard` over `rustls` | One ordered connection is what the lease relies on. No `protoc` is needed. |
| H3 cells, geohashes | `h3o`, `geohash` | Without their default features. `geohash` wraps latitude 90 and longitude 180 around, so we stay just inside them. |
| Allocator | `jemalloc` | |

Leaving out DataFusion's physical half also keeps the build short: all dependencies compiled in 112 s on 32 cores.
