//! A column's strings written end to end, so that one pass can work on them all, and no row is copied twice.

use std::hint::select_unpredictable;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::{Buffer, NullBuffer};
use crossdock_protocol::{ErrorKind, Result};

const VIEW_BYTES: usize = size_of::<u128>();

pub struct JoinedText {
    bytes: Vec<u8>,
    /// Where each row ends in `bytes`.
    ends: Vec<usize>,
    nulls: Option<NullBuffer>,
}

impl JoinedText {
    /// `append` adds the text of a row of `source` that is not null. All together should take about `bytes`.
    #[inline]
    pub fn write(source: &dyn Array, bytes: usize, mut append: impl FnMut(usize, &mut Vec<u8>)) -> Self {
        let nulls = source.nulls().cloned();
        let mut bytes = Vec::with_capacity(bytes + VIEW_BYTES);
        let end_of = |row| {
            if nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row)) {
                append(row, &mut bytes);
            }
            bytes.len()
        };
        let ends = (0..source.len()).map(end_of).collect();
        Self { bytes, ends, nulls }
    }

    /// Replaces each character in place. `None` if a replacement has another number of bytes.
    pub fn map_characters(
        mut self,
        of_ascii: impl Fn(&mut [u8]),
        of_other: impl Fn(char) -> char,
    ) -> Option<Self> {
        of_ascii(&mut self.bytes);
        let mut recent = [('\0', '\0'); 128];
        let mut rest = &mut self.bytes[..];
        while let Some(start) = first_beyond_ascii(rest) {
            let length = rest[start].leading_ones() as usize;
            let (encoded, after) = rest[start..].split_at_mut_checked(length)?;
            let letter = str::from_utf8(encoded).ok()?.chars().next()?;
            let known = &mut recent[letter as usize % 128];
            if known.0 != letter {
                *known = (letter, Some(of_other(letter)).filter(|new| new.len_utf8() == length)?);
            }
            known.1.encode_utf8(encoded);
            rest = after;
        }
        Some(self)
    }

    pub fn finish(self) -> Result<ArrayRef> {
        let Self { mut bytes, ends, nulls } = self;
        let is_text = simdutf8::basic::from_utf8(&bytes)
            .is_ok_and(|text| ends.iter().all(|&end| text.is_char_boundary(end)));
        if !is_text || !ends.is_sorted() || i32::try_from(bytes.len()).is_err() {
            return Err(ErrorKind::Internal.with("a column's text is malformed"));
        }
        bytes.extend([0; VIEW_BYTES]);
        let mut start = 0;
        let mut longest = 0;
        let view = |&end: &usize| {
            let length = (end - start) as u32;
            let head = bytes[start..].first_chunk().map_or(0, |head| u128::from_le_bytes(*head));
            let inline = head & ((1 << (8 * length.min(MAX_INLINE_VIEW_LEN))) - 1);
            let pointing = u128::from(head as u32) | (start as u128) << 64;
            start = end;
            longest = length.max(longest);
            select_unpredictable(length <= MAX_INLINE_VIEW_LEN, inline, pointing) << 32 | u128::from(length)
        };
        let views: Vec<_> = ends.iter().map(view).collect();
        let buffers = Vec::from_iter((longest > MAX_INLINE_VIEW_LEN).then(|| Buffer::from_vec(bytes)));
        // SAFETY: each view holds, or points at, a stretch of the one buffer that was found above to be UTF-8. The nulls
        // are those of an array with as many rows.
        Ok(Arc::new(unsafe { StringViewArray::new_unchecked(views.into(), buffers.into(), nulls) }))
    }
}

fn first_beyond_ascii(bytes: &[u8]) -> Option<usize> {
    const HIGH_BITS: u128 = u128::from_le_bytes([0x80; 16]);
    let (words, tail) = bytes.as_chunks();
    let mut marks = words.iter().map(|&word| u128::from_le_bytes(word) & HIGH_BITS).enumerate();
    match marks.find(|&(_, marks)| marks != 0) {
        Some((word, marks)) => Some(16 * word + marks.trailing_zeros() as usize / 8),
        None => Some(16 * words.len() + tail.iter().position(|byte| !byte.is_ascii())?),
    }
}
