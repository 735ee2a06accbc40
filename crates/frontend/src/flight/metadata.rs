//! What Flight SQL clients ask about the server and its tables.

use arrow::array::RecordBatch;
use arrow_flight::error::FlightError;
use arrow_flight::sql::metadata::SqlInfoDataBuilder;
use arrow_flight::sql::{Command, SqlInfo, SqlSupportedTransaction};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{DATABASE_NAME, RelationKind, Session};

use super::keys::{foreign_keys, primary_keys, types};
use crate::portable::schema_of;

const TABLE: &str = "TABLE";
const VIEW: &str = "VIEW";
const SYSTEM_TABLE: &str = "SYSTEM TABLE";

pub async fn answer(session: &mut Session, command: Command) -> Result<RecordBatch> {
    let built = match command {
        Command::CommandGetCatalogs(command) => {
            let mut builder = command.into_builder();
            builder.append(DATABASE_NAME);
            builder.build()
        }
        Command::CommandGetDbSchemas(command) => {
            let mut builder = command.into_builder();
            session.schemas().iter().for_each(|schema| builder.append(DATABASE_NAME, schema));
            builder.build()
        }
        Command::CommandGetTableTypes(command) => {
            let mut builder = command.into_builder();
            [TABLE, VIEW, SYSTEM_TABLE].into_iter().for_each(|kind| builder.append(kind));
            builder.build()
        }
        Command::CommandGetTables(command) => {
            let mut builder = command.into_builder();
            let appended = session.relations().await?.into_iter().try_for_each(|relation| {
                let kind = match relation.kind {
                    RelationKind::Table { .. } => TABLE,
                    RelationKind::View { .. } => VIEW,
                    RelationKind::System => SYSTEM_TABLE,
                };
                builder.append(
                    DATABASE_NAME,
                    relation.schema,
                    relation.name,
                    kind,
                    &schema_of(&relation.columns),
                )
            });
            appended.and_then(|()| builder.build())
        }
        Command::CommandGetPrimaryKeys(of) => {
            return primary_keys(session, (of.db_schema, Some(of.table))).await;
        }
        Command::CommandGetImportedKeys(of) => {
            return foreign_keys(session, (of.db_schema, Some(of.table)), (None, None)).await;
        }
        Command::CommandGetExportedKeys(of) => {
            return foreign_keys(session, (None, None), (of.db_schema, Some(of.table))).await;
        }
        Command::CommandGetCrossReference(of) => {
            return foreign_keys(
                session,
                (of.fk_db_schema, Some(of.fk_table)),
                (of.pk_db_schema, Some(of.pk_table)),
            )
            .await;
        }
        Command::CommandGetXdbcTypeInfo(command) => types(command.data_type),
        Command::CommandGetSqlInfo(command) => about_the_server(command.info),
        other => return Err(ErrorKind::Unsupported.with(format!("{} is not supported", other.type_url()))),
    };
    built.map_err(|error| ErrorKind::InvalidArgument.with(error.to_string()))
}

fn about_the_server(wanted: Vec<u32>) -> Result<RecordBatch, FlightError> {
    let mut builder = SqlInfoDataBuilder::new();
    builder.append(SqlInfo::FlightSqlServerName, "Crossdock");
    builder.append(SqlInfo::FlightSqlServerVersion, env!("CARGO_PKG_VERSION"));
    builder.append(SqlInfo::FlightSqlServerArrowVersion, arrow::ARROW_VERSION);
    builder.append(SqlInfo::FlightSqlServerReadOnly, false);
    builder.append(SqlInfo::FlightSqlServerSql, true);
    builder.append(SqlInfo::FlightSqlServerSubstrait, false);
    builder.append(SqlInfo::FlightSqlServerTransaction, SqlSupportedTransaction::None as i32);
    builder.append(SqlInfo::FlightSqlServerBulkIngestion, true);
    builder.append(SqlInfo::SqlIdentifierQuoteChar, "\"");
    let facts = builder.build()?;
    arrow_flight::sql::CommandGetSqlInfo { info: wanted }.into_builder(&facts).build()
}
