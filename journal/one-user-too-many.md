# What one user can do to the others

**Decision.** A cancel reaches inside functions. The coordinator counts what each user makes it hold, and a user may hold as much
as stays free. A client is given up when its machine stops answering, and never because it is slow.

All figures here are from a busy machine, so times are CPU times.

## One call that will not stop

Operators check for a stop between batches. But `repeat('a', 3000000) ~ '(a{1,100}){1,100}b'` is one call on one row. It kept a
coordinator's core busy after its client had had 57014, and a worker could get rid of it only by restarting.

| Option | Verdict |
|---|---|
| Refuse a search whose worst case is long | Not built. The worst case is the text's length times the pattern's, and nearly every such search is in fact quick |
| Evaluate in a process that can be killed | Not built. Every batch would be copied twice |
| Let the library's DFA give up when its cache is full | Not built. It can still work for seconds first, and something must then take over |
| Give the library what is sure to be short, and step its automata ourselves for the rest | Chosen |

Stepping needs a DFA to find the match, and 45 lines of Pike's method for groups and for word boundaries beyond ASCII. A test
adds ballast to random patterns, so that the same search goes both ways.

The same bound cuts any function's batch into slices, since 8,192 rows against one large constant are as bad as one huge row.
The signal belongs to the thread. Passing it would have touched every place in the binder that folds a constant.

We guessed that regular expressions were the whole problem. Reading the borrowed functions found `strpos` and `trim`, which
can take the product of two lengths. Calling every function with long arguments of eight kinds found the templates of `to_char`.
`strpos` is now our own, and the others refuse sizes that nobody means.

We also guessed that a check on every row was free. It added a sixth to a search of 50 bytes, so it is now made by bytes searched.

| CPU s over 4 million rows of 50 bytes, three times; medians of 5 or 11 | Before | After |
|---|--:|--:|
| `LIKE '%a_c%'` | 1.29 | 1.28 |
| `ILIKE '%AB%'` | 0.81 | 0.81 |
| `strpos` | 0.52 | 0.50 |
| `~ 'ab[0-9]+c'` | 0.90 | 0.86 |
| `regexp_replace`, once | 0.78 | 0.82 |

An earlier round of five had the last two 9% slower, with ranges that overlapped.

Two tests of the worker's watchdog relied on calls that could not be stopped. One now preloads a `memcmp` that never returns.

## The coordinator's memory

Each buffer had a limit, and we thought the sum merely untidy. Four connections showed otherwise. Then 1,000 did the same
against `--client-memory 4GiB`, which is the default on the 8 GiB that we advise.

| Each connection | Growth for each, before | Growth for all 1,000, after |
|---|--:|--:|
| Prepares `IN (1,1,...)` of 4 MB | 1,600 MiB | 1,905 MiB |
| Sends `select 1;` 45,000 times in one message, and does not read | 667 MiB | 1,063 MiB |
| Binds four parameters of 15 MiB | 101 MiB | 3,000 MiB |
| Sends nearly all of a message of 16 MiB | 47 MiB | 2,294 MiB |
| Leaves rows of 1 MB unread | 12 MiB | 1,362 MiB, with 146 let in |
| Leaves narrow rows unread | 9 MiB | 969 MiB, with 185 let in |

The last two had shorter results the second time. The figures are resident memory, with pages that were freed and not yet given back.

Syntax trees were the surprise: 400 bytes for each byte of a list, and 15 KB for each `select 1`. So a statement is charged twice.
Before it is parsed, by an estimate from its tokens. Afterwards, by what the allocator says that its thread has kept. A plan is measured
in the same way while it grows, since one parameter can be copied into 4,000 branches of a union. Rows are charged by their latest batches.

Queries that read no table run on the coordinator, where no allocator holds them back as on a worker. One expression with 200 large
intermediate values was bounded by nothing, so they are measured too.

- **A limit on resident memory** is simpler, but cannot tell whom to refuse. Not built.
- **A fixed part for each user** lets two or three of them take everything. With "as much as stays free" the first gets half, the next a
  quarter, and a small query always fits. Switches share their buffers so.
- **Waiting for room** could deadlock a client that holds one cursor and opens another. So at first, whatever did not fit was refused.

We took the price to be hundreds of slow readers. The independent check found that fast ones paid it too, most of them half-way through
their rows. So a large result now sets its room aside before its first row, by the sizes in its manifests, and waits in its user's line if there
is none. It waits holding nothing, and a line that stands still for 30 s is refused, which ends the cursors' deadlock.

| 300 results of 100,000 orders, one user, all at once | Finished | Seconds | Coordinator's peak, MiB |
|---|--:|--:|--:|
| No limit to speak of (64 GiB) | 300 | 4.6 | 1,731 |
| Refusing, at 2 GiB | 103 | 2.7 | 804 |
| Taking turns, at 2 GiB | 300 | 4.0 | 637 |
| The same three with slower readers | 300, 40, 300 | 4.8, 3.2, 12.2 | 2,656, 839, 682 |

The check also found that a portal kept its charge of 29 MiB after its last row, until its transaction block ended. Drivers begin
such blocks unasked, so a pool of idle connections would have used up its user's part.

## Clients that vanish

Keep-alives stop while anything is unsent, and Linux then tries for a quarter of an hour. `TCP_USER_TIMEOUT` is the usual
cure, but it also ends a live client whose window stays closed, such as psql under a pager. A live machine answers the
kernel's probes, though, and `TCP_INFO` says when it last did. So a client is given up after 40 s of silence with two questions unanswered.

Probes of a closed window slow down to one in 2 minutes. `TCP_RTO_MAX_MS` holds them to 15 s, from Linux 6.15 on. We did not go lower,
since the kernel itself drops a peer that has shrunk its window after two such intervals of silence.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### The coordinator's memory

**The coordinator.** Results stream through it, so its memory depends on the number of queries and tasks in flight, and
not on the size of their data. Its caches of tables' metadata come on top: up to half as much as `--client-memory`, and at most 1.5 GiB. Allow 8 GiB for a large cluster.
Clients' messages, statements, plans and unread rows may take
`--client-memory` together, by default half of the machine's or container's memory. A user may hold as much of that as stays free, so one alone
gets half, and is refused more with 53300. Large results take turns instead, and are refused only if none of that user's
has had its turn for 30 s while the same session's cursors hold room.
Allow 20 to 40 MiB for each that is being read at once, and while a statement is parsed,
160 times its length, or 500 times if it is one long list. A Flight message counts at its decompressed size, and is converted
a few megabytes at a time. One row of it may take 64 MiB, and one row of a result an eighth of `--client-memory`.
Whatever is charged, the steps of statements that are running may allocate half of `--client-memory` together, or 512 MiB if that is more, and
beyond that take turns. A step that needs more by itself is abandoned, and its statement gets 53200. The log then says how much memory is lost until the next restart.
Once more is lost than that limit, or 32 steps have been abandoned, the coordinator leaves as it does on SIGTERM, and starts again under the same process id.

Queries over more than 10,000 files take turns before their files are listed: 4 million files at a time, and 1.5 million of one user's.

### Clients

| What happens | Queries in flight | If it does not pass |
|---|---|---|
| **A client** reads slowly, or not at all | Only its own query waits, while its user has memory to spare. About 2 GiB of its result is made ahead of it | |
| … vanishes without closing its connection | Its query is cancelled within 45 s. A cut of less than 10 s ends nothing | |
| **A user's** statements and unread rows fill their part of `--client-memory` | Others' go on | That user's next large result waits for its turn, and a large statement fails with 53300. So does the result, if the line stands still for 30 s while its own session's cursors hold room |
