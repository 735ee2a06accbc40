//! Measures the exchange alone: Parquet columns are hash-partitioned into a real store and read back.
//!
//! ```text
//! cargo run --release -p crossdock-exchange --example shuffle -- DATA/events order_id,event_type
//! ```
//!
//! The first column is the key. Parquet decoding is timed apart and left out.

use std::collections::HashSet;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use arrow::array::{Array, ArrayRef, AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Field, Schema, UInt32Type};
use clap::Parser;
use crossdock_batch::{Batch, Column, Entries, Integers, Templated};
use crossdock_exchange::{Destination, Exchange, Log, Source, Writer, read_encoded};
use crossdock_plan::{BATCH_ROWS, Partitioning};
use crossdock_protocol::{Epoch, Input, Layout, Producers, QueryId, Selection, Winner};
use crossdock_resources::{Resources, Scratch};
use crossdock_store::TestStore;
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::{
    ArrowReaderMetadata, ArrowReaderOptions, ParquetRecordBatchReaderBuilder,
};
use rustix::time::{ClockId, clock_gettime};

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

/// As in a worker, freed pages are kept for reuse.
#[unsafe(export_name = "malloc_conf")]
static SETTINGS: &u8 = &c"narenas:4,oversize_threshold:0,lg_extent_max_active_fit:63".to_bytes_with_nul()[0];

#[derive(Parser)]
struct Options {
    folder: PathBuf,
    #[arg(value_delimiter = ',', required = true)]
    columns: Vec<String>,
    #[arg(long, default_value_t = 256)]
    partitions: u32,
    /// Each producer reads this many row groups.
    #[arg(long, default_value_t = 2)]
    row_groups: usize,
    #[arg(long, default_value_t = usize::MAX)]
    files: usize,
    #[arg(long, default_value_t = 8)]
    threads: usize,
    #[arg(long, default_value_t = 400)]
    memory_mib: usize,
    /// Gives the writer flat arrays, and not the encodings that a scan would.
    #[arg(long)]
    flat: bool,
}

/// A file, and some of its row groups.
type Split = (PathBuf, ArrowReaderMetadata, Vec<usize>);

fn main() -> Result<()> {
    let options = Options::parse();
    let runtime =
        tokio::runtime::Builder::new_multi_thread().worker_threads(options.threads).enable_all().build()?;
    let store = runtime.block_on(TestStore::start());
    let (storage, scratch) = (store.storage(), Scratch::new(std::env::temp_dir(), 0));
    let resources = || Resources::new(options.memory_mib << 20, scratch.clone(), runtime.handle().clone());
    let splits = splits(&options)?;
    let schema = splits[0].1.schema();
    let columns = options.columns.iter().map(|name| schema.index_of(name)).collect::<Result<Vec<_>, _>>()?;
    let mut sorted = columns.clone();
    sorted.sort_unstable();
    let types: Vec<_> = sorted.iter().map(|&column| schema.field(column).data_type().clone()).collect();
    let key = sorted.partition_point(|&column| column < columns[0]);
    let partitioning = Partitioning::Hash { columns: vec![key], count: options.partitions };

    let stage = QueryId { epoch: Epoch(1), number: 1 }.stage(0);
    let manifests = phase("write", options.threads, splits.len(), |number, timer| {
        let (path, metadata, row_groups) = splits[number].clone();
        let mask = ProjectionMask::roots(metadata.parquet_schema(), sorted.clone());
        let batches = ParquetRecordBatchReaderBuilder::new_with_metadata(File::open(path)?, metadata);
        let batches = batches.with_projection(mask).with_row_groups(row_groups).with_batch_size(BATCH_ROWS);
        let attempt = stage.task(number as u32).attempt(0);
        let destination = Destination::store(0, options.partitions);
        let mut writer = Writer::new(
            attempt,
            &types,
            &partitioning,
            destination,
            Exchange::new(storage.clone()),
            resources(),
        )?;
        for batch in batches.build()? {
            let batch = if options.flat { batch?.into() } else { encoded(&batch?)? };
            timer.time(|| writer.write(batch))?;
        }
        Ok(timer.time(|| writer.finish())?)
    })?;
    let mut log = Log::default();
    log.extend((0..).zip(&manifests).map(|(task, manifest)| Winner {
        last_attempt: 0,
        task,
        attempt: 0,
        location: manifest.location.clone(),
    }));
    let layout = Layout { partitions: options.partitions, shards: 1 };
    let input = Input { stage, version: log.version(), tasks: log.version(), layout, holdings: Vec::new() };
    let rows_read = phase("read", options.threads, options.partitions as usize, |number, timer| {
        let partitions = number as u32..number as u32 + 1;
        let selection = Selection { stage, partitions, producers: vec![Producers::whole(0..log.version())] };
        let batches = read_encoded(
            Source::new(&log, input.clone(), &selection)?,
            &types,
            Exchange::new(storage.clone()),
            resources(),
        );
        timer.time(|| batches.map(|batch| Ok(batch?.rows() as u64)).sum::<Result<u64>>())
    })?;
    let rows: u64 = manifests.iter().map(|manifest| manifest.rows).sum();
    let bytes: u64 = manifests.iter().map(|manifest| manifest.bytes).sum();
    let segments: u32 = manifests.iter().map(|manifest| manifest.location.segments).sum();
    ensure!(rows_read.iter().sum::<u64>() == rows, "rows were lost");
    let (gigabytes, each) = (bytes as f64 / 1e9, bytes as f64 / rows as f64);
    println!("{rows} rows, {gigabytes:.2} GB, {each:.1} bytes a row, {segments} segments");
    Ok(())
}

fn encoded(batch: &RecordBatch) -> Result<Batch> {
    let columns = batch.columns().iter().map(encoded_column).collect::<Result<_>>()?;
    Ok(Batch::new(batch.schema_ref(), columns, batch.num_rows()))
}

fn encoded_column(array: &ArrayRef) -> Result<Column> {
    if let Some(integers) = Integers::of(array) {
        return Ok(Column::narrow(array.data_type().clone(), integers.narrowest()));
    }
    let Some(strings) = array.as_string_view_opt() else { return Ok(array.clone().into()) };
    if let Some(serials) = Templated::of(strings) {
        return Ok(Column::Templated(serials));
    }
    if strings.iter().take(256).collect::<HashSet<_>>().len() > 64 {
        return Ok(array.clone().into());
    }
    let coded = cast(array, &DataType::Dictionary(DataType::UInt32.into(), DataType::Utf8.into()))?;
    let (codes, entries) = coded.as_dictionary::<UInt32Type>().clone().into_parts();
    let entries = Entries::new(cast(&entries, &DataType::Utf8View)?.into());
    Ok(Column::dictionary(entries, codes.values().clone(), codes.nulls().cloned()))
}

fn splits(options: &Options) -> Result<Vec<Split>> {
    let mut paths = options.folder.read_dir()?.map(|entry| Ok(entry?.path())).collect::<Result<Vec<_>>>()?;
    paths.sort();
    let mut splits = Vec::new();
    for path in paths.into_iter().take(options.files) {
        let metadata = metadata_with_views(&path)?;
        let row_groups: Vec<_> = (0..metadata.metadata().num_row_groups()).collect();
        splits.extend(
            row_groups.chunks(options.row_groups).map(|some| (path.clone(), metadata.clone(), some.to_vec())),
        );
    }
    ensure!(!splits.is_empty(), "there are no rows");
    Ok(splits)
}

fn metadata_with_views(path: &Path) -> Result<ArrowReaderMetadata> {
    let plain = ArrowReaderMetadata::load(&File::open(path)?, ArrowReaderOptions::new())?;
    let fields = plain.schema().fields().iter().map(|field| match field.data_type() {
        DataType::Utf8 => Field::clone(field).with_data_type(DataType::Utf8View),
        _ => Field::clone(field),
    });
    let options = ArrowReaderOptions::new().with_schema(Arc::new(Schema::new(fields.collect::<Vec<_>>())));
    Ok(ArrowReaderMetadata::try_new(plain.metadata().clone(), options)?)
}

/// Adds up the CPU time of some calls.
#[derive(Default)]
struct Timer(AtomicU64);

impl Timer {
    fn time<T>(&self, call: impl FnOnce() -> T) -> T {
        let start = cpu(ClockId::ThreadCPUTime);
        let value = call();
        self.0.fetch_add((cpu(ClockId::ThreadCPUTime) - start).as_nanos() as u64, Relaxed);
        value
    }

    fn seconds(&self) -> f64 {
        self.0.load(Relaxed) as f64 / 1e9
    }
}

fn cpu(clock: ClockId) -> Duration {
    clock_gettime(clock).try_into().unwrap_or_default()
}

/// Runs `count` tasks. Whatever CPU their own threads did not use went to the network and the store.
fn phase<T: Send>(
    name: &str,
    threads: usize,
    count: usize,
    task: impl Fn(usize, &Timer) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let (start, start_cpu) = (Instant::now(), cpu(ClockId::ProcessCPUTime));
    let (next, exchange, tasks) = (AtomicUsize::new(0), Timer::default(), Timer::default());
    let work = || {
        let numbers =
            std::iter::repeat_with(|| next.fetch_add(1, Relaxed)).take_while(|&number| number < count);
        tasks.time(|| numbers.map(|number| task(number, &exchange)).collect::<Vec<_>>())
    };
    let outputs = std::thread::scope(|scope| {
        let threads: Vec<_> = (0..threads).map(|_| scope.spawn(work)).collect();
        threads.into_iter().flat_map(|thread| thread.join().expect("a task panicked")).collect()
    });
    let moving = (cpu(ClockId::ProcessCPUTime) - start_cpu).as_secs_f64() - tasks.seconds();
    let (exchange, wall) = (exchange.seconds(), start.elapsed().as_secs_f64());
    println!(
        "{name:5}  exchange {exchange:6.2} CPU s   network and store {moving:6.2} CPU s   wall {wall:5.2} s"
    );
    outputs
}
