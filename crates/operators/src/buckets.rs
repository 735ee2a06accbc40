//! The hash index of joins and aggregations. It finds the numbers of keys that its user stores.
//!
//! A slot has 32 bits: a number, and in the bits that the number does not need, a tag from the key's hash. A bucket's
//! eight slots are searched at once, so the length of a search is not a branch to be predicted.
//!
//! Keys are looked up in passes: hash them, guess their numbers, and compare them. Each pass prefetches what the next
//! will read, so that cache misses overlap. Only the keys whose guess was wrong are then searched for one by one.

use std::hint::select_unpredictable;

use crossdock_keys::prefetch;

/// What one pass over this many rows touches is still in the first-level cache for the next.
pub(crate) const PASS_ROWS: usize = 256;

/// This many keys leave four bits for the tag.
pub(crate) const MAX_KEYS: usize = (1 << 28) - 1;

const BUCKET_SLOTS: usize = 8;
const FLAG_BITS: usize = u64::BITS as usize;

/// At this load, fewer than one bucket in a hundred is full.
const SLOTS_PER_KEY: usize = 3;

#[derive(Default)]
pub(crate) struct Buckets {
    buckets: Vec<Bucket>,
    /// All ones, and greater than any number.
    mask: u32,
}

/// A slot is zero if it is free. Otherwise its bits under the mask are a number plus one, and the others are the tag.
/// Free slots come last. The keys that a full bucket has no room for go to the next.
#[derive(Clone, Copy, Default)]
#[repr(align(32))]
struct Bucket([u32; BUCKET_SLOTS]);

/// Left to itself, the compiler vectorises only half of each search, because `is_full` reads one slot apart.
impl Bucket {
    /// The least number whose slot has this tag, or else one that is no less than the mask.
    #[inline(always)]
    fn likely_number(&self, tag: u32) -> u32 {
        #[cfg(target_feature = "avx2")]
        // SAFETY: the build requires AVX2, and a bucket has a vector's size and alignment.
        unsafe {
            use std::arch::x86_64::*;
            let untagged =
                _mm256_xor_si256(_mm256_load_si256(self.0.as_ptr().cast()), _mm256_set1_epi32(tag as i32));
            let eight = _mm256_sub_epi32(untagged, _mm256_set1_epi32(1));
            let four = _mm_min_epu32(_mm256_castsi256_si128(eight), _mm256_extracti128_si256::<1>(eight));
            let two = _mm_min_epu32(four, _mm_shuffle_epi32::<0b1110>(four));
            _mm_cvtsi128_si32(_mm_min_epu32(two, _mm_shuffle_epi32::<1>(two))) as u32
        }
        #[cfg(not(target_feature = "avx2"))]
        self.0.iter().fold(u32::MAX, |least, slot| least.min((slot ^ tag).wrapping_sub(1)))
    }

    /// A free slot counts as having the tag zero.
    #[inline(always)]
    fn has_tag(&self, tag: u32, mask: u32) -> bool {
        #[cfg(target_feature = "avx2")]
        // SAFETY: the build requires AVX2, and a bucket has a vector's size and alignment.
        unsafe {
            use std::arch::x86_64::*;
            let slots = _mm256_load_si256(self.0.as_ptr().cast());
            let tags = _mm256_andnot_si256(_mm256_set1_epi32(mask as i32), slots);
            _mm256_movemask_epi8(_mm256_cmpeq_epi32(tags, _mm256_set1_epi32(tag as i32))) != 0
        }
        #[cfg(not(target_feature = "avx2"))]
        self.0.iter().fold(false, |any, slot| any | (slot & !mask == tag))
    }

    #[inline(always)]
    fn is_full(&self) -> bool {
        self.0[BUCKET_SLOTS - 1] != 0
    }

    /// The others move up, since a store whose address depended on them would hold back the next key's loads.
    #[inline(always)]
    fn push(&mut self, slot: u32) {
        #[cfg(target_feature = "avx2")]
        // SAFETY: the build requires AVX2, and a bucket has a vector's size and alignment.
        unsafe {
            use std::arch::x86_64::*;
            let slots = self.0.as_mut_ptr().cast();
            let moved = _mm256_permutevar8x32_epi32(
                _mm256_load_si256(slots),
                _mm256_setr_epi32(0, 0, 1, 2, 3, 4, 5, 6),
            );
            _mm256_store_si256(slots, _mm256_blend_epi32::<1>(moved, _mm256_set1_epi32(slot as i32)));
        }
        #[cfg(not(target_feature = "avx2"))]
        {
            self.0.copy_within(..BUCKET_SLOTS - 1, 1);
            self.0[0] = slot;
        }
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

    /// Sets `numbers` to the likely number of each hash, and tells `ask_for` of each. A hash without one gets `absent`
    /// if its key is surely not in the index, and otherwise `fallback`.
    #[inline(always)]
    pub fn guess(
        &self,
        hashes: &[u64],
        numbers: &mut [u32],
        absent: u32,
        fallback: u32,
        ask_for: impl Fn(u32),
    ) {
        for (number, &hash) in numbers.iter_mut().zip(hashes) {
            let (index, tag) = self.home(hash);
            let bucket = &self.buckets[index];
            let likely = bucket.likely_number(tag);
            let otherwise = select_unpredictable(bucket.is_full(), fallback, absent);
            *number = select_unpredictable(likely < self.mask, likely, otherwise);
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

    /// For a key that is known not to be in the index.
    #[inline(always)]
    pub fn insert(&mut self, hash: u64, number: u32) {
        let (mut index, tag) = self.home(hash);
        while self.buckets[index].is_full() {
            index = if index + 1 == self.buckets.len() { 0 } else { index + 1 };
        }
        self.buckets[index].push(tag | (number + 1));
    }

    /// The number that has the key, or else the bucket where it belongs.
    #[inline(always)]
    fn search(&self, hash: u64, has_key: impl Fn(u32) -> bool) -> Result<u32, usize> {
        let (mut index, tag) = self.home(hash);
        loop {
            let bucket = &self.buckets[index];
            if bucket.has_tag(tag, self.mask) {
                let likely = bucket.likely_number(tag);
                if likely < self.mask && has_key(likely) {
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

/// The positions, among at most [`PASS_ROWS`] guessed `numbers`, at which `is_right` does not hold.
#[inline(always)]
pub(crate) fn wrong_guesses(numbers: &[u32], is_right: impl Fn(usize, u32) -> bool) -> Positions {
    let mut positions = Positions::default();
    for (index, (numbers, flags)) in numbers.chunks(FLAG_BITS).zip(&mut positions.0).enumerate() {
        for (bit, &number) in numbers.iter().enumerate() {
            *flags |= u64::from(!is_right(index * FLAG_BITS + bit, number)) << bit;
        }
    }
    positions
}

/// One flag for each row of a pass.
#[derive(Default)]
pub(crate) struct Positions([u64; PASS_ROWS / FLAG_BITS]);

impl Positions {
    #[inline(always)]
    pub fn for_each(self, mut visit: impl FnMut(usize)) {
        for (index, mut flags) in self.0.into_iter().enumerate() {
            while flags != 0 {
                visit(index * FLAG_BITS + flags.trailing_zeros() as usize);
                flags &= flags - 1;
            }
        }
    }
}
