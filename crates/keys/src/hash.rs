//! Hashes that are the same on every node, and well mixed in all 64 bits.

use arrow::array::{Array, ArrayRef, AsArray, GenericByteViewArray, MAX_INLINE_VIEW_LEN};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{ArrowNativeType, ByteViewType, DataType, Decimal128Type, Float32Type, Float64Type};
use crossdock_batch::{Column, Uuids, vectorized, with_values};
use crossdock_protocol::Result;
use xxhash_rust::xxh3::xxh3_64;

use crate::{KeyEncoder, variants};

const NULL: u64 = 0x6c62_272e_07bb_0142;
/// The text of this many UUIDs stays in the nearest cache until it is hashed.
const SPELLED_ROWS: usize = 384;

/// Replaces `hashes` by one hash for each row of `columns`, of which there is at least one.
///
/// Keys that are not distinct get the same hash, even as integers or floats of different widths.
/// Hashes under different seeds are unrelated, so rows that one seed put together, another spreads.
pub fn hash_columns(columns: &[ArrayRef], seed: u64, hashes: &mut Vec<u64>) -> Result<()> {
    start(columns.first().map_or(0, |column| column.len()), seed, hashes);
    columns.iter().try_for_each(|column| add_column(&column.clone().into(), hashes))
}

/// Gives the same hashes as [`hash_columns`] would for the flattened columns.
pub fn hash_encoded(columns: &[Column], seed: u64, hashes: &mut Vec<u64>) -> Result<()> {
    start(columns.first().map_or(0, Column::len), seed, hashes);
    columns.iter().try_for_each(|column| add_column(column, hashes))
}

fn start(rows: usize, seed: u64, hashes: &mut Vec<u64>) {
    hashes.clear();
    hashes.resize(rows, mix(seed ^ 0x9e37_79b9_7f4a_7c15));
}

fn add_column(column: &Column, hashes: &mut [u64]) -> Result<()> {
    add_words(column, Target::Hashes { hashes, nulls: column.nulls().as_ref() })
}

/// Gives `target` one word for each row, which depends only on the row's value.
fn add_words(column: &Column, target: Target) -> Result<()> {
    match column {
        Column::Narrow(narrow) if column.data_type().is_decimal() => {
            with_values!(narrow.integers(), |values| {
                target.add(values.iter().map(|&value| halve(i128::from(value) as u128)));
            })
        }
        Column::Narrow(narrow) => {
            with_values!(narrow.integers(), |values| target.add(values.iter().map(|&value| value as u64)));
        }
        Column::Templated(serials) => {
            let strings = serials.template().spell_bytes(&serials.numbers().to_i64());
            target.add(strings.chunks_exact(serials.template().length()).map(xxh3_64));
        }
        Column::Uuids(uuids) => {
            let mut words = Vec::with_capacity(column.len());
            for values in uuids.values().chunks(SPELLED_ROWS) {
                let strings = Uuids::spell(values, uuids.ten());
                words.extend(strings.as_chunks::<{ Uuids::LENGTH }>().0.iter().map(|string| xxh3_64(string)));
            }
            target.add(words.into_iter());
        }
        Column::Dictionary(dictionary) if dictionary.entries().column().len() <= column.len() => {
            let mut words = Vec::new();
            add_words(dictionary.entries().column(), Target::Words(&mut words))?;
            target.add(dictionary.codes().iter().map(|&code| words[code as usize]));
        }
        Column::Dictionary(_) => add_words(&column.without_dictionary()?, target)?,
        Column::Flat(_) | Column::Constant(_) => add_flat_words(&column.flatten()?, target)?,
    }
    Ok(())
}

fn add_flat_words(column: &ArrayRef, target: Target) -> Result<()> {
    use DataType::*;
    match column.data_type() {
        Boolean => target.add(column.as_boolean().values().iter().map(u64::from)),
        Int8 => target.add_integers::<i8>(column, |value| value as u64),
        Int16 => target.add_integers::<i16>(column, |value| value as u64),
        Int32 | Date32 | Time32(_) => target.add_integers::<i32>(column, |value| value as u64),
        Int64 | Date64 | Time64(_) | Timestamp(..) | Duration(_) => {
            target.add_integers::<i64>(column, |value| value as u64);
        }
        UInt8 => target.add_integers::<u8>(column, u64::from),
        UInt16 => target.add_integers::<u16>(column, u64::from),
        UInt32 => target.add_integers::<u32>(column, u64::from),
        UInt64 => target.add_integers::<u64>(column, u64::from),
        Float32 => {
            let values = column.as_primitive::<Float32Type>().values();
            target.add(values.iter().map(|&value| variants::double(value.into()).to_bits()));
        }
        Float64 => {
            let values = column.as_primitive::<Float64Type>().values();
            target.add(values.iter().map(|&value| variants::double(value).to_bits()));
        }
        Decimal128(..) => {
            let values = column.as_primitive::<Decimal128Type>().values();
            target.add(values.iter().map(|&value| halve(value as u128)));
        }
        Utf8View => target.add_views(column.as_string_view()),
        BinaryView => target.add_views(column.as_binary_view()),
        other if crossdock_plan::Numeric::of(other).is_some() => {
            target.add_views(variants::normalize(column).as_struct().column(0).as_binary_view());
        }
        other => {
            let encoder = KeyEncoder::equality(std::slice::from_ref(other))?;
            let rows = encoder.encode(std::slice::from_ref(column))?;
            target.add(rows.iter().map(|row| xxh3_64(row.data())));
        }
    }
    Ok(())
}

enum Target<'a> {
    /// Each row's word is mixed into its hash.
    Hashes { hashes: &'a mut [u64], nulls: Option<&'a NullBuffer> },
    /// The words are kept as they are.
    Words(&'a mut Vec<u64>),
}

impl Target<'_> {
    fn add(self, words: impl Iterator<Item = u64>) {
        let (hashes, nulls) = match self {
            Self::Hashes { hashes, nulls } => (hashes, nulls),
            Self::Words(kept) => return kept.extend(words),
        };
        // Nulls are mended afterwards, which leaves a loop that can be vectorised.
        let null_rows = nulls.map(|nulls| !nulls.inner());
        let null_rows = null_rows.iter().flat_map(|rows| rows.set_indices());
        let null_hashes: Vec<_> = null_rows.map(|row| (row, mix(hashes[row] ^ NULL))).collect();
        vectorized(
            #[inline(always)]
            || hashes.iter_mut().zip(words).for_each(|(hash, word)| *hash = mix(*hash ^ word)),
        );
        null_hashes.into_iter().for_each(|(row, hash)| hashes[row] = hash);
    }

    fn add_integers<T: ArrowNativeType>(self, column: &ArrayRef, widen: impl Fn(T) -> u64) {
        let data = column.to_data();
        self.add(data.buffer::<T>(0)[..data.len()].iter().map(|&value| widen(value)));
    }

    /// A short value lies wholly in its view, padded with zeros, so the view can stand for it.
    fn add_views<T: ByteViewType>(self, array: &GenericByteViewArray<T>) {
        let buffers = array.data_buffers();
        self.add(array.views().iter().map(|&view| {
            let length = view as u32;
            if length <= MAX_INLINE_VIEW_LEN {
                return halve(view);
            }
            let (buffer, offset) = ((view >> 64) as u32 as usize, (view >> 96) as usize);
            let bytes = buffers.get(buffer).and_then(|buffer| buffer.get(offset..offset + length as usize));
            xxh3_64(bytes.unwrap_or_default())
        }));
    }
}

fn halve(value: u128) -> u64 {
    value as u64 ^ mix((value >> 64) as u64)
}

/// The finaliser of SplitMix64: a bijection in which every input bit reaches every output bit.
fn mix(mut word: u64) -> u64 {
    word = (word ^ (word >> 30)).wrapping_mul(0xbf58_476d_1ce4_e5b9);
    word = (word ^ (word >> 27)).wrapping_mul(0x94d0_49bb_1331_11eb);
    word ^ (word >> 31)
}
