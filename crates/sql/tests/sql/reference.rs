//! Writes `docs/functions.md` from the registry, with the result that each example really gives.

use std::fmt::Write;
use std::path::Path;

use crossdock_expression::{Function, functions};
use itertools::Itertools;

use crate::engine::Engine;

const INTRODUCTION: &str = "\
# Functions

PostgreSQL's functions mean what [its manual](https://www.postgresql.org/docs/15/functions.html) says, and one that Crossdock lacks is refused by name.
This page has the scalar functions that PostgreSQL lacks. They mean what they do in Trino, or else in DuckDB, but times keep their microseconds.
The examples ran in UTC. [SQL](sql.md#beyond-postgresql) has the aggregates.

A lambda, such as `x -> x + tax`, may read the columns of its row, and may not hold a subquery. Anywhere but in its place, `->` is JSON's operator.

<!-- Generated from the registry by: UPDATE_DOCS=1 scripts/test sql reference -->
";

#[test]
fn the_manual_shows_what_each_example_gives() {
    let mut page = INTRODUCTION.to_owned();
    for (title, functions) in &functions().topics {
        let rows = functions.iter().filter_map(|function| row_of(function)).join("\n");
        if !rows.is_empty() {
            write!(page, "\n## {title}\n\n| Example | Result | Notes |\n|---|---|---|\n{rows}\n").unwrap();
        }
    }
    let path = Path::new(env!("CARGO_MANIFEST_DIR")).join("../../docs/functions.md");
    if std::env::var_os("UPDATE_DOCS").is_some() {
        std::fs::write(&path, &page).unwrap();
    }
    let stored = std::fs::read_to_string(path).unwrap();
    let change = page
        .lines()
        .zip_longest(stored.lines())
        .find(|lines| lines.clone().both().is_none_or(|(new, old)| new != old));
    assert_eq!(change, None, "run UPDATE_DOCS=1 scripts/test sql reference, and read what changed");
}

fn row_of(function: &Function) -> Option<String> {
    let example = function.example.as_ref()?;
    let call = example.call;
    let answer = Engine::default()
        .run(&format!("select ({call})::text"))
        .unwrap_or_else(|error| panic!("{call}: {error}"));
    let result = answer.rows[0][0].as_deref().unwrap_or("NULL");
    let aliases = function.aliases().map(|alias| format!("Also `{alias}`"));
    let notes =
        Some(example.note.to_owned()).filter(|note| !note.is_empty()).into_iter().chain(aliases).join(". ");
    Some(format!("| `{call}` | `{result}` | {notes} |"))
}
