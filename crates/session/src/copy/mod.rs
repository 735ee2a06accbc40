//! `COPY ... TO STDOUT` and `FROM STDIN`, which psql's `\copy` sends. They never touch a file of the server's.

mod read;
mod statements;

use arrow::array::{Array, RecordBatch};
use crossdock_expression::shown;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::ast::{self, CopyLegacyCsvOption, CopyLegacyOption, CopyOption};
use crossdock_sql::identifier;

pub use read::BadRow;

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
    quote: Option<char>,
    escape: Option<char>,
    /// The CSV columns in which the null marker is text even without quotes.
    force_not_null: Vec<String>,
    /// The CSV columns in which the null marker is null even in quotes.
    force_null: Vec<String>,
}

impl CopyFormat {
    pub(crate) fn of(statement: &ast::Statement) -> Result<Self> {
        let (ast::Statement::Copy {
            to: true, target: ast::CopyTarget::Stdout, options, legacy_options, ..
        }
        | ast::Statement::Copy {
            to: false, target: ast::CopyTarget::Stdin, options, legacy_options, ..
        }) = statement
        else {
            let error =
                ErrorKind::Unsupported.with("COPY can only exchange rows with the client, or write files");
            return Err(error.with_hint(
                "To read files, use INSERT INTO name SELECT * FROM read_csv('url'), or psql's \\copy.",
            ));
        };
        let format = match (&options[..], &legacy_options[..]) {
            ([CopyOption::Format(name)], []) if name.value.eq_ignore_ascii_case("binary") => Ok(Self::Binary),
            ([], [CopyLegacyOption::Binary]) => Ok(Self::Binary),
            _ => LineFormat::of(options, legacy_options).map(Self::Lines),
        }?;
        if matches!(statement, ast::Statement::Copy { to: true, .. })
            && format.forced_columns().next().is_some()
        {
            return Err(ErrorKind::Unsupported.with("FORCE_NULL and FORCE_NOT_NULL are only for COPY FROM"));
        }
        Ok(format)
    }

    /// Those that `FORCE_NULL` and `FORCE_NOT_NULL` name.
    fn forced_columns(&self) -> impl Iterator<Item = &String> {
        let lines = if let Self::Lines(lines) = self { Some(lines) } else { None };
        lines.into_iter().flat_map(|lines| lines.force_null.iter().chain(&lines.force_not_null))
    }
}

impl LineFormat {
    fn of(options: &[CopyOption], legacy_options: &[CopyLegacyOption]) -> Result<Self> {
        let mut format = Self::default();
        for option in options {
            match option {
                CopyOption::Format(name) if name.value.eq_ignore_ascii_case("csv") => format.csv = true,
                CopyOption::Format(name) if name.value.eq_ignore_ascii_case("text") => format.csv = false,
                CopyOption::Header(header) => format.header = *header,
                CopyOption::Delimiter(delimiter) => format.delimiter = Some(*delimiter),
                CopyOption::Null(null) => format.null = Some(null.clone()),
                CopyOption::Quote(quote) => format.quote = Some(*quote),
                CopyOption::Escape(escape) => format.escape = Some(*escape),
                CopyOption::ForceNotNull(names) => {
                    format.force_not_null = names.iter().map(identifier).collect()
                }
                CopyOption::ForceNull(names) => format.force_null = names.iter().map(identifier).collect(),
                CopyOption::Encoding(name)
                    if matches!(name.to_ascii_lowercase().as_str(), "utf8" | "utf-8") => {}
                // A hint for PostgreSQL's vacuum, which pgbench gives.
                CopyOption::Freeze(_) => {}
                other => return Err(unsupported(other)),
            }
        }
        for option in legacy_options {
            match option {
                CopyLegacyOption::Csv(more) => {
                    format.csv = true;
                    more.iter().try_for_each(|option| format.take_csv_option(option))?;
                }
                CopyLegacyOption::Header => format.header = true,
                CopyLegacyOption::Delimiter(delimiter) => format.delimiter = Some(*delimiter),
                CopyLegacyOption::Null(null) => format.null = Some(null.clone()),
                other => return Err(unsupported(other)),
            }
        }
        let forces = !format.force_null.is_empty() || !format.force_not_null.is_empty();
        if !format.csv && (forces || format.quote.is_some() || format.escape.is_some()) {
            return Err(
                ErrorKind::Unsupported.with("COPY's QUOTE, ESCAPE and FORCE options are only for CSV")
            );
        }
        let delimiter = format.delimiter();
        if delimiter.is_alphanumeric() || "\n\r\\.".contains(delimiter) || delimiter == format.quote() {
            return Err(ErrorKind::InvalidArgument.with("that delimiter could not be told from the data"));
        }
        if format.null().contains([delimiter, '\n', '\r'])
            || format.csv && format.null().contains(format.quote())
        {
            return Err(ErrorKind::InvalidArgument
                .with("COPY's NULL must not contain the delimiter, the quote or a line break"));
        }
        if ![delimiter, format.quote(), format.escape()].iter().all(char::is_ascii) {
            return Err(
                ErrorKind::Unsupported.with("COPY's delimiter, quote and escape must each be one byte")
            );
        }
        Ok(format)
    }

    fn take_csv_option(&mut self, option: &CopyLegacyCsvOption) -> Result<()> {
        match option {
            CopyLegacyCsvOption::Header => self.header = true,
            CopyLegacyCsvOption::Quote(quote) => self.quote = Some(*quote),
            CopyLegacyCsvOption::Escape(escape) => self.escape = Some(*escape),
            CopyLegacyCsvOption::ForceNotNull(names) => {
                self.force_not_null = names.iter().map(identifier).collect()
            }
            other => return Err(unsupported(other)),
        }
        Ok(())
    }

    pub fn header(&self, columns: &[Column]) -> Option<String> {
        let mut line = String::new();
        self.write_line(columns.iter().map(|column| Some(column.name.as_str())), &mut line);
        self.header.then_some(line)
    }

    /// Each line comes with its newline.
    pub fn for_each_line(&self, batch: &RecordBatch, mut emit: impl FnMut(&str) -> Result<()>) -> Result<()> {
        crossdock_expression::check_escapes(batch.columns())?;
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

    fn quote(&self) -> char {
        self.quote.unwrap_or('"')
    }

    fn escape(&self) -> char {
        self.escape.unwrap_or(self.quote())
    }

    fn null(&self) -> &str {
        self.null.as_deref().unwrap_or(if self.csv { "" } else { "\\N" })
    }

    fn write_line<'a>(&self, values: impl Iterator<Item = Option<&'a str>>, line: &mut String) {
        let (delimiter, null, quote) = (self.delimiter(), self.null(), self.quote());
        for (index, value) in values.enumerate() {
            line.extend((index > 0).then_some(delimiter));
            match value {
                None => line.push_str(null),
                Some(text) if !self.csv => text.chars().for_each(|letter| escape(letter, delimiter, line)),
                Some(text)
                    if text == null || text == "\\." || text.contains([delimiter, quote, '\n', '\r']) =>
                {
                    line.push(quote);
                    for letter in text.chars() {
                        line.extend((letter == quote || letter == self.escape()).then_some(self.escape()));
                        line.push(letter);
                    }
                    line.push(quote);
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

fn unsupported(option: impl std::fmt::Display) -> Error {
    ErrorKind::Unsupported.with(format!("COPY's option {option} is not supported"))
}
