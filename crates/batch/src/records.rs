//! Integer columns packed row by row, so that moving a row misses the cache once and not once for each column.
//!
//! A *record* is a few words, and a [`Field`] is some bits of one of them. Records lie in a *pool*, each at its *slot*.
//! They are packed and unpacked while [`Transposed`], where every loop over a field is vectorised.

use arrow::buffer::BooleanBuffer;

use crate::flags::{flags_of, update_by_flags};
use crate::integers::Width;
use crate::prefetch::prefetch;
use crate::vectors::{extend_mapped, vectorized};

/// One pass over the rows moves up to this many words of each, and this many rows at a time.
const TILE: usize = 4;

/// A field keeps only the low bits of its values: at least as many as tell apart the least and the greatest.
#[derive(Clone, Copy, Default)]
pub struct Field {
    pub least: i64,
    /// It may be zero if all values are equal.
    pub width: u32,
    word: usize,
    shift: u32,
}

impl Field {
    /// The field has no place until it is laid out.
    pub fn new(least: i64, width: u32) -> Self {
        Self { least, width, word: 0, shift: 0 }
    }

    /// Gives each field a place, widest first, in the first word that has room. Returns the number of words.
    pub fn lay_out(fields: &mut [Self], min_words: usize) -> usize {
        let mut stored: Vec<&mut Self> = fields.iter_mut().filter(|field| field.width > 0).collect();
        stored.sort_by_key(|field| std::cmp::Reverse(field.width));
        let mut used_bits = vec![0; min_words];
        for field in stored {
            let with_room = used_bits.iter().position(|used| used + field.width <= u64::BITS);
            field.word = with_room.unwrap_or(used_bits.len());
            if with_room.is_none() {
                used_bits.push(0);
            }
            field.shift = used_bits[field.word];
            used_bits[field.word] += field.width;
        }
        used_bits.len()
    }

    /// The position in a record of the word that has the field.
    pub fn word(self) -> usize {
        self.word
    }

    /// Only one value from `least` upward has the low bits that are stored.
    #[inline(always)]
    pub fn value_in(self, word: u64) -> i64 {
        self.least.wrapping_add_unsigned((word >> self.shift).wrapping_sub(self.least as u64) & self.mask())
    }

    #[inline(always)]
    fn mask(self) -> u64 {
        u64::MAX.unbounded_shr(u64::BITS - self.width)
    }
}

/// Some records: all their first words, then all their second, and so on.
#[derive(Default)]
pub struct Transposed {
    words: Vec<u64>,
    rows: usize,
    record_words: usize,
}

impl Transposed {
    /// Starts afresh with records whose fields are all yet to be packed.
    pub fn reset(&mut self, rows: usize, record_words: usize) {
        self.resize(rows, record_words).fill(0);
    }

    /// Returns all the words, with whatever they held before.
    fn resize(&mut self, rows: usize, record_words: usize) -> &mut [u64] {
        self.rows = rows;
        self.record_words = record_words;
        let length = rows * record_words;
        if self.words.len() < length {
            self.words.reserve_exact(length - self.words.len());
            self.words.resize(length, 0);
        }
        &mut self.words[..length]
    }

    fn words_of(&self, field: Field) -> &[u64] {
        &self.words[field.word * self.rows..][..self.rows]
    }

    fn words_to_fill(&mut self, field: Field) -> &mut [u64] {
        if field.width == 0 { &mut [] } else { &mut self.words[field.word * self.rows..][..self.rows] }
    }

    /// Sets the field of each record to the value at its position.
    pub fn pack<T: Width>(&mut self, field: Field, values: &[T]) {
        let words = self.words_to_fill(field);
        vectorized(
            #[inline(always)]
            move || {
                for row in 0..words.len().min(values.len()) {
                    words[row] |= (Width::widen(values[row]) as u64 & field.mask()) << field.shift;
                }
            },
        );
    }

    /// Like [`Self::pack`], for a field of zeros and ones.
    pub fn pack_flags(&mut self, field: Field, flags: &BooleanBuffer, first_flag: usize) {
        let bit = 1 << field.shift;
        let set = move |word, is_set| if is_set { word | bit } else { word };
        update_by_flags(self.words_to_fill(field), flags, first_flag, set);
    }

    /// Appends the field's values.
    pub fn unpack<T: Width>(&self, field: Field, values: &mut Vec<T>) {
        match field.width {
            0 => values.resize(values.len() + self.rows, T::truncate(field.least)),
            _ => extend_mapped(values, self.words_of(field), move |word| T::truncate(field.value_in(word))),
        }
    }

    /// The inverse of [`Self::pack_flags`], for a field whose width is not zero.
    pub fn unpack_flags(&self, field: Field) -> BooleanBuffer {
        let bit = 1 << field.shift;
        flags_of(self.words_of(field), move |word| word & bit != 0)
    }

    /// Stores one record at each of `slots`.
    pub fn scatter(&self, pool: &mut [u64], slots: &[u32]) {
        for first in (0..self.record_words).step_by(TILE).filter(|_| !slots.is_empty()) {
            let scatter = [scatter::<1>, scatter::<2>, scatter::<3>, scatter::<TILE>];
            let scatter = scatter[(self.record_words - first).min(TILE) - 1];
            scatter(&self.words[first * self.rows..], &mut pool[first..], self.record_words, slots);
        }
    }

    /// Replaces the records by those at `slots`. Meanwhile it prefetches as many of the `upcoming` slots.
    pub fn gather(&mut self, pool: &[u64], record_words: usize, slots: &[u32], upcoming: &[u32]) {
        let words = self.resize(slots.len(), record_words);
        for first in (0..record_words).step_by(TILE).filter(|_| !slots.is_empty()) {
            let gather = [gather::<1>, gather::<2>, gather::<3>, gather::<TILE>];
            let gather = gather[(record_words - first).min(TILE) - 1];
            gather(&mut words[first * slots.len()..], &pool[first..], record_words, slots, upcoming);
        }
    }

    pub fn memory_bytes(&self) -> usize {
        self.words.capacity() * size_of::<u64>()
    }
}

fn scatter<const N: usize>(words: &[u64], pool: &mut [u64], record_words: usize, slots: &[u32]) {
    let (tiles, rest) = slots.as_chunks::<TILE>();
    let lists: [_; N] =
        std::array::from_fn(|word| words[word * slots.len()..][..slots.len()].as_chunks::<TILE>());
    for (index, slots) in tiles.iter().enumerate() {
        let records = transpose(std::array::from_fn(|word| lists[word.min(N - 1)].0[index]));
        for row in 0..TILE {
            pool[slots[row] as usize * record_words..][..N].copy_from_slice(&records[row][..N]);
        }
    }
    for (row, &slot) in rest.iter().enumerate() {
        pool[slot as usize * record_words..][..N].copy_from_slice(&lists.map(|(_, rest)| rest[row]));
    }
}

fn gather<const N: usize>(
    words: &mut [u64],
    pool: &[u64],
    record_words: usize,
    slots: &[u32],
    upcoming: &[u32],
) {
    let (tiles, rest) = slots.as_chunks::<TILE>();
    let upcoming = upcoming.as_chunks::<TILE>().0;
    let mut lists = words.chunks_exact_mut(slots.len()).map(<[u64]>::as_chunks_mut::<TILE>);
    let mut lists: [_; N] = std::array::from_fn(|_| lists.next().expect("there is a list for each word"));
    let record_at = |slot: u32| -> [u64; TILE] {
        let record = &pool[slot as usize * record_words..][..N];
        std::array::from_fn(|word| if word < N { record[word] } else { 0 })
    };
    for (index, &[first, second, third, fourth]) in tiles.iter().enumerate() {
        if let Some(upcoming) = upcoming.get(index) {
            upcoming.iter().for_each(|&slot| prefetch(pool, slot as usize * record_words));
        }
        let tile = transpose([record_at(first), record_at(second), record_at(third), record_at(fourth)]);
        for word in 0..N {
            lists[word].0[index] = tile[word];
        }
    }
    for (row, &slot) in rest.iter().enumerate() {
        lists.iter_mut().zip(record_at(slot)).for_each(|((_, rest), word)| rest[row] = word);
    }
}

#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
#[inline(always)]
fn transpose(tile: [[u64; TILE]; TILE]) -> [[u64; TILE]; TILE] {
    use std::arch::x86_64::*;
    let [first, second, third, fourth]: [__m256i; TILE] = bytemuck::cast(tile);
    // SAFETY: this is compiled only for processors that have these instructions, and they touch no memory.
    unsafe {
        let even = [_mm256_unpacklo_epi64(first, second), _mm256_unpacklo_epi64(third, fourth)];
        let odd = [_mm256_unpackhi_epi64(first, second), _mm256_unpackhi_epi64(third, fourth)];
        bytemuck::cast([
            _mm256_permute2x128_si256::<0x20>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x20>(odd[0], odd[1]),
            _mm256_permute2x128_si256::<0x31>(even[0], even[1]),
            _mm256_permute2x128_si256::<0x31>(odd[0], odd[1]),
        ])
    }
}

#[cfg(not(all(target_arch = "x86_64", target_feature = "avx2")))]
#[inline(always)]
fn transpose(tile: [[u64; TILE]; TILE]) -> [[u64; TILE]; TILE] {
    std::array::from_fn(|column| tile.map(|row| row[column]))
}
