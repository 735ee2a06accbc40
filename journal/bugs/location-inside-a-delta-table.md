# A location inside a Delta table gives deleted rows

Wrong answer (kn23). Fixed, unless the keys cannot list above a folder that is named neither as a partition nor as Iceberg's `data`.
There, every answer that the keys can get is that of a plain folder.

**How it showed.** A location on `orders/region=north` gave deleted and doubled rows. One on `orders` was refused.

**Cause.** A folder that the location did not cover counted as having no log.

**Fix.** The coordinator looks for logs up to the bucket, with the location's keys, and follows a location that is a link. Tasks never get that
wider grant. If the keys may not list the folder above a partition, or above Iceberg's data files, the query is refused unless it has `plain_folder`. Refusing every folder
whose parent cannot be listed would close all locations whose keys are limited by prefix.

**Cost.** Five listings for each folder above the location, beside the sample. A user learns that such a log exists.

**Test.** `tests/test_locations_inside_tables.py`

**Found by** the outside test of known issues at a3f88f76.

**Why the rest cannot be fixed.** With keys that see nothing above the folder, only its own name and its files can tell.

| Format | Its folders below the table's | Known by |
|---|---|---|
| Iceberg, Hudi, Paimon, DuckLake, Hive's transactional tables | Any | The names of the files or their folders |
| Delta Lake, Spark's streams | `region=north` | The sign in the name |
| Delta Lake with random prefixes | Two letters or digits, such as `us` or `01` | Nothing |

Spark names the files of the last kind as it names those of a plain folder `sales/us`, and every other request is denied for both. To refuse one is to refuse the other.
`tests/known_issues/test_open_files.py` has the case.
