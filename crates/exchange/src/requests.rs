//! What workers ask of each other: to keep parts of a segment, and to give them back.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossdock_protocol::{ErrorKind, SegmentId, WorkerId};
use crossdock_storage::Priority;
use futures::future::join_all;
use serde::{Deserialize, Serialize};
use tokio::net::TcpListener;
use tokio::sync::Mutex;

use crate::block::frame::Place;
use crate::copies::Copies;
use crate::peers::{self, Call, Peers, Service};
use crate::regions::{Region, StageBytes};
use crate::{Exchange, spool};

const RESTORES_AT_ONCE: usize = 16;

/// The many readers of a segment that the store lacks cause one request in this time.
const ABSENCE_REMEMBERED_FOR: Duration = Duration::from_millis(500);

#[derive(Serialize, Deserialize)]
enum Request {
    /// The body has the bytes of the ranges. The answer is one status.
    Push { segment: SegmentId, ranges: Vec<Range<u32>> },
    /// The answer is a status for each part, and its body has the bytes of those that were found.
    Fetch(Vec<Part>),
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Part {
    pub(crate) segment: SegmentId,
    pub(crate) range: Range<u32>,
    /// The size of the segment, if the worker should get it from the store rather than decline.
    pub(crate) restore_bytes: Option<u32>,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum Status {
    Done,
    /// The worker lacks the part, or has no room for it.
    Declined,
    /// The worker was asked to restore the part's segment, and the store lacks it.
    NotInStore,
}

/// What a worker says to one [`Part`].
pub(crate) enum Answer {
    Found(Bytes),
    NotHere,
    NotInStore,
}

impl Peers {
    /// Returns whether `worker` now holds those ranges of the segment. `chunks` are their bytes.
    pub(crate) async fn push(
        &self,
        worker: WorkerId,
        segment: SegmentId,
        ranges: Vec<Range<u32>>,
        chunks: &[Bytes],
        priority: Priority,
    ) -> bool {
        let request = &Request::Push { segment, ranges };
        let body = chunks.iter().cloned().map(Region::from).collect();
        let call = self.call::<_, Vec<Status>>(worker, Call { request, body, answer_bytes: 0, priority });
        let Some((statuses, _)) = call.await else { return false };
        let is_kept = statuses == [Status::Done];
        if !is_kept {
            self.record_refusal(worker);
        }
        is_kept
    }

    /// `None` if the worker has failed. Otherwise an answer for each part.
    pub(crate) async fn fetch(
        &self,
        worker: WorkerId,
        parts: Vec<Part>,
        priority: Priority,
    ) -> Option<Vec<Answer>> {
        let bytes = |part: &Part| part.restore_bytes.map_or(part.range.len(), |bytes| bytes as usize);
        let answer_bytes = parts.iter().map(bytes).sum();
        let needs_the_store = parts.iter().any(|part| part.restore_bytes.is_some());
        let request = &Request::Fetch(parts.clone());
        let (statuses, mut body): (Vec<Status>, _) = tokio::select! {
            answer = self.call(worker, Call { request, body: Vec::new(), answer_bytes, priority }) => answer?,
            // A worker that has lost the store would keep trying it for minutes.
            () = self.until_unwell(worker), if needs_the_store => return None,
        };
        let answers = statuses.into_iter().zip(parts).map(|(status, part)| match status {
            Status::Done if part.range.len() <= body.len() => Answer::Found(body.split_to(part.range.len())),
            Status::NotInStore => Answer::NotInStore,
            Status::Done | Status::Declined => Answer::NotHere,
        });
        Some(answers.collect())
    }
}

struct Holder {
    exchange: Exchange,
    copies: Arc<Copies>,
    /// A segment is restored under one of these locks, so only once. Each has the segments that were not in the store.
    restores: [Mutex<HashMap<SegmentId, Instant>>; RESTORES_AT_ONCE],
}

/// Serves until it is dropped, which closes every connection. `exchange` must be a worker's.
pub async fn serve(listener: Arc<TcpListener>, exchange: Exchange) {
    let peers = exchange.peers.clone().expect("a worker has peers");
    let copies = exchange.copies.clone().expect("a worker has copies");
    peers::serve(listener, peers, Holder { exchange, copies, restores: Default::default() }).await;
}

impl Service for Holder {
    type Request = Request;
    type Answer = Vec<Status>;

    fn body_destination(&self, request: &Request) -> Option<StageBytes> {
        let Request::Push { segment, .. } = request else { return None };
        Some(self.copies.bytes_of(segment.attempt.task.stage))
    }

    async fn answer(&self, request: Request, body: Option<Region>) -> (Vec<Status>, Vec<Region>) {
        match (request, body) {
            (Request::Push { segment, ranges }, Some(body)) => {
                self.copies.publish(segment, &ranges, &body);
                (vec![Status::Done], Vec::new())
            }
            (Request::Push { .. }, None) => (vec![Status::Declined], Vec::new()),
            (Request::Fetch(parts), _) => {
                let found = join_all(parts.iter().map(|part| self.find(part))).await;
                let statuses =
                    found.iter().map(|found| *found.as_ref().err().unwrap_or(&Status::Done)).collect();
                (statuses, found.into_iter().flatten().collect())
            }
        }
    }
}

impl Holder {
    /// The error is the status to send.
    async fn find(&self, part: &Part) -> Result<Region, Status> {
        let look = || self.copies.find(part.segment, part.range.clone()).ok_or(Status::Declined);
        let Some(segment_bytes) = part.restore_bytes else { return look() };
        if let Ok(region) = look() {
            return Ok(region);
        }
        let lock = Place::start_of(part.segment).as_number() as usize % RESTORES_AT_ONCE;
        let mut absent = self.restores[lock].lock().await;
        absent.retain(|_, noticed| noticed.elapsed() < ABSENCE_REMEMBERED_FOR);
        if absent.contains_key(&part.segment) {
            return Err(Status::NotInStore);
        }
        if let Ok(region) = look() {
            return Ok(region);
        }
        match Box::pin(self.restore(part.segment, segment_bytes)).await {
            Err(error) if error.kind == ErrorKind::Corrupt => {
                absent.insert(part.segment, Instant::now());
                Err(Status::NotInStore)
            }
            Ok(()) | Err(_) => look(),
        }
    }

    async fn restore(&self, segment: SegmentId, bytes: u32) -> crossdock_protocol::Result<()> {
        self.copies.check_room(bytes as usize)?;
        let _buffer = self.copies.borrow_buffer(bytes).await;
        let whole = self.exchange.storage.get_range(&spool::segment_path(segment), 0..bytes.into()).await?;
        self.copies.keep(segment, &[whole])
    }
}
