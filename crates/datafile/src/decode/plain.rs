//! Values in Parquet's plain encoding: numbers back to back, and strings each after its length.

use std::sync::Arc;

use arrow::array::{ArrayData, ArrayRef, BinaryViewArray, StringViewArray, make_array};
use arrow::buffer::{BooleanBuffer, Buffer, NullBuffer};
use arrow::datatypes::{ArrowNativeType, DataType};
use bytemuck::Pod;
use crossdock_batch::{Column, Integers, Uuids, Width, expand, is_narrowable, set_rows, take_values};
use crossdock_protocol::Result;
use parquet::basic::Type as PhysicalType;
use parquet::schema::types::ColumnDescriptor;

use super::damaged;
use super::identifiers::{Identifiers, LENGTH_BYTES, Parsed};
use super::pages::{Pages, too_short};
use crate::memory::Held;

/// A view holds a string of up to this length by itself.
const INLINE_BYTES: usize = 12;
const VIEW_BYTES: usize = 16;
/// How much of a page is read at a time to find the lengths of strings that are skipped.
const SKIP_BYTES: usize = 8 << 10;
/// A batch's strings are reserved by the average length in their page. They may pass that up to this size unreserved.
const UNRESERVED_BYTES: usize = 8 << 20;

pub(super) struct Plain {
    layout: Layout,
    /// As the file has it.
    data_type: DataType,
    /// The values that the current page has yet to give.
    left: usize,
    /// Bytes that were read past the last string, from a page that is not in memory.
    carried: Vec<u8>,
    held_for_long_strings: Held,
    identifiers: Identifiers,
}

#[derive(Clone, Copy)]
enum Layout {
    Four,
    Eight,
    /// A decimal of this many bytes.
    BigEndian(usize),
    Strings,
}

impl Layout {
    /// `None` for strings.
    fn width(self) -> Option<usize> {
        match self {
            Self::Four => Some(4),
            Self::Eight => Some(8),
            Self::BigEndian(width) => Some(width),
            Self::Strings => None,
        }
    }

    /// What the first `values` of `page` take. `None` if it has fewer.
    fn bytes_of(self, page: &[u8], values: usize) -> Option<usize> {
        let bytes = self.width().map_or_else(|| string_bytes(page, values), |width| Some(values * width));
        bytes.filter(|&bytes| bytes <= page.len())
    }

    /// The bytes of the wanted values at the start of `page`, and what they take there together with the unwanted.
    fn pick(self, page: &[u8], wanted: &BooleanBuffer) -> Option<(Vec<u8>, usize)> {
        /// The page is seldom in the processor's cache, and a loop without calls has many loads under way at once.
        fn fixed<const WIDTH: usize>(page: &[u8], wanted: &BooleanBuffer) -> Option<(Vec<u8>, usize)> {
            let values = page.as_chunks::<WIDTH>().0.get(..wanted.len())?;
            Some((take_values(values, &set_rows(wanted)).into_flattened(), size_of_val(values)))
        }
        match self {
            Self::Four => fixed::<4>(page, wanted),
            Self::Eight => fixed::<8>(page, wanted),
            _ => self.pick_runs(page, wanted),
        }
    }

    fn pick_runs(self, page: &[u8], wanted: &BooleanBuffer) -> Option<(Vec<u8>, usize)> {
        let mut rest = page;
        let mut pass = |values: usize| rest.split_off(..self.bytes_of(rest, values)?);
        let mut picked = Vec::new();
        let mut next = 0;
        for (start, end) in wanted.set_slices() {
            pass(start - next)?;
            picked.extend_from_slice(pass(end - start)?);
            next = end;
        }
        pass(wanted.len() - next)?;
        Some((picked, page.len() - rest.len()))
    }
}

impl Plain {
    /// `None` for a type that is left to the `parquet` crate.
    pub fn new(column: &ColumnDescriptor, data_type: &DataType, held_for_long_strings: Held) -> Option<Self> {
        let is_decimal = matches!(data_type, DataType::Decimal128(..));
        let layout = match (column.physical_type(), data_type.primitive_width()) {
            (PhysicalType::INT32 | PhysicalType::FLOAT, width) if is_decimal || width == Some(4) => {
                Layout::Four
            }
            (PhysicalType::INT64 | PhysicalType::DOUBLE, width) if is_decimal || width == Some(8) => {
                Layout::Eight
            }
            (PhysicalType::FIXED_LEN_BYTE_ARRAY, _)
                if is_decimal && (1..=16).contains(&column.type_length()) =>
            {
                Layout::BigEndian(column.type_length() as usize)
            }
            (PhysicalType::BYTE_ARRAY, _)
                if matches!(data_type, DataType::Utf8View | DataType::BinaryView) =>
            {
                Layout::Strings
            }
            _ => return None,
        };
        Some(Self {
            layout,
            data_type: data_type.clone(),
            left: 0,
            carried: Vec::new(),
            held_for_long_strings,
            identifiers: Identifiers::default(),
        })
    }

    pub fn begin_page(&mut self, values: usize) {
        self.left = values;
        self.carried.clear();
    }

    /// About what the page's next `count` values take.
    pub fn expected_bytes(&self, pages: &Pages, count: usize) -> usize {
        (pages.remaining() + self.carried.len()).div_ceil(self.left.max(1)) * count.min(self.left)
    }

    /// The next `count` rows, of which those in `nulls` take no room in the page.
    pub fn read(&mut self, pages: &mut Pages, count: usize, nulls: Option<NullBuffer>) -> Result<Column> {
        let values = count - nulls.as_ref().map_or(0, NullBuffer::null_count);
        let column = match self.layout {
            Layout::Four => self.column_of(numbers::<i32>(pages, values)?, nulls)?,
            Layout::Eight => self.column_of(numbers::<i64>(pages, values)?, nulls)?,
            Layout::BigEndian(width @ ..=8) => {
                let value = |bytes| i64::from_be_bytes(bytes) >> (64 - 8 * width);
                self.column_of(overlapping(pages, values, width, value)?, nulls)?
            }
            Layout::BigEndian(width) => {
                let value = |bytes| i128::from_be_bytes(bytes) >> (128 - 8 * width);
                let wide =
                    self.reinterpreted(spread(overlapping(pages, values, width, value)?, &nulls), nulls)?;
                Column::narrow_if_possible(wide)
            }
            Layout::Strings => {
                let (views, bytes) = self.strings(pages, values)?;
                Column::Flat(self.string_array(spread(views, &nulls), bytes, nulls)?)
            }
        };
        self.left -= values;
        Ok(column)
    }

    /// Like [`Self::read`], but gives `None`, with nothing consumed, unless the rows are UUIDs or fit a template.
    pub fn read_identifiers(
        &mut self,
        pages: &mut Pages,
        rows: usize,
        nulls: &Option<NullBuffer>,
    ) -> Result<Option<Column>> {
        let count = rows - nulls.as_ref().map_or(0, NullBuffer::null_count);
        let stride = self.identifiers.stride(pages.remaining() + self.carried.len(), self.left, count);
        let Some(stride) = stride.filter(|_| self.data_type == DataType::Utf8View) else { return Ok(None) };
        let length = count * stride;
        if pages.in_memory().is_none() {
            let missing = length.saturating_sub(self.carried.len());
            pages.read_onto(&mut self.carried, missing)?;
        }
        let bytes = &pages.in_memory().unwrap_or(&self.carried)[..length];
        let Some(parsed) = self.identifiers.parse(bytes, stride) else { return Ok(None) };
        pages.skip(self.drop_carried(length))?;
        self.carried.shrink_to_fit();
        self.left -= count;
        Ok(Some(match parsed {
            Parsed::Templated(template, numbers) => {
                Column::templated(template, Integers::measured(spread(numbers, nulls), nulls.clone()))
            }
            Parsed::Uuids { ten, values } => {
                Column::Uuids(Uuids::new(ten, spread(values, nulls), nulls.clone()))
            }
        }))
    }

    /// Passes as many values as `wanted` has flags, and copies out only those that are set. `None`, with
    /// nothing consumed, unless the page is in memory.
    pub fn pick(&mut self, pages: &mut Pages, wanted: &BooleanBuffer) -> Result<Option<Column>> {
        let Some(page) = pages.in_memory() else { return Ok(None) };
        let (picked, length) = self.layout.pick(page, wanted).ok_or_else(too_short)?;
        pages.skip(length)?;
        let (left, count) = (self.left - wanted.len(), wanted.count_set_bits());
        self.left = count;
        let column = self.read(&mut Pages::of_bytes(picked.into()), count, None)?;
        self.left = left;
        Ok(Some(column))
    }

    pub fn skip(&mut self, pages: &mut Pages, values: usize) -> Result<()> {
        let bytes = match (pages.in_memory(), self.layout.width()) {
            (_, Some(width)) => values * width,
            (Some(page), None) => string_bytes(page, values).ok_or_else(too_short)?,
            (None, None) => self.skip_to_last_string(pages, values)?,
        };
        self.left -= values;
        pages.skip(bytes)
    }

    /// Passes `count` strings without holding any of them. Returns how many bytes of the last are still in `pages`.
    fn skip_to_last_string(&mut self, pages: &mut Pages, count: usize) -> Result<usize> {
        // It counts from the start of `carried`, and may lie beyond its end.
        let mut position = 0;
        for _ in 0..count {
            if position + LENGTH_BYTES > self.carried.len() {
                pages.skip(self.drop_carried(position))?;
                pages.read_onto(&mut self.carried, SKIP_BYTES.min(pages.remaining()))?;
                position = 0;
            }
            position = end_of_string(&self.carried, position).ok_or_else(too_short)?;
        }
        Ok(self.drop_carried(position))
    }

    /// Drops the first `length` carried bytes. Returns how many of those were missing.
    fn drop_carried(&mut self, length: usize) -> usize {
        length - self.carried.drain(..length.min(self.carried.len())).len()
    }

    /// `values` has none for the nulls.
    fn column_of<T: Width + Pod>(&self, values: Vec<T>, nulls: Option<NullBuffer>) -> Result<Column> {
        let values = spread(values, &nulls);
        match is_narrowable(&self.data_type) {
            true => Ok(Column::narrow(self.data_type.clone(), Integers::measured(values, nulls))),
            false => self.reinterpreted(values, nulls).map(Column::Flat),
        }
    }

    fn reinterpreted<T: ArrowNativeType>(
        &self,
        values: Vec<T>,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef> {
        let data =
            ArrayData::builder(self.data_type.clone()).len(values.len()).add_buffer(Buffer::from_vec(values));
        Ok(make_array(data.nulls(nulls).build()?))
    }

    /// The page's bytes are read into a buffer for this batch alone, and the views point into it.
    fn strings(&mut self, pages: &mut Pages, count: usize) -> Result<(Vec<u128>, Vec<u8>)> {
        pages.check_room((count * LENGTH_BYTES).saturating_sub(self.carried.len()))?;
        let average_bytes = (pages.remaining() + self.carried.len()) as f64 / self.left.max(1) as f64;
        let guess = |strings: usize| (strings as f64 * average_bytes * 1.02) as usize + 64;
        let mut bytes = Vec::with_capacity(guess(count).max(self.carried.len()) + VIEW_BYTES);
        bytes.append(&mut self.carried);
        let (mut views, mut position) = (Vec::with_capacity(count), 0);
        let mut wanted_end = guess(count);
        while views.len() < count {
            let missing = wanted_end.saturating_sub(bytes.len()).min(pages.remaining());
            self.make_room(&mut bytes, missing + VIEW_BYTES)?;
            pages.read_onto(&mut bytes, missing)?;
            let end = bytes.len();
            bytes.extend([0; VIEW_BYTES]);
            let needed_end = add_views(&bytes, &mut position, &mut views, count);
            bytes.truncate(end);
            if needed_end > end + pages.remaining() {
                return Err(too_short());
            }
            wanted_end = needed_end.max(position + guess(count - views.len()));
        }
        if !pages.unread(bytes.len() - position) {
            self.carried.extend(&bytes[position..]);
        }
        bytes.truncate(position);
        Ok((views, bytes))
    }

    fn make_room(&mut self, bytes: &mut Vec<u8>, added_bytes: usize) -> Result<()> {
        let needed_bytes = bytes.len() + added_bytes;
        if needed_bytes > bytes.capacity().max(UNRESERVED_BYTES) {
            let capacity = needed_bytes.max(bytes.capacity() / 4 * 5);
            // The old buffer is held while it is copied.
            self.held_for_long_strings.grow_to(capacity + bytes.capacity())?;
            bytes.reserve_exact(capacity - bytes.len());
        }
        Ok(())
    }

    fn string_array(
        &self,
        views: Vec<u128>,
        mut bytes: Vec<u8>,
        nulls: Option<NullBuffer>,
    ) -> Result<ArrayRef> {
        let is_text = self.data_type == DataType::Utf8View;
        if is_text && !is_all_text(&mut bytes, &views) {
            return Err(damaged("a string is not valid UTF-8"));
        }
        let (views, buffers) = (views.into(), Arc::from([Buffer::from_vec(bytes)]));
        if is_text {
            // SAFETY: `add_views` made each view from bytes that lie within the buffer, the view of a
            // null is all zeros, and every string has just been checked.
            return Ok(Arc::new(unsafe { StringViewArray::new_unchecked(views, buffers, nulls) }));
        }
        // SAFETY: as above, and these need not be text.
        Ok(Arc::new(unsafe { BinaryViewArray::new_unchecked(views, buffers, nulls) }))
    }
}

/// Checks all the strings in one pass. That is sound if the lengths between them are ASCII, since a
/// character then cannot reach from one string into the next, so any other length is wiped first.
fn is_all_text(bytes: &mut [u8], views: &[u128]) -> bool {
    const NOT_ASCII: u32 = 0x8080_8080;
    if views.iter().fold(0, |lengths, &view| lengths | view as u32) & NOT_ASCII != 0 {
        for view in views.iter().filter(|&&view| view as u32 & NOT_ASCII != 0) {
            let start = (view >> 96) as usize;
            bytes[start - LENGTH_BYTES..start].fill(0);
        }
    }
    simdutf8::basic::from_utf8(bytes).is_ok()
}

/// Adds views until there are `count`, or the next string is not all in `bytes`, which ends with
/// a view's worth of padding. Returns how far the bytes must reach to go on.
fn add_views(bytes: &[u8], position: &mut usize, views: &mut Vec<u128>, count: usize) -> usize {
    let (end, mut at) = (bytes.len() - VIEW_BYTES, *position);
    // A length followed by the string's first bytes is almost a view already.
    let head_at = |at: usize| bytes[at..].first_chunk().map_or(0, |head| u128::from_le_bytes(*head));
    let view = |head: u128, at: usize, length: usize| match length {
        0..=INLINE_BYTES => head & (u128::MAX >> (8 * (INLINE_BYTES - length))),
        _ => u128::from(head as u64) | ((at + LENGTH_BYTES) as u128) << 96,
    };
    // Finding a string means waiting for the length before it. Codes and keys all have one length,
    // so try that first: its loads do not depend on each other.
    let length = head_at(at) as u32 as usize;
    let stride = LENGTH_BYTES + length;
    let places = (0..(count - views.len()).min((end - at) / stride)).map(|index| at + index * stride);
    if places.clone().all(|at| head_at(at) as u32 as usize == length) {
        let run_bytes = places.len() * stride;
        views.extend(places.map(|at| view(head_at(at), at, length)));
        at += run_bytes;
    }
    let mut needed_end = at;
    while views.len() < count {
        let head = head_at(at);
        let length = head as u32 as usize;
        needed_end = at + LENGTH_BYTES + if at + LENGTH_BYTES > end { 0 } else { length };
        if needed_end > end {
            break;
        }
        views.push(view(head, at, length));
        at = needed_end;
    }
    *position = at;
    needed_end
}

/// What the first `count` strings of `page` take. `None` if it has fewer.
fn string_bytes(page: &[u8], count: usize) -> Option<usize> {
    let after = |at: usize| end_of_string(page, at);
    // As in `add_views`, strings of one length are passed without waiting for each length in turn.
    let stride = after(0).unwrap_or(0);
    let even = (0..count).take_while(|index| after(index * stride) == Some((index + 1) * stride)).count();
    (even..count).try_fold(even * stride, |at, _| after(at))
}

/// For the string whose length is at `start`. `None` if `page` ends before that length does.
fn end_of_string(page: &[u8], start: usize) -> Option<usize> {
    Some(start + LENGTH_BYTES + u32::from_le_bytes(*page.get(start..)?.first_chunk()?) as usize)
}

fn numbers<T: Pod>(pages: &mut Pages, count: usize) -> Result<Vec<T>> {
    let length = count * size_of::<T>();
    pages.check_room(length)?;
    if let Some(page) = pages.in_memory() {
        let values = page[..length].chunks_exact(size_of::<T>()).map(bytemuck::pod_read_unaligned).collect();
        return pages.skip(length).map(|()| values);
    }
    let mut values = vec![T::zeroed(); count];
    pages.fill(bytemuck::cast_slice_mut(&mut values))?;
    Ok(values)
}

/// Reads values of `width` bytes. `value` is given each one's bytes and some that follow, which is one load.
fn overlapping<T, const N: usize>(
    pages: &mut Pages,
    count: usize,
    width: usize,
    value: impl Fn([u8; N]) -> T,
) -> Result<Vec<T>> {
    pages.check_room(count * width)?;
    let mut bytes = Vec::with_capacity(count * width + N);
    pages.read_onto(&mut bytes, count * width)?;
    bytes.extend([0; N]);
    Ok((0..count)
        .map(|index| value(bytes[index * width..].first_chunk().copied().unwrap_or([0; N])))
        .collect())
}

/// Puts each value at its row, and zeros at the nulls.
pub(super) fn spread<T: Pod>(values: Vec<T>, nulls: &Option<NullBuffer>) -> Vec<T> {
    match nulls {
        Some(nulls) => expand(values, nulls.inner()),
        None => values,
    }
}
