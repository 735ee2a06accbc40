//! Codes of varying width, for values that are mostly far smaller than the largest: prices, counts, the ranks of
//! popular things, and the gaps between sorted keys.
//!
//! As in an exponential Golomb code, a value is split into a *class*, which says where its leading one is, and the bits
//! below that one. Classes are bit-packed apart from those bits, so no value has to wait for the one before to be parsed.
//!
//! Only placing bits after other bits is serial. So the values are cut into a few equal parts, as many as fit a word, and
//! vectorised loops join the bits of the parts' first values, of their second values, and so on.
//!
//! ```text
//! class width: u8, the classes, the length of the rest: LEB128, the joined bits below the leading ones
//! ```

use crossdock_batch::vectorized;
use crossdock_protocol::Result;

use super::bits;
use super::wire::{Input, SLACK_BYTES, damaged, put_number};

const SAMPLES: usize = 32;
const MAX_CLASS_WIDTH: u32 = 5;
/// These codes take about twice as long as those of one width.
const MIN_SAVED_BITS: u32 = 2;

#[derive(Clone, Copy)]
pub struct Classes {
    class_width: u32,
    /// Class zero is for every code that fits this many bits.
    floor_width: u32,
}

impl Classes {
    /// The best classes for `codes` of up to `width` bits, if any are worth using.
    pub fn choose(codes: &[u64], width: u32) -> Option<Self> {
        if codes.len() < SAMPLES || !(2 * MIN_SAVED_BITS..=bits::WIDEST_PACKED).contains(&width) {
            return None;
        }
        let stride = codes.len() / SAMPLES;
        let samples: [u64; SAMPLES] = std::array::from_fn(|index| codes[index * stride]);
        let cost = |classes: Self| {
            let mut widths = [u64::from(classes.class_width); SAMPLES];
            classes.add_widths(&samples, move |code| classes.class_of(code), &mut widths);
            widths.iter().sum::<u64>() as u32
        };
        let candidates = (1..=MAX_CLASS_WIDTH).map(|class_width| Self::new(class_width, width));
        let (best, bits) =
            candidates.map(|classes| (classes, cost(classes))).min_by_key(|&(_, bits)| bits)?;
        (bits <= (width - MIN_SAVED_BITS) * SAMPLES as u32).then_some(best)
    }

    fn new(class_width: u32, width: u32) -> Self {
        Self { class_width, floor_width: width.saturating_sub((1 << class_width) - 1) }
    }

    /// AVX2 cannot count leading zeros, so this reads them from the exponent of a double.
    #[inline(always)]
    fn class_of(self, code: u64) -> u64 {
        const UNIT: f64 = (1u64 << 52) as f64;
        let plus_half = f64::from_bits(UNIT.to_bits() | code >> self.floor_width) - (UNIT - 0.5);
        (plus_half.to_bits() >> 52) - (0.5f64.to_bits() >> 52)
    }

    /// How many bits are stored for a code of this class.
    #[inline(always)]
    fn width_of(self, class: u64) -> u64 {
        u64::from(self.floor_width) + class - u64::from(class != 0)
    }

    /// The codes have up to `width` bits. They are left changed.
    pub fn write(self, codes: &mut [u64], width: u32, output: &mut Vec<u8>) {
        let part_length = part_length(codes.len(), width);
        let mut words = vec![0; part_length];
        let mut word_widths = vec![0; part_length];
        for part in codes.chunks_mut(part_length) {
            self.join(part, &mut words, &mut word_widths);
        }
        output.push(self.class_width as u8);
        bits::pack(codes, self.class_width, output);

        let length = word_widths.iter().sum::<u64>().div_ceil(8) as usize;
        put_number(output, length as u64);
        let start = output.len();
        output.resize(start + length + SLACK_BYTES, 0);
        bits::concatenate(words.into_iter().zip(word_widths), &mut output[start..]);
        output.truncate(start + length);
    }

    /// Moves each code's low bits to the top of its word, and leaves its class.
    fn join(self, codes: &mut [u64], words: &mut [u64], word_widths: &mut [u64]) {
        vectorized(
            #[inline(always)]
            move || {
                for row in 0..codes.len().min(words.len()).min(word_widths.len()) {
                    let class = self.class_of(codes[row]);
                    let width = self.width_of(class);
                    words[row] |= (codes[row] & !(u64::MAX << width)) << word_widths[row];
                    word_widths[row] += width;
                    codes[row] = class;
                }
            },
        );
    }

    /// The inverse of [`Self::join`].
    fn split(self, classes: &mut [u64], words: &mut [u64]) {
        vectorized(
            #[inline(always)]
            move || {
                for row in 0..classes.len().min(words.len()) {
                    let width = self.width_of(classes[row]);
                    classes[row] = words[row] & !(u64::MAX << width) | u64::from(classes[row] != 0) << width;
                    words[row] >>= width;
                }
            },
        );
    }

    /// Adds the number of bits that are stored for each value to the total at its position.
    fn add_widths(self, values: &[u64], class_of: impl Fn(u64) -> u64, totals: &mut [u64]) {
        vectorized(
            #[inline(always)]
            move || {
                for row in 0..values.len().min(totals.len()) {
                    totals[row] += self.width_of(class_of(values[row]));
                }
            },
        );
    }
}

fn part_length(count: usize, width: u32) -> usize {
    count.div_ceil((bits::WIDEST_PACKED / width) as usize).max(1)
}

/// Returns `count` codes of up to `width` bits.
pub fn read(input: &mut Input, count: usize, width: u32) -> Result<Vec<u64>> {
    let class_width = u32::from(input.byte()?);
    if !(1..=MAX_CLASS_WIDTH).contains(&class_width) || !(1..=bits::WIDEST_PACKED).contains(&width) {
        return Err(damaged("a lane has unknown classes"));
    }
    let classes = Classes::new(class_width, width);
    let mut codes = Vec::with_capacity(count + 8);
    bits::unpack(input, count, class_width, &mut codes, std::convert::identity)?;
    let length = input.number()? as usize;
    let low_bits = input.take_with_slack(length)?;

    // Each word starts out as its own width.
    let mut words = vec![0; part_length(count, width)];
    for part in codes.chunks(words.len()) {
        classes.add_widths(part, std::convert::identity, &mut words);
    }
    let mut bit = 0;
    for word in &mut words {
        // Only a forged block runs past its end. It gets wrong values, as it could anyway.
        let byte = (bit / 8).min(length);
        let bits = u64::from_le_bytes(low_bits[byte..byte + 8].try_into().expect("eight bytes")) >> (bit % 8);
        bit += std::mem::replace(word, bits) as usize;
    }
    for part in codes.chunks_mut(words.len()) {
        classes.split(part, &mut words);
    }
    Ok(codes)
}
