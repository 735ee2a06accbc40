//! Finds the members of JSON's objects that belong to some columns.
//!
//! Inference makes two columns of `e` and `E`. So an inferred column takes a key in another case only from a file that
//! lacks its own. A declared one takes it from any object that does, so no row depends on those before it.

use crossdock_expression::json::{self, Kind};
use crossdock_plan::TableColumn;
use crossdock_protocol::{ErrorKind, Result};
use hashbrown::{HashMap, HashSet};

/// Serves one file.
pub(super) struct Keys {
    places: HashMap<String, usize>,
    /// By their names in lower case, for the columns that ignore case.
    loose_places: HashMap<String, usize>,
    /// For each column, how the file has spelled its key so far.
    spellings: Vec<Option<Spelling>>,
    /// For each column.
    is_inferred: Vec<bool>,
    /// In lower case, keys that need no column.
    tolerated: HashSet<String>,
    /// For each column, the keys of its children.
    pub inner: Vec<Keys>,
}

#[derive(Clone, Copy, PartialEq)]
enum Spelling {
    Exact,
    OtherCase,
}

impl Keys {
    pub fn of(columns: &[TableColumn]) -> Self {
        let stored = columns.iter().enumerate().filter(|(_, column)| !column.stored_names.is_empty());
        let loose = stored.clone().filter(|(_, column)| column.scan.ignores_case);
        Self {
            places: stored.map(|(place, column)| (column.name.clone(), place)).collect(),
            loose_places: loose.map(|(place, column)| (column.name.to_ascii_lowercase(), place)).collect(),
            spellings: vec![None; columns.len()],
            is_inferred: columns.iter().map(|column| column.scan.is_inferred).collect(),
            tolerated: HashSet::new(),
            inner: columns.iter().map(|column| Self::of(&column.children)).collect(),
        }
    }

    /// Accepts these keys even if their columns are not read.
    pub fn tolerate<'a>(&mut self, keys: impl Iterator<Item = &'a String>) {
        let unread = keys.filter(|key| !self.places.contains_key(*key));
        self.tolerated.extend(unread.map(|key| key.to_ascii_lowercase()));
    }

    /// For each column, the JSON text of its value, if the object has one. With `refuses_others`, it is an error if a
    /// value other than null belongs to no column.
    pub fn values_in<'a>(&mut self, object: &'a str, refuses_others: bool) -> Result<Vec<Option<&'a str>>> {
        let mut values = vec![None; self.spellings.len()];
        let mut others = Vec::new();
        for (key, value) in json::members(object) {
            let Some(&place) = self.places.get(&*key) else {
                others.push((key, value));
                continue;
            };
            if self.spellings[place] == Some(Spelling::OtherCase) {
                let message = format!(
                    "it has a key \"{key:.200}\" that earlier rows have in another case, so both need a column"
                );
                return Err(ErrorKind::InvalidText.with(message));
            }
            self.note(place, Spelling::Exact);
            values[place] = Some(value);
        }
        for (key, value) in others {
            let lower_case = key.to_ascii_lowercase();
            let is_null = Kind::of(value) == Kind::Null;
            match self.loose_places.get(&lower_case).copied() {
                _ if self.tolerated.contains(&lower_case) => {}
                Some(place) if values[place].is_none() && self.spellings[place] != Some(Spelling::Exact) => {
                    values[place] = Some(value);
                    if !is_null {
                        self.note(place, Spelling::OtherCase);
                    }
                }
                _ if refuses_others && !is_null => {
                    let message = format!("it has a key \"{key:.200}\" that the table does not have");
                    return Err(ErrorKind::InvalidText.with(message));
                }
                _ => {}
            }
        }
        Ok(values)
    }

    fn note(&mut self, place: usize, spelling: Spelling) {
        if self.is_inferred[place] {
            self.spellings[place] = Some(spelling);
        }
    }
}
