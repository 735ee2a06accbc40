//! Lets identical queries in flight share one run.
//!
//! The first query is the run's leader, and the others follow it. Whichever of them is awake drives the run, and it
//! is dropped with the last of them. So it outlasts a leader that is cancelled, and no client can hold up another.

use std::collections::HashMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared, WeakShared};
use parking_lot::Mutex;

use super::key::Key;
use crate::control::Control;
use crate::record::Record;

type Run<T> = BoxFuture<'static, T>;

pub(crate) struct SharedRuns<T> {
    control: Arc<Control>,
    runs: Arc<Mutex<HashMap<Key, Listed<T>>>>,
}

struct Listed<T> {
    leader: Arc<Record>,
    run: WeakShared<Run<T>>,
}

/// Takes a run off the list when it ends or is dropped.
struct Listing<T> {
    runs: Arc<Mutex<HashMap<Key, Listed<T>>>>,
    key: Key,
    leader: Arc<Record>,
}

/// Keeps the leader's tasks running, even once the leader has been cancelled.
struct Follower {
    control: Arc<Control>,
    leader: Arc<Record>,
}

impl<T: Clone + Send + Sync + 'static> SharedRuns<T> {
    pub(crate) fn new(control: Arc<Control>) -> Self {
        Self { control, runs: Arc::default() }
    }

    /// A query does not follow another user's before that has started, since it would wait in that user's queue.
    /// Nor does it follow one that has ended, or a chain of followers could keep a run going past every time limit.
    pub(crate) fn follow(&self, key: &Key, query: &Record) -> Option<impl Future<Output = T> + use<T>> {
        let runs = self.runs.lock();
        let Listed { leader, run } = runs.get(key)?;
        if leader.has_ended() || leader.user_id != query.user_id && !leader.has_attempts() {
            return None;
        }
        // The run is scheduled as its leader's, so a query with a floor of its own would lose it.
        if query.floor().is_some_and(|floor| leader.floor() != Some(floor)) {
            return None;
        }
        let run = run.upgrade()?;
        leader.add_follower();
        let follower = Follower { control: self.control.clone(), leader: leader.clone() };
        Some(run.inspect(move |_| drop(follower)))
    }

    /// Later queries can follow `run`, unless another with this key is listed already.
    pub(crate) fn lead(&self, key: Key, leader: Arc<Record>, run: Run<T>) -> Shared<Run<T>> {
        let listing = Listing { runs: self.runs.clone(), key, leader: leader.clone() };
        let shared = run.inspect(move |_| drop(listing)).boxed().shared();
        if let Some(run) = shared.downgrade() {
            self.runs.lock().entry(key).or_insert(Listed { leader, run });
        }
        shared
    }
}

impl<T> Drop for Listing<T> {
    fn drop(&mut self) {
        let mut runs = self.runs.lock();
        if runs.get(&self.key).is_some_and(|listed| listed.leader.id == self.leader.id) {
            runs.remove(&self.key);
        }
    }
}

impl Drop for Follower {
    fn drop(&mut self) {
        self.leader.remove_follower();
        if self.leader.has_ended() {
            self.control.stop_unless_followed(&self.leader);
        }
    }
}
