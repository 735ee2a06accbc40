//! Runs sqllogictest files for the other crates' tests. It is no part of the executable.
//!
//! Empty lines separate a file's records. A record has one of these headers, and then its SQL:
//!
//! - `statement ok`;
//! - `statement error SQLSTATE` or `query error SQLSTATE`;
//! - `query`, a letter for each column and perhaps `rowsort`. The SQL is followed by `----` and the rows.
//!
//! Comments may stand above the header. So may `connection NAME`, which runs the record in another session.

use std::path::{Path, PathBuf};

use arrow::array::{Array, RecordBatch, StringViewArray};
use crossdock_protocol::Result;
use itertools::Itertools;

/// Each cell is the text that a client would be sent.
pub type Row = Vec<Option<String>>;

/// Returns the files in `folder`, in order. Panics if there is none.
pub fn files_in(folder: &Path) -> Vec<PathBuf> {
    let entries = std::fs::read_dir(folder).expect("the folder exists");
    let files = entries.map(|entry| entry.expect("the folder can be listed").path()).sorted().collect_vec();
    assert!(!files.is_empty(), "{} is empty", folder.display());
    files
}

/// Gives `run` each record's connection and SQL, and describes every record that got another answer.
pub fn failures_in(path: &Path, mut run: impl FnMut(Option<&str>, &str) -> Result<Vec<Row>>) -> Vec<String> {
    let text = std::fs::read_to_string(path).expect("the file can be read");
    let mut failures = Vec::new();
    for record in text.split("\n\n").filter_map(Record::parse) {
        let Record { connection, sql, expected, is_sorted } = record;
        let (actual, detail) = match run(connection, &sql) {
            Ok(rows) => (text_of(&rows, is_sorted), String::new()),
            Err(error) => (format!("error {}", error.kind.sqlstate()), error.to_string()),
        };
        if actual != expected {
            let file = path.display();
            failures.push(format!("{file}: {sql}\n-- expected\n{expected}\n-- but got\n{actual} {detail}"));
        }
    }
    failures
}

pub fn rows_of(batch: &RecordBatch) -> Result<Vec<Row>> {
    let columns: Vec<_> = batch.columns().iter().map(crossdock_expression::shown).try_collect()?;
    let cell = |column: &StringViewArray, row| column.is_valid(row).then(|| column.value(row).to_owned());
    Ok((0..batch.num_rows()).map(|row| columns.iter().map(|column| cell(column, row)).collect()).collect())
}

struct Record<'a> {
    connection: Option<&'a str>,
    sql: String,
    expected: String,
    is_sorted: bool,
}

impl<'a> Record<'a> {
    /// Returns `None` for a paragraph of comments.
    fn parse(paragraph: &'a str) -> Option<Self> {
        let is_remark = |line: &str| ["#", "skipif", "onlyif"].iter().any(|start| line.starts_with(start));
        let mut lines = paragraph.lines().skip_while(|line| line.is_empty() || is_remark(line));
        let mut header = lines.next()?;
        let connection = header.strip_prefix("connection ");
        if connection.is_some() {
            header = lines.next().expect("a header follows the connection");
        }
        let sql = lines.by_ref().take_while(|line| *line != "----").join("\n");
        let expected = match header.split(' ').collect_vec()[..] {
            ["statement" | "query", "error", state] => format!("error {state}"),
            ["statement", "ok"] | ["query", ..] => lines.join("\n"),
            _ => panic!("{header:?} is not the header of a record"),
        };
        Some(Self { connection, sql, expected, is_sorted: header.ends_with("rowsort") })
    }
}

fn text_of(rows: &[Row], is_sorted: bool) -> String {
    let cell = |cell: &Option<String>| match cell.as_deref() {
        None => "NULL".to_owned(),
        Some("") => "(empty)".to_owned(),
        Some(text) => text.replace('\n', "\\n"),
    };
    let mut lines = rows.iter().map(|row| row.iter().map(cell).join(" ")).collect_vec();
    if is_sorted {
        lines.sort();
    }
    lines.join("\n")
}
