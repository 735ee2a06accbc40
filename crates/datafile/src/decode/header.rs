//! A page's header, which is in Thrift's compact encoding. We need only its integers and flags.

use crossdock_protocol::Result;

use super::damaged;
use crate::fetch::ChunkBytes;

/// Statistics are the deepest thing in a header, at three.
const DEEPEST_STRUCT: usize = 8;

// The kinds of value, as Thrift numbers them.
const STOP: u8 = 0;
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const I16: u8 = 4;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const STRUCT: u8 = 12;

#[derive(Clone, Copy)]
pub(super) struct Header {
    pub kind: PageKind,
    pub stored_bytes: usize,
    pub decompressed_bytes: usize,
    /// Nulls included.
    pub values: usize,
    pub encoding: ValueEncoding,
    /// Of the stored bytes, if the writer chose to give one.
    pub crc: Option<u32>,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum PageKind {
    Dictionary,
    /// The levels are compressed with the values, and begin with their length.
    Data {
        levels_are_hybrid: bool,
    },
    /// The levels come first, and are never compressed.
    DataV2 {
        level_bytes: usize,
        is_compressed: bool,
    },
    Other,
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ValueEncoding {
    Plain,
    Dictionary,
    Other,
}

/// A struct's integers and flags by field id, and the last struct inside it.
#[derive(Default)]
struct Fields {
    numbers: [Option<i64>; 8],
    inner: Option<Box<Fields>>,
}

impl Header {
    /// The numbers are the field ids and enumerations of `parquet.thrift`.
    pub fn read(bytes: &mut ChunkBytes) -> Result<Self> {
        let page = Fields::read(bytes, 0)?;
        let inner = page.inner.as_deref().ok_or_else(malformed)?;
        let (kind, encoding) = match page.size(1)? {
            0 => (PageKind::Data { levels_are_hybrid: inner.size(3)? == 3 }, inner.size(2)?),
            2 => (PageKind::Dictionary, inner.size(2)?),
            3 if inner.size(6)? == 0 => {
                let is_compressed = inner.numbers[7] != Some(0);
                (PageKind::DataV2 { level_bytes: inner.size(5)?, is_compressed }, inner.size(4)?)
            }
            3 => return Err(damaged("a flat column has repetition levels")),
            _ => (PageKind::Other, 0),
        };
        let encoding = match encoding {
            0 => ValueEncoding::Plain,
            2 | 8 => ValueEncoding::Dictionary,
            _ => ValueEncoding::Other,
        };
        let values = if kind == PageKind::Other { 0 } else { inner.size(1)? };
        let crc = page.numbers[4].map(|crc| crc as u32);
        Ok(Self {
            kind,
            decompressed_bytes: page.size(2)?,
            stored_bytes: page.size(3)?,
            values,
            encoding,
            crc,
        })
    }
}

impl Fields {
    fn read(bytes: &mut ChunkBytes, depth: usize) -> Result<Self> {
        let (mut fields, mut id) = (Self::default(), 0i64);
        loop {
            let tag = bytes.take_byte()?;
            if tag == STOP {
                return Ok(fields);
            }
            id = if tag >> 4 == 0 { signed(bytes)? } else { id.saturating_add(i64::from(tag >> 4)) };
            let number = match tag & 0xf {
                TRUE => 1,
                FALSE => 0,
                I16..=I64 => signed(bytes)?,
                BINARY => {
                    let length = unsigned(bytes)?;
                    bytes.seek(bytes.position().saturating_add(length));
                    continue;
                }
                DOUBLE => {
                    bytes.seek(bytes.position().saturating_add(8));
                    continue;
                }
                STRUCT if depth < DEEPEST_STRUCT => {
                    fields.inner = Some(Box::new(Self::read(bytes, depth + 1)?));
                    continue;
                }
                _ => return Err(malformed()),
            };
            if let Some(slot) = usize::try_from(id).ok().and_then(|id| fields.numbers.get_mut(id)) {
                *slot = Some(number);
            }
        }
    }

    fn size(&self, id: usize) -> Result<usize> {
        let number = self.numbers[id].filter(|number| (0..=i64::from(i32::MAX)).contains(number));
        number.map(|number| number as usize).ok_or_else(malformed)
    }
}

fn unsigned(bytes: &mut ChunkBytes) -> Result<u64> {
    let mut value = 0;
    for shift in (0..64).step_by(7) {
        let byte = bytes.take_byte()?;
        value |= u64::from(byte & 0x7f) << shift;
        if byte < 0x80 {
            return Ok(value);
        }
    }
    Err(malformed())
}

fn signed(bytes: &mut ChunkBytes) -> Result<i64> {
    unsigned(bytes).map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
}

fn malformed() -> crossdock_protocol::Error {
    damaged("a page's header is damaged")
}
