//! Makes one more copy of some shards of some winners, on this worker or in the store.
//!
//! The copy is merged by partition, whatever it was made from. Every block is checked on the way, because the
//! scheduler may give up an output's inputs once it is copied.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_protocol::{CopyOrder, CopyTarget, ErrorKind, Holder, Holding, Result, WinnerSet};
use crossdock_storage::{Priority, Upload};
use tokio::runtime::Handle;
use tokio_util::sync::CancellationToken;

use crate::block::frame;
use crate::boundary::Detail;
use crate::copies::{Copies, Role};
use crate::finder::{Failure, Finder, Located, Piece};
use crate::run::{Extent, NewRun, Part};
use crate::source::{Log, Source, Want};
use crate::{Exchange, spool};

/// Bounds the boundaries that are asked for at once.
const LISTED_PARTITIONS: usize = 64 << 10;

/// About what it takes to keep track of an extent while it is fetched.
const EXTENT_OVERHEAD_BYTES: usize = 256;

impl Exchange {
    /// Carries out the coordinator's order, and returns the winners that could not be had whole.
    /// The error is `Cancelled` if the stage is discarded meanwhile.
    pub async fn copy(&self, order: CopyOrder, log: Log) -> Result<WinnerSet> {
        let CopyOrder { id, input, shards, winners, target } = order;
        let source = Source::of_shards(&log, input, shards.clone(), &winners)?;
        let priority = if target == CopyTarget::Keep { Priority::Bulk } else { Priority::Background };
        let mut copier = Copier::new(source, self.with_priority(priority));
        let discarded = copier.copies.discarded(copier.finder.source.stage);
        on_blocking_thread(discarded.child_token(), async move || {
            match target {
                CopyTarget::Keep => copier.gather().await?,
                CopyTarget::Store => {
                    copier.save(id).await?;
                    copier.note_saved(Holding { holder: Holder::Object(id), shards, winners }, &log);
                }
            }
            Ok(copier.failed)
        })
        .await
    }

    /// One run in memory with all of `wants`, for a producer that must send some of its output once more.
    pub(crate) async fn collect(&self, source: Source, wants: Vec<Want>) -> Result<NewRun> {
        let mut copier = Copier::new(source, self.clone());
        on_blocking_thread(CancellationToken::new(), async move || {
            let parts = copier.locate(wants).await?;
            let run = copier.merge(&parts).await?;
            if !copier.failed.is_empty() {
                return Err(
                    ErrorKind::Corrupt.with("every copy of a segment was lost before its attempt ended")
                );
            }
            Ok(run)
        })
        .await
    }
}

/// Runs `work` where it may block on the disk. It ends when `stop` is cancelled, or when this future is dropped.
async fn on_blocking_thread<T: Send + 'static>(
    stop: CancellationToken,
    work: impl AsyncFnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    let _stop_on_drop = stop.clone().drop_guard();
    let run = move || Handle::current().block_on(stop.run_until_cancelled(work()));
    let outcome = tokio::task::spawn_blocking(run).await;
    let outcome = outcome.map_err(|error| ErrorKind::Internal.with(error.to_string()))?;
    outcome.unwrap_or_else(|| Err(ErrorKind::Cancelled.with("the output is no longer needed")))
}

struct Copier {
    finder: Finder,
    copies: Arc<Copies>,
    /// The winners of which something was missing or damaged in every copy.
    failed: WinnerSet,
    /// How often an extent could not be had from the copy where it had been located.
    rejections: usize,
}

impl Copier {
    fn new(source: Source, exchange: Exchange) -> Self {
        let copies = exchange.copies.clone().expect("only a worker copies");
        // A restorer would wait for a buffer, perhaps for the very one that this copy holds.
        let exchange = Exchange { uses_restorers: false, ..exchange };
        Self { finder: Finder::new(source, exchange), copies, failed: WinnerSet::default(), rejections: 0 }
    }

    /// What this worker already has is only checked, and is kept anew if it proves damaged.
    async fn gather(&mut self) -> Result<()> {
        let copies = self.copies.clone();
        for wants in self.wants_in_groups() {
            let parts = self.locate(wants).await?;
            let (own, foreign): (Vec<_>, Vec<_>) =
                parts.into_iter().partition(|part| self.finder.is_own(part.origin));
            for (parts, is_foreign) in [(foreign, true), (own, false)] {
                for mut batch in batches(parts, copies.batch_bytes(), weight_of_part) {
                    let _buffer = copies.borrow_buffer(batch.iter().map(weight_of_part).sum()).await;
                    let pieces = batch.iter_mut().flat_map(|part| &mut part.pieces).collect();
                    self.finder.exchange.take_in_hand(self.finder.source.stage, pieces).await;
                    let rejections = self.rejections;
                    let run = self.merge(&batch).await?;
                    if !run.heads.is_empty() && (is_foreign || self.rejections > rejections) {
                        copies.keep(self.finder.source.stage, &run, Role::Gathered, false).await?;
                    }
                }
            }
        }
        Ok(())
    }

    /// The object is written even if it is empty, since readers will look for it.
    async fn save(&mut self, id: u64) -> Result<()> {
        let copies = self.copies.clone();
        let exchange = self.finder.exchange.clone();
        let stage = self.finder.source.stage;
        let mut parts = Vec::new();
        for wants in self.wants_in_groups() {
            parts.extend(self.locate(wants).await?);
        }
        parts.retain(|part| !self.failed.contains(part.want.winner));
        let _turn = copies.turn_to_save(parts.iter().map(weight_of_part).sum()).await;

        let (run, extents) = NewRun::lay_out(parts.iter().map(as_part));
        let front = Bytes::from(run.standalone().concat());
        drop(run);
        let path = spool::copy_path(stage, id);
        let write = async |mut upload: Upload| {
            upload.write(front.clone()).await?;
            self.write_extents(&parts, &extents, &mut upload).await?;
            upload.finish().await.map(drop)
        };
        exchange.storage.upload_with_failover(&path, write).await?;
        exchange.remember_object(stage, &path, front).await
    }

    async fn write_extents(
        &mut self,
        parts: &[Located],
        extents: &[Extent],
        upload: &mut Upload,
    ) -> Result<()> {
        let copies = self.copies.clone();
        for batch in batches(extents.iter().cloned(), copies.batch_bytes(), weight_of_extent) {
            let buffer = copies.borrow_buffer(batch.iter().map(weight_of_extent).sum()).await;
            let pieces = batch.iter().map(|extent| piece_of(&parts[extent.part as usize], extent)).collect();
            let mut data = Vec::with_capacity(batch.iter().map(|extent| extent.bytes.len()).sum());
            for (bytes, extent) in self.fetch_checked(pieces).await?.into_iter().zip(&batch) {
                match bytes {
                    Some(bytes) => data.extend_from_slice(&bytes),
                    // The index has already been sent. The winner is reported as failed, and zeros are no block.
                    None => data.resize(data.len() + extent.bytes.len(), 0),
                }
            }
            // A slow store must not hold up gathering.
            drop(buffer);
            upload.write(data.into()).await?;
        }
        Ok(())
    }

    /// Running readers must learn of the object before the copies that they expect can be evicted.
    fn note_saved(&self, mut holding: Holding, log: &Log) {
        let source = &self.finder.source;
        *holding.winners -= &*self.failed;
        self.copies.add_saved_object(source.stage, holding.clone());
        self.copies.mark_saved(source.stage, log, &holding.winners, source.partitions.clone());
    }

    fn wants_in_groups(&self) -> impl Iterator<Item = Vec<Want>> + use<> {
        // A want takes about as much memory as 16 boundaries.
        batches(self.finder.source.wants(), LISTED_PARTITIONS, |want| want.partitions.len() + 16)
    }

    async fn locate(&mut self, wants: Vec<Want>) -> Result<Vec<Located>> {
        let mut parts = Vec::new();
        for outcome in self.finder.locate(wants, Detail::Every, 0).await {
            match outcome {
                Ok(located) => parts.extend(located),
                Err(failure) => self.give_up(failure)?,
            }
        }
        Ok(parts)
    }

    /// A winner is not lost just because every store is away, so that fails the whole order instead.
    fn give_up(&mut self, Failure { want, error }: Failure) -> Result<()> {
        if !self.finder.is_loss(&error) {
            return Err(error);
        }
        self.failed.insert(want.winner);
        Ok(())
    }

    /// One run with those of `parts` whose winners have not failed.
    async fn merge(&mut self, parts: &[Located]) -> Result<NewRun> {
        loop {
            let sound: Vec<_> = parts.iter().filter(|part| !self.failed.contains(part.want.winner)).collect();
            let (mut run, extents) = NewRun::lay_out(sound.iter().copied().map(as_part));
            let pieces = extents.iter().map(|extent| piece_of(sound[extent.part as usize], extent)).collect();
            if let Some(data) = self.fetch_checked(pieces).await?.into_iter().collect::<Option<Vec<_>>>() {
                run.body.extend(data);
                return Ok(run);
            }
        }
    }

    /// The checked blocks of each piece, which is one extent. They are `None` if its winner has failed.
    async fn fetch_checked(&mut self, mut pieces: Vec<Piece>) -> Result<Vec<Option<Bytes>>> {
        let stage = self.finder.source.stage;
        let mut found = vec![None; pieces.len()];
        let mut numbers: Vec<_> = (0..pieces.len()).collect();
        while !pieces.is_empty() {
            let fetched = self.finder.exchange.fetch(stage, &pieces).await;
            let mut unsound = Vec::new();
            for ((number, piece), bytes) in numbers.drain(..).zip(pieces.drain(..)).zip(fetched) {
                let place = piece.want.segment.start_in(stage).after(piece.bytes.start as usize);
                match bytes.and_then(|bytes| frame::check_all(&bytes, place).map(|()| bytes)) {
                    Ok(bytes) => found[number] = Some(bytes),
                    Err(error) => {
                        self.finder.reject(&piece, error);
                        unsound.push((number, piece));
                    }
                }
            }
            self.rejections += unsound.len();
            let (unsound_numbers, unsound): (Vec<_>, Vec<_>) = unsound.into_iter().unzip();
            for (number, outcome) in unsound_numbers.into_iter().zip(self.finder.relocate(&unsound).await) {
                match outcome {
                    Ok(elsewhere) => {
                        assert_eq!(elsewhere.len(), 1, "no copy splits an extent");
                        numbers.push(number);
                        pieces.extend(elsewhere);
                    }
                    Err(failure) => self.give_up(failure)?,
                }
            }
        }
        Ok(found)
    }
}

fn as_part(located: &Located) -> Part<'_> {
    let Want { segment, partitions, .. } = located.want.clone();
    Part { segment, partitions, boundaries: &located.boundaries }
}

fn piece_of(part: &Located, extent: &Extent) -> Piece {
    let position = part.pieces.partition_point(|piece| piece.bytes.end <= extent.bytes.start);
    let mut piece = part.pieces[position].slice(extent.bytes.clone());
    piece.want.partitions = extent.partition..extent.partition + 1;
    piece
}

fn weight_of_part(part: &Located) -> usize {
    let bytes: usize = part.pieces.iter().map(|piece| &piece.bytes).map(Range::len).sum();
    bytes + part.boundaries.len() * EXTENT_OVERHEAD_BYTES
}

fn weight_of_extent(extent: &Extent) -> usize {
    extent.bytes.len() + EXTENT_OVERHEAD_BYTES
}

/// Cuts `items` into batches that weigh at most `limit`, or else have a single item.
fn batches<T>(
    items: impl IntoIterator<Item = T>,
    limit: usize,
    weight: fn(&T) -> usize,
) -> impl Iterator<Item = Vec<T>> {
    let mut items = items.into_iter().peekable();
    std::iter::from_fn(move || {
        let mut batch = vec![items.next()?];
        let mut total = weight(&batch[0]);
        while let Some(item) = items.next_if(|item| total + weight(item) <= limit) {
            total += weight(&item);
            batch.push(item);
        }
        Some(batch)
    })
}
