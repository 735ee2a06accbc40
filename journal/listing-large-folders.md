# Listing large folders

**The problem.** Every query listed all of a folder, one page after another, and one failed page began the listing again. With 100,000 files and 100 ms a page, one day
took 12 s by `WHERE` and 0.2 s by its own URL.

**Resuming.** `object_store`'s stream cannot be resumed, but its paginated call can. Each page is now retried alone.

**Side by side.** Two ways were weighed.

- Ranges of keys, by `start-after`, take the fewest requests. But they are exact only on a service that lists in byte order, and S3's directory buckets do not. Not built.
- Prefixes are exact everywhere. They cost a request for each folder, so a listing is divided only if its first page spans at most 16 folders. A flat folder is still listed in turn.

**Filters.** They are known after binding, and binding needs the columns, which come from files.

- One lazy manifest for each partition would be the smallest change. But every query would then take its columns and the types of inner partitions from a few folders,
  also one that reads them all. `firmware=1.1` and `firmware=1.10` could become one number again. Not built.
- Chosen: bind once to the first and last partitions, let the scans' filters choose folders level by level, and use that part only if its columns are the same.
  Anything unusual, such as a loose file or a name of another type, lists everything as before. It costs a second bind, and a few requests for a large folder that has no filter.

**A wrong guess.** At first this was done for inferred columns too, since a column that only other partitions have would be null in every row. A tester added a column in month 10
of 12. The last folder by name is month 9, so `INSERT INTO c SELECT * FROM e WHERE month = 3` stored its values one column to the left, and `price / 2` divided integers.
A table must have one schema whatever the filter. So the listing is now shortened only where the columns are declared. For inferred ones, only a sample that is the same for every query would do,
and the newest files, which half of the sample is, cannot be found without listing them all.

Three more ways were weighed for inferred columns, and none was built. A sample of fixed partitions would hide a column that arrives in a backfill, which works today.
Remembering the columns from a full listing does nothing for the first query, and makes an answer depend on which coordinator gives it. Shortening only queries that name no column of the files
is nearly safe, but helps nothing except `count(*)`.

In `tests/test_large_folders.py`, a query of one day lists 3 of 60 partitions. No times were measured.
