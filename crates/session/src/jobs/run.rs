//! Ties the commits of a job's statement to the job's record.

use std::sync::Arc;

use crossdock_catalog::{JobOrigin, Milestone, ReadSet, Receipt, StatementScope};
use crossdock_protocol::Result;
use crossdock_sql::{StatementKind, ast};

use super::record::{Job, JobState, Values, key_of, pins_key_of, to_json};
use crate::resumption::Source;
use crate::{Outcome, Session, Statement};

/// One try at a job's statement.
pub(crate) struct JobRun {
    pub id: String,
    /// See [`Job::receipt`].
    pub(super) receipt: Option<Receipt>,
    pub(super) origin: JobOrigin,
    pub read_set: ReadSet,
}

/// The statement's command tag, without its count of rows.
fn command_of(statement: &Statement) -> &'static str {
    match statement.syntax() {
        Some(ast::Statement::Insert(_)) => "INSERT 0",
        Some(ast::Statement::Update(_)) => "UPDATE",
        Some(ast::Statement::Delete(_)) => "DELETE",
        Some(ast::Statement::Merge(_)) => "MERGE",
        Some(_) => "SELECT",
        None if statement.changes_tables() => "OPTIMIZE",
        None => "COPY",
    }
}

impl JobRun {
    /// Returns a scope in which the statement keeps the job's record up to date.
    pub fn scope(&self, statement: &Statement) -> StatementScope {
        let id = self.id.clone();
        let command = command_of(statement);
        let hook = move |milestone: &Milestone, values: &mut Values| {
            let job = Job::find(values, &id)?.unless_ended()?;
            let job = match milestone {
                Milestone::Pinned(read_set) => {
                    values.insert(pins_key_of(&id), to_json(read_set)?);
                    job
                }
                Milestone::Publishing { rows, receipt } => Job {
                    state: JobState::Committing,
                    tag: Some(format!("{command} {rows}")),
                    receipt: Some(receipt.clone()),
                    ..job
                },
                Milestone::Exported => {
                    let tag = job.tag.clone().unwrap_or_default();
                    job.end(Ok(tag))
                }
            };
            job.save(values)
        };
        StatementScope::with_hook(Box::new(hook), self.receipt.clone(), self.origin, pins_key_of(&self.id))
    }
}

impl Session {
    fn job(&self) -> Option<&JobRun> {
        match &self.execution.as_ref()?.resumption.as_ref()?.source {
            Source::Job(job) => Some(job),
            Source::Query(_) => None,
        }
    }

    /// For a job that may no longer write outside the cluster. Returns its command tag if the destination bears its mark.
    /// The count of its rows went with the root that recorded its end.
    pub(super) async fn find_published(&self, job: JobOrigin, statement: &Statement) -> Option<&'static str> {
        let catalog = self.database.coordinator().catalog();
        let has_mark = match &statement.parsed.kind {
            StatementKind::Export(export) => {
                catalog.has_export_of(job, &export.url, self.is_administrator()).await
            }
            _ => catalog.has_commit_of(job, &self.attached_target(statement)?).await,
        };
        command_of(statement).split(' ').next().filter(|_| has_mark == Ok(true))
    }

    /// Makes a job succeed if, and only if, the session's transaction commits.
    pub(crate) fn end_job_with_transaction(&mut self, outcome: &Outcome) -> Result<()> {
        let (Some(job), Outcome::Done(tag)) = (self.job(), outcome) else { return Ok(()) };
        let id = job.id.clone();
        let tag = tag.clone();
        self.catalog.update_value(&pins_key_of(&id), Arc::new(|_| Ok(String::new())))?;
        let key = key_of(&id);
        let succeed =
            move |json: Option<&str>| to_json(&Job::decode(&id, json)?.unless_ended()?.end(Ok(tag.clone())));
        self.catalog.update_value(&key, Arc::new(succeed))
    }
}
