//! Runs the sqllogictest files in `tests/logic`. `python tests/postgresql.py record` records their answers.
//!
//! A record is `statement ok`, `query error SQLSTATE`, or `query` with a letter for each column and perhaps
//! `rowsort`. A number's trailing zeros count only in its cast to text.

use std::path::Path;

use itertools::Itertools;

use crate::engine::{Answer, Engine};

#[test]
fn answers_are_those_recorded() {
    let files = std::fs::read_dir(Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/logic")).unwrap();
    let files = files.map(|entry| entry.unwrap().path()).sorted().collect_vec();
    assert!(!files.is_empty());
    let failures = files.iter().flat_map(|path| failures_in(path)).collect_vec();
    assert!(failures.is_empty(), "{} records failed:\n\n{}", failures.len(), failures.join("\n\n"));
}

fn failures_in(path: &Path) -> Vec<String> {
    let mut engine = Engine::default();
    let mut failures = Vec::new();
    for record in std::fs::read_to_string(path).unwrap().split("\n\n") {
        let is_preamble =
            |line: &&str| line.starts_with('#') || line.starts_with("skipif") || line.starts_with("onlyif");
        let mut lines = record.lines().skip_while(is_preamble);
        let Some(header) = lines.next() else { continue };
        let sql = lines.by_ref().take_while(|line| *line != "----").join("\n");
        let expected = header
            .strip_prefix("query error ")
            .map_or_else(|| lines.join("\n"), |state| format!("error {state}"));
        let (actual, detail) = match engine.run(&sql) {
            Ok(answer) => (text_of(&answer, header.ends_with("rowsort")), String::new()),
            Err(error) => (format!("error {}", error.kind.sqlstate()), error.to_string()),
        };
        if actual != expected {
            let file = path.file_name().unwrap().display();
            failures.push(format!("{file}: {sql}\n-- expected\n{expected}\n-- but got\n{actual} {detail}"));
        }
    }
    failures
}

fn text_of(answer: &Answer, sorted: bool) -> String {
    let cell = |(cell, &is_number): (&Option<String>, &bool)| match cell.as_deref() {
        None => "NULL".to_owned(),
        Some("") => "(empty)".to_owned(),
        Some(text) if is_number && text.contains('.') && !text.contains('e') => {
            text.trim_end_matches('0').trim_end_matches('.').to_owned()
        }
        Some(text) => text.replace('\n', "\\n"),
    };
    let mut lines =
        answer.rows.iter().map(|row| row.iter().zip(&answer.is_number).map(cell).join(" ")).collect_vec();
    if sorted {
        lines.sort();
    }
    lines.join("\n")
}
