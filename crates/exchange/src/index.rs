//! Finds some partitions of a segment among runs: those that a worker keeps for a stage, or the one in an object.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::Result;

use crate::boundary::{Boundary, SegmentKey, damaged_index};
use crate::regions::Region;
use crate::run::{self, Data, PartHead, Prefix, Run};

#[derive(Default)]
pub(crate) struct Index {
    /// The key has the part's segment, and the start and end of its partitions. Parts may overlap.
    parts: BTreeMap<(SegmentKey, u32, u32), HeldPart>,
}

#[derive(Clone)]
struct HeldPart {
    run: Arc<Run>,
    entries: Range<u32>,
}

/// Parts that have some partitions of a segment between them, each with those that it is to give.
pub(crate) struct Cover(Vec<(HeldPart, Range<u32>)>);

/// What an index says of some partitions of a segment. Nothing in it has been checked.
#[derive(Default)]
pub(crate) struct Found {
    pub(crate) boundaries: Vec<Boundary>,
    pub(crate) spans: Vec<Span>,
}

/// Extents that are neighbours both in their segment and in a run.
pub(crate) struct Span {
    pub(crate) partitions: Range<u32>,
    /// Where they lie in the segment.
    pub(crate) bytes: Range<u32>,
    pub(crate) run: Arc<Run>,
    pub(crate) position: u64,
}

impl Index {
    pub(crate) fn of(heads: &[PartHead], run: Run) -> Self {
        let mut index = Self::default();
        index.insert(heads, &Arc::new(run));
        index
    }

    /// The index of a run that stands alone in `bytes`.
    pub(crate) fn of_standalone(mut bytes: Bytes) -> Result<Self> {
        let heads = Prefix::take(&mut bytes)?.take_heads(&mut bytes)?;
        Ok(Self::of(&heads, Run::local(&heads, &bytes.into())?))
    }

    pub(crate) fn insert(&mut self, heads: &[PartHead], run: &Arc<Run>) {
        let mut first = 0;
        for head in heads {
            self.parts
                .insert(key_of(head), HeldPart { run: run.clone(), entries: first..first + head.entries });
            first += head.entries;
        }
    }

    /// A part that has since come again in another run stays.
    pub(crate) fn remove(&mut self, heads: &[PartHead], run: &Arc<Run>) {
        for head in heads {
            if self.leads_to(head, run) {
                self.parts.remove(&key_of(head));
            }
        }
    }

    pub(crate) fn leads_to(&self, head: &PartHead, run: &Arc<Run>) -> bool {
        self.parts.get(&key_of(head)).is_some_and(|part| Arc::ptr_eq(&part.run, run))
    }

    /// `None` unless all of the partitions are here. This reads nothing, so it may be called under a lock.
    pub(crate) fn cover(&self, segment: SegmentKey, partitions: &Range<u32>) -> Option<Cover> {
        let mut cover = Vec::new();
        let mut start = partitions.start;
        while start < partitions.end {
            let begun = self.parts.range((segment, 0, 0)..=(segment, start, u32::MAX));
            let held_end = |end: u32, part: &HeldPart| {
                part.run.evicted.lock().first_from(start).map_or(end, |first_evicted| first_evicted.min(end))
            };
            let ends = begun.map(|(&(_, _, end), part)| (held_end(end, part), part));
            let (end, part) = ends.max_by_key(|&(end, _)| end)?;
            if end <= start {
                return None;
            }
            cover.push((part.clone(), start..end.min(partitions.end)));
            start = end;
        }
        Some(Cover(cover))
    }
}

fn key_of(head: &PartHead) -> (SegmentKey, u32, u32) {
    (head.segment, head.partitions.start, head.partitions.end)
}

impl Cover {
    /// It may block on the disk.
    pub(crate) fn read(self) -> Result<Found> {
        let mut found = Found::default();
        for (HeldPart { run, entries }, partitions) in self.0 {
            let entries = run.entries_of(entries.start as usize..entries.end as usize, &partitions)?;
            let first = entries.first().ok_or_else(damaged_index)?;
            // Neighbouring parts share a boundary.
            if found.boundaries.pop().is_some_and(|shared| shared != first.boundary) {
                return Err(damaged_index());
            }
            found.boundaries.extend(entries.iter().map(|entry| entry.boundary));
            for pair in entries.windows(2) {
                found.add(Span {
                    partitions: pair[0].boundary.last..pair[1].boundary.first,
                    bytes: pair[0].boundary.offset..pair[1].boundary.offset,
                    run: run.clone(),
                    position: pair[0].position,
                });
            }
        }
        Ok(found)
    }
}

impl Found {
    fn add(&mut self, span: Span) {
        let is_continued = |last: &&mut Span| {
            Arc::ptr_eq(&last.run, &span.run) && last.position_of(last.bytes.end) == span.position
        };
        let Some(last) = self.spans.last_mut().filter(is_continued) else { return self.spans.push(span) };
        last.partitions.end = span.partitions.end;
        last.bytes.end = span.bytes.end;
    }

    /// Where a worker's own copies have exactly these bytes of the segment.
    pub(crate) fn regions(&self, bytes: &Range<u32>) -> Option<Vec<Region>> {
        let mut regions = Vec::new();
        for span in &self.spans {
            let Data::Local(data) = &span.run.data else { return None };
            let common = overlap(&span.bytes, bytes);
            if !common.is_empty() {
                regions.push(run::cut(data, span.position_of(common.start), common.len()).ok()?);
            }
        }
        (regions.iter().map(Region::len).sum::<usize>() == bytes.len()).then_some(regions)
    }
}

impl Span {
    fn position_of(&self, offset: u32) -> u64 {
        self.position.saturating_add(offset.saturating_sub(self.bytes.start).into())
    }
}

/// What two ranges have in common. It is empty, and may be reversed, if they do not meet.
pub(crate) fn overlap(one: &Range<u32>, other: &Range<u32>) -> Range<u32> {
    one.start.max(other.start)..one.end.min(other.end)
}
