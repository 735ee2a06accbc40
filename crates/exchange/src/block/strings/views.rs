//! Strings in Arrow's form, as the encoder takes them apart and as the decoder puts them together.

use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, BinaryViewArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::{Buffer, NullBuffer, ScalarBuffer};
use crossdock_batch::Column;
use crossdock_protocol::Result;

use crate::block::frame;
use crate::block::wire::{Growing, damaged};

/// No string has this view: an empty one has no bytes after its length.
pub const NULL: u128 = 1 << 127;

/// The rows of a column. That of a null is an empty string, and its view is [`NULL`].
pub struct Views {
    pub views: ScalarBuffer<u128>,
    buffers: Arc<[Buffer]>,
}

impl Views {
    pub fn of(column: &Column, nulls: Option<&NullBuffer>) -> Result<Self> {
        let array = column.flatten()?;
        let (views, buffers, _) = match array.as_string_view_opt() {
            Some(text) => text.clone().into_parts(),
            None => array.as_binary_view().clone().into_parts(),
        };
        let views = match nulls {
            Some(nulls) => with_nulls(views.to_vec(), nulls, NULL).into(),
            None => views,
        };
        Ok(Self { views, buffers })
    }

    /// The value, and whatever follows it in its buffer.
    #[inline]
    pub fn bytes_from<'a>(&'a self, view: &'a u128) -> &'a [u8] {
        if *view as u32 <= MAX_INLINE_VIEW_LEN {
            return &bytemuck::bytes_of(view)[4..];
        }
        &self.buffers[(view >> 64) as u32 as usize][(view >> 96) as usize..]
    }

    #[inline]
    pub fn get(&self, row: usize) -> Option<&[u8]> {
        let view = &self.views[row];
        (*view != NULL).then(|| &self.bytes_from(view)[..*view as u32 as usize])
    }

    pub fn iter(&self) -> impl ExactSizeIterator<Item = Option<&[u8]>> {
        (0..self.views.len()).map(|row| self.get(row))
    }
}

/// Puts `marker` in every row that is null.
pub fn with_nulls<T: Copy>(mut values: Vec<T>, nulls: &NullBuffer, marker: T) -> Vec<T> {
    (!nulls.inner()).set_indices().for_each(|row| values[row] = marker);
    values
}

/// What a string takes in an array that shares nothing.
pub fn flat_bytes(view: u128) -> usize {
    let length = view as u32;
    size_of::<u128>() + if length > MAX_INLINE_VIEW_LEN { length as usize } else { 0 }
}

/// The strings of the batch being decoded.
#[derive(Default)]
pub struct Text {
    /// Every string, one after another, even those that also lie in their views. The views call this buffer 0.
    pub bytes: Growing<u8>,
    any_outside_view: bool,
    /// Whether any string begins with a byte that continues a UTF-8 character.
    any_split_character: bool,
}

impl Text {
    /// Must be shown a view of every string that is appended to `bytes`.
    pub fn note(&mut self, views: &[u128], longest: usize) {
        self.any_outside_view |= longest > MAX_INLINE_VIEW_LEN as usize;
        self.any_split_character |=
            views.iter().fold(false, |any, view| any | ((view >> 32) as u8 & 0xc0 == 0x80));
    }

    /// Ends the batch. The views must be of these strings, or empty.
    pub fn finish(&mut self, views: Vec<u128>, nulls: Option<NullBuffer>, is_text: bool) -> Result<ArrayRef> {
        assert!(nulls.as_ref().is_none_or(|nulls| nulls.len() == views.len()));
        let bytes = self.bytes.finish();
        let any_split_character = std::mem::take(&mut self.any_split_character);
        if is_text && (any_split_character || simdutf8::basic::from_utf8(&bytes).is_err()) {
            return Err(damaged("its text is not UTF-8"));
        }
        let needs_bytes = std::mem::take(&mut self.any_outside_view);
        let buffers = Vec::from_iter(needs_bytes.then(|| Buffer::from_vec(bytes)));
        // SAFETY: lists are read into well-formed views of ranges within `bytes`, and there is one
        // for each bit of `nulls`.
        let binary = unsafe { BinaryViewArray::new_unchecked(views.into(), buffers.into(), nulls) };
        if !is_text {
            return Ok(Arc::new(binary));
        }
        // SAFETY: all the strings together are UTF-8. Each begins at a character, and ends where the next begins.
        Ok(Arc::new(unsafe { binary.to_string_view_unchecked() }))
    }
}

/// Offsets into a column's bytes have 32 bits.
pub fn check_size(bytes: usize) -> Result<()> {
    if bytes <= frame::MAX_BYTES { Ok(()) } else { Err(frame::too_large()) }
}
