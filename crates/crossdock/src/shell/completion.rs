//! Completes keywords, and the names of schemas, tables and columns, at the Tab key.

use std::collections::BTreeSet;

use rustyline::completion::Completer;
use rustyline::highlight::Highlighter;
use rustyline::hint::Hinter;
use rustyline::validate::Validator;
use rustyline::{Context, Helper};

use crate::client::Client;

const KEYWORDS: &str = "ALTER ANALYZE BEGIN BETWEEN COMMENT COMMIT COPY CREATE DELETE DESCRIBE DISTINCT DROP EXISTS EXPLAIN \
    FROM GROUP HAVING INSERT INTERVAL JOIN LEFT LIMIT MATCHED MERGE OPTIMIZE ORDER OVER PARTITION ROLLBACK SCHEMA SELECT SHOW \
    TABLE TRUNCATE UNION UPDATE USING VALUES VIEW WHERE WITH";
/// A table's name comes after these.
const BEFORE_TABLES: [&str; 9] =
    ["from", "join", "into", "update", "table", "describe", "truncate", "optimize", r"\d"];
const COLUMNS: &str = "SELECT quote_ident(table_schema), quote_ident(table_name), quote_ident(column_name) \
    FROM information_schema.columns LIMIT 100000";

/// The names are as SQL, so quoted where they must be.
#[derive(Default)]
pub struct Names {
    /// With their schemas, and those in `public` without as well.
    tables: BTreeSet<String>,
    /// Each after the name of its table.
    columns: BTreeSet<(String, String)>,
}

impl Names {
    /// The shell is still useful without them, so a failure leaves none.
    pub async fn fetch(client: &mut Client) -> Self {
        let mut names = Self::default();
        for row in client.rows(COLUMNS).await.unwrap_or_default() {
            let [Some(schema), Some(table), Some(column)] = row.values().collect::<Vec<_>>()[..] else {
                continue;
            };
            names.tables.insert(format!("{schema}.{table}"));
            names.tables.extend((schema == "public").then(|| table.to_owned()));
            names.columns.insert((table.to_owned(), column.to_owned()));
        }
        names
    }

    /// Returns where the word before the cursor begins, and what it could become.
    fn candidates(&self, line: &str, cursor: usize) -> (usize, Vec<String>) {
        let before = line[..cursor].trim_end_matches(|letter| is_in_name(letter) || letter == '.');
        let previous_word = before.split_whitespace().next_back().unwrap_or_default().to_lowercase();
        if BEFORE_TABLES.contains(&previous_word.as_str()) {
            return (before.len(), starting_with(&line[before.len()..cursor], self.tables.iter().cloned()));
        }
        let start = line[..cursor].trim_end_matches(is_in_name).len();
        let word = &line[start..cursor];
        // The columns of the tables that the line names, or of all if it names none yet.
        let words: BTreeSet<_> = line.split(|letter| !is_in_name(letter)).collect();
        let names_a_table = self.columns.iter().any(|(table, _)| words.contains(table.as_str()));
        let columns =
            self.columns.iter().filter(|(table, _)| !names_a_table || words.contains(table.as_str()));
        let keywords = KEYWORDS.split_whitespace().filter(|_| start == before.len());
        let keywords = keywords.map(|keyword| {
            if word.contains(char::is_lowercase) { keyword.to_lowercase() } else { keyword.to_owned() }
        });
        (start, starting_with(word, columns.map(|(_, column)| column.clone()).chain(keywords)))
    }
}

fn is_in_name(letter: char) -> bool {
    letter.is_alphanumeric() || letter == '_' || letter == '"'
}

fn starting_with(word: &str, names: impl Iterator<Item = String>) -> Vec<String> {
    let plain = |name: &str| name.replace('"', "").to_lowercase();
    let word = plain(word);
    let found: BTreeSet<_> = names.filter(|name| plain(name).starts_with(&word)).collect();
    found.into_iter().collect()
}

impl Completer for Names {
    type Candidate = String;

    fn complete(
        &self,
        line: &str,
        cursor: usize,
        _: &Context<'_>,
    ) -> rustyline::Result<(usize, Vec<String>)> {
        Ok(self.candidates(line, cursor))
    }
}

impl Hinter for Names {
    type Hint = String;
}

impl Highlighter for Names {}
impl Validator for Names {}
impl Helper for Names {}
