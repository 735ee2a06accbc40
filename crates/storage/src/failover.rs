//! Sends a request to an object's [places](crate::placement) in turn, until enough of them have served it.
//!
//! Stores that are known to be away come last, so nobody waits for them twice. If a store goes away during a request,
//! the next one is asked as well. The first request goes on, since its store may be the only one that can serve it.
//!
//! While both copies' stores are well, a read goes to the one that its [backlog](crate::backlog) shows to be quicker.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use crossdock_protocol::ErrorKind::{Corrupt, DiskFull, Io, StoreLostData, StoreUnavailable};
use crossdock_protocol::{Error, Result};
use futures::future::BoxFuture;
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use tokio::time::sleep;

use crate::Storage;
use crate::backlog::is_worth_moving;
use crate::placement::{is_spooled, may_be_reused};
use crate::progress::Direction;
use crate::retry::SMALL_REQUEST_BYTES;
use crate::shard::Shard;

/// How often a large read compares its store with the other copy's.
const COMPARISON_INTERVAL: Duration = Duration::from_millis(50);
/// A read that moves loses what it has received, so it must stay somewhere in the end.
const MAX_MOVES: usize = 2;

/// What it means if no store that answers has an object.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum Absence {
    /// It may have been deleted, so an excluded store is not waited for.
    IsUsual,
    /// The reader knows that it exists, so an excluded store may have its last copy.
    IsDamage,
}

impl Storage {
    /// The places of `path`, in the order in which to try them.
    pub(crate) fn places_to_try(&self, path: &str, direction: Direction) -> Vec<usize> {
        let mut places = self.places_of(path);
        // The key is cached because another thread may change it during the sort.
        places.sort_by_cached_key(|&position| {
            let shard = &self.shards[position];
            (self.is_excluded(position), shard.contact.is_lost() || shard.is_stuck(direction))
        });
        places
    }

    /// Returns what `read` makes of the first sound copy of `path`, or `None` if no store has one. `read` is given a
    /// store's position. It must return `None` if that store lacks the object, and `Corrupt` if its copy is damaged.
    /// It moves `bytes`, or 0 if they are few or unknown.
    pub(crate) async fn read_any<T: Send, F: Future<Output = Result<Option<T>>> + Send>(
        &self,
        path: &str,
        absence: Absence,
        bytes: u64,
        read: impl Fn(usize) -> F + Send + Sync,
    ) -> Result<Option<T>> {
        let read = |position| read(position).boxed();
        if self.shards.len() == 1 {
            return read(0).await;
        }
        let read = |position| match self.relies_on_store(position, path) {
            true => self.read_unless_contradicted(position, path, &read).boxed(),
            false => read(position),
        };
        let mut places = self.places_to_try(path, Direction::Read);
        places.retain(|&position| !(self.is_excluded(position) && may_be_reused(path)));
        places.retain(|&position| self.only_place.is_none_or(|only| only == position));
        let mut may_have_it = places.clone();
        let first_bytes = self.has_choice(path, &places).then_some(bytes);
        let mut requests = Requests::begin(self, places, 0, Direction::Read, &read);
        let mut answer = match first_bytes {
            Some(bytes) => requests.ask_the_quicker(bytes).await,
            None => requests.ask_the_next().await,
        };
        let mut faulty = Vec::new();
        let mut failure: Option<Error> = None;
        while let Some((position, outcome)) = answer {
            match outcome {
                Ok(Some(found)) => {
                    self.note_faulty_copies(path, &faulty);
                    return Ok(Some(found));
                }
                Ok(None) => {
                    faulty.push(position);
                    may_have_it.retain(|&other| other != position);
                }
                Err(error) if error.kind == Corrupt => {
                    faulty.push(position);
                    // That two copies differ says more than that a third is missing.
                    failure.take_if(|first| first.kind == Corrupt && error.hint.is_some());
                    failure.get_or_insert(error);
                }
                // An object is not called damaged while a store that may have it whole is away.
                Err(mut error) if matches!(error.kind, StoreUnavailable | StoreLostData | Io) => {
                    if error.kind == Io {
                        faulty.push(position);
                        error.kind = StoreUnavailable;
                    }
                    failure = failure.filter(|first| first.kind != Corrupt).or(Some(error));
                }
                Err(error) => return Err(error),
            }
            requests.replace(position);
            // Of three places, the one that is excluded cannot hold both copies.
            if let [last] = may_have_it[..]
                && absence == Absence::IsUsual
                && !is_spooled(path)
                && failure.is_none()
            {
                let answer = async { requests.next().await.map_or(Ok(None), |(_, outcome)| outcome) };
                let found = self.unless_excluded(last, answer).await?;
                return Ok(found.inspect(|_| self.note_faulty_copies(path, &faulty)));
            }
            answer = requests.next().await;
        }
        failure.map_or(Ok(None), Err)
    }

    /// Whether the first two `places` are the stores that `path` was written to, and both are well.
    fn has_choice(&self, path: &str, places: &[usize]) -> bool {
        let usual = self.places_of(path);
        self.copies_of(path) > 1
            && places.starts_with(&usual[..2])
            && usual[..2]
                .iter()
                .all(|&position| self.shards[position].bulk.is_some() && self.is_well(position))
    }

    fn is_well(&self, position: usize) -> bool {
        let shard = &self.shards[position];
        !(self.is_excluded(position) || shard.contact.is_lost() || shard.is_stuck(Direction::Read))
    }

    /// Returns once `write` has succeeded on `copies` of `places`, which are those of `path`.
    pub(crate) async fn write_to<F: Future<Output = Result<()>> + Send>(
        &self,
        path: &str,
        places: Vec<usize>,
        mut copies: usize,
        write: impl Fn(usize) -> F + Send + Sync,
    ) -> Result<()> {
        let write = |position| write(position).boxed();
        let spares = places.len() - copies;
        let mut requests = Requests::begin(self, places, copies, Direction::Write, &write);
        let mut failures = Vec::new();
        while copies > 0 {
            let (position, outcome) = requests.next().await.expect("enough places are left");
            match outcome {
                Ok(()) => {
                    requests.relied_on.retain(|&other| other != position);
                    copies -= 1;
                }
                // A table's file does not pass a full store, since its commit would have to move it there.
                Err(error)
                    if error.kind == StoreUnavailable || error.kind == DiskFull && is_spooled(path) =>
                {
                    requests.replace(position);
                    failures.push(error);
                }
                Err(error) => return Err(error),
            }
            if failures.len() > spares {
                return Err(failures.swap_remove(0));
            }
        }
        Ok(())
    }
}

/// The requests for one object that are under way.
struct Requests<'a, 'r, T> {
    storage: &'a Storage,
    direction: Direction,
    request: &'a (dyn Fn(usize) -> BoxFuture<'r, Result<T>> + Sync),
    untried: VecDeque<usize>,
    /// The stores that have been asked, and in whose stead no other has.
    relied_on: Vec<usize>,
    answers: FuturesUnordered<BoxFuture<'r, (usize, Result<T>)>>,
    departures: FuturesUnordered<BoxFuture<'a, usize>>,
}

impl<'a, 'r, T: Send + 'r> Requests<'a, 'r, T> {
    /// Asks the first `count` of `places`.
    fn begin(
        storage: &'a Storage,
        places: Vec<usize>,
        count: usize,
        direction: Direction,
        request: &'a (dyn Fn(usize) -> BoxFuture<'r, Result<T>> + Sync),
    ) -> Self {
        let mut requests = Self {
            storage,
            direction,
            request,
            untried: places.into(),
            relied_on: Vec::new(),
            answers: FuturesUnordered::new(),
            departures: FuturesUnordered::new(),
        };
        (0..count).for_each(|_| requests.ask_another());
        requests
    }

    async fn ask_the_next(&mut self) -> Option<(usize, Result<T>)> {
        self.ask_another();
        self.next().await
    }

    /// Returns the first answer to a read of `bytes`, which either of the next two places can serve.
    async fn ask_the_quicker(&mut self, bytes: u64) -> Option<(usize, Result<T>)> {
        let storage = self.storage;
        let time_at = |position: usize| storage.shards[position].backlog.time_for(bytes, Instant::now());
        if is_worth_moving(time_at(self.untried[0]), time_at(self.untried[1])) {
            self.untried.swap(0, 1);
        }
        // A small read's time is its round trip, which says nothing of a store's rate.
        if bytes < SMALL_REQUEST_BYTES {
            return self.ask_the_next().await;
        }
        let mut moves = 0;
        loop {
            let (here, there, began) = (self.untried[0], self.untried[1], Instant::now());
            let claim = storage.shards[here].backlog.claim(bytes, began);
            let followed = claim.clone();
            self.ask_another_with(|request| followed.follow(request).boxed());
            loop {
                tokio::select! {
                    biased;
                    answer = self.next() => return answer,
                    () = sleep(COMPARISON_INTERVAL), if moves < MAX_MOVES => {}
                }
                let is_alone = self.answers.len() == 1;
                if is_alone
                    && storage.is_well(there)
                    && is_worth_moving(claim.time_left(Instant::now()), time_at(there))
                {
                    break;
                }
            }
            storage.shards[here].contact.note_abandoned(began.elapsed());
            self.answers.clear();
            self.departures.clear();
            self.relied_on.clear();
            self.untried.insert(1, here);
            moves += 1;
        }
    }

    fn ask_another(&mut self) {
        self.ask_another_with(|request| request);
    }

    fn ask_another_with(&mut self, wrap: impl FnOnce(BoxFuture<'r, Result<T>>) -> BoxFuture<'r, Result<T>>) {
        let Some(position) = self.untried.pop_front() else { return };
        self.relied_on.push(position);
        self.answers.push(wrap((self.request)(position)).map(move |outcome| (position, outcome)).boxed());
        let departure = self.storage.shards[position].until_away(self.direction);
        self.departures.push(departure.map(move |()| position).boxed());
    }

    /// Asks another store instead of the one at `position`, unless that has been done.
    fn replace(&mut self, position: usize) {
        if self.relied_on.contains(&position) {
            self.relied_on.retain(|&other| other != position);
            self.ask_another();
        }
    }

    /// The next answer, with its store's position.
    async fn next(&mut self) -> Option<(usize, Result<T>)> {
        loop {
            tokio::select! {
                biased;
                Some(position) = self.departures.next(), if !self.untried.is_empty() => self.replace(position),
                answer = self.answers.next() => return answer,
            }
        }
    }
}

impl Shard {
    /// Returns once another store should be asked. A second read costs little, so one failure is reason enough for it.
    pub async fn until_away(&self, direction: Direction) {
        tokio::select! {
            () = self.until_excluded() => {}
            () = self.until_lost_or_stuck(direction) => {}
            () = self.contact.until_failure(), if matches!(direction, Direction::Read) => {}
            // One of our stores whose disk has failed still answers probes.
            () = self.contact.until_failures_persist(), if self.bulk.is_some() => {}
        }
    }
}
