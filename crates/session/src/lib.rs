//! Runs a logged-in user's statements: who they are, what they may do, and what each statement means.
//!
//! Every client protocol opens a [`Session`] on the one [`Database`], and gets [`Outcome`]s back.
//! [`Session::execute`] is the way in, and `query.rs` takes a `SELECT` from there to the coordinator.
//! This crate knows nothing of sockets or message formats, nor of tasks beyond showing them.

mod activity;
mod audited;
mod canceller;
mod column_names;
mod copy;
mod cursors;
mod database;
mod epoch;
mod jobs;
mod maintenance;
mod narrowing;
mod pending_commits;
mod pg_catalog;
mod plan_cache;
mod query;
mod quotient_columns;
mod relations;
mod resumption;
mod revocation;
mod rights;
mod rows;
mod search_path;
mod session;
mod set_config;
mod settings;
mod statement;
mod system;
mod tables;
mod transaction;
mod upgrade;
mod user_changes;
mod view_rights;
mod view_sources;

pub use activity::Backend;
pub use canceller::Canceller;
pub use column_names::keep_column_histories;
pub use copy::{BadRow, CopyFormat, LineFormat};
pub use crossdock_audit::{Audit, Entry, without_inserted_values, without_literals};
pub use crossdock_pg_catalog::{PostgresType, ScalarType};
pub use crossdock_resources::blocking;
pub use crossdock_sql::DATABASE_NAME;
pub use crossdock_sql::{ast::Ident, in_zone, job_literal, parse_name, submission, with_numbered_parameters};
pub use crossdock_users::{Role, S3Key, User, Users, Verifier};
pub use database::Database;
pub use jobs::{Job, JobState, JobStatus};
pub use maintenance::MaintenanceStatus;
pub use query::Description;
pub use relations::{Relation, RelationKind};
pub use rows::{Column, Rows};
pub use session::{Outcome, Session};
pub use statement::{Purpose, Statement};
pub use tables::{IfExists, Load, LoadColumn, check_row_size};
pub use transaction::{Moment, TransactionState};

crossdock_catalog::prove_thread_safe_once!(Database, Session, Statement);
