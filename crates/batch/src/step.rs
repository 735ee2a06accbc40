//! Finds the step between some integers, such as whole seconds among microseconds, or whole units among decimals.
//! Dividing by it saves bits wherever they are packed.

use crate::integers::Bounds;
use crate::vectors::vectorized;

const SAMPLES: usize = 16;

/// Exact division as a multiplication by the inverse modulo 2^64 (Granlund and Montgomery, 1994).
#[derive(Clone, Copy)]
pub struct Step {
    pub value: u64,
    twos: u32,
    inverse_of_rest: u64,
    greatest_quotient: u64,
}

impl Step {
    pub const ONE: Self = Self { value: 1, twos: 0, inverse_of_rest: 1, greatest_quotient: u64::MAX };

    /// The greatest number that divides each value's distance from the least. `bounds` must be tight.
    pub fn of(values: &[i64], bounds: Bounds) -> Self {
        let offset = |value: i64| value.wrapping_sub(bounds.min) as u64;
        let mut common = offset(bounds.max);
        for &value in values.iter().step_by(values.len() / SAMPLES + 1) {
            if common <= 1 {
                return Self::ONE;
            }
            common = greatest_common_divisor(common, offset(value));
        }
        let mut step = Self::new(common.max(1));
        // Evenly spaced samples of a steady clock share factors that the rows between them lack.
        while step.value > 1
            && !step.divides_all(values, bounds.min)
            && let Some(&other) = values.iter().find(|&&value| !step.divides(offset(value)))
        {
            step = Self::new(greatest_common_divisor(step.value, offset(other)));
        }
        step
    }

    fn new(value: u64) -> Self {
        let twos = value.trailing_zeros();
        let odd = value >> twos;
        // An odd number is its own inverse in 3 bits, and each of Newton's steps doubles the bits.
        let newton = |inverse: u64, _| inverse.wrapping_mul(2u64.wrapping_sub(odd.wrapping_mul(inverse)));
        Self { value, twos, inverse_of_rest: (0..5).fold(odd, newton), greatest_quotient: u64::MAX / value }
    }

    /// Right only for a multiple.
    #[inline(always)]
    pub fn divide(self, number: u64) -> u64 {
        number.wrapping_mul(self.inverse_of_rest).rotate_right(self.twos)
    }

    /// Whether it divides each value's distance from `base`.
    fn divides_all(self, values: &[i64], base: i64) -> bool {
        vectorized(
            #[inline(always)]
            move || {
                let mut greatest = 0;
                for value in values {
                    greatest = self.divide(value.wrapping_sub(base) as u64).max(greatest);
                }
                greatest <= self.greatest_quotient
            },
        )
    }

    fn divides(self, number: u64) -> bool {
        self.divide(number) <= self.greatest_quotient
    }
}

fn greatest_common_divisor(mut left: u64, mut right: u64) -> u64 {
    while right != 0 {
        (left, right) = (right, left % right);
    }
    left
}
