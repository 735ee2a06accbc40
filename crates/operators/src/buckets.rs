//! The hash index of joins and aggregations. It finds the numbers of keys that its user stores.
//!
//! A slot has 32 bits: a number, and in the bits that the number does not need, a tag from the key's hash. A bucket's
//! eight slots are searched at once, so the length of a search is not a branch to be predicted.
//!
//! Keys are looked up in passes: hash them, guess their numbers, and compare them. Each pass prefetches what the next
//! will read, so that cache misses overlap. Only the keys whose guess was wrong are then searched for one by one.

use crossdock_keys::prefetch;

/// What one pass over this many rows touches is still in the first-level cache for the next.
pub(crate) const PASS_ROWS: usize = 256;

/// This many keys leave four bits for the tag.
pub(crate) const MAX_KEYS: usize = (1 << 28) - 1;

const BUCKET_SLOTS: usize = 8;

/// At this load, fewer than one bucket in a hundred is full.
const SLOTS_PER_KEY: usize = 3;

#[derive(Default)]
pub(crate) struct Buckets {
    buckets: Vec<Bucket>,
    /// All ones, and greater than any number.
    mask: u32,
}

/// A slot is zero if it is free. Otherwise its bits under the mask are a number plus one, and the others are the tag.
/// Slots fill in order, and then the next bucket does.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket([u32; BUCKET_SLOTS]);

impl Bucket {
    /// The least number whose slot has this tag, or else one that is no less than the mask.
    #[inline(always)]
    fn likely_number(&self, tag: u32) -> u32 {
        self.0.iter().fold(u32::MAX, |least, slot| least.min((slot ^ tag).wrapping_sub(1)))
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.0[BUCKET_SLOTS - 1] != 0
    }

    #[inline(always)]
    fn push(&mut self, slot: u32) {
        let used: u32 = self.0.iter().map(|&slot| u32::from(slot != 0)).sum();
        self.0[used as usize % BUCKET_SLOTS] = slot;
    }
}

/// This is cheaper than the exchange's hash, and unrelated to it.
#[inline(always)]
pub(crate) fn hash_words(words: &[u64]) -> u64 {
    let mixed = words.iter().fold(0x243f_6a88_85a3_08d3, |hash: u64, &word| {
        let product = u128::from(hash ^ word) * 0x9e37_79b9_7f4a_7c15;
        product as u64 ^ (product >> 64) as u64
    });
    mixed.wrapping_mul(0xd6e8_feb8_6659_fd93)
}

impl Buckets {
    pub const BYTES_PER_KEY: usize = SLOTS_PER_KEY * size_of::<u32>();

    /// An empty index for the numbers below `keys`.
    pub fn new(keys: usize) -> Self {
        let buckets = vec![Bucket::default(); SLOTS_PER_KEY * keys / BUCKET_SLOTS + 1];
        Self { buckets, mask: (keys + 1).next_power_of_two() as u32 - 1 }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.buckets.as_slice())
    }

    /// The bucket at which a hash's search starts, and its tag.
    #[inline(always)]
    fn home(&self, hash: u64) -> (usize, u32) {
        let high = hash >> 32;
        (((high * self.buckets.len() as u64) >> 32) as usize, hash as u32 & !self.mask)
    }

    #[inline(always)]
    pub fn prefetch(&self, hash: u64) {
        prefetch(&self.buckets, self.home(hash).0);
    }

    /// Sets `numbers` to the likely number of each hash, or to `fallback`, and tells `ask_for` of each.
    /// A fallback that is in the index saves a branch: its key stays in the cache, and can be compared like any other.
    #[inline(always)]
    pub fn guess(&self, hashes: &[u64], numbers: &mut [u32], fallback: u32, ask_for: impl Fn(u32)) {
        for (number, &hash) in numbers.iter_mut().zip(hashes) {
            let (bucket, tag) = self.home(hash);
            let likely = self.buckets[bucket].likely_number(tag);
            *number = std::hint::select_unpredictable(likely < self.mask, likely, fallback);
            ask_for(*number);
        }
    }

    /// The number for which `has_key` holds.
    #[inline(always)]
    pub fn find(&self, hash: u64, has_key: impl Fn(u32) -> bool) -> Option<u32> {
        self.search(hash, has_key).ok()
    }

    /// The number for which `has_key` holds. If there is none, `new` is inserted and returned.
    #[inline(always)]
    pub fn find_or_insert(&mut self, hash: u64, new: u32, has_key: impl Fn(u32) -> bool) -> u32 {
        self.search(hash, has_key).unwrap_or_else(|bucket| {
            let tag = self.home(hash).1;
            self.buckets[bucket].push(tag | (new + 1));
            new
        })
    }

    /// The number that has the key, or else the bucket where it belongs.
    #[inline(always)]
    fn search(&self, hash: u64, has_key: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let (mut index, tag) = self.home(hash);
        loop {
            let bucket = &self.buckets[index];
            let likely = bucket.likely_number(tag);
            if likely < self.mask {
                if has_key(likely) {
                    return Ok(likely);
                }
                let mut others = bucket.0.iter().map(|slot| (slot ^ tag).wrapping_sub(1));
                if let Some(number) =
                    others.find(|&other| other < self.mask && other != likely && has_key(other))
                {
                    return Ok(number);
                }
            }
            if !bucket.is_full() {
                return Err(index);
            }
            index = if index + 1 == self.buckets.len() { 0 } else { index + 1 };
        }
    }
}

/// Lists the positions, among at most [`PASS_ROWS`] guessed `numbers`, at which `has_key` does not hold.
#[inline(always)]
pub(crate) fn wrong_guesses<'a>(
    numbers: &[u32],
    positions: &'a mut [u8; PASS_ROWS],
    has_key: impl Fn(usize, u32) -> bool,
) -> &'a [u8] {
    let mut count = 0;
    for (position, &number) in numbers.iter().enumerate() {
        positions[count % PASS_ROWS] = position as u8;
        count += usize::from(!has_key(position, number));
    }
    &positions[..count]
}
