# Large results

**Decision.** A Flight SQL client may ask for compression, and for its result in ordered parts over several connections. PostgreSQL's stream is unchanged.

## The problem

At full size, half of the main job's time was its 21 million rows crossing one connection, as 2.2 GB.

## Parts

ADBC opens all of a result's endpoints at once, takes five messages from each, and uses one connection for each distinct location.

| Option | Verdict |
|---|---|
| One endpoint for each connection, each a long range | All but the first stall after five messages, so they download one after another |
| One endpoint for each task of the last stage | Their sizes vary widely, and the frontend would have to know of stages |
| Signed URLs in the object store | No stock client reads them |
| Parts of five messages, dealt to the connections in turn | Chosen |

Endpoints must be named before the result's size is known. So there are 48 for each connection: the spare ones are empty, and the last takes any rest. A
result that ends within its first part gets one endpoint. The last ends well only after all others were taken, so it is still the one end-of-result record.

21 million rows of ten columns, into ADBC or a bare socket. The machine had two to three times as many running threads as cores, so only bytes and CPU are worth reading.

| | GB | Coordinator's CPU s | Client's CPU s | Seconds at 3 Gbit/s |
|---|---|---|---|---|
| PostgreSQL | 2.08 | 7.0 to 8.3 | 0.8 | 7.0, 7.0 |
| Flight | 2.28 | 5.0 | 5.9 | 8.0, 7.4 |
| LZ4, one batch in a message | 0.68 | 5.5 | | 5.8, 6.7 |
| zstd, one batch in a message | 0.39 | 8.1 | 23 | 18.6, 21.4 |
| zstd, 4 MiB in a message, 8 connections | 0.40 | 7.0 | 9 | 6.2, 7.0 |
| No compression, 8 connections | 2.28 | 4.6 | | 10.9, 9.9 |

We had expected zstd alone to be the large gain, and it was the slowest: the client's cost follows the number of compressed buffers. So compressed
messages are now always joined to 4 MiB. One capped link cannot show what several connections gain, which needs a network that limits each.

PostgreSQL's batches were already encoded eight at a time. Its 7.0 s are the query's 1.0, and 5.5 on the link, so we left it alone.

## Cheaper digits

Printing fields was about 40% of the coordinator's CPU for PostgreSQL's text format. We guessed that mispredicted branches on their lengths were most of that.

| Eight numbers of a row, alone, on a busy machine | ns |
|---|---|
| The library's digits, then a copy | 96 to 144 |
| Eight digits at once without branches, for the whole part and the fraction apart | 99 to 129 |
| The same once for both, and the library for longer numbers (chosen) | 70 to 111 |

That is less than we hoped, and does not show in a whole query. 22 million rows (2.38 GB) behind 1.5 Gbit/s need 12.7 s of the link. They took 14.5 and 15.5 s through
PostgreSQL's protocol, and 14.3 and 14.6 s through Flight SQL. Before, they took 15.0 to 16.6 s. Faster links were not measured. One thread decodes a result
and another hashes and sends it, so those are the next limits.

The coordinator once seemed to need 25 to 40% more CPU for this result after the exchange was rewritten. That compared builds with different compiler settings.
Two runs each of two release builds gave 11.6 to 12.3 CPU s before and 11.6 to 13.6 after for PostgreSQL's protocol, and 7.1 to 8.3 before and 8.2 after for Flight SQL.

## A cancel that seemed to take ten seconds

In a storm of 300 clients that cancel, one once waited 10 s for its error. We suspected the queue of connections, and then a wait for the store. But a client in a
process of its own, beside the same storm, never waited more than 0.11 s in 628 cancels. The slow ones were threads of one Python process, which
took up to 2.5 s to get the interpreter's lock. With more large results in the storm they reached 8.5 s, each after 65 to 166 reads of rows that its
own kernel had accepted before the cancel. The coordinator holds back under half a megabyte for such a client. The rest is the client's receive buffer, which a server can neither see nor empty.
