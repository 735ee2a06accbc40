//! A summary of the build side's keys, with which a scan drops rows that cannot match.
//!
//! Integers in a narrow range get an exact bitmap, and anything else a Bloom filter. A filter that
//! drops little costs more than it saves, so it then lets most batches through untested, and tests
//! a few in case the data changes.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use arrow::array::{Array, ArrayRef, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::compute::kernels::cmp::{gt_eq, lt_eq};
use arrow::datatypes::{ArrowNativeType, DataType};
use crossdock_batch::{Bounds, Width};
use crossdock_expression::trimmed;
use crossdock_keys::{hash_columns, prefetch};
use crossdock_plan::{BATCH_ROWS, KeyFilter};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use datafusion_common::ScalarValue;

use crate::batch::{BATCH_BYTES, column_bytes};
use crate::buckets::hash_words;
use crate::gather::PREFETCH_DISTANCE;

const SEED: u64 = 0xbb67_ae85_84ca_a73b;

/// With three bits set in one word, about 1% of absent keys pass.
const BLOOM_BITS_PER_KEY: usize = 16;

/// A bitmap this small stays in the cache, so it is used however few of its bits are set.
const SMALL_BITMAP_BITS: u64 = 1 << 23;

/// A larger one is still worth having: it is exact, and keys that come in order read it in order.
const MAX_BITMAP_BITS_PER_KEY: u64 = 256;

/// After a batch of which less than a quarter was dropped, this many rows are not tested.
const REST_ROWS: usize = 16 * BATCH_ROWS;

#[derive(Debug)]
pub(crate) struct BuildKeys {
    bounds: Option<(ScalarValue, ScalarValue)>,
    /// With it, `words` has a bit for each value from this one on. Without, it is a Bloom filter.
    bitmap_start: Option<i64>,
    words: Arc<Vec<u64>>,
    rows_to_rest: AtomicUsize,
}

/// A clone shares the bits, but decides for itself when to rest.
impl Clone for BuildKeys {
    fn clone(&self) -> Self {
        let rows_to_rest = AtomicUsize::new(0);
        Self {
            bounds: self.bounds.clone(),
            bitmap_start: self.bitmap_start,
            words: self.words.clone(),
            rows_to_rest,
        }
    }
}

impl BuildKeys {
    pub fn most_bytes(keys: usize) -> usize {
        SMALL_BITMAP_BITS.max(MAX_BITMAP_BITS_PER_KEY * keys as u64) as usize / 8
    }

    /// `None` if it would take more than `room_bytes`.
    pub fn new(keys: &ArrayRef, room_bytes: usize, resources: &Resources) -> Result<Option<Self>> {
        let tightest = integers(keys).and_then(|values| Bounds::of_valid(&values, keys.nulls()));
        let range = tightest.map(|bounds| bounds.min..=bounds.max);
        let most_bits = 8 * Self::most_bytes(keys.len()).min(room_bytes) as u64;
        let narrow = range.clone().filter(|range| range.end().abs_diff(*range.start()) < most_bits);
        let bits = match &narrow {
            Some(range) => range.end().abs_diff(*range.start()) as usize,
            None => keys.len() * BLOOM_BITS_PER_KEY,
        };
        if bits / 8 > room_bytes {
            return Ok(None);
        }
        let mut filter = Self {
            bounds: range.map(|range| bounds(keys, range)).transpose()?,
            bitmap_start: narrow.map(|range| *range.start()),
            words: Arc::new(vec![0; bits / 64 + 2]),
            rows_to_rest: AtomicUsize::new(0),
        };
        for start in (0..keys.len()).step_by(BATCH_ROWS) {
            resources.check()?;
            filter.insert(&keys.slice(start, BATCH_ROWS.min(keys.len() - start)))?;
        }
        Ok(Some(filter))
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.words.as_slice())
    }

    /// The keys that no scan drops, neither by testing them nor by the bounds.
    pub fn always_passes(&self, keys: &ArrayRef) -> Result<BooleanBuffer> {
        let mut passed = self.test(keys)?;
        if let Some(nulls) = keys.logical_nulls() {
            passed &= nulls.inner();
        }
        if let (Some((least, greatest)), None) = (&self.bounds, self.bitmap_start) {
            passed &= gt_eq(keys, &least.to_scalar()?)?.values();
            passed &= lt_eq(keys, &greatest.to_scalar()?)?.values();
        }
        Ok(passed)
    }

    /// Whatever lies under a null may be inserted too, which is harmless.
    fn insert(&mut self, keys: &ArrayRef) -> Result<()> {
        let words = Arc::make_mut(&mut self.words);
        let length = words.len();
        match self.bitmap_start.zip(integers(keys)) {
            Some((start, values)) => set_all(words, &values, |value| bitmap_place(value, start)),
            None => set_all(words, &hashes(keys)?, |hash| bloom_place(hash, length)),
        }
        Ok(())
    }

    fn test(&self, keys: &ArrayRef) -> Result<BooleanBuffer> {
        Ok(match integers(keys) {
            Some(values) => self.test_integers(&values),
            None => self.test_hashes(&hashes(keys)?),
        })
    }

    fn test_integers<T: Width>(&self, keys: &[T]) -> BooleanBuffer {
        match self.bitmap_start {
            Some(start) => test_all(&self.words, keys, |key| bitmap_place(key.widen(), start)),
            None => self.test_hashes(&hash_integers(keys)),
        }
    }

    fn test_hashes(&self, hashes: &[u64]) -> BooleanBuffer {
        let length = self.words.len();
        test_all(&self.words, hashes, |hash| bloom_place(hash, length))
    }

    /// The rows that pass `test` and are not null, or all of them while the filter rests.
    fn unless_resting(
        &self,
        rows: usize,
        nulls: Option<&NullBuffer>,
        test: impl FnOnce() -> Result<BooleanBuffer>,
    ) -> Result<BooleanBuffer> {
        let rows_to_rest = self.rows_to_rest.load(Relaxed);
        if rows_to_rest > 0 {
            self.rows_to_rest.store(rows_to_rest.saturating_sub(rows), Relaxed);
            return Ok(BooleanBuffer::new_set(rows));
        }
        let mut passed = test()?;
        if let Some(nulls) = nulls {
            passed = &passed & nulls.inner();
        }
        if 4 * passed.count_set_bits() > 3 * rows {
            self.rows_to_rest.store(REST_ROWS.min(16 * rows), Relaxed);
        }
        Ok(passed)
    }
}

/// `place` gives a key's word, which may be out of range, and its bits in that word.
fn set_all<T: Copy>(words: &mut [u64], keys: &[T], place: impl Fn(T) -> (usize, u64)) {
    for (row, &key) in keys.iter().enumerate() {
        prefetch(words, place(keys[(row + PREFETCH_DISTANCE).min(keys.len() - 1)]).0);
        let (word, bits) = place(key);
        if let Some(word) = words.get_mut(word) {
            *word |= bits;
        }
    }
}

/// Decoding pushes even a small filter out of the cache between batches, so the words for each 64
/// keys are fetched while the 64 before them are tested.
fn test_all<T: Copy>(words: &[u64], keys: &[T], place: impl Fn(T) -> (usize, u64)) -> BooleanBuffer {
    let mut upcoming = keys.chunks(64).skip(1);
    let packed = keys.chunks(64).map(|keys| {
        upcoming.next().into_iter().flatten().for_each(|&key| prefetch(words, place(key).0));
        keys.iter().rev().fold(0, |packed, &key| {
            let (word, bits) = place(key);
            packed << 1 | u64::from(words.get(word).copied().unwrap_or(0) & bits == bits)
        })
    });
    BooleanBuffer::new(packed.collect::<Vec<u64>>().into(), 0, keys.len())
}

impl KeyFilter for BuildKeys {
    fn bounds(&self) -> Option<(ScalarValue, ScalarValue)> {
        self.bounds.clone()
    }

    fn may_match(&self, keys: &ArrayRef) -> Result<BooleanArray> {
        let passed = self.unless_resting(keys.len(), keys.logical_nulls().as_ref(), || self.test(keys))?;
        Ok(BooleanArray::new(passed, None))
    }

    /// Only a filter of integers has bounds. Decimals may be narrow too, but they are hashed in another way.
    fn may_match_narrow(&self, keys: &[i32], nulls: Option<&NullBuffer>) -> Option<BooleanBuffer> {
        self.bounds.as_ref()?;
        let test = || {
            #[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
            if let Some(passed) = self.bitmap_start.and_then(|start| gather_bits(&self.words, start, keys)) {
                return Ok(passed);
            }
            Ok(self.test_integers(keys))
        };
        self.unless_resting(keys.len(), nulls, test).ok()
    }
}

/// Tests eight keys at a time against a bitmap whose last word stands for no key. `None` unless all its values fit 32 bits.
#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
fn gather_bits(words: &[u64], start: i64, keys: &[i32]) -> Option<BooleanBuffer> {
    use std::arch::x86_64::*;

    let start = i32::try_from(start).ok()?;
    let last_bit = i32::try_from((words.len() * 64).checked_sub(1)?).ok()?;
    // A key below the start then wraps around to beyond the last bit.
    start.checked_add(last_bit)?;
    // SAFETY: this is compiled only for processors that have these instructions. The load reads one array of eight
    // keys, and the gather reads halves of `words`, since no offset passes the last bit.
    let test_eight = |keys: &[i32; 8]| unsafe {
        let offsets = _mm256_sub_epi32(_mm256_loadu_si256(keys.as_ptr().cast()), _mm256_set1_epi32(start));
        let offsets = _mm256_min_epu32(offsets, _mm256_set1_epi32(last_bit));
        let halves = _mm256_i32gather_epi32::<4>(words.as_ptr().cast(), _mm256_srli_epi32::<5>(offsets));
        let as_signs = _mm256_sllv_epi32(halves, _mm256_andnot_si256(offsets, _mm256_set1_epi32(31)));
        _mm256_movemask_ps(_mm256_castsi256_ps(as_signs)) as u8
    };
    let (groups, rest) = keys.as_chunks();
    let mut bytes = Vec::with_capacity(groups.len() + 1);
    bytes.extend(groups.iter().map(test_eight));
    bytes.push(test_eight(&std::array::from_fn(|lane| rest.get(lane).copied().unwrap_or(start))));
    Some(BooleanBuffer::new(bytes.into(), 0, keys.len()))
}

fn bounds(keys: &ArrayRef, range: RangeInclusive<i64>) -> Result<(ScalarValue, ScalarValue)> {
    let values = integers(keys).unwrap_or_default();
    let scalar = |bound: i64| {
        let row = (0..values.len()).find(|&row| values[row] == bound && keys.is_valid(row));
        ScalarValue::try_from_array(keys, row.unwrap_or_default())
    };
    Ok((scalar(*range.start())?, scalar(*range.end())?))
}

/// The values of a column that holds signed integers, or dates or times, which are stored as such.
fn integers(column: &ArrayRef) -> Option<ScalarBuffer<i64>> {
    fn native<T: ArrowNativeType>(column: &ArrayRef) -> ScalarBuffer<T> {
        let data = column.to_data();
        ScalarBuffer::new(data.buffers()[0].clone(), data.offset(), data.len())
    }
    fn widened<T: ArrowNativeType + Into<i64>>(column: &ArrayRef) -> ScalarBuffer<i64> {
        native::<T>(column).iter().map(|&value| value.into()).collect()
    }
    Some(match column.data_type() {
        DataType::Int8 => widened::<i8>(column),
        DataType::Int16 => widened::<i16>(column),
        DataType::Int32 | DataType::Date32 => widened::<i32>(column),
        DataType::Int64 | DataType::Time64(_) | DataType::Timestamp(..) => native(column),
        _ => return None,
    })
}

fn hash_integers<T: Width>(keys: &[T]) -> Vec<u64> {
    keys.iter().map(|&key| hash_words(&[key.widen() as u64])).collect()
}

fn hashes(keys: &ArrayRef) -> Result<Vec<u64>> {
    if let Some(values) = integers(keys) {
        return Ok(hash_integers(&values));
    }
    // Nested keys are encoded to be hashed, which copies a string for each row that shares it.
    if keys.data_type().is_nested() && keys.len() > 1 && column_bytes(keys) > BATCH_BYTES {
        let half = keys.len() / 2;
        let of_part = |first, rows| hashes(&trimmed(&keys.slice(first, rows)));
        return Ok([of_part(0, half)?, of_part(half, keys.len() - half)?].concat());
    }
    let mut hashes = Vec::new();
    hash_columns(std::slice::from_ref(keys), SEED, &mut hashes)?;
    Ok(hashes)
}

fn bitmap_place(value: i64, start: i64) -> (usize, u64) {
    let offset = value.wrapping_sub(start) as u64;
    ((offset / 64) as usize, 1 << (offset % 64))
}

fn bloom_place(hash: u64, words: usize) -> (usize, u64) {
    let bit = |shift: u32| 1 << ((hash >> shift) % 64);
    ((((hash >> 32) * words as u64) >> 32) as usize, bit(14) | bit(20) | bit(26))
}

#[cfg(test)]
mod tests {
    use arrow::array::{Decimal128Array, Int64Array};

    use super::*;

    #[test]
    fn a_bitmap_is_exact_at_the_ends_of_the_narrow_range() {
        let around = |middle: i32| (-200..=200).map(move |distance| middle.saturating_add(distance));
        let keys: Vec<_> = [i32::MIN, 0, i32::MAX].into_iter().flat_map(around).collect();
        for least in [-(1 << 31) - 9, -(1 << 31), -70, (1 << 31) - 200, (1 << 31) - 9] {
            let held = vec![least, least + 31, least + 63];
            let array: ArrayRef = Arc::new(Int64Array::from(held.clone()));
            let filter = BuildKeys::new(&array, 1 << 20, &Resources::standalone(1 << 20)).unwrap().unwrap();
            let expected: BooleanBuffer = keys.iter().map(|&key| held.contains(&key.into())).collect();
            assert_eq!(filter.may_match_narrow(&keys, None), Some(expected));
        }
    }

    #[test]
    fn narrow_integers_pass_as_flat_ones_do_and_narrow_decimals_are_declined() {
        let filter_of = |keys: ArrayRef| {
            BuildKeys::new(&keys, 1 << 20, &Resources::standalone(1 << 20)).unwrap().unwrap()
        };
        let narrow: Vec<i32> = (-500..500).collect();
        let flat: ArrayRef = Arc::new(Int64Array::from_iter_values(-500..500));
        // The first is a bitmap, and the second a Bloom filter.
        for greatest in [400, i64::MAX] {
            let filter = filter_of(Arc::new(Int64Array::from(vec![-7, 3, greatest])));
            let passed = filter.may_match_narrow(&narrow, None).unwrap();
            assert!(passed.value(493) && passed.value(503) && passed.count_set_bits() < 100);
            assert_eq!(&passed, filter.may_match(&flat).unwrap().values());
        }
        assert!(
            filter_of(Arc::new(Decimal128Array::from(vec![3]))).may_match_narrow(&narrow, None).is_none()
        );
    }
}
