//! Runs a logged-in user's statements: who they are, what they may do, and what each statement means.
//!
//! Every client protocol opens a [`Session`] on the one [`Database`], and gets [`Outcome`]s back.
//! [`Session::execute`] is the way in, and `query.rs` takes a `SELECT` from there to the coordinator.
//! This crate knows nothing of sockets or message formats, nor of tasks beyond showing them.

mod canceller;
mod copy;
mod cursors;
mod database;
mod pg_catalog;
mod query;
mod relations;
mod rows;
mod session;
mod settings;
mod shorthand;
mod statement;
mod system;
mod table_builder;
mod tables;
mod transaction;
mod types;
mod users;
mod verifier;

use std::sync::Arc;

pub use canceller::Canceller;
pub use copy::{CopyFormat, LineFormat};
use crossdock_expression::{StopCheck, stoppable};
use crossdock_protocol::{ErrorKind, Result};
pub use crossdock_sql::DATABASE_NAME;
pub use database::Database;
pub use query::Description;
pub use relations::{Relation, RelationKind};
pub use rows::{Column, Rows};
pub use session::{Outcome, Session};
pub use statement::Statement;
pub use transaction::TransactionState;
pub use types::{PostgresType, ScalarType};
pub use users::{Role, User, Users, wrong_password};
pub use verifier::Verifier;

/// Runs a computation off the I/O threads. If it panics, only its statement fails.
/// Dropping the future stops any expression that it is evaluating, such as a constant of a plan.
pub async fn blocking<T: Send + 'static>(work: impl FnOnce() -> Result<T> + Send + 'static) -> Result<T> {
    let awaited = Arc::new(());
    let waiter = Arc::downgrade(&awaited);
    let check: StopCheck = Arc::new(move || match waiter.strong_count() {
        0 => Err(ErrorKind::Cancelled.with("the statement has ended")),
        _ => Ok(()),
    });
    let work = move || stoppable(&check, work);
    let work = crossdock_resources::AbortOnDropHandle::new(tokio::task::spawn_blocking(work));
    work.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))?
}
