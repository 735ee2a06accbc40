//! One column of the build side while it is being collected.
//!
//! A column is held as integers for as long as one [`Encoding`] suits all its batches, however each of them was
//! encoded. After a batch that does not suit, it is held flat. UUIDs stay as they are, but count as flat.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, Float64Array, StringViewArray, new_empty_array};
use arrow::buffer::ScalarBuffer;
use arrow::datatypes::{DataType, Float64Type};
use crossdock_batch::{
    ARRAY_OVERHEAD_BYTES, Bounds, Column, Entries, Integers, Template, Templated, Uuids, is_narrowable,
    take_values,
};
use crossdock_protocol::Result;

use crate::batch::detach_column;

/// Text with more distinct values is held flat, because each batch's dictionary must be hashed anew.
const MAX_CODED_STRINGS: usize = 1024;
const MAX_CODED_STRING_BYTES: usize = 128;

/// About what a coded string costs beside two copies of its bytes: its entry in the map, and its view.
const CODED_STRING_OVERHEAD_BYTES: usize = 64;

/// What a column's integers stand for.
#[derive(Clone)]
pub(super) enum Encoding {
    Narrow(DataType),
    /// The bits of doubles.
    Double,
    Templated(Arc<Template>),
    Coded(Arc<Entries>),
}

impl Encoding {
    pub fn column(&self, integers: Integers) -> Column {
        let nulls = integers.nulls().cloned();
        match self {
            Self::Narrow(data_type) => Column::narrow(data_type.clone(), integers),
            Self::Double => {
                Column::Flat(Arc::new(Float64Array::new(integers.to_i64().into_inner().into(), nulls)))
            }
            Self::Templated(template) => Column::templated(template.clone(), integers),
            Self::Coded(entries) => {
                Column::dictionary(entries.clone(), integers.to_i32().into_inner().into(), nulls)
            }
        }
    }
}

pub(super) struct HeldColumn {
    data_type: DataType,
    /// `None` once the column is flat.
    encoder: Option<Encoder>,
    /// One part for each batch, in one of these two.
    encoded: Vec<Integers>,
    flat: Vec<Column>,
    size: Size,
}

/// A batch's part of a column, which can be measured before it is accepted.
pub(super) struct Addition {
    column: Column,
    integers: Option<Integers>,
    /// Of the whole column, with this part.
    pub size: Size,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Size {
    pub held_bytes: usize,
    pub flat_bytes: usize,
    rows: usize,
    bounds: Option<Bounds>,
}

enum Encoder {
    Narrow,
    Double,
    Templated(Arc<Template>),
    Coded(Codes),
}

/// Numbers the distinct strings of many dictionaries.
#[derive(Default)]
struct Codes {
    of_strings: HashMap<Box<str>, i32>,
    bytes: usize,
    /// The id of the latest dictionary's entries, and the code of each of them.
    latest: Option<(u64, Vec<i32>)>,
}

impl HeldColumn {
    pub fn new(data_type: &DataType) -> Self {
        let encoder = match data_type {
            DataType::Float64 => Some(Encoder::Double),
            DataType::Utf8View => Some(Encoder::Coded(Codes::default())),
            _ => is_narrowable(data_type).then_some(Encoder::Narrow),
        };
        Self {
            data_type: data_type.clone(),
            encoder,
            encoded: Vec::new(),
            flat: Vec::new(),
            size: Size::default(),
        }
    }

    pub fn prepare(&mut self, column: Column) -> Addition {
        if let Column::Templated(first) = &column
            && self.size.rows == 0
        {
            self.encoder = Some(Encoder::Templated(first.template().clone()));
        }
        let integers = self.encoder.as_mut().and_then(|encoder| encoder.encode(&column));
        let rows = self.size.rows + column.len();
        let flat_bytes = self.size.flat_bytes + column.flat_bytes();
        let bounds =
            integers.as_ref().map(|added| added.bounds().union(self.size.bounds.unwrap_or(added.bounds())));
        let held_bytes = bounds.map_or(flat_bytes, |bounds| {
            let width = if bounds.fits_i32() { size_of::<i32>() } else { size_of::<i64>() };
            let strings = if let Some(Encoder::Coded(codes)) = &self.encoder { codes.bytes } else { 0 };
            rows * width + rows / 8 + strings + (self.encoded.len() + 1) * ARRAY_OVERHEAD_BYTES
        });
        Addition { column, integers, size: Size { held_bytes, flat_bytes, rows, bounds } }
    }

    pub fn push(&mut self, addition: Addition) -> Result<()> {
        self.size = addition.size;
        if let Some(integers) = addition.integers {
            self.encoded.push(detached(integers));
            return Ok(());
        }
        if let Some((encoding, parts)) = self.take_encoded() {
            for part in parts {
                self.flat.push(encoding.column(part).flatten()?.into());
            }
        }
        self.flat.push(match &addition.column {
            Column::Uuids(uuids) => {
                Column::Uuids(Uuids::new(uuids.ten(), uuids.values().to_vec(), uuids.nulls().cloned()))
            }
            other => detach_column(&other.flatten()?)?.into(),
        });
        Ok(())
    }

    pub fn size(&self) -> Size {
        self.size
    }

    /// The bounds of the integers. `None` if the column is flat or empty.
    pub fn bounds(&self) -> Option<Bounds> {
        self.size.bounds
    }

    /// Takes the integers of each batch, unless the column is flat.
    pub fn take_encoded(&mut self) -> Option<(Encoding, Vec<Integers>)> {
        let encoding = match self.encoder.take()? {
            Encoder::Narrow => Encoding::Narrow(self.data_type.clone()),
            Encoder::Double => Encoding::Double,
            Encoder::Templated(template) => Encoding::Templated(template),
            Encoder::Coded(codes) => Encoding::Coded(codes.into_entries()),
        };
        Some((encoding, std::mem::take(&mut self.encoded)))
    }

    /// One part for each batch.
    pub fn into_parts(mut self) -> Vec<Column> {
        match self.take_encoded() {
            Some((encoding, parts)) => parts.into_iter().map(|part| encoding.column(part)).collect(),
            None => self.flat,
        }
    }

    pub fn into_column(mut self) -> Result<Column> {
        if self.size.rows == 0 {
            return Ok(new_empty_array(&self.data_type).into());
        }
        match self.take_encoded() {
            Some((encoding, parts)) => Ok(encoding.column(Integers::concat(&parts))),
            None => Column::concat(&self.flat),
        }
    }
}

/// The same integers at their least width, keeping little else alive.
fn detached(integers: Integers) -> Integers {
    let width = if integers.bounds().fits_i32() { size_of::<i32>() } else { size_of::<i64>() };
    let is_snug =
        integers.memory_bytes() <= integers.len() * width + integers.len() / 8 + ARRAY_OVERHEAD_BYTES;
    if is_snug { integers } else { Integers::concat(&[integers]) }
}

impl Encoder {
    fn encode(&mut self, column: &Column) -> Option<Integers> {
        match (self, column) {
            (Self::Narrow, _) => column.integers(),
            (Self::Double, _) => {
                let bits = column.flatten().ok()?.as_primitive::<Float64Type>().values().inner().clone();
                Some(Integers::new(
                    ScalarBuffer::<i64>::from(bits),
                    column.nulls(),
                    Bounds { min: i64::MIN, max: i64::MAX },
                ))
            }
            (Self::Templated(template), Column::Templated(given)) if template == given.template() => {
                Some(given.numbers().clone())
            }
            (Self::Templated(template), _) => {
                let strings = column.flatten().ok()?;
                Some(Templated::under(template.clone(), strings.as_string_view())?.numbers().clone())
            }
            (Self::Coded(codes), _) => codes.encode(column),
        }
    }
}

impl Codes {
    fn encode(&mut self, column: &Column) -> Option<Integers> {
        let codes = match column {
            Column::Dictionary(dictionary) => {
                take_values(self.of_entries(dictionary.entries())?, dictionary.codes())
            }
            Column::Constant(_) => vec![self.of_each(&column.slice(0, 1))?[0]; column.len()],
            // A short batch may come flat among dictionaries. But text that starts flat rarely repeats.
            _ if !self.of_strings.is_empty() => self.of_each(column)?,
            _ => return None,
        };
        Some(Integers::new(codes, column.nulls(), Bounds { min: 0, max: self.of_strings.len() as i64 - 1 }))
    }

    fn of_entries(&mut self, entries: &Entries) -> Option<&[i32]> {
        if self.latest.as_ref().is_none_or(|(id, _)| *id != entries.id()) {
            self.latest = Some((entries.id(), self.of_each(entries.column())?));
        }
        self.latest.as_ref().map(|(_, codes)| codes.as_slice())
    }

    /// A null gets the code of the empty string.
    fn of_each(&mut self, strings: &Column) -> Option<Vec<i32>> {
        if strings.len() > MAX_CODED_STRINGS {
            return None;
        }
        strings
            .flatten()
            .ok()?
            .as_string_view()
            .iter()
            .map(|string| self.of(string.unwrap_or_default()))
            .collect()
    }

    fn of(&mut self, string: &str) -> Option<i32> {
        if let Some(&code) = self.of_strings.get(string) {
            return Some(code);
        }
        let code = self.of_strings.len();
        if code == MAX_CODED_STRINGS || string.len() > MAX_CODED_STRING_BYTES {
            return None;
        }
        self.bytes += 2 * string.len() + CODED_STRING_OVERHEAD_BYTES;
        self.of_strings.insert(string.into(), code as i32);
        Some(code as i32)
    }

    fn into_entries(self) -> Arc<Entries> {
        let mut strings = vec![""; self.of_strings.len()];
        self.of_strings.iter().for_each(|(string, &code)| strings[code as usize] = string);
        Entries::new(Column::Flat(Arc::new(StringViewArray::from(strings)) as ArrayRef))
    }
}
