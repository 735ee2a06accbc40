//! Tells a finished table file from one that was cut short or lengthened, by its first and last bytes.

use std::ops::Range;

/// Holds the header of Avro, which has the table's schema.
const START_BYTES: u64 = 4 << 20;
const AVRO_MARKER_BYTES: usize = 16;

/// The two parts of a file that [`ends_properly`] needs.
pub fn ends_of(file_bytes: u64) -> [Range<u64>; 2] {
    [0..file_bytes.min(START_BYTES), file_bytes.saturating_sub(AVRO_MARKER_BYTES as u64)..file_bytes]
}

/// Whether a file ends as its format demands. `None` if the format is unknown, or demands nothing.
pub fn ends_properly(start: &[u8], end: &[u8]) -> Option<bool> {
    match start.first_chunk() {
        // A copy may begin by taking all its room.
        None | Some([0, 0, 0, 0]) => Some(false),
        // Parquet, encrypted Parquet and Puffin.
        Some(magic @ (b"PAR1" | b"PARE" | b"PFA1")) => Some(end.len() > 8 && end.ends_with(magic)),
        Some(b"Obj\x01") => Some(avro_marker(&start[4..]) == Some(end) && end != [0; AVRO_MARKER_BYTES]),
        Some([b'{', ..]) if (start.len() as u64) < START_BYTES => {
            Some(serde_json::from_slice::<serde::de::IgnoredAny>(start).is_ok())
        }
        Some([b'{', ..]) => Some(end.trim_ascii_end().ends_with(b"}")),
        Some(_) => None,
    }
}

/// The header is a map in blocks, and then a random marker, which also ends each block of the file.
fn avro_marker(mut header: &[u8]) -> Option<&[u8]> {
    loop {
        let byte_strings = match avro_long(&mut header)? {
            0 => return header.get(..AVRO_MARKER_BYTES),
            // Such a block states its length.
            ..0 => 1,
            entries => entries.saturating_mul(2),
        };
        for _ in 0..byte_strings {
            let length = usize::try_from(avro_long(&mut header)?).ok()?;
            header = header.get(length..)?;
        }
    }
}

fn avro_long(bytes: &mut &[u8]) -> Option<i64> {
    let last = bytes.iter().take(10).position(|&byte| byte < 0x80)?;
    let digits = bytes.split_off(..=last)?;
    let zigzag = digits.iter().rev().fold(0, |sum, byte| sum << 7 | u64::from(byte & 0x7f));
    Some((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}
