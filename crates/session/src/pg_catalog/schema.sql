-- PostgreSQL 16's catalog, as far as clients read it. The tables whose names start with an
-- underscore are built in facts.rs. A CREATE TABLE here declares one that is always empty.

CREATE VIEW pg_catalog._types AS
SELECT _oid, _array, 0 AS _element, _name, _sql_name, _size, _category FROM pg_catalog._scalar_types
UNION ALL
SELECT _array, 0, _oid, '_' || _name, _sql_name || '[]', -1, 'A' FROM pg_catalog._scalar_types;

CREATE VIEW pg_catalog.pg_type AS
SELECT t._oid AS oid, t._name AS typname, s._oid AS typnamespace, 0 AS typowner, t._size AS typlen,
    t._size BETWEEN 1 AND 8 AS typbyval, 'b' AS typtype, t._category AS typcategory, true AS typisdefined,
    ',' AS typdelim, 0 AS typrelid, t._element AS typelem, t._array AS typarray,
    CASE t._category WHEN 'A' THEN 'array_in' ELSE t._name || 'in' END AS typinput,
    CASE t._category WHEN 'A' THEN 'array_recv' ELSE t._name || 'recv' END AS typreceive,
    false AS typnotnull, 0 AS typbasetype, -1 AS typtypmod, 0 AS typndims, 0 AS typcollation,
    CAST(NULL AS text) AS typdefault
FROM pg_catalog._types t, pg_catalog._schemas s
WHERE s._name = 'pg_catalog';

CREATE VIEW pg_catalog.pg_database AS
SELECT 1 AS oid, 'crossdock' AS datname, 0 AS datdba, 6 AS encoding, 'c' AS datlocprovider,
    false AS datistemplate, true AS datallowconn, -1 AS datconnlimit, 1663 AS dattablespace, 'C' AS datcollate,
    'C' AS datctype, CAST(NULL AS text) AS daticulocale, CAST(NULL AS text) AS daticurules,
    CAST(NULL AS text[]) AS datacl;

CREATE VIEW pg_catalog.pg_tablespace AS SELECT 1663 AS oid, 'pg_default' AS spcname;

CREATE VIEW pg_catalog.pg_namespace AS
SELECT _oid AS oid, _name AS nspname, 0 AS nspowner, CAST(NULL AS text[]) AS nspacl FROM pg_catalog._schemas;

CREATE VIEW pg_catalog.pg_class AS
SELECT r._oid AS oid, r._name AS relname, s._oid AS relnamespace, 0 AS reltype, 0 AS reloftype, 0 AS relowner,
    0 AS relam, 0 AS reltablespace, r._bytes / 8192 AS relpages, CAST(r._rows AS real) AS reltuples,
    0 AS reltoastrelid, false AS relhasindex, false AS relisshared, 'p' AS relpersistence, r._kind AS relkind,
    r._columns AS relnatts, 0 AS relchecks, false AS relhasrules, false AS relhastriggers,
    false AS relhassubclass, false AS relrowsecurity, false AS relforcerowsecurity, true AS relispopulated,
    'd' AS relreplident, false AS relispartition, CAST(NULL AS text[]) AS relacl,
    CAST(NULL AS text[]) AS reloptions, CAST(NULL AS text) AS relpartbound
FROM pg_catalog._relations r JOIN pg_catalog._schemas s ON s._name = r._schema;

CREATE VIEW pg_catalog.pg_attribute AS
SELECT _relation AS attrelid, _name AS attname, _type AS atttypid, _size AS attlen, _number AS attnum,
    _modifier AS atttypmod, 0 AS attndims, 'p' AS attstorage, '' AS attcompression, _not_null AS attnotnull,
    false AS atthasdef, '' AS attidentity, '' AS attgenerated, false AS attisdropped, true AS attislocal,
    0 AS attinhcount, -1 AS attstattarget, 0 AS attcollation, CAST(NULL AS text[]) AS attacl,
    CAST(NULL AS text[]) AS attoptions
FROM pg_catalog._columns;

CREATE VIEW pg_catalog.pg_roles AS
SELECT _oid AS oid, _name AS rolname, _role = 'administer' AS rolsuper, true AS rolinherit,
    _role = 'administer' AS rolcreaterole, false AS rolcreatedb, true AS rolcanlogin, false AS rolreplication,
    -1 AS rolconnlimit, CAST(NULL AS timestamptz) AS rolvaliduntil, false AS rolbypassrls
FROM pg_catalog._users;

CREATE VIEW pg_catalog.pg_user AS
SELECT _name AS usename, _oid AS usesysid, false AS usecreatedb, _role = 'administer' AS usesuper
FROM pg_catalog._users;

CREATE VIEW pg_catalog.pg_settings AS SELECT _name AS name, _value AS setting FROM pg_catalog._settings;

CREATE VIEW pg_catalog.pg_cursors AS SELECT _name AS name FROM pg_catalog._cursors;

CREATE VIEW pg_catalog.pg_tables AS
SELECT _schema AS schemaname, _name AS tablename, 'crossdock' AS tableowner, CAST(NULL AS text) AS tablespace,
    false AS hasindexes, false AS hasrules, false AS hastriggers, false AS rowsecurity
FROM pg_catalog._relations WHERE _kind = 'r';

CREATE VIEW pg_catalog.pg_views AS
SELECT _schema AS schemaname, _name AS viewname, 'crossdock' AS viewowner, _definition AS definition
FROM pg_catalog._relations WHERE _kind = 'v';

-- Drivers use it to learn the reserved words that the standard lacks.
CREATE VIEW pg_catalog.pg_get_keywords AS
SELECT * FROM (VALUES ('analyze'), ('explain'), ('ilike'), ('limit'), ('offset'), ('qualify'), ('show')) AS words (word);

CREATE VIEW information_schema.schemata AS
SELECT 'crossdock' AS catalog_name, _name AS schema_name, 'crossdock' AS schema_owner FROM pg_catalog._schemas;

CREATE VIEW information_schema.tables AS
SELECT 'crossdock' AS table_catalog, _schema AS table_schema, _name AS table_name,
    CASE _kind WHEN 'r' THEN 'BASE TABLE' ELSE 'VIEW' END AS table_type,
    CASE _kind WHEN 'r' THEN 'YES' ELSE 'NO' END AS is_insertable_into
FROM pg_catalog._relations;

CREATE VIEW information_schema.views AS
SELECT 'crossdock' AS table_catalog, _schema AS table_schema, _name AS table_name, _definition AS view_definition
FROM pg_catalog._relations WHERE _kind = 'v';

CREATE VIEW information_schema.columns AS
SELECT 'crossdock' AS table_catalog, r._schema AS table_schema, r._name AS table_name, c._name AS column_name,
    c._number AS ordinal_position, CAST(NULL AS text) AS column_default,
    CASE WHEN c._not_null THEN 'NO' ELSE 'YES' END AS is_nullable,
    CASE t._category WHEN 'A' THEN 'ARRAY' ELSE t._sql_name END AS data_type,
    CAST(NULL AS integer) AS character_maximum_length,
    CASE t._name WHEN 'numeric' THEN (c._modifier - 4) / 65536 WHEN 'int2' THEN 16 WHEN 'int4' THEN 32
        WHEN 'int8' THEN 64 WHEN 'float4' THEN 24 WHEN 'float8' THEN 53 END AS numeric_precision,
    CASE WHEN t._name = 'numeric' THEN (c._modifier - 4) % 65536 WHEN t._name LIKE 'int_' THEN 0 END AS numeric_scale,
    CASE WHEN t._name = 'date' THEN 0 WHEN t._category IN ('D', 'T') THEN 6 END AS datetime_precision,
    'pg_catalog' AS udt_schema, t._name AS udt_name, 'NO' AS is_identity, 'NEVER' AS is_generated
FROM pg_catalog._columns c
JOIN pg_catalog._relations r ON r._oid = c._relation
JOIN pg_catalog._types t ON t._oid = c._type;

-- The columns of these matter only in an outer join, under an aggregate or behind a `*`.
CREATE TABLE pg_catalog.pg_am (oid bigint, amname text, amtype text);
CREATE TABLE pg_catalog.pg_attrdef (oid bigint, adrelid bigint, adnum bigint, adbin text);
CREATE TABLE pg_catalog.pg_auth_members (oid bigint, roleid bigint, member bigint);
CREATE TABLE pg_catalog.pg_collation (oid bigint, collname text, collnamespace bigint);
CREATE TABLE pg_catalog.pg_constraint (
    oid bigint, conname text, connamespace bigint, contype text, conrelid bigint, contypid bigint,
    conindid bigint, confrelid bigint, conkey bigint[], confkey bigint[]);
CREATE TABLE pg_catalog.pg_depend (classid bigint, objid bigint, refobjid bigint, refobjsubid bigint, deptype text);
CREATE TABLE pg_catalog.pg_description (objoid bigint, classoid bigint, objsubid bigint, description text);
CREATE TABLE pg_catalog.pg_enum (oid bigint, enumtypid bigint, enumsortorder real, enumlabel text);
CREATE TABLE pg_catalog.pg_extension (oid bigint, extname text, extnamespace bigint, extversion text);
CREATE TABLE pg_catalog.pg_index (
    indexrelid bigint, indrelid bigint, indisunique boolean, indisprimary boolean, indkey bigint[]);
CREATE TABLE pg_catalog.pg_indexes (schemaname text, tablename text, indexname text, indexdef text);
CREATE TABLE pg_catalog.pg_inherits (inhrelid bigint, inhparent bigint, inhseqno bigint);
CREATE TABLE pg_catalog.pg_matviews (schemaname text, matviewname text, definition text);
CREATE TABLE pg_catalog.pg_opclass (oid bigint, opcname text);
CREATE TABLE pg_catalog.pg_policy (oid bigint, polname text, polrelid bigint);
CREATE TABLE pg_catalog.pg_proc (oid bigint, proname text, pronamespace bigint, prokind text);
CREATE TABLE pg_catalog.pg_publication (oid bigint, pubname text);
CREATE TABLE pg_catalog.pg_range (rngtypid bigint, rngsubtype bigint);
CREATE TABLE pg_catalog.pg_rewrite (oid bigint, rulename text, ev_class bigint);
CREATE TABLE pg_catalog.pg_sequence (seqrelid bigint);
CREATE TABLE pg_catalog.pg_shdescription (objoid bigint, classoid bigint, description text);
CREATE TABLE pg_catalog.pg_statistic_ext (oid bigint, stxrelid bigint, stxname text);
CREATE TABLE pg_catalog.pg_trigger (oid bigint, tgrelid bigint, tgname text);
CREATE TABLE information_schema.key_column_usage (
    constraint_schema text, constraint_name text, table_schema text, table_name text, column_name text,
    ordinal_position bigint);
CREATE TABLE information_schema.referential_constraints (constraint_schema text, constraint_name text);
CREATE TABLE information_schema.routines (routine_schema text, routine_name text, routine_type text);
CREATE TABLE information_schema.table_constraints (
    constraint_schema text, constraint_name text, table_schema text, table_name text, constraint_type text);
