//! Slows the guessing of passwords, without locking anyone out.
//!
//! After a few failures, verdicts on logins are spaced out, for right passwords as well as wrong ones: a guesser who
//! got a quick yes would not wait for a slow no. Logins queue by their address and then by their user's name, so a
//! guesser at one address has one place in the user's queue however many connections it opens. A user who has logged
//! in from an address before has a queue of their own there, which nobody elsewhere can join.

use std::hash::{BuildHasher, Hash, RandomState};
use std::net::{IpAddr, Ipv6Addr};
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::{Instant, sleep_until};

const FREE_FAILURES: u32 = 5;
const FIRST_DELAY: Duration = Duration::from_millis(20);
const LONGEST_DELAY: Duration = Duration::from_millis(500);
const FORGOTTEN_AFTER: Duration = Duration::from_secs(10 * 60);
/// Queues and known logins are found by hash, so no flood of names can make them grow.
const SLOTS: usize = 16_384;

pub(crate) struct Throttle {
    hasher: RandomState,
    by_address: Vec<Mutex<Failures>>,
    by_name: Vec<Mutex<Failures>>,
    by_known_login: Vec<Mutex<Failures>>,
    /// Hashes of the pairs of name and address that have logged in.
    known_logins: Vec<AtomicU64>,
}

#[derive(Default)]
struct Failures {
    count: u32,
    latest: Option<Instant>,
}

impl Throttle {
    pub fn new() -> Self {
        fn slots<T: Default>() -> Vec<T> {
            (0..SLOTS).map(|_| T::default()).collect()
        }
        Self {
            hasher: RandomState::new(),
            by_address: slots(),
            by_name: slots(),
            by_known_login: slots(),
            known_logins: slots(),
        }
    }

    /// Returns when the client may be told whether its password `was_right`.
    pub async fn wait_for_verdict(&self, name: &str, address: IpAddr, was_right: bool) {
        let network = network_of(address);
        let login = self.hasher.hash_one((name, network));
        let known = &self.known_logins[login as usize % SLOTS];
        let queues = match known.load(Relaxed) == login {
            true => vec![self.slot(&self.by_known_login, login)],
            false => vec![self.slot(&self.by_address, network), self.slot(&self.by_name, name)],
        };
        let mut turns = Vec::new();
        for queue in queues {
            let failures = queue.lock().await;
            if let Some(moment) = failures.next_verdict() {
                sleep_until(moment).await;
            }
            turns.push(failures);
        }
        match was_right {
            true => known.store(login, Relaxed),
            false => turns.iter_mut().for_each(|failures| failures.add_one()),
        }
    }

    fn slot<'a>(&self, queues: &'a [Mutex<Failures>], key: impl Hash) -> &'a Mutex<Failures> {
        &queues[self.hasher.hash_one(key) as usize % SLOTS]
    }
}

impl Failures {
    /// `None` if it need not wait.
    fn next_verdict(&self) -> Option<Instant> {
        let doublings = self.count.checked_sub(FREE_FAILURES)?.min(16);
        let moment = self.latest? + (FIRST_DELAY * (1 << doublings)).min(LONGEST_DELAY);
        (moment > Instant::now()).then_some(moment)
    }

    fn add_one(&mut self) {
        let is_recent = self.latest.is_some_and(|latest| latest.elapsed() < FORGOTTEN_AFTER);
        self.count = if is_recent { self.count.saturating_add(1) } else { 1 };
        self.latest = Some(Instant::now());
    }
}

/// One IPv6 machine usually has a whole /64 to choose from.
fn network_of(address: IpAddr) -> IpAddr {
    match address.to_canonical() {
        IpAddr::V6(address) => Ipv6Addr::from_bits(address.to_bits() >> 64 << 64).into(),
        address => address,
    }
}
