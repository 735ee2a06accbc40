//! Decompresses zstd, once the window that each frame asks for has been reserved.
//!
//! The usual levels take up to 8 MiB, but `zstd --long` and `--ultra` take 128 MiB.

use std::hint::black_box;
use std::io::{self, BufRead, Read};

use zstd::stream::raw::{Decoder, InBuffer, Operation, OutBuffer};
use zstd::zstd_safe::{find_frame_compressed_size, get_frame_content_size};

use crate::memory::Held;

const MAGIC: [u8; 4] = [0x28, 0xB5, 0x2F, 0xFD];
const LONGEST_HEADER_BYTES: usize = 18;
/// zstd itself refuses a frame that asks for more.
const LARGEST_WINDOW_BYTES: u64 = 128 << 20;
/// The decoder's tables, and a block on either side of the window.
const DECODER_BYTES: usize = 512 << 10;

/// The decompressed bytes of all of `input`.
pub(crate) struct Frames<R> {
    input: R,
    decoder: FrameDecoder,
}

impl<R: BufRead> Frames<R> {
    pub fn new(input: R, held: Option<Held>) -> io::Result<Self> {
        Ok(Self { input, decoder: FrameDecoder::new(held)? })
    }
}

impl<R: BufRead> Read for Frames<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.decoder.read(&mut self.input, buffer)
    }
}

pub(crate) struct FrameDecoder {
    decoder: Decoder<'static>,
    /// Bytes that were read ahead to look at a frame's header, and that the decoder has yet to take.
    ahead: Vec<u8>,
    is_between_frames: bool,
    held: Option<Held>,
    /// Of the frames so far. The decoder keeps its window from one to the next.
    largest_window_bytes: usize,
}

impl FrameDecoder {
    /// Only a reader that takes little of the output may do without `held`. It never touches most of a window.
    pub fn new(held: Option<Held>) -> io::Result<Self> {
        let decoder = Decoder::new()?;
        Ok(Self { decoder, ahead: Vec::new(), is_between_frames: true, held, largest_window_bytes: 0 })
    }

    /// Prepares for another input, however much of the last has been read.
    pub fn reset(&mut self) -> io::Result<()> {
        self.ahead.clear();
        self.is_between_frames = true;
        self.decoder.reinit()
    }

    /// As [`Read::read`].
    pub fn read(&mut self, source: &mut impl BufRead, buffer: &mut [u8]) -> io::Result<usize> {
        let mut output = OutBuffer::around(buffer);
        while output.pos() == 0 && output.capacity() > 0 {
            if self.is_between_frames && !self.begin_frame(source, output.capacity())? {
                break;
            }
            let mut input =
                InBuffer::around(if self.ahead.is_empty() { source.fill_buf()? } else { &self.ahead });
            self.is_between_frames = self.decoder.run(&mut input, &mut output)? == 0;
            if input.src.is_empty() && output.pos() == 0 && !self.is_between_frames {
                return Err(io::Error::new(io::ErrorKind::UnexpectedEof, "incomplete frame"));
            }
            let taken = input.pos();
            if self.ahead.is_empty() {
                source.consume(taken);
            } else {
                self.ahead.drain(..taken);
            }
        }
        Ok(output.pos())
    }

    /// Returns false at the end of the input.
    fn begin_frame(&mut self, source: &mut impl BufRead, output_bytes: usize) -> io::Result<bool> {
        // Reading ahead is the exception, since it would keep a frame from being decompressed at once.
        if !self.ahead.is_empty() || source.fill_buf()?.len() < LONGEST_HEADER_BYTES {
            let missing = LONGEST_HEADER_BYTES - self.ahead.len();
            source.take(missing as u64).read_to_end(&mut self.ahead)?;
        }
        let header = if self.ahead.is_empty() { source.fill_buf()? } else { &self.ahead };
        if let Some(held) = self.held.as_mut().filter(|_| !is_decompressed_at_once(header, output_bytes)) {
            let window_bytes = window_bytes(header).unwrap_or(0).min(LARGEST_WINDOW_BYTES) as usize;
            held.grow_to(DECODER_BYTES + window_bytes).map_err(io::Error::other)?;
            if window_bytes > self.largest_window_bytes {
                self.largest_window_bytes = window_bytes;
                // zstd calls `malloc`, which a worker's memory ceiling does not see. Allocating as much first
                // has the ceiling make room for it.
                black_box(Vec::<u8>::with_capacity(DECODER_BYTES + window_bytes));
            }
        }
        self.is_between_frames = header.is_empty();
        Ok(!header.is_empty())
    }
}

/// zstd needs no window if it is given all of a frame, and room for all its content.
fn is_decompressed_at_once(input: &[u8], output_bytes: usize) -> bool {
    matches!(get_frame_content_size(input), Ok(Some(bytes)) if bytes <= output_bytes as u64)
        && find_frame_compressed_size(input).is_ok()
}

/// As RFC 8878 lays out a frame's header. `None` for a frame that is skipped or damaged.
fn window_bytes(header: &[u8]) -> Option<u64> {
    let (&descriptor, rest) = header.strip_prefix(&MAGIC)?.split_first()?;
    let is_single_segment = descriptor & 0x20 != 0;
    if !is_single_segment {
        let base = 1_u64 << (10 + (rest.first()? >> 3));
        return Some(base + base / 8 * u64::from(rest[0] & 7));
    }
    // The window is then the whole content, whose size follows the dictionary's id.
    let id_bytes = [0, 1, 2, 4][usize::from(descriptor & 3)];
    let size = rest.get(id_bytes..id_bytes + (1 << (descriptor >> 6)))?;
    Some(size.iter().rev().fold(0, |size, &byte| size << 8 | u64::from(byte)))
}
