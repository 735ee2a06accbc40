//! Text in the encodings that spreadsheets save, read as UTF-8.

use std::io::{BufRead, BufReader, Error, ErrorKind, Read, Result};

use clap::ValueEnum;

/// What Windows has at 0x80 to 0x9f, where Latin-1 has control codes that no text uses.
const WINDOWS_1252: [char; 32] = [
    '€', '\u{81}', '‚', 'ƒ', '„', '…', '†', '‡', 'ˆ', '‰', 'Š', '‹', 'Œ', '\u{8d}', 'Ž', '\u{8f}', '\u{90}',
    '‘', '’', '“', '”', '•', '–', '—', '˜', '™', 'š', '›', 'œ', '\u{9d}', 'ž', 'Ÿ',
];

#[derive(Clone, Copy, PartialEq, ValueEnum)]
pub enum Encoding {
    #[value(name = "utf-8", alias = "utf8")]
    Utf8,
    #[value(name = "utf-16", alias = "utf16")]
    Utf16,
    #[value(name = "windows-1252", aliases = ["latin-1", "latin1", "iso-8859-1", "cp1252"])]
    Windows1252,
}

impl Encoding {
    pub fn marked_by(start: &[u8]) -> Self {
        if matches!(start, [0xff, 0xfe, ..] | [0xfe, 0xff, ..]) { Self::Utf16 } else { Self::Utf8 }
    }

    /// `start` is what `input` begins with.
    pub fn decoder(self, start: &[u8], input: Box<dyn Read>) -> Box<dyn Read> {
        let mut input = BufReader::new(input);
        match self {
            Self::Utf8 => Box::new(input),
            Self::Windows1252 => Box::new(Characters(input.bytes().map(|byte| {
                byte.map(|byte| match byte {
                    0x80..0xa0 => WINDOWS_1252[usize::from(byte - 0x80)],
                    _ => char::from(byte),
                })
            }))),
            Self::Utf16 => {
                let is_big_endian = matches!(start, [0xfe, 0xff, ..] | [0, ..]);
                let unit = if is_big_endian { u16::from_be_bytes } else { u16::from_le_bytes };
                let characters = std::iter::from_fn(move || next_of_utf16(&mut input, unit).transpose());
                Box::new(Characters(characters))
            }
        }
    }
}

fn next_of_utf16(input: &mut impl BufRead, unit: fn([u8; 2]) -> u16) -> Result<Option<char>> {
    if input.fill_buf()?.is_empty() {
        return Ok(None);
    }
    let mut next = || {
        let mut bytes = [0; 2];
        input.read_exact(&mut bytes).map(|()| unit(bytes))
    };
    let first = next()?;
    let second = if (0xd800..0xdc00).contains(&first) { next()? } else { 0 };
    let character = char::decode_utf16([first, second]).next().transpose();
    character.map_err(|_| Error::new(ErrorKind::InvalidData, "it is not UTF-16"))
}

/// Needs buffers with room for at least one character.
struct Characters<I>(I);

impl<I: Iterator<Item = Result<char>>> Read for Characters<I> {
    fn read(&mut self, buffer: &mut [u8]) -> Result<usize> {
        let mut length = 0;
        while buffer.len() - length >= 4
            && let Some(character) = self.0.next()
        {
            length += character?.encode_utf8(&mut buffer[length..]).len();
        }
        Ok(length)
    }
}
