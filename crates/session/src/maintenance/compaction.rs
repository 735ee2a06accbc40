//! Runs one compaction of maintenance, behind users' queries and transactions.

use std::time::Duration;

use crossdock_catalog::DataFile;
use crossdock_coordinator::{Coordinator, Team};
use crossdock_protocol::{Error, ErrorKind, Result, UserId};
use tokio::time::{sleep, timeout};

use super::policy::Aim;
use crate::Database;

/// Its tasks take their turns as those of a user of their own, who is owed nothing.
pub(super) const OWN_SHARE: Team = Team { id: UserId(u32::MAX), weight: 1, floor_percent: 0 };
/// How long a step waits for an idle core, before it takes its fair turn. Small files make a busy cluster busier.
pub(super) const IDLE_CORE_TIMEOUT: Duration = Duration::from_secs(10);
/// How long it waits for a moment at which nobody may be changing the table's files.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(5);
/// Other tables wait for a step, and so may the statements that change its table.
const REWRITE_TIMEOUT: Duration = Duration::from_secs(5 * 60);
const POLL_INTERVAL: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(super) struct Step {
    pub rewritten_files: usize,
    /// Whether the table is now nearer to the aim. Otherwise the next step would do the same again.
    pub has_helped: bool,
}

/// A compaction loses to any change of its files. So one that `has_lost` makes statements that stand alone wait, as
/// `OPTIMIZE` does. It also takes precedence over new transactions, once it has seen that the open ones end soon.
pub(super) async fn run(database: &Database, folder: &str, aim: Aim, has_lost: bool) -> Result<Step> {
    let catalog = database.coordinator().catalog();
    timeout(IDLE_CORE_TIMEOUT, until_a_core_is_idle(database.coordinator())).await.ok();
    timeout(CLAIM_TIMEOUT, catalog.until_present_claims_end(folder)).await.map_err(busy)?;
    let mut session = database.session(database.users().any_administrator()?);
    session.team = Some(OWN_SHARE);
    let Some(name) = session.catalog.table_in(folder) else { return Ok(Step::default()) };
    let mut turn = None;
    if has_lost {
        turn = Some(timeout(CLAIM_TIMEOUT, session.catalog.wait_for_table(&name)).await.map_err(busy)??);
    }
    session.catalog.take_snapshot();
    let table = session.table(&name).await?;
    let files = aim.files_of(catalog, folder, &table).await?;
    // A file that other engines misread is rewritten even where maintenance is off.
    let is_repair = aim == Aim::IcebergEncoding;
    if files.is_empty() || !is_repair && !table.is_maintained() {
        return Ok(Step::default());
    }
    let text = format!("OPTIMIZE /* automatic maintenance */ {}", crate::statement::text::full_name(&name));
    let statement = session.parse_afresh(text, crossdock_sql::Dialect::Postgres).await?.remove(0);
    let rewrite = session.compact(&statement, &name, &table, &files);
    let new_files = timeout(REWRITE_TIMEOUT, rewrite).await.map_err(busy)??;
    session.catalog.release_snapshot();

    let _precedence = has_lost.then(|| catalog.take_precedence(folder));
    let deadline = tokio::time::Instant::now() + CLAIM_TIMEOUT;
    loop {
        let wait = async {
            catalog.until_unclaimed(folder).await;
            session.catalog.wait_for_table(&name).await
        };
        let _turn = match turn.take() {
            Some(turn) => turn,
            None => tokio::time::timeout_at(deadline, wait).await.map_err(busy)??,
        };
        match session.catalog.commit_as_maintenance(is_repair).await {
            Err(error) if error.kind == ErrorKind::Overloaded && deadline.elapsed().is_zero() => {}
            outcome => break outcome?,
        }
    }
    Ok(Step {
        rewritten_files: files.len(),
        has_helped: is_repair || new_files < files.len() || files.iter().any(DataFile::has_deletes),
    })
}

pub(super) async fn until_a_core_is_idle(coordinator: &Coordinator) {
    while !coordinator.workers().iter().any(|worker| (worker.running_attempts as u64) < worker.cores as u64) {
        sleep(POLL_INTERVAL).await;
    }
}

fn busy(_: tokio::time::error::Elapsed) -> Error {
    ErrorKind::Overloaded.with("the table or the cluster is busy")
}
