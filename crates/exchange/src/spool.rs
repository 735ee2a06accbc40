//! Exchange data in the object store. Each object is one run.
//!
//! ```text
//! spool/PREFIX/QUERY/STAGE/TASK.ATTEMPT.SEGMENT    a segment that its producer stored
//! spool/PREFIX/QUERY/STAGE/ID.saved                what the scheduler's order with that id saved
//! ```
//!
//! A query's id holds its coordinator's epoch, so no two writers ever share a path. S3 limits the
//! rate of requests for each prefix, and raises that limit only for prefixes that stay busy. So the
//! path begins with one of a few fixed prefixes, and not with the query.

use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{QueryId, Result, SegmentId, StageId};
use serde::{Deserialize, Serialize};

use crate::Exchange;
use crate::boundary::SegmentKey;
use crate::index::Index;
use crate::run::{Data, PartHead, Prefix, Run};

pub const ROOT: &str = crossdock_storage::wire::SPOOL;

const PREFIXES: u64 = 16;

/// An object with no more data than this is read whole, together with its index.
const SMALL_OBJECT_BYTES: u64 = 128 << 10;

/// What an object in the spool is.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Spooled {
    Segment(SegmentId),
    /// The object that the stage's order with this id wrote.
    Copy(StageId, u64),
}

/// Names an object within its stage.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) enum Object {
    Segment(SegmentKey),
    Copy(u64),
}

impl Object {
    pub(crate) fn path(self, stage: StageId) -> String {
        match self {
            Self::Segment(segment) => segment_path(segment.within(stage)),
            Self::Copy(id) => copy_path(stage, id),
        }
    }
}

impl Spooled {
    pub fn stage(self) -> StageId {
        match self {
            Self::Segment(segment) => segment.attempt.task.stage,
            Self::Copy(stage, _) => stage,
        }
    }
}

pub fn segment_path(segment: SegmentId) -> String {
    let attempt = segment.attempt;
    let task = attempt.task;
    format!("{}.{}.{}", path_stem(task.stage, task.number.into()), attempt.number, segment.number)
}

pub fn copy_path(stage: StageId, id: u64) -> String {
    format!("{}.saved", path_stem(stage, id))
}

fn path_stem(stage: StageId, number: u64) -> String {
    let prefix = stage.query.number.wrapping_add(number) % PREFIXES;
    format!("{ROOT}/{prefix:x}/{}/{}/{number}", stage.query, stage.number)
}

pub fn parse(path: &str) -> Option<Spooled> {
    let parts: Vec<_> = path.split(['/', '.']).collect();
    let [ROOT, _prefix, query, stage, ref name @ ..] = parts[..] else { return None };
    let stage = query.parse::<QueryId>().ok()?.stage(stage.parse().ok()?);
    match name {
        [id, "saved"] => Some(Spooled::Copy(stage, id.parse().ok()?)),
        [task, attempt, segment, ..] => {
            let attempt = stage.task(task.parse().ok()?).attempt(attempt.parse().ok()?);
            Some(Spooled::Segment(attempt.segment(segment.parse().ok()?)))
        }
        _ => None,
    }
}

impl Exchange {
    /// A worker downloads an object's index once, however many of its tasks read the object.
    pub(crate) async fn open_object(&self, stage: StageId, path: String) -> Result<Arc<Index>> {
        let slot = self.copies.as_ref().map(|copies| copies.object_slot(stage, &path)).unwrap_or_default();
        let download = || async {
            let prefix = Prefix::take(&mut self.storage.get_range(&path, 0..Prefix::BYTES).await?)?;
            let is_small = prefix.data_bytes <= SMALL_OBJECT_BYTES;
            let has_room = || {
                self.copies.as_ref().is_some_and(|copies| copies.has_room(2 * SMALL_OBJECT_BYTES as usize))
            };
            let data_bytes = if is_small && has_room() { prefix.data_bytes } else { 0 };
            let end = Prefix::BYTES + prefix.index_bytes + data_bytes;
            let bytes = self.storage.get_range(&path, Prefix::BYTES..end).await?;
            self.index_object(stage, &path, &prefix, bytes).await
        };
        slot.get_or_try_init(download).await.cloned()
    }

    /// Spares the worker that wrote an object the download of its index. `front` is all that precedes the data.
    pub(crate) async fn remember_object(&self, stage: StageId, path: &str, mut front: Bytes) -> Result<()> {
        let Some(copies) = &self.copies else { return Ok(()) };
        let prefix = Prefix::take(&mut front)?;
        let slot = copies.object_slot(stage, path);
        slot.get_or_try_init(|| self.index_object(stage, path, &prefix, front)).await.map(drop)
    }

    /// `bytes` are the object's index, with either all of its data or none.
    async fn index_object(
        &self,
        stage: StageId,
        path: &str,
        prefix: &Prefix,
        mut bytes: Bytes,
    ) -> Result<Arc<Index>> {
        let has_data = bytes.len() as u64 > prefix.index_bytes;
        let heads: Vec<PartHead> = prefix.take_heads(&mut bytes)?;
        let body = match &self.copies {
            Some(copies) => copies.cache_object(stage, path, heads.len(), bytes).await,
            None => bytes.into(),
        };
        let mut run = Run::local(&heads, &body)?;
        if !has_data {
            run.data = Data::Object { path: path.to_owned(), start: Prefix::BYTES + prefix.index_bytes };
        }
        Ok(Arc::new(Index::of(&heads, run)))
    }
}
