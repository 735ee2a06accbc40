//! Reads one version of a Delta Lake table: its columns, its files and their deletion vectors.
//!
//! `delta_kernel` replays the log, and knows which of a table's features a reader must have. `log` lists the log, `engine`
//! lends the kernel our storage client, and `columns` and `live_files` turn its answers into a [`Version`]. From there on the
//! table is pruned, measured and scanned like any other. This crate writes nothing, and knows nothing of catalogs or rights.

mod columns;
mod engine;
mod live_files;
mod log;

use std::sync::Arc;

use crossdock_datafile::Cache;
use crossdock_plan::AsOf;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_table_format::files::Files;
use crossdock_table_format::version::Version;
use delta_kernel::history_manager::{HistoryCommitType, latest_version_as_of};
use delta_kernel::{Snapshot, SnapshotRef};

use engine::Engine;
use live_files::LiveFiles;
use log::Log;

/// A writer may delete an old part of the log between our listing and our reading of it.
const TRIES: usize = 4;

/// By what identifies a table's metadata, and by the version that was asked for.
pub type Versions = Cache<(String, Option<AsOf>), Arc<Version>>;

/// The table in the folder `root`, whose URL has no final slash. Its [`Version::snapshot_id`] is Delta's version.
/// The log is listed at each call, and replayed only if `versions` lacks what that listing leads to.
pub async fn pin(
    files: &Files,
    versions: &Versions,
    root: &str,
    as_of: Option<&AsOf>,
) -> Result<Arc<Version>> {
    let table = format!("delta {} {} {root} ", files.storage.service_of(root), files.trusts_statistics);
    with_log(files, root, |log| async {
        let state = format!("{table}{:x}", log.digest());
        let load = async {
            let version = Box::pin(load(files, log, as_of.cloned())).await?;
            // A table that is written all day would otherwise fill the cache with its past.
            versions.remove_where(|(other, _)| other.starts_with(&table) && *other != state);
            Ok(Arc::new(version))
        };
        versions.get_or_load((state.clone(), as_of.cloned()), load).await
    })
    .await
}

/// The table's present columns and properties, without its files.
pub async fn describe(files: &Files, root: &str) -> Result<Version> {
    let describe = |engine: &Engine| columns::without_rows(&*snapshot_of(engine, None)?);
    with_log(files, root, |log| engine::run(files, log, describe)).await
}

async fn with_log<T, F: Future<Output = Result<T>>>(
    files: &Files,
    root: &str,
    read: impl Fn(Arc<Log>) -> F,
) -> Result<T> {
    let mut log = Arc::new(Log::list(files, root).await?);
    for _ in 1..TRIES {
        let failure = match read(log.clone()).await {
            Err(error) if error.kind == ErrorKind::Corrupt => error,
            outcome => return outcome,
        };
        let later = Log::list(files, root).await?;
        if later.digest() == log.digest() {
            return Err(failure);
        }
        log = Arc::new(later);
    }
    read(log).await
}

async fn load(files: &Files, log: Arc<Log>, as_of: Option<AsOf>) -> Result<Version> {
    let own_files = files.clone();
    let replay = move |engine: &Engine| {
        let snapshot = snapshot_of(engine, as_of.as_ref())?;
        let layout = columns::without_rows(&snapshot)?;
        let live = LiveFiles::replay(engine, &own_files, snapshot, &layout)?;
        Ok((layout, live))
    };
    let (layout, live) = engine::run(files, log, replay).await?;
    live.into_version(files, layout).await
}

fn snapshot_of(engine: &Engine, as_of: Option<&AsOf>) -> Result<SnapshotRef> {
    let builder = || Snapshot::builder_for(log::kernel_root());
    let latest = builder().build(engine).map_err(|error| engine.explain(error))?;
    let gone = |message: String| ErrorKind::UndefinedObject.with(message);
    let number = match as_of {
        None => return Ok(latest),
        Some(&AsOf::Number(number)) => number,
        Some(AsOf::Reference(name)) => {
            name.parse().map_err(|_| gone(format!("Delta Lake has no branch or tag such as \"{name}\"")))?
        }
        Some(&AsOf::Time(moment)) => {
            let found = latest_version_as_of(&latest, engine, moment, HistoryCommitType::Recreatable);
            let none = |_| {
                engine.failure_or(gone("it had no version at that time, or that version has expired".into()))
            };
            found.map_err(none)?.version as i64
        }
    };
    let missing = || gone(format!("version {number} does not exist, or has expired"));
    let version =
        u64::try_from(number).ok().filter(|&version| version <= latest.version()).ok_or_else(missing)?;
    if version == latest.version() {
        return Ok(latest);
    }
    builder().at_version(version).build(engine).map_err(|error| {
        match engine::is_for_missing_commits(&error) {
            true => missing(),
            false => engine.explain(error),
        }
    })
}
