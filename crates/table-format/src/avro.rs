//! Just enough of Avro to walk through manifests and their lists without building their values, and to write
//! manifests.
//!
//! No stored file is given to the `iceberg` crate's reader. That drops what it does not know, follows a
//! schema that holds itself until the stack overflows, and took 38 s of CPU for 700,000 files.
//! `journal/table-metadata.md` has the comparison.

use std::collections::{BTreeMap, HashMap};
use std::io::Read;

use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::check_blocking_room;
use serde_json::Value;

const MAGIC: &[u8] = b"Obj\x01";
const SYNC_BYTES: usize = 16;
/// Other readers hold a block at a time.
const RECORDS_IN_A_BLOCK: usize = 64;
const LARGEST_CONTENT_BYTES: usize = 512 << 20;
const FIRST_CONTENT_BYTES: usize = 16 << 10;
/// With the longest window that zstd accepts.
const LARGEST_ZSTD_DECODER_BYTES: usize = 129 << 20;

/// A schema, reduced to what decides the bytes.
#[derive(Clone, Debug)]
pub(crate) enum Shape {
    Null,
    Int,
    Long,
    Bytes,
    /// Booleans and floats too.
    Fixed(usize),
    Array(Box<Shape>),
    Union(Vec<Shape>),
    Record(Vec<(String, Shape)>),
}

pub(crate) struct Container {
    pub properties: HashMap<String, Vec<u8>>,
    pub shape: Shape,
    pub count: usize,
    /// All the records, decompressed.
    pub content: Vec<u8>,
}

impl Container {
    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let mut input = Input(bytes.strip_prefix(MAGIC).ok_or_else(damaged)?);
        let mut properties = HashMap::new();
        input.items(|input| {
            properties.insert(String::from_utf8_lossy(input.bytes()?).into_owned(), input.bytes()?.to_vec());
            Ok(())
        })?;
        let schema = properties.get("avro.schema").and_then(|json| serde_json::from_slice(json).ok());
        let shape = schema.and_then(|schema| Shape::of(&schema)).ok_or_else(damaged)?;
        let codec = properties.get("avro.codec").map_or(&b"null"[..], Vec::as_slice);
        let (sync, mut count, mut content) = (input.take(SYNC_BYTES)?, 0usize, Vec::new());
        while !input.0.is_empty() {
            count = count.saturating_add(input.size()?);
            decompress(codec, input.bytes()?, &mut content)?;
            if input.take(SYNC_BYTES)? != sync
                || count > content.len()
                || content.len() >= LARGEST_CONTENT_BYTES
            {
                return Err(damaged());
            }
        }
        Ok(Self { properties, shape, count, content })
    }

    /// The file is not compressed.
    pub fn encode(properties: &BTreeMap<String, Vec<u8>>, records: &[Output]) -> Vec<u8> {
        let sync: [u8; SYNC_BYTES] = rand::random();
        let mut output = Output(MAGIC.to_vec());
        output.long(properties.len() as i64);
        for (name, value) in properties {
            output.bytes(name.as_bytes());
            output.bytes(value);
        }
        output.long(0);
        output.0.extend(sync);
        for block in records.chunks(RECORDS_IN_A_BLOCK) {
            output.long(block.len() as i64);
            output.long(block.iter().map(|record| record.0.len() as i64).sum());
            block.iter().for_each(|record| output.0.extend(&record.0));
            output.0.extend(sync);
        }
        output.0
    }

    /// One that holds JSON.
    pub fn property<T: serde::de::DeserializeOwned>(&self, name: &str) -> Result<T> {
        serde_json::from_slice(self.properties.get(name).ok_or_else(damaged)?)
            .map_err(|error| ErrorKind::Corrupt.with(format!("its {name} is damaged: {error}")))
    }
}

fn decompress(codec: &[u8], block: &[u8], content: &mut Vec<u8>) -> Result<()> {
    let mut decoder_bytes = 0;
    let mut decoder: Box<dyn Read> = match codec {
        b"null" => Box::new(block),
        b"deflate" => Box::new(flate2::bufread::DeflateDecoder::new(block)),
        b"zstandard" => {
            decoder_bytes = LARGEST_ZSTD_DECODER_BYTES;
            Box::new(zstd::Decoder::with_buffer(block)?)
        }
        b"snappy" => {
            let (block, crc) = block.split_last_chunk::<4>().ok_or_else(damaged)?;
            let length = snap::raw::decompress_len(block).ok();
            decoder_bytes = length.filter(|&length| length < LARGEST_CONTENT_BYTES).ok_or_else(damaged)?;
            check_blocking_room(decoder_bytes + content.capacity())?;
            let whole = snap::raw::Decoder::new().decompress_vec(block).ok();
            let whole = whole.filter(|whole| crc32fast::hash(whole).to_be_bytes() == *crc);
            Box::new(std::io::Cursor::new(whole.ok_or_else(damaged)?))
        }
        _ => {
            return Err(
                ErrorKind::Unsupported.with(format!("the codec {} cannot be read", codec.escape_ascii()))
            );
        }
    };
    while content.len() < LARGEST_CONTENT_BYTES {
        if content.len() == content.capacity() {
            let added_bytes = content.len().max(FIRST_CONTENT_BYTES);
            // The old buffer is held while the new one is filled.
            check_blocking_room(decoder_bytes + 2 * content.len() + added_bytes)?;
            content.reserve_exact(added_bytes);
        }
        let room = content.capacity() - content.len();
        if decoder.by_ref().take(room as u64).read_to_end(content).map_err(|_| damaged())? < room {
            break;
        }
    }
    Ok(())
}

impl Shape {
    pub fn of(schema: &Value) -> Option<Self> {
        Self::within(schema, &mut HashMap::new())
    }

    /// Of named types, manifests refer again only to fixed ones. `sizes` has those seen so far.
    fn within(schema: &Value, sizes: &mut HashMap<String, usize>) -> Option<Self> {
        if let Value::Array(branches) = schema {
            return branches
                .iter()
                .map(|branch| Self::within(branch, sizes))
                .collect::<Option<_>>()
                .map(Self::Union);
        }
        Some(match schema.as_str().or(schema["type"].as_str())? {
            "null" => Self::Null,
            "boolean" => Self::Fixed(1),
            "int" | "enum" => Self::Int,
            "long" => Self::Long,
            "float" => Self::Fixed(4),
            "double" => Self::Fixed(8),
            "bytes" | "string" => Self::Bytes,
            "fixed" => {
                let size = usize::try_from(schema["size"].as_u64()?).ok()?;
                sizes.insert(schema["name"].as_str()?.to_owned(), size);
                Self::Fixed(size)
            }
            "array" => Self::Array(Box::new(Self::within(&schema["items"], sizes)?)),
            "record" => {
                let field = |field: &Value| {
                    Some((field["name"].as_str()?.to_owned(), Self::within(&field["type"], sizes)?))
                };
                Self::Record(schema["fields"].as_array()?.iter().map(field).collect::<Option<_>>()?)
            }
            name => Self::Fixed(*sizes.get(name)?),
        })
    }

    pub fn fields(&self) -> Result<&[(String, Shape)]> {
        if let Self::Record(fields) = self { Ok(fields) } else { Err(damaged()) }
    }
}

/// What is left to read.
pub(crate) struct Input<'a>(pub &'a [u8]);

impl<'a> Input<'a> {
    pub fn long(&mut self) -> Result<i64> {
        let mut zigzag = 0u64;
        for (index, &byte) in self.0.iter().take(10).enumerate() {
            zigzag |= u64::from(byte & 0x7f) << (7 * index);
            if byte < 0x80 {
                self.0 = &self.0[index + 1..];
                return Ok((zigzag >> 1) as i64 ^ -((zigzag & 1) as i64));
            }
        }
        Err(damaged())
    }

    pub fn size(&mut self) -> Result<usize> {
        self.number()
    }

    pub fn number<T: TryFrom<i64>>(&mut self) -> Result<T> {
        T::try_from(self.long()?).map_err(|_| damaged())
    }

    pub fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.0.split_off(..length).ok_or_else(damaged)
    }

    pub fn bytes(&mut self) -> Result<&'a [u8]> {
        let length = self.size()?;
        self.take(length)
    }

    /// The shape of the next value, which for a union is the branch that it has.
    pub fn branch<'s>(&mut self, shape: &'s Shape) -> Result<&'s Shape> {
        let Shape::Union(branches) = shape else { return Ok(shape) };
        branches.get(self.size()?).ok_or_else(damaged)
    }

    /// Calls `read` for each item of an array or a map.
    pub fn items(&mut self, mut read: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        loop {
            let count = self.long()?;
            if count == 0 {
                return Ok(());
            } else if count.unsigned_abs() > self.0.len() as u64 {
                return Err(damaged());
            } else if count < 0 {
                let _block_bytes = self.long()?;
            }
            let unread = self.0.len();
            (0..count.unsigned_abs()).try_for_each(|_| read(self))?;
            // With items of no bytes, a small file could take hours to walk through.
            if self.0.len() == unread {
                return Err(damaged());
            }
        }
    }

    pub fn skip(&mut self, shape: &Shape) -> Result<()> {
        match shape {
            Shape::Null => Ok(()),
            Shape::Int | Shape::Long => self.long().map(drop),
            Shape::Fixed(size) => self.take(*size).map(drop),
            Shape::Bytes => self.bytes().map(drop),
            Shape::Array(item) => self.items(|input| input.skip(item)),
            Shape::Union(_) => self.branch(shape).and_then(|branch| self.skip(branch)),
            Shape::Record(fields) => fields.iter().try_for_each(|(_, field)| self.skip(field)),
        }
    }
}

#[derive(Default)]
pub(crate) struct Output(pub Vec<u8>);

impl Output {
    pub fn long(&mut self, value: i64) {
        let mut zigzag = ((value << 1) ^ (value >> 63)) as u64;
        while zigzag >= 0x80 {
            self.0.push(zigzag as u8 | 0x80);
            zigzag >>= 7;
        }
        self.0.push(zigzag as u8);
    }

    pub fn bytes(&mut self, bytes: &[u8]) {
        self.long(bytes.len() as i64);
        self.0.extend(bytes);
    }
}

#[cold]
pub(crate) fn damaged() -> Error {
    ErrorKind::Corrupt.with("it is not the Avro of an Iceberg manifest")
}
