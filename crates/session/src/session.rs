//! One client's state, and the dispatch of each kind of statement to the code that runs it.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use chrono::{DateTime, Utc};
use crossdock_audit::Details;
use crossdock_catalog::{TEMPORARY_SCHEMA, Transaction, TransactionKind, commit_unless};
use crossdock_coordinator::ExplainFormat;
use crossdock_coordinator::{Allowance, QueryHandle, Seat};
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result, UserId};
use crossdock_sql::{StatementKind, ast, identifier};
use datafusion_common::ScalarValue;
use futures::future::BoxFuture;
use parking_lot::Mutex;

use crate::audited::StatementEntry;
use crate::canceller::unless;
use crate::cursors::Cursors;
use crate::epoch::Deferral;
use crate::query::Deadline;
use crate::resumption::Execution;
use crate::settings::Settings;
use crate::tables::Ingestion;
use crate::transaction::{Block, Moment, TransactionState};
use crate::view_rights::Read;
use crate::{Backend, Canceller, CopyFormat, Database, Entry, Load, Rows, Statement, User, blocking};

/// Shorter text is parsed sooner than another thread would wake.
const INLINE_PARSE_BYTES: usize = 256;

pub struct Session {
    pub(crate) database: Database,
    pub(crate) user: User,
    /// In a session that works as a view's owner, the user who asked for that, and is told its errors.
    pub(crate) client: Option<UserId>,
    pub(crate) settings: Settings,
    /// The catalog, with this session's temporary tables and the changes that it has not committed.
    pub(crate) catalog: Transaction,
    /// Inserted rows that are not in `catalog` yet, by table.
    pub(crate) ingestions: HashMap<TableRef, Ingestion>,
    /// Present during a transaction.
    pub(crate) block: Option<Block>,
    pub(crate) moment: Moment,
    /// See [`Self::take_voided`].
    pub(crate) voided: Option<Moment>,
    /// Present during a statement or a load.
    pub(crate) statement_began: Option<DateTime<Utc>>,
    /// See [`Self::after_waiting`].
    pub(crate) waited: Duration,
    /// Present during a statement that may run a query.
    pub(crate) execution: Option<Execution>,
    pub(crate) cursors: Cursors,
    pub(crate) canceller: Canceller,
    pub(crate) backend: Arc<Backend>,
    pub(crate) warnings: Vec<String>,
    /// The warnings about the files that the statement reads, which are found while the session is shared.
    pub(crate) file_notices: Mutex<std::collections::BTreeSet<String>>,
    pub(crate) seat: Seat,
    /// If set, its queries take their turns as this group, and have none of their user's limits.
    pub(crate) floor: Option<crossdock_coordinator::Floor>,
    allowance: Allowance,
    /// Was begun while the statement waited for the catalog, and becomes its first query.
    pub(crate) early_query: Mutex<Option<(QueryHandle, Deadline)>>,
    pub(crate) runs_a_job: bool,
    /// See [`Self::note_arrivals`].
    pub(crate) arrivals: Option<u64>,
    /// What `arrivals` was when a description last confirmed the epoch.
    pub(crate) confirmed_arrivals: Mutex<Option<u64>>,
    pub(crate) deferral: Mutex<Deferral>,
    /// That of the latest statement that ran beside its check of the epoch.
    pub(crate) probation: Option<crossdock_coordinator::Probation>,
    /// Of the latest statement, for its entry in the audit trail.
    pub(crate) details: Details,
    /// Whether the statement keeps what it reads, where others may read it.
    pub(crate) stores_rows: bool,
    pub(crate) shows_exact_numbers: bool,
    /// Of the query that was bound last.
    pub(crate) reads: Mutex<Vec<Read>>,
}

pub enum Outcome {
    Rows(Rows),
    Copy(Rows, CopyFormat),
    /// The client is to send rows. They are a part of a block, which is implicit if there was none.
    CopyIn(Box<Load>, CopyFormat),
    /// PostgreSQL's command tag, such as `SET` or `INSERT 0 12`.
    Done(String),
    /// Prepared statements belong to the protocol, which should forget this one, or all of them.
    Deallocate {
        statement: Option<String>,
        tag: &'static str,
    },
}

impl Outcome {
    pub(crate) fn done(tag: impl Into<String>) -> Result<Self> {
        Ok(Self::Done(tag.into()))
    }
}

impl Session {
    pub(crate) fn new(database: Database, user: User, wanted_pid: Option<i32>) -> Self {
        let settings = Settings::new(&user, database.coordinator().reuses_results());
        let canceller = Canceller::default();
        Self {
            catalog: database.transaction(&user),
            seat: Seat::default(),
            floor: None,
            allowance: database.allowance(&user),
            early_query: Mutex::default(),
            runs_a_job: false,
            arrivals: None,
            confirmed_arrivals: Mutex::default(),
            deferral: Mutex::default(),
            probation: None,
            details: Details::default(),
            stores_rows: false,
            shows_exact_numbers: true,
            reads: Mutex::default(),
            ingestions: HashMap::new(),
            backend: database.backends().register(user.clone(), canceller.clone(), wanted_pid),
            database,
            user,
            client: None,
            settings,
            block: None,
            moment: Moment::default(),
            voided: None,
            statement_began: None,
            execution: None,
            waited: Duration::ZERO,
            cursors: Cursors::default(),
            canceller,
            warnings: Vec::new(),
            file_notices: Mutex::default(),
        }
    }

    /// A session that works for this one's statement, outside its transaction. It may write whatever the default mode is,
    /// so the statement must have passed [`Self::permit_change`].
    pub(crate) fn session_apart(&self) -> Result<Self> {
        let mut session = self.database.session(self.user.clone());
        session.settings = self.settings.clone();
        session.seat = self.seat.clone();
        session.details = self.details.clone();
        session.settings.set_read_only_by_default(false)?;
        Ok(session)
    }

    /// For a client that is sent the batches themselves, which must then have their columns' types.
    pub fn with_fixed_scales(mut self) -> Self {
        self.shows_exact_numbers = false;
        self
    }

    /// The time that the client has `waited` at another coordinator counts towards the limits of its first statement,
    /// other than those which only set the session up.
    pub fn after_waiting(mut self, waited: Duration) -> Self {
        self.waited = waited;
        self
    }

    pub fn allowance(&self) -> Allowance {
        self.allowance.clone()
    }

    pub fn canceller(&self) -> Canceller {
        self.canceller.clone()
    }

    pub fn backend(&self) -> &Arc<Backend> {
        &self.backend
    }

    /// Shows other sessions the state that this one is in between statements.
    pub fn publish_state(&self) {
        self.backend.set_transaction(self.transaction_state());
        let mut status = self.backend.status.lock();
        self.settings.application_name().clone_into(&mut status.application_name);
        status.attached_database = self.attached_database().map(str::to_owned);
    }

    /// What the last statement had to say beside its outcome.
    pub fn take_warnings(&mut self) -> Vec<String> {
        self.warnings.extend(std::mem::take(self.file_notices.get_mut()));
        std::mem::take(&mut self.warnings)
    }

    pub(crate) async fn parse_afresh(&self, text: String) -> Result<Vec<Statement>> {
        if text.len() <= INLINE_PARSE_BYTES {
            return Statement::parse_all(&text, &self.allowance());
        }
        let (allowance, _text) = (self.allowance(), self.allowance().charge(text.len())?);
        blocking(move || Statement::parse_all(&text, &allowance)).await
    }

    /// Dropping the future cancels the statement.
    pub fn execute<'a>(
        &'a mut self,
        statement: &'a Statement,
        parameters: Vec<ScalarValue>,
    ) -> BoxFuture<'a, Result<Outcome>> {
        Box::pin(async move {
            self.database.audit().wait_for_room(&self.user).await;
            let mut entry = self.begin_entry("statement").of_statement(statement);
            let own_settings = statement.resumption.as_ref().map(|resumption| {
                let settings = self.settings.with_chosen(&self.user, &resumption.settings);
                std::mem::replace(&mut self.settings, settings)
            });
            let parameters =
                statement.resumption.as_ref().map_or(parameters, |resumption| resumption.parameters.clone());
            let outcome = self.execute_for(&entry, statement, parameters).await;
            if let Some(settings) = own_settings {
                self.settings = settings;
            }
            let outcome = self.end_execution(outcome).await;
            self.stop_statement_clock();
            if statement.takes_a_snapshot() {
                self.waited = Duration::ZERO;
            }
            let outcome = self.conclude(outcome).await;
            if let Err(error) = &outcome
                && entry.note_failure_of(statement, error)
            {
                self.backend.status.lock().sql.clear();
            }
            if statement.never_commits() {
                entry.note_no_change();
            }
            let changes_users = matches!(
                statement.parsed.kind,
                StatementKind::User { .. } | StatementKind::Membership { .. }
            );
            if statement.changes_tables() || changes_users || matches!(outcome, Ok(Outcome::CopyIn(..))) {
                self.note_uncommitted_change();
            }
            outcome.map(|outcome| entry.until_end_of(outcome))
        })
    }

    /// The outcome of every statement, load and commit leaves the session through here. An error becomes
    /// the one that the client should hear, and the statement's queries show it too.
    pub(crate) async fn conclude<T>(&self, outcome: Result<T>) -> Result<T> {
        let error = match outcome {
            Ok(value) => return Ok(value),
            Err(error) => error,
        };
        let coordinator = self.database.coordinator();
        let mut error = coordinator.diagnose(error).await;
        if let Some(block) = &self.block {
            error = block.forbid_retry_if_irreversible(error);
        }
        for &query in self.details.queries.lock().iter() {
            coordinator.fail_late(query, &error);
        }
        Err(error)
    }

    /// Takes up the user's present rights, and begins to note what they are used for.
    pub(crate) fn begin_entry(&mut self, action: &'static str) -> Entry {
        let entry = self.database.audit().begin(action, &self.user);
        self.details = entry.details();
        self.early_query.get_mut().take();
        self.execution = None;
        if self.block.is_none() {
            self.catalog.forget_reliances();
        }
        self.catalog.act_as(self.database.users().requester(&self.user));
        self.start_statement_clock();
        entry.watching(&self.catalog).following_changes(self.has_uncommitted_change())
    }

    async fn execute_for(
        &mut self,
        entry: &Entry,
        statement: &Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        let _executing = self.canceller.executing();
        self.warnings.clear();
        self.file_notices.get_mut().clear();
        self.stores_rows =
            statement.changes_tables() || matches!(statement.parsed.kind, StatementKind::Export(_));
        // Statements that are ours alone may hold a password or a key.
        self.backend.begin_statement(if statement.syntax().is_some() || statement.changes_tables() {
            statement.shown_text()
        } else {
            ""
        });
        self.user = self.database.users().refresh(&self.user)?;
        self.check_transaction(statement)?;
        if statement.needs_room_in_the_trail() {
            unless(self.interruption(), self.database.audit().admit_change()).await?;
        }
        if statement
            .resumption
            .as_ref()
            .is_some_and(|resumption| matches!(resumption.source, crate::resumption::Source::Job(_)))
        {
            self.check_lasting(statement)?;
        }
        if !statement.leaves_inserts_gathered() {
            self.finish_ingestions().await?;
        }
        if let Some(resumption) = &statement.resumption {
            self.catalog.begin(TransactionKind::Resumed, resumption.revision);
        }
        let outcome = async {
            let mut check = None;
            if statement.takes_a_snapshot() {
                check = self.confirm_catalog(statement).await?;
                if statement.resumption.is_some()
                    || (statement.begins_with_a_query() && !statement.inserts_only_values())
                {
                    self.execution = Some(self.begin_execution(statement, &parameters).await?);
                }
                self.take_snapshot()?;
            }
            entry.note_start_of(statement);
            let statement = self.qualify(statement);
            let scope =
                self.execution.as_ref().map(|execution| execution.facts.scope.clone()).unwrap_or_default();
            let dispatch = async {
                match check {
                    Some(check) => self.dispatch_beside(check, &statement, parameters).await,
                    None => self.dispatch(&statement, parameters).await,
                }
            };
            scope.run(std::pin::pin!(dispatch)).await
        };
        let outcome = outcome.await;
        self.release_snapshot();
        if let Some((unused, _)) = self.early_query.get_mut().take() {
            unused.succeed().ok();
        }
        outcome
    }

    pub(crate) async fn dispatch(
        &mut self,
        statement: &Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        self.watch_tables_read_for_update(statement)?;
        self.note_targets(statement).await?;
        match &statement.parsed.kind {
            _ if let Some(name) = self.attached_target(statement) => {
                self.change_attached(statement, &name, parameters).await
            }
            StatementKind::Optimize(_)
            | StatementKind::Refresh(_)
            | StatementKind::RenameView(_)
            | StatementKind::Rights(_) => self.change(statement, parameters).await,
            _ if statement.changes_tables() => self.change(statement, parameters).await,
            StatementKind::Sql(syntax) => self.execute_standard(statement, syntax, parameters).await,
            StatementKind::CancelQuery(id) => {
                if !self.database.cancel(&self.user, id.parse()?).await? {
                    self.warnings.push(format!("query {id} had already ended"));
                }
                Outcome::done("CANCEL QUERY")
            }
            StatementKind::Job(job) => Box::pin(self.execute_job_statement(job)).await,
            StatementKind::ResumeQuery(id) => {
                Err(ErrorKind::Internal.with(format!("query {id} was not looked up")))
            }
            StatementKind::Connection(connection) => {
                commit_unless(self.interruption(), self.change_connection(connection)).await
            }
            StatementKind::Export(export) => self.export(statement, export).await,
            StatementKind::Membership { is_grant, roles, members } => {
                self.change_membership(roles, members, *is_grant).await
            }
            StatementKind::User { name, change } => self.change_user(name, change).await,
        }
    }

    async fn execute_standard(
        &mut self,
        statement: &Statement,
        syntax: &ast::Statement,
        parameters: Vec<ScalarValue>,
    ) -> Result<Outcome> {
        use ast::Statement as Sql;
        match syntax {
            Sql::Query(_) if !statement.set_config.is_empty() => {
                self.select_with_set_config(statement, parameters).await.map(Outcome::Rows)
            }
            Sql::Query(_) => self.select(statement, parameters).await.map(Outcome::Rows),
            Sql::Explain {
                analyze,
                options,
                statement: explained,
                format: None,
                query_plan: false,
                estimate: false,
                describe_alias: _,
                // A plan always has all its details.
                verbose: _,
            } if matches!(**explained, Sql::Query(_)) => {
                let (analyze, format) = explain_options(*analyze, options.as_deref().unwrap_or_default())?;
                self.explain(statement, parameters, analyze, format).await.map(Outcome::Rows)
            }

            Sql::Copy { to: false, .. } => self.copy_in(statement, syntax).await,
            Sql::Copy { .. } => {
                let format = CopyFormat::of(syntax)?;
                Ok(Outcome::Copy(self.select(statement, parameters).await?, format))
            }

            Sql::Declare { stmts } if stmts.len() == 1 => {
                self.declare(statement, &stmts[0], parameters).await
            }
            Sql::Fetch { name, direction, into: None, position: _ } => self.fetch(name, direction),
            Sql::Close { cursor } => self.cursors.close(cursor),

            Sql::Set(ast::Set::SetTransaction { modes, session, snapshot: None }) => {
                self.set_transaction(modes, *session)
            }
            Sql::Set(set) => self.set(set),
            Sql::Reset(reset) => self.reset(&reset.reset),
            Sql::ShowVariable { variable } => Ok(Outcome::Rows(Rows::of_batch("SHOW", self.show(variable)?))),
            Sql::ShowCreate {
                obj_type: ast::ShowCreateObject::Table | ast::ShowCreateObject::View,
                obj_name,
            } => {
                let statements = unless(self.interruption(), self.show_create(obj_name)).await?;
                Ok(Outcome::Rows(Rows::of_batch("SHOW", statements)))
            }

            Sql::StartTransaction {
                modes,
                statements,
                modifier: None,
                exception: None,
                has_end_keyword: false,
                begin: _,
                transaction: _,
            } if statements.is_empty() => self.begin_block(modes),
            Sql::Commit { chain: false, modifier: None, end: _ } => self.commit().await,
            Sql::Rollback { chain: false, savepoint: None } => self.roll_back(),
            Sql::Rollback { chain: false, savepoint: Some(name) } => self.roll_back_to(&identifier(name)),
            Sql::Savepoint { name } => self.savepoint(identifier(name), statement.charge.clone()),
            Sql::ReleaseSavepoint { name } => self.release(&identifier(name)),

            Sql::Deallocate { name, .. } if identifier(name) == "all" => {
                Ok(Outcome::Deallocate { statement: None, tag: "DEALLOCATE ALL" })
            }
            Sql::Deallocate { name, .. } => {
                Ok(Outcome::Deallocate { statement: Some(identifier(name)), tag: "DEALLOCATE" })
            }
            Sql::Discard { object_type: ast::DiscardObject::ALL } => {
                if self.transaction_state() != TransactionState::Idle {
                    return Err(ErrorKind::ActiveTransaction
                        .with("DISCARD ALL cannot run inside a transaction block"));
                }
                self.reset(&ast::Reset::ALL)?;
                self.cursors.close(&ast::CloseCursor::All)?;
                self.catalog.empty_schema(TEMPORARY_SCHEMA)?;
                Ok(Outcome::Deallocate { statement: None, tag: "DISCARD ALL" })
            }
            Sql::Discard { object_type } => {
                // No plans or sequences are kept, so there are none to discard.
                if *object_type == ast::DiscardObject::TEMP {
                    self.catalog.empty_schema(TEMPORARY_SCHEMA)?;
                }
                Outcome::done(format!("DISCARD {object_type}"))
            }
            // Pools send this to clean a connection. Nobody can listen, so there is nothing to undo.
            Sql::UNLISTEN { .. } => Outcome::done("UNLISTEN"),

            Sql::Analyze(analyze) => unless(self.interruption(), self.analyze(analyze)).await,
            Sql::Call(call) => commit_unless(self.interruption(), self.call(statement, call)).await,
            _ => {
                let words = statement.parsed.text().split_whitespace().take(2).collect::<Vec<_>>().join(" ");
                Err(ErrorKind::Unsupported
                    .with(format!("this kind of statement is not supported: {words} ...")))
            }
        }
    }
}

/// Whether to run the query, and in which format to show its plan.
fn explain_options(mut analyze: bool, options: &[ast::UtilityOption]) -> Result<(bool, ExplainFormat)> {
    let mut format = ExplainFormat::Text;
    for option in options {
        let value = option.arg.as_ref().map_or("true".into(), |value| value.to_string().to_ascii_lowercase());
        match (identifier(&option.name).as_str(), value.trim_matches(['\'', '"'])) {
            ("analyze" | "analyse", "true" | "on" | "1") => analyze = true,
            ("analyze" | "analyse", "false" | "off" | "0") => analyze = false,
            ("format", "text") => format = ExplainFormat::Text,
            ("format", "json") => format = ExplainFormat::Json,
            ("format", other) => {
                return Err(ErrorKind::Unsupported
                    .with(format!("EXPLAIN has the formats text and json, but not {other}")));
            }
            // Tools send these unasked. They choose among the details of PostgreSQL's plans, and ours have others.
            ("verbose" | "costs" | "settings" | "buffers" | "wal" | "timing" | "summary", _) => {}
            _ => {
                return Err(
                    ErrorKind::Unsupported.with(format!("EXPLAIN's option {option} is not supported"))
                );
            }
        }
    }
    Ok((analyze, format))
}
