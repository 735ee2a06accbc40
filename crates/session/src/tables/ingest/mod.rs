//! Rows that a client sends: `INSERT ... VALUES`, `COPY ... FROM STDIN` and Flight's ingestion.
//!
//! They are on the coordinator already, so it writes their files itself. They are gathered first,
//! across the statements of a transaction too, so that a thousand inserts of one row make one file.

mod statements;

use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat_batches;
use arrow::datatypes::{DataType, Field};
use crossdock_catalog::{Append, Table};
use crossdock_coordinator::{Allowance, Charge, QueryHandle};
use crossdock_datafile::{WrittenFile, check_writable};
use crossdock_expression::{
    Evaluator, canonical_type, cast, cast_bytes, cast_exactly, cast_with_all_digits, refuse_finer_times,
    refuse_invalid_values, type_with_uuids,
};
use crossdock_operators::detach_column;
use crossdock_plan::{
    Extension, TableColumn, WriteTarget, batch_of, has_instants, has_part, map_parts, matching_members,
    schema_of, type_name,
};
use crossdock_protocol::{AttemptId, Error, ErrorKind, Result, TaskId};
use crossdock_resources::{AbortOnDropHandle, Resources, Scratch, spawn};
use crossdock_storage::Storage;
use tokio::sync::Semaphore;

use super::columns::written_files;
use super::layout::sorted_batches;
use super::slices::Slices;
use crate::activity::canceller::Deadline;
use crate::{Entry, blocking, in_zone};

/// How much is gathered for one file, if the user's allowance has room.
const FILE_ROWS_BYTES: usize = 96 << 20;
/// Batches of a few rows are mostly overhead, so they are joined whenever this many have come.
const MAX_SMALL_BATCHES: usize = 256;
/// What converting several rows at once may take beyond their own size.
const MAX_GROWTH_BYTES: usize = 16 << 20;
const ENCODER_MEMORY_BYTES: usize = 128 << 20;
const WRITE_ATTEMPTS: u32 = 3;
/// Encoders' memory is no user's, so it has a bound of its own, in MiB.
static ENCODERS: Semaphore = Semaphore::const_new(4 * (ENCODER_MEMORY_BYTES >> 20));

/// The rows for one table.
pub(crate) struct Ingestion {
    pub table: Arc<Table>,
    append: Append,
    target: WriteTarget,
    storage: Storage,
    /// Names the next files.
    task: TaskId,
    gathered: Vec<RecordBatch>,
    /// How many of `gathered` have been joined already.
    joined: usize,
    /// For `gathered`.
    charge: Charge,
    /// One lot of rows is written while the next is gathered.
    writing: Option<AbortOnDropHandle<Result<Lot>>>,
    has_failed_attempt: bool,
}

struct Lot {
    files: Vec<WrittenFile>,
    attempts: u32,
}

/// Aborting a task does not reach its blocking thread, which would go on uploading into an abandoned folder.
struct StopOnDrop(Resources);

impl Drop for StopOnDrop {
    fn drop(&mut self) {
        self.0.stop(ErrorKind::Cancelled.with("the write was given up"));
    }
}

/// A stream of rows into a table. [`Session::finish_load`] keeps them, and dropping it does not.
pub struct Load {
    conversion: Arc<Conversion>,
    ingestion: Ingestion,
    handle: QueryHandle,
    rows: u64,
    _deadline: Deadline,
    /// Last, so that it records how the query ended.
    pub(crate) entry: Option<Entry>,
}

struct Conversion {
    columns: Vec<LoadColumn>,
    /// Makes each of the table's columns from those that are sent.
    evaluators: Vec<Evaluator>,
    allowance: Allowance,
}

impl Conversion {
    /// Gives an array for each of the table's columns. After `OutOfMemory`, try fewer rows.
    fn apply(&self, batch: &RecordBatch) -> Result<Vec<ArrayRef>> {
        if batch.num_columns() != self.columns.len() {
            return Err(ErrorKind::Protocol.with("a batch has the wrong number of columns"));
        }
        let sent = || batch.columns().iter().zip(&self.columns);
        let growth_bytes = sent().map(|(array, column)| column.growth_bytes(array)).sum();
        if growth_bytes > MAX_GROWTH_BYTES && batch.num_rows() > 1 {
            return Err(ErrorKind::OutOfMemory.with("out of memory: too many rows are converted at once"));
        }
        let _charge = self.allowance.charge(growth_bytes)?;
        let arrays = sent().map(|(array, column)| {
            column
                .convert_exactly(array)
                .map_err(|error| error.context(format_args!("column \"{}\"", column.name)))
        });
        let schema = schema_of(self.columns.iter().map(|column| in_zone(&column.data_type, None)));
        let sent = batch_of(&schema, arrays.collect::<Result<_>>()?, batch.num_rows())?;
        self.evaluators.iter().map(|evaluator| evaluator.evaluate(&sent)).collect()
    }
}

/// A column that a client sends.
#[derive(Clone)]
pub struct LoadColumn {
    pub name: String,
    /// In the session's time zone.
    pub data_type: DataType,
    /// The same with today's date, if it has a `timetz`.
    read_as: DataType,
    may_round: bool,
    /// Whether the column was declared with fewer than six digits of a second.
    rounds_seconds: bool,
    /// The session's.
    zone: Option<String>,
}

impl LoadColumn {
    /// Converts values as PostgreSQL's `COPY` does.
    pub fn assign(&self, values: &ArrayRef) -> Result<ArrayRef> {
        let read = match self.may_round {
            true => cast(values, &self.read_as)?,
            false => cast_exactly(values, &self.read_as, false)?,
        };
        if self.read_as == self.data_type { Ok(read) } else { cast(&read, &self.data_type) }
    }

    /// Of the conversions that are allowed here, only that of text to `jsonb` can far outgrow its input.
    fn growth_bytes(&self, sent: &ArrayRef) -> usize {
        if !has_part(&self.data_type, &|part| Extension::of(part) == Some(Extension::Jsonb)) {
            return 0;
        }
        cast(sent, &canonical_type(sent.data_type())).map_or(0, |sent| cast_bytes(&sent, &self.data_type))
    }

    /// Converts Arrow data to the stored type. As in an `INSERT`, the local time of an instant is that of the session's zone.
    fn convert_exactly(&self, sent: &ArrayRef) -> Result<ArrayRef> {
        refuse_invalid_values(sent)?;
        if !self.rounds_seconds {
            refuse_finer_times(sent)?;
        }
        let mut sent = sent.clone();
        let canonical = canonical_type(sent.data_type());
        if has_instants(&canonical) {
            sent = cast(&sent, &in_zone(&canonical, self.zone.as_deref()))?;
        }
        cast(&cast_with_all_digits(&sent, &self.read_as, self.may_round)?, &in_zone(&self.data_type, None))
    }
}

/// What to do about a table that is already there.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum IfExists {
    Fail,
    Append,
    Replace,
}

impl Load {
    /// The columns that each batch must have.
    pub fn columns(&self) -> &[LoadColumn] {
        &self.conversion.columns
    }

    /// Columns of other types than [`Self::columns`] are converted, and a value that would not be whole is an error.
    pub async fn push(&mut self, batch: &RecordBatch) -> Result<()> {
        let Self { conversion, ingestion, handle, rows, .. } = self;
        let push = async {
            let mut slices = Slices::new(batch, ingestion.table.columns());
            while let Some(slice) = slices.next().transpose()? {
                let (count, conversion) = (slice.num_rows(), conversion.clone());
                match blocking(move || Ok(conversion.apply(&slice))).await? {
                    Err(error) if error.kind == ErrorKind::OutOfMemory && count > 1 => slices.halve(count),
                    arrays => ingestion.push(arrays?).await?,
                }
            }
            Ok(())
        };
        handle.attend(push).await?;
        *rows += batch.num_rows() as u64;
        Ok(())
    }

    /// Records why the load ends, and returns the error to report.
    pub async fn fail(self, error: Error) -> Error {
        self.handle.attend(async { Err::<(), _>(error.clone()) }).await.err().unwrap_or(error)
    }

    /// Resolves if the load is cancelled or runs out of time.
    pub async fn cancelled(&self) -> Error {
        self.handle.control().failed().await
    }
}

impl Ingestion {
    /// For a statement that ends before its rows are written. A row that the writer would refuse must fail that
    /// statement, and not a later one.
    pub fn check(&self, arrays: Vec<ArrayRef>) -> Result<()> {
        check_writable(&self.input_batch(arrays.clone())?, &self.target)?;
        self.check_not_null(&arrays)
    }

    fn input_batch(&self, arrays: Vec<ArrayRef>) -> Result<RecordBatch> {
        let rows = arrays.first().map_or(0, |array| array.len());
        batch_of(&schema_of(self.target.columns.iter().map(TableColumn::input_type)), arrays, rows)
    }

    fn check_not_null(&self, arrays: &[ArrayRef]) -> Result<()> {
        for (array, column) in arrays.iter().zip(self.table.columns()) {
            if array.logical_null_count() > 0 && self.table.is_not_null(column) {
                let message =
                    format!("null value in column \"{}\" violates its NOT NULL constraint", column.name);
                return Err(ErrorKind::NotNull.with(message));
            }
        }
        Ok(())
    }

    /// Takes one array for each of the table's columns.
    pub async fn push(&mut self, arrays: Vec<ArrayRef>) -> Result<()> {
        self.check_not_null(&arrays)?;
        // A slice would keep all of its batch alive, and be charged for it.
        let batch = self.input_batch(arrays.iter().map(detach_column).collect::<Result<_>>()?)?;
        let bytes = batch.get_array_memory_size();
        if self.charge.bytes() + bytes > FILE_ROWS_BYTES || !self.try_to_hold(bytes) {
            self.start_writing().await?;
            if !self.try_to_hold(bytes) {
                self.await_writing().await?;
                self.charge.resize(bytes)?;
            }
        }
        self.gathered.push(batch);
        if self.gathered.len() - self.joined >= MAX_SMALL_BATCHES {
            let recent = self.gathered.split_off(self.joined);
            self.gathered.push(concat_batches(recent[0].schema_ref(), &recent)?);
            self.joined = self.gathered.len();
            self.charge.resize(self.gathered.iter().map(RecordBatch::get_array_memory_size).sum())?;
        }
        Ok(())
    }

    fn try_to_hold(&mut self, more_bytes: usize) -> bool {
        self.charge.resize(self.charge.bytes() + more_bytes).is_ok()
    }

    async fn start_writing(&mut self) -> Result<()> {
        self.await_writing().await?;
        if self.gathered.is_empty() {
            return Ok(());
        }
        let batches = std::mem::take(&mut self.gathered);
        let charge = self.charge.take();
        self.joined = 0;
        self.task.number += 1;
        let mut attempt = AttemptId { task: self.task, number: 0 };
        let (target, storage) = (self.target.clone(), self.storage.clone());
        let order = self.table.sort_order().to_vec();
        self.writing = Some(spawn(async move {
            let turn = ENCODERS.acquire_many(encoder_mib(&target, charge.bytes())).await;
            let no_scratch = Scratch::new(std::env::temp_dir(), 0);
            let resources =
                Resources::new(ENCODER_MEMORY_BYTES, no_scratch, tokio::runtime::Handle::current());
            let _stop = StopOnDrop(resources.clone());
            let write = blocking(move || {
                let _held_until_written = (turn, charge);
                loop {
                    let rows = sorted_batches(batches.clone(), &order)?;
                    let results = crossdock_datafile::write(
                        rows,
                        &target,
                        attempt,
                        storage.clone(),
                        resources.clone(),
                    )?;
                    attempt.number += 1;
                    match results.map(|result| written_files(&result?)).collect::<Result<Vec<_>>>() {
                        // A store that loses power forgets its unfinished uploads.
                        Err(error) if error.kind == ErrorKind::Corrupt && attempt.number < WRITE_ATTEMPTS => {
                        }
                        outcome => return Ok(Lot { files: outcome?.concat(), attempts: attempt.number }),
                    }
                }
            });
            write.await
        }));
        Ok(())
    }

    async fn await_writing(&mut self) -> Result<()> {
        let Some(writing) = self.writing.take() else { return Ok(()) };
        let lot = writing.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))??;
        self.has_failed_attempt |= lot.attempts > 1;
        self.append.add_written_files(lot.files).await
    }

    async fn finish(mut self) -> Result<Append> {
        self.start_writing().await?;
        self.await_writing().await?;
        if !self.has_failed_attempt {
            self.append.note_no_waste();
        }
        Ok(self.append)
    }
}

/// An upper bound of what encoding `rows_bytes` takes. A small lot mostly waits for the store, so many may run at once.
fn encoder_mib(target: &WriteTarget, rows_bytes: usize) -> u32 {
    /// This covers a compressor's context and a Bloom filter.
    const LEAF_BYTES: usize = 3 << 19;
    fn leaves(columns: &[TableColumn]) -> usize {
        columns.iter().map(|column| leaves(&column.children).max(1)).sum()
    }
    ENCODER_MEMORY_BYTES.min(leaves(&target.columns) * LEAF_BYTES + 8 * rows_bytes).div_ceil(1 << 20) as u32
}

/// As in an `INSERT`, numbers may become other numbers, and dates timestamps, at any depth.
fn is_assignable(sent: &DataType, wanted: &DataType) -> bool {
    use DataType::{BinaryView, Date32, List, Null, Struct, Timestamp, Utf8View};
    match (&canonical_type(sent), wanted) {
        (sent, _) if sent == wanted => true,
        (Null, _) | (Date32 | Timestamp(..), Date32 | Timestamp(..)) => true,
        (sent, _) if let Some(extension) = Extension::of(wanted) => match extension {
            Extension::Uuid => matches!(sent, Utf8View | BinaryView),
            Extension::Char(_) | Extension::Varchar | Extension::TimeTz => *sent == Utf8View,
            Extension::Numeric(_) => sent.is_numeric(),
            Extension::Json | Extension::Jsonb => *sent == Utf8View || sent.is_nested(),
        },
        (List(sent), List(wanted)) => is_assignable(sent.data_type(), wanted.data_type()),
        (Struct(given), Struct(members)) => matching_members(sent, wanted).is_some_and(|places| {
            let mut pairs = places.into_iter().zip(members);
            pairs.all(|(place, member)| is_assignable(given[place].data_type(), member.data_type()))
        }),
        _ if let (Some(sent), Some(wanted)) = (map_parts(sent), map_parts(wanted)) => {
            sent.into_iter().zip(wanted).all(|(sent, wanted)| is_assignable(sent, wanted))
        }
        (sent, _) => sent.is_numeric() && wanted.is_numeric(),
    }
}

fn check_assignable(sent: &Field, column: &LoadColumn) -> Result<()> {
    let wanted = &column.data_type;
    if is_assignable(sent.data_type(), wanted) {
        return Ok(());
    }
    let message = format!(
        "column \"{}\" is of type {} but the data is of type {}",
        column.name,
        type_name(wanted),
        type_name(&type_with_uuids(sent))
    );
    Err(ErrorKind::TypeMismatch.with(message))
}
