//! Numbers, printed straight into the output as PostgreSQL prints them. Large results are mostly made
//! of these and of dates, for which a cast to text would be a copy too many.
//!
//! The processor cannot predict how many digits a number has, and a wrong guess costs more than the digits. So eight
//! are always computed and written, and the output is then cut back.

const GROUP: u64 = 100_000_000;
const GROUP_DIGITS: usize = 8;

#[inline]
pub fn integer(value: i64, out: &mut Vec<u8>) {
    sign(value < 0, out);
    digits(value.unsigned_abs().into(), 1, out);
}

#[inline]
pub fn numeric(value: i128, scale: usize, out: &mut Vec<u8>) {
    sign(value < 0, out);
    let magnitude = value.unsigned_abs();
    if scale == 0 {
        return digits(magnitude, 1, out);
    }
    // Nearly every value fits 64 bits, whose division is several times faster.
    let (whole, fraction) = match (u64::try_from(magnitude), 10_u64.checked_pow(scale as u32)) {
        (Ok(small), Some(unit)) => ((small / unit).into(), (small % unit).into()),
        _ => {
            let unit = 10_u128.saturating_pow(scale as u32);
            (magnitude / unit, magnitude % unit)
        }
    };
    digits(whole, 1, out);
    out.push(b'.');
    digits(fraction, scale, out);
}

#[inline]
fn sign(is_negative: bool, out: &mut Vec<u8>) {
    let end = out.len() + usize::from(is_negative);
    out.push(b'-');
    out.truncate(end);
}

/// Pads `value` with zeros to at least `width` digits, which must not be zero.
#[inline(always)]
fn digits(value: u128, width: usize, out: &mut Vec<u8>) {
    if value >= GROUP.into() || width > GROUP_DIGITS {
        return many_digits(value, width, out);
    }
    let group = spread(value as u64);
    let count = width.max(GROUP_DIGITS - group.trailing_zeros() as usize / 8);
    let text = (group | u64::from_le_bytes([b'0'; GROUP_DIGITS])) >> (8 * (GROUP_DIGITS - count));
    let end = out.len() + count;
    out.extend_from_slice(&text.to_le_bytes());
    out.truncate(end);
}

#[inline(never)]
fn many_digits(value: u128, width: usize, out: &mut Vec<u8>) {
    let leading =
        u64::try_from(value).map_or_else(|_| value / u128::from(GROUP), |small| (small / GROUP).into());
    digits(leading, width.saturating_sub(GROUP_DIGITS).max(1), out);
    digits(value - leading * u128::from(GROUP), GROUP_DIGITS, out);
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
