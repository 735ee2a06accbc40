//! Values in a fixed number of bits each, as Parquet packs them. The column cache uses the same layout.

/// Values are packed eight at a time, so a group takes as many bytes as a value takes bits.
pub(crate) const GROUP: usize = 8;
/// Lets every group be read as whole words, even a last one that its writer cut short.
const PADDING_BYTES: usize = 40;

/// Calls a function whose width is a constant, so that every offset and shift in its loop is one too.
macro_rules! with_constant_width {
    ($width:expr, $function:ident $arguments:tt) => {
        with_constant_width!($width, $function $arguments:
            0 1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32)
    };
    ($width:expr, $function:ident $arguments:tt: $($constant:literal)*) => {
        match $width {
            $($constant => $function::<$constant> $arguments,)*
            _ => $function::<0> $arguments,
        }
    };
}

/// Appends the values, and then some padding. Every value must fit in `width` bits.
pub(crate) fn pack(width: usize, mut values: Vec<u32>, bytes: &mut Vec<u8>) {
    fn pack_fixed<const WIDTH: usize>(groups: &[[u32; GROUP]], bytes: &mut [u8]) {
        for (group, values) in groups.iter().enumerate() {
            let mut words = [0_u64; 5];
            for (index, &value) in values.iter().enumerate() {
                let shifted = u128::from(value) << (index * WIDTH % 64);
                words[index * WIDTH / 64] |= shifted as u64;
                words[index * WIDTH / 64 + 1] |= (shifted >> 64) as u64;
            }
            // The next group overwrites what is too much.
            let packed = bytes[group * WIDTH..][..WIDTH.next_multiple_of(8)].as_chunks_mut().0;
            packed.iter_mut().zip(words).for_each(|(bytes, word)| *bytes = word.to_le_bytes());
        }
    }
    values.resize(values.len().next_multiple_of(GROUP), 0);
    let start = bytes.len();
    bytes.resize(start + values.len() / GROUP * width + PADDING_BYTES, 0);
    with_constant_width!(width, pack_fixed(values.as_chunks().0, &mut bytes[start..]));
}

/// The values at `rows`, which count from `start`, of what [`pack`] gave.
pub(crate) fn pick(width: usize, bytes: &[u8], start: usize, rows: &[u32]) -> Vec<u32> {
    let mask = (1_u64 << width) - 1;
    let value = move |&row: &u32| {
        let bit = (start + row as usize) * width;
        let word: u64 = bytemuck::pod_read_unaligned(&bytes[bit / 8..bit / 8 + 8]);
        (u64::from_le(word) >> (bit % 8) & mask) as u32
    };
    rows.iter().map(value).collect()
}

#[inline]
pub(crate) fn unpack(width: usize, bytes: &[u8], output: &mut [[u32; GROUP]]) {
    // Only a page's last run is short of bytes after it.
    let padded =
        (bytes.len() < output.len() * width + PADDING_BYTES).then(|| [bytes, &[0; PADDING_BYTES]].concat());
    let bytes = padded.as_deref().unwrap_or(bytes);
    #[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
    if width <= 25 {
        return unpack_vectors(width, bytes, output);
    }
    unpack_words(width, bytes, output);
}

/// Unpacks a whole group at once. A value must lie within four bytes, so it may have up to 25 bits.
#[cfg(all(target_arch = "x86_64", target_feature = "avx2"))]
#[inline]
fn unpack_vectors(width: usize, bytes: &[u8], output: &mut [[u32; GROUP]]) {
    use std::arch::x86_64::*;

    use bytemuck::{cast, pod_read_unaligned};

    // A shuffle cannot cross the halves of a vector, so the upper one is loaded from where its first value begins.
    let upper_start = width / 2;
    let first_bits: [u32; GROUP] =
        std::array::from_fn(|index| (index * width - index / 4 * 8 * upper_start) as u32);
    let sources = cast(first_bits.map(|bit| bit / 8 * 0x0101_0101 + 0x0302_0100));
    let shifts = cast(first_bits.map(|bit| bit % 8));
    let mask = cast([(1_u32 << width) - 1; GROUP]);
    for (group, values) in output.iter_mut().enumerate() {
        let packed = &bytes[group * width..][..32];
        let halves: [__m128i; 2] =
            [0, upper_start].map(|start| pod_read_unaligned(&packed[start..start + 16]));
        // SAFETY: this is compiled only for processors that have these instructions, and they touch no memory.
        *values = cast(unsafe {
            _mm256_and_si256(_mm256_srlv_epi32(_mm256_shuffle_epi8(cast(halves), sources), shifts), mask)
        });
    }
}

fn unpack_words(width: usize, bytes: &[u8], output: &mut [[u32; GROUP]]) {
    fn unpack_fixed<const WIDTH: usize>(bytes: &[u8], output: &mut [[u32; GROUP]]) {
        for (group, values) in output.iter_mut().enumerate() {
            let packed = &bytes[group * WIDTH..][..WIDTH + 8];
            for (index, value) in values.iter_mut().enumerate() {
                let word = u64::from_le_bytes(std::array::from_fn(|byte| packed[index * WIDTH / 8 + byte]));
                *value = ((word >> (index * WIDTH % 8)) & ((1 << WIDTH) - 1)) as u32;
            }
        }
    }
    with_constant_width!(width, unpack_fixed(bytes, output));
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_width_gives_the_bits_in_their_order() {
        for width in 0..=32 {
            let bytes: Vec<_> = (0..5 * width).map(|at| (at * at * 31 + at * 167 + 89) as u8).collect();
            let mut output = [[u32::MAX; GROUP]; 5];
            unpack(width, &bytes, &mut output);
            for (index, &value) in output.as_flattened().iter().enumerate() {
                let bits = (index * width..(index + 1) * width).map(|bit| bytes[bit / 8] >> (bit % 8) & 1);
                assert_eq!(value, bits.rfold(0, |value, bit| value << 1 | u32::from(bit)), "{width} bits");
            }
            let values = output.as_flattened();
            let mut packed = Vec::new();
            pack(width, values.to_vec(), &mut packed);
            assert_eq!(packed[..bytes.len()], bytes);
            assert_eq!(pick(width, &packed, 3, &[0, 9, 36]), [values[3], values[12], values[39]]);
        }
    }
}
