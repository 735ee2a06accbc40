//! Deletes exchange data from the object store.
//!
//! The sweeper lists the spool, and deletes whatever no live query will read: the output of queries
//! that have ended, of stages that are done with, and of attempts that lost, however late they wrote
//! it and whichever coordinator started them. It never touches a later epoch's data, so a stale
//! coordinator is harmless even before it learns that it has been replaced.
//!
//! Copies on workers are not its concern. Those are discarded in answer to heartbeats.

use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_exchange::spool::{self, Spooled};
use crossdock_protocol::{Epoch, Result};
use crossdock_storage::Storage;
use futures::future::join_all;
use tokio::time::{sleep, timeout};

use crate::control::Control;
use crate::tenure::Tenure;

const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// A large spool takes many requests to list, so the pause after a sweep is this many times its length.
const PAUSE_FACTOR: u32 = 4;
const MAX_PAUSE: Duration = Duration::from_secs(10);

const UPLOAD_SWEEP_INTERVAL: Duration = Duration::from_secs(20);

const CONFIRMATION_PATIENCE: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(crate) struct Janitor {
    pub(crate) control: Arc<Control>,
    pub(crate) tenure: Arc<Tenure>,
    pub(crate) storage: Storage,
    pub(crate) epoch: Epoch,
}

impl Janitor {
    /// Each store is swept by itself, so that none waits for another.
    pub(crate) async fn work(self) {
        let sweepers = self.storage.each_store().map(|store| self.keep_sweeping(store));
        tokio::join!(join_all(sweepers), self.keep_checking_the_stores(), self.keep_aborting_uploads());
    }

    async fn keep_sweeping(&self, store: Storage) {
        let mut garbage = self.control.garbage.subscribe();
        loop {
            let began = Instant::now();
            if let Err(error) = self.sweep_in(&store).await {
                tracing::warn!(%error, "cannot sweep the spool");
            }
            sleep((began.elapsed() * PAUSE_FACTOR).clamp(SWEEP_INTERVAL, MAX_PAUSE)).await;
            tokio::select! {
                () = self.tenure.sleep_longer_if_idle(Duration::ZERO) => {}
                _ = garbage.changed() => {}
            }
        }
    }

    /// A worker that is killed while it saves leaves a multipart upload, which an S3 service would keep for ever.
    async fn keep_aborting_uploads(&self) {
        while self.storage.is_service() {
            self.tenure.sleep_longer_if_idle(UPLOAD_SWEEP_INTERVAL).await;
            if let Err(error) = self.abort_uploads().await {
                tracing::warn!(%error, "cannot sweep the spool's unfinished uploads");
            }
        }
    }

    async fn abort_uploads(&self) -> Result<()> {
        let uploads = self.storage.unfinished_uploads(spool::ROOT).await?;
        let garbage = self.garbage_among(uploads.iter().map(|upload| upload.path.clone()).collect()).await?;
        for upload in uploads.iter().filter(|upload| garbage.contains(&upload.path)) {
            self.storage.abort_upload(upload).await?;
        }
        Ok(())
    }

    /// Notices a store that has come back without its data.
    async fn keep_checking_the_stores(&self) {
        loop {
            if let Err(error) = self.tenure.confirm_with_every_store().await {
                tracing::warn!(%error, "cannot check the stores");
            }
            // Our own stores charge nothing, and their disks are replaced just when the cluster is idle.
            match self.storage.is_service() {
                true => self.tenure.sleep_longer_if_idle(SWEEP_INTERVAL).await,
                false => sleep(SWEEP_INTERVAL).await,
            }
        }
    }

    pub(crate) async fn sweep(&self) -> Result<()> {
        self.sweep_in(&self.storage).await
    }

    async fn sweep_in(&self, stores: &Storage) -> Result<()> {
        stores.delete_chosen(spool::ROOT, |listed| self.garbage_among(listed)).await
    }

    /// Whatever is listed was written by an attempt that had already started, and before we are confirmed.
    ///
    /// A successor may have adopted earlier epochs' data, and ours if we have made checkpoints. So that is deleted only
    /// while we are confirmed, which takes the catalog's store. If that is away, no successor can start, and only earlier
    /// epochs' data waits for a later sweep.
    async fn garbage_among(&self, mut paths: Vec<String>) -> Result<Vec<String>> {
        paths.retain(|path| self.is_garbage(path));
        let is_own = |path: &String| {
            spool::parse(path).is_some_and(|spooled| spooled.stage().query.epoch == self.epoch)
        };
        if !paths.iter().all(is_own) || (!paths.is_empty() && self.control.has_made_checkpoints()) {
            match timeout(CONFIRMATION_PATIENCE, self.tenure.confirm_now()).await {
                Ok(confirmed) => confirmed?,
                Err(_) => paths.retain(is_own),
            }
        }
        Ok(paths)
    }

    /// An attempt that is neither running nor a winner never becomes one, so the answer cannot go stale.
    fn is_garbage(&self, path: &str) -> bool {
        let Some(spooled) = spool::parse(path) else { return false };
        let query = spooled.stage().query;
        if self.control.keeps_for_adoption(query) {
            return false;
        }
        let is_needed = match spooled {
            Spooled::Segment(segment) => {
                self.control.with_run(query, |run| run.needs_output_of(segment.attempt)) == Some(true)
            }
            Spooled::Copy(stage, id) => self.control.needs_object(stage, id),
        };
        query.epoch <= self.epoch && !is_needed
    }
}
