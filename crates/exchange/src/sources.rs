//! Finds the bytes of pieces, wherever they still are.
//!
//! The order is: this worker's own disk; the two workers that were given a copy; the object store.
//! Each step asks only for what the steps before it could not give, with one request to each worker.
//!
//! S3 takes one request for each range, and a lost worker's pieces are many and small. So those are
//! not read from S3 directly. Every reader asks the same worker for them, which restores the whole
//! segment with one request, and serves it from then on.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{Error, ErrorKind, Piece, SegmentId, WorkerId};
use futures::future::join_all;

use crate::regions::Region;
use crate::requests::{Answer, Part};
use crate::{Exchange, spool};

/// A piece of this size is worth a request of its own to S3.
const LARGE_PIECE_BYTES: u32 = 1 << 20;

/// A range of a piece, and where to look for it.
#[derive(Clone)]
pub(crate) struct Wanted {
    pub(crate) segment: SegmentId,
    pub(crate) range: Range<u32>,
    pub(crate) holders: [Option<WorkerId>; 2],
    pub(crate) may_be_local: bool,
    /// The size of the segment, if that should be restored whole rather than read by range.
    pub(crate) restore_bytes: Option<u32>,
}

/// Some bytes could not be had from any source.
pub(crate) struct Failure {
    pub(crate) segment: SegmentId,
    pub(crate) error: Error,
}

impl Wanted {
    pub(crate) fn of(piece: &Piece) -> Self {
        let is_small = piece.size.bytes < LARGE_PIECE_BYTES.min(piece.segment_bytes / 4);
        Self {
            segment: piece.segment,
            range: piece.range(),
            holders: piece.holders,
            may_be_local: true,
            restore_bytes: is_small.then_some(piece.segment_bytes),
        }
    }
}

impl Exchange {
    /// One way of reading `piece` for each copy of it, for when some copy has proved damaged.
    pub(crate) fn each_copy(&self, piece: &Piece) -> Vec<Wanted> {
        let own = self.peers.as_ref().and_then(|peers| peers.own_id());
        let from = |holder: Option<WorkerId>| Wanted {
            holders: [holder, None],
            may_be_local: holder.is_some() && holder == own,
            restore_bytes: None,
            ..Wanted::of(piece)
        };
        piece.holders.into_iter().filter(Option::is_some).chain([None]).map(from).collect()
    }

    pub(crate) fn find_locally(&self, segment: SegmentId, range: Range<u32>) -> Option<Region> {
        self.copies.as_ref()?.find(segment, range)
    }

    pub(crate) fn local_region(&self, wanted: &Wanted) -> Option<Region> {
        self.find_locally(wanted.segment, wanted.range.clone()).filter(|_| wanted.may_be_local)
    }

    /// Exactly the bytes asked for, in order.
    pub(crate) async fn fetch(&self, wanted: &[Wanted]) -> Result<Vec<Bytes>, Failure> {
        let mut found = self.read_locally(wanted).await;
        if let Some(peers) = &self.peers {
            let others = |wanted: &Wanted| {
                let holders = wanted.holders.into_iter().flatten();
                holders.filter(|&holder| Some(holder) != peers.own_id())
            };
            for choice in 0..2 {
                self.ask_workers(wanted, &mut found, |wanted| Some((others(wanted).nth(choice)?, None)))
                    .await?;
            }
            if !self.storage.reads_many_ranges_at_once() {
                let restorer = |wanted: &Wanted| {
                    let bytes = wanted.restore_bytes?;
                    Some((peers.restorer_of(wanted.segment)?, Some(bytes)))
                };
                self.ask_workers(wanted, &mut found, restorer).await?;
            }
        }
        self.ask_store(wanted, &mut found).await?;
        Ok(found.into_iter().map(|bytes| bytes.expect("the store has given all the rest")).collect())
    }

    async fn read_locally(&self, wanted: &[Wanted]) -> Vec<Option<Bytes>> {
        let regions: Vec<_> = wanted.iter().map(|wanted| self.local_region(wanted)).collect();
        let nothing = vec![None; wanted.len()];
        let in_memory = |region: &Option<Region>| {
            region.as_ref().map_or(Some(None), |region| region.in_memory().map(Some))
        };
        if let Some(found) = regions.iter().map(in_memory).collect() {
            return found;
        }
        let read = move || regions.into_iter().map(|region| region?.read().ok()).collect();
        tokio::task::spawn_blocking(read).await.unwrap_or(nothing)
    }

    /// `choose` names the worker to ask for a range, and the size of the segment if it should restore it.
    async fn ask_workers(
        &self,
        wanted: &[Wanted],
        found: &mut [Option<Bytes>],
        choose: impl Fn(&Wanted) -> Option<(WorkerId, Option<u32>)>,
    ) -> Result<(), Failure> {
        let Some(peers) = &self.peers else { return Ok(()) };
        let mut requests = BTreeMap::<WorkerId, (Vec<usize>, Vec<Part>)>::new();
        for index in still_missing(found) {
            let Some((worker, restore_bytes)) = choose(&wanted[index]) else { continue };
            let Wanted { segment, range, .. } = wanted[index].clone();
            let (indexes, parts) = requests.entry(worker).or_default();
            indexes.push(index);
            parts.push(Part { segment, range, restore_bytes });
        }
        let asking = peers.in_own_order(requests).map(|(worker, (indexes, parts))| async move {
            let answers = peers.fetch(worker, parts, self.priority).await.unwrap_or_default();
            indexes.into_iter().zip(answers)
        });
        for (index, answer) in join_all(asking).await.into_iter().flatten() {
            match answer {
                Answer::Found(bytes) => found[index] = Some(bytes),
                Answer::NotHere => {}
                Answer::NotInStore => {
                    let error = ErrorKind::Corrupt.with("no worker has it, and it is not in the store");
                    return Err(Failure { segment: wanted[index].segment, error });
                }
            }
        }
        Ok(())
    }

    fn may_concern_one_segment(&self, error: &Error) -> bool {
        error.kind == ErrorKind::Corrupt
            || (error.kind == ErrorKind::StoreUnavailable && self.storage.gives_up_on_some_store())
    }

    async fn ask_store(&self, wanted: &[Wanted], found: &mut [Option<Bytes>]) -> Result<(), Failure> {
        let indexes = still_missing(found);
        if indexes.is_empty() {
            return Ok(());
        }
        let locate = |&index: &usize| {
            let Wanted { segment, range, .. } = &wanted[index];
            (spool::segment_path(*segment), u64::from(range.start)..u64::from(range.end))
        };
        let ranges: Vec<_> = indexes.iter().map(locate).collect();
        match self.storage.get_ranges(&ranges).await {
            Ok(all) => indexes.into_iter().zip(all).for_each(|(index, bytes)| found[index] = Some(bytes)),
            Err(error) if !self.may_concern_one_segment(&error) || indexes.len() == 1 => {
                return Err(Failure { segment: wanted[indexes[0]].segment, error });
            }
            // One at a time, to learn which segment is at fault.
            Err(_) => {
                for (index, (path, range)) in indexes.into_iter().zip(ranges) {
                    let bytes = self.storage.get_range(&path, range).await;
                    let segment = wanted[index].segment;
                    found[index] = Some(bytes.map_err(|error| Failure { segment, error })?);
                }
            }
        }
        Ok(())
    }
}

fn still_missing(found: &[Option<Bytes>]) -> Vec<usize> {
    (0..found.len()).filter(|&index| found[index].is_none()).collect()
}
