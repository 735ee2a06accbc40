# Unproven input: folders, checksums, summaries and late reads

Three kinds of wrong answer had one cause: a reader inferred a fact that its input did not prove. Each had been narrowed by
several fixes, and each still had a test that was expected to fail. The rule is [that of CSV's first line](first-lines-of-csv.md): use what is proven, and else ask or refuse.

## A folder whose parent cannot be listed (kn23, k2k)

Keys that reach only `orders/us` cannot see `orders/_delta_log`, and the folder's files may hold deleted rows. The reader guessed from names:
two random letters, Spark's file names, a missing `_SUCCESS`, and two files of the log that it asked for by name. A file called `a.parquet` passed them all.

Now such a folder needs `plain_folder`, from the query or from its location. The guess about random prefixes and the requests by name are gone.

| Option | Why not |
|---|---|
| Refuse if any folder up to the bucket cannot be listed | Keys for `team/*` are the usual kind, and all their folders would need the option. People would set it everywhere, and it would say nothing |
| Look only at the parent | `t/y=1/m=2` under keys for `t/y=1` would be read, though it was refused before. So a way down through partitions, or to Iceberg's file names, still counts from any height |

A filter on partitions lists only some of them. The parent is still that of the folder which the query names, so that a filter does not decide the refusal.
The cost falls on keys for one folder (r14). Its test now reads `read_parquet(URL, plain_folder => true)` in place of `'URL'`, for both `.../raw` and `.../raw/`.

The search for a log drops the location's exceptions. Otherwise every local location inside one for administrators would count as having a parent that cannot be listed.

## A copy with late checksums (t7e)

A store that has lost a file's checksums takes them again from the disk, damage included. The reader compared such a copy with its twin, but served it
unchecked if the twin's store was away or excluded. Now that read fails as any other does whose store is away.

Comparing at every read would have left an upgraded cluster unable to read other tools' files in any outage, for ever. So a reader that finds the two alike tells
both stores, which clear the mark in the attribute. Writing the file again would have done the same without a new request, but copies all its bytes.

A twin's store that answers, and lacks the file, leaves nothing to compare. The copy is then served, which is also how an operator gives up a damaged one.
That falls under the assumption that files without checksums are undamaged.

The first try took the next place for the twin's. With three stores the twin may be a stand-in on the third, so a copy was served unchecked while the second store caught up,
and not at all while it was away. Every other place is now asked. Catching up also copied a stand-in unchecked, and the new copy's checksums were not late, so its damage was served for good.
It now copies the twin if that overrules the stand-in, and neither if the two differ and both are late. A repair heeds the same.

## Summaries of partitions (kn14)

A summary was believed if its manifest had one of our names. But it lies in the list, which another program may have written. Now the list must be ours too.
That alone would only have delayed the wrong answer by one commit, since our next list copied the entries of its parent.

| Option | Why not |
|---|---|
| Drop the inherited summaries | Other engines would have to open those manifests for every query |
| Rewrite the manifests | It writes all of a table's metadata after each commit of another program |
| Record from which version on all lists are ours | No existing table has that record, so all would lose their summaries |

So the first commit after another program's reads our manifests again, and computes their summaries. Unpartitioned tables skip that. The cost was not measured.
Lists in attached catalogs are never believed without `trust_statistics`.

An earlier build's list has our name, and may hold what it inherited (ml1). So a snapshot now records `crossdock.checked-list`, and any other list is treated as another program's.
That is the third option after all, but a table gets its summaries back with its next commit. Until then its manifests are still skipped by their columns' bounds, and its files by their partitions.

## `REPEATABLE READ` (kn13)

A folder or an attached table that was first read in a later statement was judged by dates, by three clocks, and by the coordinator's memory of earlier listings.
None of those shows the deletion of what was never seen. Now such a read is refused, and `sightings.rs`, `rewind.rs` and the search for local changes are gone.

- The code is 0A000 and not 40001, because a client that retries would fail for ever.
- A folder must be named in the same words. Serving a part of it from the first listing is possible, but would depend on which listings a pattern happens to take, and on whether the transaction has since exported.
- An attached table's metadata shows all its versions and branches, so naming one names all, until the transaction writes outside the cluster. The first try let a later `INSERT` record that metadata too, and a read after it then passed. Only the first statement records it now.
- A listing of columns describes every view, and swallows errors. With the refusal, views of folders would have had no columns. So a listing reads the present state, and leaves no pin.
