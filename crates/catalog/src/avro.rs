//! Just enough of Avro to walk through a manifest without building its values.
//!
//! The `iceberg` crate's reader makes a tree and five hash maps for each file, which for 700,000
//! files took 38 s of CPU. `journal/table-metadata.md` has the comparison.

use std::collections::HashMap;
use std::io::Read;

use crossdock_protocol::{Error, ErrorKind, Result};
use serde_json::Value;

const MAGIC: &[u8] = b"Obj\x01";
const SYNC_BYTES: usize = 16;
const LARGEST_CONTENT_BYTES: usize = 512 << 20;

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
        let shape = schema.and_then(|schema| Shape::of(&schema, &mut HashMap::new())).ok_or_else(damaged)?;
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
}

/// The Avro library allocates what a length claims before it looks for that many bytes. So a file is
/// walked through here before the library sees it.
pub(crate) fn check_lengths(bytes: &[u8]) -> Result<()> {
    let Container { shape, count, content, .. } = Container::decode(bytes)?;
    let mut input = Input(&content);
    (0..count).try_for_each(|_| input.skip(&shape))
}

fn decompress(codec: &[u8], block: &[u8], content: &mut Vec<u8>) -> Result<()> {
    let mut decoder: Box<dyn Read> = match codec {
        b"null" => Box::new(block),
        b"deflate" => Box::new(flate2::bufread::DeflateDecoder::new(block)),
        b"zstandard" => Box::new(zstd::Decoder::with_buffer(block)?),
        b"snappy" => {
            let (block, crc) = block.split_last_chunk::<4>().ok_or_else(damaged)?;
            let fits = snap::raw::decompress_len(block).is_ok_and(|length| length < LARGEST_CONTENT_BYTES);
            let whole = fits.then(|| snap::raw::Decoder::new().decompress_vec(block).ok()).flatten();
            let whole = whole.filter(|whole| crc32fast::hash(whole).to_be_bytes() == *crc);
            Box::new(std::io::Cursor::new(whole.ok_or_else(damaged)?))
        }
        _ => {
            return Err(
                ErrorKind::Unsupported.with(format!("the codec {} cannot be read", codec.escape_ascii()))
            );
        }
    };
    let room = LARGEST_CONTENT_BYTES - content.len();
    decoder.by_ref().take(room as u64).read_to_end(content).map(drop).map_err(|_| damaged())
}

impl Shape {
    /// Of named types, manifests refer again only to fixed ones. `sizes` has those seen so far.
    fn of(schema: &Value, sizes: &mut HashMap<String, usize>) -> Option<Self> {
        if let Value::Array(branches) = schema {
            return branches
                .iter()
                .map(|branch| Self::of(branch, sizes))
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
            "array" => Self::Array(Box::new(Self::of(&schema["items"], sizes)?)),
            "record" => {
                let field = |field: &Value| {
                    Some((field["name"].as_str()?.to_owned(), Self::of(&field["type"], sizes)?))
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
        usize::try_from(self.long()?).map_err(|_| damaged())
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
            (0..count.unsigned_abs()).try_for_each(|_| read(self))?;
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

#[cold]
pub(crate) fn damaged() -> Error {
    ErrorKind::Corrupt.with("it is not the Avro of an Iceberg manifest")
}
