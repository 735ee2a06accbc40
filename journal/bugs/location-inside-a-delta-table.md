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
