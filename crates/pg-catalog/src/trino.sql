-- What Trino's tools read. `_trino_x` takes the place of `information_schema.x` in Trino's dialect, `_jdbc_x` stands for
-- `system.jdbc.x`, and `_metadata_x` for `system.metadata.x`. The last two kinds span all catalogs.

CREATE VIEW pg_catalog._trino_schemata AS
SELECT _catalog AS catalog_name, _name AS schema_name FROM pg_catalog._schemas WHERE _name <> 'pg_catalog';

CREATE VIEW pg_catalog._trino_tables AS
SELECT _catalog AS table_catalog, _schema AS table_schema, _name AS table_name,
    CASE WHEN _kind = 'v' AND _definition IS NOT NULL THEN 'VIEW' ELSE 'BASE TABLE' END AS table_type
FROM pg_catalog._relations;

CREATE VIEW pg_catalog._trino_views AS
SELECT _catalog AS table_catalog, _schema AS table_schema, _name AS table_name, _definition AS view_definition
FROM pg_catalog._relations WHERE _kind = 'v' AND _definition IS NOT NULL;

CREATE VIEW pg_catalog._trino_columns AS
SELECT r._catalog AS table_catalog, r._schema AS table_schema, r._name AS table_name, c._name AS column_name,
    CAST(c._number AS bigint) AS ordinal_position, c._default AS column_default,
    CASE WHEN c._not_null THEN 'NO' ELSE 'YES' END AS is_nullable, c._trino_type AS data_type, c._comment AS comment
FROM pg_catalog._columns c JOIN pg_catalog._relations r ON r._oid = c._relation;

CREATE VIEW pg_catalog._metadata_catalogs AS
SELECT _name AS catalog_name, _name AS connector_id, 'iceberg' AS connector_name FROM pg_catalog._databases;

CREATE VIEW pg_catalog._metadata_table_comments AS
SELECT _catalog AS catalog_name, _schema AS schema_name, _name AS table_name, _comment AS comment FROM pg_catalog._all_relations;

CREATE VIEW pg_catalog._metadata_materialized_views AS
SELECT _catalog AS catalog_name, _schema AS schema_name, _name AS name, _comment AS comment, _definition AS definition
FROM pg_catalog._all_relations WHERE _kind = 'm';

CREATE VIEW pg_catalog._jdbc_catalogs AS SELECT _name AS table_cat FROM pg_catalog._databases;

CREATE VIEW pg_catalog._jdbc_schemas AS
SELECT _name AS table_schem, _catalog AS table_catalog FROM pg_catalog._all_schemas WHERE _name <> 'pg_catalog';

CREATE VIEW pg_catalog._jdbc_table_types AS SELECT table_type FROM (VALUES ('TABLE'), ('VIEW')) AS t (table_type);

CREATE VIEW pg_catalog._jdbc_tables AS
SELECT _catalog AS table_cat, _schema AS table_schem, _name AS table_name,
    CASE WHEN _kind = 'v' AND _definition IS NOT NULL THEN 'VIEW' ELSE 'TABLE' END AS table_type, _comment AS remarks,
    NULL::text AS type_cat, NULL::text AS type_schem, NULL::text AS type_name, NULL::text AS self_referencing_col_name,
    NULL::text AS ref_generation
FROM pg_catalog._all_relations;

-- `data_type` is from java.sql.Types.
CREATE VIEW pg_catalog._jdbc_types AS
SELECT type_name, data_type::bigint AS data_type, size::bigint AS "precision", NULL::text AS literal_prefix,
    NULL::text AS literal_suffix, NULL::text AS create_params, 1::bigint AS nullable, false AS case_sensitive,
    3::bigint AS searchable, NULL::boolean AS unsigned_attribute, false AS fixed_prec_scale, NULL::boolean AS auto_increment,
    NULL::text AS local_type_name, 0::bigint AS minimum_scale, 0::bigint AS maximum_scale, NULL::bigint AS sql_data_type,
    NULL::bigint AS sql_datetime_sub, radix::bigint AS num_prec_radix
FROM (VALUES ('boolean', 16, NULL, NULL), ('tinyint', -6, 3, 10), ('smallint', 5, 5, 10), ('integer', 4, 10, 10),
    ('bigint', -5, 19, 10), ('real', 7, 24, 2), ('double', 8, 53, 2), ('decimal', 3, 38, 10), ('varchar', 12, 2147483647, NULL),
    ('char', 1, 65536, NULL), ('varbinary', -3, 2147483647, NULL), ('date', 91, 14, NULL), ('time', 92, 15, NULL),
    ('timestamp', 93, 28, NULL), ('timestamp with time zone', 2014, 62, NULL), ('array', 2003, NULL, NULL), ('map', 2000, NULL, NULL),
    ('row', 2000, NULL, NULL), ('json', 2000, NULL, NULL), ('uuid', 2000, NULL, NULL)) AS t (type_name, data_type, size, radix);

CREATE VIEW pg_catalog._jdbc_columns AS
SELECT r._catalog AS table_cat, r._schema AS table_schem, r._name AS table_name, c._name AS column_name,
    coalesce(t.data_type, 2000) AS data_type, c._trino_type AS type_name,
    CASE WHEN t.type_name IN ('decimal', 'char') THEN c._first ELSE t."precision" END AS column_size, 0::bigint AS buffer_length,
    CASE WHEN t.type_name = 'decimal' THEN c._second WHEN t.type_name LIKE 'time%' THEN c._first END AS decimal_digits,
    t.num_prec_radix, CASE WHEN c._not_null THEN 0 ELSE 1 END::bigint AS nullable, c._comment AS remarks, c._default AS column_def,
    NULL::bigint AS sql_data_type, NULL::bigint AS sql_datetime_sub,
    CASE WHEN t.type_name = 'char' THEN c._first WHEN t.type_name LIKE 'var%' THEN t."precision" END AS char_octet_length,
    c._number::bigint AS ordinal_position, CASE WHEN c._not_null THEN 'NO' ELSE 'YES' END AS is_nullable,
    NULL::text AS scope_catalog, NULL::text AS scope_schema, NULL::text AS scope_table, NULL::bigint AS source_data_type,
    NULL::text AS is_autoincrement, NULL::text AS is_generatedcolumn
FROM (SELECT *, substring(_trino_type FROM '^[a-z]+[(]([0-9]+)')::bigint AS _first,
        substring(_trino_type FROM '^[a-z]+[(][0-9]+,([0-9]+)')::bigint AS _second FROM pg_catalog._all_columns) AS c
    JOIN pg_catalog._all_relations r ON r._catalog = c._catalog AND r._oid = c._relation
    LEFT JOIN pg_catalog._jdbc_types t ON t.type_name = regexp_replace(c._trino_type, '[(].*[)]', '');

CREATE TABLE pg_catalog._jdbc_attributes (type_cat text, type_schem text, type_name text, attr_name text, data_type bigint,
    attr_type_name text, attr_size bigint, decimal_digits bigint, num_prec_radix bigint, nullable bigint, remarks text, attr_def text,
    sql_data_type bigint, sql_datetime_sub bigint, char_octet_length bigint, ordinal_position bigint, is_nullable text,
    scope_catalog text, scope_schema text, scope_table text, source_data_type bigint);
CREATE TABLE pg_catalog._jdbc_procedure_columns (procedure_cat text, procedure_schem text, procedure_name text, column_name text,
    column_type bigint, data_type bigint, type_name text, "precision" bigint, length bigint, scale bigint, radix bigint, nullable bigint,
    remarks text, column_def text, sql_data_type bigint, sql_datetime_sub bigint, char_octet_length bigint, ordinal_position bigint,
    is_nullable text, specific_name text);
CREATE TABLE pg_catalog._jdbc_procedures (
    procedure_cat text, procedure_schem text, procedure_name text, remarks text, procedure_type bigint, specific_name text);
CREATE TABLE pg_catalog._jdbc_pseudo_columns (table_cat text, table_schem text, table_name text, column_name text, data_type bigint,
    column_size bigint, decimal_digits bigint, num_prec_radix bigint, column_usage text, remarks text, char_octet_length bigint,
    is_nullable bigint);
CREATE TABLE pg_catalog._jdbc_super_tables (table_cat text, table_schem text, table_name text, supertable_name text);
CREATE TABLE pg_catalog._jdbc_super_types (
    type_cat text, type_schem text, type_name text, supertype_cat text, supertype_schem text, supertype_name text);
CREATE TABLE pg_catalog._jdbc_udts (
    type_cat text, type_schem text, type_name text, class_name text, data_type text, remarks text, base_type text);
