//! Gives the decoder every block of a source, in order, each checked against its place in its segment.
//!
//! When a copy fails or a block is damaged, reading goes on from the same byte of another copy. If none will do, the
//! reader fails, and says whose output it was so that the scheduler can have it made again.

use bytes::{Buf, Bytes};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::{Reservation, Resources};

use super::prefetch::Prefetcher;
use crate::Exchange;
use crate::block::damaged;
use crate::block::frame::{self, Block, HEADER_BYTES};
use crate::boundary::Detail;
use crate::finder::{Failure, Finder, Piece};
use crate::source::{Source, Want};

/// This many segments are located at once, or fewer if that would be more extents than the second number.
const LOCATED_SEGMENTS: usize = 4096;
const LOCATED_EXTENTS: usize = 1 << 20;

pub(super) struct Blocks {
    finder: Finder,
    /// What has not been located yet.
    wants: Box<dyn Iterator<Item = Want> + Send>,
    prefetcher: Prefetcher,
    /// The located pieces that have not been begun. Each consists of whole blocks.
    pieces: std::vec::IntoIter<Piece>,
    /// The piece that is being read, and the offset of its next block in the segment.
    open: Option<(Piece, u32)>,
    /// The bytes from that offset on, as far as they have been taken from the prefetcher.
    fetched: Bytes,
    prefetch_bytes: usize,
    reservation: Reservation,
    resources: Resources,
}

impl Blocks {
    pub(super) fn new(source: Source, exchange: Exchange, resources: Resources) -> Self {
        Self {
            wants: Box::new(source.wants()),
            prefetcher: Prefetcher::new(source.stage, exchange.clone(), resources.clone()),
            finder: Finder::new(source, exchange),
            pieces: Vec::new().into_iter(),
            open: None,
            fetched: Bytes::new(),
            prefetch_bytes: 0,
            reservation: resources.reservation("the exchange's reader"),
            resources,
        }
    }

    pub(super) fn next(&mut self) -> Result<Option<Block>> {
        loop {
            let Some((piece, offset)) = self.take_open_piece()? else { return Ok(None) };
            let place = piece.want.segment.start_in(self.finder.source.stage).after(offset as usize);
            let bytes = self.next_bytes((piece.bytes.end - offset) as usize)?;
            match bytes.and_then(|bytes| Block::check(bytes, place)) {
                Ok(block) => {
                    let end = offset + block.len() as u32;
                    self.open = (end < piece.bytes.end).then_some((piece, end));
                    return Ok(Some(block));
                }
                Err(error) => self.turn_to_other_copies(piece.slice(offset..piece.bytes.end), error)?,
            }
        }
    }

    fn take_open_piece(&mut self) -> Result<Option<(Piece, u32)>> {
        while self.open.is_none() {
            if let Some(piece) = self.pieces.next() {
                let start = piece.bytes.start;
                return Ok(Some((piece, start)));
            }
            if !self.locate_more()? {
                break;
            }
        }
        Ok(self.open.take())
    }

    /// Returns false if nothing is left.
    fn locate_more(&mut self) -> Result<bool> {
        let partitions = self.finder.source.partitions.len().max(1);
        let wants: Vec<_> =
            self.wants.by_ref().take((LOCATED_EXTENTS / partitions).clamp(1, LOCATED_SEGMENTS)).collect();
        if wants.is_empty() {
            return Ok(false);
        }
        let eager_bytes = self.prefetcher.eager_bytes(self.finder.source.has_many_producers());
        let locating = self.finder.locate(wants, Detail::Ends, eager_bytes);
        let mut pieces = Vec::new();
        for outcome in self.resources.wait(async { Ok(locating.await) })? {
            let located = outcome.map_err(|failure| self.report(failure))?;
            pieces.extend(located.into_iter().flat_map(|located| located.pieces));
        }
        self.begin(pieces)?;
        Ok(true)
    }

    fn begin(&mut self, pieces: Vec<Piece>) -> Result<()> {
        self.fetched = Bytes::new();
        let free_bytes = self.reservation.available();
        self.prefetch_bytes = self.prefetcher.load(pieces.clone(), free_bytes) + size_of_val(&pieces[..]);
        self.pieces = pieces.into_iter();
        self.reservation.resize(self.prefetch_bytes)
    }

    /// The copy that failed is likely to fail again, so the later pieces in it are looked for elsewhere too.
    fn turn_to_other_copies(&mut self, rest: Piece, error: Error) -> Result<()> {
        let origin = rest.origin;
        self.finder.reject(&rest, error);
        let unread: Vec<_> = [rest].into_iter().chain(self.pieces.by_ref()).collect();
        let doubtful: Vec<_> = unread.iter().filter(|piece| piece.origin == origin).cloned().collect();
        let relocating = self.finder.relocate(&doubtful);
        let mut outcomes = self.resources.wait(async { Ok(relocating.await) })?.into_iter();
        let mut pieces = Vec::new();
        for piece in unread {
            if piece.origin == origin {
                let outcome = outcomes.next().expect("each doubtful piece has an outcome");
                pieces.extend(outcome.map_err(|failure| self.report(failure))?);
            } else {
                pieces.push(piece);
            }
        }
        self.begin(pieces)
    }

    fn report(&self, Failure { want, error }: Failure) -> Error {
        let segment = want.segment.within(self.finder.source.stage);
        if self.finder.is_loss(&error) {
            self.resources.record_unreadable_input(segment.attempt);
        }
        match error.kind {
            ErrorKind::Corrupt => error.context(format_args!("cannot read the exchange at {segment}")),
            _ => error,
        }
    }

    /// The next block of the open piece, which is only copied if it straddles two fetches.
    /// The inner error is the copy's fault, and the outer one ends the attempt.
    fn next_bytes(&mut self, most_bytes: usize) -> Result<Result<Bytes>> {
        let mut block = Vec::new();
        let mut length = None;
        loop {
            let wanted = length.unwrap_or(HEADER_BYTES);
            if !(HEADER_BYTES..=most_bytes).contains(&wanted) {
                return Ok(Err(damaged("its length is wrong")));
            }
            if length == Some(block.len()) {
                return Ok(Ok(block.into()));
            }
            if self.fetched.is_empty() {
                match self.prefetcher.next()? {
                    Ok(bytes) => self.fetched = bytes,
                    failure => return Ok(failure),
                }
            }
            if block.is_empty() && wanted <= self.fetched.len() {
                if length.is_some() {
                    return Ok(Ok(self.fetched.split_to(wanted)));
                }
                length = frame::length(&self.fetched);
                continue;
            }
            self.reservation.resize(self.prefetch_bytes + wanted)?;
            block.reserve_exact(wanted - block.len());
            let taken = self.fetched.len().min(wanted - block.len());
            block.extend_from_slice(&self.fetched[..taken]);
            self.fetched.advance(taken);
            length = frame::length(&block);
        }
    }
}
