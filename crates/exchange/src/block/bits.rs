//! Bit packing of codes that all have one width.
//!
//! The codes are dealt out to eight streams in turn, so that one vector shifts the next code of every stream by the same
//! amount, as in FastLanes (Afroozeh and Boncz, 2023). The streams' whole words are interleaved. What is left of each
//! stream follows, and then the last few codes, so a short list wastes no more than part of a byte.

use crossdock_batch::vectorized;
use crossdock_protocol::Result;

use super::wire::{Input, SLACK_BYTES, damaged};

/// A wider value might not fit one load, at a bit offset of up to 7. It takes all 64 bits instead.
pub const WIDEST_PACKED: u32 = 56;
const STREAMS: usize = 8;
const ROW_BYTES: usize = size_of::<Row>();

/// One code or word of each stream.
type Row = [u64; STREAMS];

/// Every code must fit `width`, which is not zero.
pub fn pack(codes: &[u64], width: u32, output: &mut Vec<u8>) {
    if width > WIDEST_PACKED {
        return output.extend_from_slice(bytemuck::cast_slice(codes));
    }
    let end = output.len() + (codes.len() * width as usize).div_ceil(8);
    let (rows, last_codes) = codes.as_chunks();
    let (pending, pending_bits) = vectorized(
        #[inline(always)]
        || pack_rows(rows, width, output),
    );
    let start = output.len();
    output.resize(end + SLACK_BYTES, 0);
    let [low_bits, high_bits] = halves(pending_bits).map(u64::from);
    let pending =
        pending.into_iter().flat_map(|word| [(word & 0xffff_ffff, low_bits), (word >> 32, high_bits)]);
    concatenate(pending.chain(last_codes.iter().map(|&code| (code, width.into()))), &mut output[start..]);
    output.truncate(end);
}

/// Appends the whole words. Returns the bits that are left of each stream, and how many those are.
#[inline(always)]
fn pack_rows(rows: &[Row], width: u32, output: &mut Vec<u8>) -> (Row, u32) {
    let mut pending = Row::default();
    let mut pending_bits = 0;
    for codes in rows {
        for stream in 0..STREAMS {
            pending[stream] |= codes[stream] << pending_bits;
        }
        pending_bits += width;
        if pending_bits >= u64::BITS {
            output.extend_from_slice(&bytemuck::cast::<Row, [u8; ROW_BYTES]>(pending));
            pending_bits -= u64::BITS;
            for stream in 0..STREAMS {
                pending[stream] = codes[stream] >> (width - pending_bits);
            }
        }
    }
    (pending, pending_bits)
}

/// The rest of a stream may be wider than [`WIDEST_PACKED`], so it is moved in two parts.
fn halves(bits: u32) -> [u32; 2] {
    [bits.min(32), bits.saturating_sub(32)]
}

/// Writes words one directly after another. Each comes with its width, which is at most [`WIDEST_PACKED`].
#[inline(always)]
pub fn concatenate(words: impl Iterator<Item = (u64, u64)>, packed: &mut [u8]) {
    let mut pending = 0u64;
    let mut end = 0u64;
    words.for_each(move |(word, width)| {
        let byte = end as usize / 8;
        pending |= word << (end % 8);
        packed[byte..byte + 8].copy_from_slice(&pending.to_le_bytes());
        pending >>= (end % 8 + width) & !7;
        end += width;
    });
}

/// The inverse of [`pack`].
pub fn unpack<T: Copy>(
    input: &mut Input,
    count: usize,
    width: u32,
    values: &mut Vec<T>,
    convert: impl Fn(u64) -> T + Copy,
) -> Result<()> {
    let bytes = input.take_with_slack((count * width as usize).div_ceil(8))?;
    if width == u64::BITS {
        values.extend(
            bytes.as_chunks().0[..count].iter().map(move |&bytes| convert(u64::from_ne_bytes(bytes))),
        );
        return Ok(());
    }
    if !(1..=WIDEST_PACKED).contains(&width) {
        return Err(damaged("a lane has an unknown width"));
    }
    let stream_bits = count / STREAMS * width as usize;
    let (whole, tail) = bytes.split_at(stream_bits / 64 * ROW_BYTES);
    let mut position = 0;
    let mut take = |width: u32| {
        let word = u64::from_le_bytes(tail[position / 8..][..8].try_into().expect("eight bytes"));
        let bits = word >> (position % 8) & !(u64::MAX << width);
        position += width as usize;
        bits
    };
    let [low_bits, high_bits] = halves(stream_bits as u32 % 64);
    let last = std::array::from_fn(|_| take(low_bits) | take(high_bits) << 32);
    values.reserve(count);
    let rows = &mut *values;
    vectorized(
        #[inline(always)]
        move || unpack_rows(whole.as_chunks().0, last, count / STREAMS, width, rows, convert),
    );
    values.extend((0..count % STREAMS).map(|_| convert(take(width))));
    Ok(())
}

#[inline(always)]
fn unpack_rows<T: Copy>(
    whole: &[[u8; ROW_BYTES]],
    last: Row,
    rows: usize,
    width: u32,
    values: &mut Vec<T>,
    convert: impl Fn(u64) -> T,
) {
    let last: [u8; ROW_BYTES] = bytemuck::cast(last);
    let mask = !(u64::MAX << width);
    for row in 0..rows {
        let bit = row * width as usize;
        let low: Row = bytemuck::cast(*whole.get(bit / 64).unwrap_or(&last));
        let high: Row = bytemuck::cast(*whole.get(bit / 64 + 1).unwrap_or(&last));
        let mut converted = [convert(0); STREAMS];
        for stream in 0..STREAMS {
            converted[stream] =
                convert((low[stream] >> (bit % 64) | high[stream] << 1 << (63 - bit % 64)) & mask);
        }
        values.extend_from_slice(&converted);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn codes_of_every_width_and_count_come_back_from_the_fewest_bytes() {
        for width in (1..=WIDEST_PACKED).chain([u64::BITS]) {
            for count in (0..80).chain([511, 512, 513, 1001]) {
                let code = |index: u64| (index + 1).wrapping_mul(0x9e37_79b9_7f4a_7c15) >> (64 - width);
                let codes: Vec<_> = (0..count).map(code).collect();
                let mut bytes = Vec::new();
                pack(&codes, width, &mut bytes);
                assert_eq!(bytes.len(), (codes.len() * width as usize).div_ceil(8));

                bytes.extend([0xff; SLACK_BYTES]);
                let mut unpacked = Vec::new();
                unpack(&mut Input(&bytes), codes.len(), width, &mut unpacked, |code| code).unwrap();
                assert_eq!(unpacked, codes, "{count} codes of {width} bits");
            }
        }
    }
}
