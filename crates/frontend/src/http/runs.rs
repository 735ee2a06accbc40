//! Lets a client watch a run, and cancel it and still hear its answer, which alone says whether a write has committed.

use std::collections::HashMap;
use std::collections::hash_map::Entry;
use std::sync::Arc;

use axum::extract::{Path, State};
use axum::http::HeaderMap;
use axum::{Extension, Json};
use crossdock_protocol::{ErrorKind, Result, UserId};
use crossdock_session::{Backend, Database};
use parking_lot::Mutex;
use serde_json::{Value, json};
use tokio_util::sync::CancellationToken;

use super::status::query_json;
use super::{HttpError, LoggedIn};

/// The client chooses this header's value, since it must know the name before any answer has come.
const NAME_HEADER: &str = "crossdock-run";

/// Each user has names of their own.
type Key = (UserId, Vec<u8>);

/// The runs in flight that have a name.
#[derive(Clone, Default)]
pub(super) struct Runs(Arc<Mutex<HashMap<Key, Target>>>);

#[derive(Clone)]
struct Target {
    backend: Arc<Backend>,
    cancelled: CancellationToken,
}

/// A run can be cancelled until this is dropped.
pub(super) struct Run {
    runs: Runs,
    key: Option<Key>,
    cancelled: CancellationToken,
}

impl Runs {
    pub fn begin(&self, user: UserId, headers: &HeaderMap, backend: &Arc<Backend>) -> Result<Run> {
        let key = headers.get(NAME_HEADER).map(|name| (user, name.as_bytes().to_vec()));
        let cancelled = CancellationToken::new();
        if let Some(key) = key.clone() {
            match self.0.lock().entry(key) {
                Entry::Occupied(_) => {
                    return Err(ErrorKind::AlreadyExists.with("a run of that name is in flight"));
                }
                Entry::Vacant(place) => {
                    place.insert(Target { backend: backend.clone(), cancelled: cancelled.clone() });
                }
            }
        }
        Ok(Run { runs: self.clone(), key, cancelled })
    }
}

impl Run {
    /// A cancel stops the statement that is executing. This check keeps the next one from starting.
    pub fn check_not_cancelled(&self) -> Result<()> {
        match self.cancelled.is_cancelled() {
            true => Err(ErrorKind::Cancelled.with("canceling statement due to user request")),
            false => Ok(()),
        }
    }
}

impl Drop for Run {
    fn drop(&mut self) {
        if let Some(key) = &self.key {
            self.runs.0.lock().remove(key);
        }
    }
}

/// Answers with the run's latest query, if it has begun one.
pub(super) async fn watch(
    State(database): State<Database>,
    Extension(runs): Extension<Runs>,
    LoggedIn(user): LoggedIn,
    Path(name): Path<String>,
) -> Result<Json<Value>, HttpError> {
    database.coordinator().confirm_epoch_or_doubt().await?;
    let target = runs.0.lock().get(&(user.id, name.into_bytes())).cloned();
    let id = target.as_ref().and_then(|target| target.backend.latest_query());
    let query = id.and_then(|id| database.query_status(&user, id));
    Ok(Json(json!({"in_flight": target.is_some(), "query": query.map(|query| query_json(&query, 0))})))
}

/// A cancel can overtake its run, so a client repeats it until the run has been answered.
pub(super) async fn cancel(
    State(database): State<Database>,
    Extension(runs): Extension<Runs>,
    LoggedIn(user): LoggedIn,
    Path(name): Path<String>,
) -> Result<Json<Value>, HttpError> {
    let target = runs.0.lock().get(&(user.id, name.into_bytes())).cloned();
    if let Some(Target { backend, cancelled }) = &target {
        cancelled.cancel();
        database.cancel_statement(&user, backend).await?;
    }
    Ok(Json(json!({"in_flight": target.is_some()})))
}
