//! Parquet's mix of repeated and bit-packed runs, which holds dictionary indices and null flags.

use arrow::buffer::{BooleanBuffer, Buffer};
use bytes::Bytes;
use crossdock_protocol::Result;

use super::damaged;
use super::pages::too_short;
use crate::bit_packing::{GROUP, unpack};

enum Run {
    Repeated { value: u32, count: usize },
    Packed { start: usize, groups: usize },
}

/// Reads the run at `position`, and moves past it.
#[inline(always)]
fn next_run(bytes: &[u8], position: &mut usize, width: usize) -> Result<Run> {
    let mut header = 0usize;
    for shift in (0..35).step_by(7) {
        let byte = *bytes.get(*position).ok_or_else(too_short)?;
        *position += 1;
        header |= usize::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            break;
        }
    }
    let start = *position;
    if header & 1 == 1 {
        let groups = match width {
            0 => header >> 1,
            _ => (header >> 1).min((bytes.len() - start).div_ceil(width)),
        };
        *position += groups * width;
        return Ok(Run::Packed { start, groups });
    }
    *position += width.div_ceil(8);
    let value = bytes.get(start..*position).ok_or_else(too_short)?;
    let value = value.iter().rev().fold(0, |value, &byte| value << 8 | u32::from(byte));
    Ok(Run::Repeated { value, count: header >> 1 })
}

/// Which of a page's `count` rows hold a value.
pub(super) fn decode_flags(bytes: &[u8], count: usize) -> Result<BooleanBuffer> {
    let mut words = vec![0u64; count.div_ceil(64) + 2];
    let mut put = |row: usize, bits: u64| {
        let shifted = u128::from(bits) << (row % 64);
        words[row / 64] |= shifted as u64;
        words[row / 64 + 1] |= (shifted >> 64) as u64;
    };
    let (mut position, mut row) = (0, 0);
    while row < count {
        match next_run(bytes, &mut position, 1)? {
            Run::Repeated { value, count: length } => {
                let end = count.min(row + length);
                while row < end {
                    let step = (end - row).min(64);
                    put(row, (u64::MAX >> (64 - step)) * u64::from(value & 1));
                    row += step;
                }
            }
            Run::Packed { start, groups } => {
                let (whole, rest) =
                    bytes[start..start + groups.min((count - row).div_ceil(GROUP))].as_chunks();
                for &word in whole {
                    put(row, u64::from_le_bytes(word));
                    row += 64;
                }
                for &byte in rest {
                    put(row, byte.into());
                    row += GROUP;
                }
            }
        }
    }
    Ok(BooleanBuffer::new(Buffer::from_vec(words), 0, count))
}

/// A page's dictionary indices.
pub(super) struct Indices {
    bytes: Bytes,
    width: usize,
    position: usize,
    run: Run,
    /// The rest of a group that the last read ended in.
    spare: Vec<u32>,
}

impl Indices {
    pub fn new(bytes: Bytes) -> Result<Self> {
        let width = bytes.first().map_or(0, |&width| usize::from(width));
        if width > 32 {
            return Err(damaged("a page's dictionary indices are too wide"));
        }
        Ok(Self { bytes, width, position: 1, run: Run::Packed { start: 0, groups: 0 }, spare: Vec::new() })
    }

    pub fn read(&mut self, count: usize) -> Result<Vec<u32>> {
        let mut indices = vec![0; count + GROUP];
        let mut filled = self.spare.len();
        indices[..filled].copy_from_slice(&self.spare);
        while filled < count {
            match &mut self.run {
                Run::Repeated { count: 0, .. } | Run::Packed { groups: 0, .. } => self.advance()?,
                Run::Repeated { value, count: repeats } => {
                    let taken = (count - filled).min(*repeats);
                    // Most runs are short, and whole groups are written without a loop over values.
                    indices[filled..filled + taken.next_multiple_of(GROUP)]
                        .as_chunks_mut()
                        .0
                        .fill([*value; GROUP]);
                    (*repeats, filled) = (*repeats - taken, filled + taken);
                }
                Run::Packed { start, groups } => {
                    let taken = (count - filled).div_ceil(GROUP).min(*groups);
                    unpack(
                        self.width,
                        self.bytes.get(*start..).unwrap_or_default(),
                        indices[filled..filled + taken * GROUP].as_chunks_mut().0,
                    );
                    (*start, *groups) = (*start + taken * self.width, *groups - taken);
                    filled += taken * GROUP;
                }
            }
        }
        self.spare.clear();
        self.spare.extend(&indices[count..filled]);
        indices.truncate(count);
        Ok(indices)
    }

    pub fn skip(&mut self, count: usize) -> Result<()> {
        let mut missing = count - self.spare.drain(..count.min(self.spare.len())).len();
        while missing >= GROUP {
            match &mut self.run {
                Run::Repeated { count: 0, .. } | Run::Packed { groups: 0, .. } => self.advance()?,
                Run::Repeated { count, .. } => {
                    let taken = missing.min(*count);
                    (*count, missing) = (*count - taken, missing - taken);
                }
                Run::Packed { start, groups } => {
                    let taken = (missing / GROUP).min(*groups);
                    (*start, *groups) = (*start + taken * self.width, *groups - taken);
                    missing -= taken * GROUP;
                }
            }
        }
        if missing > 0 { self.read(missing).map(drop) } else { Ok(()) }
    }

    fn advance(&mut self) -> Result<()> {
        self.run = next_run(&self.bytes, &mut self.position, self.width)?;
        Ok(())
    }
}
