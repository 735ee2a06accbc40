# One state of a folder

## The problem

Each pattern of a statement was listed by itself. Beside another program's writes, `'events'` and `'events/*.parquet'` gave different counts in one query.

## Options

| | |
|---|---|
| Leave out of a later listing what an earlier one lacked | Built, and undone. A file that was moved from a folder not yet listed into one already listed was in neither, so a scan lost rows that had been there all along |
| List all that lies under the outermost fixed part | Not built. `day=2026-01-*/*` beside `day=2025-01-*/*` would list every day, and could pass the limit on files where each alone is small |
| **Remember each request, and answer from the outermost that covers the question** | Chosen. Wildcards still go down only into folders that match. No listing is ever patched together from two moments, which was the first option's fault |

A statement looks up its folders last, when its views have been opened. If it has several patterns, each is tried once, the shortest first, and only then is any pinned. The order saves requests, but nothing
rests on it: a wider listing that comes later replaces the narrower ones before they are used. A statement with one pattern makes the same requests as before.

One listing is still not an instant. S3 gives it in pages, and a program that moves files meanwhile can hide one from any reader. That is what table formats are for.

## `REPEATABLE READ`

The listings now last as long as the snapshot, so another spelling of a folder in a later statement gets the same files. A folder that no statement has looked at yet is judged by dates.
That used to accept whatever was not dated later. S3 cuts dates to seconds, so a file that was written just after the first statement could be seen. The burden of proof is now the other way round,
at the price of a 40001 for what another program wrote in the two seconds before the transaction. A retry succeeds.

### What no reader can detect

Take two histories of a bucket without versioning. In one, `b.csv` is deleted just before the transaction's `SELECT 1`, and in the other just after. That statement named no folder, and every later
request gets the same answer in both. The right results differ. So a reader is wrong in one of them, unless it does one of two things:

- It lists every location and loads every attached table at the first statement. That has no bound, and `crossdock up` has a location for the whole machine.
- It refuses every first read in a later statement. Then no report of two queries over two folders could ever run, since a retry does the same again.

A table that is renamed into place is the same case, since a rename writes no file. So is a local file that is deleted from a folder to which the transaction has itself exported, since that
export overwrites the folder's date. A bucket with versioning does date its deletions. Reading those needs a further right, `s3:ListBucketVersions`, and a second listing, and was not built.

S3 dates a multipart object by when its upload began, not by when it appeared. So one that is begun before the first statement and completed after it passes as earlier,
and a later statement that is the first to list its folder reads it. This is known of AWS, and was not staged.

The deleted object keeps an expected failure in `tests/known_issues/test_lake.py`. The manual says all this once, with the remedy: name everything in the first query.
