//! Segments in the object store, at `spool/SHARD/QUERY/STAGE/TASK.ATTEMPT.SEGMENT`.
//!
//! A query's id holds its coordinator's epoch, so no two attempts ever share a path. S3 limits the
//! rate of requests for each prefix, and raises that limit only for prefixes that stay busy. So the
//! path begins with one of a few fixed shards, and not with the query.

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, QueryId, Result, Segment, SegmentId, WorkerId};

use crate::Exchange;
use crate::block::frame::{self, Place};
use crate::sources::Wanted;

pub const ROOT: &str = crossdock_storage::wire::SPOOL;

const SHARDS: u64 = 16;

pub fn segment_path(segment: SegmentId) -> String {
    let attempt = segment.attempt;
    let task = attempt.task;
    let query = task.stage.query;
    let shard = query.number.wrapping_add(task.number.into()) % SHARDS;
    let name = format!("{}.{}.{}", task.number, attempt.number, segment.number);
    format!("{ROOT}/{shard:x}/{query}/{}/{name}", task.stage.number)
}

/// Where the part of a segment goes that was on a lost worker.
pub(crate) fn part_path(segment: SegmentId, worker: WorkerId) -> String {
    format!("{}.{worker}", segment_path(segment))
}

/// The segment that an object is, or is a part of.
pub fn parse(path: &str) -> Option<SegmentId> {
    let parts: Vec<_> = path.split(['/', '.']).collect();
    let [ROOT, _shard, query, stage, task, attempt, segment, ..] = parts[..] else { return None };
    let stage = query.parse::<QueryId>().ok()?.stage(stage.parse().ok()?);
    let attempt = stage.task(task.parse().ok()?).attempt(attempt.parse().ok()?);
    Some(attempt.segment(segment.parse().ok()?))
}

impl Exchange {
    /// Puts segments in the store, from this worker's copies or else from other workers'. The error is
    /// `Corrupt` if some part is missing or damaged, and `Cancelled` if their stage is discarded meanwhile.
    pub async fn upload(&self, segments: &[Segment]) -> Result<()> {
        let copies = self.copies.as_ref().expect("only a worker uploads");
        for segment in segments {
            let upload = async {
                let _buffer = copies.borrow_buffer(segment.size().bytes).await;
                let chunks = self.gather(segment).await?;
                self.storage.put_chunks(&segment_path(segment.id), chunks).await
            };
            let discarded = copies.discarded(segment.id.attempt.task.stage);
            let outcome = discarded.run_until_cancelled(upload).await;
            outcome.unwrap_or_else(|| Err(ErrorKind::Cancelled.with("the output is no longer needed")))?;
        }
        Ok(())
    }

    /// From this worker's own copy of the whole, unless there is none or it is damaged.
    async fn gather(&self, segment: &Segment) -> Result<Vec<Bytes>> {
        let extents = 0..segment.ends.len();
        let has_whole = self.find_locally(segment.id, 0..segment.size().bytes).is_some();
        if has_whole {
            let whole = segment.piece(extents.clone());
            let own_copy = self.fetch_checked(whole.iter().map(Wanted::of)).await;
            if own_copy.is_ok() {
                return own_copy;
            }
        }
        let parts = segment.pieces_by_replica(extents);
        let wanted = parts.iter().map(|part| Wanted { may_be_local: !has_whole, ..Wanted::of(part) });
        self.fetch_checked(wanted).await
    }

    /// Damage must not reach the store, since an output's inputs are deleted once it is there.
    async fn fetch_checked(&self, wanted: impl Iterator<Item = Wanted>) -> Result<Vec<Bytes>> {
        // A restorer would wait for a buffer, perhaps for the very one that this upload holds.
        let wanted: Vec<_> = wanted.map(|wanted| Wanted { restore_bytes: None, ..wanted }).collect();
        let chunks = self.fetch(&wanted).await.map_err(|failure| failure.error)?;
        for (wanted, chunk) in wanted.iter().zip(&chunks) {
            frame::check_all(chunk, Place::start_of(wanted.segment).after(wanted.range.start as usize))?;
        }
        Ok(chunks)
    }
}
