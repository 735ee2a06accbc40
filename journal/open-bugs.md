# Open bugs

Every bug on record at a3f88f76 or found since, worst first. Tests are in `tests/known_issues`. An open id that names no test has either an older
expected failure there, or none yet.

## Lost data

| Id | What happens | State |
|---|---|---|
| t1a | `crossdock job submit --id` runs the statements before the last outside the job, at every repeat, which can empty a table | Fixed |
| t1b | `SET LOCAL` before a job is ignored, so the job changes another table | Fixed |
| t3a | With a standby running, the manual's restore of a bucket loses a dropped table's files as they are copied back | Fixed |
| ex1 | After a failover, a job or a resumed query mixes a swapped-in table with old versions of the others, and a job's DELETE empties the new table | Fixed |
| tb2 | A job or resumed query that goes on after a swap by renaming reads a state that never existed | Fixed |
| tb1 | `ALTER COLUMN .. TYPE numeric` turns another tool's overlapping append, and every branch, into nulls | Fixed |
| lk1 | An `INSERT` into an attached table loses a column's values if `ALTER COLUMN .. TYPE numeric` commits meanwhile | Fixed |
| tb3 | `rollback_to_version` empties a column that was rewritten and renamed | Fixed |
| op3 | The audit trail's cleaner deletes another program's files under `history/` | Fixed |
| kn4 | A table made from Parquet rounds later writes to the file's scale, which pyarrow only inferred: 0.25 is acknowledged and stored as 0.3. Also after our own export and reload | Fixed |
| kn5 | A `numeric` column that 5eb2023 made from a query rounds: 19.99 becomes 20 | Fixed |
| lk10 | `DROP TABLE ... RESTRICT` drops an attached table that a view reads | Fixed |
| tb5 | Each tag on an old version makes one of the newest `keep_versions` expire | Fixed |
| cl1 | `COPY FROM` drops a carriage return that ends a row's last value, where PostgreSQL refuses the data | Fixed |
| op6 | A store that restarts without some of its files is called whole, so replacing the next disk loses them | Fixed |
| op2 | Another URL for a bucket that is not the first store is accepted, and the sweeper then deletes committed files | Fixed |
| kn6 | Another engine's write just before `DROP` or `RENAME` of an attached table goes with the table, even if the transaction copied it first (dbt's swap) | Fixed |
| kn9 | A crash loses the audit trail's last 5 s and the statements in flight. A stop waits only 2 s for it, and an outage drops what passes 64 MiB | Partly fixed. Left: events that are no commit, such as reads and logins, after a lost folder, a power cut or a long outage. `test_open_access.py` |
| kn3 | On a single store, commits are acknowledged with no witness while no worker is connected. If the disk then goes back and the coordinator's folder is lost, they are gone for good, unnoticed, with all workers present | Fixed |
| op7 | `--restore-revision` that was left in place gives up later writes that listed workers remember | Fixed |
| kn7 | On a bucket, a commit does not check that its files exist. If the bucket went back during the write, the commit is acknowledged and the table gives XX001 from then on | Fixed |
| lk5 | A delayed first try of an `ALTER` lands a second time, and undoes a later one that was acknowledged | Fixed |

## Wrong answers

| Id | What happens | State |
|---|---|---|
| t3e | Whole powers, `width_bucket` of floats and newer literals such as `1_000` differ from PostgreSQL 17's | Fixed |
| lk9 | A filter on a `char(n)` partition column finds no rows once the folder has 1,000 files | Fixed |
| fi3 | A filter misses rows of an Iceberg table whose imported Parquet has timestamps in milliseconds | Fixed |
| fi4 | An imported file's own column overrides its identity partition, and then no filter finds the row | Fixed |
| kn11 | In SeaweedFS's catalog, a column that another engine drops and adds again shows the dropped values, in files without field ids | Fixed |
| fi2 | A CSV export without a header loses leading spaces when it is read back, even with `delimiter` | Fixed |
| fi6 | A CSV file of one column without a header has no rows if all are null | Fixed |
| fi7 | A folder `k=007` gives 7 if another file holds a column `k` of numbers | Fixed |
| fi8 | A number that equals an export's word for null comes back as null | Fixed |
| tb6 | An earlier version gets a limit that its column was given later | Fixed |
| tb10 | `system.table_versions` counts too few rows after another tool rewrites a file that had deletes | Fixed |
| tb11 | `INSERT OVERWRITE` keeps the old rows of the partition NaN | Fixed |
| va1 | Arrays of arrays of unequal lengths are accepted, and their dimensions are then false | Fixed |
| va3 | A `LIKE` pattern that ends in its escape character matches, instead of failing | Fixed |
| va4 | `to_number` pads its result to the places of the format | Fixed |
| va2 | A fractional power just under a power of ten has one more digit than PostgreSQL's | Fixed |
| lk3 | After a coordinator's crash, a job reads an attached table with the columns of its last write, and not those that it pinned | Fixed |
| tb8 | One `UPDATE` is offered for resuming under two ids, and both commit | Fixed |
| ru3 | Partial aggregates take unchecked statistics as proof, so even a query without a filter gets a wrong sum | Fixed |
| op14 | After a takeover from 5eb2023, that coordinator answers without a write that its successor has acknowledged | Fixed |
| kn24 | A write that had failed shows after `recover` or a restore, if both stores went back to before its withdrawal (simulation, seed 3289) | Fixed |
| kn17 | Other engines may misread files that earlier versions wrote. Structs loaded with another table's field ids must be loaded again | Partly fixed. Left: files that an earlier build has rewritten already |
| kn25 | A version's date can be wrong if all clocks were, or another tool wrote it. Old changes of columns have no date. `FOR TIMESTAMP AS OF` then picks wrongly | An assumption: [two clocks are not wrong alike](one-clock.md). Left: old changes of columns |

## Security

| Id | What happens | State |
|---|---|---|
| ru1 | A repeated query goes on reading a registered table after `DROP LOCATION` | Fixed |
| kn27 | By default, whoever is on the path to a store or worker can read and alter rows, and passwords and tokens on 8080 and 8815 can be overheard | Fixed |
| se1 | Jobs that a new password has stopped run again and commit, if the coordinator crashes just after | Fixed |
| se2 | A marked secret is masked only up to its first `&`, and the rest is kept in the audit trail | Fixed |
| se3 | An `INSERT` job that has ended keeps a value in its error, and `WAIT FOR JOB` copies it to the audit trail | Fixed |
| kn28 | A secret in a plain string, a comment or a quoted name enters the history and the trail. The log has the text of every `INSERT` | Partly fixed. Left: names, and bare words in comments. `test_open_sharing.py` |
| tb4 | Erasure does not happen, with no warning, if another tool has lately expired a version | Fixed |
| kn29 | Erased rows stay in the cache of a worker that was away during a restart of the coordinator, or 65,536 deletions. Versions that expire by themselves may not erase deleted rows | Fixed |
| op12 | `up` opens all of the machine's files again after one start without its store's folder | Fixed |
| kn30 | A replaced coordinator that is cut off lets a dropped user, or an old password, list and cancel queries. For a second it runs queries, whose state and counts show in `system.queries` | Partly fixed. Left: listing and cancelling the user's own queries |
| kn31 | A query's time, `max_scanned_mib` and join order hint at a view's hidden rows. Shared results tell what others have asked. Errors tell whether a table exists | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn32 | Signing out does not revoke a token. A plain S3 client's requests can be replayed for 15 minutes. A stranger can use up a port's connections, or stop the coordinator by forwarding one store's address to another | Partly fixed. Left: the replay, floods, and an address that is forwarded during a start |

## Crashes, leaks and hangs

| Id | What happens | State |
|---|---|---|
| kn34 | The coordinator's memory grows with each commit, and with reads. Documented: 33 to 180 KB a commit. Seen: 1.4 MB with 20 text columns and 7 MB with 200, up to 4.4 GiB | Fixed |
| kn69 | Not on record before; it shares kn34's cause. After filters on many text columns of some hundred files, a small worker fails unrelated queries with 53200, and goes on doing so | Fixed |
| ru5 | One query for a third value of a column makes the coordinator hold 600 MiB outside every budget | Fixed |
| kn36 | Coordinators and stores have no ceiling on memory. After 32 abandoned steps the coordinator restarts itself, and fails everybody's queries | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| st1 | A write to very many partitions restarts the worker three times | Fixed |
| st2 | Rows with very many nulls restart the worker, and a sort, write or MERGE that should finish gets 53200 | Fixed |
| op11 | A drill's coordinator calls the live one, and stops it if the second store is away | Fixed |
| op5 | A file that a store's disk cannot read counts as an outage, and not as damage | Partly fixed. Left: an unreadable folder. A fix was undone. `test_open_disks.py` |
| op8 | No coordinator can start while a store is too full to catch up | Fixed |
| op9 | On a disk that is out of inodes, no table can be dropped and no coordinator starts | Fixed |
| op13 | The manual's upgrade for containers leaves a cluster of a7173281 unable to write | Fixed |
| ex3 | Workers that reach only the coordinator and each other hold a query up for some seconds for every task that they ran | Fixed |
| kn35 | In a soak the coordinator went from 165 to 204 threads. Never explained | Open |
| kn37 | A column of lists whose few huge values lie together restarts the worker, and with it other queries' attempts. So does a cancel during one pass over a huge value | Partly fixed. Left: the lists were not tried |
| kn38 | A task that has its worker killed by the kernel costs 33 to 100 restarts | Partly fixed by 4d536345. `test_open_restarts.py` |
| kn39 | A stalled node's file stays for ever if it comes an hour late, or after 256 writes and a new coordinator | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn40 | Files stay after a commit in doubt to another catalog, or a write there during which the coordinator stops (on our stores, together with them) | Open |
| kn41 | Without the right to list uploads, those of a killed worker stay. An upgrade that is given up leaves its copies | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn42 | Seen once, never explained: a worker ended without a word under the fuzzer | Open |
| kn43 | Seen once, never explained: two metadata files outlasted their dropped table. The causes of a leftover `COPY` file and a leftover upload were only inferred | Open |
| kn44 | Nothing looks for damage in copies that no query reads, and other tools get a copy's bytes unchecked | Partly fixed. Left: nothing looks for damage in the background |
| kn45 | `LIMIT`, `EXISTS` or `IN` does not end some correlated recursions round a cycle | Partly fixed. Left: over 1,000 outer rows, several readers, `LIMIT` by a key, and conditions on windows. `test_queries.py` |
| kn46 | Every commit waits for the second store. Every statement and login waits for the first. No coordinator starts or takes over without all stores | Open |
| kn47 | While the second store is away, reads and logins stop once most workers have restarted. `recover` does not help | Partly fixed. Left: it takes `recover`. `test_outages.py` |
| kn48 | If a second store goes before its neighbour has caught up, writes wait for both | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn49 | If the coordinator is lost with half of the workers, as with one of two machines, writes wait for an operator | Open, and [argued](waits-that-safety-needs.md) |
| kn50 | After the stores restart, one worker that is gone for good keeps the coordinator from starting until `recover` | Open, and [argued](waits-that-safety-needs.md) |
| kn51 | Beside endless tasks, a long task starts over again and again, and takes many times as long. Moved from KI to NH by e443337d | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn52 | A client waits two hours after the coordinator's machine loses power | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn53 | Before Linux 6.15, a vanished client that had stopped reading holds its query for 4 minutes. A cut of over 10 s can count as vanishing | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |
| kn54 | A user's slow readers hold up that user's other large results, or fail them with 53300 | Open, with no fix tried, and [argued](what-stays-of-sharing-and-waiting.md) |

## Other broken promises

| Id | What happens | State |
|---|---|---|
| pr1 | A coordinator that is on its way out deletes files that its interrupted queries had pinned, and `RESUME QUERY` gives XX001 | Fixed |
| pr2 | A write that SIGTERM or a handover interrupts can never be resumed, though its error says how | Fixed |
| pr3 | A successor writes `_SUCCESS` into an export's folder that no longer has the data | Fixed |
| ex2 | RESUME QUERY draws again the random values of the rows that the client had read | Fixed |
| ex4 | A query whose cancel was acknowledged just before a crash can be resumed | Fixed |
| tb7 | `ALTER COLUMN .. TYPE numeric` silently ends the sort order | Fixed |
| tb9 | A job that refreshes another user's materialized view forgets its versions | Fixed |
| tb12 | A prepared `RESUME QUERY` keeps its versions for as long as its connection lasts | Fixed |
| tb13 | A change of partitioning fails the appends that are under way | Fixed |
| tb14 | Setting `keep_versions` turns on the compaction of another tool's table | Fixed |
| lk6 | An `INSERT` into an attached table passes a limit that a concurrent `ALTER` has just set | Fixed |
| lk7 | A job fails, and does not start over, if its attached table was replaced during a failover | Fixed |
| lk8 | A table that Spark upgraded from format version 1 to 3 cannot be read, attached or registered | Fixed |
| lk11 | `CREATE TABLE ... WITH (sorted_by or partitioning)` is refused in an attached catalog, by an error whose hint offers both | Fixed |
| ru2 | A repeated query of a registered table fails with 42501, though its location is there | Fixed |
| ru4 | A query that is within `max_scanned_mib` fails with 54001 the second time that it is sent | Fixed |
| fi5 | Parquet files with and without a time zone can be queried together, but not loaded | Fixed |
| fi9 | A query gives up after 2 s on a catalog that throttles in the protocol's own way | Fixed |
| cl2 | `COMMIT` saves a transaction's writes though the query of its `WITH HOLD` cursor fails | Fixed |
| va5 | Comparing two stored decimals of different scales fails with an overflow | Fixed |
| kn55 | A row past a `LIMIT`, or one that a join drops, can fail the query | Partly fixed. Left: joins, keys, partitioned windows and large inputs. `test_queries.py` |
| kn57 | The upgrade fails some views, and the `REFRESH` of some materialized views. Old and new exports of UUIDs cannot share a folder | Fixed |
| kn58 | Needless refusals: a correlated `WITH` read twice, `ALL TABLES IN SCHEMA` when attached, a `void` partition field, a renamed column's old name. A filter does not shorten an inferred listing | Partly fixed. Left: some correlated `WITH` queries, and the listing |
| kn59 | A statement fails after 4 s if another party's bucket is away during a view's check or a long footer, or has not answered this coordinator yet, as after a failover. A spool that takes 15 s on every store fails a query. A pause counts against a request that was already failing | Fixed |
| kn60 | After a coordinator's clock was ahead, Spark cannot expire versions, and times are refused. A clock that jumps expires tokens | An assumption: [two clocks are not wrong alike](one-clock.md) |
| kn61 | Statements fail with 57P01 when one of several stores returns old or empty. If the first loses its disk after a withdrawal, only a restore starts the cluster. A result whose client has rows can fail with XX001. Workers' copies are not synced | Open |
| kn62 | A cancel can overtake its statement, comes after buffered rows, and waits for a paused node. An administrator cannot cancel for others while the first store is away. A cancelled write can be resumed if the workers that recorded that are lost with the coordinator. Leases trust clocks across a suspend | Partly fixed. Left: all but the cancelled read that could be resumed |
| kn63 | The judge excuses a Flight statement that fails with 28P01 in a handover to a clock that is a day ahead | Fixed |
| kn64 | A standby had to write after "up to half" of the workers died with the coordinator, and now "under half". The check of promises mends the workers' fault after 10 s if a successor waits | `tests/test_needed_waits.py` demands the wait |
| kn65 | Tests that a lost worker is given up were replaced by tests of `recover`. Tests of a store's outage now log in beforehand | `tests/test_needed_waits.py` demands the wait |
| kn66 | The commit simulation excuses a failed write that shows after `recover` | Fixed |
| kn67 | 15 of the scheduler's pinned seeds went, for scripts. The bound of 10 s on output outside the store went | Fixed |
| kn68 | The judge allows any error without a SQLSTATE near a coordinator's death, stops the 60 s for any fault of a store or coordinator, and judges no coordinator's memory. CI leaves out `promises handover`, and the comparison of the grammar with PostgreSQL is `#[ignore]` | Partly fixed. Left: errors of `crossdock load` beside an old disk, and a commit that is undecided 2 s after a takeover |
| t1c | Describing the portal of a `SUBMIT JOB` submits the job | Fixed |
| t1d | A string of statements that fails leaves its job running | Fixed |
| t1e | The console commits writes that follow a query which would have failed after its first 1,000 rows | Fixed |
| t3c | `up` creates a new cluster if the folders of its store and coordinator are both away, and then refuses the real store | Fixed |
| t3d | `up` refuses the `--restore-revision` that its own hint names | Fixed |

## Found since ff99bbb2

Worst first.

| Id | What happens | State |
|---|---|---|
| op15 | A commit is acknowledged without its files, if both stores lose them while the first restarts during a withdrawal | Fixed |
| t8c | `DROP` takes another engine's write to a branch that the transaction had copied | Fixed |
| t4a | Loaded rows became unreadable once their version expired after a rename (a regression) | Fixed |
| t7a | An old disk was served, since its witness was taken for a drill's; and a restore after a move hung (regressions) | Fixed |
| t4c | 0.25 is stored as 0.3 in a column that PyIceberg added | Fixed |
| t4e | `DROP` takes another engine's write if the copy named the present version | Fixed |
| t5a | After a crash, an `INSERT` job fills an attached table's new column with a dropped one's values | Fixed |
| up1 | After an upgrade from 5eb2023, the columns of JSON files change places | Fixed |
| t4d | A quoted first row of a CSV file is dropped (a regression) | Fixed |
| t4b | An imported file's renamed column reads null once its old name is used again | Fixed |
| t4g | `REPEATABLE READ` misses a deletion under a folder that was seen from above | Fixed |
| t4i | Given digits beside a quotient are lost through `round`, `trunc` and `generate_series` | Fixed |
| t2c | Rewrites, `INSERT OVERWRITE` and `ALTER` mistreat another tool's padded `char(n)` (with t2d and t2g) | Fixed |
| t6e | `jsonb` that another tool wrote inside an array does not equal the same document | Fixed |
| t5e | A home of `up` that is restored in place runs its export job again | Fixed |
| t6a | After a crash the trail showed uncommitted writes as done, and lacked some events. Exports lost their destination, and some errors kept values | Fixed |
| t7d | A store that started on an unfinished copy later calls the sound file damaged (a regression) | Partly fixed. Left: a copy with a flipped bit, which is [an assumption](../docs/promises.md#assumptions) |
| t7f | Earlier builds' views and external tables over CSV of words do not open (a regression) | Fixed |
| up0 | An external table of JSON can be read only whole | Fixed |
| up2 | The upgrade leaves views of wide tables unreadable | Fixed |
| up3 | A takeover from a running a7173281 stops the cluster | Fixed |
| up4 | External tables of 5eb2023 over nanoseconds, durations or UUIDs fail | Fixed |
| up5 | Views fail just after an upgrade | Fixed |
| up6 | `rollback_to_version` is refused after a harmless change of type (a regression) | Fixed |
| ex5 | A split among workers fails a query | Fixed |
| ex6 | Results in parts stall when threads share a connection | Fixed |
| ex7 | Throttled S3 fails a statement after 2 minutes | Fixed |
| t2a | Queries and writes lose their vended keys (with t2b and t2f) | Fixed |
| t2e | A table whose data lies in another bucket cannot be changed | Fixed |
| t4f | An export of text with capitalized names is refused when it is read (a regression) | Fixed |
| t5b | A statement that reads the catalog's views cannot go on after an unrelated `CREATE TABLE` (a regression) | Fixed |
| t5c | A temporary table made every commit buffer its held cursors (a regression) | Fixed |
| t5d | After a crash on S3, a job succeeds 15 s before its `_SUCCESS` exists | Fixed |
| op16 | A deposed coordinator's files stayed, its successor's writes waited for it after its exit, and a withdrawn commit lost to later ones | Fixed |
| ru6 | Now and then `max_scanned_mib` fails a query that needs far less | Fixed |

## Found since b27f5502

Worst first.

| Id | What happens | State |
|---|---|---|
| h1e | With `keep_versions = 2`, `expire_versions(t, 2)` destroys the version before a `DELETE` | Fixed |
| f2a | CSV without a header loses a first row that holds `Valid` (a regression) | Fixed |
| h1b | An earlier, open `REFRESH` commits over a later one, and a deleted row returns | Fixed |
| h1h | With `pg_temp` first in the search path, a job that creates a table succeeds and leaves none | Fixed |
| h2b | Of two delimiters that fit, one is chosen in silence | Fixed |
| h2c | A load merges the folders `k=3.10` and `k=3.1` | Fixed |
| h2d | Times outside the day and Spark's intervals are misread, and folders' names that are not UTF-8 merge (with h2e and h2f) | Fixed |
| f3c | After `DROP COLUMN` of an attached table whose files lack field ids, an earlier version reads that column as null | Fixed |
| f2c | A duration that PyArrow adds to a file of Spark's reads as a number, and an integer can be refused (a regression of h2e's fix) | Fixed |
| f2f | `REPEATABLE READ` misses a folder that vanishes, if the earlier read named its file in full | Fixed |
| h2h | After the sample, the JSON key `E` is read as the column `e` | Fixed |
| h2j | A crash during a local export leaves a file that other programs read | Fixed |
| h1c | A long export or another table's open write delays erasure without a word | Fixed |
| h1d | A job that crashes while committing leaves a manifest with an erased value | Fixed |
| h3d | After a restore into a bucket, tables that were made after the backup keep their files | Open, `test_open_restores.py`. For a restored table, `expire_versions` names the later writes |
| f3e | One `"` in a comment inverts the masking of quoted names in the trail | Fixed |
| h3a | One store's dead disk stops the cluster (a regression) | Fixed |
| h3b | After a restore on the former standby, the second coordinator stops both (a regression) | Fixed |
| h1i | On S3, an export in flight makes a takeover last 33 s (a regression) | Fixed |
| h1a | Maintenance runs under an administrator's limits, and can deadlock | Fixed |
| h3c | A read-only third store holds writes up for minutes | Fixed |
| h3e | On a full single store, `system.audit` cannot be read | Fixed |
| h3f | One short copy of an audit file fails `system.audit` | Fixed |
| f2d | A view of a3f88f76 over CSV that two delimiters fit fails after the upgrade (a regression of h2b's fix) | Fixed for the upgrade. Our own export of a value with a bar without a header needs `delimiter` |
| f2e | Flight refuses a product beside a quotient with 22003 (a regression of kn8's fix) | Fixed |
| h1f | Jobs ignore `result_cache = off` | Fixed |
| h1g | Erasure fails in `BEGIN READ WRITE` if the session defaults to read-only | Fixed |
| h2g | `varchar(n)`, `char(n)` and `timestamp(p)` that are declared for files are ignored | Fixed |
| h2i | Exporting one new file fails some concurrent reads of its local folder with XX001 | Fixed |

## Found since dbe78dcf

Worst first.

| Id | What happens | State |
|---|---|---|
| j1f | A row that cannot be stored fails a later statement, and takes the transaction's other rows with it | Fixed |
| j2a | A table that is rebuilt from its own version loses a later row | Fixed |
| k8a | The same if `DELETE ... WHERE true` comes first | Fixed |
| j3b | `--restore-revision` that is left in place gives up later writes (a regression) | Fixed |
| j2k | `COPY` takes a last CSV row for its end marker | Fixed |
| k1a | A worker's wrong clock made `DELETE` take fresh rows (with k1e) | Gone: the change was undone |
| k4f | One failed listing made an expiry delete a live write | Gone: the change was undone |
| k3a | `CASCADE` dropped views that should stay (with k3c and k3h) | Gone: the change was undone |
| k3b | An expiry after `BEGIN` took the version that was current at its call | Gone: the change was undone |
| j1b | A resumed `REFRESH` commits over a later one | Fixed |
| j1c | Undoing a rollback does not conflict with an open `MERGE` | Fixed |
| k1c | Flight sends a tiny sum of products as 0 | Fixed |
| j2j | Flight ignores Arrow's extension types (with k1d) | Fixed |
| j2m | `*` drops a column that only an unsampled file has | Fixed |
| k2g | The same under `* EXCLUDE` and `* REPLACE`, and in a view of CSV or Parquet with `DISTINCT *` | Fixed |
| j2o | Two folders' names become one value (with k2m) | Fixed |
| j3j | A damaged copy is served while the sound one's checksums are late | Fixed |
| k1b | A dropped member's values return (a regression) | Fixed |
| k2a | Files were misread or refused after the fixes of h2g, h2h and f2d (regressions, with k2b, k2d to k2f, k2j and k2l) | Fixed |
| k2c | A pattern with two slashes misses files | Fixed |
| k2h | An export of many nulls gains a row | Fixed. |
| k2i | Lengths inside structs are ignored | Fixed for new tables |
| j1a | Erasure fails with another search path (a regression) | Fixed |
| j2c | A new attached table inherits a dropped one's grants | Fixed |
| j2d | An attached `DROP` outlasts its right, a cancel or a timeout (with j2e) | Fixed |
| k5b | A rename that ended in doubt undoes a later `REVOKE` (a regression) | Fixed |
| k5e | `REVOKE ... ON ALL TABLES` misses a table that is being renamed | Fixed |
| k1f | A failed job's quoted names stay in the trail | Fixed. A statement that waited for its table still leaves them in the log, `test_logged_names.py` |
| k4a | Loads and calls are missing from the trail once the coordinator's folder is lost | Fixed |
| k5d | A table comes back after an acknowledged `DROP` (a regression) | Fixed |
| k5f | Some drops and rebuilds fail needlessly, and a client can preset a column's type (regressions, with k5g to k5i) | Fixed |
| j2h | `DROP TABLE IF EXISTS` succeeds, and the table stays (regressions, with j2i) | Fixed |
| j3c | `recover` does nothing while clients repeat writes (a regression) | Fixed |
| j3g | An upgrade from a7173281 on a bucket waits for replaced workers (a regression) | Fixed |
| j3e | `--require-tls` on one store hangs writes | Fixed |
| j1e | Long partition values restart a worker | Fixed |
| j2f | Refused vended keys fail a query at once | Fixed |
| j2g | `ALTER` fails in an attached Crossdock | Fixed |
| j2l | Vended settings of encryption are ignored | Fixed |
| j2n | On S3, an attached write cannot be resumed | Partly fixed. Left: a table that has changed or is being created. `test_open_attached.py` |
| j1g | A partition column's old name cannot be used again (with k6f) | Fixed, but for attached tables |
| k4c | Jobs and `ALTER` failed or wrote needlessly (regressions, with k4d, k6d, k6e and k6g) | Fixed |
| k3f | A `REFRESH` that widens a column breaks temporary views, and those made meanwhile (a regression of kn57's fix) | Fixed |
| k3g | Another tool cannot roll back or delete beside a value that passes its column's limit (a regression) | Fixed, but for removing only a delete file |
| k8c | `GRANT` on all attached tables waits while others keep renaming them (a regression of k5e's fix) | Fixed |
| k8d | `COMMIT` fails after such a `GRANT` and a `DROP` there, and the drop stays | Fixed |
| j3f | A restore on new machines leaves later checkpoints | Open, `test_bucket_restores.py`. [A fix was undone](bugs/restore-leaves-later-checkpoints.md) |
| j3k | `/ready` is true though both copies of a file are missing | Open, `test_open_readiness.py` |
| ci1 | Seen once: a job lost its two finished tasks in the first of two failovers. Its answer was right | A cause is fixed by a4cf0b3c |

## Found since 8ec91400

| Id | What happens | State |
|---|---|---|
| m1e | `rollback_to_version` ignores `FOR UPDATE` and `REPEATABLE READ` (with m1g and n1d) | Fixed |
| m1f | A view's `FOR TIMESTAMP AS OF` moves | Fixed |
| m1h | Two more rebuilds from a version lose a write | Fixed |
| m2a | Pending grants and repeated renames lose or misplace rights (with m2b and m2d) | Fixed |
| m2c | A late rename of a drop hides the next table | Fixed |
| m2e | Doubled slashes, a delimiter with a space, and UUIDs in lists (with m2f to m2h) | Fixed |
| m2i | A folder `y=unknown` under `y int` fails every query | Open, with an expected failure |
| m3d | SIGTERM of a lone coordinator gives writers no SQLSTATE | Open |
| n1a | The undo of k8b lost confirmed deletes | Gone: the change was undone |
| n1e | A `DROP` that was never sent blocks its name for an hour | Fixed |
| n3a | A failed job with a quoted name loses its message (a regression of 5f1f2548) | Open. The fix stays, since the name leaked |
| n3c | The trail keeps quoted names of a failed `CREATE VIEW` | Open |
| tl2 | Once a copy has been restored in place, a worker of the original that remembers more joins it instead of stopping it, and is then lost to the original. `Lineage::includes` excuses every timeline's lower revisions | Open, `test_open_copies.py` |
| tl3 | A copy of a home of `up` keeps its timeline, and fails an export that the original has under way with 58030. So would a clone with the same addresses | Open, `test_open_copies.py` |

Fixes were written for m1j, m3a, m3b, m3d to m3f, m3h to m3j, k6a, k7c, j3f, j3k and op5. They were not merged, since no time was left to test them together.

## No fix is asked for

| Id | What happens | State |
|---|---|---|
| kn33 | By default every reader may read a new location or attached catalog. After the upgrade, its writers may also update, delete and alter | Open |

## Also open

- r10 is the listing of kn58. r12, r15, r16 and r21 are fixed.
- What is left of kn34 and kn69: only the catalog's caches are tested against the allocator's count, and a worker that is short of memory does not give up footers.

## Unexplained sightings

- kn35, kn42 and kn43 above.
- An hour of `benchmarks/soak.py` at 52534fdc, with 60 clients, 13,000 small writes and 723 kills, failed: the coordinator went from 452 MiB in the middle third to 520 in the last.
  Every answer was exact, and threads, descriptors, disk and the other nodes stayed level. 0acee8cb fixes one cause, and no full hour has been run since. A soak of 40 minutes at 92426364 failed only because the coordinator's µs grew from 7,573 to 9,665.
- Two checks of promises at 8ec91400 were BROKEN: seed 9164704 (D58) and 9164705 (57P01 after a swapped disk). Only their logs suggest that the checker is at fault.
- The mix's p99 was 1.27 s in one round. A check of repeated pages saw 20 under load, where 15 are allowed.
- Workers that are all silent are given up after 12 s, where the promise says 5.
- Seen once under load: in `test_a_standby_serves_reads_after_…[2-a worker returns]` the standby took no write for 60 s. 64 more runs passed. Two clusters may have drawn the same addresses, which the harness now prevents.
- Seen once: a `TRUNCATE` that `ROLLBACK TO` had undone still caused 40001.
- Seen once, in a check of promises on S3 (seed 1090104): a cancel took 9 s to pass a draining coordinator, which breaks D56.
- Seen once each: a dbt snapshot with a quotient gains a false row, and a false warning of equality deletes.
- Seen once: `test_exports.py::test_the_patterns_of_one_query_agree_about_a_file_that_another_program_changes[moved]` failed. Its output was not kept, and 40 more runs passed.
- Seen once each: a first `up` failed beside other `up`s, and `up --workers 1` served an old store though other workers' folders were kept.
- In runs of the check of promises: a client died once. In three runs a paused node exited, just as the shell that had started them ended.

## Open, with no expected failure

m1j, m3a to m3f, m3h to m3j, n2a to n2d, and n3a to n3d.
What is left of kn68, and parts of kn20. k7f, kn25, kn35, kn36, kn42 to kn44, kn52 and kn53.

## Fixes that no outside test has tried

The fixes of ci1, m3g, m1k, n1a, n1d and n1e.
tb5, tb11, kn69, op12, lk9, ru3, ru5, ex3, ex5 to ex7, t2a, t2e, op15, and those of t4a to t7f. k1b, k1d, k1f, k2k, k4a to k4d, k5b, k5d, k5g to k5i, k6a to k6c, and k6e.

## Tests that a checker found weaker

- The test of k8c commits no `REVOKE`. Unchecked: the check of promises does not count `crossdock-oom-kills` as a spill file, and copies its record by pickling.
- `test_one_damaged_byte_on_a_worker_does_not_stop_the_cluster` now damages the checksum, and not the checkpoint.
- `steps_two_and_three` in `test_bucket_restores.py` repeats step 3 freely, and t3a's case of a backup beside a standby went with the manual's old steps.
- The test of an earlier build's lease counts the time of starting.
- `a_tiny_share_changes_nothing` gives `array_agg` lists of one length, `saving_lets_an_output_pass_through_workers_…` waits up to 60 s for its bytes to be freed.
- The equality case of `test_erasure_leaves_no_bound_partition_or_key_in_any_file` needs `trust_statistics`: without it a key outlasts `OPTIMIZE ... WHERE`, with a warning.
  The test of skipping by `numeric`, and `scan_of` in `datafile`, trust statistics too.
- `test_values_past_limits.py` no longer covers our own tables. Two tests of tokens have a store confirm the clock's jump. In the check of the promises, a replacement lasts until the old coordinator stands by.
- The judge has two narrow excuses that dbe78dcf lacked, which a checker found justified. The expected failure of ci1 would also hide a job that always starts over in two failovers.
- Unchecked: the cases of st1 and st2 lost their controls, and `test_a_change_that_is_refused_after_its_withdrawal_may_have_been_saved` has another fault.

## Untried leads

- t7d has no safe automatic fix, but a command could take the checksums again.
- The commit simulation does not model a standby that remembers more than a restore gave up.
- A running `INSERT` job may delay the erasure of its own table.
- Without `trust_statistics`, the coordinator holds up to eight whole delete files for each manifest, and does not count them.
- A store's failure while gathered rows are written surfaces at `RELEASE` or `SAVEPOINT`.
- A plain attached `DROP` now renames the table first, which is untried on Glue, Hive and Nessie.
- A failed rename's record may race a second such rename, and wipe the rights that were moved.
- JDBC, S3 and full disks under 300 queries. A handover during a result in parts. Adoption on 60 workers.
- The tests' shared cluster, and those that tests harm, run with reuse off, which is not the default.
- In docs/security.md: D76.
- A commit that has landed waits 2 minutes for its witness, and cannot be cancelled.
- Jobs past the limit of 1,000 queries may fail for good.
- An administrator's totals count a failed query whose epoch was never confirmed.
- `FENCING_TIMEOUT` and `MARK_TIMEOUT` ignore throttling.
- The last digit of 2 in 4,000 powers differs from PostgreSQL 17's.
- A headerless export whose first value is `sep=;` loses that row. Delta's deletion vectors in a subfolder are missed under `**/*.parquet`.
- `ALTER TABLE` takes no struct or map type. A job that waits for a full queue may starve.
- Under `REPEATABLE READ`, `FOR VERSION AS OF 'main'` misses the transaction's own rollback. A restore over a store's folder leaves files that erasure misses.
