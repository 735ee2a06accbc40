//! Lets a statement go on from one that died with its coordinator.
//!
//! A statement that is *sent again* is a new one, with a new snapshot and a new time. It is only offered the dead one's
//! work, and the coordinator adopts what is still right. `RESUME QUERY` stands for the dead statement itself, with its
//! settings, its time and its table versions. Either is bound afresh, with the user's present rights.

use std::sync::Arc;
use std::sync::atomic::AtomicU32;

use chrono::DateTime;
use crossdock_catalog::{ReadSet, StatementScope, may_have_landed};
use crossdock_coordinator::{Orphan, Resumable};
use crossdock_protocol::messages::GRACE_PERIOD;
use crossdock_protocol::{ErrorKind, QueryId, Result};
use crossdock_sql::Dialect;
use crossdock_sql::StatementKind;
use datafusion_common::ScalarValue;
use futures::FutureExt;

use super::execution::{Execution, Facts, Resumption, Source, StoredStatement, job_of, stored_statement};
use crate::settings::Settings;
use crate::{Purpose, Session, Statement, TransactionState};

const LOOK_FIRST: &str = "If it is a write, it may have committed. Look before you send it again.";

impl Session {
    /// Puts in the place of each `RESUME QUERY` the statement that it stands for, so that every protocol can treat it as that.
    pub(crate) async fn parse_and_resolve(&self, text: String, dialect: Dialect) -> Result<Vec<Statement>> {
        let mut statements = self.parse_afresh(text, dialect).await?;
        for statement in &mut statements {
            if let StatementKind::ResumeQuery(id) = &statement.parsed.kind {
                *statement = self.statement_to_resume(id.parse()?).await?;
            }
        }
        Ok(statements)
    }

    async fn statement_to_resume(&self, id: QueryId) -> Result<Statement> {
        let is_it =
            |orphan: &Arc<Orphan>| (orphan.query == id || orphan.run == id) && orphan.user_id == self.user.id;
        let Some(orphan) = self.database.coordinator().orphans().await.into_iter().find(is_it) else {
            let hint = format!(
                "Only its own user can resume a long query, once, within {} s of a failover. {LOOK_FIRST}",
                GRACE_PERIOD.as_secs()
            );
            return Err(ErrorKind::UndefinedObject
                .with(format!("there is no query {id} to resume"))
                .with_hint(hint));
        };
        if self.database.coordinator().was_cancelled(&orphan).await {
            self.database.coordinator().give_up(&orphan);
            return Err(
                ErrorKind::UndefinedObject.with(format!("query {id} was cancelled, and cannot be resumed"))
            );
        }
        self.user.check_login_mark(stored_statement(&orphan).login)?;
        let StoredStatement { sql: Some(sql), parameters, settings, times, revision, .. } =
            stored_statement(&orphan)
        else {
            let message = format!(
                "query {id} cannot be resumed, because it belonged to a transaction or a job, could read temporary tables, or held a secret"
            );
            let hint = if job_of(&orphan).is_some() {
                "A job goes on by itself."
            } else if orphan.inheritance.may_have_committed() {
                LOOK_FIRST
            } else {
                "Send the statement again, with the rest of its transaction. It will adopt the finished work."
            };
            return Err(ErrorKind::Unsupported.with(message).with_hint(hint));
        };
        let time = |micros| DateTime::from_timestamp_micros(micros).unwrap_or_default();
        let resumption = Resumption {
            parameters: parameters.into_iter().map(|literal| literal.0).collect(),
            settings,
            times: (time(times.0), time(times.1)),
            revision,
            source: Source::Query(orphan.query),
        };
        self.parse_resumed(sql, resumption).await
    }

    pub(crate) async fn parse_resumed(&self, sql: String, resumption: Resumption) -> Result<Statement> {
        let statement = self.parse_afresh(sql, Settings::dialect_among(&resumption.settings)?).await?.pop();
        Ok(statement
            .ok_or_else(|| ErrorKind::Corrupt.with("the stored statement is empty"))?
            .resumed(resumption))
    }

    pub(crate) async fn describe_resumed(
        &self,
        statement: &Statement,
        resumption: &Resumption,
    ) -> Result<crate::Description> {
        let mut session = self.database.session(self.user.clone());
        session.settings = self.settings.with_chosen(&self.user, &resumption.settings);
        session.shows_exact_numbers = self.shows_exact_numbers;
        session.destination = self.destination;
        let is_it =
            |orphan: &Arc<Orphan>| matches!(resumption.source, Source::Query(id) if id == orphan.query);
        if let Some(orphan) = self.orphans_for(statement).await.into_iter().find(is_it) {
            session.catalog.take_snapshot();
            session.catalog.return_to(orphan.inheritance.read_set(), &StatementScope::default())?;
        }
        let declared = resumption.parameters.iter().map(|value| Some(value.data_type())).collect();
        let description = Box::pin(session.describe_statement(statement, declared)).await?;
        Ok(crate::Description { parameters: Vec::new(), ..description })
    }

    /// Call it once the statement's clock has started, and before it takes its snapshot.
    pub(crate) async fn begin_execution(
        &self,
        statement: &Statement,
        parameters: &[ScalarValue],
    ) -> Result<Execution> {
        let resumption = statement.resumption.clone();
        if resumption.is_some() && !self.is_first_of_implicit_transaction() {
            return Err(ErrorKind::ActiveTransaction.with("RESUME QUERY cannot run inside a transaction block, or in a session that has temporary tables"));
        }
        let source = resumption.as_ref().map(|resumption| &resumption.source);
        let job = if let Some(Source::Job(job)) = source { Some(job) } else { None };
        let is_independent = if self.stores_rows {
            // Every protocol begins a block unless it knows that no other statement shares the transaction.
            self.block.is_none() && self.is_first_of_implicit_transaction()
        } else {
            !self.catalog.has_changes()
        };
        let facts = Arc::new(Facts {
            scope: Arc::new(job.map(|job| job.scope(statement)).unwrap_or_default()),
            parsed: statement.parsed.clone(),
            parameters: parameters.to_vec(),
            settings: self.settings.clone(),
            times: resumption.as_ref().map_or_else(|| self.times(), |resumption| resumption.times),
            revision: self.catalog.revision_at_begin(),
            stores_rows: self.stores_rows,
            login: self.user.login_mark(),
            can_resume: is_independent && job.is_none() && !statement.has_masked_secrets(),
            job: job.map(|job| job.id.clone()),
        });
        let mut predecessors = self.orphans_for(statement).await;
        match source {
            Some(Source::Query(wanted)) => predecessors.retain(|orphan| orphan.query == *wanted),
            Some(Source::Job(_)) => predecessors.retain(|orphan| job_of(orphan) == facts.job),
            None => predecessors.retain(|orphan| {
                let stored = stored_statement(orphan);
                stored.job.is_none() && stored.digest.is_some() && stored.digest == facts.digest()
            }),
        }
        if self.stores_rows {
            let is_resumed = matches!(source, Some(Source::Query(_)));
            let uncommitted = predecessors
                .iter()
                .find(|orphan| facts.scope.take_write(&orphan.inheritance, is_resumed))
                .cloned();
            // A job's own record proves that it has not committed.
            if uncommitted.is_some() || job.is_none() {
                predecessors = Vec::from_iter(uncommitted);
            }
        }
        let earlier_reads = match (source, predecessors.first()) {
            (Some(Source::Query(_)), Some(orphan)) => orphan.inheritance.read_set().clone(),
            (Some(Source::Query(id)), None) => {
                let message = format!("query {id} can no longer be resumed");
                return Err(ErrorKind::UndefinedObject.with(message).with_hint(LOOK_FIRST));
            }
            (Some(Source::Job(job)), _) => job.read_set.clone(),
            (None, _) => ReadSet::default(),
        };
        Ok(Execution { facts, resumption, earlier_reads, predecessors, queries_begun: AtomicU32::new(0) })
    }

    /// Holds back the news that a write was cancelled until no successor would resume it.
    pub(crate) async fn end_execution<T>(&mut self, outcome: Result<T>) -> Result<T> {
        let write = self.execution.take().and_then(|execution| execution.facts.resumable_write());
        let is_cancelled = outcome
            .as_ref()
            .is_err_and(|error| error.kind == ErrorKind::Cancelled && !may_have_landed(error));
        if let Some(write) = write.filter(|_| is_cancelled) {
            Box::pin(self.database.coordinator().record_cancel(write)).await?;
        }
        outcome
    }

    /// The same for a read that a protocol has cancelled by dropping its rows.
    pub async fn forget_cancelled_read(&self) {
        let query = self.backend.status.lock().query.clone();
        if let Some(query) = query {
            query.forget_if_cancelled().await;
        }
    }

    /// The cluster can be watched while a new coordinator is still reading the checkpoints.
    async fn orphans_for(&self, statement: &Statement) -> Vec<Arc<Orphan>> {
        let coordinator = self.database.coordinator();
        let mut orphans = match coordinator.orphans().now_or_never() {
            Some(orphans) => orphans,
            None if statement.purpose() == Purpose::Other => coordinator.orphans().await,
            None => Vec::new(),
        };
        orphans.retain(|orphan| orphan.user_id == self.user.id);
        orphans
    }

    fn is_first_of_implicit_transaction(&self) -> bool {
        self.transaction_state() == TransactionState::Idle
            && !self.catalog.has_changes()
            && !self.catalog.has_snapshot()
    }
}
