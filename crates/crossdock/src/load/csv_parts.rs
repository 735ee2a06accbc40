//! Cuts CSV files into parts that can be parsed side by side.
//!
//! A part must begin where a record does, and only the quotes before a newline tell whether it ends a
//! record. So a file is cut at newlines, and all the pieces are scanned at once on the guess that each
//! begins outside quotes. The guesses are then checked in order, and a piece that began inside quotes
//! is scanned again to find where its first record starts.

use std::io::{BufRead, BufReader, Read};
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail};

use super::in_parallel;
use super::text_file::TextFile;
use crate::process;

const BUFFER_BYTES: usize = 1 << 18;

/// Each part becomes a file of the table, so parts should be neither tiny nor huge.
const LEAST_PART_BYTES: u64 = 16 << 20;
const MOST_PART_BYTES: u64 = 512 << 20;

/// Whole records of one file. The first part of a file includes its header.
#[derive(Clone, Debug)]
pub struct Part {
    pub file: Arc<TextFile>,
    pub bytes: Range<u64>,
    /// The line on which it begins, from 1.
    pub first_line: u64,
}

/// The parts of all the files, in order. Fails if a file ends inside quotes: the `csv` crate would take
/// all the lines after a stray quote for one field, and so lose their rows without a word.
pub fn cut(files: &[Arc<TextFile>]) -> Result<Vec<Part>> {
    let all_bytes: u64 = files.iter().map(|file| file.bytes.end).sum();
    let part_bytes = all_bytes / (2 * u64::from(process::cores()));
    cut_every(files, part_bytes.clamp(LEAST_PART_BYTES, MOST_PART_BYTES))
}

fn cut_every(files: &[Arc<TextFile>], part_bytes: u64) -> Result<Vec<Part>> {
    let blame = |file: &TextFile| format!("cannot load {}", file.path.display());
    let pieces = in_parallel(files, |file| pieces_of(file, part_bytes).with_context(|| blame(file)))?;
    let all_pieces: Vec<_> = pieces.iter().flatten().collect();
    let scans = in_parallel(&all_pieces, |piece| Scan::of(piece, false).with_context(|| blame(&piece.file)))?;
    let mut scans = scans.into_iter();
    let mut parts = Vec::new();
    for (file, pieces) in files.iter().zip(pieces) {
        parts.extend(at_records(pieces, &mut scans).with_context(|| blame(file))?);
    }
    Ok(parts)
}

/// Cuts a file after newlines, whether or not they are quoted.
fn pieces_of(file: &Arc<TextFile>, part_bytes: u64) -> Result<Vec<Part>> {
    let mut pieces = Vec::new();
    let mut start = file.bytes.start;
    loop {
        let mut end = file.bytes.end;
        if end - start > part_bytes + part_bytes / 2 {
            let position = start + part_bytes;
            end = position + BufReader::new(file.read(position..end)?).skip_until(b'\n')? as u64;
        }
        pieces.push(Part { file: file.clone(), bytes: start..end, first_line: file.first_line });
        if end == file.bytes.end {
            return Ok(pieces);
        }
        start = end;
    }
}

/// Moves each cut that fell inside quotes to the end of its record. `guesses` has a scan for each piece.
fn at_records(pieces: Vec<Part>, guesses: impl Iterator<Item = Scan>) -> Result<Vec<Part>> {
    let mut parts: Vec<Part> = Vec::new();
    let mut line = pieces[0].first_line;
    let mut open_quote_line = None;
    for (piece, guess) in pieces.into_iter().zip(guesses) {
        let (scan, start) = match open_quote_line {
            None => (guess, Some(Position::default())),
            Some(_) => {
                let scan = Scan::of(&piece, true)?;
                (scan, scan.first_record_end)
            }
        };
        let start_byte = start.map_or(piece.bytes.end, |start| piece.bytes.start + start.bytes);
        if let Some(previous) = parts.last_mut() {
            previous.bytes.end = start_byte;
        }
        if let Some(start) = start {
            parts.push(Part { bytes: start_byte..piece.bytes.end, first_line: line + start.lines, ..piece });
        }
        let opened_here = scan.last_opening_line.map(|lines| line + lines);
        open_quote_line = if scan.is_quoted { opened_here.or(open_quote_line) } else { None };
        line += scan.end.lines;
    }
    if let Some(line) = open_quote_line {
        bail!("line {line} opens a quote that is never closed");
    }
    Ok(parts)
}

/// Counted from the start of a piece.
#[derive(Clone, Copy, Default)]
struct Position {
    bytes: u64,
    lines: u64,
}

/// What the quotes and newlines of a piece say.
#[derive(Clone, Copy, Default)]
struct Scan {
    end: Position,
    is_quoted: bool,
    /// Whether a quote at `end` would open, as it does at a field's start and just after a closing quote.
    may_open: bool,
    last_opening_line: Option<u64>,
    first_record_end: Option<Position>,
}

impl Scan {
    fn of(piece: &Part, is_quoted: bool) -> Result<Self> {
        let mut scan = Self { is_quoted, may_open: true, ..Self::default() };
        let mut input = piece.file.read(piece.bytes.clone())?;
        let mut buffer = vec![0; BUFFER_BYTES];
        while let length @ 1.. = input.read(&mut buffer)? {
            scan.advance(&buffer[..length], piece.file.delimiter);
        }
        Ok(scan)
    }

    fn advance(&mut self, bytes: &[u8], delimiter: u8) {
        let ends_field = |byte: u8| byte == delimiter || byte == b'\n' || byte == b'\r';
        // One past the last byte that has been seen.
        let mut next = 0;
        for at in memchr::memchr2_iter(b'"', b'\n', bytes) {
            if at > next {
                self.may_open = ends_field(bytes[at - 1]);
            }
            next = at + 1;
            if bytes[at] == b'\n' {
                self.end.lines += 1;
                self.may_open = true;
                if !self.is_quoted && self.first_record_end.is_none() {
                    self.first_record_end =
                        Some(Position { bytes: self.end.bytes + next as u64, ..self.end });
                }
            } else if self.is_quoted {
                self.is_quoted = false;
                self.may_open = true;
            } else if self.may_open {
                self.is_quoted = true;
                self.last_opening_line = Some(self.end.lines);
            }
        }
        if let Some(&last) = bytes[next..].last() {
            self.may_open = ends_field(last);
        }
        self.end.bytes += bytes.len() as u64;
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;

    fn records(text: &[u8]) -> Vec<csv::ByteRecord> {
        let reader = csv::ReaderBuilder::new().has_headers(false).flexible(true).from_reader(text);
        reader.into_byte_records().map(Result::unwrap).collect()
    }

    #[test]
    fn parts_hold_the_same_records_as_the_whole_file() {
        const FIELDS: [&str; 7] =
            ["a", "", "5\" nail", "\"b,\"\"c\"\"\"", "\"\n\n\"", "\"d\n\"\"e\n,\"", "\"f\"g\""];
        let file = tempfile::NamedTempFile::new().unwrap();
        let mut random = StdRng::seed_from_u64(1);
        let mut cuts = 0;
        for part_bytes in 1..200 {
            let mut text = String::from("x,y\n");
            for _ in 0..100 {
                text += FIELDS[random.random_range(0..FIELDS.len())];
                text += [",", "\n", "\r\n"][random.random_range(0..3)];
            }
            std::fs::write(&file, &text).unwrap();
            let opened = TextFile::open(file.path(), &Default::default(), &[]).unwrap();
            let parts = cut_every(&[opened.into()], part_bytes).unwrap();
            let mut found = Vec::new();
            for part in &parts {
                let before = &text[..part.bytes.start as usize];
                assert_eq!(part.first_line, before.matches('\n').count() as u64 + 1);
                found.extend(records(&text.as_bytes()[before.len()..part.bytes.end as usize]));
            }
            assert_eq!(found, records(text.as_bytes()), "{text:?} in parts of {part_bytes} bytes");
            cuts += parts.len() - 1;
        }
        assert!(cuts > 1000);
    }
}
