//! The options that say how to read a load's inputs, where they do not show it themselves.

use std::path::Path;

use anyhow::{Result, bail};
use clap::{Args, ValueEnum};
use crossdock_catalog::{format_to_read, usual_dialect};
use crossdock_datafile::text::encoding_named;
use crossdock_plan::{CsvDialect, TableColumn, TextFormat};

use super::input::Input;

#[derive(Args, Clone, Default)]
pub struct Reading {
    /// What the files hold [default: by their names' endings, or by what a pipe begins with]
    #[arg(long)]
    format: Option<Format>,
    /// What separates the fields of CSV: one character, or \t [default: as the first lines show]
    #[arg(long, value_parser = parse_delimiter)]
    delimiter: Option<u8>,
    /// A field of CSV that is null, as an empty one is, such as NA
    #[arg(long, value_name = "TEXT", allow_hyphen_values = true)]
    null: Option<String>,
    // These two decide what the first line is, which is no gain to measure. Off because the first lines mostly
    // show it. Turn one on if an error asks for it, or if a file of only words has no header. See
    // journal/one-reader-of-files.md.
    /// The first line of CSV names the columns, even if it looks like a row
    #[arg(long, conflicts_with = "no_header")]
    header: bool,
    /// The first line of CSV is a row. Its fields are the table's columns in order, or column1, column2 and so on
    #[arg(long)]
    no_header: bool,
    /// Lines to pass over at the start of each CSV file [default: those that are plainly a title]
    #[arg(long, value_name = "LINES")]
    skip: Option<u64>,
    /// Such as windows-1252, latin-1 or utf-16 [default: utf-8, or utf-16 if the file begins with its mark]
    #[arg(long, value_parser = |name: &str| encoding_named(name).map(|_| name.to_owned()))]
    encoding: Option<String>,
    // Loads files that would be refused, which is no gain to measure. Off because it loses digits. Turn it on
    // if they do not matter. See journal/bugs/arrow-data-loses-nanoseconds.md.
    /// Cut the times in Parquet files to microseconds. Otherwise a finer one fails the load
    #[arg(long)]
    pub drop_nanoseconds: bool,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Format {
    Parquet,
    Csv,
    /// One object for each row, one after another or in an array
    Json,
}

fn parse_delimiter(text: &str) -> Result<u8> {
    match text.as_bytes() {
        br"\t" => Ok(b'\t'),
        &[byte] if !b"\"\r\n".contains(&byte) => Ok(byte),
        _ => bail!("it must be one ASCII character, and no quote or line break"),
    }
}

impl Reading {
    pub(super) fn is_text(&self, input: &Input) -> bool {
        self.format_of(&input.path).map_or(input.is_pipe(), |format| format != Format::Parquet)
    }

    pub(super) fn format_of(&self, path: &Path) -> Option<Format> {
        self.format.or_else(|| Format::from_str(format_to_read(&path.to_string_lossy())?, true).ok())
    }

    /// How to read the file at `path` if it is CSV. `columns` are those of the table, if it exists.
    pub(super) fn text_format(&self, path: &Path, columns: &[TableColumn]) -> TextFormat {
        let usual = usual_dialect(&path.to_string_lossy());
        let dialect = CsvDialect {
            delimiter: self.delimiter.unwrap_or(usual.delimiter),
            detects_delimiter: self.delimiter.is_none(),
            detects_padding: self.delimiter.is_none(),
            null: self.null.clone().unwrap_or_default(),
            is_empty_null: true,
            has_header: (self.header || self.no_header).then_some(self.header),
            skipped_lines: self.skip,
            declared: columns.iter().map(|column| (column.name.clone(), column.input_type())).collect(),
            ..usual
        };
        TextFormat { csv: Some(dialect), encoding: self.encoding.clone(), ..TextFormat::default() }
    }
}
