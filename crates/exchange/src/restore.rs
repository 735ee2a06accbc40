//! Brings an object back to a worker, so that its many readers need not each ask the store.
//!
//! An object that has every shard, such as a segment that its producer stored, is read by every consumer, and S3
//! takes one request for each. So all readers ask the same worker, which downloads the object once and serves it
//! from then on. If that worker has no room, they read the object themselves.

use std::sync::Arc;

use crossdock_protocol::{Result, StageId};
use futures::FutureExt;

use crate::Exchange;
use crate::copies::{Copies, Restoration, Role};
use crate::run::{NewRun, Prefix};

impl Exchange {
    /// Ends once the object at `path` is among this worker's copies, or will not be. That is tried only once, and
    /// only if the object has at most `most_bytes`. The download goes on until the stage is discarded.
    pub(crate) fn restore(&self, stage: StageId, path: String, most_bytes: u64) -> Restoration {
        let copies = self.copies.clone().expect("only a worker restores");
        let exchange = self.clone();
        copies.clone().restoration(stage, path.clone(), || {
            let download = async move {
                if let Err(error) = exchange.download(&copies, stage, &path, most_bytes).await {
                    tracing::info!(path, %error, "cannot restore exchange data");
                }
            };
            crossdock_resources::spawn(download).map(drop).boxed().shared()
        })
    }

    async fn download(
        &self,
        copies: &Arc<Copies>,
        stage: StageId,
        path: &str,
        most_bytes: u64,
    ) -> Result<()> {
        let prefix = Prefix::take(&mut self.storage.get_range(path, 0..Prefix::BYTES).await?)?;
        let bytes = prefix.index_bytes + prefix.data_bytes;
        if bytes > most_bytes.min(copies.largest_download_bytes()) {
            return Ok(());
        }
        let _buffer = copies.borrow_buffer(bytes as usize).await;
        // Evicting one restored object for another would gain nothing.
        if !copies.has_room(bytes as usize) {
            return Ok(());
        }
        let mut body = self.storage.get_range(path, Prefix::BYTES..Prefix::BYTES + bytes).await?;
        let heads = prefix.take_heads(&mut body)?;
        let data = body.split_off(body.len() - prefix.data_bytes as usize);
        let run = NewRun { heads, body: vec![body, data], data_bytes: prefix.data_bytes };
        copies.keep(stage, &run, Role::Restored, false).await
    }
}
