//! The segment being filled. Its blocks stay where they were encoded, and are only put in order,
//! as a list of slices, when it is closed.

use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{Extent, Segment, SegmentId};
use xxhash_rust::xxh3::Xxh3;

use super::routing::{Label, Router};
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
        let Self { mut chunks, mut blocks, .. } = std::mem::take(self);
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
        let blocks_up_to =
            |number| blocks.partition_point(|block| usize::from(block.label.partition) <= number);
        let ends: Vec<_> = (0..router.extents()).map(|number| positions[blocks_up_to(number)]).collect();
        ends.iter().for_each(|end| contents.update(&end.bytes.to_le_bytes()));
        let segment =
            Segment { id, ends, inline: None, is_stored: false, producer: None, replicas: Vec::new() };
        (segment, slices(chunks, &blocks))
    }
}

fn slices(chunks: Vec<Vec<u8>>, blocks: &[Block]) -> Vec<Bytes> {
    let chunks: Vec<Bytes> = chunks.into_iter().map(Bytes::from).collect();
    let runs = blocks.chunk_by(|block, next| block.chunk == next.chunk && block.span.end == next.span.start);
    runs.map(|run| chunks[run[0].chunk].slice(run[0].span.start..run[run.len() - 1].span.end)).collect()
}
