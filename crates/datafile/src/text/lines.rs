//! Splits a usual line of CSV with vector instructions, which look only at its delimiters, quotes and line break.

use std::ops::Range;

const CHUNK_BYTES: usize = 32;

#[derive(Clone)]
pub(super) struct Field {
    /// Without its quotes.
    pub span: Range<usize>,
    pub is_quoted: bool,
}

/// Appends the fields of the line that `text` begins with, and returns its length with its line break. `None` says
/// nothing of the line: it may end near the end of `text`, or have a quote that does not just enclose a field.
#[inline]
pub(super) fn split(text: &[u8], delimiter: u8, quote: Option<u8>, fields: &mut Vec<Field>) -> Option<usize> {
    let marks = [delimiter, quote.unwrap_or(delimiter), b'\n', b'\r'];
    let mut start = 0;
    let mut quotes = Quotes::None;
    for (chunk, offset) in text.as_chunks::<CHUNK_BYTES>().0.iter().zip((0..).step_by(CHUNK_BYTES)) {
        let mut flags = flags_of_marks(chunk, marks);
        while flags != 0 {
            let at = offset + flags.trailing_zeros() as usize;
            flags &= flags - 1;
            let byte = text[at];
            let is_quote = Some(byte) == quote;
            match quotes {
                Quotes::None if !is_quote => fields.push(Field { span: start..at, is_quoted: false }),
                Quotes::None if at == start => {
                    quotes = Quotes::Open;
                    continue;
                }
                Quotes::Open if byte != b'\n' => {
                    quotes = if is_quote { Quotes::ClosedAt(at) } else { Quotes::Open };
                    continue;
                }
                Quotes::ClosedAt(end) if !is_quote && end + 1 == at => {
                    fields.push(Field { span: start + 1..end, is_quoted: true });
                    quotes = Quotes::None;
                }
                _ => return None,
            }
            start = at + 1;
            if byte != delimiter {
                return if byte == b'\n' {
                    Some(start)
                } else {
                    (*text.get(start)? == b'\n').then_some(start + 1)
                };
            }
        }
    }
    None
}

/// What the current field has had.
#[derive(Clone, Copy)]
enum Quotes {
    None,
    Open,
    ClosedAt(usize),
}

/// One bit for each byte that is one of `marks`.
#[inline(always)]
fn flags_of_marks(chunk: &[u8; CHUNK_BYTES], marks: [u8; 4]) -> u32 {
    #[cfg(target_feature = "avx2")]
    // SAFETY: the build requires AVX2, and the chunk has a vector's size.
    unsafe {
        use std::arch::x86_64::*;
        let chunk = _mm256_loadu_si256(chunk.as_ptr().cast());
        let equal = |mark: usize| _mm256_cmpeq_epi8(chunk, _mm256_set1_epi8(marks[mark] as i8));
        let any = _mm256_or_si256(_mm256_or_si256(equal(0), equal(1)), _mm256_or_si256(equal(2), equal(3)));
        _mm256_movemask_epi8(any) as u32
    }
    #[cfg(not(target_feature = "avx2"))]
    chunk.iter().rev().fold(0, |flags, byte| flags << 1 | u32::from(marks.contains(byte)))
}

/// Replaces `text` by `bytes`, if they are UTF-8.
#[inline]
pub(super) fn copy_text(bytes: &[u8], text: &mut String) -> Option<()> {
    text.clear();
    text.push_str(match bytes.is_ascii() {
        // SAFETY: ASCII is UTF-8.
        true => unsafe { str::from_utf8_unchecked(bytes) },
        false => simdutf8::basic::from_utf8(bytes).ok()?,
    });
    Some(())
}
