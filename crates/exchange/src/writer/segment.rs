//! The segment being filled. Its blocks stay where they were encoded, and are only put in order,
//! as a list of slices, when it is closed.

use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{Extent, Segment, SegmentId};
use xxhash_rust::xxh3::Xxh3;

use super::routing::{Label, Router, Rule};
use crate::block::frame::{self, Place};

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
    label: Label,
}

impl OpenSegment {
    pub fn rows(&self) -> usize {
        self.rows
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn memory_bytes(&self) -> usize {
        self.bytes + self.blocks.len() * (size_of::<Block>() + 2 * size_of::<Bytes>())
    }

    pub fn add(&mut self, mut chunk: Vec<u8>, spans: Vec<Range<usize>>, labels: Vec<Label>) {
        chunk.shrink_to_fit();
        self.rows += labels.iter().map(|label| label.rows).sum::<usize>();
        self.bytes += chunk.len();
        let block = |(span, label)| Block { chunk: self.chunks.len(), span, label };
        self.blocks.extend(spans.into_iter().zip(labels).map(block));
        self.chunks.push(chunk);
    }

    /// Returns the segment's index and its bytes, and starts afresh. It must hold a row.
    /// `contents` is fed enough to tell this segment from any other.
    pub fn close(&mut self, id: SegmentId, router: &Router, contents: &mut Xxh3) -> (Segment, Vec<Bytes>) {
        let Self { mut chunks, mut blocks, bytes, .. } = std::mem::take(self);
        blocks.sort_by_key(|block| block.label.partition);
        let (start, mut end) = (Place::start_of(id), Extent::default());
        // Where each block starts, and then where the last one ends.
        let mut positions = vec![end];
        for block in &blocks {
            contents.update(frame::checksum(&chunks[block.chunk][block.span.clone()]));
            frame::bind(&mut chunks[block.chunk][block.span.clone()], start.after(end.bytes as usize));
            end.bytes += block.span.len() as u32;
            end.rows += block.label.rows as u32;
            positions.push(end);
        }
        let (ends, fences) = match &router.rule {
            Rule::Whole => (vec![end], Vec::new()),
            Rule::Hash(_) => {
                let blocks_up_to =
                    |number| blocks.partition_point(|block| block.label.partition as usize <= number);
                ((0..router.extents()).map(|number| positions[blocks_up_to(number)]).collect(), Vec::new())
            }
            Rule::Sorted(sorted) => equal_extents(&blocks, &positions, bytes.div_ceil(sorted.count)),
        };
        ends.iter().for_each(|end| contents.update(&end.bytes.to_le_bytes()));
        let segment = Segment {
            id,
            ends,
            fences,
            inline: None,
            is_stored: false,
            producer: None,
            replicas: Vec::new(),
        };
        (segment, slices(chunks, &blocks))
    }
}

/// Begins an extent at the first chance after each multiple of `extent_bytes`.
fn equal_extents(blocks: &[Block], positions: &[Extent], extent_bytes: usize) -> (Vec<Extent>, Vec<Bytes>) {
    let (mut starts, mut fences, mut next_start) = (Vec::new(), Vec::new(), 0);
    for (block, &position) in blocks.iter().zip(positions) {
        if let Some(fence) = block.label.first.as_ref().filter(|_| position.bytes as usize >= next_start) {
            starts.push(position);
            fences.push(fence.clone());
            next_start = (position.bytes as usize + 1).next_multiple_of(extent_bytes);
        }
    }
    fences.extend(blocks.last().and_then(|block| block.label.last.clone()));
    (starts.into_iter().skip(1).chain(positions.last().copied()).collect(), fences)
}

fn slices(chunks: Vec<Vec<u8>>, blocks: &[Block]) -> Vec<Bytes> {
    let chunks: Vec<Bytes> = chunks.into_iter().map(Bytes::from).collect();
    let runs = blocks.chunk_by(|block, next| block.chunk == next.chunk && block.span.end == next.span.start);
    runs.map(|run| chunks[run[0].chunk].slice(run[0].span.start..run[run.len() - 1].span.end)).collect()
}
