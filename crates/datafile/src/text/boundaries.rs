//! Cuts a whole file between its rows, so that the parts can be parsed side by side.
//!
//! In CSV, only the quotes before a newline tell whether it ends a record. So a file is cut at any newlines, and all
//! the pieces are scanned at once on the guess that each begins outside quotes. The guesses are then checked in order,
//! and a piece that began inside quotes is scanned again to find where its first record starts.

use std::io::{BufRead, BufReader, Read};
use std::ops::Range;

use crossdock_protocol::{ErrorKind, Result};

use super::input::BUFFER_BYTES;
use super::json::ObjectReader;
use super::records::Syntax;
use super::{Fault, Layout, Position, Rows, Text};

/// Whole rows of one file.
#[derive(Clone, Debug)]
pub struct Part {
    start: Position,
    end: u64,
    /// The brackets that a part from the middle of a JSON array lacks.
    opening: &'static [u8],
    closing: &'static [u8],
}

impl Part {
    fn new(start: Position, end: u64) -> Self {
        Self { start, end, opening: b"", closing: b"" }
    }

    pub fn range(&self) -> Range<u64> {
        self.start.bytes..self.end
    }

    /// `bytes` are those of its [range](Self::range).
    pub fn rows(&self, bytes: impl Read + Send + 'static, layout: Option<Layout>) -> Rows {
        Rows::resume(Text::new(self.opening.chain(bytes).chain(self.closing)), layout, self.start)
    }
}

/// Cuts a file of `length` bytes into at least one part. `read` gives any range of it. JSON has no `layout`, and CSV
/// must have no escape character.
pub fn cut<R: Read>(
    read: &(impl Fn(Range<u64>) -> Result<R> + Sync),
    length: u64,
    layout: Option<&Layout>,
    part_bytes: u64,
) -> Result<Vec<Part>> {
    match layout {
        _ if length < part_bytes + part_bytes / 2 => {
            Ok(vec![Part::new(layout.map_or(Position::START, |layout| layout.first_row), length)])
        }
        Some(layout) => cut_csv(read, length, layout, part_bytes),
        None => {
            let mut objects = ObjectReader::new(BufReader::with_capacity(BUFFER_BYTES, read(0..length)?));
            cut_json(&mut objects, length, part_bytes).map_err(|fault| fault.at(objects.position))
        }
    }
}

fn cut_json(
    objects: &mut ObjectReader<impl BufRead>,
    length: u64,
    part_bytes: u64,
) -> Result<Vec<Part>, Fault> {
    let mut parts = Vec::new();
    let mut current = Part::new(Position::START, 0);
    loop {
        match objects.find_object()? {
            Some(true) => {}
            Some(false) => break,
            None => continue,
        }
        let [opening, closing]: [&[u8]; 2] = if objects.is_in_array() { [b"[", b"]"] } else { [b"", b""] };
        if current.end - current.start.bytes >= part_bytes && length - current.end >= part_bytes / 2 {
            parts.push(current);
            current = Part { opening, ..Part::new(objects.position, 0) };
        }
        objects.take_object(|_| {})?;
        current = Part { end: objects.bytes, closing, ..current };
    }
    parts.push(Part { end: length, closing: b"", ..current });
    Ok(parts)
}

fn cut_csv<R: Read>(
    read: &(impl Fn(Range<u64>) -> Result<R> + Sync),
    length: u64,
    layout: &Layout,
    part_bytes: u64,
) -> Result<Vec<Part>> {
    let mut pieces = Vec::new();
    let mut start = layout.first_row.bytes;
    while length - start > part_bytes + part_bytes / 2 {
        let middle = start + part_bytes;
        let end = middle + BufReader::new(read(middle..length)?).skip_until(b'\n')? as u64;
        pieces.push(start..end);
        start = end;
    }
    pieces.push(start..length);
    let scan = |piece: &Range<u64>, is_quoted| Quotes::of(read(piece.clone())?, layout.syntax, is_quoted);
    let mut guesses = Vec::new();
    for group in pieces.chunks(std::thread::available_parallelism()?.get()) {
        std::thread::scope(|scope| {
            let threads: Vec<_> = group.iter().map(|piece| scope.spawn(|| scan(piece, false))).collect();
            guesses.extend(threads.into_iter().map(|thread| thread.join()));
        });
    }
    let mut starts = Vec::new();
    let mut position = layout.first_row;
    let mut open_quote = None;
    for (piece, guess) in pieces.iter().zip(guesses) {
        let mut quotes = guess.map_err(|_| ErrorKind::Internal.with("a scan for quotes has panicked"))??;
        if open_quote.is_some() {
            quotes = scan(piece, true)?;
            starts.extend(quotes.first_record_end.map(|end| position.plus(end)));
        } else {
            starts.push(position);
        }
        let opened_here = quotes.last_opening.map(|opening| position.plus(opening));
        open_quote = opened_here.or(open_quote).filter(|_| quotes.is_quoted);
        position = position.plus(quotes.end());
    }
    // A parser would find this too, but only after it had gathered the rest of the file in one field.
    if let Some(position) = open_quote {
        return Err(Fault::OpenQuote.at(position));
    }
    let ends = starts[1..].iter().map(|next| next.bytes).chain([length]);
    Ok(starts.iter().zip(ends).map(|(&start, end)| Part::new(start, end)).collect())
}

/// What the quotes and newlines of a piece say. Positions count from its start.
#[derive(Default)]
struct Quotes {
    bytes: u64,
    lines: u64,
    is_quoted: bool,
    /// Whether a quote would open here, as it does at a field's start and just after a closing quote.
    may_open: bool,
    last_opening: Option<Position>,
    first_record_end: Option<Position>,
}

impl Quotes {
    fn of(mut piece: impl Read, syntax: Syntax, is_quoted: bool) -> Result<Self> {
        let mut quotes = Self { is_quoted, may_open: true, ..Self::default() };
        let mut buffer = vec![0; BUFFER_BYTES];
        while let length @ 1.. = piece.read(&mut buffer)? {
            quotes.advance(&buffer[..length], syntax);
        }
        Ok(quotes)
    }

    fn end(&self) -> Position {
        Position { bytes: self.bytes, lines: Some(self.lines) }
    }

    fn advance(&mut self, bytes: &[u8], syntax: Syntax) {
        // This is one past the last byte that has been seen.
        let mut next = 0;
        for at in memchr::memchr2_iter(syntax.quote.unwrap_or(b'\n'), b'\n', bytes) {
            self.pass(&bytes[next..at], syntax);
            self.bytes += 1;
            next = at + 1;
            if bytes[at] == b'\n' {
                self.lines += 1;
                self.may_open = true;
                if !self.is_quoted && self.first_record_end.is_none() {
                    self.first_record_end = Some(self.end());
                }
            } else if self.is_quoted {
                self.is_quoted = false;
                self.may_open = true;
            } else if self.may_open {
                self.is_quoted = true;
                self.last_opening = Some(self.end());
            }
        }
        self.pass(&bytes[next..], syntax);
    }

    /// Goes past bytes that hold no quote and no newline.
    fn pass(&mut self, bytes: &[u8], syntax: Syntax) {
        self.bytes += bytes.len() as u64;
        if let Some(&last) = bytes.iter().rfind(|&&byte| byte != b' ' || !syntax.skips_spaces) {
            self.may_open = last == syntax.delimiter || last == b'\r';
        }
    }
}

#[cfg(test)]
mod tests {
    use std::io::Cursor;

    use crossdock_plan::CsvDialect;
    use rand::{Rng, SeedableRng, rngs::StdRng};

    use super::*;
    use crate::text::rows::Source;

    /// Returns each row with its line, and the number of parts.
    fn rows_in_parts(text: &str, layout: Option<&Layout>, part_bytes: u64) -> (Vec<String>, usize) {
        let read =
            |range: Range<u64>| Ok(Cursor::new(text[range.start as usize..range.end as usize].to_owned()));
        let parts = cut(&read, text.len() as u64, layout, part_bytes).unwrap();
        let mut found = Vec::new();
        for part in &parts {
            let mut rows = part.rows(read(part.range()).unwrap(), layout.cloned());
            while rows.advance().unwrap() {
                let row = match &rows.source {
                    Source::Csv { record, .. } => record.fields().collect::<Vec<_>>().join("|"),
                    Source::Json(objects) => objects.object.clone(),
                };
                found.push(format!("{}: {row}", rows.position()));
            }
        }
        (found, parts.len())
    }

    #[test]
    fn parts_hold_the_same_records_as_the_whole_file() {
        const FIELDS: [&str; 6] = ["a", "", "5\" nail", "\"b,\"\"c\"\"\"", "\"\n\n\"", "\"d\n\"\"e\n,\""];
        let dialect = CsvDialect { has_header: Some(true), skipped_lines: Some(0), ..CsvDialect::default() };
        let mut random = StdRng::seed_from_u64(1);
        let mut cuts = 0;
        for part_bytes in 1..200 {
            let delimiter = [",", ", "][part_bytes as usize % 2];
            let mut text = format!("x{delimiter}y\n");
            let layout = Layout::read(&mut Text::new(Cursor::new(text.clone())), &dialect).unwrap();
            for _ in 0..100 {
                text += FIELDS[random.random_range(0..FIELDS.len())];
                text += [delimiter, "\n", "\r\n"][random.random_range(0..3)];
            }
            let (found, parts) = rows_in_parts(&text, Some(&layout), part_bytes);
            assert_eq!(
                found,
                rows_in_parts(&text, Some(&layout), 1 << 20).0,
                "{text:?} by {part_bytes} bytes"
            );
            cuts += parts - 1;
        }
        assert!(cuts > 1000);
    }

    #[test]
    fn parts_hold_the_same_objects_as_the_whole_file() {
        let text = "{\"a\": \"}\\\"\"}{}\n[{\"b\":\n[{}]},\n {}, {}] []\n[{}]\n{}\n".repeat(5);
        let (whole, _) = rows_in_parts(&text, None, 1 << 20);
        assert_eq!(whole.len(), 35);
        for part_bytes in 1..60 {
            let (found, parts) = rows_in_parts(&text, None, part_bytes);
            assert!(parts > 1 && found == whole, "by {part_bytes} bytes");
        }
    }
}
