# A location inside a Delta table gives deleted rows

Wrong answer (kn23, k2k). Fixed, unless the keys can neither list nor read above a folder, and nothing in it shows a table.

**How it showed.** A location on `orders/region=north` gave deleted and doubled rows. One on `orders` was refused.

**Cause.** A folder that the location did not cover counted as having no log.

**Fix.** The coordinator looks for logs up to the bucket, with the location's keys, and follows a location that is a link. Tasks never get that
wider grant. If the keys may not list the folder above a partition, or above Iceberg's data files, the query is refused unless it has `plain_folder`. Refusing every folder
whose parent cannot be listed would close all locations whose keys are limited by prefix.

**Cost.** Five listings for each folder above the location, beside the sample. A user learns that such a log exists.

**Test.** `tests/test_locations_inside_tables.py`

**Found by** the outside test of known issues at a3f88f76.

**Found later** by the outside test of files at a7c98394 (k2k): this page wrongly said that nothing more could be known. Keys that may not list can often read, so Delta Lake's first commit and
`_last_checkpoint` are now asked for by name, at two requests for each folder that may not be listed. Deletion vectors and mapped columns count as signs, and Iceberg's names count in any folder.

**What is left.** With keys that may neither list nor read above the folder, only its own name and its files can tell.

| Format | Its folders below the table's | Known by |
|---|---|---|
| Iceberg, Hudi, Paimon, DuckLake, Hive's transactional tables | Any | The names of the files or their folders |
| Delta Lake, Spark's streams | `region=north` | The sign in the name |
| Delta Lake with random prefixes | Two letters or digits, such as `us` or `01` | Spark's names without `_SUCCESS`, a deletion vector or a mapped column |

Spark names the files of the last kind as it names those of a plain folder `sales/us`, so this page once said that nothing tells the two apart. But Spark leaves `_SUCCESS` in a plain folder, and Delta Lake does not.
Such a folder without the marker now needs `plain_folder`. That costs one request, and the option where a job turns the marker off or writes it higher up.
Files that another writer names in its own way still show nothing. `tests/known_issues/test_open_files.py` has that case.
