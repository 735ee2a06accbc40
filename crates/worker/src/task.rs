//! What an attempt does: runs its task's fragment over its sources, and writes the output.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_batch::BatchStream;
use crossdock_datafile::measure::Collector;
use crossdock_exchange::{ArrivingLog, ClosedWriter, Destination, Exchange, Writer};
use crossdock_operators::{KeyFilters, Leaves};
use crossdock_plan::{Batches, Scan, Source, SourceId, Task, WriteTarget};
use crossdock_protocol::messages::Assignment;
use crossdock_protocol::{AttemptId, Error, ErrorKind, Input, Producers, Result, Selection, Weight};
use crossdock_resources::Resources;
use crossdock_storage::Priority;

use crate::stages::Work;
use crate::stores::Clients;

/// The caller must flush the output. The operators' memory is free by then.
pub(crate) fn run(
    work: Work,
    clients: Arc<Clients>,
    collector: Collector,
    resources: &Resources,
) -> Result<ClosedWriter> {
    let Work { assignment, plan, homes, logs } = work;
    let Assignment {
        attempt,
        portion,
        inputs,
        seed,
        inline_bytes,
        placement,
        layout,
        reports_sizes,
        weight,
        is_duplicate,
        ..
    } = assignment;
    let plan = plan.ok_or_else(|| ErrorKind::Internal.with("the worker was not sent the stage's plan"))?;
    let Task { fragment, sources, output } = Task::decode(&plan, &portion)?;
    drop((plan, portion));
    crossdock_expression::seed_draws(seed);
    let priority = if weight.is_short() { Priority::Interactive } else { Priority::Bulk };
    let exchange = clients.exchange.with_priority(priority).with_weight(weight).sparing_homes(is_duplicate);
    let destination = Destination { inline_bytes, placement, layout, homes, reports_sizes };
    let mut writer =
        Writer::new(attempt, &fragment.types(), &output, destination, exchange.clone(), resources.clone())?;
    writer.expect_rows(sources.values().map(Source::file_rows).max().unwrap_or(0));
    let leaves = TaskLeaves {
        attempt,
        sources,
        inputs,
        logs,
        clients,
        collector,
        exchange,
        weight,
        resources: resources.clone(),
    };
    let rows = crossdock_operators::execute(&fragment, Arc::new(leaves), resources)?;
    for batch in crossdock_operators::check_for_writing(rows, resources) {
        writer.write(batch?)?;
    }
    writer.close()
}

struct TaskLeaves {
    attempt: AttemptId,
    sources: BTreeMap<SourceId, Source>,
    inputs: Vec<Input>,
    /// There is one for each input.
    logs: Vec<ArrivingLog>,
    clients: Arc<Clients>,
    collector: Collector,
    exchange: Exchange,
    weight: Weight,
    resources: Resources,
}

/// Whether the task has only a part of a hot partition of another input. The other parts then read `selection` too.
fn meets_split_partition(sources: &BTreeMap<SourceId, Source>, selection: &Selection) -> bool {
    sources.values().any(|source| {
        let Source::Output { selection: other, .. } = source else { return false };
        other.stage != selection.stage
            && other.partitions == selection.partitions
            && other.producers != [Producers::EVERY]
    })
}

impl Leaves for TaskLeaves {
    fn scan(&self, scan: &Scan, key_filters: KeyFilters) -> Result<BatchStream> {
        let Some(Source::Files(splits)) = self.sources.get(&scan.source) else {
            return Err(missing(scan.source));
        };
        let reader = match self.weight.is_short() {
            true => &self.clients.foreground_reader,
            false => &self.clients.reader.with_weight(self.weight),
        };
        reader.with_collector(self.collector.clone()).scan(
            scan,
            splits.clone(),
            key_filters,
            self.resources.clone(),
        )
    }

    fn exchange(&self, source: SourceId, types: &[DataType]) -> Result<BatchStream> {
        let Some(Source::Output { selection, subdivision }) = self.sources.get(&source) else {
            return Err(missing(source));
        };
        let mut inputs = self.inputs.iter().zip(&self.logs);
        let (input, log) =
            inputs.find(|(input, _)| input.stage == selection.stage).ok_or_else(|| missing(source))?;
        let log = log.wait(input.version, &self.resources)?;
        let source = crossdock_exchange::Source::new(&log, input.clone(), selection)?;
        let source = source.with_many_readers(meets_split_partition(&self.sources, selection));
        let rows =
            crossdock_exchange::read_encoded(source, types, self.exchange.clone(), self.resources.clone());
        Ok(crossdock_exchange::keep_subdivision(rows, subdivision.clone()))
    }

    fn fingerprint(&self, source: SourceId) -> Option<u128> {
        self.sources.get(&source)?.fingerprint(self.attempt.task.stage, &self.inputs)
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

#[cfg(test)]
mod tests {
    use crossdock_protocol::{Epoch, QueryId};

    use super::*;

    #[test]
    fn only_the_other_side_of_a_split_partition_has_many_readers() {
        let has_many_readers = |producers: [Producers; 2]| {
            let selections = [0, 1].map(|side| Selection {
                stage: QueryId { epoch: Epoch(1), number: 1 }.stage(side),
                partitions: 3..4,
                producers: vec![producers[side as usize].clone()],
            });
            let sources = selections.clone().map(|selection| Source::Output { selection, subdivision: None });
            let sources = (0..).map(SourceId).zip(sources).collect();
            selections.map(|selection| meets_split_partition(&sources, &selection))
        };
        assert_eq!(has_many_readers([Producers::EVERY, Producers::whole(0..5)]), [true, false]);
        assert_eq!(has_many_readers([Producers::EVERY, Producers::EVERY]), [false, false]);
    }
}
