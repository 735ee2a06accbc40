//! Runs a plan over batches held by the test.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{Array, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::DataType;
use crossdock_batch::testing::Scrambler;
use crossdock_batch::{BatchStream, flattened};
use crossdock_operators::{KeyFilters, Leaves, execute};
use crossdock_plan::{BATCH_ROWS, Batches, Relation, Scan, SourceId, TableColumn, TableRef, WriteTarget};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use datafusion_common::ScalarValue;

use crate::table::{Row, rows_of};

pub const PLENTY: usize = 1 << 30;

/// A scan of the input with this number. It drops every row that its key filters allow it to.
pub fn scan(source: u32, types: &[DataType]) -> Relation {
    Relation::Scan(Scan {
        source: SourceId(source),
        table: TableRef::current("public", "input"),
        files: Default::default(),
        columns: types
            .iter()
            .zip(1..)
            .map(|(data_type, id)| TableColumn::new(id, "", data_type.clone()))
            .collect(),
        filter: None,
        output: (0..types.len()).collect(),
    })
}

pub struct Inputs {
    batches: Vec<Vec<RecordBatch>>,
    /// For each input, after key filters.
    rows_read: Arc<Vec<AtomicUsize>>,
    /// Each scan gives its batches other encodings.
    next_seed: AtomicUsize,
    slice_rows: usize,
}

pub struct Outcome {
    pub rows: Vec<Row>,
    pub spilled_bytes: u64,
    pub rows_read: Vec<usize>,
}

impl Inputs {
    pub fn new(batches: Vec<Vec<RecordBatch>>) -> Arc<Self> {
        Self::in_slices(batches, usize::MAX)
    }

    /// Each batch is given as slices that all have the same encodings.
    pub fn in_slices(batches: Vec<Vec<RecordBatch>>, slice_rows: usize) -> Arc<Self> {
        let next_seed = AtomicUsize::new(batches.iter().flatten().map(RecordBatch::num_rows).sum());
        Arc::new(Self {
            next_seed,
            slice_rows,
            rows_read: Arc::new(batches.iter().map(|_| AtomicUsize::new(0)).collect()),
            batches,
        })
    }

    pub fn run(self: &Arc<Self>, plan: &Relation, memory_bytes: usize) -> Result<Outcome> {
        self.rows_read.iter().for_each(|rows| rows.store(0, Relaxed));
        let resources = Resources::standalone(memory_bytes);
        let mut rows = Vec::new();
        for batch in flattened(execute(plan, self.clone(), &resources)?) {
            let batch = batch?;
            assert!((1..=BATCH_ROWS).contains(&batch.num_rows()));
            assert_eq!(batch.schema(), plan.schema());
            rows.extend(rows_of(&batch));
        }
        let rows_read = self.rows_read.iter().map(|rows| rows.load(Relaxed)).collect();
        Ok(Outcome { rows, spilled_bytes: resources.usage().spilled_bytes, rows_read })
    }
}

impl Leaves for Inputs {
    fn scan(&self, scan: &Scan, key_filters: KeyFilters) -> Result<BatchStream> {
        let (source, rows_read) = (scan.source.0 as usize, self.rows_read.clone());
        let mut scrambler = Scrambler::new(self.next_seed.fetch_add(1, Relaxed) as u64);
        let batches = self.batches[source].clone().into_iter().map(move |mut batch| -> Result<_> {
            for (column, filter) in &key_filters {
                batch = filter_record_batch(&batch, &filter.may_match(batch.column(*column))?)?;
                if let Some((least, greatest)) = filter.bounds() {
                    let keys = batch.column(*column);
                    let key = |row| ScalarValue::try_from_array(keys, row).unwrap();
                    let within = (0..keys.len()).map(|row| least <= key(row) && key(row) <= greatest);
                    batch = filter_record_batch(&batch, &within.collect())?;
                }
            }
            rows_read[source].fetch_add(batch.num_rows(), Relaxed);
            Ok(scrambler.batch(&batch))
        });
        let slice_rows = self.slice_rows;
        Ok(Box::new(batches.flat_map(move |batch| {
            let batch = batch.unwrap();
            let firsts = (0..batch.rows().max(1)).step_by(slice_rows);
            firsts.map(move |first| Ok(batch.slice(first, slice_rows.min(batch.rows() - first))))
        })))
    }

    fn exchange(&self, _: SourceId, _: &[DataType]) -> Result<BatchStream> {
        unreachable!("these tests only scan")
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        unreachable!("these tests only scan")
    }
}

/// Says where two results first differ, without printing them whole.
#[track_caller]
pub fn assert_same(actual: &[Row], expected: &[Row], case: &str) {
    if let Some(position) = actual.iter().zip(expected).position(|(actual, expected)| actual != expected) {
        panic!("{case}: row {position} is {:?}, not {:?}", actual[position], expected[position]);
    }
    assert_eq!(actual.len(), expected.len(), "{case}");
}

pub fn sorted(mut rows: Vec<Row>) -> Vec<Row> {
    rows.sort();
    rows
}
