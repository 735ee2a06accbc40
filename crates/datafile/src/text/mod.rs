//! Reads and writes CSV and JSON lines, plain or compressed.
//!
//! Every value is read as text and then converted exactly, so one that does not fit its column is an error
//! and is never rounded or dropped. These files have no statistics and are not cached: a scan streams all of its split.

mod convert;
mod csv;
pub mod infer;
mod input;
mod json;
mod leaves;
pub mod records;
mod sample;
mod write;

use arrow::array::{Array, RecordBatch, StringViewArray};
use arrow::compute::{filter_record_batch, is_null, kernels::zip::zip};
pub use convert::Conversion;
use crossdock_expression::Evaluator;
use crossdock_plan::{Batches, FileSplit, Scan, TableColumn, TextFormat, batch_of, schema_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use input::Input;
pub use sample::Sample;
pub(crate) use write::write;

use crate::decode::{check_against_folder, defaults};

/// A batch ends once it has taken this much text.
const BATCH_BYTES: usize = 2 << 20;
/// How many files are opened before their turn. It matters when they are small.
const FILES_AHEAD: usize = 16;
const INFERENCE_HINT: &str =
    "Types are inferred from the first rows. To choose them, give columns => 'name type, ...'.";

/// Some rows of a file, with no array for a column that the file lacks.
struct Parsed {
    rows: usize,
    columns: Vec<Option<StringViewArray>>,
}

trait Parser: Send {
    fn next_rows(&mut self) -> Result<Option<Parsed>>;
}

pub(crate) struct Scanner {
    scan: Scan,
    format: TextFormat,
    filter: Option<Evaluator>,
    storage: Storage,
    resources: Resources,
    splits: std::vec::IntoIter<FileSplit>,
    opened: std::collections::VecDeque<(FileSplit, Input)>,
    current: Option<(FileSplit, Box<dyn Parser>)>,
}

impl Scanner {
    pub fn open(
        storage: Storage,
        scan: &Scan,
        format: &TextFormat,
        splits: Vec<FileSplit>,
        resources: Resources,
    ) -> Result<Batches> {
        let filter = scan.filter.as_ref().map(Evaluator::new).transpose()?;
        let mut scanner = Self {
            scan: scan.clone(),
            format: format.clone(),
            filter: filter.map(|filter| filter.with_resources(&resources)),
            storage,
            resources,
            splits: splits.into_iter(),
            opened: Default::default(),
            current: None,
        };
        Ok(Box::new(std::iter::from_fn(move || scanner.next_batch().transpose())))
    }

    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            self.resources.check()?;
            let Some((split, mut parser)) = self.current.take() else {
                self.current = self.next_file()?;
                if self.current.is_none() {
                    return Ok(None);
                }
                continue;
            };
            let in_file =
                |error: crossdock_protocol::Error| error.context(format_args!("cannot read {}", split.file));
            let Some(parsed) = parser.next_rows().map_err(in_file)? else { continue };
            let mut batch = self.typed(parsed, &split).map_err(in_file)?;
            self.current = Some((split, parser));
            self.resources.record_input(batch.num_rows() as u64, 0);
            if let Some(filter) = &self.filter {
                batch = filter_record_batch(&batch, &filter.select(&batch)?)?;
            }
            if batch.num_rows() > 0 {
                return Ok(Some(batch.project(&self.scan.output)?));
            }
        }
    }

    fn next_file(&mut self) -> Result<Option<(FileSplit, Box<dyn Parser>)>> {
        let room_bytes = self.resources.memory_bytes() as u64 / 16;
        while self.opened.len() < FILES_AHEAD
            && self.opened.iter().map(|(split, _)| split.range.end - split.range.start).sum::<u64>()
                < room_bytes
            && let Some(split) = self.splits.next()
        {
            let input = Input::open(&self.storage, &split, &self.format, &self.resources)?;
            self.opened.push_back((split, input));
        }
        let Some((split, input)) = self.opened.pop_front() else { return Ok(None) };
        let parser: Box<dyn Parser> = match &self.format.csv {
            Some(dialect) => {
                // A later part of a file still needs the names in its header.
                let needs_header = split.range.start > 0 && dialect.has_header;
                let header = needs_header
                    .then(|| Input::open_before(&self.storage, &split, &self.format, &self.resources));
                let parser = csv::Rows::open(input, header.transpose()?, &split, dialect, &self.scan.columns);
                Box::new(parser.map_err(|error| error.context(format_args!("cannot read {}", split.file)))?)
            }
            None => Box::new(json::Objects::open(
                input,
                &self.scan.columns,
                self.format.inferred_keys.as_deref(),
            )?),
        };
        Ok(Some((split, parser)))
    }

    fn typed(&self, parsed: Parsed, split: &FileSplit) -> Result<RecordBatch> {
        let typed = |(column, texts): (&TableColumn, Option<StringViewArray>)| {
            let column = split.in_file(column);
            let Some(texts) = texts else { return defaults(&column, parsed.rows) };
            let zone = self.format.time_zone.as_deref();
            let conversion =
                if column.scan.is_inferred { Conversion::Inferred } else { Conversion::Declared { zone } };
            let values = match self.format.csv {
                Some(_) => conversion.of_text(&texts, &column.input_type()),
                None => conversion.of_json(&texts, &column),
            };
            let mut values =
                values.and_then(|values| crate::write::as_stored(&values, &column)).map_err(|error| {
                    error.context(format_args!("column \"{}\"", column.name)).with_hint(INFERENCE_HINT)
                })?;
            // An object that lacks the key takes the value of its folder.
            if self.format.csv.is_none() && column.initial_default.is_some() && texts.null_count() > 0 {
                values = zip(&is_null(&texts)?, &defaults(&column, parsed.rows)?, &values)?;
            }
            check_against_folder(&values, &column)?;
            Ok(values)
        };
        let arrays = self.scan.columns.iter().zip(parsed.columns).map(typed).collect::<Result<_>>()?;
        batch_of(
            &schema_of(self.scan.columns.iter().map(|column| column.data_type.clone())),
            arrays,
            parsed.rows,
        )
    }
}
