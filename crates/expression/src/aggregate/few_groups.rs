//! Sums a batch whose rows fall into few groups.
//!
//! Updating the same state from row after row makes each addition wait for the one before. So the rows
//! are dealt out to several copies of a small table, which need no check for overflow, and only the
//! totals of the batch reach the states.

const MAX_GROUPS: usize = 64;
const COPIES: usize = 4;

/// A smaller batch does not repay clearing the copies and adding them up.
const MIN_ROWS: usize = 512;

/// With at most `2^ROW_BITS` rows and values within `2^VALUE_BITS` of zero, no total overflows.
const ROW_BITS: u32 = 14;
const VALUE_BITS: u32 = 48;

/// Each group that has rows, with the total of their values. `None` if the batch does not suit this method.
#[inline(always)]
pub(super) fn totals(
    values: impl Iterator<Item = i128>,
    groups: &[u32],
    group_count: usize,
) -> Option<impl Iterator<Item = (usize, i64)>> {
    if group_count > MAX_GROUPS || !(MIN_ROWS..=1 << ROW_BITS).contains(&groups.len()) {
        return None;
    }
    let mut totals = [[0_i64; COPIES]; MAX_GROUPS];
    let mut seen = 0_u64;
    let mut excess = 0;
    for (row, (value, &group)) in values.zip(groups).enumerate() {
        let group = group as usize % MAX_GROUPS;
        let total = &mut totals[group][row % COPIES];
        *total = total.wrapping_add(value as i64);
        seen |= 1 << group;
        excess |= value.wrapping_add(1 << VALUE_BITS) as u128;
    }
    let with_rows = (0..group_count).filter(move |group| seen >> group & 1 == 1);
    (excess >> (VALUE_BITS + 1) == 0).then(|| with_rows.map(move |group| (group, totals[group].iter().sum())))
}
