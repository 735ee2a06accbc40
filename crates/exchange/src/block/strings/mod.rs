//! Strings and byte strings. A column's first byte says what follows: `runs` of a `list`, `serials`,
//! or else a dictionary of that many entries, and then a lane of codes.

mod dictionary;
mod hexadecimal;
mod list;
mod serials;

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use arrow::datatypes::DataType;
use crossdock_protocol::Result;
use dictionary::Dictionary;
use list::{List, ListDecoder, Scratch};
use serials::Serials;

use super::column::{ValueDecoder, ValueEncoder, for_each_null};
use super::lane::{Lane, Packing};
use super::wire::{Growing, Input, Parts, capacity_bytes};
use super::{damaged, frame, runs};

const LIST: u8 = 0;
const SERIALS: u8 = u8::MAX;

/// `None` for a type that is not ours. The same goes for [`decoder`].
pub fn encoder(data_type: &DataType) -> Option<Box<dyn ValueEncoder>> {
    matches!(data_type, DataType::Utf8View | DataType::BinaryView)
        .then(|| Box::<StringEncoder>::default() as _)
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

/// Each chunk starts out with a dictionary, or with serials if its first batch is too much for one.
/// Either becomes a list when a row does not fit. Only one of the three holds rows.
#[derive(Default)]
struct StringEncoder {
    dictionary: Dictionary,
    serials: Serials,
    list: List,
    views_with_nulls: Vec<u128>,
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
            for_each_null(nulls, |row| self.views_with_nulls[row] = NULL);
            rows.views = &self.views_with_nulls;
        }
        let null_count = nulls.map_or(0, NullBuffer::null_count);
        if !self.serials.is_empty() {
            if self.serials.add(rows, null_count) {
                return Ok(());
            }
            self.serials.move_into(&mut self.list)?;
        } else if self.list.len() == 0 {
            let (is_first, added) = (self.dictionary.is_empty(), self.dictionary.add(rows)?);
            if added == rows.views.len() {
                return Ok(());
            }
            if is_first && self.serials.add(rows, null_count) {
                self.dictionary.clear();
                return Ok(());
            }
            self.dictionary.move_into(&mut self.list)?;
            rows.views = &rows.views[added..];
        }
        self.list.add(rows)
    }

    fn encode(&mut self, blocks: &[&[u32]], parts: &mut Parts) -> Result<()> {
        if !self.serials.is_empty() {
            parts.add_round(blocks, |_, output| output.push(SERIALS));
            self.serials.encode(blocks, parts);
            return Ok(());
        }
        if let Some((entries, codes)) = self.dictionary.if_worth_repeating(blocks.len()) {
            let mut header = vec![entries.len() as u8];
            entries.write(
                &(0..entries.len() as u32).collect::<Vec<_>>(),
                entries.prefix(),
                &mut Scratch::default(),
                &mut header,
            );
            let packing = Packing::between(0, entries.len() as i64 - 1);
            parts.add_round(blocks, |rows, output| {
                output.extend_from_slice(&header);
                packing.write(rows, move |row| codes[row].into(), output);
            });
            self.dictionary.clear();
            return Ok(());
        }
        self.dictionary.move_into(&mut self.list)?;
        let (list, prefix, mut scratch) = (&self.list, self.list.prefix(), Scratch::default());
        parts.add_round(blocks, |_, output| output.push(LIST));
        let blocks =
            runs::collapse(blocks, u128::BITS as usize, |row, other| list.are_equal(row, other), parts);
        parts.add_round(&blocks, |rows, output| list.write(rows, prefix, &mut scratch, output));
        self.list.clear();
        Ok(())
    }

    fn memory_bytes(&self) -> usize {
        self.dictionary.memory_bytes()
            + self.serials.memory_bytes()
            + self.list.memory_bytes()
            + capacity_bytes(&self.views_with_nulls)
    }
}

#[derive(Default)]
struct StringDecoder {
    is_text: bool,
    list: ListDecoder,
    views: Growing<u128>,
    /// The bytes of every value, even of those that also lie in their views.
    bytes: Growing<u8>,
    any_outside_view: bool,
}

impl ValueDecoder for StringDecoder {
    fn push(&mut self, input: &mut Input, rows: usize) -> Result<usize> {
        let (views, bytes) = (self.views.get(), self.bytes.get());
        let start = views.len();
        let mut longest = 0;
        let mut read_list = |input: &mut Input, rows, views: &mut _| {
            self.list.read(input, rows, views, bytes).map(|length| longest = length)
        };
        match input.byte()? {
            LIST => runs::expand(input, rows, views, read_list)?,
            SERIALS => longest = serials::read(input, rows, views, bytes)?,
            count => {
                let count = usize::from(count);
                read_list(input, count, views)?;
                // A code beyond the entries, which no encoder writes, is then an empty string.
                let mut entries = [0; 256];
                entries[..count].copy_from_slice(&views[start..]);
                views.truncate(start);
                Lane::read(input, rows)?.unpack(views, |code| entries[usize::from(code as u8)]);
            }
        }
        let any_outside_view = longest > MAX_INLINE_VIEW_LEN as usize;
        self.any_outside_view |= any_outside_view;
        Ok(if any_outside_view { decoded_bytes(&views[start..]) } else { size_of_val(&views[start..]) })
    }

    fn finish(&mut self, nulls: Option<NullBuffer>) -> Result<ArrayRef> {
        let (views, bytes) = (self.views.finish().into(), self.bytes.finish());
        let needs_validation = self.is_text && !bytes.is_ascii();
        let needs_bytes = std::mem::take(&mut self.any_outside_view);
        let buffers = Vec::from_iter(needs_bytes.then(|| Buffer::from_vec(bytes)));
        if needs_validation {
            return Ok(Arc::new(StringViewArray::try_new(views, buffers, nulls).map_err(damaged)?));
        }
        // SAFETY: `ListDecoder::read` and `serials::read` make only well-formed views, of ranges within
        // `bytes`, and there is one for each bit of `nulls`.
        let binary = unsafe { BinaryViewArray::new_unchecked(views, buffers.into(), nulls) };
        if !self.is_text {
            return Ok(Arc::new(binary));
        }
        // SAFETY: text that needs no validation is ASCII, and any range of that is UTF-8.
        Ok(Arc::new(unsafe { binary.to_string_view_unchecked() }))
    }
}

/// Offsets into a column's bytes have 32 bits.
fn check_size(bytes: usize) -> Result<()> {
    if bytes <= frame::MAX_BYTES { Ok(()) } else { Err(frame::too_large()) }
}
