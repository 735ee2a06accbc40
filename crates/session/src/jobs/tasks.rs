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
    /// The last query of each job whose task has ended here, for as long as the job is on record.
    pub(super) last_queries: Mutex<HashMap<String, QueryId>>,
    pub(super) has_news: Notify,
    /// Signalled after each look at the catalog.
    pub(super) checks: watch::Sender<()>,
}

pub(super) struct Task {
    pub(super) _running: AbortOnDropHandle<()>,
    /// The session of its latest try.
    pub(super) session: Option<Arc<Backend>>,
}

impl Task {
    fn query(&self) -> Option<QueryId> {
        self.session.as_ref()?.latest_query()
    }
}

impl Runner {
    pub(super) fn note_end(&self, id: String, task: &Task) {
        self.last_queries.lock().extend(task.query().map(|query| (id, query)));
    }

    pub(super) fn last_query(&self, id: &str) -> Option<QueryId> {
        let tasks = self.tasks.lock();
        tasks.get(id).and_then(Task::query).or_else(|| self.last_queries.lock().get(id).copied())
    }

    pub(super) fn is_running(&self, id: &str) -> bool {
        self.tasks.lock().contains_key(id)
    }

    /// Returns each job that has begun a query here, with its latest.
    pub fn queries(&self) -> HashMap<String, QueryId> {
        self.tasks.lock().iter().filter_map(|(id, task)| Some((id.clone(), task.query()?))).collect()
    }
}
