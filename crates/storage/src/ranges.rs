//! Ranged reads: one request for all that a store of ours holds, or one for each range elsewhere.

use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::{Error, ErrorKind, Result};
use futures::future::OptionFuture;
use futures::{StreamExt, stream};
use object_store::ObjectStoreExt;
use rand::seq::SliceRandom;
use tokio::sync::Semaphore;

use crate::shard::Shard;
use crate::wire::{MAX_READ_BYTES, MAX_READ_RANGES};
use crate::{Storage, parse};

/// How many requests one call may have under way.
const CONCURRENT_REQUESTS: usize = 16;
/// How many all calls together may have, of those that span several of our stores. Without it, each
/// store of a large cluster would serve thousands at once, too slowly for TCP to keep any of them going.
pub(crate) const MAX_SCATTERED_REQUESTS: usize = 32;

/// Some of a call's ranges, by their positions, that go to one store together.
struct Request<'a> {
    shard: &'a Shard,
    positions: Vec<usize>,
    bytes: u64,
}

impl Storage {
    /// Exactly the bytes asked for, or an error.
    pub async fn get_range(&self, path: &str, range: Range<u64>) -> Result<Bytes> {
        Ok(self.get_ranges(&[(path.to_owned(), range)]).await?.pop().unwrap_or_default())
    }

    /// Ranges of any number of objects, in the order asked for, each in an allocation of its own.
    pub async fn get_ranges(&self, ranges: &[(String, Range<u64>)]) -> Result<Vec<Bytes>> {
        let requests = self.group(ranges);
        let turns = Some(&*self.scattered_requests).filter(|_| requests.len() > 1);
        let requests: Vec<_> = requests.into_iter().map(|request| request.send(ranges, turns)).collect();
        let mut answers = stream::iter(requests).buffer_unordered(CONCURRENT_REQUESTS);
        let mut found = vec![Bytes::new(); ranges.len()];
        while let Some(answer) = answers.next().await {
            answer?.into_iter().for_each(|(position, bytes)| found[position] = bytes);
        }
        Ok(found)
    }

    fn group(&self, ranges: &[(String, Range<u64>)]) -> Vec<Request<'_>> {
        let (mut requests, mut latest) = (Vec::<Request>::new(), vec![usize::MAX; self.shards.len()]);
        for (position, (path, range)) in ranges.iter().enumerate().filter(|(_, (_, range))| !range.is_empty())
        {
            let (number, bytes) = (self.shard_number(path), range.end - range.start);
            let shard = &self.shards[number];
            let has_room = |request: &&mut Request| {
                request.positions.len() < MAX_READ_RANGES
                    && request.bytes.saturating_add(bytes) <= MAX_READ_BYTES
            };
            if let Some(request) =
                requests.get_mut(latest[number]).filter(|request| shard.bulk.is_some() && has_room(request))
            {
                request.positions.push(position);
                request.bytes += bytes;
            } else {
                latest[number] = requests.len();
                requests.push(Request { shard, positions: vec![position], bytes });
            }
        }
        // A stage's tasks all read the same objects in the same order, and would crowd one store at a time.
        requests.shuffle(&mut rand::rng());
        requests
    }
}

impl Request<'_> {
    async fn send(
        self,
        ranges: &[(String, Range<u64>)],
        turns: Option<&Semaphore>,
    ) -> Result<Vec<(usize, Bytes)>> {
        let Self { shard, positions, bytes } = self;
        if let Some(bulk) = shard.bulk.as_ref().filter(|_| bytes <= MAX_READ_BYTES) {
            let own: Vec<_> = positions.iter().map(|&position| ranges[position].clone()).collect();
            let explain = |error: Error| error.context(format_args!("store {} failed", shard.url));
            let read = || async {
                let _turn = OptionFuture::from(turns.map(Semaphore::acquire)).await;
                bulk.read(&own).await
            };
            let found = shard.persist(read).await.map_err(explain)?;
            return Ok(positions.into_iter().zip(found).collect());
        }
        let (path, range) = &ranges[positions[0]];
        let location = parse(path)?;
        let found = shard.retry(path, || shard.objects.get_range(&location, range.clone())).await?;
        if found.len() as u64 != bytes {
            return Err(ErrorKind::Corrupt.with(format!("{path} is shorter than {} bytes", range.end)));
        }
        Ok(vec![(positions[0], found)])
    }
}
