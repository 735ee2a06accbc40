//! `COPY ... TO STDOUT`, which is what psql's `\copy` sends. `COPY` never touches a file of the server's.

use arrow::array::{Array, RecordBatch};
use crossdock_expression::shown;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::ast::{self, CopyLegacyCsvOption, CopyLegacyOption, CopyOption};
use crossdock_sql::identifier;

use crate::Column;

pub enum CopyFormat {
    Lines(LineFormat),
    /// What Polars' and ADBC's PostgreSQL readers ask for. The values are in the protocol's own binary format.
    Binary,
}

/// PostgreSQL's text format, or CSV.
#[derive(Clone, Default)]
pub struct LineFormat {
    csv: bool,
    header: bool,
    delimiter: Option<char>,
    null: Option<String>,
}

impl CopyFormat {
    pub(crate) fn of(statement: &ast::Statement) -> Result<Self> {
        let ast::Statement::Copy {
            to: true, target: ast::CopyTarget::Stdout, options, legacy_options, ..
        } = statement
        else {
            let error = ErrorKind::Unsupported.with("COPY can only send rows to the client");
            return Err(error.with_hint("Use psql's \\copy to write a file, and crossdock load to read one."));
        };
        match (&options[..], &legacy_options[..]) {
            ([CopyOption::Format(name)], []) if identifier(name) == "binary" => Ok(Self::Binary),
            ([], [CopyLegacyOption::Binary]) => Ok(Self::Binary),
            _ => LineFormat::of(options, legacy_options).map(Self::Lines),
        }
    }
}

impl LineFormat {
    fn of(options: &[CopyOption], legacy_options: &[CopyLegacyOption]) -> Result<Self> {
        let mut format = Self::default();
        for option in options {
            match option {
                CopyOption::Format(name) if identifier(name) == "csv" => format.csv = true,
                CopyOption::Format(name) if identifier(name) == "text" => format.csv = false,
                CopyOption::Header(header) => format.header = *header,
                CopyOption::Delimiter(delimiter) => format.delimiter = Some(*delimiter),
                CopyOption::Null(null) => format.null = Some(null.clone()),
                other => return Err(unsupported(other)),
            }
        }
        for option in legacy_options {
            match option {
                CopyLegacyOption::Csv(more)
                    if more.iter().all(|option| *option == CopyLegacyCsvOption::Header) =>
                {
                    (format.csv, format.header) = (true, format.header || !more.is_empty());
                }
                CopyLegacyOption::Header => format.header = true,
                CopyLegacyOption::Delimiter(delimiter) => format.delimiter = Some(*delimiter),
                CopyLegacyOption::Null(null) => format.null = Some(null.clone()),
                other => return Err(unsupported(other)),
            }
        }
        if format.delimiter().is_alphanumeric() || "\n\r\\\".".contains(format.delimiter()) {
            return Err(ErrorKind::InvalidArgument.with("that delimiter could not be told from the data"));
        }
        Ok(format)
    }

    pub fn header(&self, columns: &[Column]) -> Option<String> {
        let mut line = String::new();
        self.write_line(columns.iter().map(|column| Some(column.name.as_str())), &mut line);
        self.header.then_some(line)
    }

    /// Each line comes with its newline.
    pub fn for_each_line(&self, batch: &RecordBatch, mut emit: impl FnMut(&str) -> Result<()>) -> Result<()> {
        let texts = batch.columns().iter().map(shown).collect::<Result<Vec<_>>>()?;
        let mut line = String::new();
        for row in 0..batch.num_rows() {
            let values = texts.iter().map(|text| text.is_valid(row).then(|| text.value(row)));
            line.clear();
            self.write_line(values, &mut line);
            emit(&line)?;
        }
        Ok(())
    }

    fn delimiter(&self) -> char {
        self.delimiter.unwrap_or(if self.csv { ',' } else { '\t' })
    }

    fn write_line<'a>(&self, values: impl Iterator<Item = Option<&'a str>>, line: &mut String) {
        let (delimiter, null) =
            (self.delimiter(), self.null.as_deref().unwrap_or(if self.csv { "" } else { "\\N" }));
        for (index, value) in values.enumerate() {
            line.extend((index > 0).then_some(delimiter));
            match value {
                None => line.push_str(null),
                Some(text) if !self.csv => text.chars().for_each(|letter| escape(letter, delimiter, line)),
                Some(text)
                    if text == null || text == "\\." || text.contains([delimiter, '"', '\n', '\r']) =>
                {
                    line.extend(["\"", &text.replace('"', "\"\""), "\""]);
                }
                Some(text) => line.push_str(text),
            }
        }
        line.push('\n');
    }
}

fn escape(letter: char, delimiter: char, line: &mut String) {
    match letter {
        '\n' => line.push_str("\\n"),
        '\r' => line.push_str("\\r"),
        '\t' => line.push_str("\\t"),
        _ if letter == '\\' || letter == delimiter => line.extend(['\\', letter]),
        _ => line.push(letter),
    }
}

/// Turns `COPY t (a, b) TO` into `COPY (SELECT a, b FROM t) TO`.
pub(crate) fn select_from_table(source: &mut ast::CopySource) -> Result<()> {
    let ast::CopySource::Table { table_name, columns } = source else { return Ok(()) };
    let names = columns.iter().map(ast::Ident::to_string).reduce(|names, name| format!("{names}, {name}"));
    let statements =
        crossdock_sql::parse(&format!("SELECT {} FROM {table_name}", names.as_deref().unwrap_or("*")))?;
    if let Some(query) = statements.first().and_then(crossdock_sql::Statement::query) {
        *source = ast::CopySource::Query(Box::new(query.clone()));
    }
    Ok(())
}

fn unsupported(option: impl std::fmt::Display) -> Error {
    ErrorKind::Unsupported.with(format!("COPY's option {option} is not supported"))
}
