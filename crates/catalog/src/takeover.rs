//! How a coordinator comes to own the root: it checks the stores against all that is remembered of them, takes the
//! next epoch, and has any store that is behind catch up. It goes on trying for as long as a try may succeed.

use std::time::Duration;

use crossdock_protocol::{Checkpoint, Epoch, Error, ErrorKind, Result};
use crossdock_storage::{Storage, Version};
use tokio::sync::OnceCell;

use crate::expiry::unless_gone;
use crate::root::Root;
use crate::root_store::{Latest, RootStore};
use crate::sources::staging::Leftovers;
use crate::stores::{self, Marks, Sequence};
use crate::{catch_up, rollback};

/// After losing this many races, a successor asks its predecessor to stop committing.
const TRIES_BEFORE_ASKING: u32 = 3;
/// Registered tables lie elsewhere, and say nothing of where the cluster is.
const TABLES_TO_ASK: usize = 16;
const RETRY_PAUSE: Duration = Duration::from_millis(20);
/// So many of the latest coordinators are told by each successor that they have been replaced.
const MAX_ADDRESSES: usize = 8;

/// A coordinator that is about to take over.
#[derive(Default)]
pub struct Candidate {
    /// What it and the workers in reach know to have been saved.
    pub remembered: Vec<Checkpoint>,
    /// Where its successors can reach it, as `host:port`.
    pub address: Option<String>,
    /// How long it waits for a worker, should the stores that hold the root restart.
    pub witness_patience: Duration,
    /// The incarnation of the first store for which it has waited for the workers, if it had to.
    pub heard_in: Option<u64>,
}

/// Returns our first root, its version on the first store, and the sequence that every store's mark has reached.
pub(crate) async fn take_over(storage: &Storage, candidate: &Candidate) -> Result<(Root, Version, Sequence)> {
    storage.store(0).check_conditional_writes().await?;
    let second_copies = OnceCell::new();
    let taken = keep_trying(|tries| take_next_epoch(storage, candidate, &second_copies, tries)).await?;
    let (root, version) = taken.ok_or_else(|| {
        ErrorKind::StoreUnavailable.with("the first store has restarted during the takeover")
    })?;
    let reached = keep_trying(|_| catch_up::run(storage, &root)).await?;
    Ok((root, version, reached))
}

/// `work` is told how many tries have failed.
async fn keep_trying<T, F: Future<Output = Result<T>>>(work: impl Fn(u32) -> F) -> Result<T> {
    let mut tries = 0;
    loop {
        match work(tries).await {
            Err(error) if matches!(error.kind, ErrorKind::Conflict | ErrorKind::StoreUnavailable) => {
                tracing::info!(%error, "trying again to take over");
            }
            outcome => return outcome,
        }
        tries += 1;
        tokio::time::sleep(RETRY_PAUSE.mul_f64(rand::random())).await;
    }
}

/// `None` if the stores may have gone back since the workers were heard, who must then be heard again.
async fn take_next_epoch(
    storage: &Storage,
    candidate: &Candidate,
    second_copies: &OnceCell<()>,
    tries: u32,
) -> Result<Option<(Root, Version)>> {
    let roots = RootStore::new(storage);
    // Marks are read first: they are written after the root, so it must include what they remember.
    let marks = Marks::read(storage).await?;
    let witnesses: Vec<_> = candidate.remembered.iter().copied().chain(marks.checkpoints()).collect();
    if let Some(mark) = marks.checkpoints().next() {
        marks.check_places(mark.cluster)?;
    }
    let location = storage.store(0).url_of("");
    let (root, version) = match (roots.latest().await?, witnesses.first()) {
        (Some(Latest { is_certain: false, version, root, .. }), _)
            if root.revision > 0
                && !candidate.witness_patience.is_zero()
                && version.as_ref().and_then(Version::incarnation) != candidate.heard_in =>
        {
            return Ok(None);
        }
        (Some(Latest { mut root, version, is_certain, .. }), _) => {
            // A backup looks like the latest root if no node remembers more. A bucket never shows that it was put back,
            // and what this node remembers may come from the same backup.
            if !is_certain || storage.is_service() {
                root.leftovers.values_mut().for_each(Leftovers::allow_for_completion);
            }
            (root, version)
        }
        (None, Some(witness)) => return Err(stores::lost(0, witness.cluster)),
        (None, None) => return Err(ErrorKind::StoreLostData.with("the stores hold no cluster")),
    };
    check_location(storage, &root, &location).await?;
    if let Some(witness) = witnesses.iter().find(|witness| witness.cluster != root.cluster) {
        return Err(stores::foreign(0, root.cluster, witness.cluster));
    }
    // A start that is bound to fail must not depose anyone. A predecessor may have raised the marks since they were read.
    if catch_up::stores_behind(&marks, &root).is_err() {
        catch_up::stores_behind(&Marks::read(storage).await?, &root)?;
    }
    if let Some(lost) = rollback::latest_lost(&root, &witnesses) {
        return Err(rollback::refusal(root.revision, lost));
    }
    if root.sequence.is_none() && root.epoch > Epoch(0) && storage.store_count() > 1 {
        second_copies.get_or_try_init(|| catch_up::make_second_copies(storage)).await?;
    }
    if tries >= TRIES_BEFORE_ASKING {
        // If this loses a race too, the next try asks again.
        stores::ask_to_yield(storage, &root).await.ok();
    }
    let mut root = root.taken_over(version.as_ref().and_then(Version::incarnation));
    root.location = Some(location);
    if let Some(address) = &candidate.address {
        root.addresses.retain(|earlier| earlier != address);
        root.addresses.push(address.clone());
        root.addresses.drain(..root.addresses.len().saturating_sub(MAX_ADDRESSES));
    }
    if root.epoch == Epoch(1) {
        root.sequence = Some(Sequence::first_of(Epoch(0)));
    }
    let version = roots.write_first(&root, version.as_ref()).await?;
    roots.write_copy(&root).await?;
    Ok(Some((root, version)))
}

/// Iceberg names files by their whole URLs, so a copy's tables would still read the original's files.
async fn check_location(storage: &Storage, root: &Root, location: &str) -> Result<()> {
    if let Some(original) = &root.location {
        return if original == location { Ok(()) } else { Err(moved(original, location)) };
    }
    // The root is of an earlier version. The metadata of any table that was made here says where that was.
    for pointer in root.pointers().take(TABLES_TO_ASK) {
        let Some(bytes) = unless_gone(storage.get(&pointer.metadata).await)? else { continue };
        let metadata: serde_json::Value = serde_json::from_slice(&bytes).unwrap_or_default();
        let Some(url) = metadata["location"].as_str() else { continue };
        if let Some(original) = url.strip_suffix(&pointer.folder) {
            return if storage.path_of(url) == Some(&pointer.folder) {
                Ok(())
            } else {
                Err(moved(original, location))
            };
        }
    }
    Ok(())
}

fn moved(original: &str, location: &str) -> Error {
    ErrorKind::Configuration
        .with(format!(
            "{location} holds a copy of the cluster at {original}, whose tables name their files there"
        ))
        .with_hint("A backup can be used only at the bucket and prefix that it was taken from.")
}
