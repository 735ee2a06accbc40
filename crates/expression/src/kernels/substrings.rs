//! Finds the rows of a column that contain some text, by searching the buffers that they lie in.
//!
//! Starting a search costs more than scanning a short string. Neighbouring rows mostly lie side by side, so one search
//! runs on past its row, and the following rows need none until they reach the place where it stopped.

use std::hint::select_unpredictable;
use std::ops::Range;

use arrow::array::{ByteView, MAX_INLINE_VIEW_LEN, StringViewArray};
use arrow::buffer::BooleanBuffer;
use memchr::memmem::Finder;

/// A search runs this far past its row at most.
const MAX_LOOKAHEAD: usize = 4096;

/// A row that starts within this many bytes after the last search counts as its neighbour.
const MAX_GAP: usize = 256;

/// `needle` must not be empty. What a null row gives means nothing.
pub fn rows_containing(texts: &StringViewArray, needle: &str) -> BooleanBuffer {
    let finder = Finder::new(needle);
    let views = texts.views();
    // Short strings lie in the views themselves, which are searched like one more buffer.
    let mut searches = [Search::default(), Search::default()];
    BooleanBuffer::collect_bool(views.len(), |row| {
        let view = ByteView::from(views[row]);
        let is_inline = view.length <= MAX_INLINE_VIEW_LEN;
        let buffer = select_unpredictable(is_inline, 0, view.buffer_index);
        let start =
            select_unpredictable(is_inline, size_of::<u128>() * row + size_of::<u32>(), view.offset as usize);
        let starts = start..start + (view.length as usize + 1).saturating_sub(needle.len());
        let search = &mut searches[usize::from(is_inline)];
        if (search.buffer == buffer) & (search.clear.start <= starts.start) & (starts.end <= search.clear.end)
        {
            return false;
        }
        let bytes = if is_inline { views.inner() } else { &texts.data_buffers()[buffer as usize] };
        search.find(&finder, bytes, buffer, starts)
    })
}

#[derive(Default)]
struct Search {
    buffer: u32,
    /// The needle starts at none of these places in the buffer.
    clear: Range<usize>,
    /// Whether it starts right after them.
    ends_at_needle: bool,
    lookahead: usize,
}

impl Search {
    /// Whether the needle starts at one of `starts`, which are not all known to be clear.
    fn find(&mut self, finder: &Finder, bytes: &[u8], buffer: u32, starts: Range<usize>) -> bool {
        let is_near =
            |gap| self.buffer == buffer && (self.clear.start..=self.clear.end + gap).contains(&starts.start);
        if starts.is_empty() || self.ends_at_needle && is_near(0) {
            return !starts.is_empty();
        }
        let lookahead = if is_near(MAX_GAP) { (2 * self.lookahead).clamp(64, MAX_LOOKAHEAD) } else { 0 };
        let tail = finder.needle().len() - 1;
        let end = bytes.len().min(starts.end + tail + lookahead);
        let found = finder.find(&bytes[starts.start..end]).map(|offset| starts.start + offset);
        let clear = starts.start..found.unwrap_or(end - tail);
        *self = Self { buffer, clear, ends_at_needle: found.is_some(), lookahead };
        self.clear.end < starts.end
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{AsArray, StringViewBuilder, UInt32Array};
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    #[test]
    fn a_match_lies_within_one_row_however_rows_are_laid_out() {
        let random = &mut StdRng::seed_from_u64(1);
        // Some of these letters are also what the lengths and the padding of views are made of.
        let word = |random: &mut StdRng, lengths: Range<usize>| -> String {
            (0..random.random_range(lengths))
                .map(|_| ['a', 'b', '\0', '\x05', 'é'][random.random_range(0..5)])
                .collect()
        };
        for _ in 0..300 {
            let mut builder = StringViewBuilder::new().with_fixed_block_size(2000);
            (0..500).for_each(|_| builder.append_value(word(random, 0..30)));
            let stride = random.random_range(1..4_u32).pow(4);
            let rows = UInt32Array::from_iter_values(
                (0..500).map(|row| (row * stride + random.random_range(0..2)) % 500),
            );
            let texts = arrow::compute::take(&builder.finish(), &rows, None).unwrap().slice(3, 490);
            let texts = texts.as_string_view();
            let needle = word(random, 1..6);
            let expected: BooleanBuffer = texts.iter().flatten().map(|text| text.contains(&needle)).collect();
            assert_eq!(rows_containing(texts, &needle), expected, "{needle:?}");
        }
    }
}
