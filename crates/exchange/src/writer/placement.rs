//! Makes a closed segment outlast its machine.
//!
//! The producer keeps the whole segment, and pushes each partition to its home. Some parts go to a
//! spare worker instead, and their consumer fetches them: a part whose home is on this machine, or has
//! failed or is full; and a hot partition, which would swamp its home. With no spare either, or no room
//! for the producer's own copy, the segment goes to the store.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::messages::Placement;
use crossdock_protocol::{Replica, Result, Segment, WorkerId};
use futures::future::join_all;

use crate::peers::Peers;
use crate::{Exchange, spool};

/// A partition is hot if it has this many times the average number of rows, and is not tiny.
const HOT_FACTOR: u64 = 3;
const MIN_HOT_BYTES: u32 = 16 << 10;

/// A segment with less than this for each home goes to one spare, since a request costs as much as
/// moving several kilobytes. A consumer then fetches its parts of all of a worker's segments in one.
const MIN_PART_BYTES: usize = 12 << 10;

/// How many workers a part is offered to before its segment goes to the store.
const OFFERS: usize = 3;

/// Returns `segment` with its copies filled in. With `must_store`, it goes to the store in any case.
pub(super) async fn place(
    exchange: Exchange,
    placement: Placement,
    must_store: bool,
    mut segment: Segment,
    chunks: Vec<Bytes>,
) -> Result<Segment> {
    let body = Arc::new(Body::new(chunks));
    let path = spool::segment_path(segment.id);
    let store = || exchange.storage.put_chunks(&path, body.chunks.clone());
    let homes = match &placement {
        Placement::Workers { homes } => Some(homes),
        Placement::Store | Placement::StoreAndProducer => None,
    };
    let keeping = async {
        if placement == Placement::Store { None } else { keep(&exchange, &segment, body.clone()).await }
    };
    let pushing = async { replicate(&exchange, &segment, homes?, &body).await };
    let stores_at_once = must_store || homes.is_none();
    let storing = async { if stores_at_once { store().await } else { Ok(()) } };
    let (producer, replicas, stored) = futures::join!(keeping, pushing, storing);
    stored?;
    let has_two_copies = producer.is_some() && replicas.is_some();
    if !stores_at_once && !has_two_copies {
        store().await?;
    }
    segment.is_stored = stores_at_once || !has_two_copies;
    segment.producer = producer;
    segment.replicas = replicas.unwrap_or_default();
    Ok(segment)
}

/// Returns this worker's id if it now has a copy.
async fn keep(exchange: &Exchange, segment: &Segment, body: Arc<Body>) -> Option<WorkerId> {
    let own_id = exchange.peers.as_ref()?.own_id()?;
    let copies = exchange.copies.clone()?;
    let id = segment.id;
    let kept = tokio::task::spawn_blocking(move || copies.keep(id, &body.chunks)).await;
    matches!(kept, Ok(Ok(()))).then_some(own_id)
}

/// `None` unless every extent now has a copy on another machine.
async fn replicate(
    exchange: &Exchange,
    segment: &Segment,
    homes: &[WorkerId],
    body: &Body,
) -> Option<Vec<Replica>> {
    let peers = exchange.peers.as_deref()?;
    let mut replicas = choose_replicas(peers, segment, homes)?;
    let mut offers = BTreeMap::<WorkerId, Vec<(usize, Range<u32>)>>::new();
    let mut start = 0;
    for (index, replica) in replicas.iter().enumerate() {
        let end = segment.start_of(replica.end as usize).bytes;
        offers.entry(replica.worker).or_default().push((index, start..end));
        start = end;
    }
    let pushes = peers.in_own_order(offers).map(|(worker, runs)| async move {
        let (indexes, ranges): (Vec<_>, Vec<_>) = runs.into_iter().unzip();
        let holder = push_to_any(exchange, peers, worker, segment, &ranges, body).await?;
        Some((holder, indexes))
    });
    for pushed in join_all(pushes).await {
        let (holder, indexes) = pushed?;
        indexes.into_iter().for_each(|index| replicas[index].worker = holder);
    }
    Some(replicas)
}

/// Returns the worker that took the ranges: `first`, or else a spare.
async fn push_to_any(
    exchange: &Exchange,
    peers: &Peers,
    first: WorkerId,
    segment: &Segment,
    ranges: &[Range<u32>],
    body: &Body,
) -> Option<WorkerId> {
    let chunks: Vec<_> = ranges.iter().flat_map(|range| body.slice(range.clone())).collect();
    let mut worker = first;
    for _ in 0..OFFERS {
        let is_taken = peers.push(worker, segment.id, ranges.to_vec(), &chunks, exchange.priority).await;
        if is_taken {
            return Some(worker);
        }
        worker = peers.next_spare()?;
    }
    None
}

/// `None` if no worker on another machine takes copies.
fn choose_replicas(peers: &Peers, segment: &Segment, homes: &[WorkerId]) -> Option<Vec<Replica>> {
    let spare = peers.next_spare()?;
    let extents = segment.ends.len();
    let total = segment.size();
    let home_count = homes.chunk_by(PartialEq::eq).count();
    if homes.len() != extents || (total.bytes as usize) < home_count * MIN_PART_BYTES {
        return Some(vec![Replica { end: extents as u32, worker: spare }]);
    }
    let is_suitable = peers.second_copy_test();
    let mut replicas = Vec::<Replica>::new();
    for (extent, &home) in homes.iter().enumerate() {
        let size = segment.size_of(extent..extent + 1);
        let is_hot = u64::from(size.rows) * extents as u64 > HOT_FACTOR * u64::from(total.rows)
            && size.bytes >= MIN_HOT_BYTES;
        let worker = if is_hot || !is_suitable(home) { spare } else { home };
        let end = extent as u32 + 1;
        match replicas.last_mut() {
            Some(last) if last.worker == worker || size.rows == 0 => last.end = end,
            None if size.rows == 0 => {}
            _ => replicas.push(Replica { end, worker }),
        }
    }
    Some(replicas)
}

/// A segment's bytes, which lie in many chunks.
struct Body {
    chunks: Vec<Bytes>,
    /// Where each chunk ends.
    ends: Vec<usize>,
}

impl Body {
    fn new(chunks: Vec<Bytes>) -> Self {
        let mut end = 0;
        let ends = chunks.iter().map(|chunk| {
            end += chunk.len();
            end
        });
        Self { ends: ends.collect(), chunks }
    }

    fn slice(&self, range: Range<u32>) -> impl Iterator<Item = Bytes> {
        let range = range.start as usize..range.end as usize;
        let first = self.ends.partition_point(|&end| end <= range.start);
        self.chunks[first..].iter().zip(&self.ends[first..]).map_while(move |(chunk, &end)| {
            let start = end - chunk.len();
            let within = || range.start.saturating_sub(start)..range.end.min(end) - start;
            (start < range.end).then(|| chunk.slice(within()))
        })
    }
}
