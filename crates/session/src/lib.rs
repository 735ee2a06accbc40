//! Runs a logged-in user's statements: who they are, what they may do, and what each statement means.
//!
//! Every client protocol opens a [`Session`] on the one [`Database`], and gets [`Outcome`]s back.
//! [`Session::execute`] is the way in, and `query.rs` takes a `SELECT` from there to the coordinator.
//! This crate knows nothing of sockets or message formats, nor of tasks beyond showing them.

mod activity;
mod audit;
mod canceller;
mod claims;
mod column_names;
mod copy;
mod cursors;
mod database;
mod epoch;
mod groups;
mod jobs;
mod maintenance;
mod narrowing;
mod pending_commits;
mod pg_catalog;
mod plan_cache;
mod query;
mod quotient_columns;
mod redactors;
mod relations;
mod resumption;
mod revocation;
mod rights;
mod rows;
mod search_path;
mod session;
mod set_config;
mod settings;
mod shorthand;
mod statement;
mod system;
mod table_builder;
mod tables;
mod throttle;
mod transaction;
mod types;
mod upgrade;
mod user_changes;
mod users;
mod verifier;
mod view_rights;
mod view_sources;

pub use activity::Backend;
pub use audit::{Audit, Entry};
pub use canceller::Canceller;
pub use column_names::keep_column_histories;
pub use copy::{BadRow, CopyFormat, LineFormat};
pub use crossdock_resources::blocking;
pub use crossdock_sql::DATABASE_NAME;
pub use crossdock_sql::{ast::Ident, in_zone, job_literal, parse_name, submission, with_numbered_parameters};
pub use database::Database;
pub use jobs::{Job, JobState, JobStatus};
pub use maintenance::MaintenanceStatus;
pub use query::Description;
pub use redactors::{without_inserted_values, without_literals};
pub use relations::{Relation, RelationKind};
pub use rows::{Column, Rows};
pub use session::{Outcome, Session};
pub use statement::{Purpose, Statement};
pub use tables::{IfExists, Load, LoadColumn, check_row_size};
pub use transaction::{Moment, TransactionState};
pub use types::{PostgresType, ScalarType};
pub use users::{Role, S3Key, User, Users};
pub use verifier::Verifier;

crossdock_catalog::prove_thread_safe_once!(Database, Session, Statement);
