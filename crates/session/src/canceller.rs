//! Reaches the statement that a session is executing, from outside it.

use std::sync::Arc;

use crossdock_coordinator::QueryControl;
use crossdock_protocol::Error;
use parking_lot::Mutex;

/// A cheap handle; clones share everything.
#[derive(Clone, Default)]
pub struct Canceller {
    activity: Arc<Mutex<Activity>>,
}

#[derive(Default)]
enum Activity {
    #[default]
    Idle,
    /// With the statement's query, once it has begun one.
    Executing(Option<QueryControl>),
}

impl Canceller {
    /// Returns whether [`crate::Session::execute`] is under way. If so, await it: it ends soon, and only
    /// it knows whether a write was stopped in time. If not, there is nothing to stop but [`crate::Rows`].
    pub fn interrupt(&self, reason: Error) -> bool {
        let Activity::Executing(query) = &*self.activity.lock() else { return false };
        if let Some(query) = query {
            query.cancel(reason);
        }
        true
    }

    /// The session counts as executing until the result is dropped.
    pub(crate) fn executing(&self) -> Executing {
        *self.activity.lock() = Activity::Executing(None);
        Executing { canceller: self.clone() }
    }

    pub(crate) fn aim_at(&self, query: QueryControl) {
        *self.activity.lock() = Activity::Executing(Some(query));
    }
}

pub(crate) struct Executing {
    canceller: Canceller,
}

impl Drop for Executing {
    fn drop(&mut self) {
        *self.canceller.activity.lock() = Activity::Idle;
    }
}
