//! The jobs that this coordinator is running. [`super::runner`] starts and stops them.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_protocol::QueryId;
use crossdock_resources::AbortOnDropHandle;
use parking_lot::Mutex;
use tokio::sync::{Notify, watch};

use crate::Backend;

#[derive(Default)]
pub(crate) struct Runner {
    pub(super) tasks: Mutex<HashMap<String, Task>>,
    pub(super) has_news: Notify,
    /// Signalled after each look at the catalog.
    pub(super) checks: watch::Sender<()>,
}

pub(super) struct Task {
    pub(super) _running: AbortOnDropHandle<()>,
    /// The session of its latest try.
    pub(super) session: Option<Arc<Backend>>,
}

impl Runner {
    pub(super) fn is_running(&self, id: &str) -> bool {
        self.tasks.lock().contains_key(id)
    }

    /// Returns each job that has begun a query here, with its latest.
    pub fn queries(&self) -> HashMap<String, QueryId> {
        let query_of = |task: &Task| Some(task.session.as_ref()?.status.lock().query.as_ref()?.id());
        self.tasks.lock().iter().filter_map(|(id, task)| Some((id.clone(), query_of(task)?))).collect()
    }
}
