//! Refuses a footer that would take far more memory or stack to decode than its size suggests.
//!
//! The `parquet` crate builds a schema by recursion, and gives every leaf a copy of all the names above
//! it. So 160 kB that nest 20,000 deep take 6 GB. This walks the Thrift first, and builds nothing.

use crossdock_protocol::{Error, ErrorKind, Result};
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::schema::types::ColumnDescPtr;

/// A list or a map takes two levels, and a struct one.
const DEEPEST_SCHEMA: usize = 32;
/// What the paths of all the schema's nodes may take together.
const MAX_PATH_BYTES: usize = 32 << 20;
/// A column chunk is three to five structs, and takes about 500 bytes once decoded.
const MAX_STRUCTS: usize = 2_000_000;
const DEEPEST_VALUE: usize = 16;
/// What a node of the schema takes once decoded, as Parquet's and as Arrow's, apart from its path.
const SCHEMA_NODE_BYTES: usize = 1024;

// The kinds of value, as Thrift's compact encoding numbers them.
const STOP: u8 = 0;
const TRUE: u8 = 1;
const FALSE: u8 = 2;
const BYTE: u8 = 3;
const I16: u8 = 4;
const I32: u8 = 5;
const I64: u8 = 6;
const DOUBLE: u8 = 7;
const BINARY: u8 = 8;
const LIST: u8 = 9;
const SET: u8 = 10;
const STRUCT: u8 = 12;

// Field ids in `parquet.thrift`.
const FILE_SCHEMA: i64 = 2;
const FILE_ROWS: i64 = 3;
const FILE_ROW_GROUPS: i64 = 4;
const GROUP_COLUMNS: i64 = 1;
const CHUNK_METADATA: i64 = 3;
const METADATA_PATH: i64 = 3;
const ELEMENT_NAME: i64 = 4;
const ELEMENT_CHILDREN: i64 = 5;

/// Refuses files with so many columns, or members of one struct, that matching them by name would take long.
pub fn check_column_count(count: usize) -> Result<()> {
    const MAX_COLUMNS: usize = 10_000;
    if count > MAX_COLUMNS {
        return Err(too_complex(format!("it has more than {MAX_COLUMNS} columns")));
    }
    Ok(())
}

/// `footer` is an encoded `FileMetaData`. Returns about how much memory decoding it will take.
pub fn check_footer_limits(footer: &[u8]) -> Result<usize> {
    let mut input = Input::new(footer);
    // Names and bounds are copied out, but they are seldom more than half of a footer.
    let mut decoded_bytes = footer.len() / 2;
    // To correct a count of zero rows, the row groups are copied.
    let mut copies = 1;
    input.fields(|input, id, kind| {
        match (id, kind) {
            (FILE_SCHEMA, LIST) => decoded_bytes += check_schema(input)?,
            (FILE_ROWS, I64) => copies = if input.signed()? == 0 { 2 } else { copies },
            (FILE_ROW_GROUPS, LIST) => decoded_bytes += check_row_groups(input)?,
            (FILE_SCHEMA | FILE_ROW_GROUPS, _) => return Err(malformed()),
            _ => input.skip(kind, 0)?,
        }
        Ok(())
    })?;
    Ok(copies * (decoded_bytes + input.listed_numbers * size_of::<i64>()))
}

/// Returns what the row groups and their column chunks take once decoded.
fn check_row_groups(input: &mut Input) -> Result<usize> {
    let (groups, _) = input.list_header()?;
    let mut chunks = 0;
    for _ in 0..groups {
        input.fields(|input, id, kind| {
            if (id, kind) != (GROUP_COLUMNS, LIST) {
                return input.skip(kind, 0);
            }
            let (count, _) = input.list_header()?;
            chunks += count;
            (0..count).try_for_each(|_| input.skip(STRUCT, 0))
        })?;
    }
    Ok(groups * size_of::<RowGroupMetaData>() + chunks * size_of::<ColumnChunkMetaData>())
}

/// A footer names each of its `leaves` in its schema, and again in each column chunk, where the `parquet` crate does
/// not look. If the name in the schema were damaged, the column would seem to be missing.
pub(crate) fn check_chunk_paths(footer: &[u8], leaves: &[ColumnDescPtr]) -> Result<()> {
    Input::new(footer).field(FILE_ROW_GROUPS, LIST, |input| {
        (0..input.list_header()?.0).try_for_each(|_| {
            input.field(GROUP_COLUMNS, LIST, |input| {
                let (count, _) = input.list_header()?;
                (0..count)
                    .try_for_each(|leaf| check_chunk_path(input, leaves.get(leaf).ok_or_else(malformed)?))
            })
        })
    })
}

fn check_chunk_path(input: &mut Input, leaf: &ColumnDescPtr) -> Result<()> {
    input.field(CHUNK_METADATA, STRUCT, |input| {
        input.field(METADATA_PATH, LIST, |input| {
            for depth in 0..input.list_header()?.0 {
                if leaf.path().parts().get(depth).map(String::as_bytes) != Some(input.binary()?) {
                    let message = format!("its footer has two names for the column {}", leaf.path());
                    return Err(ErrorKind::Corrupt.with(message));
                }
            }
            Ok(())
        })
    })
}

/// A group of the schema whose children are still being read.
struct OpenGroup {
    children_left: i64,
    path_bytes: usize,
}

/// The schema's tree is stored as a list, in which each group is followed by its children. Returns what
/// it takes once decoded.
fn check_schema(input: &mut Input) -> Result<usize> {
    let (count, STRUCT) = input.list_header()? else { return Err(malformed()) };
    let mut open: Vec<OpenGroup> = Vec::new();
    let mut all_path_bytes = 0;
    for _ in 0..count {
        let mut node = OpenGroup { children_left: 0, path_bytes: size_of::<String>() };
        input.fields(|input, id, kind| {
            match (id, kind) {
                (ELEMENT_NAME, BINARY) => node.path_bytes += input.binary()?.len(),
                (ELEMENT_CHILDREN, I32) => node.children_left = input.signed()?,
                (ELEMENT_NAME | ELEMENT_CHILDREN, _) => return Err(malformed()),
                _ => input.skip(kind, 0)?,
            }
            Ok(())
        })?;
        if !(0..count as i64).contains(&node.children_left) {
            return Err(malformed());
        }
        if let Some(parent) = open.last_mut() {
            parent.children_left -= 1;
            node.path_bytes += parent.path_bytes;
        }
        all_path_bytes += node.path_bytes;
        if open.len() > DEEPEST_SCHEMA {
            return Err(too_complex(format!("its columns are nested more than {DEEPEST_SCHEMA} deep")));
        } else if all_path_bytes > MAX_PATH_BYTES {
            return Err(too_complex("its columns are too many, or their names too long"));
        }
        open.push(node);
        while open.pop_if(|group| group.children_left == 0).is_some() {}
    }
    Ok(count * SCHEMA_NODE_BYTES + all_path_bytes)
}

struct Input<'a> {
    bytes: &'a [u8],
    /// How many have been read so far.
    structs: usize,
    /// The same for the items of histograms, which may be stored in one byte each.
    listed_numbers: usize,
}

impl<'a> Input<'a> {
    fn new(bytes: &'a [u8]) -> Self {
        Self { bytes, structs: 0, listed_numbers: 0 }
    }

    /// Reads a struct. `read` is given each field's id and kind, and must consume its value.
    fn fields(&mut self, mut read: impl FnMut(&mut Self, i64, u8) -> Result<()>) -> Result<()> {
        self.structs += 1;
        if self.structs > MAX_STRUCTS {
            return Err(too_complex("it has too many column chunks"));
        }
        let mut id = 0;
        loop {
            let tag = self.take(1)?[0];
            if tag == STOP {
                return Ok(());
            }
            id = if tag >> 4 == 0 { self.signed()? } else { id + i64::from(tag >> 4) };
            i16::try_from(id).map_err(|_| malformed())?;
            read(self, id, tag & 0xf)?;
        }
    }

    /// Reads a struct, of whose fields only one is wanted.
    fn field(&mut self, id: i64, kind: u8, mut read: impl FnMut(&mut Self) -> Result<()>) -> Result<()> {
        self.fields(|input, found_id, found_kind| match (found_id, found_kind) == (id, kind) {
            true => read(input),
            false => input.skip(found_kind, 0),
        })
    }

    fn skip(&mut self, kind: u8, depth: usize) -> Result<()> {
        match kind {
            _ if depth > DEEPEST_VALUE => Err(malformed()),
            TRUE | FALSE => Ok(()),
            BYTE => self.take(1).map(drop),
            I16 | I32 | I64 => self.unsigned().map(drop),
            DOUBLE => self.take(8).map(drop),
            BINARY => self.binary().map(drop),
            LIST | SET => match self.list_header()? {
                (count, TRUE | FALSE) => self.take(count).map(drop),
                (count, item) => {
                    self.listed_numbers += if item == I64 { count } else { 0 };
                    (0..count).try_for_each(|_| self.skip(item, depth + 1))
                }
            },
            STRUCT => self.fields(|input, _, kind| input.skip(kind, depth + 1)),
            _ => Err(malformed()),
        }
    }

    /// The number of items, and their kind.
    fn list_header(&mut self) -> Result<(usize, u8)> {
        let tag = self.take(1)?[0];
        let count = if tag >> 4 == 0xf { self.unsigned()? } else { u64::from(tag >> 4) };
        if count > self.bytes.len() as u64 {
            return Err(malformed());
        }
        Ok((count as usize, tag & 0xf))
    }

    fn binary(&mut self) -> Result<&'a [u8]> {
        let length = self.unsigned()?;
        self.take(length as usize)
    }

    fn signed(&mut self) -> Result<i64> {
        self.unsigned().map(|zigzag| (zigzag >> 1) as i64 ^ -((zigzag & 1) as i64))
    }

    fn unsigned(&mut self) -> Result<u64> {
        let mut value = 0;
        for shift in (0..64).step_by(7) {
            let byte = self.take(1)?[0];
            value |= u64::from(byte & 0x7f) << shift;
            if byte < 0x80 {
                return Ok(value);
            }
        }
        Err(malformed())
    }

    fn take(&mut self, length: usize) -> Result<&'a [u8]> {
        self.bytes.split_off(..length).ok_or_else(malformed)
    }
}

fn malformed() -> Error {
    ErrorKind::Corrupt.with("its footer is damaged")
}

fn too_complex(reason: impl Into<String>) -> Error {
    ErrorKind::TooComplex.with(reason)
}
