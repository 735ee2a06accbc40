//! Finds wanted partitions, wherever they still are.
//!
//! The search goes in rounds. In each, everything that is still wanted is asked of its best untried copy, with one
//! request to each worker. An answer has the producer's sealed boundaries, which say what bytes there must be. It also
//! has the bytes themselves if they are few, so that a small read takes one round trip.
//!
//! A finder reads its worker's own disk without leaving the thread, so it must be driven from one that may block.

mod origins;
mod pieces;

use std::collections::{BTreeMap, HashMap};

use crossdock_protocol::{Error, ErrorKind, Result, StageId, WorkerId};
use crossdock_resources::spawn;
use futures::future::join_all;
use futures::{StreamExt, stream};
use itertools::Itertools;
pub(crate) use origins::Origin;
use origins::Origins;
pub(crate) use pieces::Piece;
use pieces::{At, OBJECTS_AT_ONCE, as_damage, missing};

use crate::Exchange;
use crate::boundary::{self, Boundary, Detail, SegmentKey};
use crate::index::{Cover, Index, overlap};
use crate::requests::Route;
use crate::source::{Source, Want};
use crate::spool::Object;

/// A reader that wants this much of an object asks the store itself, and not a restorer.
const LARGE_READ_BYTES: u64 = 1 << 20;

pub(crate) struct Finder {
    pub(crate) exchange: Exchange,
    pub(crate) source: Source,
    origins: Origins,
    /// The copies that have failed to give sound bytes of a segment, and why.
    rejected: HashMap<(SegmentKey, Origin), Error>,
}

/// Some partitions of a segment, as one copy has them.
pub(crate) struct Located {
    pub(crate) want: Want,
    pub(crate) origin: Origin,
    /// They have been checked.
    pub(crate) boundaries: Vec<Boundary>,
    /// They fill the space between the first boundary and the last, in order. None is empty.
    pub(crate) pieces: Vec<Piece>,
}

/// No copy of something that was wanted could be had.
pub(crate) struct Failure {
    pub(crate) want: Want,
    pub(crate) error: Error,
}

/// What is left of one want.
struct Search {
    /// The position of the want among the caller's.
    number: usize,
    want: Want,
    tried: Vec<Origin>,
    /// Why a copy that exists could not be used.
    error: Option<Error>,
}

/// What a copy says to a want. It is `Ok(None)` if the copy lacks it, or does not answer.
type Reply = Result<Option<Located>>;

impl Finder {
    pub(crate) fn new(source: Source, exchange: Exchange) -> Self {
        let origins = Origins::new(&source, &exchange);
        Self { exchange, source, origins, rejected: HashMap::new() }
    }

    /// The copy that `piece` is in will not be used for its segment again.
    pub(crate) fn reject(&mut self, piece: &Piece, error: Error) {
        self.suspect(piece.origin, &piece.want, &error);
        self.rejected.insert((piece.want.segment, piece.origin), error);
    }

    fn suspect(&mut self, origin: Origin, want: &Want, error: &Error) {
        if self.origins.suspect(origin) {
            let segment = want.segment.within(self.source.stage);
            tracing::warn!(%segment, ?origin, %error, "trying another copy of exchange data");
        }
    }

    pub(crate) fn is_own(&self, origin: Origin) -> bool {
        self.exchange.own_id().is_some_and(|own| origin == Origin::Worker(own))
    }

    /// Whether a failure concerns only the output that was wanted. If that is on a lost store and other stores are
    /// left, it can be made again and kept there.
    pub(crate) fn is_loss(&self, error: &Error) -> bool {
        let storage = &self.exchange.storage;
        let is_some_store_lost = (1..storage.store_count()).contains(&storage.unreadable_store_count());
        error.kind == ErrorKind::Corrupt || (error.kind == ErrorKind::StoreUnavailable && is_some_store_lost)
    }

    /// For each want, the copies that make it up, in order. Up to `eager_bytes` of data come along from other workers.
    pub(crate) async fn locate(
        &mut self,
        wants: Vec<Want>,
        detail: Detail,
        eager_bytes: usize,
    ) -> Vec<Result<Vec<Located>, Failure>> {
        let mut outcomes = self.search(wants.clone(), detail, eager_bytes).await;
        let failed = outcomes.iter().positions(Result::is_err).collect_vec();
        let unfound = failed.iter().map(|&number| wants[number].clone()).collect_vec();
        if self.learn_new_holdings(&unfound).await {
            for (number, outcome) in failed.into_iter().zip(self.search(unfound, detail, 0).await) {
                outcomes[number] = outcome;
            }
        }
        outcomes
    }

    /// Returns whether the coordinator knows of any holding that this finder did not.
    async fn learn_new_holdings(&mut self, unfound: &[Want]) -> bool {
        let Some((first, last)) = unfound.iter().map(|want| want.segment.task).minmax().into_option() else {
            return false;
        };
        let shards = self.source.layout.shards_of(self.source.partitions.clone());
        let current = self.exchange.current_holdings(self.source.stage, shards, first..last + 1).await;
        let mut new = current.unwrap_or_default();
        new.retain(|holding| !self.source.holdings.contains(holding));
        if new.is_empty() {
            return false;
        }
        self.source.holdings.splice(..0, new);
        self.origins = Origins::new(&self.source, &self.exchange);
        true
    }

    async fn search(
        &mut self,
        wants: Vec<Want>,
        detail: Detail,
        eager_bytes: usize,
    ) -> Vec<Result<Vec<Located>, Failure>> {
        let mut outcomes: Vec<Result<Vec<Located>, Failure>> = wants.iter().map(|_| Ok(Vec::new())).collect();
        let partitions: usize = wants.iter().map(|want| want.partitions.len()).sum();
        let eager_share = eager_bytes as f64 / partitions.max(1) as f64;
        let begin = |(number, want)| Search { number, want, tried: Vec::new(), error: None };
        let mut searches: Vec<_> = wants.into_iter().enumerate().map(begin).collect();
        while !searches.is_empty() {
            // This worker may have saved and evicted its copy since the last round.
            if let Some(copies) = &self.exchange.copies {
                self.origins.add_objects(copies.saved_objects(self.source.stage));
            }
            let round = self.assign(std::mem::take(&mut searches), &mut outcomes);
            for (mut search, reply) in self.ask(round, detail, eager_share).await {
                match (reply, &mut outcomes[search.number]) {
                    (_, Err(_)) => {}
                    (Ok(Some(located)), Ok(all)) => all.push(located),
                    (reply, Ok(_)) => {
                        if let Err(error) = &reply {
                            self.suspect(search.origin(), &search.want, error);
                        }
                        search.note(reply.err());
                        searches.push(search);
                    }
                }
            }
        }
        for all in outcomes.iter_mut().flatten() {
            all.sort_by_key(|located| located.want.partitions.start);
        }
        outcomes
    }

    /// For each piece, exactly the same bytes in the best copies that are left.
    pub(crate) async fn relocate(&mut self, pieces: &[Piece]) -> Vec<Result<Vec<Piece>, Failure>> {
        let wants = pieces.iter().map(|piece| piece.want.clone()).collect();
        let outcomes = self.locate(wants, Detail::Ends, 0).await;
        let trim = |all: Vec<Located>, old: &Piece| {
            let common = |new: Piece| {
                let bytes = overlap(&new.bytes, &old.bytes);
                (!bytes.is_empty()).then(|| new.slice(bytes))
            };
            let new: Vec<_> = all.into_iter().flat_map(|located| located.pieces).filter_map(common).collect();
            let bytes: usize = new.iter().map(|piece| piece.bytes.len()).sum();
            assert_eq!(bytes, old.bytes.len(), "all copies of a segment have the same sealed boundaries");
            new
        };
        outcomes.into_iter().zip(pieces).map(|(outcome, old)| outcome.map(|all| trim(all, old))).collect()
    }

    /// Gives each search to its next copy, splitting it where that copy ends. A search with no copy left fails.
    fn assign(
        &self,
        mut searches: Vec<Search>,
        outcomes: &mut [Result<Vec<Located>, Failure>],
    ) -> BTreeMap<Origin, Vec<Search>> {
        let mut round = BTreeMap::<Origin, Vec<Search>>::new();
        searches.reverse();
        while let Some(mut search) = searches.pop() {
            let segment = search.want.segment;
            let is_tried =
                |origin| search.tried.contains(&origin) || self.rejected.contains_key(&(segment, origin));
            let Some((origin, end)) = self.origins.next(&self.source, &search.want, is_tried) else {
                for (_, error) in self.rejected.iter().filter(|((rejected, _), _)| *rejected == segment) {
                    search.note(Some(error.clone()));
                }
                outcomes[search.number] =
                    Err(Failure { want: search.want, error: search.error.unwrap_or_else(missing) });
                continue;
            };
            if end < search.want.partitions.end {
                let want = Want { partitions: end..search.want.partitions.end, ..search.want };
                searches.push(Search {
                    want,
                    tried: search.tried.clone(),
                    error: search.error.clone(),
                    ..search
                });
                search.want.partitions.end = end;
            }
            search.tried.push(origin);
            round.entry(origin).or_default().push(search);
        }
        round
    }

    /// Each wanted partition may bring `eager_share` bytes along.
    async fn ask(
        &self,
        round: BTreeMap<Origin, Vec<Search>>,
        detail: Detail,
        eager_share: f64,
    ) -> Vec<(Search, Reply)> {
        let stage = self.source.stage;
        let mut here = Vec::new();
        let mut workers = Round::new();
        let mut objects = Vec::new();
        for (origin, searches) in round {
            match origin {
                Origin::Worker(worker) if !self.is_own(origin) => {
                    questions_for(&mut workers, worker, None).searches.extend(searches)
                }
                Origin::Forwarder { worker, home } => {
                    questions_for(&mut workers, worker, Some(home)).searches.extend(searches)
                }
                Origin::Restorer(worker) => {
                    let questions = questions_for(&mut workers, worker, None);
                    let objects = searches
                        .iter()
                        .filter_map(|search| self.origins.restorable(&self.source, &search.want));
                    questions.to_restore = objects.unique().collect();
                    questions.searches.extend(searches);
                }
                Origin::Object(object) => objects.push((object.path(stage), searches)),
                Origin::Worker(_) | Origin::Inline(_) => here.extend(searches),
            }
        }
        let readers = u64::from(self.source.layout.partitions) / self.source.partitions.len().max(1) as u64;
        let restorable_bytes = readers * LARGE_READ_BYTES;
        let asker = Asker { exchange: self.exchange.clone(), stage, detail, eager_share, restorable_bytes };
        let has_requests = !workers.is_empty() || !objects.is_empty();
        let requests = has_requests.then(|| spawn(asker.ask_all(workers, objects)));
        let mut replies = answer_each(here, |search| self.look_here(search));
        if let Some(requests) = requests {
            replies.extend(requests.await.expect("the requests neither panic nor are cancelled"));
        }
        replies
    }

    fn look_here(&self, search: &Search) -> Reply {
        let stage = self.source.stage;
        let Want { winner, segment, partitions } = &search.want;
        let cover = match (search.origin(), &self.source.winner(*winner).location.inline) {
            (Origin::Inline(_), Some(bytes)) => {
                Index::of_standalone(bytes.clone())?.cover(*segment, partitions)
            }
            _ => self.exchange.copies.as_ref().and_then(|copies| copies.cover(stage, *segment, partitions)),
        };
        search.read(stage, cover)
    }
}

fn answer_each(searches: Vec<Search>, reply: impl FnMut(&Search) -> Reply) -> Vec<(Search, Reply)> {
    let replies: Vec<_> = searches.iter().map(reply).collect();
    searches.into_iter().zip(replies).collect()
}

impl Search {
    fn origin(&self) -> Origin {
        *self.tried.last().expect("the search has been given to a copy")
    }

    /// A store that is away may yet have a sound copy, so that error outranks damage.
    fn note(&mut self, error: Option<Error>) {
        if error.is_some() && self.error.as_ref().is_none_or(|known| known.kind == ErrorKind::Corrupt) {
            self.error = error;
        }
    }

    /// It may block on the disk.
    fn read(&self, stage: StageId, cover: Option<Cover>) -> Reply {
        let Some(cover) = cover else { return Ok(None) };
        let found = cover.read().map_err(as_damage)?;
        let want = self.want.clone();
        let origin = self.origin();
        boundary::check(&found.boundaries, Detail::Every, want.segment.start_in(stage), &want.partitions)?;
        let pieces = found.spans.into_iter().map(|span| Piece {
            want: Want { partitions: span.partitions, ..want },
            bytes: span.bytes,
            origin,
            at: At::Run { run: span.run, position: span.position },
        });
        Ok(Some(Located { pieces: pieces.collect(), want, origin, boundaries: found.boundaries }))
    }
}

/// What one round asks of one worker.
#[derive(Default)]
struct Questions {
    to_restore: Vec<Object>,
    searches: Vec<Search>,
}

/// By worker, and then by the home to which it is to forward them, if any.
type Round = BTreeMap<WorkerId, BTreeMap<Option<WorkerId>, Questions>>;

fn questions_for(round: &mut Round, worker: WorkerId, home: Option<WorkerId>) -> &mut Questions {
    round.entry(worker).or_default().entry(home).or_default()
}

/// Makes one round's requests, on the I/O threads.
struct Asker {
    exchange: Exchange,
    stage: StageId,
    detail: Detail,
    eager_share: f64,
    restorable_bytes: u64,
}

impl Asker {
    async fn ask_all(self, workers: Round, objects: Vec<(String, Vec<Search>)>) -> Vec<(Search, Reply)> {
        let workers: Vec<_> = match &self.exchange.peers {
            Some(peers) => peers.in_own_order(workers).collect(),
            None => workers.into_iter().collect(),
        };
        let mut requests = Vec::new();
        for (worker, by_home) in workers {
            for (home, questions) in by_home {
                requests.push(self.ask_worker(Route { worker, home }, questions));
            }
        }
        let workers = join_all(requests);
        let objects: Vec<_> =
            objects.into_iter().map(|(path, searches)| self.ask_object(path, searches)).collect();
        let objects = stream::iter(objects).buffer_unordered(OBJECTS_AT_ONCE).collect::<Vec<_>>();
        let (workers, objects) = futures::join!(workers, objects);
        workers.into_iter().chain(objects).flatten().collect()
    }

    async fn ask_worker(&self, route: Route, questions: Questions) -> Vec<(Search, Reply)> {
        let worker = route.worker;
        let Questions { to_restore, searches } = questions;
        let Some(peers) = &self.exchange.peers else { return answer_each(searches, |_| Ok(None)) };
        if !to_restore.is_empty() {
            peers
                .restore(worker, self.stage, to_restore, self.restorable_bytes, self.exchange.priority)
                .await;
        }
        let wants: Vec<_> = searches.iter().map(|search| &search.want).collect();
        let partitions: usize = wants.iter().map(|want| want.partitions.len()).sum();
        let eager_bytes = (partitions as f64 * self.eager_share) as usize;
        let listings =
            peers.list(route, self.stage, wants, self.detail, eager_bytes, self.exchange.priority).await;
        let mut listings = listings.into_iter();
        answer_each(searches, |search| {
            let Some((boundaries, data)) = listings.next().flatten() else { return Ok(None) };
            // A forwarder keeps nothing that could be fetched later.
            if route.home.is_some() && data.is_none() {
                return Ok(None);
            }
            let want = search.want.clone();
            let origin = search.origin();
            let bytes = boundary::check(
                &boundaries,
                self.detail,
                want.segment.start_in(self.stage),
                &want.partitions,
            )?;
            let at = data.map_or(At::Worker(worker), At::Hand);
            let piece = (!bytes.is_empty()).then(|| Piece { want: want.clone(), bytes, origin, at });
            Ok(Some(Located { want, origin, boundaries, pieces: piece.into_iter().collect() }))
        })
    }

    async fn ask_object(&self, path: String, searches: Vec<Search>) -> Vec<(Search, Reply)> {
        let stage = self.stage;
        let index = Box::pin(self.exchange.open_object(stage, path)).await;
        let look_up = move |search: &Search| {
            let index = index.as_ref().map_err(Error::clone)?;
            search.read(stage, index.cover(search.want.segment, &search.want.partitions))
        };
        let replies = tokio::task::spawn_blocking(|| answer_each(searches, look_up));
        replies.await.expect("a look-up neither panics nor is cancelled")
    }
}
