//! A column in any of its encodings.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use arrow::array::{Array, ArrayRef, AsArray, BooleanArray, UInt32Array};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::DataType;
use crossdock_protocol::Result;

use crate::compress::{compress, filter_nulls};
use crate::flags::{only_if_any, slice_nulls};
use crate::integers::{Integers, Narrow, is_narrowable};
use crate::size::{ARRAY_OVERHEAD_BYTES, column_bytes, largest_row_bytes, rows_bytes};
use crate::take::{take, take_flags, take_nulls, take_values};
use crate::template::{Template, Templated};
use crate::uuids::Uuids;

#[derive(Clone, Debug)]
pub enum Column {
    Flat(ArrayRef),
    Constant(Constant),
    Narrow(Narrow),
    Templated(Templated),
    Uuids(Uuids),
    Dictionary(Dictionary),
}

/// One value, or null, in every row.
#[derive(Clone, Debug)]
pub struct Constant {
    value: ArrayRef,
    rows: usize,
}

/// Rows that each name an entry. Entries may repeat or be unused, and may far outnumber the rows.
#[derive(Clone, Debug)]
pub struct Dictionary {
    entries: Arc<Entries>,
    codes: ScalarBuffer<u32>,
    nulls: Option<NullBuffer>,
}

/// The values of a dictionary, which many batches may share.
#[derive(Debug)]
pub struct Entries {
    id: u64,
    column: Column,
    largest_bytes: OnceLock<usize>,
}

impl From<ArrayRef> for Column {
    fn from(array: ArrayRef) -> Self {
        Self::Flat(array)
    }
}

impl Column {
    /// `value` has one row.
    pub fn constant(value: ArrayRef, rows: usize) -> Self {
        assert_eq!(value.len(), 1);
        Self::Constant(Constant { value, rows })
    }

    /// Every value that is not null must be one that the type allows.
    pub fn narrow(data_type: DataType, integers: Integers) -> Self {
        assert!(is_narrowable(&data_type), "{data_type} cannot be narrow");
        Self::Narrow(Narrow { data_type, integers })
    }

    pub fn narrow_if_possible(array: ArrayRef) -> Self {
        match Integers::of(&array) {
            Some(integers) => Self::narrow(array.data_type().clone(), integers),
            None => Self::Flat(array),
        }
    }

    pub fn templated(template: Arc<Template>, numbers: Integers) -> Self {
        Self::Templated(Templated { template, numbers })
    }

    /// Every code must name an entry, even under a null. A row is null if `nulls` says so, or if its entry is.
    pub fn dictionary(entries: Arc<Entries>, codes: ScalarBuffer<u32>, nulls: Option<NullBuffer>) -> Self {
        debug_assert!(codes.iter().max().is_none_or(|&code| (code as usize) < entries.column.len()));
        debug_assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == codes.len()));
        let null_entries = take_nulls(entries.column.nulls().as_ref(), &codes);
        let nulls = only_if_any(NullBuffer::union(nulls.as_ref(), null_entries.as_ref()));
        Self::Dictionary(Dictionary { entries, codes, nulls })
    }

    pub fn len(&self) -> usize {
        match self {
            Self::Flat(array) => array.len(),
            Self::Constant(constant) => constant.rows,
            Self::Narrow(narrow) => narrow.integers.len(),
            Self::Templated(templated) => templated.numbers.len(),
            Self::Uuids(uuids) => uuids.values().len(),
            Self::Dictionary(dictionary) => dictionary.codes.len(),
        }
    }

    pub fn is_empty(&self) -> bool {
        self.len() == 0
    }

    pub fn data_type(&self) -> &DataType {
        match self {
            Self::Flat(array) => array.data_type(),
            Self::Constant(constant) => constant.value.data_type(),
            Self::Narrow(narrow) => &narrow.data_type,
            Self::Templated(_) | Self::Uuids(_) => &DataType::Utf8View,
            Self::Dictionary(dictionary) => dictionary.entries.column.data_type(),
        }
    }

    /// `None` if no row is null.
    pub fn nulls(&self) -> Option<NullBuffer> {
        only_if_any(match self {
            Self::Flat(array) => array.logical_nulls(),
            Self::Constant(constant) => constant.is_null().then(|| NullBuffer::new_null(constant.rows)),
            Self::Narrow(narrow) => narrow.integers.nulls().cloned(),
            Self::Templated(templated) => templated.numbers.nulls().cloned(),
            Self::Uuids(uuids) => uuids.nulls().cloned(),
            Self::Dictionary(dictionary) => dictionary.nulls.clone(),
        })
    }

    /// The same values as an Arrow array. Its strings are shared with a dictionary or a constant.
    pub fn flatten(&self) -> Result<ArrayRef> {
        Ok(match self {
            Self::Flat(array) => array.clone(),
            Self::Constant(Constant { value, rows: 1 }) => value.clone(),
            Self::Constant(Constant { value, rows }) => take(value, &UInt32Array::from(vec![0; *rows]))?,
            Self::Narrow(narrow) => narrow.flatten(),
            Self::Templated(templated) => Arc::new(templated.template.spell(&templated.numbers)),
            Self::Uuids(uuids) => Arc::new(uuids.flatten()),
            Self::Dictionary(dictionary) => dictionary.look_up()?.flatten()?,
        })
    }

    /// Replaces codes by their entries, which keep their own encoding.
    pub fn without_dictionary(&self) -> Result<Self> {
        match self {
            Self::Dictionary(dictionary) => dictionary.look_up(),
            other => Ok(other.clone()),
        }
    }

    /// The values, whatever their encoding. `None` unless the type [`is_narrowable`] and they all fit in 64 bits.
    pub fn integers(&self) -> Option<Integers> {
        match self {
            _ if !is_narrowable(self.data_type()) => None,
            Self::Flat(array) => Integers::of(array),
            Self::Constant(constant) => {
                let value = Integers::of(&constant.value)?.value(0);
                Some(Integers::repeated((!constant.is_null()).then_some(value), constant.rows))
            }
            Self::Narrow(narrow) => Some(narrow.integers.clone()),
            Self::Templated(_) | Self::Uuids(_) => None,
            Self::Dictionary(dictionary) => dictionary.look_up().ok()?.integers(),
        }
    }

    /// The rows in which a boolean column is `wanted`, and so not null.
    pub fn rows_that_are(&self, wanted: bool) -> Result<BooleanBuffer> {
        if let Self::Constant(Constant { value, rows }) = self {
            let all = Self::Flat(value.clone()).rows_that_are(wanted)?.value(0);
            return Ok(if all { BooleanBuffer::new_set(*rows) } else { BooleanBuffer::new_unset(*rows) });
        }
        let array = self.flatten()?;
        let Some(booleans) = array.as_boolean_opt() else { return Ok(BooleanBuffer::new_unset(self.len())) };
        let matching = if wanted { booleans.values().clone() } else { !booleans.values() };
        Ok(match booleans.nulls() {
            Some(nulls) => &matching & nulls.inner(),
            None => matching,
        })
    }

    /// The given rows, in the same encoding.
    pub fn take(&self, rows: &[u32]) -> Result<Self> {
        Ok(match self {
            Self::Flat(array) if let Some(booleans) = array.as_boolean_opt() => {
                let nulls = take_nulls(booleans.nulls(), rows);
                Self::Flat(Arc::new(BooleanArray::new(take_flags(booleans.values(), rows), nulls)))
            }
            Self::Flat(array) => Self::Flat(take(array, &UInt32Array::from(rows.to_vec()))?),
            Self::Constant(constant) => Self::constant(constant.value.clone(), rows.len()),
            Self::Narrow(narrow) => Self::narrow(narrow.data_type.clone(), narrow.integers.take(rows)),
            Self::Templated(Templated { template, numbers }) => {
                Self::templated(template.clone(), numbers.take(rows))
            }
            Self::Uuids(uuids) => Self::Uuids(uuids.take_with_nulls(rows, take_nulls(uuids.nulls(), rows))),
            Self::Dictionary(Dictionary { entries, codes, nulls }) => Self::Dictionary(Dictionary {
                entries: entries.clone(),
                codes: take_values(codes, rows).into(),
                nulls: take_nulls(nulls.as_ref(), rows),
            }),
        })
    }

    /// The rows whose flag is set, in the same encoding.
    pub fn filter(&self, flags: &BooleanBuffer) -> Result<Self> {
        Ok(match self {
            Self::Flat(array) => Self::Flat(arrow::compute::filter(array, &flags.clone().into())?),
            Self::Constant(constant) => Self::constant(constant.value.clone(), flags.count_set_bits()),
            Self::Narrow(narrow) => Self::narrow(narrow.data_type.clone(), narrow.integers.filter(flags)),
            Self::Templated(Templated { template, numbers }) => {
                Self::templated(template.clone(), numbers.filter(flags))
            }
            Self::Uuids(uuids) => Self::Uuids(uuids.filter(flags)),
            Self::Dictionary(Dictionary { entries, codes, nulls }) => Self::Dictionary(Dictionary {
                entries: entries.clone(),
                codes: compress(codes, flags).into(),
                nulls: filter_nulls(nulls.as_ref(), flags),
            }),
        })
    }

    pub fn slice(&self, first: usize, rows: usize) -> Self {
        match self {
            Self::Flat(array) => Self::Flat(array.slice(first, rows)),
            Self::Constant(constant) => Self::constant(constant.value.clone(), rows),
            Self::Narrow(narrow) => {
                Self::narrow(narrow.data_type.clone(), narrow.integers.slice(first, rows))
            }
            Self::Templated(Templated { template, numbers }) => {
                Self::templated(template.clone(), numbers.slice(first, rows))
            }
            Self::Uuids(uuids) => Self::Uuids(uuids.slice(first, rows)),
            Self::Dictionary(Dictionary { entries, codes, nulls }) => Self::Dictionary(Dictionary {
                entries: entries.clone(),
                codes: codes.slice(first, rows),
                nulls: slice_nulls(nulls.as_ref(), first, rows),
            }),
        }
    }

    /// About what the column would take if it were flat, and each row had its own copy of its value.
    pub fn flat_bytes(&self) -> usize {
        let rows = self.len();
        let values = match self {
            Self::Flat(array) => return column_bytes(array),
            Self::Dictionary(Dictionary { entries, codes, .. })
                if let Self::Flat(array) = &entries.column =>
            {
                rows_bytes(array, codes)
            }
            _ => rows * self.largest_row_bytes(),
        };
        ARRAY_OVERHEAD_BYTES + values + rows / 8
    }

    /// An upper bound on [`Self::flat_bytes`] that takes no pass over a dictionary's codes.
    pub fn most_flat_bytes(&self) -> usize {
        match self {
            Self::Dictionary(_) => ARRAY_OVERHEAD_BYTES + self.len() * (self.largest_row_bytes() + 1),
            _ => self.flat_bytes(),
        }
    }

    /// An upper bound on what one row takes when it is flat.
    pub fn largest_row_bytes(&self) -> usize {
        match self {
            Self::Flat(array) | Self::Constant(Constant { value: array, .. }) => largest_row_bytes(array),
            Self::Narrow(narrow) => narrow.data_type.primitive_width().unwrap_or_default(),
            Self::Templated(templated) => size_of::<u128>() + templated.template.length(),
            Self::Uuids(_) => size_of::<u128>() + Uuids::LENGTH,
            Self::Dictionary(Dictionary { entries, .. }) => {
                *entries.largest_bytes.get_or_init(|| entries.column.largest_row_bytes())
            }
        }
    }

    /// What the column keeps alive, including all of a dictionary's entries, which other columns may share.
    pub fn memory_bytes(&self) -> usize {
        let buffers = match self {
            Self::Flat(array) | Self::Constant(Constant { value: array, .. }) => {
                array.get_buffer_memory_size()
            }
            Self::Narrow(narrow) => narrow.integers.memory_bytes(),
            Self::Templated(templated) => templated.numbers.memory_bytes(),
            Self::Uuids(uuids) => uuids.memory_bytes(),
            Self::Dictionary(Dictionary { entries, codes, .. }) => {
                codes.inner().capacity() + codes.len() / 8 + entries.column.memory_bytes()
            }
        };
        ARRAY_OVERHEAD_BYTES + buffers
    }
}

pub fn flatten_all(columns: &[Column]) -> Result<Vec<ArrayRef>> {
    columns.iter().map(Column::flatten).collect()
}

impl Constant {
    /// An array of one row.
    pub fn value(&self) -> &ArrayRef {
        &self.value
    }

    fn is_null(&self) -> bool {
        self.value.logical_null_count() > 0
    }
}

impl Dictionary {
    pub fn entries(&self) -> &Arc<Entries> {
        &self.entries
    }

    /// Each is the number of an entry, even under a null.
    pub fn codes(&self) -> &ScalarBuffer<u32> {
        &self.codes
    }

    /// This includes the rows whose entry is null. `None` if no row is null.
    pub fn nulls(&self) -> Option<&NullBuffer> {
        self.nulls.as_ref()
    }

    fn look_up(&self) -> Result<Column> {
        let nulls = self.nulls.clone();
        Ok(match &self.entries.column {
            Column::Narrow(Narrow { data_type, integers }) => {
                Column::narrow(data_type.clone(), integers.take_with_nulls(&self.codes, nulls))
            }
            Column::Templated(Templated { template, numbers }) => {
                Column::templated(template.clone(), numbers.take_with_nulls(&self.codes, nulls))
            }
            Column::Uuids(uuids) => Column::Uuids(uuids.take_with_nulls(&self.codes, nulls)),
            Column::Flat(array) if let Some(booleans) = array.as_boolean_opt() => {
                Column::Flat(Arc::new(BooleanArray::new(take_flags(booleans.values(), &self.codes), nulls)))
            }
            flat => Column::Flat(take(&flat.flatten()?, &UInt32Array::new(self.codes.clone(), nulls))?),
        })
    }
}

impl Entries {
    /// `column` must be neither a constant nor a dictionary.
    pub fn new(column: Column) -> Arc<Self> {
        static NEXT_ID: AtomicU64 = AtomicU64::new(0);
        assert!(!matches!(column, Column::Constant(_) | Column::Dictionary(_)));
        Arc::new(Self { id: NEXT_ID.fetch_add(1, Ordering::Relaxed), column, largest_bytes: OnceLock::new() })
    }

    /// A number that no other entries in this process have, under which work on these can be remembered.
    pub fn id(&self) -> u64 {
        self.id
    }

    pub fn column(&self) -> &Column {
        &self.column
    }
}
