//! The records of CSV or the objects of JSON in a file, or in a part of one.

use std::io::BufReader;

use crossdock_plan::TextFormat;
use crossdock_protocol::Result;

use super::Fault;
use super::faults::Position;
use super::infer::Inference;
use super::input::{BUFFER_BYTES, Text};
use super::json::ObjectReader;
use super::layout::Layout;
use super::records::{Record, RecordReader};

pub struct Rows {
    pub(super) source: Source,
    /// Where the rows begin in their file.
    pub start: Position,
}

pub(super) enum Source {
    Csv { reader: RecordReader<BufReader<Text>>, record: Record, layout: Layout },
    Json(ObjectReader<BufReader<Text>>),
}

impl Rows {
    /// Reads whatever comes before a file's first row.
    pub fn open(mut text: Text, format: &TextFormat) -> Result<Self> {
        let layout = format.csv.as_ref().map(|dialect| Layout::read(&mut text, dialect)).transpose()?;
        let start = layout.as_ref().map_or(Position::START, |layout| layout.first_row);
        Ok(Self::resume(text, layout, start))
    }

    /// Reads `text` that begins with a row. JSON has no `layout`.
    pub fn resume(text: Text, layout: Option<Layout>, start: Position) -> Self {
        let text = BufReader::with_capacity(BUFFER_BYTES, text);
        let source = match layout {
            Some(layout) => Source::Csv {
                reader: RecordReader::new(text, layout.syntax),
                record: Record::default(),
                layout,
            },
            None => Source::Json(ObjectReader::new(text)),
        };
        Self { source, start }
    }

    /// Goes to the next row. Returns false at the end.
    pub(super) fn advance(&mut self) -> Result<bool, Fault> {
        match &mut self.source {
            Source::Csv { reader, record, layout } => reader.read_row(record, layout.has_blank_rows()),
            Source::Json(objects) => loop {
                match objects.advance()? {
                    Some(has_object) => return Ok(has_object),
                    // Empty lines are not kept, however many there are.
                    None => {
                        let text = objects.input.get_mut();
                        text.pending_bytes = text.pending_bytes.saturating_sub(BUFFER_BYTES);
                    }
                }
            },
        }
    }

    /// Where the current row begins in its file.
    pub(super) fn position(&self) -> Position {
        self.start.plus(match &self.source {
            Source::Csv { record, .. } => record.position,
            Source::Json(objects) => objects.position,
        })
    }

    pub(super) fn text(&mut self) -> &mut Text {
        match &mut self.source {
            Source::Csv { reader, .. } => reader.input.get_mut(),
            Source::Json(objects) => objects.input.get_mut(),
        }
    }

    /// Reads all the rows, for what they show of their columns.
    pub fn infer(self) -> Result<Inference> {
        self.survey(true).map(|survey| survey.inference)
    }

    /// Unless the text `is_whole`, it may end in the middle of a row.
    pub(super) fn survey(mut self, is_whole: bool) -> Result<Survey> {
        let layout = match &self.source {
            Source::Csv { layout, .. } => Some(layout.clone()),
            Source::Json(_) => None,
        };
        let inference = layout.as_ref().map(Inference::of_fields).unwrap_or_default();
        let mut survey = Survey { inference, layout, rows: 0, is_splittable: true };
        loop {
            match self.advance() {
                Ok(true) => survey.rows += 1,
                Ok(false) => return Ok(survey),
                Err(Fault::OpenQuote | Fault::OpenBracket) if !is_whole => {
                    return Ok(Survey { is_splittable: false, ..survey });
                }
                Err(fault) => return Err(fault.at(self.position())),
            }
            match &self.source {
                Source::Csv { record, layout, .. } => {
                    survey.is_splittable &= !record.has_line_break;
                    let values =
                        (0..record.field_count()).map(|place| layout.value(record, place, true, true));
                    survey.inference.see_fields(values);
                }
                Source::Json(objects) => {
                    survey.is_splittable &= objects.is_splittable;
                    survey.inference.see_json(&objects.object, 0);
                }
            }
        }
    }
}

pub struct Survey {
    pub inference: Inference,
    /// JSON has none.
    pub layout: Option<Layout>,
    pub rows: u64,
    /// Whether a reader could have begun after any line break.
    pub is_splittable: bool,
}
