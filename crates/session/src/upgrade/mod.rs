//! Resolves the views of a catalog that had format 1 or 2. Nothing else reads what those formats stored of a view.
//!
//! The takeover has marked each such view as pending, and a pending view cannot be read. It is bound here as an
//! administrator, since its meaning does not depend on anyone's rights, and saved by a commit of its own. A view that
//! does not bind is marked as failed. One whose sources are out of reach is tried again in the background.

mod int96;
mod notes;

use std::collections::HashSet;
use std::time::Duration;

use crossdock_catalog::{QueryEnvironment, Unresolved, View};
use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::{AbortOnDropHandle, spawn};
use crossdock_sql::Context;
use futures::StreamExt;
use tokio::sync::oneshot;

use crate::pg_catalog::Facts;
use crate::view_sources::Sources;
use crate::{Database, Session};
use int96::with_int96_declared;
use notes::Notes;

/// A start waits this long for the first pass. It only spares clients the error that a pending view gives.
const START_TIMEOUT: Duration = Duration::from_secs(10);
const FIRST_RETRY_DELAY: Duration = Duration::from_secs(1);
const LONGEST_RETRY_DELAY: Duration = Duration::from_secs(30);
const CONCURRENT_VIEWS: usize = 16;

/// Returns the task that goes on with the upgrade, if the catalog needs one.
pub(crate) async fn start(database: Database) -> Option<AbortOnDropHandle<()>> {
    let format = database.coordinator().catalog().upgrade_from()?;
    let (first_pass, first_pass_ended) = oneshot::channel();
    let task = spawn(Upgrade { database, format, checked: HashSet::new() }.run(first_pass));
    tokio::time::timeout(START_TIMEOUT, first_pass_ended).await.ok();
    Some(task)
}

struct Upgrade {
    database: Database,
    /// The format that the catalog had.
    format: u32,
    /// See [`crossdock_catalog::Transaction::pending_views`].
    checked: HashSet<String>,
}

impl Upgrade {
    async fn run(mut self, first_pass: oneshot::Sender<()>) {
        let mut outcome = self.pass().await;
        drop(first_pass);
        let mut delay = FIRST_RETRY_DELAY;
        while let Err(error) = outcome {
            tracing::warn!(%error, "the upgrade of the catalog is not complete");
            tokio::time::sleep(delay).await;
            delay = LONGEST_RETRY_DELAY.min(delay * 2);
            outcome = self.pass().await;
        }
        tracing::info!(from_format = self.format, "upgraded the catalog");
    }

    /// Upgrades every view that can be upgraded now, and fails if any is left. A view must wait for the views that it
    /// reads, so that takes a round for each level. The views of the cluster's own tables wait for no other party.
    async fn pass(&mut self) -> Result<()> {
        let catalog = self.database.coordinator().catalog().clone();
        for includes_outside in [false, true] {
            let mut count_before = usize::MAX;
            loop {
                let mut pending = catalog.transaction().pending_views(&mut self.checked).await?;
                if pending.is_empty() {
                    return catalog.complete_upgrade().await;
                }
                if pending.len() >= count_before {
                    break;
                }
                count_before = pending.len();
                pending.retain(|(_, view)| includes_outside || !names_outside_source(view));
                self.round(&pending).await;
            }
        }
        Err(ErrorKind::Io.with("some views cannot be resolved yet"))
    }

    async fn round(&self, pending: &[(TableRef, View)]) {
        let upgrades = pending.iter().map(|(name, _)| async move {
            if let Err(error) = self.upgrade_view(name).await {
                tracing::info!(view = %name, %error, "a view cannot be upgraded yet");
            }
        });
        futures::stream::iter(upgrades.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_VIEWS).count().await;
    }

    async fn upgrade_view(&self, name: &TableRef) -> Result<()> {
        let mut session = self.database.session(self.database.users().any_administrator()?);
        session.catalog.take_snapshot();
        let Some(mut view) = session.catalog.pending_view(name).await? else { return Ok(()) };
        match resolve(&session, name, view.clone()).await {
            Ok(resolved) => view = resolved,
            Err(Failure::Temporary(error)) => return Err(error),
            Err(Failure::Permanent(error)) => {
                tracing::warn!(view = %name, %error, "a view cannot be upgraded, and must be created again");
                view.environment.unresolved = Some(Unresolved::Failed { reason: error.message });
            }
        }
        session.catalog.upgrade_view(name, view).await?;
        session.catalog.commit().await
    }
}

enum Failure {
    Temporary(Error),
    Permanent(Error),
}

impl From<Error> for Failure {
    fn from(error: Error) -> Self {
        // The owner of a view below this one may be given their rights back.
        let may_pass = error.kind.retry_may_help() || error.kind == ErrorKind::Forbidden;
        if may_pass { Self::Temporary(error) } else { Self::Permanent(error) }
    }
}

async fn resolve(session: &Session, name: &TableRef, mut view: View) -> Result<View, Failure> {
    // Any error from looking a source up may pass: a bucket may answer again, or a folder be mounted again.
    let look_up_sources = |text: String| async move {
        let query = session.parse_view(&text).await?;
        let found = session.pin_tables(&query, Vec::new(), Facts::without_relations()).await;
        let (context, pinned, _) = found.map_err(Failure::Temporary)?;
        Ok::<_, Failure>((query, context, pinned))
    };
    let (mut query, mut context, mut pinned) = look_up_sources(view.query.clone()).await?;
    let notes = Notes::of(&view, &query)?;
    // Format 2 stored a zone with each view that it wrote itself.
    if notes.time_zone.is_none()
        && let Some(declared) = with_int96_declared(&view.query, &pinned).await.map_err(Failure::Temporary)?
    {
        view.query = declared;
        (query, context, pinned) = look_up_sources(view.query.clone()).await?;
    }
    if view.is_external_table {
        return Ok(View { environment: QueryEnvironment::default(), ..view });
    }
    context.zone_of_literals.clone_from(&notes.time_zone);
    let narrow = {
        let notes = notes.clone();
        move |sources: &mut Sources| notes.narrow(sources)
    };
    let (environment, column_names) = session.resolve_view(query, context, pinned, narrow).await?;
    if let Some(table) = session.catalog.pin(name).await? {
        notes.check_result(&table, &column_names)?;
    }
    Ok(View { environment: notes.applied_to(environment), ..view })
}

fn names_outside_source(view: &View) -> bool {
    let Ok(query) = crossdock_sql::parse_stored_query(&view.query, |_| Ok(())) else { return false };
    crossdock_sql::table_references(&query, &Context::default())
        .iter()
        .any(|name| name.origin != Origin::Cluster)
}
