//! Gives a reader the bytes of located pieces, in order.
//!
//! What is on this worker is read just when it is needed, so it is decoded while still in the
//! processor's cache. The rest is fetched a bounded distance ahead. Small pieces share a fetch and large
//! ones span several, so fetches are of about the same size. The first few are smaller, so that decoding
//! starts soon.
//!
//! A fetch costs a request to each object that it touches, and the objects of a shard interleave in the order of
//! reading. So a reader of objects fetches them one by one (`objects`). If they interleave too much for its memory,
//! it makes a few very large fetches instead.

use std::collections::VecDeque;

use bytes::Bytes;
use crossdock_protocol::{Result, StageId};
use crossdock_resources::Resources;

use super::objects::{Fetch, ObjectFetcher};
use crate::Exchange;
use crate::finder::{Origin, Piece};
use crate::spool::Object;

const FETCHES_AHEAD: usize = 3;
const MIN_FETCH_BYTES: usize = 64 << 10;
const MAX_FETCH_BYTES: usize = 8 << 20;
const FIRST_FETCH_BYTES: usize = 1 << 20;
const MAX_FETCH_PIECES: usize = 4096;
const LOCAL_READ_BYTES: usize = 512 << 10;

/// A reader of objects may hold this part of its attempt's memory, up to the second number.
const OBJECT_MEMORY_DIVISOR: usize = 3;
const MAX_OBJECT_BUFFER_BYTES: usize = 128 << 20;

pub(super) struct Prefetcher {
    stage: StageId,
    exchange: Exchange,
    resources: Resources,
    usual_pace: Pace,
    pace: Pace,
    /// The next pieces. Each is here, or is in a fetch that has been started.
    started: VecDeque<Piece>,
    /// The pieces after those.
    waiting: VecDeque<Piece>,
    under_way: VecDeque<Fetch>,
    arrived: std::vec::IntoIter<Result<Bytes>>,
    /// If there is one, it fetches all the pieces that are in saved objects.
    objects: Option<ObjectFetcher>,
}

#[derive(Clone, Copy)]
struct Pace {
    next_bytes: usize,
    most_bytes: usize,
    most_pieces: usize,
    fetches_ahead: usize,
}

impl Pace {
    fn buffer_bytes(self) -> usize {
        (self.fetches_ahead + 1) * self.most_bytes
    }

    fn for_objects(buffer_bytes: usize) -> Self {
        let most_bytes = buffer_bytes / 2;
        Self { next_bytes: most_bytes, most_bytes, most_pieces: 16 * MAX_FETCH_PIECES, fetches_ahead: 1 }
    }
}

impl Prefetcher {
    pub(super) fn new(stage: StageId, exchange: Exchange, resources: Resources) -> Self {
        let fetch_bytes = exchange.fetch_bytes.unwrap_or(resources.memory_bytes() / 48);
        let pace = Pace {
            next_bytes: FIRST_FETCH_BYTES,
            most_bytes: fetch_bytes.clamp(MIN_FETCH_BYTES, MAX_FETCH_BYTES),
            most_pieces: MAX_FETCH_PIECES,
            fetches_ahead: FETCHES_AHEAD,
        };
        Self {
            stage,
            exchange,
            resources,
            usual_pace: pace,
            pace,
            started: VecDeque::new(),
            waiting: VecDeque::new(),
            under_way: VecDeque::new(),
            arrived: Vec::new().into_iter(),
            objects: None,
        }
    }

    /// How much data may come along with the answers that locate pieces.
    /// A reader of many workers takes more, since each further fetch would ask them all again.
    pub(super) fn eager_bytes(&self, asks_many_workers: bool) -> usize {
        let most_bytes = self.usual_pace.most_bytes;
        if asks_many_workers { 2 * most_bytes } else { most_bytes.min(2 * FIRST_FETCH_BYTES) }
    }

    /// Drops what is left of earlier pieces, and begins on these. Returns the most memory that they will need.
    /// The attempt has `free_bytes` to spare.
    pub(super) fn load(&mut self, pieces: Vec<Piece>, free_bytes: usize) -> usize {
        self.started.clear();
        self.under_way.clear();
        self.arrived = Vec::new().into_iter();
        let mut local_bytes = 0;
        let mut eager_bytes = 0;
        let mut remote_bytes = 0;
        for piece in &pieces {
            if piece.is_in_hand() {
                eager_bytes += piece.bytes.len();
            } else if piece.is_here() {
                local_bytes = local_bytes.max(piece.bytes.len().min(LOCAL_READ_BYTES));
            } else {
                remote_bytes += piece.bytes.len();
            }
        }
        self.pace = self.usual_pace;
        self.objects = None;
        let saved_bytes = self.adapt_to_objects(&pieces, free_bytes);
        let object_bytes = self.objects.as_ref().map_or(0, |objects| objects.limit_bytes);
        let list_bytes = size_of_val(&pieces[..]);
        self.waiting = pieces.into();
        list_bytes
            + local_bytes
            + eager_bytes
            + object_bytes
            + (remote_bytes - saved_bytes).min(self.pace.buffer_bytes())
    }

    /// Returns how many bytes are to be fetched by object.
    fn adapt_to_objects(&mut self, pieces: &[Piece], free_bytes: usize) -> usize {
        let saved = || pieces.iter().filter(|piece| is_saved(piece));
        let saved_bytes = saved().map(|piece| piece.bytes.len()).sum();
        if self.exchange.fetch_bytes.is_some() || saved_bytes == 0 {
            return 0;
        }
        let wanted_bytes =
            (self.resources.memory_bytes() / OBJECT_MEMORY_DIVISOR).min(MAX_OBJECT_BUFFER_BYTES);
        let buffer_bytes = wanted_bytes.min(free_bytes / 2).max(self.usual_pace.buffer_bytes());
        let objects = ObjectFetcher::new(saved().cloned().collect(), buffer_bytes.min(saved_bytes));
        if objects.limit_bytes <= wanted_bytes.min(free_bytes * 3 / 4).max(buffer_bytes) {
            self.objects = Some(objects);
            return saved_bytes;
        }
        self.pace = Pace::for_objects(buffer_bytes);
        0
    }

    /// The next bytes, which are never empty and never reach into a second piece. The inner error says why their
    /// copy did not give them.
    pub(super) fn next(&mut self) -> Result<Result<Bytes>> {
        self.start_fetches(self.pace.fetches_ahead);
        let mut piece = self.started.pop_front().expect("no more is read than was loaded");
        if piece.is_here()
            && let Some(rest) = piece.split_off(LOCAL_READ_BYTES)
        {
            self.started.push_front(rest);
        }
        if let Some(bytes) = piece.read_here() {
            return Ok(bytes);
        }
        if let Some(objects) = self.objects.as_mut().filter(|_| is_saved(&piece)) {
            let fetch = |pieces| start_fetch(&self.exchange, self.stage, &self.resources, pieces);
            return objects.next(piece.origin, &self.resources, fetch);
        }
        if self.arrived.len() == 0 {
            self.start_fetches(self.pace.fetches_ahead + 1);
            let fetch = self.under_way.pop_front().expect("a piece that was started has a fetch");
            self.arrived = self.resources.join(fetch)?.into_iter();
        }
        Ok(self.arrived.next().expect("a fetch is never empty"))
    }

    fn start_fetches(&mut self, most: usize) {
        while self.under_way.len() < most && !self.waiting.is_empty() {
            let pieces = self.take_pieces_to_fetch();
            if !pieces.is_empty() {
                self.under_way.push_back(start_fetch(&self.exchange, self.stage, &self.resources, pieces));
            }
        }
    }

    fn take_pieces_to_fetch(&mut self) -> Vec<Piece> {
        let mut room = self.pace.next_bytes.min(self.pace.most_bytes);
        self.pace.next_bytes = 2 * room;
        let mut pieces = Vec::new();
        while room > 0 && pieces.len() < self.pace.most_pieces {
            let Some(mut piece) = self.waiting.pop_front() else { break };
            let goes_by_object = self.objects.is_some() && is_saved(&piece);
            if !piece.is_here() && !goes_by_object {
                if let Some(rest) = piece.split_off(room) {
                    self.waiting.push_front(rest);
                }
                room -= piece.bytes.len();
                pieces.push(piece.clone());
            }
            self.started.push_back(piece);
        }
        pieces
    }
}

fn is_saved(piece: &Piece) -> bool {
    matches!(piece.origin, Origin::Object(Object::Copy(_))) && !piece.is_here()
}

fn start_fetch(exchange: &Exchange, stage: StageId, resources: &Resources, pieces: Vec<Piece>) -> Fetch {
    let exchange = exchange.clone();
    resources.spawn(async move { Ok(exchange.fetch(stage, &pieces).await) })
}
