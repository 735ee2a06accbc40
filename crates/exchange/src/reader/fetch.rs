//! Fetches the bytes of spooled pieces in order, a bounded distance ahead of the decoder.
//!
//! Small pieces share a fetch and large ones span several, so fetches are of about the same size.
//! The first few are smaller, so that decoding starts soon.

use std::collections::VecDeque;
use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Holder, Piece, Result, SegmentId};
use crossdock_resources::{AbortOnDropHandle, Resources};
use crossdock_storage::Storage;

use crate::spool;

const FETCHES_AHEAD: usize = 3;
const MIN_FETCH_BYTES: usize = 64 << 10;
/// A fetch is a request to each store, so with more stores it must be larger to be worth as much.
const BYTES_FOR_EACH_STORE: usize = 2 << 20;
const MAX_FETCH_BYTES: usize = 16 << 20;
const FIRST_FETCH_BYTES: u64 = 512 << 10;
const MAX_FETCH_RANGES: usize = 4096;

pub struct Fetcher {
    storage: Storage,
    resources: Resources,
    most_fetch_bytes: u64,
    next_fetch_bytes: u64,
    total_bytes: u64,
    wanted: VecDeque<(SegmentId, Option<Holder>, Range<u64>)>,
    under_way: VecDeque<AbortOnDropHandle<Result<Vec<Bytes>>>>,
    arrived: std::vec::IntoIter<Bytes>,
}

impl Fetcher {
    pub fn new(pieces: &[Piece], storage: Storage, resources: Resources) -> Self {
        let spooled = pieces.iter().filter(|piece| piece.inline.is_none() && piece.size.bytes > 0);
        let range =
            |piece: &Piece| u64::from(piece.offset)..u64::from(piece.offset) + u64::from(piece.size.bytes);
        let wanted: VecDeque<_> = spooled.map(|piece| (piece.segment, piece.holder, range(piece))).collect();
        let useful_bytes = (storage.store_count() * BYTES_FOR_EACH_STORE).min(MAX_FETCH_BYTES);
        Self {
            storage,
            most_fetch_bytes: (resources.memory_bytes() / 48).clamp(MIN_FETCH_BYTES, useful_bytes) as u64,
            next_fetch_bytes: FIRST_FETCH_BYTES,
            total_bytes: wanted.iter().map(|(_, _, range)| range.end - range.start).sum(),
            resources,
            wanted,
            under_way: VecDeque::new(),
            arrived: Vec::new().into_iter(),
        }
    }

    /// The most that is ever held: the fetches under way, and the one being decoded.
    pub fn memory_bytes(&self) -> usize {
        self.total_bytes.min((FETCHES_AHEAD as u64 + 1) * self.most_fetch_bytes) as usize
    }

    /// The next bytes, which are never empty and never reach into a second piece.
    pub fn next(&mut self) -> Result<Bytes> {
        loop {
            if let Some(bytes) = self.arrived.next() {
                return Ok(bytes);
            }
            while self.under_way.len() <= FETCHES_AHEAD && !self.wanted.is_empty() {
                let fetch = self.start_fetch();
                self.under_way.push_back(fetch);
            }
            let fetch = self.under_way.pop_front().ok_or_else(|| ErrorKind::Corrupt.with("it ends early"))?;
            self.arrived = self.resources.join(fetch)?.into_iter();
        }
    }

    fn start_fetch(&mut self) -> AbortOnDropHandle<Result<Vec<Bytes>>> {
        let (mut ranges, mut holders, storage) = (Vec::new(), Vec::new(), self.storage.clone());
        let mut room = self.next_fetch_bytes.min(self.most_fetch_bytes);
        self.next_fetch_bytes = 2 * room;
        while let Some((segment, holder, range)) = self.wanted.front_mut() {
            let end = range.end.min(range.start + room);
            ranges.push((spool::segment_path(*segment), range.start..end));
            holders.push(*holder);
            room -= end - range.start;
            range.start = end;
            if range.is_empty() {
                self.wanted.pop_front();
            }
            if room == 0 || ranges.len() == MAX_FETCH_RANGES {
                break;
            }
        }
        self.resources.spawn(async move { storage.get_ranges_from(&holders, &ranges).await })
    }
}
