//! Fetches a reader's pieces one object at a time, so that it asks each once, and decodes while others arrive.
//!
//! The objects of a shard interleave in the order of reading, so fetches in that order would ask each object several
//! times. But an object has the winners of a short period, which are mostly neighbouring tasks. So only a few objects
//! are partly read at any moment, and the reader can hold all that it needs of those.

use std::collections::{HashMap, VecDeque};

use bytes::Bytes;
use crossdock_protocol::Result;
use crossdock_resources::{AbortOnDropHandle, Resources};
use itertools::Itertools;

use crate::finder::{Origin, Piece};

const FETCHES_AHEAD: usize = 16;

pub(super) type Fetch = AbortOnDropHandle<Result<Vec<Result<Bytes>>>>;

pub(super) struct ObjectFetcher {
    /// The pieces of each object that has not been asked yet, in the order in which the objects are first needed.
    waiting: VecDeque<Vec<Piece>>,
    /// The objects that have been asked and not yet needed, in the same order, each with the size of its pieces.
    under_way: VecDeque<(Fetch, usize)>,
    /// What is left of each object that has been partly read. All of its bytes count until the last is taken.
    arrived: HashMap<Origin, (std::vec::IntoIter<Result<Bytes>>, usize)>,
    held_bytes: usize,
    pub(super) limit_bytes: usize,
}

impl ObjectFetcher {
    /// It holds `usual_bytes`, or what the partly read objects take if that is more.
    pub(super) fn new(pieces: Vec<Piece>, usual_bytes: usize) -> Self {
        let by_object = pieces.into_iter().enumerate().into_group_map_by(|(_, piece)| piece.origin);
        let mut waiting = VecDeque::new();
        let mut changes = Vec::new();
        for numbered in by_object.into_values().sorted_by_key(|numbered| numbered[0].0) {
            let (numbers, pieces): (Vec<_>, Vec<_>) = numbered.into_iter().unzip();
            let bytes = bytes_of(&pieces) as isize;
            changes.extend([(numbers[0], bytes), (numbers[numbers.len() - 1] + 1, -bytes)]);
            waiting.push_back(pieces);
        }
        let mut held_bytes = 0;
        let mut limit_bytes = usual_bytes;
        for (_, change) in changes.into_iter().sorted() {
            held_bytes += change;
            limit_bytes = limit_bytes.max(held_bytes as usize);
        }
        Self { waiting, under_way: VecDeque::new(), arrived: HashMap::new(), held_bytes: 0, limit_bytes }
    }

    /// Returns the bytes of the next piece, which is in `object`. The inner error says why that did not give them.
    pub(super) fn next(
        &mut self,
        object: Origin,
        resources: &Resources,
        fetch: impl Fn(Vec<Piece>) -> Fetch,
    ) -> Result<Result<Bytes>> {
        while let Some(bytes) = self.waiting.front().map(|pieces| bytes_of(pieces))
            && self.held_bytes + bytes <= self.limit_bytes
            && self.under_way.len() < FETCHES_AHEAD
        {
            self.held_bytes += bytes;
            self.under_way.extend(self.waiting.pop_front().map(|pieces| (fetch(pieces), bytes)));
        }
        let (mut rest, bytes) = match self.arrived.remove(&object) {
            Some(arrived) => arrived,
            None => {
                let (fetch, bytes) =
                    self.under_way.pop_front().expect("the limit has room for every object in use");
                (resources.join(fetch)?.into_iter(), bytes)
            }
        };
        let next = rest.next().expect("the object has the piece");
        if rest.len() == 0 {
            self.held_bytes -= bytes;
        } else {
            self.arrived.insert(object, (rest, bytes));
        }
        Ok(next)
    }
}

fn bytes_of(pieces: &[Piece]) -> usize {
    pieces.iter().map(|piece| piece.bytes.len()).sum()
}
