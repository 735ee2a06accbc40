# Open bugs

Every bug on record at a3f88f76 or found since, worst first. Tests are in `tests/known_issues`. An open id that names no test has either an older
expected failure there, or none yet. The fixes below have had about ten minutes from a tester who did not write them.

## Lost data

| Id | What happens | State |
|---|---|---|
| t1a | `crossdock job submit --id` runs the statements before the last outside the job, at every repeat, which can empty a table | Open, `test_open_jobs.py` |
| t1b | `SET LOCAL` before a job is ignored, so the job changes another table | Open, `test_open_jobs.py` |
| t3a | With a standby running, the manual's restore of a bucket loses a dropped table's files as they are copied back | Open, `test_open_restores.py` |
| ex1 | After a failover, a job or a resumed query mixes a swapped-in table with old versions of the others, and a job's DELETE empties the new table | Partly fixed |
| tb2 | A job or resumed query that goes on after a swap by renaming reads a state that never existed | Partly fixed |
| tb1 | `ALTER COLUMN .. TYPE numeric` turns another tool's overlapping append, and every branch, into nulls | Fixed |
| lk1 | An `INSERT` into an attached table loses a column's values if `ALTER COLUMN .. TYPE numeric` commits meanwhile | Fixed |
| lk2 | `ALTER COLUMN .. TYPE numeric` turns the column to NULL in every other branch of the table | Fixed |
| tb3 | `rollback_to_version` empties a column that was rewritten and renamed | Fixed |
| op1 | A drill or a restore runs a job again that has already committed outside the cluster | Open, `test_open_operations.py` |
| op3 | The audit trail's cleaner deletes another program's files under `history/` | Open, `test_open_operations.py` |
| kn4 | A table made from Parquet rounds later writes to the file's scale, which pyarrow only inferred: 0.25 is acknowledged and stored as 0.3. Also after our own export and reload | Open, `test_open_known.py` |
| kn5 | A `numeric` column that 5eb2023 made from a query rounds: 19.99 becomes 20 | Open |
| kn8 | Stored values are rounded to 16 places without a word: `SET v = v * v`, any quotient, and the exact `x` in `coalesce(x, a / b)` or a `UNION`. A sum of tiny quotients becomes 0. `DELETE ... WHERE ratio <> a / b` then deletes rows that PostgreSQL keeps | Open, `test_open_known.py` |
| lk10 | `DROP TABLE ... RESTRICT` drops an attached table that a view reads | Fixed |
| tb5 | Each tag on an old version makes one of the newest `keep_versions` expire | Fixed |
| cl1 | `COPY FROM` drops a carriage return that ends a row's last value, where PostgreSQL refuses the data | Fixed |
| op6 | A store that restarts without some of its files is called whole, so replacing the next disk loses them | Open, `test_open_operations.py` |
| op2 | Another URL for a bucket that is not the first store is accepted, and the sweeper then deletes committed files | Open, `test_open_operations.py` |
| kn6 | Another engine's write just before `DROP` or `RENAME` of an attached table goes with the table, even if the transaction copied it first (dbt's swap) | Open |
| kn9 | A crash loses the audit trail's last 5 s and the statements in flight. A stop waits only 2 s for it, and an outage drops what passes 64 MiB | Open |
| kn3 | On a single store, commits are acknowledged with no witness while no worker is connected. If the disk then goes back and the coordinator's folder is lost, they are gone for good, unnoticed, with all workers present | Open, `test_open_known.py` |
| kn1 | A bucket that is put back is served at once by a coordinator without its old folder, though a worker that remembers more is merely late. The README recommends S3 for production | Open, `test_open_known.py` |
| kn2 | An old single disk is served, and takes writes, if the only worker that remembers more joined after the disk was taken | Open, `test_open_known.py` |
| op7 | `--restore-revision` that was left in place gives up later writes that listed workers remember | Open, `test_open_operations.py` |
| kn7 | On a bucket, a commit does not check that its files exist. If the bucket went back during the write, the commit is acknowledged and the table gives XX001 from then on | Open, `test_open_known.py` |
| op4 | Catching up writes a damaged copy over the sound one if it is longer | Open, `test_open_operations.py` |
| lk5 | A delayed first try of an `ALTER` lands a second time, and undoes a later one that was acknowledged | Fixed |

## Wrong answers

| Id | What happens | State |
|---|---|---|
| t3e | Whole powers, `width_bucket` of floats and newer literals such as `1_000` differ from PostgreSQL 17's | Open, `test_open_restores.py` |
| lk9 | A filter on a `char(n)` partition column finds no rows once the folder has 1,000 files | Fixed |
| fi3 | A filter misses rows of an Iceberg table whose imported Parquet has timestamps in milliseconds | Fixed |
| fi4 | An imported file's own column overrides its identity partition, and then no filter finds the row | Open, `test_open_files.py` |
| kn11 | In SeaweedFS's catalog, a column that another engine drops and adds again shows the dropped values, in files without field ids | Open, `test_open_known.py` |
| kn23 | A table format's log above the location, or above what its keys may list, is not seen, so deleted rows are read | Open, `test_open_known.py` |
| fi1 | A CSV export of one column loses rows when it is read back, if values hold bars or semicolons | Partly fixed |
| fi2 | A CSV export without a header loses leading spaces when it is read back, even with `delimiter` | Partly fixed |
| fi6 | A CSV file of one column without a header has no rows if all are null | Open, `test_open_files.py` |
| fi7 | A folder `k=007` gives 7 if another file holds a column `k` of numbers | Open, `test_open_files.py` |
| fi8 | A number that equals an export's word for null comes back as null | Open, `test_open_files.py` |
| kn22 | A CSV file of only words loses its first row as a header. Versions that look like prices lose their spelling | Open, `test_open_known.py` |
| tb6 | An earlier version gets a limit that its column was given later | Fixed |
| tb10 | `system.table_versions` counts too few rows after another tool rewrites a file that had deletes | Open, `test_open_tables.py` |
| tb11 | `INSERT OVERWRITE` keeps the old rows of the partition NaN | Open, `test_open_tables.py` |
| kn13 | `REPEATABLE READ` that first reads a folder or an attached table in a later statement misses a deletion, a rename or the end of a long upload | Open |
| kn18 | A question about functions that cannot be planned gets no rows. `pg_depend` and `pg_rewrite` are empty, `relpages` is 0, and an attached table that is not loaded shows 0 for `reltuples` and `relnatts` | Open |
| va1 | Arrays of arrays of unequal lengths are accepted, and their dimensions are then false | Open, `test_open_values.py` |
| va3 | A `LIKE` pattern that ends in its escape character matches, instead of failing | Open, `test_open_values.py` |
| va4 | `to_number` pads its result to the places of the format | Open, `test_open_values.py` |
| va2 | A fractional power just under a power of ten has one more digit than PostgreSQL's | Open, `test_open_values.py` |
| lk3 | After a coordinator's crash, a job reads an attached table with the columns of its last write, and not those that it pinned | Open, `test_open_connectors.py` |
| lk4 | A job's export is done twice if the coordinator dies as it ends | Open, `test_open_connectors.py` |
| tb8 | One `UPDATE` is offered for resuming under two ids, and both commit | Open, `test_open_tables.py` |
| ru3 | Partial aggregates take unchecked statistics as proof, so even a query without a filter gets a wrong sum | Partly fixed |
| kn15 | Damage in another program's file without checksums gives a wrong answer. Its sound second copy is not read, and never repairs it | Open, `test_open_known.py` |
| op14 | After a takeover from 5eb2023, that coordinator answers without a write that its successor has acknowledged | Open |
| kn24 | A write that had failed shows after `recover` or a restore, if both stores went back to before its withdrawal (simulation, seed 3289) | Open |
| kn14 | False statistics in another program's Parquet or manifests make a filter miss rows | Open |
| kn16 | Views and defaults of 5eb2023 read a time in the reader's zone. Its scripts over Spark's timestamps change meaning | Open |
| kn17 | Other engines may misread files that earlier versions wrote. Structs loaded with another table's field ids must be loaded again | Open |
| kn19 | By default Flight rounds quotients to 16 places, and sends over 292 years of hours as days. Flight's JDBC driver cuts fractions and shifts timestamps. ADBC repeats old parameters | Open |
| kn20 | Listed differences from PostgreSQL: `sum(real)`, `round` of an integer, `smallint` does not overflow, byte order of strings, zones before 1970, `clock_timestamp()` stands still, ill-typed statements are answered, keys are not enforced. Not listed: a filter above `DISTINCT` or a window that tells `1.0` from `1.00` | Open |
| kn25 | A version's date can be wrong if all clocks were, or another tool wrote it. Old changes of columns have no date. `FOR TIMESTAMP AS OF` then picks wrongly | Open |

## Security

| Id | What happens | State |
|---|---|---|
| ru1 | A repeated query goes on reading a registered table after `DROP LOCATION` | Fixed |
| kn27 | By default, whoever is on the path to a store or worker can read and alter rows, and passwords and tokens on 8080 and 8815 can be overheard | Open |
| se1 | Jobs that a new password has stopped run again and commit, if the coordinator crashes just after | Open, `test_open_access.py` |
| se2 | A marked secret is masked only up to its first `&`, and the rest is kept in the audit trail | Open, `test_open_access.py` |
| se3 | An `INSERT` job that has ended keeps a value in its error, and `WAIT FOR JOB` copies it to the audit trail | Open, `test_open_access.py` |
| kn28 | A secret in a plain string, a comment or a quoted name enters the history and the trail. The log has the text of every `INSERT` | Open |
| tb4 | Erasure does not happen, with no warning, if another tool has lately expired a version | Open, `test_open_tables.py` |
| kn29 | Erased rows stay in the cache of a worker that was away during a restart of the coordinator, or 65,536 deletions. Versions that expire by themselves may not erase deleted rows | Open, `test_open_known.py` |
| op12 | `up` opens all of the machine's files again after one start without its store's folder | Fixed |
| kn30 | A replaced coordinator that is cut off lets a dropped user, or an old password, list and cancel queries. For a second it runs queries, whose state and counts show in `system.queries` | Open |
| kn31 | A query's time, `max_scanned_mib` and join order hint at a view's hidden rows. Shared results tell what others have asked. Errors tell whether a table exists | Open |
| kn32 | Signing out does not revoke a token. A plain S3 client's requests can be replayed for 15 minutes. A stranger can use up a port's connections, or stop the coordinator by forwarding one store's address to another | Open |

## Crashes, leaks and hangs

| Id | What happens | State |
|---|---|---|
| kn34 | The coordinator's memory grows with each commit, and with reads. Documented: 33 to 180 KB a commit. Seen: 1.4 MB with 20 text columns and 7 MB with 200, up to 4.4 GiB | Fixed |
| kn69 | Not on record before; it shares kn34's cause. After filters on many text columns of some hundred files, a small worker fails unrelated queries with 53200, and goes on doing so | Fixed |
| ru5 | One query for a third value of a column makes the coordinator hold 600 MiB outside every budget | Open, `test_open_reuse.py` |
| kn36 | Coordinators and stores have no ceiling on memory. After 32 abandoned steps the coordinator restarts itself, and fails everybody's queries | Open |
| st1 | A write to very many partitions restarts the worker three times | Open, `test_open_stress.py` |
| st2 | Rows with very many nulls restart the worker, and a sort, write or MERGE that should finish gets 53200 | Open, `test_open_stress.py` |
| op10 | One worker with a damaged or stray `cluster-id` stops the coordinator, and keeps it stopped | Open, `test_open_operations.py` |
| op11 | A drill's coordinator calls the live one, and stops it if the second store is away | Open, `test_open_operations.py` |
| op5 | A file that a store's disk cannot read counts as an outage, and not as damage | Open, `test_open_operations.py` |
| op8 | No coordinator can start while a store is too full to catch up | Open, `test_open_operations.py` |
| op9 | On a disk that is out of inodes, no table can be dropped and no coordinator starts | Open, `test_open_operations.py` |
| op13 | The manual's upgrade for containers leaves a cluster of a7173281 unable to write | Open |
| ex3 | Workers that reach only the coordinator and each other hold a query up for some seconds for every task that they ran | Open, `test_open_exchange.py` |
| kn35 | In a soak the coordinator went from 165 to 204 threads. Never explained | Open |
| kn37 | A column of lists whose few huge values lie together restarts the worker, and with it other queries' attempts. So does a cancel during one pass over a huge value | Open |
| kn38 | A task that has its worker killed by the kernel costs 33 to 100 restarts | Open |
| kn39 | A stalled node's file stays for ever if it comes an hour late, or after 256 writes and a new coordinator | Open |
| kn40 | Files stay after a commit in doubt to another catalog, or a write there during which the coordinator stops (on our stores, together with them) | Open |
| kn41 | Without the right to list uploads, those of a killed worker stay. An upgrade that is given up leaves its copies | Open |
| kn42 | Seen once, never explained: a worker ended without a word under the fuzzer | Open |
| kn43 | Seen once, never explained: two metadata files outlasted their dropped table. The causes of a leftover `COPY` file and a leftover upload were only inferred | Open |
| kn44 | Nothing looks for damage in copies that no query reads, and other tools get a copy's bytes unchecked | Open |
| kn45 | `LIMIT`, `EXISTS` or `IN` does not end some correlated recursions round a cycle | Open |
| kn46 | Every commit waits for the second store. Every statement and login waits for the first. No coordinator starts or takes over without all stores | Open |
| kn47 | While the second store is away, reads and logins stop once most workers have restarted. `recover` does not help | Open |
| kn48 | If a second store goes before its neighbour has caught up, writes wait for both | Open |
| kn49 | If the coordinator is lost with half of the workers, as with one of two machines, writes wait for an operator | Open |
| kn50 | After the stores restart, one worker that is gone for good keeps the coordinator from starting until `recover` | Open |
| kn51 | Beside endless tasks, a long task starts over again and again, and takes many times as long. Moved from KI to NH by e443337d | Open |
| kn52 | A client waits two hours after the coordinator's machine loses power | Open |
| kn53 | Before Linux 6.15, a vanished client that had stopped reading holds its query for 4 minutes. A cut of over 10 s can count as vanishing | Open |
| kn54 | A user's slow readers hold up that user's other large results, or fail them with 53300 | Open |

## Other broken promises

| Id | What happens | State |
|---|---|---|
| pr1 | A coordinator that is on its way out deletes files that its interrupted queries had pinned, and `RESUME QUERY` gives XX001 | Open, `test_open_recorded.py` |
| pr2 | A write that SIGTERM or a handover interrupts can never be resumed, though its error says how | Open, `test_open_recorded.py` |
| pr3 | A successor writes `_SUCCESS` into an export's folder that no longer has the data | Open, `test_open_recorded.py` |
| ex2 | RESUME QUERY draws again the random values of the rows that the client had read | Open, `test_open_exchange.py` |
| ex4 | A query whose cancel was acknowledged just before a crash can be resumed | Open, `test_open_exchange.py` |
| tb7 | `ALTER COLUMN .. TYPE numeric` silently ends the sort order | Fixed |
| tb9 | A job that refreshes another user's materialized view forgets its versions | Open, `test_open_tables.py` |
| tb12 | A prepared `RESUME QUERY` keeps its versions for as long as its connection lasts | Open, `test_open_tables.py` |
| tb13 | A change of partitioning fails the appends that are under way | Fixed |
| tb14 | Setting `keep_versions` turns on the compaction of another tool's table | Open, `test_open_tables.py` |
| lk6 | An `INSERT` into an attached table passes a limit that a concurrent `ALTER` has just set | Fixed |
| lk7 | A job fails, and does not start over, if its attached table was replaced during a failover | Open, `test_open_connectors.py` |
| lk8 | A table that Spark upgraded from format version 1 to 3 cannot be read, attached or registered | Fixed |
| lk11 | `CREATE TABLE ... WITH (sorted_by or partitioning)` is refused in an attached catalog, by an error whose hint offers both | Fixed |
| ru2 | A repeated query of a registered table fails with 42501, though its location is there | Fixed |
| ru4 | A query that is within `max_scanned_mib` fails with 54001 the second time that it is sent | Open, `test_open_reuse.py` |
| fi5 | Parquet files with and without a time zone can be queried together, but not loaded | Open, `test_open_files.py` |
| fi9 | A query gives up after 2 s on a catalog that throttles in the protocol's own way | Open, `test_open_files.py` |
| cl2 | `COMMIT` saves a transaction's writes though the query of its `WITH HOLD` cursor fails | Open, `test_open_clients.py` |
| va5 | Comparing two stored decimals of different scales fails with an overflow | Open, `test_open_values.py` |
| kn55 | A row past a `LIMIT`, or one that a join drops, can fail the query | Open |
| kn56 | `DROP ... CASCADE` keeps dependent views | Open |
| kn57 | The upgrade fails some views, and the `REFRESH` of some materialized views. Old and new exports of UUIDs cannot share a folder | Open |
| kn58 | Needless refusals: a correlated `WITH` read twice, `ALL TABLES IN SCHEMA` when attached, a `void` partition field, a renamed column's old name. A filter does not shorten an inferred listing | Open |
| kn59 | A statement fails after 4 s if another party's bucket is away during a view's check or a long footer, or has not answered this coordinator yet, as after a failover. A spool that takes 15 s on every store fails a query. A pause counts against a request that was already failing | Open, `test_open_known.py` |
| kn60 | After a coordinator's clock was ahead, Spark cannot expire versions, and times are refused. A clock that jumps expires tokens | Open |
| kn61 | Statements fail with 57P01 when one of several stores returns old or empty. If the first loses its disk after a withdrawal, only a restore starts the cluster. A result whose client has rows can fail with XX001. Workers' copies are not synced | Open |
| kn62 | A cancel can overtake its statement, comes after buffered rows, and waits for a paused node. An administrator cannot cancel for others while the first store is away. A cancelled write can be resumed if the workers that recorded that are lost with the coordinator. Leases trust clocks across a suspend | Open |
| kn70 | Inside a transaction, changes to attached tables and users, exports and `expire_versions` commit by themselves, so a `DELETE` stays if the `INSERT` after it fails. An erasure that fails after the commit gives only a warning | Open |
| kn63 | The judge excuses a Flight statement that fails with 28P01 in a handover to a clock that is a day ahead | Open |
| kn64 | A standby had to write after "up to half" of the workers died with the coordinator, and now "under half". The check of promises mends the workers' fault after 10 s if a successor waits | Open |
| kn65 | Tests that a lost worker is given up were replaced by tests of `recover`. Tests of a store's outage now log in beforehand | Open |
| kn66 | The commit simulation excuses a failed write that shows after `recover` | Open |
| kn67 | 15 of the scheduler's pinned seeds went, for scripts. The bound of 10 s on output outside the store went | Open |
| kn68 | The judge allows any error without a SQLSTATE near a coordinator's death, stops the 60 s for any fault of a store or coordinator, and judges no coordinator's memory. CI leaves out `promises handover`, and the comparison of the grammar with PostgreSQL is `#[ignore]` | Open |
| t1c | Describing the portal of a `SUBMIT JOB` submits the job | Open, `test_open_jobs.py` |
| t1d | A string of statements that fails leaves its job running | Open, `test_open_jobs.py` |
| t1e | The console commits writes that follow a query which would have failed after its first 1,000 rows | Open, `test_open_jobs.py` |
| t3c | `up` creates a new cluster if the folders of its store and coordinator are both away, and then refuses the real store | Open, `test_open_restores.py` |
| t3d | `up` refuses the `--restore-revision` that its own hint names | Open, `test_open_restores.py` |

## No fix is asked for

| Id | What happens | State |
|---|---|---|
| kn10 | A wrong `init` or `recover` cannot be detected. A single store's disk is the only copy | Open |
| kn12 | Spark's insert-only `MERGE` repeats a key that ours has just inserted | Open |
| kn26 | Other programs see a part of an export, even of one that fails | Open |
| kn21 | `approx_count_distinct` and approximate percentiles were exact, and are now estimates | Open |
| kn33 | By default every reader may read a new location or attached catalog. After the upgrade, its writers may also update, delete and alter | Open |

## Also open

- r12, r15, r16 and r21, from an earlier outside review: what a query does not need can fail it, and some ordinary files are refused.
- What is left of kn34 and kn69: deleted files' entries stay in the bounded caches until they age out, no test compares a cache's charge with the allocator's count, and a worker that is short of memory does not give up footers.

## Unexplained sightings

- kn35, kn42 and kn43 above.
- The mix's p99 was 1.27 s in one round. A check of repeated pages saw 20 under load, where 15 are allowed.
- Workers that are all silent are given up after 12 s, where the promise says 5.
- Seen once: `arrow.bool8` is ingested as integers, and an `arrow.uuid` parameter comes back as bytes.
- Seen once: `'user=u,password=x'` is not masked. A user with only `INSERT` can read a table's count of rows. `REFERENCES` needs no right on its table.

## Untried leads

- A Flight ticket for `SUBMIT JOB` that is redeemed twice may make two jobs.
- JDBC, S3 and full disks under 300 queries.
- kn34 with temporary tables and writes that are rolled back.
- `max_scanned_mib` with slices and rankings, as in ru4.
- Most tests run with reuse off, which is not the default.
- No tester has yet tried docs/security.md sentence by sentence (D66 to D76, D170 to D174). Begin with quoted passwords that hold spaces, a `REFRESH` that reads nothing after a revocation, and a right revoked under an export job.
- A bucket that is copied back without deleting keeps later files, so erased rows may stay (seen once). A backup taken while a standby serves is probably torn.
- Backup and restore under load, and kills during a restore.

## Attempts that failed

- st2: `bounded` was made to halve an encoded batch before flattening each part. The write then passed, but the sort and the `MERGE` still restarted the worker, so they flatten elsewhere. The change was taken back.

## Fixes that are not whole

- **ex1 and tb2 (lost data).** A view that is redefined under a job, or a new table earlier in its search path, still leads it after a crash to a table that it had not pinned. The test of that fix saw a `DELETE` remove 1,000 rows that no committed state matched. `return_to` must refuse every table outside the footprint. This has no expected failure yet.
- fi1 and fi2: exports now quote such values, but the reader still misreads such files from other programs or earlier builds.
- ru3: bounds do not yet carry whether they were checked, and `top.rs` skips by unchecked ones.
- tb5: old tags still count in Iceberg's format version 1.
- kn6: `DROP` still has its race.

## Written, but not merged

[delete-only-on-proof.patch](delete-only-on-proof.patch), against a3f88f76, passes seven cases of op2, op3, op4, op6, op9, op10 and op11. No other test has been run with it.
It adds a member to the root that a3f88f76 refuses, and lacks its lines in the changelog. It leaves third copies and reusable names unverified (op4), and a drill's worker (op10).
`catch_up::delete_waste` may still lose files under a wrong list of buckets.

## Found while testing the fixes

- A regression: after `text` is changed to unlimited `varchar`, `rollback_to_version` gives 0A000. The likely cause is `past_types::record`. It has no expected failure yet.
- `test_s3.py::test_errors_and_cut_answers_cost_no_attempt` failed once in CI, since a worker logged "cannot reach a store". The answer was exact. The cause is not known.
- A lead: PyIceberg's appends pass the limits of `smallint` and `varchar(n)`.
- docs/tables.md on `TYPE numeric`, and docs/lake.md and docs/known-issues.md on conflicts and the race of `RENAME`, are outdated. So is the index of journal/bugs.
- The original case of ex1 with `RESUME QUERY` passed after the fix, and failed in a later run. That has not been diagnosed.
