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
pub(super) fn decompressed_bytes(header_start: &[u8]) -> usize {
    let [0x15, _kind, 0x15, varint @ ..] = header_start else { return 0 };
    let length = varint.iter().position(|&byte| byte < 0x80).map_or(varint.len(), |last| last + 1);
    varint[..length].iter().rev().fold(0, |zigzag, &byte| zigzag << 7 | usize::from(byte & 0x7f)) >> 1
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
    Ok(values.saturating_mul(value_bytes + OVERHEAD_BYTES).saturating_add(bytes_of_lengths(page, column)?))
}

/// In the delta encodings of strings, all of a page's lengths are decoded at once, as many as the page claims.
fn bytes_of_lengths(page: &Page, column: &ColumnDescriptor) -> Result<usize> {
    let lists = match page.encoding() {
        Encoding::DELTA_LENGTH_BYTE_ARRAY => 1,
        Encoding::DELTA_BYTE_ARRAY => 2,
        _ => return Ok(0),
    };
    let mut body = &page.buffer()[..];
    if let Page::DataPageV2 { rep_levels_byte_len, def_levels_byte_len, .. } = page {
        take(&mut body, *rep_levels_byte_len as usize + *def_levels_byte_len as usize)?;
    } else {
        for _ in [column.max_rep_level(), column.max_def_level()].into_iter().filter(|&level| level > 0) {
            let length = body.try_get_u32_le().map_err(|_| too_short())?;
            take(&mut body, length as usize)?;
        }
    }
    // A page of nulls may leave its lists out.
    if !body.is_empty() {
        (0..lists).try_for_each(|_| skip_deltas(&mut body, page.num_values() as usize))?;
    }
    Ok(page.num_values() as usize * lists * size_of::<i32>())
}

/// Passes over one list in the encoding `DELTA_BINARY_PACKED`, which may have `most` numbers.
fn skip_deltas(body: &mut &[u8], most: usize) -> Result<()> {
    let block_values = varint(body)?;
    let miniblocks = varint(body)?;
    let count = varint(body)?;
    let _first = varint(body)?;
    if count > most || miniblocks == 0 || miniblocks > block_values || miniblocks > MAX_MINIBLOCKS {
        return Err(too_short());
    }
    let miniblock_values = block_values / miniblocks;
    let mut left = count.saturating_sub(1);
    while left > 0 {
        let _least_delta = varint(body)?;
        for &width in take(body, miniblocks)?.iter().take(left.div_ceil(miniblock_values)) {
            let bytes = miniblock_values.saturating_mul(width.into()) / 8;
            // Some writers do not pad the last one.
            take(body, bytes.min(body.len()))?;
            left = left.saturating_sub(miniblock_values);
        }
    }
    Ok(())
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
