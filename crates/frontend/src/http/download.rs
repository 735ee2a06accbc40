//! Sends the whole result of one statement of a text as a file. It runs the statement anew, and keeps nothing.
//!
//! A failure after the first bytes breaks the connection before the body's last chunk, so no client takes a part for the whole.

use axum::Extension;
use axum::body::Body;
use axum::extract::{Path, Request, State};
use axum::http::Version;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use crossdock_coordinator::Charge;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_session::{Database, Outcome, Rows, Session, Statement, blocking};
use futures::{StreamExt, TryStreamExt, stream};

use super::files::{Encoder, FileType};
use super::runs::{Run, Runs};
use super::sql::text_of;
use super::{HttpError, LoggedIn};
use crate::bodies;
use crate::tunnel::Arrival;

/// Names the query, whose record says why a download was cut short.
const QUERY_HEADER: &str = "crossdock-query";

/// Statements are numbered from 1.
pub(super) async fn run(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Extension(arrival): Extension<Arrival>,
    Extension(runs): Extension<Runs>,
    Path((file_type, number)): Path<(FileType, usize)>,
    request: Request,
) -> Result<Response, HttpError> {
    if request.version() < Version::HTTP_11 {
        let error =
            ErrorKind::Unsupported.with("over HTTP/1.0, a download that is cut short would look whole");
        return Err(error.with_hint("Have the proxy use HTTP/1.1.").into());
    }
    let user_id = user.id;
    let mut session = database.session(user).after_waiting(arrival.waited);
    if let FileType::Parquet = file_type {
        session = session.with_fixed_scales();
    }
    let allowance = session.allowance();
    let run = runs.begin(user_id, request.headers(), session.backend())?;
    let (text, _charge) = match text_of(request, &allowance).await {
        Ok(read) => read,
        Err(rejection) => return Ok(rejection.into_response()),
    };
    let statements = session.parse_request(text).await?;
    let rows = start(&mut session, &statements, number, &run).await?;
    let query = rows.query().map(|id| id.to_string()).unwrap_or_default();
    let encoder = Encoder::new(file_type, rows.columns())?;
    let download = Download { rows, encoder, memory: allowance.nothing(), session, _run: run };
    let (first, download) = download.next_piece().await?;
    let rest = stream::try_unfold(download, |download| async {
        match download {
            Some(download) => download.next_piece().await.map(Some),
            None => Ok(None),
        }
    });
    let body = bodies::outgoing(Body::from_stream(stream::iter([Ok(first)]).chain(rest)), allowance);
    Ok(([(CONTENT_TYPE.as_str(), file_type.media_type()), (QUERY_HEADER, &query)], body).into_response())
}

/// Of the statements before the one that is wanted, only those that set the session up are run.
async fn start(session: &mut Session, statements: &[Statement], number: usize, run: &Run) -> Result<Rows> {
    if !statements.iter().all(|statement| statement.may_start_early() || statement.lasts_for_the_session()) {
        let error = ErrorKind::Unsupported.with("a download runs its text again, so that may only read");
        return Err(error.with_hint("Nothing was run. Run the query by itself, and download that."));
    }
    let no_rows =
        || ErrorKind::InvalidArgument.with(format!("statement {number} is not one that returns rows"));
    let (wanted, earlier) = statements.get(..number).and_then(<[_]>::split_last).ok_or_else(no_rows)?;
    for statement in earlier.iter().filter(|statement| statement.lasts_for_the_session()) {
        run.check_not_cancelled()?;
        session.begin_implicit_block();
        if let Outcome::Rows(rows) = session.execute(statement, Vec::new()).await? {
            rows.discard().await?;
        }
    }
    run.check_not_cancelled()?;
    match session.execute(wanted, Vec::new()).await? {
        Outcome::Rows(rows) => Ok(rows),
        _ => Err(no_rows()),
    }
}

struct Download {
    rows: Rows,
    encoder: Encoder,
    memory: Charge,
    session: Session,
    _run: Run,
}

impl Download {
    /// Returns some bytes, and itself unless they are the last.
    async fn next_piece(mut self) -> Result<(Vec<u8>, Option<Self>)> {
        loop {
            let mut encoder = self.encoder;
            let Some(batch) = self.rows.try_next().await? else {
                self.session.end_implicit_block().await?;
                return Ok((blocking(|| encoder.finish()).await?, None));
            };
            self.memory.resize(2 * (encoder.memory_bytes() + batch.get_array_memory_size()))?;
            let piece;
            (piece, self.encoder) = blocking(move || Ok((encoder.write(&batch)?, encoder))).await?;
            if !piece.is_empty() {
                return Ok((piece, Some(self)));
            }
        }
    }
}
