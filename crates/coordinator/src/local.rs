//! Runs a query that reads nothing stored, such as one over system tables, on the coordinator.
//! An operator can then see what is wrong even when there are no workers.

use std::sync::Arc;
use std::time::Duration;

use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use crossdock_expression::{StopCheck, stoppable};
use crossdock_operators::{KeyFilters, Leaves, execute};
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
        let mut reservation = resources.reservation("common table expressions");
        let mut shared = Vec::new();
        for mut relation in query.shared {
            substitute(&mut relation, &shared);
            let mut batches = Vec::new();
            for batch in watched(&relation, &resources)? {
                let batch = batch?;
                // Once as batches, and once more when they are joined into one.
                reservation.resize(reservation.bytes() + 2 * batch.get_array_memory_size())?;
                batches.push(batch);
            }
            shared
                .push(Relation::Values(crossdock_plan::Rows(concat_batches(&relation.schema(), &batches)?)));
        }
        let mut root = query.root;
        substitute(&mut root, &shared);
        let (batches, held) = (watched(&root, &resources)?, (slot, reservation));
        // The slot and the memory are given back with the last batch.
        Ok(Box::new(batches.inspect(move |_| _ = &held)))
    })
}

/// A worker's allocator holds back what operators do not reserve, such as an expression's many
/// intermediate values. Here that is measured instead.
fn watched(relation: &Relation, resources: &Resources) -> Result<Batches> {
    let (mut batches, resources) = (execute(relation, Arc::new(NoLeaves), resources)?, resources.clone());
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

fn substitute(relation: &mut Relation, shared: &[Relation]) {
    match relation {
        Relation::Shared { id: SharedId(index), .. } => *relation = shared[*index].clone(),
        _ => relation.inputs_mut().into_iter().for_each(|input| substitute(input, shared)),
    }
}

struct NoLeaves;

impl Leaves for NoLeaves {
    fn scan(&self, _: &Scan, _: KeyFilters) -> Result<Batches> {
        not_here()
    }

    fn exchange(&self, _: SourceId, _: &[DataType]) -> Result<Batches> {
        not_here()
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        not_here()
    }
}

fn not_here() -> Result<Batches> {
    Err(ErrorKind::Internal.with("a query that needs workers was run on the coordinator"))
}
