//! Runs the sqllogictest files in `tests/logic`. `python tests/postgresql.py record` records their answers.
//!
//! A number's trailing zeros count only in its cast to text.

use std::path::Path;

use crossdock_logic_test::{Row, failures_in, files_in};

use crate::engine::{Answer, Engine};

#[test]
fn answers_are_those_recorded() {
    let mut failures = Vec::new();
    for path in files_in(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/logic")) {
        let mut engine = Engine::default();
        failures.extend(failures_in(&path, |_, sql| engine.run(sql).map(without_trailing_zeros)));
    }
    assert!(failures.is_empty(), "{} records failed:\n\n{}", failures.len(), failures.join("\n\n"));
}

fn without_trailing_zeros(mut answer: Answer) -> Vec<Row> {
    for (cell, &is_number) in answer.rows.iter_mut().flat_map(|row| row.iter_mut().zip(&answer.is_number)) {
        if let Some(text) =
            cell.as_mut().filter(|text| is_number && text.contains('.') && !text.contains('e'))
        {
            text.truncate(text.trim_end_matches('0').trim_end_matches('.').len());
        }
    }
    answer.rows
}
