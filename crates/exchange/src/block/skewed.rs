//! Codes of varying width, for values that are mostly far smaller than the largest: prices, counts, the ranks of
//! popular things, and the gaps between sorted keys.
//!
//! As in an exponential Golomb code, a value is split into a *class*, which says where its leading one is, and the bits
//! below that one. Classes are bit-packed apart from those bits, so no value has to wait for the one before to be parsed.
//!
//! ```text
//! class width: u8, the classes, the length of the rest: LEB128, each value's bits below its leading one
//! ```

use crossdock_protocol::Result;

use super::damaged;
use super::lane::{self, SLACK_BYTES};
use super::wire::{Input, put_number};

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
        if codes.len() < SAMPLES || !(2 * MIN_SAVED_BITS..=lane::WIDEST_PACKED).contains(&width) {
            return None;
        }
        let stride = codes.len() / SAMPLES;
        let samples: [u64; SAMPLES] = std::array::from_fn(|index| codes[index * stride]);
        let cost = |classes: Self| {
            samples
                .iter()
                .map(|&code| classes.class_width + classes.width_of(classes.class_of(code)))
                .sum::<u32>()
        };
        let candidates = (1..=MAX_CLASS_WIDTH).map(|class_width| Self::new(class_width, width));
        let (best, bits) =
            candidates.map(|classes| (classes, cost(classes))).min_by_key(|&(_, bits)| bits)?;
        (bits <= (width - MIN_SAVED_BITS) * SAMPLES as u32).then_some(best)
    }

    fn new(class_width: u32, width: u32) -> Self {
        Self { class_width, floor_width: width.saturating_sub((1 << class_width) - 1) }
    }

    fn class_of(self, code: u64) -> u32 {
        u64::BITS - (code >> self.floor_width).leading_zeros()
    }

    /// How many bits are stored for a code of this class.
    fn width_of(self, class: u32) -> u32 {
        self.floor_width + class.saturating_sub(1)
    }

    /// Leaves the codes changed.
    pub fn write(self, codes: &mut [u64], output: &mut Vec<u8>) {
        let mut low_bits = vec![0; size_of_val(codes) + SLACK_BYTES];
        let mut pending = 0u64;
        let mut pending_bits = 0;
        let mut position = 0;
        for code in codes.iter_mut() {
            let class = self.class_of(*code);
            let width = self.width_of(class);
            pending |= (*code & ((1 << width) - 1)) << pending_bits;
            low_bits[position..position + 8].copy_from_slice(&pending.to_le_bytes());
            pending_bits += width;
            position += pending_bits as usize / 8;
            pending >>= pending_bits & !7;
            pending_bits &= 7;
            *code = class.into();
        }
        let length = position + usize::from(pending_bits > 0);
        output.push(self.class_width as u8);
        lane::pack(codes, self.class_width, output);
        put_number(output, length as u64);
        output.extend_from_slice(&low_bits[..length]);
    }
}

/// Appends `count` values, whose codes have up to `width` bits.
pub fn read<T>(
    input: &mut Input,
    count: usize,
    width: u32,
    values: &mut Vec<T>,
    convert: impl Fn(u64) -> T,
) -> Result<()> {
    let class_width = u32::from(input.byte()?);
    if !(1..=MAX_CLASS_WIDTH).contains(&class_width) || width > lane::WIDEST_PACKED {
        return Err(damaged("a lane has unknown classes"));
    }
    let classes = Classes::new(class_width, width);
    let mut class_list = Vec::with_capacity(count + 8);
    lane::unpack(input, count, class_width, &mut class_list, |class| class as u8)?;
    let length = input.number()? as usize;
    let low_bits = input.take_with_slack(length)?;

    let mut bit = 0;
    values.extend(class_list.iter().map(move |&class| {
        let width = classes.width_of(class.into());
        // Only a forged block runs past its end. It gets wrong values, as it could anyway.
        let byte = (bit / 8).min(length);
        let word = u64::from_le_bytes(low_bits[byte..byte + 8].try_into().expect("eight bytes")) >> (bit % 8);
        bit += width as usize;
        convert(word & ((1 << width) - 1) | u64::from(class > 0) << width)
    }));
    Ok(())
}
