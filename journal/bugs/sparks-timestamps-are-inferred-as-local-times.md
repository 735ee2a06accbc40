# Spark's timestamps are local times unless their type is declared

Wrong answer. Fixed.

**How it showed.** Spark writes instants in 96 bits. In a session in Tokyo, those of a file in place, or of a table that was loaded from it, were compared and stored nine hours off.

**Cause.** Such a column is decoded without a zone, and its type was inferred from that. Only [a declared `timestamptz`](local-time-in-parquet-is-read-as-utc.md) knew better.

**Fix.** If the footer says that Spark wrote the file, the column is inferred as `timestamptz`. A load takes it into a column of either kind.
Other writers' 96-bit timestamps are still inferred as `timestamp`, since Impala and pyarrow write local times so.

**Cost.** A table that was loaded earlier keeps its `timestamp`, which is the time in UTC, and [the upgrade](../upgrading-the-catalog.md#what-no-upgrade-can-recover) declares that type in old views and external tables.
Outside UTC, a script that was written for the old type moves by the zone's offset: an `INSERT` into such a table, or a query of an earlier export in the same folder.
The fix stays, since the old bug moved every plain use outside UTC. `columns => 'ts timestamp'` gives the old reading.

**Test.** `tests/test_loading_values.py::test_sparks_96_bit_timestamps_are_instants_unless_their_column_says_otherwise`

**Found by** a tester of the clients.
