//! PostgreSQL's `time with time zone`, packed into one number.

/// The bits that hold the offset, which is less than 2¹⁷ seconds either way.
const OFFSET_BITS: u32 = 18;
const OFFSET_ORIGIN: i64 = 1 << (OFFSET_BITS - 1);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct TimeTz {
    /// What the clock shows, counted from midnight.
    pub microseconds: i64,
    /// East of Greenwich.
    pub offset_seconds: i64,
}

impl TimeTz {
    /// The numbers sort as PostgreSQL sorts the values: by the time in UTC, and then from east to west.
    /// `None` for an offset of 16 hours or more, whose text could not be read again.
    pub fn packed(self) -> Option<i64> {
        let fits = self.offset_seconds.abs() < 16 * 3600;
        fits.then(|| {
            let in_utc = self.microseconds - self.offset_seconds * 1_000_000;
            (in_utc << OFFSET_BITS) + (OFFSET_ORIGIN - self.offset_seconds)
        })
    }

    pub fn unpacked(packed: i64) -> Self {
        let offset_seconds = OFFSET_ORIGIN - packed.rem_euclid(1 << OFFSET_BITS);
        Self { microseconds: (packed >> OFFSET_BITS) + offset_seconds * 1_000_000, offset_seconds }
    }
}
