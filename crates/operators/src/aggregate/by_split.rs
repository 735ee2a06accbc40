//! A partial aggregate whose first key is the tag of a row's split.
//!
//! A scan gives one split's rows after another's. So each run of them is aggregated by the other keys alone, which
//! takes no longer than it would without the tag. From the first batch that mixes tags, the tag is a key like any other.

use std::iter::Peekable;
use std::sync::{Arc, Mutex, PoisonError};

use arrow::array::Int32Array;
use arrow::datatypes::SchemaRef;
use crossdock_batch::{Batch, BatchStream, Column};
use crossdock_plan::{Aggregate, AggregatePhase, TableColumn, schema_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use crate::pipeline::stream;

/// Opens an ordinary aggregate.
type Open = fn(BatchStream, &Aggregate, SchemaRef, &Resources) -> Result<BatchStream>;

pub(crate) fn suits(plan: &Aggregate) -> bool {
    let mut columns = plan.input.scans().flat_map(|scan| &scan.columns);
    matches!(plan.phase, AggregatePhase::Partial { .. })
        && columns.any(|column| column.field_id == TableColumn::SPLIT_TAG_ID)
        && plan.keys.first().is_some_and(|&key| plan.input.types()[key] == arrow::datatypes::DataType::Int32)
}

pub(crate) fn open(
    rows: BatchStream,
    plan: &Aggregate,
    schema: SchemaRef,
    resources: &Resources,
    open: Open,
) -> BatchStream {
    let runs = Runs {
        input: Input(Arc::new(Mutex::new(rows.peekable()))),
        untagged: Aggregate { keys: plan.keys[1..].to_vec(), ..plan.clone() },
        plan: plan.clone(),
        schema,
        resources: resources.clone(),
        open,
    };
    let states = stream(move || runs.next());
    Box::new(states.flat_map(|run| run.unwrap_or_else(|error| Box::new(std::iter::once(Err(error))))))
}

struct Runs {
    input: Input,
    plan: Aggregate,
    untagged: Aggregate,
    schema: SchemaRef,
    resources: Resources,
    open: Open,
}

impl Runs {
    /// Returns the states of the next run.
    fn next(&self) -> Result<Option<BatchStream>> {
        let Some(first) = self.input.next_if(|_| true).transpose()? else { return Ok(None) };
        let tag = tag_of(&first, self.plan.keys[0]);
        let input = self.input.clone();
        let key = self.plan.keys[0];
        let rest =
            std::iter::from_fn(move || input.next_if(|batch| tag.is_none() || tag_of(batch, key) == tag));
        let rows = Box::new(std::iter::once(Ok(first)).chain(rest));
        let Some(tag) = tag else {
            return (self.open)(rows, &self.plan, self.schema.clone(), &self.resources).map(Some);
        };
        let states = (self.open)(rows, &self.untagged, schema_of(self.untagged.types()), &self.resources)?;
        let schema = self.schema.clone();
        Ok(Some(Box::new(states.map(move |states| {
            let states = states?;
            let mut columns = states.columns()?;
            columns.insert(0, Column::constant(Arc::new(Int32Array::from(vec![tag])), states.rows()));
            Ok(Batch::new(&schema, columns, states.rows()))
        }))))
    }
}

/// The input, of which each run's aggregate takes its part.
#[derive(Clone)]
struct Input(Arc<Mutex<Peekable<BatchStream>>>);

impl Input {
    /// Passes over empty batches. An error is always returned.
    fn next_if(&self, is_wanted: impl FnOnce(&Batch) -> bool) -> Option<Result<Batch>> {
        let mut batches = self.0.lock().unwrap_or_else(PoisonError::into_inner);
        while batches.next_if(|batch| batch.as_ref().is_ok_and(|batch| batch.rows() == 0)).is_some() {}
        batches.next_if(|batch| batch.as_ref().ok().is_none_or(is_wanted))
    }
}

/// Returns `None` unless all the rows are known to have one tag.
fn tag_of(batch: &Batch, key: usize) -> Option<i32> {
    let tags = batch.stored_columns()[key].integers().filter(|tags| tags.nulls().is_none())?;
    let bounds = tags.bounds();
    i32::try_from(bounds.min).ok().filter(|_| bounds.min == bounds.max)
}
