//! Puts only a lost replica's part of a segment in the store.
//!
//! When one worker of a hundred is lost, a hundredth of nearly every segment is left with one copy.
//! Uploading all of those segments would fill every link just when the query has least to spare. So each
//! producer uploads only what that worker held, as one object for each segment. No reader ever looks
//! for it. It is needed only if the producer is lost too, to make the segment whole again.

use std::ops::Range;

use crossdock_protocol::messages::UploadScope;
use crossdock_protocol::{ErrorKind, Result, Segment, WorkerId};

use crate::block::frame::{self, Place};
use crate::{Exchange, spool};

impl Exchange {
    /// Carries out the coordinator's order. The errors are those of [`Self::upload`].
    pub async fn upload_scope(&self, segments: &[Segment], scope: &UploadScope) -> Result<()> {
        for segment in segments {
            match scope {
                UploadScope::PartsOn(workers) => {
                    for &worker in workers {
                        self.upload_part(segment, worker).await?;
                    }
                }
                UploadScope::Whole { stored_parts } => {
                    for &worker in stored_parts {
                        self.download_part(segment, worker).await?;
                    }
                    self.upload(std::slice::from_ref(segment)).await?;
                }
            }
        }
        Ok(())
    }

    async fn upload_part(&self, segment: &Segment, worker: WorkerId) -> Result<()> {
        let ranges = ranges_on(segment, worker);
        if ranges.is_empty() {
            return Ok(());
        }
        let copies = self.copies.as_ref().expect("only a worker uploads");
        let _buffer = copies.borrow_buffer(ranges.iter().map(|range| range.end - range.start).sum()).await;
        let read = |range: &Range<u32>| {
            let region = copies.find(segment.id, range.clone());
            let bytes = region.and_then(|region| region.read().ok());
            let bytes =
                bytes.ok_or_else(|| ErrorKind::Corrupt.with("the producer's own copy cannot be read"))?;
            frame::check_all(&bytes, Place::start_of(segment.id).after(range.start as usize))?;
            Ok(bytes)
        };
        let chunks = ranges.iter().map(read).collect::<Result<_>>()?;
        self.storage.put_chunks(&spool::part_path(segment.id, worker), chunks).await
    }

    /// Adds the part to this worker's copies, where the upload of the whole will find it.
    async fn download_part(&self, segment: &Segment, worker: WorkerId) -> Result<()> {
        let ranges = ranges_on(segment, worker);
        if ranges.iter().all(|range| self.find_locally(segment.id, range.clone()).is_some()) {
            return Ok(());
        }
        let copies = self.copies.as_ref().expect("only a worker uploads");
        let bytes: u32 = ranges.iter().map(|range| range.end - range.start).sum();
        let _buffer = copies.borrow_buffer(bytes).await;
        let part = self.storage.get_range(&spool::part_path(segment.id, worker), 0..bytes.into()).await?;
        // With no room here, the upload goes on to ask the producer, and reports the output as lost if that fails.
        if let Ok(region) = copies.bytes_of(segment.id.attempt.task.stage).append(&[part]) {
            copies.publish(segment.id, &ranges, &region);
        }
        Ok(())
    }
}

/// The bytes of `segment` that were pushed to `worker`, in order.
fn ranges_on(segment: &Segment, worker: WorkerId) -> Vec<Range<u32>> {
    let pieces = segment.pieces_by_replica(0..segment.ends.len());
    pieces.iter().filter(|piece| piece.holders[1] == Some(worker)).map(|piece| piece.range()).collect()
}
