//! Measures joins, sorts and windows alone, in CPU nanoseconds for each input row, on one thread.
//!
//!     cargo run --release -p crossdock-operators --example measure_operators [PART_OF_A_NAME]

use std::sync::Arc;

use arrow::array::{ArrayRef, Decimal128Array, Int32Array, Int64Array, RecordBatch, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_batch::BatchStream;
use crossdock_operators::{KeyFilters, Leaves, execute};
use crossdock_plan::{
    AggregateCall, BATCH_ROWS, Batches, Expression, Frame, FrameBound, FrameUnits, Join, JoinKey, JoinKind,
    Literal, Relation, Scan, Side, SortKey, SourceId, TableColumn, TableRef, Window, WindowCall,
    WindowFunction, WriteTarget, batch_of, schema_of,
};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;
use datafusion_common::ScalarValue;
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

const ROWS: usize = 2_000_000;
const BUILD_ROWS: usize = 300_000;

// The columns of every input.
const KEY: usize = 0;
const NUMBER: usize = 1;
const AMOUNT: usize = 2;
const KIND: usize = 3;
const REFERENCE: usize = 4;

// The inputs.
const BUILD: u32 = 0;
const NEAR: u32 = 1;
const RANDOM: u32 = 2;
const TINY_GROUPS: u32 = 3;
const ONE_GROUP: u32 = 4;
const SPARSE: u32 = 5;

struct Inputs(Vec<Vec<RecordBatch>>);

impl Leaves for Inputs {
    fn exchange(&self, source: SourceId, _: &[DataType]) -> Result<BatchStream> {
        Ok(Box::new(self.0[source.0 as usize].clone().into_iter().map(|batch| Ok(batch.into()))))
    }

    /// Tests each batch, as a scan would, and then drops it.
    fn scan(&self, scan: &Scan, key_filters: KeyFilters) -> Result<BatchStream> {
        for batch in &self.0[scan.source.0 as usize] {
            key_filters
                .iter()
                .try_for_each(|(column, filter)| filter.may_match(batch.column(*column)).map(drop))?;
        }
        Ok(Box::new(std::iter::empty()))
    }

    fn write(&self, _: Batches, _: &WriteTarget) -> Result<Batches> {
        Err(ErrorKind::Unsupported.with("there are no tables"))
    }
}

fn scramble(number: usize) -> usize {
    let product = (number + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15);
    (product ^ product >> 29).wrapping_mul(0xbf58_476d_1ce4_e5b9) >> 24
}

fn types() -> Vec<DataType> {
    use DataType::*;
    vec![Int64, Int64, Decimal128(38, 10), Utf8View, Utf8View, Int32, Decimal128(38, 10)]
}

fn input(rows: usize, step: usize, key_of: impl Fn(usize) -> usize) -> Result<Vec<RecordBatch>> {
    let batch = |start: usize| {
        let rows = start..rows.min(start + BATCH_ROWS);
        let amounts =
            || Decimal128Array::from_iter_values(rows.clone().map(|row| scramble(row) as i128 % 40_000));
        let kinds = rows.clone().map(|row| ["scanned", "loaded", "delivered"][scramble(row) % 3]);
        let references = rows.clone().map(|row| format!("HG{:016}", scramble(key_of(row))));
        let columns: Vec<ArrayRef> = vec![
            Arc::new(Int64Array::from_iter_values(rows.clone().map(|row| scramble(key_of(row)) as i64))),
            Arc::new(Int64Array::from_iter_values(rows.clone().map(|row| (row * step) as i64))),
            Arc::new(amounts()),
            Arc::new(StringViewArray::from_iter_values(kinds)),
            Arc::new(StringViewArray::from_iter_values(references)),
            Arc::new(Int32Array::from_iter_values(rows.clone().map(|row| row as i32))),
            Arc::new(amounts()),
        ];
        batch_of(&schema_of(types()), columns, rows.len())
    };
    (0..rows).step_by(BATCH_ROWS).map(batch).collect()
}

fn read(source: u32, columns: usize) -> Relation {
    let input = Box::new(Relation::Exchange { source: SourceId(source), types: types() });
    let columns =
        types().into_iter().take(columns).enumerate().map(|(index, of)| Expression::column(index, of));
    Relation::Project { input, columns: columns.collect() }
}

fn join(probe: u32, build: u32, key: usize, kind: JoinKind, output: Vec<usize>) -> Relation {
    let width = if output.is_empty() { key + 1 } else { 7 };
    let (left, right, keys) =
        (read(probe, width), read(build, width), vec![JoinKey { left: key, right: key, nulls_match: false }]);
    Relation::Join(Box::new(Join { left, right, kind, keys, residual: None, build: Side::Right, output }))
}

fn key_filter(probe: u32, build: u32, key: usize) -> Relation {
    let columns =
        types().into_iter().zip(1..).map(|(data_type, id)| TableColumn::new(id, "", data_type)).collect();
    let table = TableRef::current("", "");
    let mut plan = join(probe, build, key, JoinKind::Inner, vec![]);
    *plan.inputs_mut()[0] = Relation::Scan(Scan {
        files: Default::default(),
        source: SourceId(probe),
        table,
        columns,
        filter: None,
        output: (0..7).collect(),
    });
    plan
}

fn ascending(columns: &[usize]) -> Vec<SortKey> {
    columns.iter().map(|&column| SortKey { column, descending: false, nulls_first: false }).collect()
}

fn sort(input: Relation, keys: &[usize], limit: Option<u64>) -> Relation {
    Relation::Sort { input: Box::new(input), keys: ascending(keys), limit }
}

fn window(source: u32, function: &str, units: FrameUnits, start: FrameBound, end: FrameBound) -> Relation {
    let amount = Expression::column(AMOUNT, types()[AMOUNT].clone());
    let (data_type, arguments, name) = (amount.data_type.clone(), vec![amount], function.into());
    let function = match function {
        "sum" => {
            let call = AggregateCall {
                function: name,
                arguments,
                filter: None,
                distinct: false,
                order: vec![],
                data_type,
            };
            WindowFunction::Aggregate(call)
        }
        "lag" => WindowFunction::Positional { function: name, arguments, ignore_nulls: false, data_type },
        _ => WindowFunction::Positional {
            function: name,
            arguments: vec![],
            ignore_nulls: false,
            data_type: DataType::Int64,
        },
    };
    let calls = vec![WindowCall { function, frame: Frame { units, start, end, exclusion: None } }];
    Relation::Window(Box::new(Window {
        input: read(source, 4),
        partition: vec![KEY],
        order: ascending(&[NUMBER]),
        calls,
    }))
}

/// Each with its share in MiB.
fn cases() -> Vec<(String, usize, Relation)> {
    use {FrameBound::*, FrameUnits::*, JoinKind::*};
    let payload = || (1..7).chain(8..14).collect::<Vec<_>>();
    let mut cases: Vec<(String, _, _)> = vec![
        ("join, keys near in time, 12 columns".into(), 400, join(NEAR, BUILD, KEY, Inner, payload())),
        ("join, keys near in time, no columns".into(), 400, join(NEAR, BUILD, KEY, Inner, vec![])),
        ("join, random keys, 12 columns".into(), 400, join(RANDOM, BUILD, KEY, Inner, payload())),
        ("join, random keys, no columns".into(), 400, join(RANDOM, BUILD, KEY, Inner, vec![])),
        ("join, random keys, 12 columns".into(), 24, join(RANDOM, BUILD, KEY, Inner, payload())),
        ("join, string keys, no columns".into(), 400, join(NEAR, BUILD, REFERENCE, Inner, vec![])),
        ("join, repeated build keys, 2 columns".into(), 400, join(BUILD, NEAR, KEY, Inner, vec![1, 8])),
        ("join, every 20th of ascending keys".into(), 400, join(NEAR, SPARSE, NUMBER, Inner, vec![])),
        ("join, dense keys".into(), 400, join(NEAR, RANDOM, NUMBER, Inner, vec![])),
        ("sort, two integers".into(), 4, sort(read(RANDOM, 4), &[KEY, NUMBER], None)),
        ("sort, two strings".into(), 24, sort(read(RANDOM, 5), &[KIND, REFERENCE], None)),
        ("join, random keys, 12 columns".into(), 4, join(RANDOM, BUILD, KEY, Inner, payload())),
        ("key filter, bitmap".into(), 400, key_filter(NEAR, SPARSE, NUMBER)),
        ("key filter, Bloom".into(), 400, key_filter(TINY_GROUPS, SPARSE, KEY)),
        ("sort, two integers".into(), 400, sort(read(RANDOM, 4), &[KEY, NUMBER], None)),
        ("sort, two integers".into(), 24, sort(read(RANDOM, 4), &[KEY, NUMBER], None)),
        ("sort, already sorted".into(), 400, sort(read(ONE_GROUP, 4), &[KEY, NUMBER], None)),
        ("sort, already sorted".into(), 24, sort(read(ONE_GROUP, 4), &[KEY, NUMBER], None)),
        ("sort, two strings".into(), 800, sort(read(RANDOM, 5), &[KIND, REFERENCE], None)),
        ("sort, first 100".into(), 400, sort(read(RANDOM, 5), &[AMOUNT, KEY], Some(100))),
    ];
    let hundred = || Preceding(Literal(ScalarValue::UInt64(Some(100))));
    for (source, shape) in [(TINY_GROUPS, "tiny partitions"), (ONE_GROUP, "one partition")] {
        let windows = [
            ("row number", window(source, "row_number", Rows, Unbounded, CurrentRow)),
            ("rank", window(source, "rank", Rows, Unbounded, CurrentRow)),
            ("lag", window(source, "lag", Rows, Unbounded, CurrentRow)),
            ("total", window(source, "sum", Rows, Unbounded, Unbounded)),
            ("running sum", window(source, "sum", Range, Unbounded, CurrentRow)),
            ("sum of 101 rows", window(source, "sum", Rows, hundred(), CurrentRow)),
        ];
        cases.extend(windows.map(|(name, plan)| (format!("window, {shape}, {name}"), 24, plan)));
    }
    cases
}

fn thread_nanoseconds() -> i64 {
    let time = clock_gettime(ClockId::ThreadCPUTime);
    time.tv_sec * 1_000_000_000 + time.tv_nsec
}

fn main() -> Result<()> {
    // One probe row in 64 finds no partner.
    let mostly =
        |row: usize, key: usize| if scramble(row).is_multiple_of(64) { BUILD_ROWS + row } else { key };
    let inputs = Arc::new(Inputs(vec![
        input(BUILD_ROWS, 1, |row| row)?,
        input(ROWS, 1, |row| {
            mostly(row, (row * BUILD_ROWS / ROWS).abs_diff(scramble(row) % (BUILD_ROWS / 60)))
        })?,
        input(ROWS, 1, |row| mostly(row, scramble(row) % BUILD_ROWS))?,
        input(ROWS, 1, |row| row / 8 * 2 + usize::from(row % 8 > scramble(row / 8) % 8))?,
        input(ROWS, 1, |_| 0)?,
        input(ROWS / 20, 20, |row| row * 20)?,
    ]));
    let wanted = std::env::args().nth(1).unwrap_or_default();
    for (name, share_mib, plan) in cases().into_iter().filter(|(name, ..)| name.contains(&wanted)) {
        let mut times = Vec::new();
        for _ in 0..7 {
            let start = thread_nanoseconds();
            execute(&plan, inputs.clone(), &Resources::standalone(share_mib << 20))?
                .try_for_each(|batch| batch?.columns().map(drop))?;
            times.push((thread_nanoseconds() - start) as f64 / ROWS as f64);
        }
        times.sort_by(f64::total_cmp);
        println!("{name:45} {share_mib:4} MiB   least {:6.1}   median {:6.1}", times[0], times[3]);
    }
    Ok(())
}
