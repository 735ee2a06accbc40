//! Flight SQL's bulk ingestion: a stream of Arrow batches becomes one new version of a table.

use std::sync::Arc;

use arrow_flight::decode::{DecodedPayload, FlightDataDecoder};
use arrow_flight::error::FlightError;
use arrow_flight::sql::server::PeekableFlightDataStream;
use arrow_flight::sql::{CommandStatementIngest, TableExistsOption, TableNotExistOption};
use crossdock_coordinator::Charge;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{DATABASE_NAME, Ident, IfExists, Load, Session};
use futures::TryStreamExt;
use parking_lot::Mutex;
use tonic::Request;

use super::decoded::DecodedSizes;

/// Returns the number of rows, once they are durable.
pub async fn ingest(
    mut session: Session,
    command: CommandStatementIngest,
    request: Request<PeekableFlightDataStream>,
) -> Result<i64> {
    if command.temporary || command.transaction_id.is_some() {
        return Err(ErrorKind::Unsupported
            .with("Flight SQL keeps no temporary tables or transactions between statements"));
    }
    if let Some(option) = command.options.keys().next() {
        return Err(ErrorKind::Unsupported.with(format!("an ingestion has no option \"{option}\"")));
    }
    if let Some(catalog) = command.catalog.as_deref().filter(|catalog| !["", DATABASE_NAME].contains(catalog))
    {
        return Err(ErrorKind::Unsupported.with(format!("cannot ingest into the catalog \"{catalog}\"")));
    }
    let schema_name = command.schema.as_deref().filter(|schema| !schema.is_empty());
    if let Some(reserved) = schema_name.filter(|schema| schema.starts_with("pg_")) {
        return Err(ErrorKind::InvalidArgument.with(format!("the schema name \"{reserved}\" is reserved")));
    }
    let options = command.table_definition_options.unwrap_or_default();
    let may_create = options.if_not_exist() == TableNotExistOption::Create;
    let if_exists = match options.if_exists() {
        TableExistsOption::Append => IfExists::Append,
        TableExistsOption::Replace => IfExists::Replace,
        TableExistsOption::Fail | TableExistsOption::Unspecified => IfExists::Fail,
    };

    let mut decoder = decoder_of(request);
    let Some(DecodedPayload::Schema(schema)) = next_payload(&mut decoder).await? else {
        return Err(ErrorKind::Protocol.with("the data must begin with its schema"));
    };
    let parts = schema_name.into_iter().chain([command.table.as_str()]);
    let name =
        session.table_to_load(&parts.map(|part| Ident::with_quote('"', part)).collect::<Vec<_>>().into())?;
    let mut load = session.begin_arrow_load(&name, &schema, may_create, if_exists).await?;
    if let Err(error) = receive(&mut decoder, &mut load).await {
        return Err(load.fail(error).await);
    }
    let rows = session.finish_load(load).await?;
    session.end_implicit_block().await.map(|()| rows as i64)
}

async fn receive(decoder: &mut FlightDataDecoder, load: &mut Load) -> Result<()> {
    loop {
        let payload = tokio::select! {
            payload = next_payload(decoder) => payload?,
            error = load.cancelled() => return Err(error),
        };
        match payload {
            Some(DecodedPayload::RecordBatch(batch)) => load.push(&batch).await?,
            Some(DecodedPayload::Schema(_)) => {
                return Err(ErrorKind::Protocol.with("the data's schema may not change"));
            }
            Some(DecodedPayload::None) => {}
            None => return Ok(()),
        }
    }
}

pub fn decoder_of(request: Request<PeekableFlightDataStream>) -> FlightDataDecoder {
    // A stream may be of any length, so the charge for its bytes starts again with each message.
    let charge = request.extensions().get::<Arc<Mutex<Charge>>>().cloned();
    let mut sizes = DecodedSizes::default();
    let messages = request.into_inner().and_then(move |message| {
        let bytes = sizes.held_with(&message);
        let resized = charge.as_ref().map_or(Ok(()), |charge| charge.lock().resize(bytes));
        std::future::ready(resized.map(|()| message).map_err(super::status))
    });
    // The first message may hold nothing but the command.
    let messages = messages.try_filter(|message| std::future::ready(!message.data_header.is_empty()));
    FlightDataDecoder::new(messages.map_err(FlightError::from))
}

pub async fn next_payload(decoder: &mut FlightDataDecoder) -> Result<Option<DecodedPayload>> {
    let decoded = decoder.try_next().await.map_err(|error| ErrorKind::Protocol.with(error.to_string()))?;
    decoded.map(|decoded| super::extension_types::as_meant(decoded.payload)).transpose()
}
