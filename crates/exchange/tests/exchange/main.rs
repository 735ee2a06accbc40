//! The exchange, through its writer, its reader and its blocks.

mod blocks;
mod cluster;
mod columns;
mod copying;
mod damage;
mod encodings;
mod forwarding;
mod overflow;
mod partitions;
mod peers;
mod relay;
mod sizes;
mod slow_homes;

use std::ops::{Deref, Range};

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use crossdock_exchange::{Destination, Exchange, Log, Source, Writer, read};
use crossdock_plan::{Partitioning, batch_of, schema_of};
use crossdock_protocol::{
    AttemptId, Epoch, Holding, Input, Layout, Manifest, Producers, QueryId, Result, Selection, StageId,
    Winner,
};
use crossdock_resources::Resources;
use crossdock_storage::Storage;

const ROOMY: usize = 400 << 20;

const STAGE: StageId = StageId { query: QueryId { epoch: Epoch(3), number: 17 }, number: 2 };

/// One attempt's output.
struct Written {
    manifest: Manifest,
    winner: Winner,
    layout: Layout,
}

impl Deref for Written {
    type Target = Manifest;

    fn deref(&self) -> &Manifest {
        &self.manifest
    }
}

impl Written {
    fn whole(&self) -> Source {
        Source::of_winners(STAGE, self.layout, vec![self.winner.clone()], Vec::new())
    }

    fn partition(&self, number: usize) -> Source {
        let partitions = number as u32..number as u32 + 1;
        source(std::slice::from_ref(&self.winner), self.layout, partitions, Vec::new())
    }
}

fn log_of(winners: &[Winner]) -> Log {
    let mut log = Log::default();
    log.extend(winners.to_vec());
    log
}

/// Some partitions of every task from the first winner's to the highest.
fn source(winners: &[Winner], layout: Layout, partitions: Range<u32>, holdings: Vec<Holding>) -> Source {
    let tasks = winners[0].task..winners.iter().map(|winner| winner.task + 1).max().unwrap();
    let input = Input { stage: STAGE, version: winners.len() as u32, tasks: tasks.end, layout, holdings };
    let selection = Selection { stage: STAGE, partitions, producers: vec![Producers::whole(tasks)] };
    Source::new(&log_of(winners), input, &selection).unwrap()
}

fn attempt(number: u32) -> AttemptId {
    STAGE.task(5).attempt(number)
}

fn batch(columns: Vec<ArrayRef>) -> RecordBatch {
    let rows = columns[0].len();
    batch_of(&schema_of(columns.iter().map(|column| column.data_type().clone())), columns, rows).unwrap()
}

fn types(batch: &RecordBatch) -> Vec<DataType> {
    batch.columns().iter().map(|column| column.data_type().clone()).collect()
}

/// Writes `rows` in batches of uneven sizes, some of them empty.
fn write(
    attempt: AttemptId,
    rows: &RecordBatch,
    partitioning: &Partitioning,
    storage: &Storage,
    resources: &Resources,
) -> Written {
    let destination = Destination::store(0, partitioning.partitions().unwrap_or(1));
    write_to(attempt, rows, partitioning, destination, &Exchange::new(storage.clone()), resources)
}

fn write_to(
    attempt: AttemptId,
    rows: &RecordBatch,
    partitioning: &Partitioning,
    destination: Destination,
    exchange: &Exchange,
    resources: &Resources,
) -> Written {
    let layout = destination.layout;
    let mut writer =
        Writer::new(attempt, &types(rows), partitioning, destination, exchange.clone(), resources.clone())
            .unwrap();
    let (mut start, mut sizes) = (0, [1, 0, 8192, 77, 3000, 20_000].into_iter().cycle());
    while start < rows.num_rows() {
        let size = sizes.next().unwrap().min(rows.num_rows() - start);
        writer.write(rows.slice(start, size)).unwrap();
        start += size;
    }
    let manifest = writer.finish().unwrap();
    Written { winner: Winner::new(attempt, manifest.location.clone()), manifest, layout }
}

fn read_like(like: &RecordBatch, source: Source, storage: &Storage) -> Result<RecordBatch> {
    // Little memory makes small fetches, so that many blocks straddle two.
    read_from(like, source, &Exchange::new(storage.clone()), Resources::standalone(6 << 20))
}

fn read_from(
    like: &RecordBatch,
    source: Source,
    exchange: &Exchange,
    resources: Resources,
) -> Result<RecordBatch> {
    let batches = read(source, &types(like), exchange.clone(), resources);
    let batches = batches.collect::<Result<Vec<_>>>()?;
    for column in batches.iter().flat_map(RecordBatch::columns) {
        column.to_data().validate_full().unwrap();
    }
    Ok(concat_batches(like.schema_ref(), &batches)?)
}
