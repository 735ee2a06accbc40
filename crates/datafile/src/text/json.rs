//! Splits JSON into objects, one for each row.
//!
//! The objects may follow each other with any blanks or none between them, or be the elements of arrays.

use std::borrow::Cow;
use std::io::BufRead;
use std::ops::Range;

use crossdock_expression::json;

use super::faults::{Fault, Position};
use super::input::{BUFFER_BYTES, BYTE_ORDER_MARK};
use super::lines::copy_text;

pub(super) struct ObjectReader<R> {
    pub input: R,
    /// The current object, and where it begins in the input.
    pub object: String,
    pub position: Position,
    /// Where its keys and their members are, if the pass that checked it has found them. Otherwise it is empty.
    members: Vec<[Range<usize>; 2]>,
    /// Whether only the values of its members differ from those of the object before.
    pub has_same_keys: bool,
    /// Whether the current object has only one line, and is in no array.
    pub is_splittable: bool,
    array: Array,
    /// How much has been read.
    lines: u64,
    pub bytes: u64,
}

/// What the reader has last seen of an array of rows.
#[derive(Clone, Copy, PartialEq)]
enum Array {
    Outside,
    Opened,
    AfterObject,
    AfterComma,
}

impl<R: BufRead> ObjectReader<R> {
    pub fn new(input: R) -> Self {
        let position = Position::START;
        Self {
            input,
            object: String::new(),
            position,
            members: Vec::new(),
            has_same_keys: false,
            is_splittable: true,
            array: Array::Outside,
            lines: 0,
            bytes: 0,
        }
    }

    pub fn is_in_array(&self) -> bool {
        self.array != Array::Outside
    }

    /// Goes to the next object, and tells whether there is one. Returns `None` after a whole buffer of blanks.
    pub fn advance(&mut self) -> Result<Option<bool>, Fault> {
        let found = self.find_object()?;
        if found == Some(true) && !self.take_ordinary_object()? {
            self.has_same_keys = false;
            let mut text = std::mem::take(&mut self.object).into_bytes();
            text.clear();
            self.take_object(|bytes| text.extend_from_slice(bytes))?;
            self.object = String::from_utf8(text).map_err(|_| Fault::NotUtf8)?;
            if !is_valid(&self.object) {
                return Err(no_object(self.object.as_bytes()));
            }
        }
        Ok(found)
    }

    /// Finds the end of the next object, checks it and finds its members in one pass. Returns false, with nothing
    /// taken, if it is unusual or not all buffered.
    fn take_ordinary_object(&mut self) -> Result<bool, Fault> {
        let buffer = self.input.fill_buf()?;
        let length = json::follow_object(buffer, self.object.as_bytes(), &mut self.members);
        self.has_same_keys = length.is_some();
        let length = length.or_else(|| {
            self.members.clear();
            json::visit_leading_object(buffer, |key, member| self.members.push([key, member]))
        });
        let Some(length) = length.filter(|&length| copy_text(&buffer[..length], &mut self.object).is_some())
        else {
            return Ok(false);
        };
        let is_nested = |[_, member]: &[Range<usize>; 2]| matches!(buffer[member.start], b'{' | b'[');
        if !(self.has_same_keys && self.is_splittable) || self.members.iter().any(is_nested) {
            self.lines += memchr::memchr_iter(b'\n', &buffer[..length]).count() as u64;
        }
        self.input.consume(length);
        self.bytes += length as u64;
        self.end_object();
        Ok(true)
    }

    /// The current object's keys, each with its member.
    pub fn members(&self) -> impl Iterator<Item = (Cow<'_, str>, &str)> {
        let text = |span: &Range<usize>| &self.object[span.clone()];
        let others = self.members.is_empty().then(|| json::members(&self.object));
        self.members
            .iter()
            .map(move |[key, member]| (text(key).into(), text(member)))
            .chain(others.into_iter().flatten())
    }

    /// One of the [`Self::members`] of an object that `has_same_keys`.
    #[inline]
    pub fn member(&self, place: usize) -> &str {
        &self.object[self.members[place][1].clone()]
    }

    /// As [`Self::advance`], but this stops before the object's opening brace.
    pub fn find_object(&mut self) -> Result<Option<bool>, Fault> {
        for _ in 0..BUFFER_BYTES {
            self.position = Position { bytes: self.bytes, lines: Some(self.lines) };
            let buffer = self.input.fill_buf()?;
            self.array = match (buffer.first(), self.array) {
                (None, Array::Outside) => return Ok(Some(false)),
                (None, _) => return Err(Fault::OpenBracket),
                (Some(b'{'), Array::Outside | Array::Opened | Array::AfterComma) => return Ok(Some(true)),
                (Some(b'['), Array::Outside) => Array::Opened,
                (Some(b','), Array::AfterObject) => Array::AfterComma,
                (Some(b']'), Array::Opened | Array::AfterObject) => Array::Outside,
                (Some(byte), array) if byte.is_ascii_whitespace() || BYTE_ORDER_MARK.contains(byte) => array,
                _ => return Err(no_object(buffer)),
            };
            self.lines += u64::from(buffer[0] == b'\n');
            self.bytes += 1;
            self.input.consume(1);
        }
        Ok(None)
    }

    /// Gives the bytes from an opening brace to the one that closes it. Nothing else about them is checked.
    pub fn take_object(&mut self, mut keep: impl FnMut(&[u8])) -> Result<(), Fault> {
        self.members.clear();
        let mut depth = 0_usize;
        let mut is_quoted = false;
        let mut is_escaped = false;
        loop {
            let buffer = self.input.fill_buf()?;
            let mut length = 0;
            for &byte in buffer {
                length += 1;
                match byte {
                    b'\n' if is_quoted => return Err(Fault::OpenBracket),
                    b'\n' => self.lines += 1,
                    _ if is_escaped => is_escaped = false,
                    b'\\' => is_escaped = true,
                    b'"' => is_quoted = !is_quoted,
                    b'{' if !is_quoted => depth += 1,
                    b'}' if !is_quoted => depth -= 1,
                    _ => continue,
                }
                if depth == 0 {
                    break;
                }
            }
            keep(&buffer[..length]);
            self.input.consume(length);
            self.bytes += length as u64;
            match (depth, length) {
                (0, _) => break,
                (_, 0) => return Err(Fault::OpenBracket),
                _ => {}
            }
        }
        self.end_object();
        Ok(())
    }

    fn end_object(&mut self) {
        self.is_splittable = self.position.lines == Some(self.lines) && !self.is_in_array();
        if self.is_in_array() {
            self.array = Array::AfterObject;
        }
    }
}

/// Python writes floats that are not finite as bare words, which JSON does not have.
fn is_valid(object: &str) -> bool {
    let without_words = || object.replace("-Infinity", "[]").replace("Infinity", "[]").replace("NaN", "[]");
    json::is_valid(object) || json::is_valid(&without_words())
}

fn no_object(text: &[u8]) -> Fault {
    let start = String::from_utf8_lossy(&text[..text.len().min(100)]);
    Fault::NoObject(start.replace(char::is_control, " ").trim_end().to_owned())
}
