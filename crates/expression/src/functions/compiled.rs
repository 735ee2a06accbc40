//! Remembers what the values of an argument, such as patterns or zones, were compiled to.

use std::hash::Hash;

use crossdock_protocol::Result;
use hashbrown::HashMap;

const MAX_KEPT: usize = 1024;
/// Nothing more is kept once there is this much. It is not reserved.
const FULL_BYTES: usize = 4 << 20;
/// A regular expression grows as it is used. If that takes the total this far, all is forgotten.
const MAX_BYTES: usize = 2 * FULL_BYTES;

/// Serves one batch. The argument is nearly always a constant, so the last value is tried first.
pub(super) struct Compiled<Source, T> {
    /// Those that are kept, and then perhaps one for which there was no room.
    entries: Vec<Entry<Source, T>>,
    /// Where the kept ones are.
    places: HashMap<Source, usize>,
    last: usize,
    kept_bytes: usize,
    weigh: fn(&T) -> usize,
}

struct Entry<Source, T> {
    source: Source,
    value: T,
    bytes: usize,
}

impl<Source: Eq + Hash + Copy, T> Compiled<Source, T> {
    /// For what takes little more memory than its source, which the batch holds anyway.
    pub fn new() -> Self {
        Self::weighed_by(|_| 0)
    }

    pub fn weighed_by(weigh: fn(&T) -> usize) -> Self {
        Self { entries: Vec::new(), places: HashMap::new(), last: 0, kept_bytes: 0, weigh }
    }

    #[inline]
    pub fn get(&mut self, source: Source, compile: impl FnOnce(Source) -> Result<T>) -> Result<&mut T> {
        if self.entries.get(self.last).is_none_or(|last| last.source != source) {
            self.settle_last();
            self.last = match self.places.get(&source) {
                Some(&place) => place,
                None => {
                    self.entries.push(Entry { source, value: compile(source)?, bytes: 0 });
                    self.entries.len() - 1
                }
            };
        }
        Ok(&mut self.entries[self.last].value)
    }

    /// Keeps the last entry if there is room, and counts what it takes now.
    fn settle_last(&mut self) {
        let Some(entry) = self.entries.get_mut(self.last) else { return };
        if self.last == self.places.len() {
            if self.last == MAX_KEPT || self.kept_bytes >= FULL_BYTES {
                return self.entries.truncate(self.last);
            }
            self.places.insert(entry.source, self.last);
        }
        let bytes = (self.weigh)(&entry.value);
        self.kept_bytes = self.kept_bytes + bytes - std::mem::replace(&mut entry.bytes, bytes);
        if self.kept_bytes > MAX_BYTES {
            *self = Self::weighed_by(self.weigh);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn values_are_compiled_once_for_as_long_as_they_fit() {
        for (sources, bytes, expected) in
            [(5, 0, 5), (MAX_KEPT + 2, 0, MAX_KEPT + 6), (6, FULL_BYTES / 4, 10), (2, MAX_BYTES + 1, 6)]
        {
            let mut compiled = Compiled::weighed_by(|&(_, bytes)| bytes);
            let mut count = 0;
            for source in (0..3).flat_map(|_| 0..sources) {
                let compile = |source| {
                    count += 1;
                    Ok((source, bytes))
                };
                assert_eq!(compiled.get(source, compile).unwrap().0, source);
            }
            assert_eq!(count, expected, "{sources} of {bytes} bytes");
        }
    }
}
