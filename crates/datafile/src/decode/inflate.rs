//! Decompresses pages to the size that their headers state, and no further.
//!
//! With several codecs, the `parquet` crate would decompress all that there is, and only then compare the sizes.
//! With any, it believes the last size of a header that states two, while the first is the one that was reserved.

use std::io::Read;

use bytes::Buf;
use crossdock_protocol::Result;
use parquet::basic::Compression;
use parquet::column::page::Page;

use super::damaged;
use super::stream::SHARED_CONTEXT;

/// How a Brotli stream begins if it asks for a window of up to a gigabyte, which the standard does not allow.
const BROTLI_LARGE_WINDOW: u8 = 0x11;
const BROTLI_BUFFER_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
pub(super) enum Inflater {
    Gzip,
    Brotli,
    Snappy,
    Zstd,
    /// Writers have meant three formats by this name.
    Lz4,
    Lz4Raw,
}

impl Inflater {
    pub fn of(compression: Compression) -> Option<Self> {
        match compression {
            Compression::GZIP(_) => Some(Self::Gzip),
            Compression::BROTLI(_) => Some(Self::Brotli),
            Compression::SNAPPY => Some(Self::Snappy),
            Compression::ZSTD(_) => Some(Self::Zstd),
            Compression::LZ4 => Some(Self::Lz4),
            Compression::LZ4_RAW => Some(Self::Lz4Raw),
            _ => None,
        }
    }

    pub fn inflate(self, page: &mut Page, stated_bytes: usize) -> Result<()> {
        let (body, level_bytes) = match page {
            Page::DataPageV2 { is_compressed: false, .. } => return Ok(()),
            Page::DataPageV2 { buf, rep_levels_byte_len, def_levels_byte_len, .. } => {
                (buf, *rep_levels_byte_len as usize + *def_levels_byte_len as usize)
            }
            Page::DataPage { buf, .. } | Page::DictionaryPage { buf, .. } => (buf, 0),
        };
        let failure = || damaged("a page cannot be decompressed");
        let (levels, stored) = body.split_at_checked(level_bytes).ok_or_else(failure)?;
        let mut inflated = vec![0; stated_bytes];
        let (own_levels, values) = inflated.split_at_mut_checked(level_bytes).ok_or_else(failure)?;
        own_levels.copy_from_slice(levels);
        if !values.is_empty() && !self.fills(stored, values) {
            return Err(failure());
        }
        *body = inflated.into();
        Ok(())
    }

    /// Whether `stored` decompresses to exactly `output`.
    fn fills(self, stored: &[u8], output: &mut [u8]) -> bool {
        let wanted = Some(output.len());
        match self {
            Self::Gzip => stream_fills(flate2::bufread::MultiGzDecoder::new(stored), output),
            Self::Brotli if stored.first() == Some(&BROTLI_LARGE_WINDOW) => false,
            Self::Brotli => stream_fills(brotli::Decompressor::new(stored, BROTLI_BUFFER_BYTES), output),
            Self::Snappy => snap::raw::Decoder::new().decompress(stored, output).ok() == wanted,
            Self::Zstd => {
                SHARED_CONTEXT.with_borrow_mut(|context| context.decompress(output, stored).ok()) == wanted
            }
            Self::Lz4Raw => lz4_flex::decompress_into(stored, output).ok() == wanted,
            Self::Lz4 => {
                hadoop_blocks_fill(stored, output).is_some()
                    || stream_fills(lz4_flex::frame::FrameDecoder::new(stored), output)
                    || Self::Lz4Raw.fills(stored, output)
            }
        }
    }
}

fn stream_fills(mut stream: impl Read, output: &mut [u8]) -> bool {
    stream.read_exact(output).is_ok() && matches!(stream.read(&mut [0]), Ok(0))
}

/// Hadoop puts two sizes before each block of LZ4: the decompressed one, and the stored one.
fn hadoop_blocks_fill(mut stored: &[u8], mut output: &mut [u8]) -> Option<()> {
    while !stored.is_empty() {
        let part = output.split_off_mut(..stored.try_get_u32().ok()? as usize)?;
        let block_bytes = stored.try_get_u32().ok()? as usize;
        Inflater::Lz4Raw.fills(stored.split_off(..block_bytes)?, part).then_some(())?;
    }
    output.is_empty().then_some(())
}
