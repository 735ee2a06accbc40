# Browsing attached catalogs

## The problem

Attached tables were in no listing that a tool reads, so Superset showed none and dbt could not tell which of its models existed.
A REST catalog lists a namespace's tables in one request, but gives columns for only one table in each, and a lake has thousands.

## Where they are listed

Adding them to the cluster's own `pg_catalog` fails twice: `pg_namespace` has no place for a catalog's name, and every tool's login would depend on every attached catalog.
PostgreSQL's tools already have the missing level, the database. So a catalog is one, and the listings show only the current one. The database is a setting,
so jobs and resumed queries keep it as they keep the time zone.

Names are resolved without waiting for anything. That is why only the first schema of the search path counts there.

## Which tables are loaded

| Option | Why, or why not |
|---|---|
| Load all for each query | The last row below, for each of the ten queries that SQLAlchemy sends about one table |
| Cache all, and refresh in the background | The first query still waits, answers are stale after another engine's `ALTER`, and an idle cluster polls a metered service |
| Load the tables whose names appear as literals | Silently wrong for `<>`, `LIKE`, self-joins and unions |
| **Follow the query's filters and join equalities** | Chosen. What it does not understand costs time, and no rows |

With 2,000 tables in 21 namespaces of Iceberg's reference catalog, on loopback, in a debug build on a busy machine:

| Question | Requests | Tables loaded | Seconds |
|---|--:|--:|--:|
| SQLAlchemy's schemas | 22 | 0 | 0.2 |
| Its tables of a schema | 43 | 0 | 0.4 |
| Its columns of a table | 44 | 1 | 0.6 |
| All of `information_schema.columns` | 2,043 | 2,000 | 10.7 |

A table is described from its metadata alone, and its size comes from its snapshot's summary, so no manifest is read.

The first version did not know `lake.information_schema.columns`. Only running dbt showed that it writes the database there.

Each query still lists every namespace, 16 at once. The same filters could shorten that, if catalogs with thousands of namespaces need it.

## The rules in detail

The manual leaves out these limits and rare cases. They describe version 0.5.

### A catalog as a database

From any database, `DESCRIBE lake.sales.orders`, `SHOW TABLES FROM lake.sales`, `SHOW CREATE TABLE` and the console's Tables page work too.

- **Names without a catalog are in the current database**, except for temporary tables, `system`, `pg_catalog` and `information_schema`. The last two list the current database, as in PostgreSQL.
- **A name without a schema** is in the first schema of `search_path`, not counting `$user`. The others are not searched.
- **A query of the catalog loads only the tables that it asks about**, going by its filters on names and numbers. A list of tables loads none, and all of `information_schema.columns` loads all.
  Nothing is cached. In `pg_class`, a table that is not loaded has no rows for its indexes, and `SELECT *` shows nulls for its `reltuples`, `relnatts` and `relhasindex`.

`COPY FROM`, loads, foreign keys, `DROP INDEX` and `DROP SCHEMA` work only in `crossdock`.

### Views in an attached catalog

A view there works like any other, but `CREATE` and `RENAME` commit as they do for a table there. **The cluster keeps it, so other engines do not see it.** It outlasts detaching the catalog,
and hides what another engine later creates under its name. It cannot take the name of another engine's view. A materialized view cannot lie there.
