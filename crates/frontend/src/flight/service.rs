//! Flight SQL's calls, each a few lines over a fresh session.
//!
//! A statement that returns rows runs when its ticket is redeemed. Any other runs when it is
//! submitted and gets no ticket, so that it happens once whether or not the client then reads.
//! A query whose result is to be sent in parts also starts when it is submitted.

use std::sync::Arc;

use arrow::datatypes::{DataType, Schema};
use arrow::ipc::writer::IpcWriteOptions;
use arrow_flight::decode::DecodedPayload;
use arrow_flight::sql::server::{FlightSqlService, PeekableFlightDataStream};
use arrow_flight::sql::{
    self, ActionClosePreparedStatementRequest, ActionCreatePreparedStatementRequest,
    ActionCreatePreparedStatementResult, Any, Command, CommandGetCatalogs, CommandGetDbSchemas,
    CommandGetSqlInfo, CommandGetTableTypes, CommandGetTables, CommandPreparedStatementQuery,
    CommandPreparedStatementUpdate, CommandStatementQuery, CommandStatementUpdate,
    DoPutPreparedStatementResult, ProstMessageExt, SqlInfo, TicketStatementQuery,
};
use arrow_flight::{
    Action, FlightData, FlightDescriptor, FlightEndpoint, FlightInfo, HandshakeRequest, HandshakeResponse,
    IpcMessage, SchemaAsIpc, Ticket,
};
use bytes::Bytes;
use crossdock_coordinator::HandoutRequest;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{
    Column, Database, MAX_BATCH_EXECUTIONS, Outcome, Rows, Session, Statement, User, Users,
};
use datafusion_common::ScalarValue;
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use prost::Message;
use tokio::sync::oneshot;
use tonic::{Request, Response, Status, Streaming};

use super::bindings::Bindings;
use super::endpoints::{PartConnections, PartedResults, Reservation};
use super::handle::Handle;
use super::ingest::{decoder_of, ingest, next_payload};
use super::options::Options;
use super::order::PARTS_FOR_EACH_WORKER;
use super::results::{Messages, send_batch, send_rows};
use super::{ReaderOfParts, metadata, status};
use crate::portable::schema_of;
use crate::tunnel::Arrival;

type Reply<T> = Result<Response<T>, Status>;
type Submission = Request<FlightDescriptor>;
type Upload = Request<PeekableFlightDataStream>;

pub struct Service {
    database: Database,
    parted: Arc<PartedResults>,
    part_connections: PartConnections,
    bindings: Arc<Bindings>,
    has_tls: bool,
}

impl Service {
    pub fn new(
        database: Database,
        parted: Arc<PartedResults>,
        bindings: Arc<Bindings>,
        has_tls: bool,
    ) -> Self {
        Self { database, parted, part_connections: PartConnections::new(), bindings, has_tls }
    }

    fn session<T>(&self, request: &Request<T>) -> Result<Session, Status> {
        let mut session = self.database.session(user(request)?.clone());
        let options = options(request)?;
        if !options.exact_numeric {
            session = session.with_fixed_scales();
        }
        if options.is_read_only() {
            session.set_at_login("default_transaction_read_only", "on").map_err(status)?;
        }
        let waited = request.extensions().get().map(|arrival: &Arrival| arrival.waited);
        Ok(session.after_waiting(waited.unwrap_or_default()))
    }

    fn decode(&self, handle: &[u8]) -> Result<Handle, Status> {
        Handle::decode(handle, self.database.users()).map_err(status)
    }

    async fn metadata(&self, command: Command, request: Request<Ticket>) -> Reply<Messages> {
        self.database.coordinator().confirm_epoch().await.map_err(status)?;
        let batch = metadata::answer(&mut self.session(&request)?, command).await.map_err(status)?;
        send_batch(batch).map(Response::new).map_err(status)
    }

    async fn submit(&self, handle: Handle, request: Submission) -> Reply<FlightInfo> {
        let session = self.session(&request)?;
        let options = options(&request)?;
        let owner = user(&request)?.id;
        let submit = async {
            let statement = parse(&session, &handle).await?;
            if !statement.returns_rows() {
                update(session, handle).await?;
                return Ok(no_tickets().try_with_schema(&Schema::empty())?);
            }
            // A ticket may be redeemed twice, or never.
            if statement.submits_a_job() {
                let handle = showing_job(query(session, &statement, &handle).await?).await?;
                let statement_handle = handle.encode(self.database.users())?;
                return Ok(ticket_for(TicketStatementQuery { statement_handle }.as_any()));
            }
            let Some(place) = self.parted.reserve().filter(|_| !options.locations.is_empty()) else {
                let statement_handle = handle.encode(self.database.users())?;
                return Ok(ticket_for(TicketStatementQuery { statement_handle }.as_any()));
            };
            let allowance = session.allowance();
            let (answer, mut handout) = oneshot::channel();
            let request = options.from_workers.then(|| HandoutRequest {
                most_workers: options.locations.len(),
                most_parts_each: PARTS_FOR_EACH_WORKER,
                needs_tls: self.has_tls || options.is_encrypted,
                answer,
            });
            let mut rows = query(session.handing_out(request), &statement, &handle).await?;
            let schema = schema_of(rows.columns());
            let info = no_tickets().try_with_schema(&schema)?.with_ordered(true);
            let reservation = Reservation::new(place, owner, schema);
            let first = rows.try_next().await?;
            let endpoints =
                match handout.try_recv().ok().filter(|handout| rows.query() == Some(handout.query())) {
                    Some(handout) => self.parted.hand_out(reservation, handout, rows, &options)?,
                    None => {
                        let rows = if first.is_some() { rows.boxed() } else { stream::empty().boxed() };
                        let rows = stream::iter(first).map(Ok).chain(rows);
                        self.parted
                            .start(reservation, rows, &options, &allowance, &self.part_connections)
                            .await?
                    }
                };
            Ok(info.with_endpoints(endpoints))
        };
        submit.await.map(Response::new).map_err(status)
    }
}

#[tonic::async_trait]
impl FlightSqlService for Service {
    type FlightService = Self;

    async fn do_handshake(
        &self,
        request: Request<Streaming<HandshakeRequest>>,
    ) -> Reply<BoxStream<'static, Result<HandshakeResponse, Status>>> {
        let user = user(&request)?.clone();
        let bearer = format!("Bearer {}", self.database.issue_token(&user).await.map_err(status)?);
        let mut response = Response::new(futures::stream::iter([Ok(HandshakeResponse::default())]).boxed());
        let header = bearer.parse().map_err(|_| Status::internal("a token is not fit for a header"))?;
        response.metadata_mut().insert("authorization", header);
        Ok(response)
    }

    async fn get_flight_info_statement(
        &self,
        command: CommandStatementQuery,
        request: Submission,
    ) -> Reply<FlightInfo> {
        self.submit(Handle::new(command.query), request).await
    }

    async fn get_flight_info_prepared_statement(
        &self,
        command: CommandPreparedStatementQuery,
        request: Submission,
    ) -> Reply<FlightInfo> {
        let mut handle = self.decode(&command.prepared_statement_handle)?;
        handle.use_parameters(&self.bindings).map_err(status)?;
        self.submit(handle, request).await
    }

    async fn do_get_statement(
        &self,
        ticket: TicketStatementQuery,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        let options = options(&request)?;
        let session = self.session(&request)?;
        let allowance = session.allowance();
        let rows = redeem(session, self.decode(&ticket.statement_handle)?).await.map_err(status)?;
        send_rows(rows, &options, &allowance).map(Response::new).map_err(status)
    }

    async fn do_get_fallback(&self, request: Request<Ticket>, ticket: Any) -> Reply<Messages> {
        let &ReaderOfParts(reader) = request.extensions().get().ok_or_else(no_login)?;
        self.parted.send_to_client(&ticket, reader).map(Response::new).map_err(status)
    }

    /// See [`super::order`]. The door lets only workers make this call.
    async fn do_exchange_fallback(&self, request: Request<Streaming<FlightData>>) -> Reply<Messages> {
        let &ReaderOfParts(reader) = request.extensions().get().ok_or_else(no_login)?;
        let mut messages = request.into_inner();
        let ticket = messages.message().await?.and_then(|first| Any::decode(first.app_metadata).ok());
        let is_sent = async move { matches!(messages.message().await, Ok(Some(_))) };
        let order =
            self.parted.send_to_worker(&ticket.unwrap_or_default(), reader, is_sent).map_err(status)?;
        Ok(Response::new(order.map_err(status).boxed()))
    }

    async fn do_put_statement_update(
        &self,
        command: CommandStatementUpdate,
        request: Upload,
    ) -> Result<i64, Status> {
        update(self.session(&request)?, Handle::new(command.query)).await.map_err(status)
    }

    async fn do_action_create_prepared_statement(
        &self,
        action: ActionCreatePreparedStatementRequest,
        request: Request<Action>,
    ) -> Result<ActionCreatePreparedStatementResult, Status> {
        prepare(
            self.session(&request)?,
            Handle::new(action.query),
            &options(&request)?,
            self.database.users(),
        )
        .await
        .map_err(status)
    }

    async fn do_put_prepared_statement_query(
        &self,
        command: CommandPreparedStatementQuery,
        request: Upload,
    ) -> Result<DoPutPreparedStatementResult, Status> {
        let mut handle =
            bind(self.decode(&command.prepared_statement_handle)?, request).await.map_err(status)?;
        handle.binding = Some(self.bindings.issue(self.database.coordinator().epoch()));
        let handle = handle.encode(self.database.users()).map_err(status)?;
        Ok(DoPutPreparedStatementResult { prepared_statement_handle: Some(handle) })
    }

    async fn do_put_prepared_statement_update(
        &self,
        command: CommandPreparedStatementUpdate,
        request: Upload,
    ) -> Result<i64, Status> {
        let handle = self.decode(&command.prepared_statement_handle)?;
        update_each(self.session(&request)?, handle, &self.bindings, request).await.map_err(status)
    }

    async fn do_action_close_prepared_statement(
        &self,
        _: ActionClosePreparedStatementRequest,
        _: Request<Action>,
    ) -> Result<(), Status> {
        Ok(())
    }

    async fn get_flight_info_catalogs(
        &self,
        command: CommandGetCatalogs,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn get_flight_info_schemas(
        &self,
        command: CommandGetDbSchemas,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn get_flight_info_tables(&self, command: CommandGetTables, _: Submission) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn get_flight_info_table_types(
        &self,
        command: CommandGetTableTypes,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn get_flight_info_sql_info(&self, command: CommandGetSqlInfo, _: Submission) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn do_get_catalogs(
        &self,
        command: CommandGetCatalogs,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetCatalogs(command), request).await
    }

    async fn do_get_schemas(
        &self,
        command: CommandGetDbSchemas,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetDbSchemas(command), request).await
    }

    async fn do_get_tables(&self, command: CommandGetTables, request: Request<Ticket>) -> Reply<Messages> {
        self.metadata(Command::CommandGetTables(command), request).await
    }

    async fn do_get_table_types(
        &self,
        command: CommandGetTableTypes,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetTableTypes(command), request).await
    }

    async fn do_get_sql_info(&self, command: CommandGetSqlInfo, request: Request<Ticket>) -> Reply<Messages> {
        self.metadata(Command::CommandGetSqlInfo(command), request).await
    }

    async fn get_flight_info_primary_keys(
        &self,
        command: sql::CommandGetPrimaryKeys,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn do_get_primary_keys(
        &self,
        command: sql::CommandGetPrimaryKeys,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetPrimaryKeys(command), request).await
    }

    async fn get_flight_info_imported_keys(
        &self,
        command: sql::CommandGetImportedKeys,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn do_get_imported_keys(
        &self,
        command: sql::CommandGetImportedKeys,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetImportedKeys(command), request).await
    }

    async fn get_flight_info_exported_keys(
        &self,
        command: sql::CommandGetExportedKeys,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn do_get_exported_keys(
        &self,
        command: sql::CommandGetExportedKeys,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetExportedKeys(command), request).await
    }

    async fn get_flight_info_cross_reference(
        &self,
        command: sql::CommandGetCrossReference,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn do_get_cross_reference(
        &self,
        command: sql::CommandGetCrossReference,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetCrossReference(command), request).await
    }

    async fn get_flight_info_xdbc_type_info(
        &self,
        command: sql::CommandGetXdbcTypeInfo,
        _: Submission,
    ) -> Reply<FlightInfo> {
        Ok(Response::new(ticket_for(command.as_any())))
    }

    async fn do_get_xdbc_type_info(
        &self,
        command: sql::CommandGetXdbcTypeInfo,
        request: Request<Ticket>,
    ) -> Reply<Messages> {
        self.metadata(Command::CommandGetXdbcTypeInfo(command), request).await
    }

    async fn do_put_statement_ingest(
        &self,
        command: sql::CommandStatementIngest,
        request: Upload,
    ) -> Result<i64, Status> {
        ingest(self.session(&request)?, command, request).await.map_err(status)
    }

    async fn register_sql_info(&self, _: i32, _: &SqlInfo) {}
}

fn user<T>(request: &Request<T>) -> Result<&User, Status> {
    request.extensions().get().ok_or_else(no_login)
}

fn no_login() -> Status {
    status(ErrorKind::Authentication.with("a login is required"))
}

fn options<T>(request: &Request<T>) -> Result<Options, Status> {
    request.extensions().get().cloned().unwrap_or(Ok(Options::default())).map_err(status)
}

/// Some clients insist on a descriptor, though none reads it.
fn no_tickets() -> FlightInfo {
    FlightInfo::new().with_descriptor(FlightDescriptor::new_cmd(Bytes::new()))
}

/// The schema is left to the stream's first message, since only binding can tell it for certain.
fn ticket_for(command: Any) -> FlightInfo {
    let endpoint = FlightEndpoint::new().with_ticket(Ticket::new(command.encode_to_vec()));
    no_tickets().with_endpoint(endpoint).with_ordered(true)
}

async fn parse(session: &Session, handle: &Handle) -> Result<Statement> {
    // A question mark that makes sense as an operator is one.
    let has_placeholders = handle.sql.contains('?') && session.parse(handle.sql.clone()).await.is_err();
    let text = if has_placeholders {
        crossdock_session::with_numbered_parameters(&handle.sql)
    } else {
        handle.sql.clone()
    };
    let statements = session.parse_request(text).await?;
    let [statement]: [Statement; 1] =
        statements.try_into().map_err(|_| ErrorKind::Syntax.with("expected exactly one statement"))?;
    if statement.lasts_for_the_session() {
        let error =
            ErrorKind::Unsupported.with("Flight SQL keeps no settings or transactions between statements");
        return Err(error.with_hint("Use the driver's timeouts, and its autocommit mode."));
    }
    Ok(statement)
}

async fn redeem(session: Session, handle: Handle) -> Result<Rows> {
    let statement = parse(&session, &handle).await?;
    query(session, &statement, &handle).await
}

async fn query(mut session: Session, statement: &Statement, handle: &Handle) -> Result<Rows> {
    if statement.returns_rows()
        && let Outcome::Rows(rows) = session.execute(statement, handle.parameters_for(statement)?).await?
    {
        return Ok(rows);
    }
    Err(ErrorKind::Protocol.with("that ticket is not for a query"))
}

/// The statement that shows the job which was `submitted`.
async fn showing_job(submitted: Rows) -> Result<Handle> {
    let status: Vec<_> = submitted.try_collect().await?;
    let id = arrow::util::display::array_value_to_string(&status[0]["job_id"], 0)?;
    Ok(Handle::new(format!("SHOW JOB {}", crossdock_session::job_literal(&id))))
}

async fn update(mut session: Session, handle: Handle) -> Result<i64> {
    let statement = parse(&session, &handle).await?;
    rows_changed(session.execute(&statement, handle.parameters_for(&statement)?).await?).await
}

/// Runs a statement once for each row of parameters, all in one transaction.
///
/// A stream with a schema, even one without columns, replaces the parameters that the handle had. Those are used only for
/// a client that binds them in an earlier call and then sends no schema, as Arrow's Rust client does.
async fn update_each(
    mut session: Session,
    mut handle: Handle,
    bindings: &Bindings,
    request: Upload,
) -> Result<i64> {
    let statement = parse(&session, &handle).await?;
    let mut decoder = decoder_of(request);
    let mut changed = 0;
    let mut expects_rows = false;
    let mut has_bound_a_row = false;
    let mut pending = Vec::new();
    while let Some(payload) = next_payload(&mut decoder).await? {
        if let DecodedPayload::Schema(schema) = &payload
            && !has_bound_a_row
        {
            handle = Handle::new(handle.sql);
            expects_rows |= !schema.fields().is_empty();
        }
        let DecodedPayload::RecordBatch(batch) = payload else { continue };
        // Each row is run when the next comes, so that a statement with only one stands alone.
        for row in 0..batch.num_rows() {
            let mut bind_next = || {
                if has_bound_a_row {
                    pending.push(handle.parameters_for(&statement)?);
                }
                handle.bind(&batch.slice(row, 1))
            };
            let bound = bind_next();
            has_bound_a_row = true;
            if bound.is_err() || pending.len() == MAX_BATCH_EXECUTIONS || row + 1 == batch.num_rows() {
                changed += execute_each(&mut session, &statement, std::mem::take(&mut pending)).await?;
            }
            bound?;
        }
    }
    if has_bound_a_row
        || !expects_rows && handle.parameters_for(&statement)?.len() >= statement.parameter_count()
    {
        handle.use_parameters(bindings)?;
        changed +=
            rows_changed(session.execute(&statement, handle.parameters_for(&statement)?).await?).await?;
    }
    session.end_implicit_block().await.map(|()| changed)
}

/// Runs a statement for each of some `rows` of parameters in a transaction block, and in batches where it can.
async fn execute_each(
    session: &mut Session,
    statement: &Statement,
    rows: Vec<Vec<ScalarValue>>,
) -> Result<i64> {
    let (mut rest, mut changed) = (&rows[..], 0);
    while !rest.is_empty()
        && let tags = session.execute_batch(statement, rest).await?
        && !tags.is_empty()
    {
        rest = &rest[tags.len()..];
        for tag in tags {
            changed += rows_changed(Outcome::Done(tag)).await?;
        }
    }
    for row in rest {
        changed += rows_changed(session.execute(statement, row.clone()).await?).await?;
    }
    Ok(changed)
}

/// It is 0 for a statement that counts no rows. The JDBC driver takes -1 for a query, and runs it again.
async fn rows_changed(outcome: Outcome) -> Result<i64> {
    match outcome {
        Outcome::Done(tag) => Ok(tag.rsplit(' ').next().and_then(|count| count.parse().ok()).unwrap_or(0)),
        Outcome::Rows(rows) => rows.discard().await.map(|()| 0),
        Outcome::Deallocate { .. } => Ok(0),
        Outcome::Copy(..) | Outcome::CopyIn(..) => {
            Err(ErrorKind::Unsupported.with("COPY needs a PostgreSQL client"))
        }
    }
}

async fn prepare(
    mut session: Session,
    handle: Handle,
    options: &Options,
    users: &Users,
) -> Result<ActionCreatePreparedStatementResult> {
    let statement = parse(&session, &handle).await?;
    let description = session.describe_request(&statement, Vec::new()).await?;
    let parameters = description.parameters.into_iter().zip(1..);
    let parameters: Vec<_> = parameters
        .map(|(data_type, number)| Column::new(format!("${number}"), as_parameter(data_type, options)))
        .collect();
    let encode = |columns: &[Column]| -> Result<Bytes> {
        let IpcMessage(bytes) =
            SchemaAsIpc::new(&schema_of(columns), &IpcWriteOptions::default()).try_into()?;
        Ok(bytes)
    };
    Ok(ActionCreatePreparedStatementResult {
        prepared_statement_handle: handle.encode(users)?,
        dataset_schema: encode(&description.columns.unwrap_or_default())?,
        parameter_schema: encode(&parameters)?,
    })
}

/// The JDBC driver converts each value to the type that it is asked for. It would cut an integer to that width, and
/// would cut a time to milliseconds of the JVM's zone. Other drivers send the types that they have.
fn as_parameter(data_type: DataType, options: &Options) -> DataType {
    match data_type {
        DataType::Timestamp(..) | DataType::Time64(_) if options.may_be_jdbc => DataType::Utf8,
        DataType::Int16 | DataType::Int32 => DataType::Int64,
        DataType::List(element) => {
            let data_type = as_parameter(element.data_type().clone(), options);
            DataType::List(Arc::new(Arc::unwrap_or_clone(element).with_data_type(data_type)))
        }
        other => other,
    }
}

async fn bind(mut handle: Handle, request: Upload) -> Result<Handle> {
    let mut decoder = decoder_of(request);
    let mut rows = 0;
    while let Some(payload) = next_payload(&mut decoder).await? {
        // The old parameters no longer apply, even if no row follows.
        if matches!(payload, DecodedPayload::Schema(_)) && rows == 0 {
            handle = Handle::new(handle.sql);
        }
        let DecodedPayload::RecordBatch(batch) = payload else { continue };
        rows += batch.num_rows();
        if rows > 1 {
            return Err(ErrorKind::Unsupported.with("a query takes one row of parameters"));
        }
        if batch.num_rows() == 1 {
            handle.bind(&batch)?;
        }
    }
    Ok(handle)
}
