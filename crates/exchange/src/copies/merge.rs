//! Merges the small runs on a home's disk into large ones.
//!
//! In a wide shuffle, a pushed run has a few kilobytes for each partition. A task that read its partition from tens of
//! thousands of those would wait for the disk as many times. In a merged run, the partition lies in one piece.
//! Runs in memory are left alone, since their order costs nothing.

use std::sync::Arc;

use crossdock_protocol::{Result, StageId};

use crate::boundary::{self, Detail, damaged_index};
use crate::index::Index;
use crate::regions::Region;
use crate::run::{Data, NewRun, Part, PartHead, Run};

/// A run whose extents have this much on average is read fast enough as it is.
const LARGE_EXTENT_BYTES: usize = 64 << 10;

pub(super) fn has_small_extents(heads: &[PartHead], bytes: usize) -> bool {
    let extents: usize = heads.iter().map(|head| head.entries.saturating_sub(1) as usize).sum();
    bytes < extents.max(1) * LARGE_EXTENT_BYTES
}

/// One run with all parts of these local `runs`. It blocks on the disk.
///
/// The blocks are not checked. A damaged one stays as damaged as it was, and its reader finds that.
pub(super) fn merge(stage: StageId, runs: &[(Vec<PartHead>, Arc<Run>)]) -> Result<NewRun> {
    let mut parts = Vec::new();
    for (heads, run) in runs {
        let Data::Local(data) = &run.data else { unreachable!("a worker keeps only local runs") };
        let in_memory = Run::new(run.entries.read()?.into(), Data::Local(data.read()?.into()));
        let index = Index::of(heads, in_memory);
        for head in heads {
            let found = index.cover(head.segment, &head.partitions).ok_or_else(damaged_index)?.read()?;
            boundary::check(
                &found.boundaries,
                Detail::Every,
                head.segment.start_in(stage),
                &head.partitions,
            )?;
            parts.push((head, found));
        }
    }
    let (mut merged, extents) = NewRun::lay_out(parts.iter().map(|(head, found)| Part {
        segment: head.segment,
        partitions: head.partitions.clone(),
        boundaries: &found.boundaries,
    }));
    for extent in extents {
        let (_, found) = &parts[extent.part as usize];
        let regions = found.regions(&extent.bytes).ok_or_else(damaged_index)?;
        merged.body.extend(regions.iter().map(|region| Region::borrow(region).expect("it is in memory")));
    }
    Ok(merged)
}
