//! Splits CSV into records and fields, for queries, loads and `COPY`.
//!
//! A CSV library would not do, since three things that it hides decide what the values are: whether a field had
//! quotes, where the empty lines are, and whether the last quote was closed.

use std::io::BufRead;

use super::faults::{Fault, Position};

/// Far more than any table has columns. A field takes many times more memory than its delimiter does.
const MAX_FIELDS: usize = 1 << 18;

#[derive(Clone, Copy, Debug, Default)]
pub struct Syntax {
    pub delimiter: u8,
    pub quote: Option<u8>,
    /// Inside quotes, it comes before a quote or before itself. Before anything else it is an ordinary character.
    pub escape: Option<u8>,
    /// Whether spaces at the start of a field are no part of it.
    pub skips_spaces: bool,
    /// Whether quotes may open and close anywhere in a field, as in PostgreSQL's `COPY`.
    pub has_inner_quotes: bool,
}

pub struct RecordReader<R> {
    pub(super) input: R,
    syntax: Syntax,
    /// How much has been read.
    lines: u64,
    bytes: u64,
}

#[derive(Clone, Default)]
pub struct Record {
    /// The fields, with one byte between them.
    text: String,
    /// Where each field ends, and whether it had quotes.
    ends: Vec<(usize, bool)>,
    /// Where the record begins in the reader's input.
    pub position: Position,
    pub has_line_break: bool,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    FieldStart,
    Plain,
    Quoted,
    AfterEscape,
    AfterQuote,
    /// A line feed may still belong to the record.
    AfterReturn,
    Ended,
}

impl Record {
    pub fn field_count(&self) -> usize {
        self.ends.len()
    }

    #[inline]
    pub fn field(&self, place: usize) -> &str {
        let start = place.checked_sub(1).map_or(0, |before| self.ends[before].0 + 1);
        &self.text[start..self.ends[place].0]
    }

    pub fn fields(&self) -> impl DoubleEndedIterator<Item = &str> + ExactSizeIterator + Clone {
        (0..self.field_count()).map(|place| self.field(place))
    }

    #[inline]
    pub fn is_quoted(&self, place: usize) -> bool {
        self.ends[place].1
    }

    pub(super) fn is_blank_line(&self) -> bool {
        matches!(self.ends[..], [(_, false)]) && self.text.trim_ascii().is_empty()
    }
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, syntax: Syntax) -> Self {
        let escape = syntax.escape.filter(|_| syntax.escape != syntax.quote);
        Self { input, syntax: Syntax { escape, ..syntax }, lines: 0, bytes: 0 }
    }

    /// Where the next record begins.
    pub(super) fn position(&self) -> Position {
        Position { bytes: self.bytes, lines: Some(self.lines) }
    }

    /// Reads the next row of a file that has `field_count` columns. A blank line is a row only if that is one.
    pub(super) fn read_row(&mut self, record: &mut Record, field_count: usize) -> Result<bool, Fault> {
        while self.read(record)? {
            if field_count == 1 || !record.is_blank_line() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns false at the end of the input.
    pub fn read(&mut self, record: &mut Record) -> Result<bool, Fault> {
        let mut text = std::mem::take(&mut record.text).into_bytes();
        text.clear();
        record.ends.clear();
        record.position = self.position();
        record.has_line_break = false;
        let mut field = (State::FieldStart, false);
        while field.0 != State::Ended {
            if record.ends.len() > MAX_FIELDS {
                return Err(Fault::TooManyFields);
            }
            if self.scan(&mut field, &mut text, record)? > 0 {
                continue;
            }
            match field {
                (State::Quoted | State::AfterEscape, _) => return Err(Fault::OpenQuote),
                (State::FieldStart, _) if record.ends.is_empty() => return Ok(false),
                (State::AfterReturn | State::Ended, _) => {}
                (_, is_quoted) => record.ends.push((text.len(), is_quoted)),
            }
            break;
        }
        record.text = String::from_utf8(text).map_err(|_| Fault::NotUtf8)?;
        Ok(true)
    }

    /// Goes through what is buffered, up to the end of the record. Returns the number of bytes that it took.
    fn scan(
        &mut self,
        (state, is_quoted): &mut (State, bool),
        text: &mut Vec<u8>,
        record: &mut Record,
    ) -> Result<usize, Fault> {
        let Syntax { delimiter, quote, escape, skips_spaces, has_inner_quotes } = self.syntax;
        let inner_quote = quote.filter(|_| has_inner_quotes).unwrap_or(b'\n');
        let [closing, escaping] = [quote, escape].map(|special| special.unwrap_or(b'\n'));
        let buffer = self.input.fill_buf()?;
        let mut taken = 0;
        while *state != State::Ended
            && let Some(&byte) = buffer.get(taken)
        {
            let rest = &buffer[taken..];
            let is_quote = Some(byte) == quote;
            // How many bytes from here on belong to the field's value.
            let mut kept = 0;
            *state = match *state {
                State::AfterReturn if byte == b'\n' => State::Ended,
                State::AfterReturn => {
                    *state = State::Ended;
                    break;
                }
                State::Quoted if is_quote => State::AfterQuote,
                State::Quoted if Some(byte) == escape => State::AfterEscape,
                State::Quoted | State::AfterEscape => {
                    if *state == State::AfterEscape && !is_quote && Some(byte) != escape {
                        text.extend(escape);
                    }
                    record.has_line_break |= byte == b'\n';
                    kept = run_length(rest, |byte| byte == b'\n' || byte == closing || byte == escaping);
                    State::Quoted
                }
                State::AfterQuote if is_quote => {
                    // With an escape character, PostgreSQL takes two quotes as one that closes and one that opens.
                    kept = usize::from(!has_inner_quotes || escape.is_none());
                    State::Quoted
                }
                _ if is_quote && (*state == State::FieldStart || has_inner_quotes) => {
                    *is_quoted = true;
                    State::Quoted
                }
                _ if byte == delimiter => {
                    record.ends.push((text.len(), std::mem::take(is_quoted)));
                    text.push(b',');
                    State::FieldStart
                }
                _ if byte == b'\n' || byte == b'\r' => {
                    record.ends.push((text.len(), *is_quoted));
                    if byte == b'\r' { State::AfterReturn } else { State::Ended }
                }
                State::FieldStart if byte == b' ' && skips_spaces => State::FieldStart,
                _ => {
                    kept = run_length(rest, |byte| {
                        byte == delimiter || byte == b'\n' || byte == b'\r' || byte == inner_quote
                    });
                    if *is_quoted && !has_inner_quotes && !rest[..kept].trim_ascii().is_empty() {
                        return Err(Fault::TextAfterQuote);
                    }
                    State::Plain
                }
            };
            if kept > 0 {
                text.extend_from_slice(&rest[..kept]);
            }
            taken += kept.max(1);
            self.lines += u64::from(byte == b'\n');
        }
        self.input.consume(taken);
        self.bytes += taken as u64;
        Ok(taken)
    }
}

/// The length of the first of `bytes` and of those that follow it before an end.
#[inline]
fn run_length(bytes: &[u8], is_end: impl Fn(u8) -> bool) -> usize {
    bytes[1..].iter().position(|&byte| is_end(byte)).map_or(bytes.len(), |length| length + 1)
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::*;

    #[test]
    fn records_do_not_depend_on_where_the_buffers_end() {
        let text = "a,\"b,\"\"c\"\r\n\n5\" nail,\"\"\r\"C:\\new \\\"é\\\\\",\n\"x\ny\" ";
        let syntax = Syntax { delimiter: b',', quote: Some(b'"'), escape: Some(b'\\'), ..Syntax::default() };
        for capacity in 1..text.len() {
            let mut reader = RecordReader::new(BufReader::with_capacity(capacity, text.as_bytes()), syntax);
            let mut record = Record::default();
            let mut found = Vec::new();
            while reader.read(&mut record).unwrap() {
                let fields: Vec<_> = record.fields().collect();
                found.push(format!("{}: {}", record.position.lines.unwrap(), fields.join("|")));
            }
            assert_eq!(found, ["0: a|b,\"c", "1: ", "2: 5\" nail|", "2: C:\\new \"é\\|", "3: x\ny "]);
        }
    }
}
