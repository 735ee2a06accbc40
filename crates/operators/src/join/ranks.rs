//! Numbers the words of a sparse set densely, in order: a bitmap, with counts beside it.
//!
//! Keys that a filter has thinned out of a dense range need no hashing this way. Both sides often
//! come in about the order of such keys, and the table is then read and written in order too.

use super::words::NO_WORD;
use crate::gather::prefetched;

#[derive(Clone, Copy, Default)]
struct Span {
    members: u32,
    members_before: u32,
}

const SPAN_WORDS: u64 = u32::BITS as u64;

pub(super) struct Ranks {
    /// The last stays empty, for words out of range.
    spans: Vec<Span>,
}

impl Ranks {
    pub const WORDS_PER_BYTE: u64 = SPAN_WORDS / size_of::<Span>() as u64;

    /// An empty set, for words less than `words`.
    pub fn new(words: u64) -> Self {
        Self { spans: vec![Span::default(); words.div_ceil(SPAN_WORDS) as usize + 1] }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.spans.as_slice())
    }

    pub fn add(&mut self, words: &[u64]) {
        for word in words.iter().filter(|&&word| word != NO_WORD) {
            self.spans[(word / SPAN_WORDS) as usize].members |= 1 << (word % SPAN_WORDS);
        }
    }

    /// Call this after the last `add`. Returns the size of the set.
    pub fn count(&mut self) -> usize {
        let count = |before, span: &mut Span| {
            span.members_before = before;
            before + span.members.count_ones()
        };
        self.spans.iter_mut().fold(0, count) as usize
    }

    /// Replaces each word by the number of lesser ones in the set, or by `NO_WORD` if it is not in it.
    pub fn rank(&self, words: &mut [u64]) {
        let last = self.spans.len() - 1;
        let spans = prefetched(words, |word| (&self.spans, last.min((word / SPAN_WORDS) as usize)));
        for (word, span) in words.iter_mut().zip(spans) {
            let bit = 1 << (*word % SPAN_WORDS);
            let rank = span.members_before + (span.members & (bit - 1)).count_ones();
            *word = std::hint::select_unpredictable(span.members & bit == 0, NO_WORD, rank.into());
        }
    }
}
