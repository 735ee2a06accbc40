//! Gets the bytes of pieces that have been located, with one request to each worker and few to each object.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{Error, ErrorKind, Result, StageId, WorkerId};
use futures::future::join_all;
use futures::{StreamExt, stream};

use super::origins::Origin;
use crate::Exchange;
use crate::run::{self, Data, Run};
use crate::source::Want;

pub(super) const OBJECTS_AT_ONCE: usize = 16;

/// A gap of this size costs less to download than a further request does. A fetch takes up to the second number of
/// bytes in such gaps from each object.
const SMALL_GAP_BYTES: u64 = 16 << 10;
const MAX_SMALL_GAPS_BYTES: u64 = 256 << 10;

/// Some bytes of a segment that lie together in one copy.
#[derive(Clone)]
pub(crate) struct Piece {
    /// Partitions that include those bytes.
    pub(crate) want: Want,
    /// Where the bytes lie in the segment.
    pub(crate) bytes: Range<u32>,
    pub(crate) origin: Origin,
    pub(super) at: At,
}

#[derive(Clone)]
pub(super) enum At {
    /// The bytes came with the answer that located them.
    Hand(Bytes),
    Run {
        run: Arc<Run>,
        position: u64,
    },
    Worker(WorkerId),
}

/// One ranged read of an object, and where each piece that it serves lies in the object.
struct ObjectRead {
    range: Range<u64>,
    pieces: Vec<(usize, Range<u64>)>,
}

impl Piece {
    pub(crate) fn slice(&self, bytes: Range<u32>) -> Self {
        assert!(
            self.bytes.start <= bytes.start && bytes.end <= self.bytes.end,
            "a slice lies within its piece"
        );
        let skipped = bytes.start - self.bytes.start;
        let at = match &self.at {
            At::Hand(all) => At::Hand(all.slice(skipped as usize..skipped as usize + bytes.len())),
            At::Run { run, position } => {
                At::Run { run: run.clone(), position: position.saturating_add(skipped.into()) }
            }
            At::Worker(worker) => At::Worker(*worker),
        };
        Self { want: self.want.clone(), bytes, origin: self.origin, at }
    }

    /// Cuts the piece down to at most `bytes`, and returns the rest.
    pub(crate) fn split_off(&mut self, bytes: usize) -> Option<Self> {
        if self.bytes.len() <= bytes {
            return None;
        }
        let middle = self.bytes.start + bytes as u32;
        let rest = self.slice(middle..self.bytes.end);
        *self = self.slice(self.bytes.start..middle);
        Some(rest)
    }

    pub(crate) fn is_in_hand(&self) -> bool {
        matches!(self.at, At::Hand(_))
    }

    /// Whether reading it takes no request.
    pub(crate) fn is_here(&self) -> bool {
        match &self.at {
            At::Hand(_) => true,
            At::Run { run, .. } => matches!(run.data, Data::Local(_)),
            At::Worker(_) => false,
        }
    }

    /// `None` unless it [is here](Self::is_here). It may block on the disk.
    pub(crate) fn read_here(&self) -> Option<Result<Bytes>> {
        match &self.at {
            At::Hand(bytes) => Some(Ok(bytes.clone())),
            At::Run { run, position } => {
                let Data::Local(data) = &run.data else { return None };
                let region = run::cut(data, *position, self.bytes.len());
                Some(region.and_then(|region| region.read()).map_err(as_damage))
            }
            At::Worker(_) => None,
        }
    }
}

/// A local copy that cannot be read is as good as damaged.
pub(super) fn as_damage(error: Error) -> Error {
    ErrorKind::Corrupt.with(error.message)
}

pub(super) fn missing() -> Error {
    ErrorKind::Corrupt.with("no worker has it, and it is not in the store")
}

impl Exchange {
    /// Exactly as many bytes as each piece has, in order. It blocks on the disk for pieces that are here.
    pub(crate) async fn fetch(&self, stage: StageId, pieces: &[Piece]) -> Vec<Result<Bytes>> {
        let mut by_worker = BTreeMap::<WorkerId, Vec<usize>>::new();
        let mut by_object = BTreeMap::<&str, Vec<(usize, Range<u64>)>>::new();
        for (number, piece) in pieces.iter().enumerate() {
            if let At::Worker(worker) = piece.at {
                by_worker.entry(worker).or_default().push(number);
            } else if let At::Run { run, position } = &piece.at
                && let Data::Object { path, start } = &run.data
            {
                let start = start.saturating_add(*position);
                let range = start..start.saturating_add(piece.bytes.len() as u64);
                by_object.entry(path).or_default().push((number, range));
            }
        }
        let from_workers = self.peers.iter().flat_map(|peers| {
            peers.in_own_order(std::mem::take(&mut by_worker)).map(move |(worker, numbers)| async move {
                let wanted =
                    numbers.iter().map(|&number| (&pieces[number].want, pieces[number].bytes.clone()));
                let answers = peers.read(worker, stage, wanted.collect(), self.priority).await;
                let undelivered = || ErrorKind::Corrupt.with(format!("worker {worker} did not deliver it"));
                let answers = answers.into_iter().map(|bytes| bytes.ok_or_else(undelivered));
                numbers.into_iter().zip(answers).collect::<Vec<_>>()
            })
        });
        let from_workers = join_all(from_workers);
        let reads: Vec<_> =
            by_object.into_iter().map(|(path, ranges)| self.read_object(path, ranges)).collect();
        let from_objects = stream::iter(reads).buffer_unordered(OBJECTS_AT_ONCE).collect::<Vec<_>>();
        let (from_workers, from_objects) = futures::join!(from_workers, from_objects);

        let mut found: Vec<_> = pieces.iter().map(Piece::read_here).collect();
        for (number, bytes) in from_workers.into_iter().chain(from_objects).flatten() {
            found[number] = Some(bytes);
        }
        found
            .into_iter()
            .map(|bytes| bytes.expect("every piece is here, on a worker or in an object"))
            .collect()
    }

    /// Fetches those of `pieces` that are on other workers, so that slices of them cost their holders nothing more.
    /// A piece that cannot be had stays as it is.
    pub(crate) async fn take_in_hand(&self, stage: StageId, mut pieces: Vec<&mut Piece>) {
        pieces.retain(|piece| matches!(piece.at, At::Worker(_)));
        let wanted: Vec<_> = pieces.iter().map(|piece| Piece::clone(piece)).collect();
        for (piece, bytes) in pieces.into_iter().zip(self.fetch(stage, &wanted).await) {
            if let Ok(bytes) = bytes {
                piece.at = At::Hand(bytes);
            }
        }
    }

    async fn read_object(&self, path: &str, pieces: Vec<(usize, Range<u64>)>) -> Vec<(usize, Result<Bytes>)> {
        let reads = coalesce(pieces);
        let ranges: Vec<_> = reads.iter().map(|read| (path.to_owned(), read.range.clone())).collect();
        let answers = self.storage.get_ranges(&ranges).await;
        let mut found = Vec::new();
        for (position, read) in reads.into_iter().enumerate() {
            let wanted_bytes: u64 = read.pieces.iter().map(|(_, range)| range.end - range.start).sum();
            // Slices would keep the gaps in memory, and the reader has reserved nothing for those.
            let is_sparse = read.range.end - read.range.start > wanted_bytes + wanted_bytes / 4;
            let cut = |all: &Bytes, within: Range<usize>| {
                if is_sparse { Bytes::copy_from_slice(&all[within]) } else { all.slice(within) }
            };
            for (number, range) in read.pieces {
                let within =
                    (range.start - read.range.start) as usize..(range.end - read.range.start) as usize;
                found.push((
                    number,
                    answers.as_ref().map(|all| cut(&all[position], within)).map_err(Error::clone),
                ));
            }
        }
        found
    }
}

/// Joins neighbouring ranges into one read. It also reads across small gaps, and across others until those add a
/// quarter to what is wanted.
fn coalesce(mut pieces: Vec<(usize, Range<u64>)>) -> Vec<ObjectRead> {
    pieces.sort_unstable_by_key(|(_, range)| range.start);
    let mut spare_bytes = pieces.iter().map(|(_, range)| range.end - range.start).sum::<u64>() / 4;
    let mut small_gap_bytes = MAX_SMALL_GAPS_BYTES;
    let mut reads = Vec::<ObjectRead>::new();
    for (number, range) in pieces {
        let gap = reads.last().map_or(0, |read| range.start.saturating_sub(read.range.end));
        let allowance =
            if gap <= SMALL_GAP_BYTES.min(small_gap_bytes) { &mut small_gap_bytes } else { &mut spare_bytes };
        match reads.last_mut() {
            Some(read) if gap <= *allowance => {
                *allowance -= gap;
                read.range.end = read.range.end.max(range.end);
                read.pieces.push((number, range));
            }
            _ => reads.push(ObjectRead { range: range.clone(), pieces: vec![(number, range)] }),
        }
    }
    reads
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn tiny_extents_share_a_request_unless_they_lie_far_apart() {
        let requests = |stride: u64| {
            coalesce(
                (0..100).map(|number| (number as usize, number * stride..number * stride + 300)).collect(),
            )
            .len()
        };
        assert_eq!([2_000, 10_000, 100_000].map(requests), [1, 73, 100]);
    }
}
