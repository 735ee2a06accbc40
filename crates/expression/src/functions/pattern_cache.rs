//! Keeps a thread's regular expressions from one batch to the next.
//!
//! Compiling one takes as long as searching a few thousand rows, and its DFA is then built by the first searches.

use std::cell::RefCell;
use std::collections::VecDeque;

use crossdock_protocol::Result;

use super::pattern::Pattern;

/// What one thread keeps between batches. It is not reserved.
const MAX_BYTES: usize = 2 << 20;
/// A pattern that has searched fewer texts is not kept, so folding a statement's constants leaves nothing behind.
const MIN_SEARCHES: usize = 16;

thread_local! {
    /// The least recently used come first.
    static IDLE: RefCell<VecDeque<Entry>> = RefCell::default();
}

/// A pattern that goes back to its thread's cache when it is dropped.
pub(super) struct CachedPattern(Option<Entry>);

struct Entry {
    source: String,
    flags: String,
    pattern: Pattern,
    searches: usize,
    /// As of when it went back.
    bytes: usize,
}

impl CachedPattern {
    pub fn new((source, flags): (&str, &str)) -> Result<Self> {
        let idle = IDLE.with_borrow_mut(|idle| {
            idle.remove(idle.iter().position(|entry| entry.source == source && entry.flags == flags)?)
        });
        if idle.is_some() {
            return Ok(Self(idle));
        }
        let pattern = Pattern::new((source, flags))?;
        Ok(Self(Some(Entry { source: source.into(), flags: flags.into(), pattern, searches: 0, bytes: 0 })))
    }

    /// See [`Pattern::prepared_for`].
    #[inline]
    pub fn prepared_for(&mut self, text: &str) -> &mut Pattern {
        let entry = self.0.as_mut().expect("it is only taken when this is dropped");
        entry.searches += 1;
        entry.pattern.prepared_for(text)
    }

    pub fn memory_bytes(&self) -> usize {
        self.0
            .as_ref()
            .map_or(0, |entry| entry.pattern.memory_bytes() + entry.source.len() + entry.flags.len())
    }
}

impl Drop for CachedPattern {
    fn drop(&mut self) {
        let bytes = self.memory_bytes();
        let Some(entry) = self.0.take().filter(|entry| entry.searches >= MIN_SEARCHES && bytes <= MAX_BYTES)
        else {
            return;
        };
        IDLE.with_borrow_mut(|idle| {
            idle.push_back(Entry { bytes, ..entry });
            while idle.iter().map(|entry| entry.bytes).sum::<usize>() > MAX_BYTES {
                idle.pop_front();
            }
        });
    }
}
