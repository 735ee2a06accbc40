//! The segment being filled. Its blocks stay where they were encoded, and are only put in order,
//! as a list of slices, when it is closed.

use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::SegmentId;
use xxhash_rust::xxh3::Xxh3;

use super::routing::Label;
use crate::block::frame::{self, Place};
use crate::boundary::{self, Boundary, SegmentKey};
use crate::run::{NewRun, Part};

#[derive(Default)]
pub struct OpenSegment {
    chunks: Vec<Vec<u8>>,
    blocks: Vec<Block>,
    rows: usize,
    bytes: usize,
}

struct Block {
    chunk: usize,
    span: Range<usize>,
    partition: u32,
}

pub struct ClosedSegment {
    key: SegmentKey,
    pub rows: usize,
    boundaries: Vec<Boundary>,
    /// The segment's bytes, in order, each slice with the offset at which it ends.
    slices: Vec<(Bytes, usize)>,
}

impl OpenSegment {
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.blocks.len() * (size_of::<Block>() + 4 * size_of::<Bytes>())
    }

    pub fn add(&mut self, mut chunk: Vec<u8>, spans: Vec<Range<usize>>, labels: &[Label]) {
        chunk.shrink_to_fit();
        self.bytes += chunk.len();
        for (span, label) in spans.into_iter().zip(labels) {
            self.rows += label.rows;
            self.blocks.push(Block { chunk: self.chunks.len(), span, partition: label.partition });
        }
        self.chunks.push(chunk);
    }

    /// Binds every block to its place, and starts afresh. `contents` is fed enough to tell this segment from any other.
    pub fn close(&mut self, id: SegmentId, contents: &mut Xxh3) -> ClosedSegment {
        let Self { mut chunks, mut blocks, rows, .. } = std::mem::take(self);
        blocks.sort_by_key(|block| block.partition);
        let start = Place::start_of(id);
        let mut place = start;
        for block in &blocks {
            let bytes = &mut chunks[block.chunk][block.span.clone()];
            contents.update(frame::checksum(bytes));
            frame::bind(bytes, place);
            place = place.after(bytes.len());
        }
        let extents = blocks.chunk_by(|block, next| block.partition == next.partition);
        let size = |blocks: &[Block]| {
            (blocks[0].partition, blocks.iter().map(|block| block.span.len() as u32).sum())
        };
        let boundaries = boundary::seal(start, extents.map(size));
        for boundary in &boundaries {
            contents.update([boundary.last, boundary.offset].map(u32::to_le_bytes).as_flattened());
        }
        ClosedSegment { key: SegmentKey::of(id), rows, boundaries, slices: slices(chunks, &blocks) }
    }
}

fn slices(chunks: Vec<Vec<u8>>, blocks: &[Block]) -> Vec<(Bytes, usize)> {
    let chunks: Vec<Bytes> = chunks.into_iter().map(Bytes::from).collect();
    let mut slices = Vec::new();
    let mut end = 0;
    for neighbours in
        blocks.chunk_by(|block, next| block.chunk == next.chunk && block.span.end == next.span.start)
    {
        let span = neighbours[0].span.start..neighbours[neighbours.len() - 1].span.end;
        end += span.len();
        slices.push((chunks[neighbours[0].chunk].slice(span), end));
    }
    slices
}

impl ClosedSegment {
    pub fn bytes(&self) -> usize {
        self.range_of(&(0..u32::MAX)).len()
    }

    /// Where these partitions lie in the segment.
    pub fn range_of(&self, partitions: &Range<u32>) -> Range<usize> {
        let boundaries = self.boundaries_of(partitions);
        boundaries[0].offset as usize..boundaries[boundaries.len() - 1].offset as usize
    }

    /// A run with one part for each range of partitions. The ranges ascend. No block is copied.
    pub(crate) fn run_of(&self, ranges: &[Range<u32>]) -> NewRun {
        let part = |partitions: &Range<u32>| Part {
            segment: self.key,
            partitions: partitions.clone(),
            boundaries: self.boundaries_of(partitions),
        };
        let (mut run, _) = NewRun::lay_out(ranges.iter().map(part));
        run.body.extend(ranges.iter().flat_map(|partitions| self.slice(self.range_of(partitions))));
        run
    }

    fn boundaries_of(&self, partitions: &Range<u32>) -> &[Boundary] {
        let start_of = |partition| self.boundaries.partition_point(|boundary| boundary.last < partition);
        &self.boundaries[start_of(partitions.start)..=start_of(partitions.end)]
    }

    fn slice(&self, range: Range<usize>) -> impl Iterator<Item = Bytes> {
        let first = self.slices.partition_point(|&(_, end)| end <= range.start);
        self.slices[first..].iter().map_while(move |(slice, end)| {
            let start = end - slice.len();
            let within = || range.start.saturating_sub(start)..range.end.min(*end) - start;
            (start < range.end).then(|| slice.slice(within()))
        })
    }
}
