//! Prints rows as they arrive, so a result of any size passes through in bounded memory.

use std::collections::HashSet;
use std::io::{BufWriter, Result, Write};
use std::iter::once;

use clap::ValueEnum;
use console::{Alignment, Term, measure_text_width, pad_str};
use tokio_postgres::types::Type;

use super::pager::Pager;
use crate::client::{Column, Row};

/// A table's columns are as wide as these first rows need.
const MEASURED_ROWS: usize = 1000;

#[derive(Clone, Copy, ValueEnum)]
pub enum Format {
    /// Aligned columns, or a line for each value if they would not fit the terminal
    Table,
    /// With a header. A null is an empty field, and an empty string is quoted
    Csv,
    /// One object on each line
    Json,
}

pub(super) struct Printer {
    format: Format,
    columns: Vec<Column>,
    output: BufWriter<Box<dyn Write>>,
    /// Whether someone is at the terminal to turn pages.
    may_page: bool,
    /// Rows that wait for the header to be printed.
    held: Option<Vec<Row>>,
    widths: Vec<usize>,
    /// For a table that is too wide, the width of its longest name. Each value then gets a line.
    name_width: Option<usize>,
}

impl Printer {
    pub(super) fn new(format: Format, may_page: bool) -> Self {
        let output = BufWriter::new(Box::new(std::io::stdout()) as Box<dyn Write>);
        Self {
            format,
            columns: Vec::new(),
            output,
            may_page,
            held: Some(Vec::new()),
            widths: Vec::new(),
            name_width: None,
        }
    }

    /// In JSON, a name that is repeated gets a number, or a parser would keep only one of its values.
    pub(super) fn set_columns(&mut self, mut columns: Vec<Column>) {
        if matches!(self.format, Format::Json) {
            let given: HashSet<_> = columns.iter().map(|column| column.name.clone()).collect();
            let mut used = HashSet::new();
            for column in &mut columns {
                let numbered = (2..).map(|number| format!("{}_{number}", column.name));
                let mut names =
                    once(column.name.clone()).chain(numbered.filter(|name| !given.contains(name)));
                column.name = names.find(|name| !used.contains(name)).unwrap_or_default();
                used.insert(column.name.clone());
            }
        }
        self.columns = columns;
    }

    /// For what `COPY` has formatted already.
    pub(super) fn bytes(&mut self, bytes: &[u8]) -> Result<()> {
        self.output.write_all(bytes)
    }

    pub(super) fn row(&mut self, row: Row) -> Result<()> {
        let Some(held) = &mut self.held else { return self.print(&row) };
        held.push(row);
        if held.len() == MEASURED_ROWS { self.release() } else { Ok(()) }
    }

    pub(super) fn finish(mut self) -> Result<()> {
        self.release()?;
        self.output.flush()
    }

    fn release(&mut self) -> Result<()> {
        let Some(rows) = self.held.take().filter(|_| !self.columns.is_empty()) else { return Ok(()) };
        let names = || self.columns.iter().map(|column| column.name.as_str());
        self.widths = names().map(measure_text_width).collect();
        for row in &rows {
            for (width, value) in self.widths.iter_mut().zip(row.values()) {
                *width = measure_text_width(&table_cell(value)).max(*width);
            }
        }
        let is_vertical = matches!(self.format, Format::Table) && !rows.is_empty() && self.is_too_wide();
        let lines = if is_vertical { rows.len() * (self.columns.len() + 1) } else { rows.len() + 2 };
        let is_too_long =
            Term::stdout().size_checked().is_some_and(|(height, _)| lines >= usize::from(height));
        if self.may_page
            && is_too_long
            && let Some(pager) = Pager::start()
        {
            self.output = BufWriter::new(Box::new(pager));
        }
        match self.format {
            Format::Table if is_vertical => {
                self.name_width = names().map(measure_text_width).max();
            }
            Format::Table => {
                let rules: Vec<_> = self.widths.iter().map(|&width| "─".repeat(width)).collect();
                writeln!(self.output, "{}\n─{}─", self.table_line(names().map(Some)), rules.join("─┼─"))?;
            }
            Format::Csv => writeln!(self.output, "{}", csv_line(names().map(Some)))?,
            Format::Json => {}
        }
        rows.iter().try_for_each(|row| self.print(row))
    }

    fn print(&mut self, row: &Row) -> Result<()> {
        let values = row.values();
        let line = match (self.format, self.name_width) {
            (Format::Table, None) => self.table_line(values),
            (Format::Table, Some(width)) => self.record(values, width),
            (Format::Csv, _) => csv_line(values),
            (Format::Json, _) => {
                let members: Vec<_> = self.columns.iter().zip(values).map(json_member).collect();
                format!("{{{}}}", members.join(","))
            }
        };
        writeln!(self.output, "{line}")
    }

    fn is_too_wide(&self) -> bool {
        let needed: usize = self.widths.iter().map(|width| width + " │ ".chars().count()).sum();
        let terminal = Term::stdout().size_checked();
        self.columns.len() > 1 && terminal.is_some_and(|(_, room)| needed > usize::from(room))
    }

    fn record<'v>(&self, values: impl Iterator<Item = Option<&'v str>>, name_width: usize) -> String {
        let lines = values.zip(&self.columns).map(|(value, column)| {
            let name = table_cell(Some(&column.name));
            format!(" {} │ {}\n", pad_str(&name, name_width, Alignment::Right, None), table_cell(value))
        });
        lines.collect()
    }

    fn table_line<'v>(&self, values: impl Iterator<Item = Option<&'v str>>) -> String {
        let cells = values.zip(&self.columns).zip(&self.widths).map(|((value, column), &width)| {
            let alignment = if is_number(column) { Alignment::Right } else { Alignment::Left };
            pad_str(&table_cell(value), width, alignment, None).into_owned()
        });
        format!(" {}", cells.collect::<Vec<_>>().join(" │ ").trim_end())
    }
}

fn is_number(column: &Column) -> bool {
    [Type::INT2, Type::INT4, Type::INT8, Type::FLOAT4, Type::FLOAT8, Type::NUMERIC]
        .contains(&column.data_type)
}

/// Control characters are escaped, so that data cannot break the layout or command the terminal.
fn table_cell(value: Option<&str>) -> String {
    let mut cell = String::new();
    for character in value.unwrap_or("NULL").chars() {
        if character.is_control() { cell.extend(character.escape_default()) } else { cell.push(character) }
    }
    cell
}

/// As PostgreSQL writes it: a null differs from an empty string, and no value reads as the end of a `COPY`.
fn csv_line<'v>(values: impl Iterator<Item = Option<&'v str>>) -> String {
    let fields = values.map(|value| match value {
        Some(text) if text.is_empty() || text == r"\." || text.contains([',', '"', '\n', '\r']) => {
            format!("\"{}\"", text.replace('"', "\"\""))
        }
        plain => plain.unwrap_or_default().into(),
    });
    fields.collect::<Vec<_>>().join(",")
}

/// Numbers keep every digit. NaN and the infinities, which JSON lacks, become strings.
fn json_member((column, value): (&Column, Option<&str>)) -> String {
    let quote = |text: &str| serde_json::Value::from(text).to_string();
    let value = match value {
        None => "null".into(),
        Some(text) if column.data_type == Type::BOOL => (text == "t").to_string(),
        Some(text) if is_number(column) && text.ends_with(|last: char| last.is_ascii_digit()) => text.into(),
        Some(text) => quote(text),
    };
    format!("{}:{value}", quote(&column.name))
}
