//! Turns pieces back into batches, and proves that they are the rows the manifest promised.
//!
//! When a block fails its check, the rest of its piece is read from each copy in turn. If none will do, the
//! reader fails, and says whose output it was so that the scheduler can have it made again.

mod fetch;

use arrow::datatypes::DataType;
use bytes::{Buf, Bytes};
use crossdock_batch::{Batch, BatchStream, flattened};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{BATCH_ROWS, Batches, KeyRange, schema_of};
use crossdock_protocol::{Error, ErrorKind, Extent, Piece, Result};
use crossdock_resources::{Reservation, Resources};
use fetch::Fetcher;

use crate::Exchange;
use crate::block::frame::{self, Frame, HEADER_BYTES, Place};
use crate::block::{Decoder, damaged};
use crate::sources::Wanted;

/// A batch ends at the first block that takes it past this, or close to `BATCH_ROWS`.
const BATCH_BYTES: usize = 1 << 20;

/// Like [`read_encoded`], as flat arrays.
pub fn read(
    pieces: Vec<Piece>,
    range: Option<KeyRange>,
    types: &[DataType],
    exchange: Exchange,
    resources: Resources,
) -> Batches {
    flattened(read_encoded(pieces, range, types, exchange, resources))
}

/// The rows of `pieces`, in order, less those outside `range`. Nothing is fetched before the first
/// pull. Small blocks are joined into full batches, which share only small dictionaries with each other.
pub fn read_encoded(
    pieces: Vec<Piece>,
    range: Option<KeyRange>,
    types: &[DataType],
    exchange: Exchange,
    resources: Resources,
) -> BatchStream {
    let range = range.map(|range| KeyEncoder::sorting(&range.keys, types).map(|encoder| (range, encoder)));
    let range = match range.transpose() {
        Ok(range) => range,
        Err(error) => return Box::new(std::iter::once(Err(error))),
    };
    let mut reader = Some(Reader {
        fetcher: fetcher_of(&pieces, &exchange, &resources),
        exchange,
        pieces: pieces.into_iter(),
        piece: None,
        fetched: Bytes::new(),
        decoder: Decoder::new(&schema_of(types.iter().cloned())),
        range,
        reservation: resources.reservation("the exchange's reader"),
        resources,
    });
    Box::new(std::iter::from_fn(move || {
        let next = reader.as_mut()?.next_batch().transpose();
        if !matches!(next, Some(Ok(_))) {
            reader = None;
        }
        next
    }))
}

fn fetcher_of(pieces: &[Piece], exchange: &Exchange, resources: &Resources) -> Fetcher {
    let wanted = pieces.iter().filter(|piece| piece.inline.is_none()).map(Wanted::of);
    Fetcher::new(wanted, exchange.clone(), resources.clone())
}

struct Reader {
    exchange: Exchange,
    fetcher: Fetcher,
    pieces: std::vec::IntoIter<Piece>,
    piece: Option<OpenPiece>,
    /// The next bytes of the open piece.
    fetched: Bytes,
    decoder: Decoder,
    range: Option<(KeyRange, KeyEncoder)>,
    reservation: Reservation,
    resources: Resources,
}

struct OpenPiece {
    /// What has not been decoded yet.
    rest: Piece,
    /// How many copies of it have been singled out, since one proved damaged.
    copies_tried: usize,
}

impl Reader {
    fn next_batch(&mut self) -> Result<Option<Batch>> {
        loop {
            self.resources.check()?;
            if self.reservation.bytes() == 0 {
                self.reservation.resize(self.fetcher.memory_bytes())?;
            }
            let mut bytes = 0;
            while self.decoder.rows() < BATCH_ROWS * 7 / 8 && self.decoder.decoded_bytes() < BATCH_BYTES {
                let Some(mut piece) = self.piece.take().or_else(|| self.open_piece()) else { break };
                bytes += self.decode_block(&mut piece)?;
                if piece.rest.size != Extent::default() {
                    self.piece = Some(piece);
                } else if piece.copies_tried > 0 {
                    self.fetcher = fetcher_of(self.pieces.as_slice(), &self.exchange, &self.resources);
                }
            }
            if bytes == 0 {
                return Ok(None);
            }
            let batch = self.decoder.finish()?;
            self.resources.record_input(batch.rows() as u64, bytes as u64);
            let batch = self.keep_range(batch)?;
            if batch.rows() > 0 {
                return Ok(Some(batch));
            }
        }
    }

    fn open_piece(&mut self) -> Option<OpenPiece> {
        let rest = self.pieces.find(|piece| piece.size != Extent::default())?;
        self.fetched = rest.inline.clone().unwrap_or_default();
        Some(OpenPiece { rest, copies_tried: 0 })
    }

    /// Returns the block's length.
    fn decode_block(&mut self, piece: &mut OpenPiece) -> Result<usize> {
        loop {
            let block = self.next_block(piece.rest.size.bytes as usize);
            let checked = block.as_ref().map_err(Error::clone).and_then(|block| check(block, &piece.rest));
            match checked {
                Ok((frame, size)) => {
                    self.decoder.push(&frame)?;
                    let length = piece.rest.size.bytes - size.bytes;
                    piece.rest.offset += length;
                    piece.rest.size = size;
                    return Ok(length as usize);
                }
                Err(error) if error.kind == ErrorKind::Corrupt => self.turn_to_next_copy(piece, error)?,
                Err(error) => {
                    // With other stores left, the output can be made again and kept there.
                    let storage = &self.exchange.storage;
                    let is_on_lost_store = error.kind == ErrorKind::StoreUnavailable
                        && (1..storage.store_count()).contains(&storage.unreadable_store_count());
                    if let Some(segment) = self.fetcher.missing().filter(|_| is_on_lost_store) {
                        self.resources.record_unreadable_input(segment.attempt);
                    }
                    return Err(error);
                }
            }
        }
    }

    /// Fails with `error` if there is no copy left to try.
    fn turn_to_next_copy(&mut self, piece: &mut OpenPiece, error: Error) -> Result<()> {
        // A fetch for several pieces has already tried every source of the one that it misses.
        let missing = self.fetcher.missing().filter(|_| piece.copies_tried == 0);
        let next_copy = self.exchange.each_copy(&piece.rest).into_iter().nth(piece.copies_tried);
        let Some(copy) = next_copy.filter(|_| missing.is_none() && piece.rest.inline.is_none()) else {
            let segment = missing.unwrap_or(piece.rest.segment);
            self.resources.record_unreadable_input(segment.attempt);
            return Err(error.context(format_args!("cannot read the exchange at {segment}")));
        };
        tracing::warn!(segment = %piece.rest.segment, %error, "trying another copy of exchange data");
        piece.copies_tried += 1;
        self.fetched = Bytes::new();
        self.fetcher = Fetcher::new(std::iter::once(copy), self.exchange.clone(), self.resources.clone());
        Ok(())
    }

    /// The next block, which is only copied if it straddles two fetches.
    fn next_block(&mut self, most_bytes: usize) -> Result<Bytes> {
        let checked = |length: Option<usize>| {
            let length = length.filter(|length| (HEADER_BYTES..=most_bytes).contains(length));
            length.ok_or_else(|| damaged("its length is wrong"))
        };
        checked(Some(most_bytes))?;
        if self.fetched.is_empty() {
            self.fetched = self.fetcher.next()?;
        }
        if let Some(length) = frame::length(&self.fetched).filter(|&length| length <= self.fetched.len()) {
            return Ok(self.fetched.split_to(checked(Some(length))?));
        }
        let mut block = Vec::new();
        self.fill(&mut block, HEADER_BYTES)?;
        let length = checked(frame::length(&block))?;
        self.reservation.resize(self.fetcher.memory_bytes() + length)?;
        block.reserve_exact(length - HEADER_BYTES);
        self.fill(&mut block, length)?;
        Ok(block.into())
    }

    fn fill(&mut self, block: &mut Vec<u8>, length: usize) -> Result<()> {
        while block.len() < length {
            if self.fetched.is_empty() {
                self.fetched = self.fetcher.next()?;
            }
            let taken = self.fetched.len().min(length - block.len());
            block.extend_from_slice(&self.fetched[..taken]);
            self.fetched.advance(taken);
        }
        Ok(())
    }

    fn keep_range(&self, batch: Batch) -> Result<Batch> {
        let Some((KeyRange { start, end, .. }, encoder)) = &self.range else { return Ok(batch) };
        let inside = |key: &[u8]| key >= &start[..] && end.as_ref().is_none_or(|end| key < &end[..]);
        let keep: Vec<bool> =
            encoder.encode(batch.flatten()?.columns())?.iter().map(|key| inside(key.data())).collect();
        Ok(batch.filter(&keep.into()))
    }
}

/// Checks that `block` is what `piece` begins with. Also returns the size of what follows it.
fn check<'a>(block: &'a Bytes, piece: &Piece) -> Result<(Frame<'a>, Extent)> {
    let frame = Frame::open(block, Place::start_of(piece.segment).after(piece.offset as usize))?;
    let bytes = piece.size.bytes - block.len() as u32;
    match piece.size.rows.checked_sub(frame.rows as u32) {
        Some(rows) if (rows == 0) == (bytes == 0) => Ok((frame, Extent { bytes, rows })),
        _ => Err(ErrorKind::Corrupt.with("it does not have the rows that its manifest promised")),
    }
}
