//! Packs the key columns of a row into a few 64-bit words, which are equal when the keys are.
//!
//! A fixed-width value takes its own bits, and one more that says whether it is null. A string
//! takes two words: its view if it is short enough to be one, and otherwise its length and its
//! number in a [`Dictionary`]. A nested value is encoded as a string.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryViewArray, BooleanArray, make_array, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::row::{RowConverter, SortField};
use crossdock_batch::{Column, Integers, Width, with_values};
use crossdock_keys::normalize;
use crossdock_protocol::Result;

use super::dictionary::Dictionary;
use super::key_strings::{self, EntryNumbers, NULL_STRING, StringWords};

pub(super) struct KeyLayout {
    fields: Vec<Field>,
    /// Words that hold only null flags are left out until a null needs them.
    pub words: usize,
    pub most_words: usize,
    dictionary: Dictionary,
}

struct Field {
    data_type: DataType,
    kind: Kind,
    value: Place,
    null: Place,
    entry_numbers: EntryNumbers,
}

enum Kind {
    AlwaysNull,
    Boolean,
    /// The number of bytes: 1, 2, 4, 8 or 16.
    Fixed(usize),
    /// A decimal whose precision fits in one word.
    NarrowDecimal,
    String,
    Nested(RowConverter),
}

#[derive(Clone, Copy, Default)]
struct Place {
    word: usize,
    shift: usize,
}

/// Finds `bits` free bits in one word, or two new words for 128. `used` counts each word's bits.
fn allocate(used: &mut Vec<usize>, bits: usize) -> Place {
    match used.iter().position(|used| used + bits <= 64) {
        Some(word) => {
            used[word] += bits;
            Place { word, shift: used[word] - bits }
        }
        None => {
            let word = used.len();
            used.resize(word + bits.div_ceil(64).max(1), bits.min(64));
            Place { word, shift: 0 }
        }
    }
}

impl KeyLayout {
    pub fn new(types: &[DataType]) -> Result<Self> {
        let (mut fields, mut used) = (Vec::new(), Vec::new());
        for data_type in types {
            let (kind, bits) = match (data_type, data_type.primitive_width()) {
                (DataType::Null, _) => (Kind::AlwaysNull, 1),
                (DataType::Boolean, _) => (Kind::Boolean, 1),
                (DataType::Decimal128(..=18, _), _) => (Kind::NarrowDecimal, 64),
                (DataType::Utf8View | DataType::BinaryView, _) => (Kind::String, 128),
                (_, Some(bytes @ ..=16)) => (Kind::Fixed(bytes), 8 * bytes),
                _ => (Kind::Nested(RowConverter::new(vec![SortField::new(data_type.clone())])?), 128),
            };
            let value = allocate(&mut used, bits);
            fields.push(Field {
                data_type: data_type.clone(),
                kind,
                value,
                null: Place::default(),
                entry_numbers: EntryNumbers::default(),
            });
        }
        let words = used.len();
        for field in fields.iter_mut().filter(|field| !field.is_string()) {
            field.null = allocate(&mut used, 1);
        }
        Ok(Self { fields, words, most_words: used.len(), dictionary: Dictionary::default() })
    }

    pub fn lacks_room_for_nulls(&self, columns: &[Column]) -> bool {
        self.fields
            .iter()
            .zip(columns)
            .any(|(field, column)| field.null.word >= self.words && column.nulls().is_some())
    }

    /// The dictionary, if a key is just one string and some have been long.
    pub fn dictionary_of_whole_keys(&mut self) -> Option<&mut Dictionary> {
        let is_one_string = matches!(&self.fields[..], [field] if field.is_string());
        (is_one_string && self.dictionary.longest_bytes > 0).then_some(&mut self.dictionary)
    }

    /// What the long strings take.
    pub fn memory_bytes(&self) -> usize {
        self.dictionary.memory_bytes()
            + self.fields.iter().map(|field| field.entry_numbers.memory_bytes()).sum::<usize>()
    }

    /// Forgets the long strings.
    pub fn clear(&mut self) {
        self.dictionary = Dictionary::default();
        self.fields.iter_mut().for_each(|field| field.entry_numbers = EntryNumbers::default());
    }

    /// Replaces `keys` by the words of each row in turn. Work on a column's own dictionary is remembered if that has no
    /// more than `most_entries`.
    pub fn pack(&mut self, columns: &[Column], most_entries: usize, keys: &mut Vec<u64>) -> Result<()> {
        keys.clear();
        keys.resize(columns[0].len() * self.words, 0);
        for (field, column) in self.fields.iter_mut().zip(columns) {
            let mut strings = StringWords {
                keys,
                words: self.words,
                word: field.value.word,
                dictionary: &mut self.dictionary,
            };
            if let (Column::Dictionary(coded), Kind::String) = (column, &field.kind)
                && field.entry_numbers.try_pack(coded, most_entries, &mut strings)
            {
                field.set_nulls(keys, self.words, coded.nulls());
                continue;
            }
            if let Column::Narrow(narrow) = column {
                field.put_integers(keys.chunks_exact_mut(self.words), narrow.integers());
                field.set_nulls(keys, self.words, narrow.integers().nulls());
                continue;
            }
            let column = normalize(&column.flatten()?);
            match &field.kind {
                Kind::AlwaysNull => continue,
                Kind::String => strings.pack(&key_strings::as_bytes(&column)),
                Kind::Nested(converter) => {
                    let encoded = converter.convert_columns(&[column])?;
                    strings.pack(&BinaryViewArray::from_iter_values(encoded.iter().map(|row| row.data())));
                    continue;
                }
                _ => field.put_fixed(keys.chunks_exact_mut(self.words), &column),
            }
            field.set_nulls(keys, self.words, column.nulls());
        }
        Ok(())
    }

    /// How many of `keys` unpack to no more than `bytes` of strings. A string is held once, but is
    /// unpacked for each key that has it.
    pub fn keys_within(&self, keys: &[u64], mut bytes: usize) -> usize {
        let (keys, strings) =
            (keys.chunks_exact(self.words), self.fields.iter().filter(|field| field.is_string()));
        if keys.len() * self.dictionary.longest_bytes <= bytes {
            return keys.len();
        }
        let fitting = keys.take_while(|key| {
            let lengths =
                strings.clone().map(|field| key[field.value.word]).filter(|&word| word != NULL_STRING);
            bytes = bytes.saturating_sub(lengths.map(|word| word as u32 as usize).sum());
            bytes > 0
        });
        fitting.count().max(1)
    }

    pub fn column_count(&self) -> usize {
        self.fields.len()
    }

    /// The inverse of [`Self::pack`], for one column. It shares no memory with this layout.
    pub fn unpack(&self, column: usize, keys: &[u64]) -> Result<ArrayRef> {
        let field = &self.fields[column];
        let (rows, word) = (keys.chunks_exact(self.words), field.value.word);
        let values = rows.clone().map(|key| key[word] >> field.value.shift);
        let nulls = || {
            if field.null.word >= self.words {
                return None;
            }
            let is_valid = |row: usize| keys[row * self.words + field.null.word] >> field.null.shift & 1 == 0;
            Some(NullBuffer::new(BooleanBuffer::collect_bool(rows.len(), is_valid)))
                .filter(|nulls| nulls.null_count() > 0)
        };
        let strings =
            || key_strings::unpack(rows.clone().map(|key| [key[word], key[word + 1]]), &self.dictionary);
        let buffer: Buffer = match &field.kind {
            Kind::AlwaysNull => return Ok(new_null_array(&field.data_type, rows.len())),
            Kind::Boolean => {
                let bits: BooleanBuffer = values.map(|bits| bits & 1 == 1).collect();
                return Ok(Arc::new(BooleanArray::new(bits, nulls())));
            }
            Kind::String if field.data_type.is_string() => {
                let strings = strings()?;
                // SAFETY: each is a whole string of a text column, which `pack` copied.
                return Ok(Arc::new(unsafe { strings.to_string_view_unchecked() }));
            }
            Kind::String => return Ok(Arc::new(strings()?)),
            Kind::Nested(converter) => {
                let (strings, parser) = (strings()?, converter.parser());
                return Ok(converter
                    .convert_rows(strings.iter().flatten().map(|bytes| parser.parse(bytes)))?
                    .swap_remove(0));
            }
            Kind::Fixed(1) => values.map(|bits| bits as u8).collect::<Vec<_>>().into(),
            Kind::Fixed(2) => values.map(|bits| bits as u16).collect::<Vec<_>>().into(),
            Kind::Fixed(4) => values.map(|bits| bits as u32).collect::<Vec<_>>().into(),
            Kind::Fixed(8) => values.collect::<Vec<_>>().into(),
            Kind::NarrowDecimal => values.map(|bits| i128::from(bits as i64)).collect::<Vec<_>>().into(),
            Kind::Fixed(_) => rows
                .clone()
                .map(|key| u128::from(key[word]) | u128::from(key[word + 1]) << 64)
                .collect::<Vec<_>>()
                .into(),
        };
        let data =
            ArrayData::builder(field.data_type.clone()).len(rows.len()).add_buffer(buffer).nulls(nulls());
        Ok(make_array(data.build()?))
    }
}

impl Field {
    fn is_string(&self) -> bool {
        matches!(self.kind, Kind::String | Kind::Nested(_))
    }

    fn put_fixed(&self, rows: KeysMut, column: &ArrayRef) {
        let place = self.value;
        match self.kind {
            Kind::Boolean => {
                let bits = column.as_boolean().values();
                rows.zip(bits).for_each(|(key, bit)| key[place.word] |= u64::from(bit) << place.shift);
            }
            Kind::Fixed(1) => put::<u8>(rows, column, place, u64::from),
            Kind::Fixed(2) => put::<u16>(rows, column, place, u64::from),
            Kind::Fixed(4) => put::<u32>(rows, column, place, u64::from),
            Kind::Fixed(8) => put::<u64>(rows, column, place, u64::from),
            Kind::NarrowDecimal => put::<i128>(rows, column, place, |value| value as u64),
            Kind::Fixed(_) => {
                let data = column.to_data();
                for (key, value) in rows.zip(data.buffer::<u64>(0).chunks_exact(2)) {
                    key[place.word..place.word + 2].copy_from_slice(value);
                }
            }
            Kind::AlwaysNull | Kind::String | Kind::Nested(_) => unreachable!("these have no fixed width"),
        }
    }

    /// Gives each value the bits that it would get from a flat column.
    fn put_integers(&self, keys: KeysMut, integers: &Integers) {
        let Place { word, shift } = self.value;
        with_values!(integers, |values| {
            let pairs = keys.zip(values.iter().map(|&value| Width::widen(value)));
            match self.kind {
                Kind::Fixed(4) => {
                    pairs.for_each(|(key, value)| key[word] |= u64::from(value as u32) << shift)
                }
                Kind::Fixed(16) => pairs.for_each(|(key, value)| {
                    key[word..word + 2].copy_from_slice(&[value as u64, (value >> 63) as u64]);
                }),
                _ => pairs.for_each(|(key, value)| key[word] = value as u64),
            }
        });
    }

    /// `keys` has `words` words for each row.
    fn set_nulls(&self, keys: &mut [u64], words: usize, nulls: Option<&NullBuffer>) {
        if let Some(nulls) = nulls.filter(|nulls| nulls.null_count() > 0) {
            (!nulls.inner()).set_indices().for_each(|row| self.set_null(&mut keys[row * words..]));
        }
    }

    /// Also wipes the value, since a null may hold anything.
    fn set_null(&self, key: &mut [u64]) {
        let Place { word, shift } = self.value;
        match self.kind {
            Kind::String => return key[word..word + 2].copy_from_slice(&[NULL_STRING, 0]),
            Kind::Fixed(16) => key[word..word + 2].fill(0),
            Kind::Fixed(bytes) => key[word] &= !(u64::MAX >> (64 - 8 * bytes) << shift),
            Kind::Boolean => key[word] &= !(1 << shift),
            Kind::NarrowDecimal | Kind::AlwaysNull | Kind::Nested(_) => key[word] = 0,
        }
        key[self.null.word] |= 1 << self.null.shift;
    }
}

type KeysMut<'a> = std::slice::ChunksExactMut<'a, u64>;

fn put<T: ArrowNativeType>(keys: KeysMut, column: &ArrayRef, place: Place, bits: impl Fn(T) -> u64) {
    let data = column.to_data();
    keys.zip(data.buffer::<T>(0)).for_each(|(key, &value)| key[place.word] |= bits(value) << place.shift);
}
