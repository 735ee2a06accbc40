//! Turns pieces back into batches, and proves that they are the rows the manifest promised.

mod fetch;

use arrow::array::{BooleanArray, RecordBatch};
use arrow::compute::filter_record_batch;
use arrow::datatypes::DataType;
use bytes::{Buf, Bytes};
use crossdock_keys::KeyEncoder;
use crossdock_plan::{BATCH_ROWS, Batches, KeyRange, schema_of};
use crossdock_protocol::{Error, ErrorKind, Extent, Piece, Result, SegmentId};
use crossdock_resources::{Reservation, Resources};
use crossdock_storage::Storage;
use fetch::Fetcher;

use crate::block::frame::{self, Frame, HEADER_BYTES, Place};
use crate::block::{Decoder, damaged};

/// A batch ends at the first block that takes it past this, or close to `BATCH_ROWS`.
const BATCH_BYTES: usize = 1 << 20;

/// The rows of `pieces`, in order, less those outside `range`. Nothing is fetched before the first
/// pull. Small blocks are joined into full batches, which share no memory with each other.
pub fn read(
    pieces: Vec<Piece>,
    range: Option<KeyRange>,
    types: &[DataType],
    storage: Storage,
    resources: Resources,
) -> Batches {
    let range = range.map(|range| KeyEncoder::sorting(&range.keys, types).map(|encoder| (range, encoder)));
    let range = match range.transpose() {
        Ok(range) => range,
        Err(error) => return Box::new(std::iter::once(Err(error))),
    };
    let mut reader = Some(Reader {
        fetcher: Fetcher::new(&pieces, storage, resources.clone()),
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

struct Reader {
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
    segment: SegmentId,
    /// Of the next block.
    place: Place,
    remaining: Extent,
}

impl OpenPiece {
    fn explain(&self, error: Error) -> Error {
        match error.kind {
            ErrorKind::Corrupt => error.context(format_args!("cannot read the exchange at {}", self.segment)),
            _ => error,
        }
    }
}

impl Reader {
    fn next_batch(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            self.resources.check()?;
            if self.reservation.bytes() == 0 {
                self.reservation.resize(self.fetcher.memory_bytes())?;
            }
            let mut bytes = 0;
            while self.decoder.rows() < BATCH_ROWS * 7 / 8 && self.decoder.decoded_bytes() < BATCH_BYTES {
                let Some(mut piece) = self.piece.take().or_else(|| self.open_piece()) else { break };
                bytes += self.decode_block(&mut piece).map_err(|error| piece.explain(error))?;
                self.piece = Some(piece).filter(|piece| piece.remaining != Extent::default());
            }
            if bytes == 0 {
                return Ok(None);
            }
            let batch = self.decoder.finish()?;
            self.resources.record_input(batch.num_rows() as u64, bytes as u64);
            let batch = self.keep_range(batch)?;
            if batch.num_rows() > 0 {
                return Ok(Some(batch));
            }
        }
    }

    fn open_piece(&mut self) -> Option<OpenPiece> {
        let Piece { segment, offset, size, inline, .. } =
            self.pieces.find(|piece| piece.size != Extent::default())?;
        let place = Place::start_of(segment).after(offset as usize);
        self.fetched = inline.unwrap_or_default();
        Some(OpenPiece { segment, place, remaining: size })
    }

    /// Returns the block's length.
    fn decode_block(&mut self, piece: &mut OpenPiece) -> Result<usize> {
        let block = self.next_block(piece.remaining.bytes as usize)?;
        let frame = Frame::open(&block, piece.place)?;
        let bytes = piece.remaining.bytes - block.len() as u32;
        piece.remaining = match piece.remaining.rows.checked_sub(frame.rows as u32) {
            Some(rows) if (rows == 0) == (bytes == 0) => Extent { bytes, rows },
            _ => return Err(ErrorKind::Corrupt.with("it does not have the rows that its manifest promised")),
        };
        piece.place = piece.place.after(block.len());
        self.decoder.push(&frame)?;
        Ok(block.len())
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

    fn keep_range(&self, batch: RecordBatch) -> Result<RecordBatch> {
        let Some((KeyRange { start, end, .. }, encoder)) = &self.range else { return Ok(batch) };
        let inside = |key: &[u8]| key >= &start[..] && end.as_ref().is_none_or(|end| key < &end[..]);
        let keep: Vec<bool> = encoder.encode(batch.columns())?.iter().map(|key| inside(key.data())).collect();
        Ok(filter_record_batch(&batch, &BooleanArray::from(keep))?)
    }
}
