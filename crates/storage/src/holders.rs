//! Reads from workers that hold copies of objects, which spares the stores' links.
//!
//! A holder is only a hint. It gets one short try, and after any failure it is left alone for a
//! while, and the stores are asked instead. So a holder that is dead, paused or cut off costs each
//! reader half a second at most, and never an error.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use crossdock_protocol::{Holder, Result, Secret};
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::time::{Instant, timeout};

use crate::Storage;
use crate::bulk::Bulk;
use crate::watch::Contact;
use crate::wire::MAX_READ_RANGES;

const PATIENCE: Duration = Duration::from_millis(500);
/// A holder is forgotten this long after its last good answer, with its failure if it had one.
const REMEMBERED_FOR: Duration = Duration::from_secs(15);
/// Each takes a thread of the holder's.
const MAX_IDLE_CONNECTIONS: usize = 8;

pub(crate) struct Holders {
    secret: Secret,
    encrypted: bool,
    known: Mutex<HashMap<Holder, Arc<Known>>>,
}

struct Known {
    bulk: Bulk,
    contact: Arc<Contact>,
    has_failed: AtomicBool,
}

impl Storage {
    /// A handle whose [`Self::get_ranges_from`] heeds holders, and speaks TLS to them if `encrypted`.
    pub fn with_holders(&self, secret: &Secret, encrypted: bool) -> Self {
        let holders = Holders { secret: secret.clone(), encrypted, known: Mutex::default() };
        Self { holders: Some(Arc::new(holders)), ..self.clone() }
    }

    /// Like [`Self::get_ranges`], given for each range who else may hold its object.
    pub async fn get_ranges_from(
        &self,
        holders: &[Option<Holder>],
        ranges: &[(String, Range<u64>)],
    ) -> Result<Vec<Bytes>> {
        if self.holders.is_none() || holders.iter().all(Option::is_none) {
            return self.get_ranges(ranges).await;
        }
        let mut groups = HashMap::<_, Vec<usize>>::new();
        for (position, &holder) in holders.iter().enumerate() {
            groups.entry(holder).or_default().push(position);
        }
        let mut reads = Vec::new();
        for (&holder, positions) in &groups {
            for positions in positions.chunks(MAX_READ_RANGES) {
                let own: Vec<_> = positions.iter().map(|&position| ranges[position].clone()).collect();
                reads.push(async move {
                    match self.ask_holder(holder, &own).await {
                        Some(found) => Ok((positions, found)),
                        None => self.get_ranges(&own).await.map(|found| (positions, found)),
                    }
                });
            }
        }
        let mut all = vec![Bytes::new(); ranges.len()];
        for (positions, found) in try_join_all(reads).await? {
            positions.iter().zip(found).for_each(|(&position, bytes)| all[position] = bytes);
        }
        Ok(all)
    }

    /// `None` if the stores must be asked instead.
    async fn ask_holder(
        &self,
        holder: Option<Holder>,
        ranges: &[(String, Range<u64>)],
    ) -> Option<Vec<Bytes>> {
        let (holder, holders) = holder.zip(self.holders.as_ref())?;
        let _turn = self.scattered_requests.acquire().await;
        let (known, asked) = (holders.find(holder), Instant::now());
        if known.has_failed.load(Relaxed) {
            return None;
        }
        let error = match timeout(PATIENCE, known.bulk.read(ranges)).await {
            Ok(Ok(found)) => return Some(found),
            Ok(Err(error)) => error.message,
            Err(silence) => silence.to_string(),
        };
        if !known.has_failed.swap(true, Relaxed) {
            let (worker, after) = (holder.address, asked.elapsed());
            tracing::info!(%worker, error, ?after, "a worker's copies cannot be had");
        }
        None
    }
}

impl Holders {
    fn find(&self, holder: Holder) -> Arc<Known> {
        let mut known = self.known.lock();
        known.retain(|_, known| known.contact.silence() < REMEMBERED_FOR);
        known.entry(holder).or_insert_with(|| Arc::new(self.meet(holder))).clone()
    }

    fn meet(&self, holder: Holder) -> Known {
        // Whoever else has come to listen at that address has another identity, and is refused.
        let identity = Arc::new(holder.identity.into());
        let (address, contact) = (holder.address.to_string(), Arc::new(Contact::new()));
        let bulk = Bulk::new(address, &self.secret, identity, contact.clone(), self.encrypted);
        Known { bulk: bulk.with_most_idle(MAX_IDLE_CONNECTIONS), contact, has_failed: false.into() }
    }
}

/// Leaves out the secret.
impl std::fmt::Debug for Holders {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_list().entries(self.known.lock().keys()).finish()
    }
}
