//! Reads JSON lines: one object for each row, with a key for each column.

use std::collections::HashMap;
use std::io::{BufRead, BufReader};

use arrow::array::StringViewBuilder;
use crossdock_expression::json::{self, Kind};
use crossdock_plan::TableColumn;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::input::{Input, explain};
use super::leaves::Leaves;
use super::{BATCH_BYTES, INFERENCE_HINT, Parsed, Parser};

pub(super) struct Objects {
    text: BufReader<Input>,
    keys: Keys,
    refuses_other_keys: bool,
    leaves: Leaves,
}

impl Objects {
    /// For `inferred_keys`, see [`crossdock_plan::TextFormat`].
    pub fn open(input: Input, columns: &[TableColumn], inferred_keys: Option<&[String]>) -> Result<Self> {
        let leaves = Leaves::of(columns, &input.memory)?;
        let keys = Keys::of(columns);
        let refuses_other_keys =
            inferred_keys.is_some_and(|all| all.iter().all(|key| keys.places.contains_key(key)));
        Ok(Self { text: BufReader::with_capacity(64 << 10, input), keys, refuses_other_keys, leaves })
    }
}

impl Parser for Objects {
    fn next_rows(&mut self) -> Result<Option<Parsed>> {
        let mut builders: Vec<_> = (0..self.keys.count).map(|_| StringViewBuilder::new()).collect();
        let mut line = Vec::new();
        let mut is_empty = true;
        self.text.get_mut().pending_bytes = 0;
        while self.leaves.have_room() && (is_empty || self.text.get_ref().pending_bytes < BATCH_BYTES) {
            line.clear();
            if self.text.read_until(b'\n', &mut line).map_err(explain)? == 0 {
                break;
            }
            let Some(object) = object_on(&line)? else {
                // Empty lines are not kept, however many there are.
                let input = self.text.get_mut();
                input.pending_bytes = input.pending_bytes.saturating_sub(line.len());
                continue;
            };
            if self.refuses_other_keys {
                self.keys.refuse_others(object).map_err(|error| error.with_hint(INFERENCE_HINT))?;
            }
            let values = self.keys.values_in(object);
            for (column, (builder, value)) in builders.iter_mut().zip(values).enumerate() {
                builder.append_option(value);
                self.leaves.add_value(column, value.unwrap_or_default());
            }
            self.leaves.add_row();
            is_empty = false;
        }
        let rows = self.leaves.finish_batch()?;
        let columns = builders.iter_mut().zip(&self.keys.is_stored);
        let columns = columns.map(|(builder, is_stored)| is_stored.then(|| builder.finish()));
        Ok((rows > 0).then(|| Parsed { rows, columns: columns.collect() }))
    }
}

/// `None` for an empty line.
pub(super) fn object_on(line: &[u8]) -> Result<Option<&str>> {
    let line = str::from_utf8(line).map_err(|_| not_json("a line is not UTF-8"))?;
    match line.trim_start_matches('\u{feff}').trim_ascii() {
        "" => Ok(None),
        object if Kind::of(object) == Kind::Object && json::is_valid(object) => Ok(Some(object)),
        other => Err(not_json(&format!("a line is not one object: {other:.100}"))),
    }
}

pub(super) fn not_json(reason: &str) -> Error {
    ErrorKind::BadFile.with(format!("it is not JSON lines of the expected shape: {reason}"))
}

/// Finds the members of objects that belong to some columns.
pub(super) struct Keys {
    count: usize,
    is_stored: Vec<bool>,
    places: HashMap<String, usize>,
    /// By their names in lower case, for the columns that ignore case.
    loose_places: HashMap<String, usize>,
}

impl Keys {
    pub fn of(columns: &[TableColumn]) -> Self {
        let stored = columns.iter().enumerate().filter(|(_, column)| !column.stored_names.is_empty());
        let loose = stored.clone().filter(|(_, column)| column.scan.ignores_case);
        Self {
            count: columns.len(),
            is_stored: columns.iter().map(|column| !column.stored_names.is_empty()).collect(),
            places: stored.map(|(place, column)| (column.name.clone(), place)).collect(),
            loose_places: loose.map(|(place, column)| (column.name.to_ascii_lowercase(), place)).collect(),
        }
    }

    /// Fails if `object` has a value, other than null, under a key that none of the columns has.
    pub fn refuse_others(&self, object: &str) -> Result<()> {
        let is_known = |key: &str| {
            self.places.contains_key(key) || self.loose_places.contains_key(&key.to_ascii_lowercase())
        };
        match json::members(object).find(|(key, value)| !is_known(key) && Kind::of(value) != Kind::Null) {
            Some((key, _)) => Err(ErrorKind::InvalidText
                .with(format!("the key \"{key:.200}\" is not among those that were inferred"))),
            None => Ok(()),
        }
    }

    /// For each column, the JSON text of its value, if the object has one.
    pub fn values_in<'a>(&self, object: &'a str) -> Vec<Option<&'a str>> {
        let mut values = vec![None; self.count];
        for (key, value) in json::members(object) {
            if let Some(&place) = self.places.get(&*key) {
                values[place] = Some(value);
            } else if let Some(&place) = self.loose_places.get(&key.to_ascii_lowercase()) {
                values[place].get_or_insert(value);
            }
        }
        values
    }
}
