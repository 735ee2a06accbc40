# One object for each attempt, or merged outputs

*Outputs are still not merged, but consumers now mostly read them [from their own disk](pushing-to-workers.md).*

**Decision.** Each attempt writes its own objects, and nothing merges them. A consumer asks each store for all the
ranges that it wants there in one request, and the store sends them back to back.

## The problem

On 600 workers the main job writes about 3,000 segments of 2,400 partitions. That is 7.2 million pieces of about 20 kB.
Read one at a time over S3, each is a signed request.

## Four designs

`crates/store/examples/fanout.rs` in 883d92b (removed in 359d61d) moves pieces from 3,000 producers through 100 real
stores in one process. The bytes are synthetic, so it measures moving them and nothing else.

- **Single:** one request for each piece. It uses our own cheap protocol, so S3 would cost more.
- **Ranges:** many pieces in each request, which is merging in the store at the time of reading.
- **Worker:** a worker joins the outputs of five attempts into one object.
- **Level:** a stage of merging tasks reads 60 producers' share of 48 partitions, and writes it again as one object.

One machine cannot hold the real 144 GB, so there are two views: pieces of the real size for a fiftieth of the
partitions, and the whole fan-out with tiny pieces. They ran on 6 cores of a very busy machine, so we give only CPU
seconds, of clients and stores together.

| | Pieces read, at full size | Trips through a store | 48 partitions of 20 kB, two runs | 2,400 partitions of 400 B |
|---|---|---|---|---|
| Single | 7.2 million | 2 | 14.3, 14.0 | not run |
| Ranges | 7.2 million | 2 | 8.1, 8.1 | 64.0 |
| Worker | 1.44 million | 2 | 6.7, 6.9 | 27.8 |
| Level | 0.27 million | 4 | 10.5, 10.8 | 24.0 |

A piece costs about 8 µs in a shared request, and about 40 µs more in one of its own. At full size the fourth column
means about 700, 400, 340 and 530 CPU s.

## Why ranges

**A second level** wins only when pieces are tiny. At the real size it costs more CPU, and it doubles the bytes through
the stores' links, which are what limits the job on real machines.

**Merging on the worker** is the cheapest, by 35 to 65 CPU s over the whole cluster: about a tenth of a second for each
worker, and no fewer bytes. The measurement leaves out its price. An attempt could not commit until four others had
ended, its output would wait in memory, and a killed worker would lose finished work as well as running work. Larger
tasks give the same gain without that, and the planner already lets tasks grow before they multiply.

So ranges lose slightly on CPU, and keep attempts independent.

## What it costs

The coordinator holds 8 bytes for each piece, 58 MB in all, and names 3,000 pieces in each consumer's task. Another S3
service has no request for many ranges, so there this job would make all 7.2 million. That is where merging would be
worth building.
