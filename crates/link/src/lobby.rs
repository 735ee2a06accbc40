//! A port's connections that have proved nothing yet.
//!
//! They are limited apart from the others, so strangers take no place of those who have logged in. A full lobby makes room
//! at the cost of the address that holds most of it, so strangers cannot keep a newcomer out either.

use std::collections::{BTreeMap, HashMap};
use std::io;
use std::net::IpAddr;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::{Instant, timeout_at};
use tokio_util::sync::CancellationToken;

/// Nobody is turned out sooner, so a burst of honest clients only waits in the kernel's queue.
const GRACE: Duration = Duration::from_secs(2);

/// It belongs to one loop, which accepts through [`Self::with_room`] before each [`Self::enter`].
pub struct Lobby {
    capacity: usize,
    shared: Arc<Shared>,
}

#[derive(Default)]
struct Shared {
    guests: Mutex<Guests>,
    departure: Notify,
}

#[derive(Default)]
struct Guests {
    arrivals: u64,
    count: usize,
    /// Each address's are in order of arrival, with the end of their grace.
    by_address: HashMap<IpAddr, BTreeMap<u64, (Instant, CancellationToken)>>,
}

/// A connection's place in the lobby. It is given up with the last clone.
#[derive(Clone)]
pub struct Guest(Arc<Place>);

struct Place {
    shared: Arc<Shared>,
    address: IpAddr,
    number: u64,
    turned_out: CancellationToken,
}

impl Lobby {
    pub const USUAL_CAPACITY: usize = 1024;

    pub fn new(capacity: usize) -> Self {
        Self { capacity, shared: Arc::default() }
    }

    /// Awaits `accept` once there is a free place. Safe to cancel, if that is.
    pub async fn with_room<T>(&self, accept: impl Future<Output = T>) -> T {
        while let Some(end_of_grace) = self.make_room() {
            _ = timeout_at(end_of_grace, self.shared.departure.notified()).await;
        }
        accept.await
    }

    /// Returns when to try again, if it cannot yet.
    fn make_room(&self) -> Option<Instant> {
        let mut guests = self.shared.guests.lock();
        if guests.count < self.capacity {
            return None;
        }
        let oldest = guests.by_address.iter().filter_map(|(address, places)| {
            places.first_key_value().map(|(number, place)| (places.len(), *number, *address, place))
        });
        let (_, number, address, (end_of_grace, turned_out)) =
            oldest.max_by_key(|&(held, number, ..)| (held, std::cmp::Reverse(number)))?;
        if Instant::now() < *end_of_grace {
            return Some(*end_of_grace);
        }
        turned_out.cancel();
        guests.remove(address, number);
        None
    }

    pub fn enter(&self, address: IpAddr) -> Guest {
        let (mut guests, turned_out) = (self.shared.guests.lock(), CancellationToken::new());
        guests.arrivals += 1;
        guests.count += 1;
        let number = guests.arrivals;
        let place = (Instant::now() + GRACE, turned_out.clone());
        guests.by_address.entry(address).or_default().insert(number, place);
        Guest(Arc::new(Place { shared: self.shared.clone(), address, number, turned_out }))
    }
}

impl Guests {
    fn remove(&mut self, address: IpAddr, number: u64) {
        let Some(places) = self.by_address.get_mut(&address) else { return };
        self.count -= usize::from(places.remove(&number).is_some());
        if places.is_empty() {
            self.by_address.remove(&address);
        }
    }
}

impl Guest {
    /// The peer has proved who it is, and can no longer be turned out.
    pub fn admit(&self) {
        self.0.leave();
    }

    /// Drops `work`, which owns the connection, if this guest must make room.
    pub async fn unless_turned_out<T, E: From<io::Error>>(
        self,
        work: impl Future<Output = Result<T, E>>,
    ) -> Result<T, E> {
        let outcome = self.0.turned_out.run_until_cancelled(work).await;
        outcome.ok_or_else(|| io::Error::other("too many connections from its address have not logged in"))?
    }
}

impl Place {
    fn leave(&self) {
        self.shared.guests.lock().remove(self.address, self.number);
        self.shared.departure.notify_one();
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        self.leave();
    }
}
