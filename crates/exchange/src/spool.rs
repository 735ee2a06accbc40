//! Where segments live: `spool/QUERY/STAGE/TASK.ATTEMPT.SEGMENT`.
//!
//! A query's id holds its coordinator's epoch, so no two attempts ever share a path.

use crossdock_protocol::{QueryId, SegmentId, StageId};

pub const ROOT: &str = crossdock_storage::wire::SPOOL;

pub fn query_prefix(query: QueryId) -> String {
    format!("{ROOT}/{query}")
}

pub fn stage_prefix(stage: StageId) -> String {
    format!("{ROOT}/{}/{}", stage.query, stage.number)
}

pub fn segment_path(segment: SegmentId) -> String {
    let (attempt, task) = (segment.attempt, segment.attempt.task);
    let (query, stage) = (task.stage.query, task.stage.number);
    format!("{ROOT}/{query}/{stage}/{}.{}.{}", task.number, attempt.number, segment.number)
}

/// The query that owns a path or a prefix. `None` if it is not one of the spool's.
pub fn parse(path: &str) -> Option<QueryId> {
    path.strip_prefix(ROOT)?.strip_prefix('/')?.split('/').next()?.parse().ok()
}
