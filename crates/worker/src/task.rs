//! What an attempt does: runs its task's fragment over its sources, and writes the output.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_exchange::Writer;
use crossdock_operators::{KeyFilters, Leaves};
use crossdock_plan::{Batches, Scan, Source, SourceId, Task, WriteTarget};
use crossdock_protocol::{AttemptId, Error, ErrorKind, Manifest, Result, messages::Assignment};
use crossdock_resources::Resources;

use crate::stores::Clients;

/// When this returns a manifest, the output is durable.
pub(crate) fn run(assignment: Assignment, clients: Arc<Clients>, resources: &Resources) -> Result<Manifest> {
    let Assignment { attempt, task: encoded, inline_bytes, .. } = assignment;
    let Task { fragment, sources, output } = Task::decode(&encoded)?;
    drop(encoded);
    let storage = clients.storage.clone();
    let mut writer =
        Writer::new(attempt, &fragment.types(), &output, inline_bytes, storage, resources.clone())?;
    let diverted = Arc::new(std::sync::OnceLock::new());
    let leaves =
        TaskLeaves { attempt, sources, clients, resources: resources.clone(), diverted: diverted.clone() };
    for batch in crossdock_operators::execute(&fragment, Arc::new(leaves), resources)? {
        writer.write(&batch?)?;
    }
    let mut manifest = writer.finish()?;
    if let Some(diverted) = diverted.get() {
        manifest.segments.extend_from_slice(&diverted.segments);
        manifest.decoded_bytes = diverted.decoded_bytes;
    }
    Ok(manifest)
}

struct TaskLeaves {
    attempt: AttemptId,
    sources: BTreeMap<SourceId, Source>,
    clients: Arc<Clients>,
    resources: Resources,
    diverted: Arc<std::sync::OnceLock<Manifest>>,
}

impl Leaves for TaskLeaves {
    fn scan(&self, scan: &Scan, key_filters: KeyFilters) -> Result<Batches> {
        let Some(Source::Files(splits)) = self.sources.get(&scan.source) else {
            return Err(missing(scan.source));
        };
        self.clients.reader.scan(scan, splits.clone(), key_filters, self.resources.clone())
    }

    fn exchange(&self, source: SourceId, types: &[DataType]) -> Result<Batches> {
        let Some(Source::Pieces { pieces, range }) = self.sources.get(&source) else {
            return Err(missing(source));
        };
        let storage = self.clients.storage.clone();
        Ok(crossdock_exchange::read(pieces.clone(), range.clone(), types, storage, self.resources.clone()))
    }

    fn divert(
        &self,
        mut rows: Batches,
        types: &[DataType],
        output: &crossdock_plan::Partitioning,
    ) -> Result<Batches> {
        use arrow::{array::AsArray, compute};
        let storage = self.clients.storage.clone();
        let mut writer =
            Some(Writer::new(self.attempt, types, output, 0, storage, self.resources.clone())?.diverted());
        let diverted = self.diverted.clone();
        let mut next = move || {
            let Some(mut batch) = rows.next().transpose()? else {
                writer.take().map(Writer::finish).transpose()?.map(|manifest| diverted.set(manifest));
                return Ok(None);
            };
            let is_hot = batch.remove_column(batch.num_columns() - 1);
            let cold = compute::filter_record_batch(&batch, &compute::not(is_hot.as_boolean())?)?;
            writer.as_mut().map(|writer| writer.write(&cold)).transpose()?;
            Ok(Some(compute::filter_record_batch(&batch, is_hot.as_boolean())?))
        };
        Ok(Box::new(std::iter::from_fn(move || next().transpose())))
    }

    fn write(&self, rows: Batches, target: &WriteTarget) -> Result<Batches> {
        crossdock_datafile::write(
            rows,
            target,
            self.attempt,
            self.clients.storage.clone(),
            self.resources.clone(),
        )
    }
}

/// A source that was not given is never an empty one.
fn missing(source: SourceId) -> Error {
    ErrorKind::Internal.with(format!("the task was not given its {source:?}"))
}
