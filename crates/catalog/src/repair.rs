//! Replaces a copy of a file that some node's read has found damaged or missing.
//!
//! The source must pass its checksums as it is copied. A file without checksums of ours is left as it is, since nothing
//! can tell which of its copies is right. A deleted file cannot come back: our own deletions wait for the repair, and
//! the write replaces only the very copy that was found damaged.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::{Storage, Upload};
use tokio::time::{Instant, sleep};

use crate::expiry::unless_gone;
use crate::files::LARGEST_METADATA_BYTES;
use crate::sweep::TICK;
use crate::{Shared, checksum, outline};

/// A file that cannot be repaired is reported by every read, and a repair reads all of it.
const PAUSE_AFTER_A_FAILURE: Duration = Duration::from_secs(60);

pub(crate) async fn keep_repairing(shared: Arc<Shared>) {
    // Deletions must not wait behind a repair that waits for a lost store.
    let storage = shared.files.storage.clone().giving_up_on_lost_stores(Duration::ZERO);
    let mut failures = HashMap::<String, Instant>::new();
    loop {
        sleep(TICK).await;
        failures.retain(|_, failed_at| failed_at.elapsed() < PAUSE_AFTER_A_FAILURE);
        for path in storage.take_suspects() {
            if !failures.contains_key(&path)
                && let Err(error) = repair(&shared, &storage, &path).await
            {
                tracing::warn!(%error, path, "cannot repair a copy of a file");
                failures.insert(path, Instant::now());
            }
        }
    }
}

async fn repair(shared: &Shared, storage: &Storage, path: &str) -> Result<()> {
    let _pause = storage.pause_deletions().await;
    let mut sound = None;
    let mut faulty = None;
    for holder in storage.holders_of(path) {
        let store = storage.store(holder);
        let replacement = store.replacement(path).await?;
        match unless_gone(verify(&store, path, None).await)? {
            Some(()) => sound = Some(store),
            None => faulty = Some((holder, replacement)),
        }
    }
    let Some((holder, mut replacement)) = faulty else { return Ok(()) };
    let source = sound.ok_or_else(|| ErrorKind::Corrupt.with("no copy can be proved whole"))?;
    verify(&source, path, Some(&mut replacement)).await?;
    // A successor's deletions do not wait for us.
    shared.ledger.confirm_current().await?;
    replacement.finish().await?;
    tracing::warn!(path, store = holder + 1, "repaired a damaged or missing copy");
    Ok(())
}

/// Whether the store has a copy that passes its checksums.
pub(crate) async fn is_proved_whole(store: &Storage, path: &str) -> Result<bool> {
    Ok(store.find(path).await?.is_some() && unless_gone(verify(store, path, None).await)?.is_some())
}

/// Fails with `Corrupt` unless the store's copy is proved whole. The bytes that were checked go to `output`.
async fn verify(store: &Storage, path: &str, output: Option<&mut Upload>) -> Result<()> {
    if path.ends_with(".parquet") {
        return crossdock_datafile::verify_whole(store, path, output).await;
    }
    let bytes = store.get_decoded(path, LARGEST_METADATA_BYTES, |bytes| async { Ok(bytes) }).await?;
    if !checksum::proves_whole(bytes.clone()) && outline::decode(&bytes).is_none() {
        return Err(ErrorKind::Corrupt.with(format!("{path} fails its checksum, or has none")));
    }
    let Some(output) = output else { return Ok(()) };
    output.write(bytes).await
}
