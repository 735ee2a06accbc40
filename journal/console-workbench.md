# A console to work in

**Problem.** The editor showed 1,000 rows that could not be downloaded, drawn or kept, and a new login wiped its text. No page showed who used the cluster.
The options that were not chosen were weighed, and not built.

**Drafts, saved queries and the history are in the browser.** That survives a crash of the coordinator at any keystroke, and needs no store.
The price is that they do not follow a user to another browser, or to the standby's own address.

- The catalog's root is rewritten by every commit, so users' texts there would tax every write.
- `system.history` is for administrators, and has no literals, so its texts cannot be run again.
- A file for each user in the store would follow them. It needs its own fencing, catch-up and sweeping, and is the next step if people ask.

Each entry has a key of its own, since two windows that each write one list lose each other's changes.
A secret is stored as `<secret>`, which does not parse. The trail's `'...'` would have run, and set that password.

**A download runs its query again, and streams it.** The coordinator holds one batch, or one row group of 16 MiB.
Keeping every result in case it is wanted would run each `SELECT *` to its end. A text that writes is refused, and not partly run.

A plain link would stream to disk, but needs a credential in its URL. So the page fetches with its header, and hands the browser a blob once the last chunk has come.
The size is then bounded by the browser's store of blobs. `COPY TO` a location has no such bound.
Over HTTP/1.0, which some proxies speak to their upstream, a broken body looks whole, so that is refused.

**The grid gets its rows at once,** up to 100,000 and 16 MiB, and draws those in sight. A cursor would page further, but an idle tab would hold a query open, and with it a handover.
The server writes the rows' JSON as text. A tree of values costs 32 bytes and an allocation for each cell.

**The editor is a text area over a coloured copy of itself.** Undo, selection, input methods and screen readers are the browser's. A library would have to be committed or fetched by the build.
Completion reads only tokens, since a statement that is being typed does not parse.

**Usage is a query of `system.history`,** so rights, retention and cost are those of SQL. It needs a worker like any other query.

**What the pages cost,** as CPU time of Chromium's main thread, on two busy cores:

| | At first | Now | By |
|---|---|---|---|
| A jump in a grid of 100,000 rows and 10 columns | 35 ms | 35 ms | |
| The same, with 2,000 rows and 500 columns | 1,099 ms | 91 ms | Drawing only the columns in sight |
| A key, in 200 and 2,000 lines | 30 and 156 ms | 20 and 81 ms | Sticky patterns, in place of named groups |
| A refresh of the list, with 300 queries in flight | 275 ms | 230 ms | One formatter for all times, and no animated meters. It still builds every row |

Three million orders came whole as 205 MB of Parquet, and as 458 MB of CSV.

**What failed.** A handler that returned `false` swallowed every key of the field for a query's name.
A browser opens six connections to a server, so six drafts that ran would have blocked their own cancels. A page now starts four at most.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

| Page | What it has |
|---|---|
| Editor | Ctrl+Enter runs the selection, or else everything. Tab completes a name, and Ctrl+S saves the query. A run shows its progress, its time left and why it waits. After Cancel, it says whether a write has committed |
| Queries, Jobs | Those in flight and recent ones. A query's page draws its stages, operators and attempts, with each retry's cause |
| Workers | Each one's CPU and memory, the last hour's load, and which are slow or gone, and why |
| Usage | For administrators: CPU, bytes, waiting and memory by user, team or application over time, and the dearest queries |

Drafts, saved queries and the last 200 runs are kept in the browser, for each user and each address of the console. So give a pair of coordinators one name.

A run shows up to 100,000 rows of each result, and 16 MiB in all, as a grid or a chart. A download runs the query again and has every row, so its text may not write.
It saves no file if it is cut short. In CSV, a text that a spreadsheet would take for a formula gets a `'` before it. Parquet has the types that Flight SQL gives, with intervals as text.
