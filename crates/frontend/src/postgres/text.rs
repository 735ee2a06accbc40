//! Numbers, printed straight into the output as PostgreSQL prints them. Large results are mostly made
//! of these and of dates, for which a cast to text would be a copy too many.
//!
//! The processor cannot predict how many digits a number has, and a wrong guess costs more than the digits. So up to
//! eight are computed and written at once, and the output is then cut back.

const GROUP: u64 = 100_000_000;
const GROUP_DIGITS: usize = 8;

#[inline]
pub fn integer(value: i64, out: &mut Vec<u8>) {
    numeric(value.into(), 0, out);
}

#[inline(always)]
pub fn numeric(value: i128, scale: usize, out: &mut Vec<u8>) {
    if value.unsigned_abs() >= GROUP.into() || scale >= GROUP_DIGITS {
        return long_numeric(value, scale, out);
    }
    let digits = spread(value.unsigned_abs() as u64);
    let count = (scale + 1).max(GROUP_DIGITS - digits.trailing_zeros() as usize / 8);
    let text = digits | u64::from_le_bytes([b'0'; GROUP_DIGITS]);
    let last = |count: usize| (text >> (8 * (GROUP_DIGITS - count))).to_le_bytes();
    let start = out.len() + usize::from(value < 0);
    out.extend_from_slice(&[b'-'; 3 * GROUP_DIGITS]);
    let room = &mut out[start..];
    room[..GROUP_DIGITS].copy_from_slice(&last(count));
    if scale > 0 {
        room[count - scale] = b'.';
        room[count - scale + 1..][..GROUP_DIGITS].copy_from_slice(&last(scale));
    }
    out.truncate(start + count + usize::from(scale > 0));
}

#[inline(never)]
fn long_numeric(value: i128, scale: usize, out: &mut Vec<u8>) {
    if value < 0 {
        out.push(b'-');
    }
    let mut buffer = itoa::Buffer::new();
    // Nearly every value fits 64 bits, whose division is several times faster.
    let digits = match u64::try_from(value.unsigned_abs()) {
        Ok(small) => buffer.format(small).as_bytes(),
        Err(_) => buffer.format(value.unsigned_abs()).as_bytes(),
    };
    let (whole, fraction) = digits.split_at(digits.len().saturating_sub(scale));
    out.extend_from_slice(if whole.is_empty() { b"0" } else { whole });
    if scale > 0 {
        out.push(b'.');
        out.resize(out.len() + scale - fraction.len(), b'0');
        out.extend_from_slice(fraction);
    }
}

/// Puts each of the eight digits of `value` in a byte, the first in the lowest. Each step halves all of the parts at
/// once, dividing them by a multiplication and a shift.
#[inline(always)]
fn spread(value: u64) -> u64 {
    let fours = (value / 10_000) | ((value % 10_000) << 32);
    let hundreds = ((fours * 10_486) >> 20) & 0x0000_007f_0000_007f;
    let twos = hundreds | ((fours - hundreds * 100) << 16);
    let tens = ((twos * 103) >> 10) & 0x000f_000f_000f_000f;
    tens | ((twos - tens * 10) << 8)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn numbers_of_every_length_and_scale_are_printed_as_the_standard_library_would() {
        let edges = (0..=38).flat_map(|power| [-1, 0, 1].map(|step| 10_i128.pow(power) + step));
        let every_four_digits = (0..10_000).map(|digits| digits * 10_001);
        let values = edges.chain(every_four_digits).chain([1 << 63, (1 << 64) - 1, 1 << 64, i128::MAX]);
        for value in values.flat_map(|value| [value, -value]) {
            for scale in [0, 1, 2, 7, 8, 9, 16, 17, 19, 20, 38, 40] {
                let mut expected = format!("{value:0width$}", width = scale + 1 + usize::from(value < 0));
                if scale > 0 {
                    expected.insert(expected.len() - scale, '.');
                }
                let mut out = b"before ".to_vec();
                numeric(value, scale, &mut out);
                assert_eq!(String::from_utf8(out).unwrap(), format!("before {expected}"));
            }
            if let Ok(small) = i64::try_from(value) {
                let mut out = Vec::new();
                integer(small, &mut out);
                assert_eq!(out, small.to_string().as_bytes());
            }
        }
    }
}
