//! Detached statements. A job is a write or an export that belongs to no connection, and outlasts coordinators.
//!
//! Its `record` is a value of the catalog, so each change of its state is a fenced commit. A job that writes our own
//! tables becomes `succeeded` in the very commit that adds its rows, and that commit fails unless the job is still
//! running. So it commits at most once, and never after a cancel. The `runner` of each coordinator runs every job that
//! is still running, so it commits at least once. `requests` are what users ask about jobs.

mod publishing;
mod record;
mod requests;
mod run;
mod runner;
mod tasks;

pub use record::{Job, JobState};
pub use requests::JobStatus;
pub(crate) use requests::jobs_table;
pub(crate) use run::JobRun;
pub(crate) use tasks::Runner;
