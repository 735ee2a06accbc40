//! How much a query counts for when queries compete for slots, memory, cores and links.

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// A query has the greatest weight until it needs more service than this.
const FIRST_STEP: Duration = Duration::from_micros(62_500);

/// A power of two, which halves whenever a query's service grows fourfold. So a small query outweighs a large one.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Weight(u8);

impl Weight {
    pub const COUNT: usize = 8;
    /// The floor, which a query reaches after 256 s of service.
    pub const LEAST: Self = Self(0);
    pub const GREATEST: Self = Self(Self::COUNT as u8 - 1);

    pub fn after(service: Duration) -> Self {
        let steps = (0..Self::GREATEST.0).take_while(|step| service > FIRST_STEP * (1 << (2 * step)));
        Self(Self::GREATEST.0 - steps.count() as u8)
    }

    /// From the least to the greatest.
    pub fn all() -> impl DoubleEndedIterator<Item = Self> {
        (0..=Self::GREATEST.0).map(Self)
    }

    /// Its position in [`Self::all`].
    pub fn index(self) -> usize {
        self.0.into()
    }

    pub fn get(self) -> u32 {
        1 << self.0
    }

    /// Whether the query needs a second at most. A round trip is then much of its time, and what it reads is worth caching.
    pub fn is_short(self) -> bool {
        self.0 >= Self::GREATEST.0 - 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn weight_halves_with_fourfold_service_down_to_a_floor() {
        let weights = [0, 62, 63, 1000, 1001, 4001, 256_000, 256_001, u64::MAX]
            .map(|ms| Weight::after(Duration::from_millis(ms)));
        assert_eq!(weights.map(Weight::get), [128, 128, 64, 32, 16, 8, 2, 1, 1]);
        assert!(weights[3].is_short() && !weights[4].is_short());
    }
}
