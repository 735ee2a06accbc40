//! Splits CSV into records and fields.
//!
//! A CSV library would not do, since three things that it hides decide what the values are: whether a field had
//! quotes, where the empty lines are, and whether the last quote was closed.

use std::io::BufRead;

const BYTE_ORDER_MARK: &[u8] = "\u{feff}".as_bytes();
/// Far more than any table has columns. A field takes many times more memory than its delimiter does.
const MAX_FIELDS: usize = 1 << 18;

pub struct RecordReader<R> {
    input: R,
    delimiter: u8,
    quote: Option<u8>,
    /// Inside quotes, it comes before a quote or before itself. Before anything else it is an ordinary character.
    escape: Option<u8>,
    /// How much has been read.
    lines: u64,
    bytes: u64,
    /// Whether the last record ended in a carriage return, to which a line feed may belong.
    is_after_return: bool,
}

#[derive(Clone, Default)]
pub struct Record {
    /// The fields, with one byte between them.
    text: String,
    /// Where each field ends, and whether it had quotes.
    ends: Vec<(usize, bool)>,
    /// How many lines and bytes come before it.
    pub lines_before: u64,
    pub bytes_before: u64,
}

#[derive(Debug)]
pub enum Fault {
    Io(std::io::Error),
    OpenQuote,
    /// More than blanks follow a closing quote. The file has another dialect, so its values would be misread.
    TextAfterQuote,
    NotUtf8,
    TooManyFields,
}

#[derive(Clone, Copy, PartialEq)]
enum State {
    FieldStart,
    Plain,
    Quoted,
    AfterEscape,
    AfterQuote,
    Ended,
}

/// A tie goes to the last.
const USUAL_DELIMITERS: &[u8] = b"|\t;,";

/// Whichever of the usual ones the first record of `text` has most of, outside quotes.
pub fn likely_delimiter(text: &[u8], quote: Option<u8>, escape: Option<u8>) -> u8 {
    let found = delimiters_of_first_record(text, quote, escape);
    let count = |delimiter: &u8| found.iter().filter(|&byte| byte == delimiter).count();
    USUAL_DELIMITERS.iter().copied().max_by_key(count).unwrap_or(b',')
}

/// A quote in the middle of a field, as for inches, opens nothing.
pub fn delimiters_of_first_record(text: &[u8], quote: Option<u8>, escape: Option<u8>) -> Vec<u8> {
    let is_break = |byte: &u8| matches!(byte, b'\n' | b'\r');
    let text = text.strip_prefix(BYTE_ORDER_MARK).unwrap_or(text);
    let mut found = Vec::new();
    let mut is_quoted = false;
    let mut may_open = true;
    let mut bytes = text.iter().copied().skip_while(is_break);
    while let Some(byte) = bytes.next() {
        if is_quoted && Some(byte) == escape && escape != quote {
            bytes.next();
        } else if is_quoted || Some(byte) == quote && may_open {
            is_quoted ^= Some(byte) == quote;
        } else if is_break(&byte) {
            break;
        } else {
            may_open = USUAL_DELIMITERS.contains(&byte) || may_open && byte == b' ';
            found.extend(USUAL_DELIMITERS.contains(&byte).then_some(byte));
        }
    }
    found
}

impl Record {
    pub fn field_count(&self) -> usize {
        self.ends.len()
    }

    pub fn field(&self, place: usize) -> &str {
        let start = place.checked_sub(1).map_or(0, |before| self.ends[before].0 + 1);
        &self.text[start..self.ends[place].0]
    }

    pub fn fields(&self) -> impl Iterator<Item = &str> {
        (0..self.field_count()).map(|place| self.field(place))
    }

    pub fn is_quoted(&self, place: usize) -> bool {
        self.ends[place].1
    }

    /// In a file of one column that is a row. In any other it is passed over.
    pub fn is_empty_line(&self) -> bool {
        self.ends == [(0, false)]
    }
}

impl<R: BufRead> RecordReader<R> {
    pub fn new(input: R, delimiter: u8, quote: Option<u8>, escape: Option<u8>) -> Self {
        let escape = escape.filter(|_| escape != quote);
        Self { input, delimiter, quote, escape, lines: 0, bytes: 0, is_after_return: false }
    }

    pub fn input(&mut self) -> &mut R {
        &mut self.input
    }

    /// For the start of a file.
    pub fn skip_byte_order_mark(&mut self) -> Result<(), Fault> {
        if self.input.fill_buf().map_err(Fault::Io)?.starts_with(BYTE_ORDER_MARK) {
            self.input.consume(BYTE_ORDER_MARK.len());
        }
        Ok(())
    }

    /// Reads the next record that is not an empty line. Returns false at the end of the input.
    pub fn read_filled(&mut self, record: &mut Record) -> Result<bool, Fault> {
        while self.read(record)? {
            if !record.is_empty_line() {
                return Ok(true);
            }
        }
        Ok(false)
    }

    /// Reads the next row of a file that has `field_count` columns. The row may have another number of fields.
    pub fn read_row(&mut self, record: &mut Record, field_count: usize) -> Result<bool, Fault> {
        if field_count == 1 { self.read(record) } else { self.read_filled(record) }
    }

    fn read(&mut self, record: &mut Record) -> Result<bool, Fault> {
        if std::mem::take(&mut self.is_after_return)
            && self.input.fill_buf().map_err(Fault::Io)?.starts_with(b"\n")
        {
            self.input.consume(1);
            self.lines += 1;
            self.bytes += 1;
        }
        let mut text = std::mem::take(&mut record.text).into_bytes();
        text.clear();
        record.ends.clear();
        record.lines_before = self.lines;
        record.bytes_before = self.bytes;
        let mut field = (State::FieldStart, false);
        while field.0 != State::Ended {
            if record.ends.len() > MAX_FIELDS {
                return Err(Fault::TooManyFields);
            }
            if self.scan(&mut field, &mut text, &mut record.ends)? > 0 {
                continue;
            }
            match field {
                (State::Quoted | State::AfterEscape, _) => return Err(Fault::OpenQuote),
                (State::FieldStart, _) if record.ends.is_empty() => return Ok(false),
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
        ends: &mut Vec<(usize, bool)>,
    ) -> Result<usize, Fault> {
        let buffer = self.input.fill_buf().map_err(Fault::Io)?;
        let mut taken = 0;
        while *state != State::Ended
            && let Some(&byte) = buffer.get(taken)
        {
            taken += 1;
            self.lines += u64::from(byte == b'\n');
            let is_quote = Some(byte) == self.quote;
            *state = match *state {
                State::Quoted if is_quote => State::AfterQuote,
                State::Quoted if Some(byte) == self.escape => State::AfterEscape,
                State::AfterEscape if !is_quote && Some(byte) != self.escape => {
                    text.extend(self.escape.into_iter().chain([byte]));
                    State::Quoted
                }
                State::Quoted | State::AfterEscape => {
                    text.push(byte);
                    State::Quoted
                }
                State::AfterQuote if is_quote => {
                    text.push(byte);
                    State::Quoted
                }
                State::FieldStart if is_quote => {
                    *is_quoted = true;
                    State::Quoted
                }
                _ if byte == self.delimiter => {
                    ends.push((text.len(), std::mem::take(is_quoted)));
                    text.push(b',');
                    State::FieldStart
                }
                _ if byte == b'\n' || byte == b'\r' => {
                    ends.push((text.len(), *is_quoted));
                    self.is_after_return = byte == b'\r';
                    State::Ended
                }
                _ => {
                    let rest = &buffer[taken - 1..];
                    let is_end = |&byte: &u8| byte == self.delimiter || byte == b'\n' || byte == b'\r';
                    let length = rest.iter().position(is_end).unwrap_or(rest.len());
                    if *is_quoted && !rest[..length].trim_ascii().is_empty() {
                        return Err(Fault::TextAfterQuote);
                    }
                    text.extend_from_slice(&rest[..length]);
                    taken += length - 1;
                    State::Plain
                }
            };
        }
        self.input.consume(taken);
        self.bytes += taken as u64;
        Ok(taken)
    }
}

#[cfg(test)]
mod tests {
    use std::io::BufReader;

    use super::*;

    #[test]
    fn records_do_not_depend_on_where_the_buffers_end() {
        let text = "a,\"b,\"\"c\"\r\n\n5\" nail,\"\"\r\"C:\\new \\\"é\\\\\",\n\"x\ny\" ";
        for capacity in 1..text.len() {
            let input = BufReader::with_capacity(capacity, text.as_bytes());
            let mut reader = RecordReader::new(input, b',', Some(b'"'), Some(b'\\'));
            let mut record = Record::default();
            let mut found = Vec::new();
            while reader.read(&mut record).unwrap() {
                found.push(format!(
                    "{}: {}",
                    record.lines_before,
                    record.fields().collect::<Vec<_>>().join("|")
                ));
            }
            assert_eq!(found, ["0: a|b,\"c", "1: ", "2: 5\" nail|", "2: C:\\new \"é\\|", "3: x\ny "]);
        }
    }
}
