//! Splits CSV into records and fields, for queries, loads and `COPY`.
//!
//! A CSV library would not do, since three things that it hides decide what the values are: whether a field had
//! quotes, where the empty lines are, and whether the last quote was closed.

use std::io::BufRead;

use super::faults::{Fault, Position};
use super::lines::{self, Field};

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
    text: String,
    /// Where the fields are in the text.
    fields: Vec<Field>,
    /// Where the record begins in the reader's input.
    pub position: Position,
    pub has_line_break: bool,
    /// Whether a quoted field has an escape that escapes nothing, or blanks after its end.
    has_stray_marks: bool,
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
        self.fields.len()
    }

    #[inline]
    pub fn field(&self, place: usize) -> &str {
        &self.text[self.fields[place].span.clone()]
    }

    pub fn fields(&self) -> impl DoubleEndedIterator<Item = &str> + ExactSizeIterator + Clone {
        (0..self.field_count()).map(|place| self.field(place))
    }

    #[inline]
    pub fn is_quoted(&self, place: usize) -> bool {
        self.fields[place].is_quoted
    }

    pub(super) fn is_blank_line(&self) -> bool {
        matches!(self.fields[..], [Field { is_quoted: false, .. }]) && self.field(0).trim_ascii().is_empty()
    }

    /// Whether it has one line, and each quote and escape does its job. Readers differ on anything else.
    pub(super) fn is_tidy(&self, Syntax { quote, escape, .. }: Syntax) -> bool {
        let is_tidy = |place| {
            let marks = if self.is_quoted(place) { [Some(b'\n'), Some(b'\r')] } else { [quote, escape] };
            !self.field(place).bytes().any(|byte| marks.contains(&Some(byte)))
        };
        !self.has_stray_marks && (0..self.field_count()).all(is_tidy)
    }

    /// For text that has one byte between its fields.
    fn end_field(&mut self, end: usize, is_quoted: bool) {
        let start = self.fields.last().map_or(0, |before| before.span.end + 1);
        self.fields.push(Field { span: start..end, is_quoted });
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

    /// Reads the next record that is a row.
    pub(super) fn read_row(&mut self, record: &mut Record, has_blank_rows: bool) -> Result<bool, Fault> {
        while self.read(record)? {
            if has_blank_rows || !record.is_blank_line() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Returns false at the end of the input.
    #[inline]
    pub fn read(&mut self, record: &mut Record) -> Result<bool, Fault> {
        record.position = self.position();
        (record.has_line_break, record.has_stray_marks) = (false, false);
        let Some(length) = read_usual_line(self.input.fill_buf()?, self.syntax, record) else {
            return self.read_any(record);
        };
        self.input.consume(length);
        self.bytes += length as u64;
        self.lines += 1;
        Ok(true)
    }

    fn read_any(&mut self, record: &mut Record) -> Result<bool, Fault> {
        let mut text = std::mem::take(&mut record.text).into_bytes();
        text.clear();
        record.fields.clear();
        let mut field = (State::FieldStart, false);
        while field.0 != State::Ended {
            if record.fields.len() > MAX_FIELDS {
                return Err(Fault::TooManyFields);
            }
            if self.scan(&mut field, &mut text, record)? > 0 {
                continue;
            }
            match field {
                (State::Quoted | State::AfterEscape, _) => return Err(Fault::OpenQuote),
                (State::FieldStart, _) if record.fields.is_empty() => return Ok(false),
                (State::AfterReturn | State::Ended, _) => {}
                (_, is_quoted) => record.end_field(text.len(), is_quoted),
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
                        record.has_stray_marks = true;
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
                    record.end_field(text.len(), std::mem::take(is_quoted));
                    text.push(b',');
                    State::FieldStart
                }
                _ if byte == b'\n' || byte == b'\r' => {
                    record.end_field(text.len(), *is_quoted);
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
                    record.has_stray_marks |= *is_quoted;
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

/// Reads a record of one line whose values are just as they are written, and returns its length.
#[inline]
fn read_usual_line(buffer: &[u8], syntax: Syntax, record: &mut Record) -> Option<usize> {
    let Syntax { delimiter, quote, escape, skips_spaces, .. } = syntax;
    let is_usual = |mark: u8| mark.is_ascii() && mark != b'\n' && mark != b'\r';
    if skips_spaces || !is_usual(delimiter) || !quote.is_none_or(is_usual) {
        return None;
    }
    record.fields.clear();
    let length = lines::split(&buffer[..buffer.len().min(MAX_FIELDS)], delimiter, quote, &mut record.fields)?;
    if escape.is_some_and(|escape| buffer[..length].contains(&escape)) {
        return None;
    }
    lines::copy_text(&buffer[..length], &mut record.text).map(|()| length)
}

/// The length of the first of `bytes` and of those that follow it before an end.
#[inline]
fn run_length(bytes: &[u8], is_end: impl Fn(u8) -> bool) -> usize {
    bytes[1..].iter().position(|&byte| is_end(byte)).map_or(bytes.len(), |length| length + 1)
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    /// A buffer of one byte never holds a line, so that reader takes every record byte by byte.
    #[test]
    fn usual_lines_are_split_as_any_others_are() {
        let random = &mut StdRng::seed_from_u64(1);
        let usual: [&[u8]; 9] =
            [b"a", b"", b"twelve bytes", b"\"b,c\"", b"\"\"", "é".as_bytes(), b" ", b"\"\r\"", b"\\"];
        let odd: [&[u8]; 7] = [b"\"", b"\"x\"\"y\"", b"\"x\ny\"", b"\r", b"\"x\" ", b"\"\\\"\"", b"\xff"];
        for _ in 0..3000 {
            let mut text = Vec::new();
            for _ in 0..60 {
                let values = if random.random_ratio(1, 25) { &odd[..] } else { &usual[..] };
                text.extend(*values.choose(random).unwrap());
                text.extend([",", ",", ",", "\n", "\r\n"].choose(random).unwrap().bytes());
            }
            let syntax = Syntax {
                delimiter: b',',
                quote: random.random_ratio(4, 5).then_some(b'"'),
                escape: random.random_ratio(1, 3).then_some(b'\\'),
                skips_spaces: random.random_ratio(1, 9),
                has_inner_quotes: random.random(),
            };
            let [found, expected] = [random.random_range(32..400), 1].map(|capacity| {
                let mut reader = RecordReader::new(BufReader::with_capacity(capacity, &text[..]), syntax);
                let (mut record, mut all) = (Record::default(), Vec::new());
                loop {
                    let outcome = reader.read(&mut record);
                    all.push(format!("{outcome:?} at {:?}", record.position));
                    if !matches!(outcome, Ok(true)) {
                        return all;
                    }
                    let fields = record.fields().zip((0..).map(|place| record.is_quoted(place)));
                    all.push(format!("{:?} {}", Vec::from_iter(fields), record.has_line_break));
                }
            });
            assert_eq!(found, expected, "{syntax:?} {:?}", String::from_utf8_lossy(&text));
        }
    }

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
