# A partition between groups of workers holds a query up for a round for each output, or fails it with 53000

Hang. Fixed (ex3, ex5).

**How it showed.** Three of six workers lost the store and the other three, and kept the coordinator: their outputs were given up one every
3 to 8 s. Four workers were cut into two pairs that kept the store: a join of 5 s failed after 4 to 5 minutes with "started 1000 times".

**Cause.** A worker that reaches any peer reports itself well, so its copies count. A reader names only the first output that it misses, the
scheduler doubted only that one, and each round took one of the reader's 1,000 free retries. Rounds were slow, since a worker that had
failed was avoided for 3 s, and then a task waited out another timeout. The simulation had such cuts, but its readers looked for only
12 outputs, and nothing counted their failures.

**Fix.** From a query's third round of failed fetches, every unstored output of all the reader's inputs is doubted. Each is saved by its
producer, or by a substitute, or is found lost together with the rest of its order. That needs no knowledge of the partition's shape.
Besides, a worker probes a peer that has failed in the background, and avoids it until it can connect.

**Not chosen.** Blaming the holder fits ex3 only: with two equal groups no side is at fault. Doubting everything in the first round would
send a whole stage to the store whenever a reader notices two deaths before the coordinator does.

**Cost.** In a partition, inputs go through the store, and need room there. Rounds are never forgotten, so a long query with three
unrelated failed fetches saves the inputs of the third reader too. Where only large packets are lost, probes succeed, and tasks still wait
out timeouts.

**Test.** `tests/test_split_workers.py`, and the simulation's `queries_end_after_few_failed_fetches_when_the_workers_are_split_into_groups`.

**Found by** the outside tests of the exchange at a3f88f76 and ff99bbb2.
