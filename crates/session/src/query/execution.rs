//! What is kept of a running statement, so that another coordinator can go on with it.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::sync::atomic::AtomicU32;
use std::sync::atomic::Ordering::Relaxed;

use chrono::{DateTime, Utc};
use crossdock_catalog::{Footprint, ReadSet, StatementScope};
use crossdock_coordinator::{Key, Orphan, QueryHandle, Resumable};
use crossdock_plan::Literal;
use crossdock_protocol::QueryId;
use datafusion_common::ScalarValue;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::settings::Settings;

/// What a checkpoint says of its statement. Later versions must go on reading this form.
#[derive(Default, Serialize, Deserialize)]
#[serde(default)]
pub(super) struct StoredStatement {
    /// A digest of the text, the parameters and the settings.
    pub(super) digest: Option<Key>,
    /// It is `None` if the statement cannot be resumed by its id.
    pub(super) sql: Option<String>,
    pub(super) parameters: Vec<Literal>,
    pub(super) settings: BTreeMap<String, String>,
    /// What `now()` and `statement_timestamp()` give, in microseconds.
    pub(super) times: (i64, i64),
    /// The catalog's revision when the statement began.
    pub(super) revision: u64,
    /// See [`crate::User::login_mark`].
    pub(super) login: Option<u64>,
    pub(super) job: Option<String>,
}

/// Takes the place of the session's own state while a statement goes on under another coordinator.
pub(crate) struct Resumption {
    pub parameters: Vec<ScalarValue>,
    pub settings: BTreeMap<String, String>,
    pub times: (DateTime<Utc>, DateTime<Utc>),
    pub revision: u64,
    pub source: Source,
}

pub(crate) enum Source {
    /// A prepared statement may last as long as its session, so it must not hold the orphan and its table versions.
    Query(QueryId),
    Job(Box<crate::jobs::JobRun>),
}

/// The statement that a session is executing.
pub(crate) struct Execution {
    pub facts: Arc<Facts>,
    pub resumption: Option<Arc<Resumption>>,
    /// What the statement read before. It is emptied when the statement starts over after a conflict.
    pub earlier_reads: ReadSet,
    pub(super) predecessors: Vec<Arc<Orphan>>,
    pub(super) queries_begun: AtomicU32,
}

/// Nothing is made of these unless one of the statement's queries is long, or an earlier coordinator has left some.
pub(crate) struct Facts {
    pub scope: Arc<StatementScope>,
    pub(super) parsed: crossdock_sql::Statement,
    pub(super) parameters: Vec<ScalarValue>,
    pub(super) settings: Settings,
    pub(super) times: (DateTime<Utc>, DateTime<Utc>),
    pub(super) revision: u64,
    pub(super) stores_rows: bool,
    pub(super) can_resume: bool,
    pub(super) login: u64,
    pub(super) job: Option<String>,
}

impl Facts {
    fn literals(&self) -> Vec<Literal> {
        self.parameters.iter().cloned().map(Literal).collect()
    }

    pub(super) fn digest(&self) -> Option<Key> {
        let mut settings = self.settings.chosen_for(self.parsed.dialect);
        // It changes only how the result is reached, and two coordinators may differ in its default.
        settings.remove("result_cache");
        Key::builder("statement").with(self.parsed.text()).with(&self.literals()).with(&settings).finish()
    }
}

impl Resumable for Facts {
    fn share_footprint(&self) -> Footprint {
        let mut footprint = self.scope.share_footprint();
        footprint.stores_rows = self.stores_rows;
        footprint
    }

    fn resumable_write(&self) -> Option<Uuid> {
        self.scope.shared_write().filter(|_| self.can_resume)
    }

    fn description(&self) -> serde_json::Value {
        let stored = StoredStatement {
            login: Some(self.login),
            digest: self.digest(),
            sql: self.can_resume.then(|| self.parsed.text().to_owned()),
            parameters: if self.can_resume { self.literals() } else { Vec::new() },
            settings: self.settings.chosen_for(self.parsed.dialect),
            times: (self.times.0.timestamp_micros(), self.times.1.timestamp_micros()),
            revision: self.revision,
            job: self.job.clone(),
        };
        serde_json::to_value(stored).unwrap_or_default()
    }
}

pub(super) fn stored_statement(orphan: &Orphan) -> StoredStatement {
    StoredStatement::deserialize(&orphan.statement).unwrap_or_default()
}

pub(crate) fn job_of(orphan: &Orphan) -> Option<String> {
    stored_statement(orphan).job
}

impl Execution {
    /// Lets a new query of the statement adopt work, and be adopted.
    pub fn attach(&self, handle: &mut QueryHandle) {
        let ordinal = self.queries_begun.fetch_add(1, Relaxed);
        handle.allow_adoption(self.facts.clone(), ordinal);
        if let Some(orphan) = self.predecessors.iter().find(|orphan| orphan.ordinal == ordinal) {
            handle.adopt(orphan.clone(), self.resumption.is_some());
        }
    }

    /// `RESUME QUERY` fails if it cannot read what it read before. A job reads the present instead.
    pub fn may_start_over(&self) -> bool {
        self.facts.job.is_some() || !self.facts.scope.has_left_earlier_state()
    }
}
