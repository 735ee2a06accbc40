//! What the names in a file without field ids mean, where that differs from the table's name mapping.

use std::borrow::Cow;

use arrow::datatypes::{DataType, FieldRef};
use serde::{Deserialize, Serialize};

use crate::TableColumn;

/// The names of a table's fields at one time at which a file may have been added.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Naming {
    /// They apply in this order.
    pub corrections: Vec<NameCorrection>,
    /// The paths that some of the fields had which the file is known to hold. They name only members of structs.
    pub held: Vec<Vec<String>>,
}

/// Adds a name to a field's [`TableColumn::stored_names`], or removes it.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct NameCorrection {
    pub field_id: i32,
    pub name: String,
    pub is_true: bool,
}

impl NameCorrection {
    /// Whether it changes `column`, or a part of it. One without names is never read by name.
    pub fn changes(&self, column: &TableColumn) -> bool {
        let names = &column.stored_names;
        column.field_id == self.field_id && !names.is_empty() && names.contains(&self.name) != self.is_true
            || column.children.iter().any(|child| self.changes(child))
    }

    fn apply(&self, column: &mut TableColumn) {
        if column.field_id == self.field_id {
            column.stored_names.retain(|name| *name != self.name);
            column.stored_names.extend(self.is_true.then(|| self.name.clone()));
        }
        column.children.iter_mut().filter(|child| self.changes(child)).for_each(|child| self.apply(child));
    }
}

impl Naming {
    pub(crate) fn apply<'a>(&self, mut column: Cow<'a, TableColumn>) -> Cow<'a, TableColumn> {
        for correction in &self.corrections {
            if correction.changes(&column) {
                correction.apply(column.to_mut());
            }
        }
        column
    }

    pub fn changes(&self, column: &TableColumn) -> bool {
        self.corrections.iter().any(|correction| correction.changes(column))
    }

    /// Whether a file with these `fields` may be from its time.
    pub fn fits(&self, fields: &[FieldRef]) -> bool {
        self.held.iter().all(|path| has_path(fields, path))
    }

    /// Where `column` and each of its parts are among a file's `fields`.
    pub fn places(&self, column: &TableColumn, fields: &[FieldRef]) -> Vec<Option<usize>> {
        places_of(&self.apply(Cow::Borrowed(column)), fields)
    }
}

fn has_path(fields: &[FieldRef], path: &[String]) -> bool {
    fn leads_on(field: &FieldRef, rest: &[String]) -> bool {
        match field.data_type() {
            DataType::Struct(members) => has_path(members, rest),
            other => rest.is_empty() || unnamed_parts(other).iter().any(|part| leads_on(part, rest)),
        }
    }
    let [name, rest @ ..] = path else { return true };
    fields.iter().any(|field| field.name() == name && leads_on(field, rest))
}

fn places_of(column: &TableColumn, fields: &[FieldRef]) -> Vec<Option<usize>> {
    fn of_parts(column: &TableColumn, field: &FieldRef) -> Vec<Option<usize>> {
        let children = column.children.iter();
        match field.data_type() {
            DataType::Struct(members) => children.flat_map(|child| places_of(child, members)).collect(),
            other => {
                children.zip(unnamed_parts(other)).flat_map(|(child, part)| of_parts(child, part)).collect()
            }
        }
    }
    let place = column.place_among(fields.iter().map(|field| (None, field.name().as_str())));
    [place].into_iter().chain(place.into_iter().flat_map(|place| of_parts(column, &fields[place]))).collect()
}

/// The element of a list, or the key and the value of a map.
fn unnamed_parts(data_type: &DataType) -> &[FieldRef] {
    match data_type {
        DataType::List(element) => std::slice::from_ref(element),
        DataType::Map(entries, _) if let DataType::Struct(pair) = entries.data_type() => pair,
        _ => &[],
    }
}
