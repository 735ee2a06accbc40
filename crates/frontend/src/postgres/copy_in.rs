//! Receives the rows of `COPY ... FROM STDIN`.
//!
//! A client's messages end anywhere. Their bytes are cut again at the ends of rows, into runs that are
//! parsed side by side off the I/O threads and then handed to the load in order. Only a few are ever
//! ahead, so a slow store slows the client.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use arrow::array::RecordBatch;
use bytes::{Buf, Bytes, BytesMut};
use crossdock_coordinator::{Allowance, Charge};
use crossdock_plan::{batch_of, schema_of};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::{AbortOnDropHandle, blocking, spawn};
use crossdock_session::{BadRow, CopyFormat, Load, LoadColumn, PostgresType};
use datafusion_common::ScalarValue;
use pgwire::messages::PgWireFrontendMessage as Request;
use pgwire::messages::copy::CopyInResponse;

use super::cancel::Cancels;
use super::connection::Connection;
use super::parameters;
use super::results::{BINARY_COPY_HEADER, Format};
use super::wire::{Input, Output};

const RUN_BYTES: usize = 512 << 10;
const RUNS_AHEAD: usize = 8;
const MAX_ROW_BYTES: usize = 64 << 20;
/// A run is held as bytes, as texts and as values.
const COPIES_OF_A_RUN: usize = 8;

type Parsing = AbortOnDropHandle<Result<Result<RecordBatch, BadRow>>>;

pub struct CopyIn {
    load: Load,
    format: Arc<CopyFormat>,
    columns: Arc<[LoadColumn]>,
    allowance: Allowance,
    /// Bytes that are not yet part of a run.
    received: BytesMut,
    received_charge: Charge,
    /// How many are gathered before they are cut. It grows while one row is longer.
    wanted_bytes: usize,
    awaits_header: bool,
    /// Whether the data has marked its own end.
    has_ended: bool,
    /// How the first line ends. A line that ends otherwise has a line break in its data, which would be lost.
    line_ending: Option<Vec<u8>>,
    parsing: VecDeque<(Parsing, Charge)>,
    /// Those before the first run in `parsing`, with the header.
    lines: usize,
}

impl Connection {
    /// The outer error ends the connection; the inner one only the statement.
    pub async fn receive_rows(
        &mut self,
        mut copy: CopyIn,
        input: &mut Input,
        cancels: &mut Cancels<'_>,
    ) -> Result<Result<Load>> {
        cancels.ignored_during(self.output.flush()).await?;
        let received = tokio::select! {
            received = copy.receive(input) => received?,
            () = cancels.next() => Err(ErrorKind::Cancelled.with("canceling statement due to user request")),
        };
        Ok(match received {
            Ok(()) => Ok(copy.load),
            Err(error) => Err(copy.load.fail(error).await),
        })
    }
}

impl CopyIn {
    pub fn begin(load: Load, format: CopyFormat, allowance: Allowance, output: &mut Output) -> Result<Self> {
        let (code, awaits_header) = match &format {
            CopyFormat::Lines(format) => (Format::Text, format.has_header()),
            CopyFormat::Binary => (Format::Binary, true),
        };
        let count = load.columns().len();
        output.send(CopyInResponse::new(code as i8, count as i16, vec![code as i16; count]))?;
        Ok(Self {
            columns: load.columns().into(),
            load,
            format: Arc::new(format),
            received: BytesMut::new(),
            received_charge: allowance.nothing(),
            allowance,
            wanted_bytes: RUN_BYTES,
            awaits_header,
            has_ended: false,
            line_ending: None,
            parsing: VecDeque::new(),
            lines: 0,
        })
    }

    async fn receive(&mut self, input: &mut Input) -> Result<Result<()>> {
        loop {
            let request = tokio::select! {
                biased;
                request = input.next() => request?,
                error = self.load.cancelled() => return Ok(Err(error)),
            };
            let outcome = match request {
                Request::CopyData(data) => self.take(&data.data).await,
                Request::CopyDone(_) => return Ok(self.finish().await),
                Request::CopyFail(failure) => {
                    Err(ErrorKind::Cancelled.with(format!("COPY from stdin failed: {}", failure.message)))
                }
                // Drivers send these after every statement, not knowing that it is a `COPY`.
                Request::Flush(_) | Request::Sync(_) => Ok(()),
                _ => Err(ErrorKind::Protocol.with("that message is out of place during COPY")),
            };
            if outcome.is_err() {
                return Ok(outcome);
            }
        }
    }

    async fn take(&mut self, bytes: &[u8]) -> Result<()> {
        if self.has_ended {
            return self.check_rest(bytes);
        }
        self.received.extend_from_slice(bytes);
        while self.received.len() >= self.wanted_bytes {
            self.received_charge.resize(2 * self.received.len())?;
            let run = self.cut_run(false)?;
            self.wanted_bytes =
                if run.is_empty() { RUN_BYTES.max(2 * self.received.len()) } else { RUN_BYTES };
            if self.wanted_bytes > 2 * MAX_ROW_BYTES {
                return Err(
                    ErrorKind::TooComplex.with(format!("a row may have at most {} MiB", MAX_ROW_BYTES >> 20))
                );
            }
            self.parse(run).await?;
        }
        Ok(())
    }

    async fn finish(&mut self) -> Result<()> {
        while let run = self.cut_run(true)?
            && !run.is_empty()
        {
            self.parse(run).await?;
        }
        // A row that is cut short is parsed too, for the error that says what it lacks.
        let rest = self.received.split().freeze();
        self.parse(rest).await?;
        while !self.parsing.is_empty() {
            self.load_oldest().await?;
        }
        Ok(())
    }

    /// Takes about a run's worth of whole rows from what has been received. There may be none yet, unless this is
    /// the `last` of the data.
    fn cut_run(&mut self, last: bool) -> Result<Bytes> {
        if self.awaits_header {
            let Some(length) = self.header_length(last)? else { return Ok(Bytes::new()) };
            self.received.advance(length);
            self.awaits_header = false;
            self.lines += usize::from(matches!(*self.format, CopyFormat::Lines(_)));
        }
        let mut end = 0;
        while end < RUN_BYTES
            && let Some((length, is_end_marker)) = self.row_at(end, last)?
        {
            if is_end_marker {
                self.check_rest(&self.received[end + length..])?;
                self.has_ended = true;
                self.received.truncate(end);
                break;
            }
            end += length;
        }
        Ok(self.received.split_to(end).freeze())
    }

    /// The length of the row at `start` if all of it has come, and whether it marks the end of the data.
    fn row_at(&mut self, start: usize, last: bool) -> Result<Option<(usize, bool)>> {
        let rest = &self.received[start..];
        let CopyFormat::Lines(format) = &*self.format else {
            return Ok(
                binary_row_length(rest).map(|length| (length, rest.starts_with(&(-1i16).to_be_bytes())))
            );
        };
        let Some(line) = format.first_line(rest, last) else { return Ok(None) };
        // No other code looks inside the header, which would have swallowed every row.
        if line.has_open_quote && self.awaits_header {
            return Err(ErrorKind::BadFile.with("COPY, line 1: unterminated CSV quoted field"));
        }
        if !line.ending.is_empty()
            && let expected = self.line_ending.get_or_insert_with(|| line.ending.to_vec()).as_slice()
            && expected != line.ending
        {
            let is_return = expected == b"\n" || line.ending == b"\r";
            let found = if is_return { "carriage return" } else { "newline" };
            let text = String::from_utf8_lossy(line.text);
            let error = ErrorKind::BadFile
                .with(format!("COPY: literal {found} found in data, after \"{text:.100}\""));
            return Err(error.with_hint("Escape it with a backslash, or in CSV put its field in quotes."));
        }
        Ok(Some((line.length(), line.is_end_marker(format))))
    }

    /// PostgreSQL's text format ignores what follows the end marker. In CSV, that marker may have been meant as a row.
    fn check_rest(&self, rest: &[u8]) -> Result<()> {
        let is_ignored = match &*self.format {
            CopyFormat::Lines(format) => !format.is_csv() || rest.trim_ascii().is_empty(),
            CopyFormat::Binary => rest.is_empty(),
        };
        if is_ignored { Ok(()) } else { Err(ErrorKind::BadFile.with("received copy data after EOF marker")) }
    }

    fn header_length(&mut self, last: bool) -> Result<Option<usize>> {
        if matches!(*self.format, CopyFormat::Lines(_)) {
            return Ok(self.row_at(0, last)?.map(|(length, _)| length));
        }
        // The signature and the flags are followed by the length of an extension, which is skipped.
        let (expected, _) = BINARY_COPY_HEADER.split_at(BINARY_COPY_HEADER.len() - 4);
        let extension = self.received.strip_prefix(expected).and_then(|mut rest| rest.try_get_u32().ok());
        let length = extension.map(|extension| BINARY_COPY_HEADER.len() + extension as usize);
        let length = length.filter(|&length| length <= self.received.len());
        length.map(Some).ok_or_else(|| ErrorKind::BadFile.with("COPY file signature not recognized"))
    }

    async fn parse(&mut self, run: Bytes) -> Result<()> {
        if run.is_empty() {
            return Ok(());
        }
        let format = if matches!(*self.format, CopyFormat::Binary) { Format::Binary } else { Format::Text };
        // Any of the run may belong to the column whose values grow the most.
        let types: HashSet<_> = self.columns.iter().map(|column| &column.data_type).collect();
        let growth = types.into_iter().map(|of| parameters::decoding_bytes(&run, of, format)).max();
        let needed_bytes = (COPIES_OF_A_RUN * run.len()).max(run.len() + growth.unwrap_or(0));
        let charge = loop {
            match self.allowance.charge(needed_bytes) {
                Ok(charge) if self.parsing.len() < RUNS_AHEAD => break charge,
                Err(refusal) if self.parsing.is_empty() => return Err(refusal),
                _ => {}
            }
            self.load_oldest().await?;
        };
        let (format, columns) = (self.format.clone(), self.columns.clone());
        let parsing = blocking(move || match &*format {
            CopyFormat::Lines(format) => Ok(format.read_rows(&run, &columns)),
            CopyFormat::Binary => Ok(read_binary_rows(&run, &columns)),
        });
        self.parsing.push_back((spawn(parsing), charge));
        Ok(())
    }

    async fn load_oldest(&mut self) -> Result<()> {
        let Some((parsing, charge)) = self.parsing.pop_front() else { return Ok(()) };
        let parsed = parsing.await.map_err(|error| ErrorKind::Internal.with(error.to_string()))??;
        let batch = parsed.map_err(|BadRow { row, error }| {
            error.context(format_args!("COPY, line {}", self.lines + row + 1))
        })?;
        drop(charge);
        self.lines += batch.num_rows();
        self.load.push(&batch).await
    }
}

/// `None` if the row has not all come.
fn binary_row_length(bytes: &[u8]) -> Option<usize> {
    let mut rest = bytes;
    for _ in 0..rest.try_get_i16().ok()? {
        binary_value(&mut rest)?;
    }
    Some(bytes.len() - rest.len())
}

/// The inner `None` is a null.
fn binary_value<'a>(bytes: &mut &'a [u8]) -> Option<Option<&'a [u8]>> {
    match usize::try_from(bytes.try_get_i32().ok()?) {
        Ok(length) => bytes.split_off(..length).map(Some),
        Err(_) => Some(None),
    }
}

fn read_binary_rows(mut bytes: &[u8], columns: &[LoadColumn]) -> Result<RecordBatch, BadRow> {
    let mut values = vec![Vec::new(); columns.len()];
    let mut row = 0;
    while !bytes.is_empty() {
        read_binary_row(&mut bytes, columns, &mut values).map_err(|error| BadRow { row, error })?;
        row += 1;
    }
    let arrays = values
        .into_iter()
        .zip(columns)
        .map(|(values, column)| column.assign(&ScalarValue::iter_to_array(values)?));
    let schema = schema_of(columns.iter().map(|column| column.data_type.clone()));
    let batch = arrays.collect::<Result<_>>().and_then(|arrays| batch_of(&schema, arrays, row));
    batch.map_err(|error| BadRow { row: 0, error })
}

fn read_binary_row(bytes: &mut &[u8], columns: &[LoadColumn], values: &mut [Vec<ScalarValue>]) -> Result<()> {
    let cut_short = || ErrorKind::BadFile.with("unexpected EOF in COPY data");
    let count = bytes.try_get_i16().map_err(|_| cut_short())?;
    if usize::try_from(count) != Ok(columns.len()) {
        return Err(
            ErrorKind::BadFile.with(format!("row field count is {count}, expected {}", columns.len()))
        );
    }
    for (column, values) in columns.iter().zip(values) {
        let value = binary_value(bytes).ok_or_else(cut_short)?;
        let value = decode(value, column)
            .map_err(|error: Error| error.context(format_args!("column \"{}\"", column.name)))?;
        values.push(value);
    }
    Ok(())
}

/// All the values of a column come out with one type, which can be cast to the column's.
fn decode(bytes: Option<&[u8]>, column: &LoadColumn) -> Result<ScalarValue> {
    use arrow::datatypes::DataType::{Decimal128, Int16, Int32, List, Struct};
    let oid = match (&column.data_type, bytes) {
        // A `smallint` column is stored as `integer`, which a client that created it may not know.
        (Int32, Some(&[high, low])) => {
            return Ok(ScalarValue::Int32(Some(i16::from_be_bytes([high, low]).into())));
        }
        // So is an array of them, whose third word is the type of its elements.
        (List(element), Some(array))
            if *element.data_type() == Int32
                && array.get(8..12) == Some(&PostgresType::of(&Int16).oid().to_be_bytes()) =>
        {
            PostgresType { is_array: true, ..PostgresType::of(&Int16) }.oid()
        }
        (Decimal128(..) | List(_) | Struct(_), None) => {
            return Ok(ScalarValue::try_new_null(&column.data_type)?);
        }
        (data_type, _) => PostgresType::of(data_type).oid(),
    };
    match parameters::decode(bytes, oid, Format::Binary, None)? {
        // A decimal has a scale of its own, and a uuid is read as its text.
        value @ (ScalarValue::Decimal128(..)
        | ScalarValue::Struct(_)
        | ScalarValue::List(_)
        | ScalarValue::Utf8View(_))
            if value.data_type() != column.data_type =>
        {
            Ok(ScalarValue::try_from_array(&column.assign(&value.to_array()?)?, 0)?)
        }
        value => Ok(value),
    }
}
