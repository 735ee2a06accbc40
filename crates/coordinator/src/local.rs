//! Runs a query that reads nothing stored, such as one over system tables, on the coordinator.
//! An operator can then see what is wrong even when there are no workers.

use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::DataType;
use crossdock_batch::{BatchStream, flattened, from_flat};
use crossdock_expression::{StopCheck, stoppable};
use crossdock_operators::{KeyFilters, Leaves, RowStore, execute};
use crossdock_plan::{Batches, Query, Relation, Scan, SharedId, SourceId, WriteTarget};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;
use tokio::runtime::Handle;
use tokio::sync::OwnedSemaphorePermit;

use crate::rows::Rows;
use crate::{Coordinator, Meter, QueryHandle};

pub(crate) const SLOTS: usize = 8;
pub(crate) const SPILL_BYTES: u64 = 4 << 30;
const MEMORY_BYTES: usize = 128 << 20;
/// While it makes one batch, reserved or not.
const MAX_GROWTH_BYTES: usize = 2 * MEMORY_BYTES;

/// If slow queries hold every slot for this long, the next is run by workers like any other.
const SLOT_WAIT: Duration = Duration::from_millis(500);

pub(crate) fn suits(query: &Query) -> bool {
    !query
        .nodes()
        .any(|node| matches!(node, Relation::Scan(_) | Relation::Series { .. } | Relation::Write { .. }))
}

pub(crate) async fn slot(coordinator: &Coordinator) -> Option<OwnedSemaphorePermit> {
    tokio::time::timeout(SLOT_WAIT, coordinator.0.local_slots.clone().acquire_owned()).await.ok()?.ok()
}

pub(crate) fn run(handle: &QueryHandle, query: Query, slot: OwnedSemaphorePermit) -> Rows {
    let resources = Resources::new(MEMORY_BYTES, handle.coordinator.0.scratch.clone(), Handle::current());
    Rows::new(resources.clone(), &handle.backlog, move || {
        let mut shared = Shared(Vec::new());
        for relation in query.shared {
            let mut rows = RowStore::new(relation.schema(), "a common table expression", &resources);
            for batch in watched(relation, &shared, &resources)? {
                rows.push(&batch?)?;
            }
            shared.0.push(Arc::new(rows));
        }
        watched(query.root, &shared, &resources)
    })
    .holding(slot)
}

/// Measures what operators do not reserve, such as an expression's many intermediate values, and so stops
/// the query before the allocator has to abandon it.
fn watched(mut relation: Relation, shared: &Shared, resources: &Resources) -> Result<Batches> {
    read_shared_as_exchanges(&mut relation);
    let mut batches = flattened(execute(&relation, Arc::new(shared.clone()), resources)?);
    let resources = resources.clone();
    Ok(Box::new(std::iter::from_fn(move || {
        let (meter, resources) = (Meter::start(), resources.clone());
        let check: StopCheck = Arc::new(move || {
            if meter.held_bytes() > MAX_GROWTH_BYTES {
                let limit = MAX_GROWTH_BYTES >> 20;
                let message = format!("out of memory: a query that reads no table can have {limit} MiB");
                resources.stop(ErrorKind::OutOfMemory.with(message));
            }
            resources.check()
        });
        stoppable(&check, || batches.next())
    })))
}

fn read_shared_as_exchanges(relation: &mut Relation) {
    match relation {
        Relation::Shared { id: SharedId(index), types } => {
            *relation = Relation::Exchange { source: SourceId(*index as u32), types: std::mem::take(types) };
        }
        _ => relation.inputs_mut().into_iter().for_each(read_shared_as_exchanges),
    }
}

/// The rows of the shared relations that have been computed, which are a local query's only leaves.
#[derive(Clone)]
struct Shared(Vec<Arc<RowStore>>);

impl Leaves for Shared {
    fn scan(&self, _: &Scan, _: KeyFilters) -> Result<BatchStream> {
        not_here()
    }

    fn exchange(&self, source: SourceId, _: &[DataType]) -> Result<BatchStream> {
        self.0.get(source.0 as usize).map_or_else(not_here, |rows| Ok(from_flat(rows.read())))
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        not_here()
    }
}

fn not_here<T>() -> Result<T> {
    Err(ErrorKind::Internal.with("a query that needs workers was run on the coordinator"))
}
