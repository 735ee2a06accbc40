//! A role's `max_queries`: so many of its members' queries run at once, and the members take turns.

use std::collections::{HashMap, VecDeque};
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use crossdock_protocol::UserId;
use itertools::Itertools;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// How many of the latest stays are remembered.
const SAMPLES: usize = 16;

pub struct Gate {
    places: Arc<Semaphore>,
    /// A member's queries wait behind each other first, so each member has at most one in line for `places`.
    turnstiles: Mutex<HashMap<UserId, Weak<tokio::sync::Mutex<()>>>>,
    stays: Mutex<VecDeque<Duration>>,
}

/// It is given up when this is dropped.
pub struct Place {
    gate: Arc<Gate>,
    since: Instant,
    _permit: OwnedSemaphorePermit,
}

impl Gate {
    pub fn new(places: u32) -> Arc<Self> {
        let (turnstiles, stays) = Default::default();
        Arc::new(Self { places: Arc::new(Semaphore::new(places as usize)), turnstiles, stays })
    }

    pub(crate) async fn enter(self: Arc<Self>, user: UserId) -> Place {
        let _first_of_user = self.turnstile(user).lock_owned().await;
        let permit = self.places.clone().acquire_owned().await.expect("the semaphore is never closed");
        Place { gate: self, since: Instant::now(), _permit: permit }
    }

    /// How long most of the latest queries have kept their places, at most. It is zero before the first has ended.
    pub(crate) fn usual_stay(&self) -> Duration {
        let stays = self.stays.lock();
        stays.iter().copied().sorted_unstable().nth(stays.len() * 3 / 4).unwrap_or_default()
    }

    fn turnstile(&self, user: UserId) -> Arc<tokio::sync::Mutex<()>> {
        let mut turnstiles = self.turnstiles.lock();
        turnstiles.retain(|_, turnstile| turnstile.strong_count() > 0);
        turnstiles.get(&user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let turnstile = Arc::default();
            turnstiles.insert(user, Arc::downgrade(&turnstile));
            turnstile
        })
    }
}

impl Drop for Place {
    fn drop(&mut self) {
        let mut stays = self.gate.stays.lock();
        stays.push_front(self.since.elapsed());
        stays.truncate(SAMPLES);
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_colleague_waits_for_one_query_of_a_backlog() {
        let gate = Gate::new(1);
        let running = gate.clone().enter(UserId(1)).now_or_never();
        let mut backlog: Vec<_> = (0..16).map(|_| gate.clone().enter(UserId(1)).boxed()).collect();
        let mut colleague = gate.clone().enter(UserId(2)).boxed();
        assert!(backlog.iter_mut().chain([&mut colleague]).all(|query| query.now_or_never().is_none()));

        drop(running);
        let next = backlog.remove(0).now_or_never();
        assert!(next.is_some() && backlog.iter_mut().all(|query| query.now_or_never().is_none()));
        drop(next);
        assert!(backlog.iter_mut().all(|query| query.now_or_never().is_none()));
        assert!(colleague.now_or_never().is_some());
    }
}
