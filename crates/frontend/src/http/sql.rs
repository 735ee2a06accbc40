//! Runs what is typed into the console's editor. Closing the request cancels it, and so does [`super::runs`].

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::DataType;
use axum::extract::{FromRequest, Request, State};
use axum::response::{IntoResponse, Response};
use axum::{Extension, Json};
use crossdock_coordinator::Charge;
use crossdock_expression::{cast, check_escapes};
use crossdock_plan::type_name;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_session::{Database, Outcome, Rows, Session, Statement, blocking};
use futures::StreamExt;
use serde_json::{Value, json};

use super::runs::{Run, Runs};
use super::{HttpError, LoggedIn};
use crate::bodies;
use crate::tunnel::Arrival;

const SHOWN_ROWS: usize = 1000;
const SHOWN_BYTES: usize = 8 << 20;

/// The statements share one session, and the last one's outcome is the answer. The session ends with the
/// request, so nothing may be left for the next one to rely on.
pub(super) async fn run(
    State(database): State<Database>,
    LoggedIn(user): LoggedIn,
    Extension(arrival): Extension<Arrival>,
    Extension(runs): Extension<Runs>,
    request: Request,
) -> Result<Response, HttpError> {
    if request.uri().query().is_some_and(|query| !query.is_empty()) {
        let error = ErrorKind::InvalidArgument.with("this URL takes no parameters");
        return Err(error.with_hint("Nothing was run. For a setting, begin the text with SET.").into());
    }
    let user_id = user.id;
    let mut session = database.session(user).after_waiting(arrival.waited);
    let run = runs.begin(user_id, request.headers(), session.backend())?;
    let (head, body) = request.into_parts();
    let (body, _charge) = bodies::incoming(body, &session.allowance(), |refusal| refusal);
    let text = match String::from_request(Request::from_parts(head, body), &()).await {
        Ok(text) => text,
        Err(rejection) => return Ok(rejection.into_response()),
    };
    let statements = session.parse_request(text).await?;
    if Statement::expect_more_to_follow(&statements) {
        let message = "the console keeps no transaction, setting or temporary table from one run to the next";
        let hint =
            "Nothing was run. Send them with the statements that need them, and end a transaction there too.";
        return Err(ErrorKind::Unsupported.with(message).with_hint(hint).into());
    }
    let (mut kept, mut progress) = (session.allowance().nothing(), Progress::default());
    match run_all(&database, &mut session, &statements, &run, &mut kept, &mut progress).await {
        Ok(mut answer) => {
            answer["warnings"] = progress.warnings.into();
            Ok(Json(answer).into_response())
        }
        Err(error) => Err(progress.explain(error).into()),
    }
}

/// What the statements so far have done that a later failure does not take back.
#[derive(Default)]
struct Progress {
    /// The number of the last statement that was a `COMMIT`, or submitted a job.
    last_commit: Option<usize>,
    /// A warning may say that a statement has committed by itself.
    warnings: Vec<String>,
}

impl Progress {
    fn explain(self, mut error: Error) -> Error {
        if let Some(number) = self.last_commit {
            error.message += &format!(" (statement {number} had already committed)");
        }
        if !self.warnings.is_empty() {
            error.message += &format!(" (an earlier statement warned: {})", self.warnings.join("; "));
        }
        // A change that is in doubt says so in its own hint.
        if error.kind != ErrorKind::Cancelled || error.hint.is_some() {
            return error;
        }
        match self.last_commit.is_none() && self.warnings.is_empty() {
            true => error.with_hint("Nothing was committed."),
            false => error.with_hint("Nothing else was committed."),
        }
    }
}

async fn run_all(
    database: &Database,
    session: &mut Session,
    statements: &[Statement],
    run: &Run,
    kept: &mut Charge,
    progress: &mut Progress,
) -> Result<Value> {
    let mut answer = json!({"tag": ""});
    for (number, statement) in (1..).zip(statements) {
        run.check_not_cancelled()?;
        if statements.len() > 1 {
            session.begin_implicit_block();
        }
        let outcome = session.execute(statement, Vec::new()).await?;
        progress.warnings.extend(session.take_warnings());
        if statement.submits_a_job() || matches!(&outcome, Outcome::Done(tag) if tag == "COMMIT") {
            progress.last_commit = Some(number);
        }
        answer = match outcome {
            // What follows a query runs only if all of that query succeeds.
            Outcome::Rows(rows) | Outcome::Copy(rows, _) if number < statements.len() => {
                rows.discard().await?;
                continue;
            }
            Outcome::Rows(rows) | Outcome::Copy(rows, _) => first_rows(database, rows, kept).await?,
            Outcome::Done(tag) => json!({ "tag": tag }),
            Outcome::Deallocate { tag, .. } => json!({ "tag": tag }),
            Outcome::CopyIn(..) => {
                return Err(ErrorKind::Unsupported.with("COPY FROM needs a PostgreSQL client"));
            }
        };
    }
    session.end_implicit_block().await?;
    progress.warnings.extend(session.take_warnings());
    Ok(answer)
}

/// `kept` grows by the rows that are shown.
async fn first_rows(database: &Database, mut result: Rows, kept: &mut Charge) -> Result<Value> {
    let (mut rows, mut bytes, mut complete) = (Vec::new(), 0, true);
    while complete && let Some(batch) = result.next().await.transpose()? {
        let wanted = batch.slice(0, batch.num_rows().min(SHOWN_ROWS + 1 - rows.len()));
        for row in blocking(move || texts(&wanted)).await? {
            bytes += row.iter().flatten().map(String::len).sum::<usize>();
            complete &= rows.len() < SHOWN_ROWS && bytes <= SHOWN_BYTES;
            rows.extend(complete.then_some(row));
        }
        let values = rows.len() * result.columns().len();
        kept.resize(kept.bytes().max(2 * (bytes + values * size_of::<Value>())))?;
    }
    if let Some(query) = result.query().filter(|_| !complete) {
        database.coordinator().finish_early(query);
    }
    let columns = result.columns().iter().map(|column| {
        json!({"name": column.name, "type": type_name(&column.data_type), "numeric": crossdock_plan::is_number(&column.data_type)})
    });
    let query = result.query().map(|id| id.to_string());
    Ok(json!({"query": query, "columns": columns.collect::<Value>(), "rows": rows, "complete": complete}))
}

fn texts(batch: &RecordBatch) -> Result<Vec<Vec<Option<String>>>> {
    check_escapes(batch.columns())?;
    let columns =
        batch.columns().iter().map(|column| Ok(cast(column, &DataType::Utf8View)?.as_string_view().clone()));
    let columns = columns.collect::<Result<Vec<_>>>()?;
    let row = |row| {
        columns.iter().map(|column| column.is_valid(row).then(|| column.value(row).to_owned())).collect()
    };
    Ok((0..batch.num_rows()).map(row).collect())
}
