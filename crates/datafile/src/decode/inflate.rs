//! Decompresses gzip and Brotli pages to the size that their headers state, and no further.
//!
//! The `parquet` crate would decompress all that there is, and only then compare the sizes.

use std::io::Read;

use crossdock_protocol::Result;
use parquet::basic::Compression;
use parquet::column::page::Page;

use super::damaged;

/// How a Brotli stream begins if it asks for a window of up to a gigabyte, which the standard does not allow.
const BROTLI_LARGE_WINDOW: u8 = 0x11;
const BROTLI_BUFFER_BYTES: usize = 32 << 10;

#[derive(Clone, Copy)]
pub(super) enum Inflater {
    Gzip,
    Brotli,
}

impl Inflater {
    pub fn of(compression: Compression) -> Option<Self> {
        match compression {
            Compression::GZIP(_) => Some(Self::Gzip),
            Compression::BROTLI(_) => Some(Self::Brotli),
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
        let stream: Box<dyn Read> = match self {
            _ if stated_bytes == level_bytes => Box::new(std::io::empty()),
            Self::Gzip => Box::new(flate2::bufread::MultiGzDecoder::new(stored)),
            Self::Brotli if stored.first() == Some(&BROTLI_LARGE_WINDOW) => return Err(failure()),
            Self::Brotli => Box::new(brotli::Decompressor::new(stored, BROTLI_BUFFER_BYTES)),
        };
        let mut stream = levels.chain(stream);
        let mut inflated = vec![0; stated_bytes];
        stream.read_exact(&mut inflated).map_err(|_| failure())?;
        if !matches!(stream.read(&mut [0]), Ok(0)) {
            return Err(failure());
        }
        drop(stream);
        *body = inflated.into();
        Ok(())
    }
}
