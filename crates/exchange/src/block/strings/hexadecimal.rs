//! Identifiers, hashes and numbers are often all decimal or
//! hexadecimal digits, and are then stored two to a byte.
//!
//! The first byte is the letter that stands for ten. Digit `i` shares its byte with digit
//! `i + half`, not with its neighbour, so that packing needs no shuffles and is vectorised anywhere.
//! An odd last digit follows as it is.

use crossdock_protocol::Result;

use crate::block::wire::Input;

pub const TENS: [u8; 2] = [b'A', b'a'];
/// Most text shows within a few bytes that it is not digits.
const PROBE_BYTES: usize = 32;

/// Appends `bytes` and returns true, if they are all digits.
pub fn try_write(bytes: &[u8], output: &mut Vec<u8>) -> bool {
    let (start, probe) = (output.len(), &bytes[..bytes.len().min(PROBE_BYTES)]);
    for ten in TENS.into_iter().filter(|&ten| probe.iter().all(|&byte| digit_of(value_of(byte), ten) == byte))
    {
        let (low, high) = bytes.split_at(bytes.len() / 2);
        output.push(ten);
        output.resize(start + 1 + low.len(), 0);
        if pack(low, high, ten, &mut output[start + 1..]) {
            output.extend_from_slice(&high[low.len()..]);
            return true;
        }
        output.truncate(start);
    }
    false
}

/// Returns whether all were digits.
fn pack(low: &[u8], high: &[u8], ten: u8, packed: &mut [u8]) -> bool {
    let mut wrong = 0;
    for ((packed, &low), &high) in packed.iter_mut().zip(low).zip(high) {
        wrong |= (digit_of(value_of(low), ten) ^ low) | (digit_of(value_of(high), ten) ^ high);
        *packed = value_of(low) | value_of(high) << 4;
    }
    wrong == 0
}

/// Replaces `digits` by exactly `length` bytes. `ten` is the first byte, which has been read.
pub fn read(input: &mut Input, ten: u8, length: usize, digits: &mut Vec<u8>) -> Result<()> {
    let (packed, odd) = (input.take(length / 2)?, input.take(length % 2)?);
    digits.clear();
    digits.extend(packed.iter().map(move |byte| digit_of(byte & 15, ten)));
    digits.extend(packed.iter().map(move |byte| digit_of(byte >> 4, ten)));
    digits.extend_from_slice(odd);
    Ok(())
}

/// Some number below 16, even for a byte that is no digit.
pub fn value_of(digit: u8) -> u8 {
    (if digit > b'9' { digit.wrapping_add(9) } else { digit }) & 15
}

pub fn digit_of(value: u8, ten: u8) -> u8 {
    value.wrapping_add(if value < 10 { b'0' } else { ten.wrapping_sub(10) })
}
