# Shared commits, and a history that does not slow them

## The problem

Behind S3's latency, 16 writers made 3.2 inserts a second into one table, and only 19 into 16 tables. 64 writers waited 27 s each.
A commit held its table's turn through a chain of reads and writes, each of which waited for the last. Its metadata named every kept version, so a busy table kept two minutes of history.

## Commits

| Change | Why |
|---|---|
| Whoever gets the turn commits all the appends that wait | One commit's round trips serve them all |
| A commit's files are written to memory, and then sent side by side | Each names the next, but none is needed before the root is written |
| Those files stay in a small cache | The next commit, and every insert's look at its table, read them back |
| Encoders are limited by memory, not to four | A small one mostly waits for the store |
| A folder that can hold no waste leaves the root at its commit | That is so if the coordinator wrote it at the first attempt, or it has only metadata. Such folders had filled the root as tables were created |

| Inserts a second, 16 writers | Before | After | After, with 10,000 tables |
|---|--:|--:|--:|
| Into 16 tables, which share nothing, so this is the last four changes by themselves | 19 | 28 | 21 |
| Into one table | 3.2 | 27 | 20 |

Those four were not measured apart.

An insert then still waited for about nine requests in a row: one to check the epoch, one and a half to open its folder in the root, one each to write its file and to read the footer,
and a commit and a half. Each commit took a round of writes, the wait for a root that opened other folders, and its own root.
A shared commit now opens a spare folder for each that it closes, and the next appends take those. That leaves six requests, and no other writes of the root to wait for. Spares are closed after 5 s.
Writing the file while its folder is being opened would save less, and a crash could leave a file that no root knows of. Appends also share one parse of their table's metadata.

| 64 writers, each once a second for ten minutes | Median | 99% | Worst | Writes to S3 | Coordinator's CPU |
|---|--:|--:|--:|--:|--:|
| Shared commits | 0.71 s | 1.29 s | 1.8 s | 57,400 | 301 s |
| With spare folders and the shared parse, which were not measured apart | 0.54 s | 1.09 s | 1.6 s | 52,300 | 231 s |

All 38,400 rows were there once. The machine had two to five runnable threads for each core. With five to ten, the first row's code had given 3.1 s for 99%, and 27 s at worst.

A task of its own runs a shared commit. Had the first append run it, its client's leaving would have left all the others in doubt.
A cancel and the root's change race for one flag of each append. If the cancel wins, the others try again without it. If it loses and the client leaves, reads wait for the outcome.

## History

| Option | Against |
|---|---|
| Keep all versions of the last hour in the metadata | At 3 commits a second that is 10,000 snapshots in every commit |
| Keep ever fewer of the older versions | Most times would have no version, since a time must show exactly what a read then saw |
| Delay the sweeper's expiries, whose old metadata files have the versions | Each is an entry in the root, and catching up would read them all |
| **Move older snapshots into immutable segments that the metadata lists** | A tool that reads the metadata file itself sees only the latest 16 to 128 |

Only the last was built. Reading a table's metadata puts the segments back unless the caller asks for the stored form. So code that decides what to delete is safe without knowing of them.
The list of segments still grows, by one entry for about 1,800 versions, and finding what an expiry has freed reads the manifest list of every kept version.

## Equality deletes

A stream of upserts adds a delete file that applies to every older data file. Each data file had its own list of them, and each row group read them all: `count(*)` took 1.2 s after 180 commits and 100 s after 1,440.
Caching the keys alone would have left the plan quadratic. So data files share one list and have a range of it, and a worker reads all its keys once, each with the newest file that has it.
Keys that do not fit an eighth of a task's memory are applied as before.
