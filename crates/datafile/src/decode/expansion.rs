//! How much memory the `parquet` crate will take to decode a page, worked out before it does.
//!
//! That crate reserves nothing, and a page's size says little about its values: a few bytes of
//! run-length encoding can stand for one list of 100 million items.

use bytes::{Buf, Bytes};
use crossdock_protocol::Result;
use parquet::basic::{Encoding, Type as PhysicalType};
use parquet::column::page::Page;
use parquet::schema::types::ColumnDescriptor;

use super::hybrid::Indices;
use super::pages::too_short;

/// A page with no more values than this is counted whole, without a look at its rows.
const FEW_VALUES: usize = 32 << 10;
/// A value's two levels, and its offset in a list.
const OVERHEAD_BYTES: usize = 8;

/// Writers use four to a block.
const MAX_MINIBLOCKS: usize = 1 << 16;

/// Enough of a page's header for [`decompressed_bytes`]. No whole header is shorter.
pub(super) const HEADER_START_BYTES: usize = 8;

/// What a page's header says that it takes once decompressed. Every writer begins the header with
/// the page's kind and then this, each as Thrift's tag for the next integer field and a varint.
pub(super) fn decompressed_bytes(header_start: &[u8]) -> Option<usize> {
    let [0x15, _kind, 0x15, varint @ ..] = header_start else { return None };
    let length = varint.iter().position(|&byte| byte < 0x80).map_or(varint.len(), |last| last + 1);
    Some(varint[..length].iter().rev().fold(0, |zigzag, &byte| zigzag << 7 | usize::from(byte & 0x7f)) >> 1)
}

/// The most that any `batch_rows` neighbouring rows of `page` take once they are decoded.
pub(super) fn decoded_bytes(page: &Page, column: &ColumnDescriptor, batch_rows: usize) -> Result<usize> {
    let values = page.num_values() as usize;
    let values = match page {
        Page::DictionaryPage { .. } => values,
        _ if column.max_rep_level() == 0 => values.min(batch_rows),
        _ if values <= FEW_VALUES => values,
        _ => match repetition_levels(page)? {
            Some(levels) => most_values_in_a_batch(&levels, column, values, batch_rows)?,
            None => values,
        },
    };
    let value_bytes = match column.physical_type() {
        PhysicalType::BOOLEAN => 1,
        PhysicalType::INT32 | PhysicalType::FLOAT => 4,
        PhysicalType::INT64 | PhysicalType::DOUBLE => 8,
        PhysicalType::INT96 | PhysicalType::BYTE_ARRAY => 16,
        PhysicalType::FIXED_LEN_BYTE_ARRAY => column.type_length().max(16) as usize,
    };
    Ok(values.saturating_mul(value_bytes + OVERHEAD_BYTES).saturating_add(delta_bytes(page, column, values)?))
}

/// In the delta encodings of strings, all of a page's lengths are decoded at once, as many as the page claims.
/// Those of `values` strings that share a prefix with the one before are spelled out besides.
fn delta_bytes(page: &Page, column: &ColumnDescriptor, values: usize) -> Result<usize> {
    let lists = match page.encoding() {
        Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
        Encoding::DELTA_BYTE_ARRAY => 2,
        _ => return Ok(0),
    };
    let mut body = after_levels(page, column)?;
    let most = page.num_values() as usize;
    let mut string_bytes = 0;
    // A page of nulls may leave its lists out.
    if !body.is_empty() {
        for _ in 0..lists {
            let (sum, largest) = measure_deltas(&mut body, most)?;
            string_bytes += sum.min(largest.saturating_mul(values));
        }
    }
    // They are written to a buffer that grows by doubling.
    let spelled_bytes = if lists == 2 { string_bytes.saturating_mul(2) } else { 0 };
    Ok(spelled_bytes.saturating_add(most * lists * size_of::<i32>()))
}

/// A page's encoded values. Its levels must be in the usual encoding, `RLE`.
pub(super) fn after_levels<'a>(page: &'a Page, column: &ColumnDescriptor) -> Result<&'a [u8]> {
    let mut body = &page.buffer()[..];
    if let Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } = page {
        take(&mut body, *rep_levels_byte_len as usize + *def_levels_byte_len as usize)?;
    } else if let Page::DataPage { .. } = page {
        for _ in [column.max_rep_level(), column.max_def_level()].into_iter().filter(|&level| level > 0) {
            let length = body.try_get_u32_le().map_err(|_| too_short())?;
            take(&mut body, length as usize)?;
        }
    }
    Ok(body)
}

/// Reads one list of lengths in the encoding `DELTA_BINARY_PACKED`, which may have `most` of them. Returns
/// their sum and the largest.
fn measure_deltas(body: &mut &[u8], most: usize) -> Result<(usize, usize)> {
    let block_values = varint(body)?;
    let miniblocks = varint(body)?;
    let count = varint(body)?;
    let mut length = signed(varint(body)?);
    if count > most || miniblocks == 0 || miniblocks > block_values || miniblocks > MAX_MINIBLOCKS {
        return Err(too_short());
    }
    let miniblock_values = block_values / miniblocks;
    let mut left = count.saturating_sub(1);
    let mut largest = length.max(0) as usize;
    let mut sum = largest;
    while left > 0 {
        let least_delta = signed(varint(body)?);
        for &width in take(body, miniblocks)?.iter().take(left.div_ceil(miniblock_values)) {
            let bytes = miniblock_values.saturating_mul(width.into()) / 8;
            // Some writers do not pad the last one.
            let packed = take(body, bytes.min(body.len()))?;
            for index in 0..left.min(miniblock_values) {
                length = length.wrapping_add(least_delta).wrapping_add(unpacked(packed, index, width));
                largest = largest.max(length.max(0) as usize);
                sum += length.max(0) as usize;
            }
            left = left.saturating_sub(miniblock_values);
        }
    }
    Ok((sum, largest))
}

/// One of the numbers of `width` bits each that `packed` holds.
fn unpacked(packed: &[u8], index: usize, width: u8) -> i32 {
    let bit = index * usize::from(width);
    let word = packed.iter().skip(bit / 8).take(5).rev().fold(0, |word, &byte| word << 8 | u64::from(byte));
    (word >> (bit % 8) & ((1 << width.min(32)) - 1)) as i32
}

fn signed(zigzag: usize) -> i32 {
    (zigzag >> 1) as i32 ^ -((zigzag & 1) as i32)
}

fn take<'a>(body: &mut &'a [u8], length: usize) -> Result<&'a [u8]> {
    body.split_off(..length).ok_or_else(too_short)
}

fn varint(body: &mut &[u8]) -> Result<usize> {
    let last = body.iter().take(10).position(|&byte| byte < 0x80).ok_or_else(too_short)?;
    Ok(take(body, last + 1)?.iter().rev().fold(0, |number, &byte| number << 7 | usize::from(byte & 0x7f)))
}

/// `None` if they are in the encoding that was retired in 2013.
fn repetition_levels(page: &Page) -> Result<Option<Bytes>> {
    let (mut body, length) = match page {
        Page::DataPageV2 { buf, rep_levels_byte_len, .. } => (buf.clone(), *rep_levels_byte_len),
        Page::DataPage { buf, rep_level_encoding: Encoding::RLE, .. } => {
            let mut body = buf.clone();
            let length = body.try_get_u32_le().map_err(|_| too_short())?;
            (body, length)
        }
        _ => return Ok(None),
    };
    body.truncate(length as usize);
    Ok(Some(body))
}

/// A level of zero begins a row. A batch may begin at any row, and so takes from two neighbouring groups.
fn most_values_in_a_batch(
    levels: &[u8],
    column: &ColumnDescriptor,
    values: usize,
    batch_rows: usize,
) -> Result<usize> {
    let width = (i16::BITS - column.max_rep_level().leading_zeros()) as u8;
    let mut levels = Indices::new([&[width], levels].concat().into())?;
    let mut groups = [0, 0];
    let mut rows_in_group = 0;
    let mut most = 0;
    for done in (0..values).step_by(FEW_VALUES) {
        for level in levels.read(FEW_VALUES.min(values - done))? {
            rows_in_group += usize::from(level == 0);
            if rows_in_group > batch_rows {
                most = most.max(groups[0] + groups[1]);
                groups = [groups[1], 0];
                rows_in_group = 1;
            }
            groups[1] += 1;
        }
    }
    Ok(most.max(groups[0] + groups[1]))
}
