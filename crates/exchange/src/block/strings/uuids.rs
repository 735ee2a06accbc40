//! UUIDs in their usual text form, as two integers each.

use super::hexadecimal::TENS;
use super::serials::{Digits, Pattern};

const LENGTH: usize = 36;
const DASHES: [usize; 4] = [8, 13, 18, 23];
/// For each group of digits: where it starts in the text, where among the 32 digits, and how many it has.
const GROUPS: [(usize, usize, usize); 5] = [(0, 0, 8), (9, 8, 4), (14, 12, 4), (19, 16, 4), (24, 20, 12)];

#[derive(Clone, Copy)]
pub struct Uuid {
    ten: u8,
}

impl Pattern<2> for Uuid {
    fn of(example: &[u8]) -> Option<Self> {
        let is_upper_case = example.iter().any(u8::is_ascii_uppercase);
        (example.len() == LENGTH).then_some(Self { ten: TENS[usize::from(!is_upper_case)] })
    }

    fn length(self) -> usize {
        LENGTH
    }

    fn ten(self) -> u8 {
        self.ten
    }

    fn extract(self, string: &[u8], digits: &mut [Digits; 2]) -> bool {
        let string = &string[..LENGTH];
        for (place, first_digit, count) in GROUPS {
            digits.as_flattened_mut()[first_digit..][..count].copy_from_slice(&string[place..][..count]);
        }
        DASHES.iter().fold(true, |all, &place| all & (string[place] == b'-'))
    }

    fn fill(self, digits: &[Digits; 2], string: &mut [u8]) -> u32 {
        let string = &mut string[..LENGTH];
        for (place, first_digit, count) in GROUPS {
            string[place..][..count].copy_from_slice(&digits.as_flattened()[first_digit..][..count]);
        }
        DASHES.iter().for_each(|&place| string[place] = b'-');
        u128::from_le_bytes(digits[0]) as u32
    }
}
