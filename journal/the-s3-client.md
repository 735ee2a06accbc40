# The S3 client

**Decision.** Each node limits its own requests to each store with a congestion window that may fall below one. Throttling has
a patience of its own. Reads are hedged at the head of the answer, and resumed where they broke. A store is probed only on suspicion.

## The problem

Behind a proxy with S3's latency and rate limits, the first client made things worse. With a tenth of the rate that a job wanted,
233,124 of 300,665 GETs were refused, and with a hundredth the job failed. Its pauses never passed 400 ms, its concurrency never
fell, and `SlowDown` used up the same 15 s of patience as an outage. One failed health probe stopped all of a worker's attempts:
five or six times a run, when 3% of requests failed. An idle worker sent 1.8 GETs a second, which for 600 is $37 a day.

## Throttling

| Option | Verdict |
|---|---|
| Longer pauses for each request | Kept, up to 2 s with jitter. Not enough alone: new requests still arrive at full speed |
| A rate that the coordinator shares out | Not built. It cannot know the limit, which moves, nor who else uses the bucket |
| A window on each node, as in TCP | Chosen. It needs no setting and no messages |

A window of one is still too much: 600 workers with one 30 ms request each send 20,000 a second. So the window goes on falling,
and below one it is a pause before each request. It falls to 0.7 of what is in flight, once for each round trip, and grows by 5% in each.

With three workers held to 40 reads a second, the main job's 986 GETs took 1,269 tries: 22% were refused, against 78% before, though
that was a larger job. We had aimed for an eighth. Each query begins with the window open, and that burst is most of the rest.
With 96 workers, a tenth of S3's rate limit and 3% of requests failing, the job on 30 million orders was exact with and without a
kill, in 3,460 and 3,883 GETs. It hardly met the limit, since the exchange no longer reads from the store. The machine was far too busy for its times to mean anything.

## Hedging

Sending the whole request twice, and taking whichever *ends* first, would double the bytes just when the cause is our own full link.
So the race ends at the first *head*, and the loser is closed before its body. The delay is the 95th percentile of this node's
last 128 heads, which rises by itself when all are slow. Requests earn 0.07 of a hedge each, and a `SlowDown` takes all of them away.

A slow body is compared with the others that are arriving at the same time, and not with a fixed rate, for the same reason. Only
its remainder is asked for again, on condition of the same ETag. Writes are not hedged: a late duplicate could land after a deletion.

We did not measure the gain on a quiet machine. `tests/test_s3.py` shows only that it happens.

## Priorities

Pausing a large query's sockets would act only after their buffers, of megabytes, had filled. Admission is simpler: while a
short query's request is under way, a large one may have only 8 MiB in flight. Each priority always has one request, so none starves. The limit is for each store, since
a shared one would let a dead store's requests hold up all the others.

## One store of several

A worker that missed any store called itself cut off, so losing one store stopped all workers. Calling it healthy is wrong too: if only *it*
misses that store, its tasks fail again and again. Now it reports which stores it misses, and the coordinator probes those itself. A store that
nobody reaches is not the worker's fault. The spool then moves to the next store in the list. Tables cannot, since their
files are found by hashing and may be replaced.

## Idleness and leftovers

A store is probed when a request has waited half a second in silence, and is lost after three probes fail within two seconds. An idle worker
sends nothing. The coordinator renews its lease and sweeps twice a minute once no statement has come for 30 s; the next statement then waits for one GET.

A killed worker's multipart uploads are invisible to a listing of objects. A lifecycle rule would remove them after a day, if the operator knew to make one. Instead the
coordinator lists uploads when a write has ended, and when it starts, and aborts those that nothing can commit.
