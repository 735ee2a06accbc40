//! Strings and byte strings. A column's first byte says what follows: a `dictionary`, identifiers (`serials` or
//! `uuids`), or `runs` of a `list`.

mod dictionary;
mod fsst;
mod hexadecimal;
mod list;
mod serials;
mod uuids;

use std::sync::Arc;

use self::fsst::Symbols;
use arrow::array::{ArrayRef, AsArray, BinaryViewArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use crossdock_protocol::Result;
use dictionary::Dictionary;
use list::{List, ListDecoder, Scratch};

use super::column::{Validity, ValueDecoder, ValueEncoder};
use super::wire::{Growing, Input, capacity_bytes};
use super::{Hints, damaged, frame, integers, runs};

const LIST: u8 = 0;
const DICTIONARY: u8 = 1;
const SERIALS: u8 = 2;
const UUIDS: u8 = 3;

type Serials = serials::Identifiers<serials::Serial, 1>;
type Uuids = serials::Identifiers<uuids::Uuid, 2>;

/// `None` for a type that is not ours. The same goes for [`decoder`].
pub fn encoder(data_type: &DataType, hints: Hints) -> Option<Box<dyn ValueEncoder>> {
    let symbols = if hints.is_sent { Symbols::Waiting(0) } else { Symbols::Unused };
    matches!(data_type, DataType::Utf8View | DataType::BinaryView)
        .then(|| Box::new(StringEncoder { symbols, ..StringEncoder::default() }) as _)
}

pub fn decoder(data_type: &DataType) -> Option<Box<dyn ValueDecoder>> {
    let decoder = |is_text| Box::new(StringDecoder { is_text, ..StringDecoder::default() }) as _;
    matches!(data_type, DataType::Utf8View | DataType::BinaryView)
        .then(|| decoder(*data_type == DataType::Utf8View))
}

pub fn decoded_bytes(views: &[u128]) -> usize {
    let outside = |view: &u128| if *view as u32 > MAX_INLINE_VIEW_LEN { *view as u32 as usize } else { 0 };
    size_of_val(views) + views.iter().map(outside).sum::<usize>()
}

/// The rows of an array. That of a null is an empty string, and its view is `NULL`.
#[derive(Clone, Copy)]
struct Views<'a> {
    views: &'a [u128],
    buffers: &'a [Buffer],
}

/// No string has this view: an empty one has no bytes after its length.
const NULL: u128 = 1 << 127;

impl<'a> Views<'a> {
    /// The value, and whatever follows it in its buffer.
    fn bytes_from(self, view: &'a u128) -> &'a [u8] {
        if *view as u32 <= MAX_INLINE_VIEW_LEN {
            return &bytemuck::bytes_of(view)[4..];
        }
        &self.buffers[(view >> 64) as u32 as usize][(view >> 96) as usize..]
    }
}

/// Each chunk starts out with a dictionary, and does without once it has too many distinct strings.
#[derive(Default)]
struct StringEncoder {
    dictionary: Dictionary,
    /// Empty unless the dictionary is.
    distinct: Distinct,
    symbols: Symbols,
    scratch: Scratch,
    views_with_nulls: Vec<u128>,
}

/// Strings are held as identifiers for as long as all fit one pattern, and then as a list. Only one of the three holds rows.
#[derive(Default)]
struct Distinct {
    serials: Serials,
    uuids: Uuids,
    list: List,
}

impl Distinct {
    fn is_empty(&self) -> bool {
        self.serials.is_empty() && self.uuids.is_empty() && self.list.len() == 0
    }

    fn add(&mut self, rows: Views) -> Result<()> {
        if self.list.len() == 0 {
            if self.uuids.is_empty() && self.serials.add(rows) {
                return Ok(());
            }
            if self.serials.is_empty() && self.uuids.add(rows) {
                return Ok(());
            }
            self.serials.move_into(&mut self.list)?;
            self.uuids.move_into(&mut self.list)?;
        }
        self.list.add(rows)
    }
}

impl ValueEncoder for StringEncoder {
    fn push(&mut self, array: &ArrayRef, nulls: Option<&NullBuffer>) -> Result<()> {
        let mut rows = match array.as_string_view_opt() {
            Some(text) => Views { views: text.views(), buffers: text.data_buffers() },
            None => Views {
                views: array.as_binary_view().views(),
                buffers: array.as_binary_view().data_buffers(),
            },
        };
        if let Some(nulls) = nulls {
            rows.views.clone_into(&mut self.views_with_nulls);
            (!nulls.inner()).set_indices().for_each(|row| self.views_with_nulls[row] = NULL);
            rows.views = &self.views_with_nulls;
        }
        if self.distinct.is_empty() {
            let added = self.dictionary.add(rows)?;
            if added == rows.views.len() {
                return Ok(());
            }
            self.dictionary.spell_out(|rows| self.distinct.add(rows))?;
            self.dictionary.clear();
            rows.views = &rows.views[added..];
        }
        self.distinct.add(rows)
    }

    fn prepare(&mut self, blocks: usize) -> Result<()> {
        if !self.dictionary.is_worth_repeating(blocks) {
            self.dictionary.spell_out(|rows| self.distinct.add(rows))?;
            self.dictionary.clear();
        }
        self.symbols.observe(&self.distinct.list);
        Ok(())
    }

    fn write(&mut self, rows: &[u32], output: &mut Vec<u8>) -> Result<()> {
        let Distinct { serials, uuids, list } = &self.distinct;
        if !self.dictionary.is_empty() {
            output.push(DICTIONARY);
            self.dictionary.write(rows, &mut self.scratch, output);
        } else if !serials.is_empty() {
            output.push(SERIALS);
            serials.write(rows, output);
        } else if !uuids.is_empty() {
            output.push(UUIDS);
            uuids.write(rows, output);
        } else {
            output.push(LIST);
            let mut rows = rows.to_vec();
            let bits = 8 * list.bytes() / list.len().max(1);
            runs::collapse(
                &mut rows,
                bits,
                |row, other| list.are_equal(row as usize, other as usize),
                output,
            );
            list.write(&rows, &self.symbols, &mut self.scratch, output);
        }
        Ok(())
    }

    fn clear(&mut self) {
        self.dictionary.clear();
        self.distinct.serials.clear();
        self.distinct.uuids.clear();
        self.distinct.list.clear();
    }

    fn staged_bytes(&self) -> usize {
        let Distinct { serials, uuids, list } = &self.distinct;
        let list_bytes = list.bytes() + size_of::<u32>() * list.len();
        self.dictionary.staged_bytes() + serials.staged_bytes() + uuids.staged_bytes() + list_bytes
    }

    fn memory_bytes(&self) -> usize {
        let Distinct { serials, uuids, list } = &self.distinct;
        let distinct_bytes = serials.memory_bytes() + uuids.memory_bytes() + list.memory_bytes();
        self.dictionary.memory_bytes() + distinct_bytes + capacity_bytes(&self.views_with_nulls)
    }
}

/// The strings of the batch being decoded.
#[derive(Default)]
struct Text {
    /// Every string, one after another, even those that also lie in their views. The views call this buffer 0.
    bytes: Growing<u8>,
    any_outside_view: bool,
    /// Whether any string begins with a byte that continues a UTF-8 character.
    any_split_character: bool,
}

impl Text {
    /// Must be shown a view of every string that is appended to `bytes`.
    fn note(&mut self, views: &[u128], longest: usize) {
        self.any_outside_view |= longest > MAX_INLINE_VIEW_LEN as usize;
        self.any_split_character |=
            views.iter().fold(false, |any, view| any | ((view >> 32) as u8 & 0xc0 == 0x80));
    }
}

#[derive(Default)]
struct StringDecoder {
    is_text: bool,
    list: ListDecoder,
    views: Growing<u128>,
    text: Text,
}

impl ValueDecoder for StringDecoder {
    fn push(&mut self, input: &mut Input, validity: Validity) -> Result<usize> {
        let Self { list, text, .. } = self;
        let views = self.views.get();
        let start = views.len();
        let rows = validity.valid_rows;
        match input.byte()? {
            LIST => {
                runs::expand(input, rows, views, |input, rows, views| list.read(input, rows, views, text))?
            }
            SERIALS => Serials::read(input, rows, views, text)?,
            UUIDS => Uuids::read(input, rows, views, text)?,
            DICTIONARY => {
                let count = usize::from(input.byte()?);
                list.read(input, count, views, text)?;
                // A code beyond the entries, which no encoder writes, is then an empty string.
                let mut entries = [0; 256];
                entries[..count].copy_from_slice(&views[start..]);
                views.truncate(start);
                integers::read(input, rows, views, |code| entries[usize::from(code as u8)])?;
            }
            _ => return Err(damaged("strings have an unknown encoding")),
        }
        validity.spread(views);
        Ok(if text.any_outside_view { decoded_bytes(&views[start..]) } else { size_of_val(&views[start..]) })
    }

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let views = self.views.finish().into();
        let bytes = self.text.bytes.finish();
        let any_split_character = std::mem::take(&mut self.text.any_split_character);
        if self.is_text && (any_split_character || simdutf8::basic::from_utf8(&bytes).is_err()) {
            return Err(damaged("its text is not UTF-8"));
        }
        let needs_bytes = std::mem::take(&mut self.text.any_outside_view);
        let buffers = Vec::from_iter(needs_bytes.then(|| Buffer::from_vec(bytes)));
        // SAFETY: lists and identifiers are read into well-formed views of ranges within `bytes`, and there is one
        // for each bit of `nulls`.
        let binary = unsafe { BinaryViewArray::new_unchecked(views, buffers.into(), nulls) };
        if !self.is_text {
            return Ok(Arc::new(binary));
        }
        // SAFETY: all the strings together are UTF-8. Each begins at a character, and ends where the next begins.
        Ok(Arc::new(unsafe { binary.to_string_view_unchecked() }))
    }
}

/// Offsets into a column's bytes have 32 bits.
fn check_size(bytes: usize) -> Result<()> {
    if bytes <= frame::MAX_BYTES { Ok(()) } else { Err(frame::too_large()) }
}
