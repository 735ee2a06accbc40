//! Packs the key columns of a row into a few 64-bit words, which are equal when the keys are.
//!
//! A fixed-width value takes its own bits, and one more that says whether it is null. A string
//! takes two words: its view if it is short enough to be one, and otherwise its length and its
//! number in a [`Dictionary`]. A nested value is encoded as a string.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayData, ArrayRef, AsArray, BinaryViewArray, BooleanArray, make_array, make_view, new_null_array,
};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use arrow::row::{RowConverter, SortField};
use crossdock_batch::{Column, Integers, Width, with_values};
use crossdock_keys::normalize;
use crossdock_protocol::{ErrorKind, Result};

use super::dictionary::{Dictionary, PASS_STRINGS};

const LONGEST_INLINE_STRING: u32 = 12;

const RECENT_VIEWS: usize = 1024;

/// No string has this length.
const NULL_STRING: u64 = u32::MAX as u64;

pub(super) struct KeyLayout {
    fields: Vec<Field>,
    /// Words that hold only null flags are left out until a null needs them.
    pub words: usize,
    pub most_words: usize,
    pub dictionary: Dictionary,
}

struct Field {
    data_type: DataType,
    kind: Kind,
    value: Place,
    null: Place,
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
            fields.push(Field { data_type: data_type.clone(), kind, value, null: Place::default() });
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

    /// Replaces `keys` by the words of each row in turn.
    pub fn pack(&mut self, columns: &[Column], keys: &mut Vec<u64>) -> Result<()> {
        keys.clear();
        keys.resize(columns[0].len() * self.words, 0);
        for (field, column) in self.fields.iter().zip(columns) {
            if let Column::Narrow(narrow) = column {
                field.put_integers(keys.chunks_exact_mut(self.words), narrow.integers());
                field.set_nulls(keys, self.words, narrow.integers().nulls());
                continue;
            }
            let column = normalize(&column.flatten()?);
            let place = field.value;
            let rows = keys.chunks_exact_mut(self.words);
            match &field.kind {
                Kind::AlwaysNull => continue,
                Kind::Boolean => {
                    let bits = column.as_boolean().values();
                    rows.zip(bits).for_each(|(key, bit)| key[place.word] |= u64::from(bit) << place.shift);
                }
                Kind::Fixed(1) => put::<u8>(rows, &column, place, u64::from),
                Kind::Fixed(2) => put::<u16>(rows, &column, place, u64::from),
                Kind::Fixed(4) => put::<u32>(rows, &column, place, u64::from),
                Kind::Fixed(8) => put::<u64>(rows, &column, place, u64::from),
                Kind::NarrowDecimal => put::<i128>(rows, &column, place, |value| value as u64),
                Kind::Fixed(_) => {
                    let data = column.to_data();
                    for (key, value) in rows.zip(data.buffer::<u64>(0).chunks_exact(2)) {
                        key[place.word..place.word + 2].copy_from_slice(value);
                    }
                }
                Kind::String => match column.as_string_view_opt() {
                    Some(text) => put_strings(
                        keys,
                        self.words,
                        &text.clone().to_binary_view(),
                        place,
                        &mut self.dictionary,
                    ),
                    None => {
                        put_strings(keys, self.words, column.as_binary_view(), place, &mut self.dictionary)
                    }
                },
                Kind::Nested(converter) => {
                    let encoded = converter.convert_columns(&[column])?;
                    let strings = BinaryViewArray::from_iter_values(encoded.iter().map(|row| row.data()));
                    put_strings(keys, self.words, &strings, place, &mut self.dictionary);
                    continue;
                }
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

    /// The inverse of [`Self::pack`]. The columns share no memory with this layout.
    pub fn unpack(&self, keys: &[u64]) -> Result<Vec<ArrayRef>> {
        self.fields.iter().map(|field| self.unpack_field(field, keys)).collect()
    }

    fn unpack_field(&self, field: &Field, keys: &[u64]) -> Result<ArrayRef> {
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
        let buffer: Buffer = match &field.kind {
            Kind::AlwaysNull => return Ok(new_null_array(&field.data_type, rows.len())),
            Kind::Boolean => {
                let bits: BooleanBuffer = values.map(|bits| bits & 1 == 1).collect();
                return Ok(Arc::new(BooleanArray::new(bits, nulls())));
            }
            Kind::String if field.data_type.is_string() => {
                let strings = self.strings(keys, word)?;
                // SAFETY: each is a whole string of a text column, which `pack` copied.
                return Ok(Arc::new(unsafe { strings.to_string_view_unchecked() }));
            }
            Kind::String => return Ok(Arc::new(self.strings(keys, word)?)),
            Kind::Nested(converter) => {
                let (strings, parser) = (self.strings(keys, word)?, converter.parser());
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

    /// A short string's words are its view already. A long one is copied out of the dictionary.
    fn strings(&self, keys: &[u64], word: usize) -> Result<BinaryViewArray> {
        let keys = keys.chunks_exact(self.words);
        let is_long = |length: u64| length != NULL_STRING && length as u32 > LONGEST_INLINE_STRING;
        let long_bytes: u64 = keys.clone().map(|key| key[word]).filter(|&length| is_long(length)).sum();
        if long_bytes > u64::from(u32::MAX) {
            return Err(ErrorKind::OutOfMemory.with("the keys of one batch of groups exceed 4 GiB"));
        }
        let mut buffer = Vec::with_capacity(long_bytes as usize);
        let views = keys.clone().map(|key| match key[word] {
            NULL_STRING => 0,
            length if is_long(length) => {
                let string = self.dictionary.string(key[word + 1] as u32);
                let view = make_view(string, 0, buffer.len() as u32);
                buffer.extend_from_slice(string);
                view
            }
            low => u128::from(low) | u128::from(key[word + 1]) << 64,
        });
        let views: Vec<_> = views.collect();
        let nulls = NullBuffer::from_iter(keys.map(|key| key[word] != NULL_STRING));
        let nulls = (nulls.null_count() > 0).then_some(nulls);
        let buffers: Vec<_> = (!buffer.is_empty()).then(|| Buffer::from_vec(buffer)).into_iter().collect();
        // SAFETY: a short view is a copy of a valid one, and a long one was made for its place in the buffer.
        Ok(unsafe { BinaryViewArray::new_unchecked(views.into(), buffers.into(), nulls) })
    }
}

impl Field {
    fn is_string(&self) -> bool {
        matches!(self.kind, Kind::String | Kind::Nested(_))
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

/// `keys` has `words` words for each row.
fn put_strings(
    keys: &mut [u64],
    words: usize,
    strings: &BinaryViewArray,
    place: Place,
    dictionary: &mut Dictionary,
) {
    let views = &strings.views()[..];
    let mut has_long = false;
    for (key, &view) in keys.chunks_exact_mut(words).zip(views) {
        key[place.word..place.word + 2].copy_from_slice(&[view as u64, (view >> 64) as u64]);
        has_long |= view as u32 > LONGEST_INLINE_STRING;
    }
    if !has_long {
        return;
    }
    let mut is_long =
        BooleanBuffer::collect_bool(views.len(), |row| views[row] as u32 > LONGEST_INLINE_STRING);
    if let Some(nulls) = strings.nulls() {
        is_long &= nulls.inner();
    }
    let mut set = |row: usize, number: u32| {
        keys[row * words + place.word..][..2].copy_from_slice(&[u64::from(views[row] as u32), number.into()]);
    };
    // Rows from one dictionary of a file have the same views, so most strings need not be hashed.
    let mut recent = [(0, 0); RECENT_VIEWS];
    let place_in_recent =
        |view: u128| ((view >> 96) as usize).wrapping_mul(0x9e37_79b9) / 0x40_0000 % RECENT_VIEWS;
    let mut long_rows = is_long.set_indices().peekable();
    let mut unknown_rows = Vec::with_capacity(PASS_STRINGS);
    let mut unknown_strings = Vec::with_capacity(PASS_STRINGS);
    while long_rows.peek().is_some() {
        for row in long_rows.by_ref() {
            match recent[place_in_recent(views[row])] {
                (view, number) if view == views[row] => set(row, number),
                _ => unknown_rows.push(row),
            }
            if unknown_rows.len() == PASS_STRINGS {
                break;
            }
        }
        unknown_strings.extend(unknown_rows.iter().map(|&row| strings.value(row)));
        dictionary.number_all(&unknown_strings, |position, number| {
            let row = unknown_rows[position];
            set(row, number);
            recent[place_in_recent(views[row])] = (views[row], number);
        });
        unknown_rows.clear();
        unknown_strings.clear();
    }
}
