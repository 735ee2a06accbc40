//! What Flight SQL clients ask about declared keys, and about types. The answers come from the catalog's views.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{cast, concat_batches};
use arrow::datatypes::DataType::{self, Int32, UInt8, Utf8};
use arrow::datatypes::{Field, Schema};
use arrow_flight::sql::metadata::{XdbcTypeInfo, XdbcTypeInfoDataBuilder};
use arrow_flight::sql::{Nullable, Searchable, XdbcDataType};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{Outcome, Session};
use datafusion_common::ScalarValue;
use futures::TryStreamExt;

/// A schema and a table. Whichever is missing may be any.
pub type Pattern = (Option<String>, Option<String>);

/// Each column of an answer: its name, its type, whether it may be null, and its value.
type Layout = [(&'static str, DataType, bool, &'static str)];

const PRIMARY_KEYS: &Layout = &[
    ("catalog_name", Utf8, true, "'crossdock'"),
    ("db_schema_name", Utf8, true, "_schema"),
    ("table_name", Utf8, false, "_table"),
    ("column_name", Utf8, false, "_column"),
    ("key_name", Utf8, true, "_name"),
    ("key_sequence", Int32, false, "_place"),
];

const FOREIGN_KEYS: &Layout = &[
    ("pk_catalog_name", Utf8, true, "'crossdock'"),
    ("pk_db_schema_name", Utf8, true, "_other_schema"),
    ("pk_table_name", Utf8, false, "_other_table"),
    ("pk_column_name", Utf8, false, "_other_column"),
    ("fk_catalog_name", Utf8, true, "'crossdock'"),
    ("fk_db_schema_name", Utf8, true, "_schema"),
    ("fk_table_name", Utf8, false, "_table"),
    ("fk_column_name", Utf8, false, "_column"),
    ("key_sequence", Int32, false, "_place"),
    ("fk_key_name", Utf8, true, "_name"),
    ("pk_key_name", Utf8, true, "_other_key"),
    // NO ACTION.
    ("update_rule", UInt8, false, "3"),
    ("delete_rule", UInt8, false, "3"),
];

pub async fn primary_keys(session: &mut Session, (schema, table): Pattern) -> Result<RecordBatch> {
    ask(session, PRIMARY_KEYS, "_kind = 'p'", vec![schema, table]).await
}

pub async fn foreign_keys(session: &mut Session, from: Pattern, to: Pattern) -> Result<RecordBatch> {
    let condition = "_other_column IS NOT NULL AND _other_schema = coalesce($3, _other_schema) AND _other_table = coalesce($4, _other_table)";
    ask(session, FOREIGN_KEYS, condition, vec![from.0, from.1, to.0, to.1]).await
}

async fn ask(
    session: &mut Session,
    layout: &Layout,
    condition: &str,
    names: Vec<Option<String>>,
) -> Result<RecordBatch> {
    let values: Vec<_> = layout.iter().map(|(.., value)| *value).collect();
    let sql = format!(
        "SELECT {} FROM pg_catalog._keys JOIN pg_catalog._key_columns ON _key = _oid
         WHERE _schema = coalesce($1, _schema) AND _table = coalesce($2, _table) AND {condition}
         ORDER BY _schema, _table, _name, _place",
        values.join(", ")
    );
    let statements = session.parse(sql).await?;
    let parameters = names.into_iter().map(ScalarValue::Utf8View).collect();
    let Outcome::Rows(rows) = session.execute(&statements[0], parameters).await? else {
        return Err(ErrorKind::Internal.with("a query returned no result"));
    };
    let fields = layout
        .iter()
        .map(|(name, data_type, is_nullable, _)| Field::new(*name, data_type.clone(), *is_nullable));
    let schema = Arc::new(Schema::new(fields.collect::<Vec<_>>()));
    let mut batches = Vec::new();
    for batch in rows.try_collect::<Vec<_>>().await? {
        let columns =
            batch.columns().iter().zip(layout).map(|(column, (_, data_type, ..))| cast(column, data_type));
        batches.push(RecordBatch::try_new(schema.clone(), columns.collect::<Result<_, _>>()?)?);
    }
    Ok(concat_batches(&schema, &batches)?)
}

/// The types that a column can be declared with, or the one that is `wanted`.
pub fn types(wanted: Option<i32>) -> arrow_flight::error::Result<RecordBatch> {
    use XdbcDataType::*;
    let mut builder = XdbcTypeInfoDataBuilder::new();
    for (name, data_type, size) in [
        ("boolean", XdbcBit, Some(1)),
        ("integer", XdbcInteger, Some(10)),
        ("bigint", XdbcBigint, Some(19)),
        ("real", XdbcReal, Some(7)),
        ("double precision", XdbcDouble, Some(15)),
        ("numeric", XdbcDecimal, Some(38)),
        ("text", XdbcVarchar, None),
        ("bytea", XdbcVarbinary, None),
        ("date", XdbcDate, Some(10)),
        ("time", XdbcTime, Some(15)),
        ("timestamp", XdbcTimestamp, Some(26)),
    ] {
        builder.append(XdbcTypeInfo {
            type_name: name.into(),
            data_type,
            sql_data_type: data_type,
            column_size: size,
            nullable: Nullable::NullabilityNullable,
            searchable: Searchable::Full,
            case_sensitive: data_type == XdbcVarchar,
            ..XdbcTypeInfo::default()
        });
    }
    builder.build()?.record_batch(wanted)
}
