//! Parquet's mix of repeated and bit-packed runs, which holds dictionary indices and null flags.

use arrow::buffer::{BooleanBuffer, Buffer};
use bytes::Bytes;
use crossdock_protocol::Result;

use super::damaged;
use super::pages::too_short;

/// Values are packed eight at a time, so a group takes as many bytes as a value takes bits.
const GROUP: usize = 8;
/// Lets every group be read as whole words, even a last one that its writer cut short.
const PADDING_BYTES: usize = 40;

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
                for &byte in &bytes[start..start + groups.min((count - row).div_ceil(GROUP))] {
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

/// With the width a constant, every offset and shift in the loop is one too.
fn unpack(width: usize, bytes: &[u8], output: &mut [[u32; GROUP]]) {
    fn unpack_fixed<const WIDTH: usize>(bytes: &[u8], output: &mut [[u32; GROUP]]) {
        for (group, values) in output.iter_mut().enumerate() {
            let packed = &bytes[group * WIDTH..][..WIDTH + 8];
            for (index, value) in values.iter_mut().enumerate() {
                let word = u64::from_le_bytes(std::array::from_fn(|byte| packed[index * WIDTH / 8 + byte]));
                *value = ((word >> (index * WIDTH % 8)) & ((1 << WIDTH) - 1)) as u32;
            }
        }
    }
    // Only a page's last run is short of bytes after it.
    let padded =
        (bytes.len() < output.len() * width + PADDING_BYTES).then(|| [bytes, &[0; PADDING_BYTES]].concat());
    let bytes = padded.as_deref().unwrap_or(bytes);
    macro_rules! dispatch {
        ($($width:literal)*) => {
            match width {
                $($width => unpack_fixed::<$width>(bytes, output),)*
                _ => output.fill([0; GROUP]),
            }
        };
    }
    dispatch!(1 2 3 4 5 6 7 8 9 10 11 12 13 14 15 16 17 18 19 20 21 22 23 24 25 26 27 28 29 30 31 32);
}
