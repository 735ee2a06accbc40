//! Makes queries over very many files take turns, before their files are listed.
//!
//! A plan holds an entry for each file, so a crowd of scans of one huge table would fill the coordinator's
//! memory just by waiting to run. Counting a query's files costs little and keeps nothing. A query that
//! has many then waits here until those ahead of it have begun to deliver their rows.

use std::collections::HashMap;
use std::sync::{Arc, Weak};

use crossdock_protocol::UserId;
use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

/// A query over no more files than this never waits. Three hundred such plans take half a gigabyte.
pub(crate) const FEW_FILES: u64 = 10_000;

/// What the admitted queries may have together: of all users, and of one.
const MAX_FILES: u32 = 4_000_000;
const MAX_FILES_OF_USER: u32 = MAX_FILES * 3 / 8;

pub(crate) struct Admission {
    all: Arc<Semaphore>,
    by_user: Mutex<HashMap<UserId, Weak<Semaphore>>>,
}

/// A query's turn, which ends when this is dropped.
pub(crate) struct Turn {
    _permits: [OwnedSemaphorePermit; 2],
}

impl Admission {
    pub(crate) fn new() -> Self {
        Self { all: Arc::new(Semaphore::new(MAX_FILES as usize)), by_user: Mutex::default() }
    }

    /// A user's queries wait behind each other first, so one user's crowd is never ahead of another's query.
    pub(crate) async fn wait_for_turn(&self, user: UserId, files: u64) -> Turn {
        let files = files.min(MAX_FILES_OF_USER.into()) as u32;
        let own = self.line_of(user).acquire_many_owned(files).await;
        let shared = self.all.clone().acquire_many_owned(files).await;
        Turn { _permits: [own, shared].map(|permit| permit.expect("the semaphores are never closed")) }
    }

    fn line_of(&self, user: UserId) -> Arc<Semaphore> {
        let mut lines = self.by_user.lock();
        lines.retain(|_, line| line.strong_count() > 0);
        lines.get(&user).and_then(Weak::upgrade).unwrap_or_else(|| {
            let line = Arc::new(Semaphore::new(MAX_FILES_OF_USER as usize));
            lines.insert(user, Arc::downgrade(&line));
            line
        })
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn a_crowd_of_huge_scans_takes_turns_and_lets_another_user_pass() {
        let admission = Admission::new();
        let mut crowd: Vec<_> =
            (0..50).map(|_| admission.wait_for_turn(UserId(1), 700_000).boxed()).collect();
        let mut admitted: Vec<_> = crowd.iter_mut().filter_map(|query| query.now_or_never()).collect();
        assert_eq!(admitted.len(), 2);
        assert!(admission.wait_for_turn(UserId(2), u64::MAX).now_or_never().is_some());

        admitted.pop();
        assert!((&mut crowd[3]).now_or_never().is_none());
        assert!((&mut crowd[2]).now_or_never().is_some());
    }
}
