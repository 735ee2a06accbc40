//! Free text is compressed with FSST (Boncz, Neumann and Leis, 2020): each byte of the output stands for one of up to
//! 255 symbols of up to 8 bytes. A column's symbols are learned once, and each block carries them.
//!
//! ```text
//! symbols: u8, each one's length: u8, and bytes, the length of the codes: LEB128, the codes
//! ```

use crossdock_protocol::Result;
use fsst::{Compressor, ESCAPE_CODE};

use super::list::List;
use crate::block::wire::{Input, damaged, put_number};

const LANES: usize = Compressor::DEFAULT_BULK_LANES;
const SYMBOL_BYTES: usize = 8;
/// Learning takes a few milliseconds, so it waits until a column has had this much text.
const MIN_TEXT_BYTES: usize = 1 << 20;
const SAMPLE_BYTES: usize = 16 << 10;
const SAMPLE_PIECES: usize = 32;
/// The sample must shrink to this share, or the time is not worth spending.
const MAX_COMPRESSED_PERCENT: usize = 70;

/// What has been learned of one column's text.
#[derive(Default)]
pub enum Symbols {
    /// How much text there has been so far.
    Waiting(usize),
    Learned {
        compressor: Box<Compressor>,
        table: Vec<u8>,
    },
    #[default]
    Unused,
}

impl Symbols {
    pub fn observe(&mut self, list: &List) {
        let Self::Waiting(seen_bytes) = self else { return };
        let text = list.text();
        *seen_bytes += text.len();
        if *seen_bytes < MIN_TEXT_BYTES || text.len() < SAMPLE_BYTES {
            return;
        }
        let pieces = text.chunks_exact(text.len() / SAMPLE_PIECES);
        let sample: Vec<&[u8]> = pieces.map(|piece| &piece[..SAMPLE_BYTES / SAMPLE_PIECES]).collect();
        let compressor = Compressor::train(&sample);
        let compressed_bytes: usize = sample.iter().map(|piece| compressor.compress(piece).len()).sum();
        *self = match compressed_bytes * 100 <= SAMPLE_BYTES * MAX_COMPRESSED_PERCENT {
            true => Self::Learned { table: table_of(&compressor), compressor: Box::new(compressor) },
            false => Self::Unused,
        };
    }

    /// Appends `text` and returns true, unless that would not make it shorter.
    pub fn try_write(&self, text: &[u8], output: &mut Vec<u8>) -> bool {
        let Self::Learned { compressor, table } = self else { return false };
        if text.len() < 2 * table.len() {
            return false;
        }
        // Each symbol's place depends on the one before, so several pieces are compressed side by side.
        let pieces: Vec<_> = text.chunks(text.len().div_ceil(LANES)).collect();
        let mut codes = Vec::new();
        compressor.compress_bulk_into::<LANES>(&pieces, &mut codes, &mut Vec::new());
        if table.len() + codes.len() >= text.len() {
            return false;
        }
        output.extend_from_slice(table);
        put_number(output, codes.len() as u64);
        output.extend_from_slice(&codes);
        true
    }
}

fn table_of(compressor: &Compressor) -> Vec<u8> {
    let count = compressor.n_symbols();
    let mut table = vec![count as u8];
    for (symbol, &length) in compressor.symbol_table().iter().zip(compressor.symbol_lengths()).take(count) {
        table.push(length);
        table.extend_from_slice(&symbol.to_u64().to_le_bytes()[..length.into()]);
    }
    table
}

/// Replaces `text` by exactly `length` bytes. The library's own decoder trusts its input, which ours may not.
pub fn read(input: &mut Input, length: usize, text: &mut Vec<u8>) -> Result<()> {
    let wrong = || damaged("compressed text has a wrong length");
    let mut symbols = [[0; SYMBOL_BYTES]; 256];
    let mut lengths = [0u8; 256];
    for code in 0..usize::from(input.byte()?) {
        lengths[code] = input.byte()?;
        let symbol = input.take(lengths[code].into())?;
        symbols[code].get_mut(..symbol.len()).ok_or_else(wrong)?.copy_from_slice(symbol);
    }
    let code_count = input.number()? as usize;
    let mut codes = input.take(code_count)?.iter();
    if length > code_count * SYMBOL_BYTES {
        return Err(wrong());
    }
    text.resize(length + SYMBOL_BYTES, 0);
    let room = text.as_mut_slice();
    let mut end = 0;
    while let Some(&code) = codes.next() {
        let target = room.get_mut(end..end + SYMBOL_BYTES).ok_or_else(wrong)?;
        if code == ESCAPE_CODE {
            target[0] = *codes.next().ok_or_else(wrong)?;
            end += 1;
        } else {
            target.copy_from_slice(&symbols[usize::from(code)]);
            end += usize::from(lengths[usize::from(code)]);
        }
    }
    text.truncate(length);
    if end == length { Ok(()) } else { Err(wrong()) }
}
