//! Lets the tasks of a stage that run on one worker share the hash table of a broadcast join.
//!
//! The first task to need the table builds it, while the others wait. If that task ends first, the next takes over.
//! A table lives only as long as some task is using it, and every such task reserves
//! all of its memory. So sharing saves time and reads, but the memory accounts know nothing of it.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use crossdock_plan::{Expression, Relation, Side, SourceId};
use crossdock_protocol::Result;
use crossdock_resources::{Resources, without_core};
use parking_lot::{Mutex, MutexGuard};

use super::build::Build;

/// How often a waiting task looks for a stop.
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// Holds an entry for each table in use, and those that have been dropped since the last was added.
static TABLES: Mutex<BTreeMap<TableKey, Weak<SharedTable>>> = Mutex::new(BTreeMap::new());

/// Joins with equal keys would build equal tables.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct TableKey {
    /// A digest of the stage, and of exactly which rows the build side reads.
    rows: u128,
    /// The join's position in the stage's fragment.
    position: usize,
    builds_left: bool,
}

impl TableKey {
    pub fn new(rows: u128, position: usize, build: Side) -> Self {
        Self { rows, position, builds_left: build == Side::Left }
    }
}

/// The exchange that `build_side` reads, if its rows follow from that alone.
pub(super) fn only_source(build_side: &Relation) -> Option<SourceId> {
    match build_side {
        Relation::Exchange { source, .. } => Some(*source),
        Relation::Project { input, columns } if !columns.iter().any(Expression::is_volatile) => {
            only_source(input)
        }
        _ => None,
    }
}

#[derive(Default)]
pub(super) enum State {
    #[default]
    Unbuilt,
    Built(Box<Build>),
    /// It did not fit in memory, so each task spills its own.
    TooLarge,
}

#[derive(Default)]
pub(super) struct SharedTable {
    state: Mutex<State>,
}

impl SharedTable {
    pub fn find_or_add(key: TableKey) -> Arc<Self> {
        let mut tables = TABLES.lock();
        if let Some(table) = tables.get(&key).and_then(Weak::upgrade) {
            return table;
        }
        tables.retain(|_, table| table.strong_count() > 0);
        let table = Arc::default();
        tables.insert(key, Arc::downgrade(&table));
        table
    }

    /// Waits until no other task is building the table.
    pub fn lock(&self, resources: &Resources) -> Result<MutexGuard<'_, State>> {
        without_core(|| {
            loop {
                resources.check()?;
                if let Some(state) = self.state.try_lock_for(POLL_INTERVAL) {
                    return Ok(state);
                }
            }
        })
    }
}
