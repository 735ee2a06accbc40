//! The exchange, through its writer, its reader and its blocks.

mod blocks;
mod columns;
mod damage;
mod encodings;
mod partitions;
mod peers;
mod sizes;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::DataType;
use crossdock_exchange::{Destination, Exchange, Writer, read};
use crossdock_plan::{KeyRange, Partitioning, batch_of, schema_of};
use crossdock_protocol::messages::Placement;
use crossdock_protocol::{AttemptId, Epoch, Manifest, Piece, QueryId, Result};
use crossdock_resources::Resources;
use crossdock_storage::Storage;

const ROOMY: usize = 400 << 20;

fn attempt(number: u32) -> AttemptId {
    QueryId { epoch: Epoch(3), number: 17 }.stage(2).task(5).attempt(number)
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
) -> Manifest {
    write_to(attempt, rows, partitioning, to_store(0), &Exchange::new(storage.clone()), resources)
}

fn to_store(inline_bytes: u32) -> Destination {
    Destination { inline_bytes, placement: Placement::Store }
}

fn write_to(
    attempt: AttemptId,
    rows: &RecordBatch,
    partitioning: &Partitioning,
    destination: Destination,
    exchange: &Exchange,
    resources: &Resources,
) -> Manifest {
    let mut writer =
        Writer::new(attempt, &types(rows), partitioning, destination, exchange.clone(), resources.clone())
            .unwrap();
    let (mut start, mut sizes) = (0, [1, 0, 8192, 77, 3000, 20_000].into_iter().cycle());
    while start < rows.num_rows() {
        let size = sizes.next().unwrap().min(rows.num_rows() - start);
        writer.write(rows.slice(start, size)).unwrap();
        start += size;
    }
    writer.finish().unwrap()
}

fn read_like(
    like: &RecordBatch,
    pieces: impl IntoIterator<Item = Piece>,
    range: Option<KeyRange>,
    storage: &Storage,
) -> Result<RecordBatch> {
    // Little memory makes small fetches, so that many blocks straddle two.
    read_from(like, pieces, range, &Exchange::new(storage.clone()), Resources::standalone(6 << 20))
}

fn read_from(
    like: &RecordBatch,
    pieces: impl IntoIterator<Item = Piece>,
    range: Option<KeyRange>,
    exchange: &Exchange,
    resources: Resources,
) -> Result<RecordBatch> {
    let batches = read(pieces.into_iter().collect(), range, &types(like), exchange.clone(), resources);
    let batches = batches.collect::<Result<Vec<_>>>()?;
    for column in batches.iter().flat_map(RecordBatch::columns) {
        column.to_data().validate_full().unwrap();
    }
    Ok(concat_batches(like.schema_ref(), &batches)?)
}
