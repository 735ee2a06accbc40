//! Gives the decoder the bytes of pieces, in order.
//!
//! What is on this worker's disk is read just when it is needed, so it is decoded while still in the
//! processor's cache. The rest is fetched a bounded distance ahead. Small pieces share a fetch and large
//! ones span several, so fetches are of about the same size. The first few are smaller, so that decoding
//! starts soon.

use std::collections::VecDeque;

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, Result, SegmentId};
use crossdock_resources::{AbortOnDropHandle, Resources};

use crate::Exchange;
use crate::regions::Region;
use crate::sources::{Failure, Wanted};

const FETCHES_AHEAD: usize = 3;
const MIN_FETCH_BYTES: usize = 64 << 10;
const MAX_FETCH_BYTES: usize = 8 << 20;
const FIRST_FETCH_BYTES: usize = 1 << 20;
const MAX_FETCH_RANGES: usize = 4096;
const LOCAL_READ_BYTES: usize = 512 << 10;

pub struct Fetcher {
    exchange: Exchange,
    resources: Resources,
    steps: VecDeque<Step>,
    most_fetch_bytes: usize,
    next_fetch_bytes: usize,
    memory_bytes: usize,
    /// What no fetch has been started for yet.
    wanted: VecDeque<Wanted>,
    under_way: VecDeque<AbortOnDropHandle<Result<Vec<Bytes>, Failure>>>,
    arrived: std::vec::IntoIter<Bytes>,
    missing: Option<SegmentId>,
}

/// What is left of one piece.
enum Step {
    Local(Region),
    Remote { bytes: usize },
}

impl Fetcher {
    pub fn new(pieces: impl Iterator<Item = Wanted>, exchange: Exchange, resources: Resources) -> Self {
        let mut steps = VecDeque::new();
        let mut wanted = VecDeque::new();
        let mut local_bytes = 0;
        for piece in pieces.filter(|piece| !piece.range.is_empty()) {
            if let Some(region) = exchange.local_region(&piece) {
                local_bytes = local_bytes.max(region.len().min(LOCAL_READ_BYTES));
                steps.push_back(Step::Local(region));
            } else {
                steps.push_back(Step::Remote { bytes: piece.range.len() });
                wanted.push_back(piece);
            }
        }
        let most_fetch_bytes = exchange
            .fetch_bytes
            .unwrap_or(resources.memory_bytes() / 48)
            .clamp(MIN_FETCH_BYTES, MAX_FETCH_BYTES);
        let remote_bytes: usize = wanted.iter().map(|piece| piece.range.len()).sum();
        Self {
            exchange,
            resources,
            steps,
            most_fetch_bytes,
            next_fetch_bytes: FIRST_FETCH_BYTES,
            memory_bytes: local_bytes + remote_bytes.min((FETCHES_AHEAD + 1) * most_fetch_bytes),
            wanted,
            under_way: VecDeque::new(),
            arrived: Vec::new().into_iter(),
            missing: None,
        }
    }

    /// The most that is ever held: the fetches under way, and the bytes being decoded.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }

    /// The segment that no source had, once [`Self::next`] has failed for that reason.
    pub fn missing(&self) -> Option<SegmentId> {
        self.missing
    }

    /// The next bytes, which are never empty and never reach into a second piece.
    pub fn next(&mut self) -> Result<Bytes> {
        self.start_fetches(FETCHES_AHEAD);
        let step = self.steps.pop_front().ok_or_else(|| ErrorKind::Corrupt.with("it ends early"))?;
        match step {
            Step::Local(region) => {
                let bytes = region.len().min(LOCAL_READ_BYTES);
                if bytes < region.len() {
                    self.steps.push_front(Step::Local(region.slice(bytes..region.len())));
                }
                // A copy that cannot be read is as good as damaged, and the reader turns to another.
                region.slice(0..bytes).read().map_err(|error| ErrorKind::Corrupt.with(error.message))
            }
            Step::Remote { bytes } => {
                let fetched = self.next_fetched()?;
                if fetched.len() < bytes {
                    self.steps.push_front(Step::Remote { bytes: bytes - fetched.len() });
                }
                Ok(fetched)
            }
        }
    }

    fn next_fetched(&mut self) -> Result<Bytes> {
        if self.arrived.len() == 0 {
            self.start_fetches(FETCHES_AHEAD + 1);
            let fetch = self.under_way.pop_front().expect("a remote piece has a fetch");
            let joined = async { fetch.await.map_err(|error| ErrorKind::Internal.with(error.to_string())) };
            match self.resources.wait(joined)? {
                Ok(arrived) => self.arrived = arrived.into_iter(),
                Err(Failure { segment, error }) => {
                    self.missing = Some(segment);
                    return Err(error);
                }
            }
        }
        Ok(self.arrived.next().expect("a fetch is never empty"))
    }

    fn start_fetches(&mut self, most: usize) {
        while self.under_way.len() < most && !self.wanted.is_empty() {
            let ranges = self.take_ranges();
            let exchange = self.exchange.clone();
            self.under_way.push_back(self.resources.spawn(async move { exchange.fetch(&ranges).await }));
        }
    }

    fn take_ranges(&mut self) -> Vec<Wanted> {
        let mut room = self.next_fetch_bytes.min(self.most_fetch_bytes);
        self.next_fetch_bytes = 2 * room;
        let mut ranges = Vec::new();
        while room > 0 && ranges.len() < MAX_FETCH_RANGES {
            let Some(mut piece) = self.wanted.pop_front() else { break };
            if piece.range.len() > room {
                let mut rest = piece.clone();
                piece.range.end = piece.range.start + room as u32;
                rest.range.start = piece.range.end;
                self.wanted.push_front(rest);
            }
            room -= piece.range.len();
            ranges.push(piece);
        }
        ranges
    }
}
