//! Takes an attempt's finished blocks, cuts them into segments, and sends each on its way while the next one fills.

use std::cmp::Reverse;
use std::ops::Range;

use bytes::Bytes;
use crossdock_protocol::messages::Placement;
use crossdock_protocol::{AttemptId, ErrorKind, Fingerprint, Location, Manifest, Result};
use crossdock_resources::{AbortOnDropHandle, Resources};
use crossdock_storage::Priority;
use itertools::Itertools;
use xxhash_rust::xxh3::{Xxh3, xxh3_64};

use super::placement::{Destination, Placer};
use super::routing::Label;
use super::segment::{ClosedSegment, OpenSegment};
use crate::Exchange;
use crate::copies::Progress;

/// A segment aims for extents of this size. A larger one means fewer pieces for consumers, but
/// more left to send after the last row, when there is no computing to overlap it with.
const EXTENT_BYTES: usize = 64 << 10;
const MIN_SEGMENT_BYTES: usize = 8 << 20;
const MAX_SEGMENT_BYTES: usize = 128 << 20;

/// A partition is hot if it has this many times the average number of rows, and more than a few.
const HOT_FACTOR: u64 = 2;
const MIN_HOT_ROWS: u64 = 64;
const MAX_HOT_PARTITIONS: usize = 16;

pub(super) struct Output {
    attempt: AttemptId,
    destination: Destination,
    resources: Resources,
    segment: OpenSegment,
    /// The placer is here whenever no transfer has it.
    placer: Option<Placer>,
    transfer: Option<Transfer>,
    segments: u32,
    bytes: u64,
    largest_segment_bytes: usize,
    partition_rows: Vec<u64>,
    contents: Box<Xxh3>,
    _connecting: Option<AbortOnDropHandle<()>>,
}

/// A segment on its way.
struct Transfer {
    task: AbortOnDropHandle<Result<Placer>>,
    memory_bytes: usize,
}

impl Output {
    pub(super) fn new(
        attempt: AttemptId,
        partitions: usize,
        destination: Destination,
        exchange: Exchange,
        resources: Resources,
    ) -> Result<Self> {
        let layout = destination.layout;
        if layout.partitions as usize != partitions || !(1..=layout.partitions).contains(&layout.shards) {
            return Err(ErrorKind::Internal.with(format!("{partitions} partitions do not fit {layout:?}")));
        }
        Ok(Self {
            _connecting: connect_to_homes(&destination, &exchange, &resources),
            placer: Some(Placer::new(attempt, destination.clone(), exchange)),
            attempt,
            destination,
            resources,
            segment: OpenSegment::default(),
            transfer: None,
            segments: 0,
            bytes: 0,
            largest_segment_bytes: 0,
            partition_rows: vec![0; partitions],
            contents: Box::default(),
        })
    }

    /// `chunk` holds one block at each of the `spans`, which has the label at the same position.
    pub(super) fn add(&mut self, chunk: Vec<u8>, spans: Vec<Range<usize>>, labels: &[Label]) {
        for label in labels {
            self.partition_rows[label.partition as usize] += label.rows as u64;
        }
        self.segment.add(chunk, spans, labels);
    }

    /// The memory of the open segment alone.
    pub(super) fn open_bytes(&self) -> usize {
        self.segment.memory_bytes()
    }

    pub(super) fn memory_bytes(&self) -> usize {
        let sending_bytes = self.transfer.as_ref().map_or(0, |transfer| transfer.memory_bytes);
        self.open_bytes() + sending_bytes + size_of_val(&self.partition_rows[..])
    }

    /// When a holder fails, each earlier segment is read back in turn, so the largest of those counts too.
    pub(super) fn unsent_bytes(&self) -> Option<usize> {
        let will_send = self.segments > 0 || self.open_bytes() > self.destination.inline_bytes as usize;
        will_send.then(|| self.memory_bytes().max(self.largest_segment_bytes))
    }

    pub(super) fn send_if_full(&mut self) -> Result<()> {
        if self.transfer.as_ref().is_some_and(|transfer| transfer.task.is_finished()) {
            self.wait_for_transfer()?;
        }
        let wanted_bytes =
            (self.partition_rows.len() * EXTENT_BYTES).clamp(MIN_SEGMENT_BYTES, MAX_SEGMENT_BYTES);
        if self.open_bytes() >= wanted_bytes.min(self.resources.memory_bytes() / 10) {
            self.send()?;
        }
        Ok(())
    }

    /// Closes the open segment, unless it is empty, and starts its transfer.
    pub(super) fn send(&mut self) -> Result<()> {
        let memory_bytes = self.open_bytes();
        let Some(segment) = self.close_segment() else { return Ok(()) };
        self.start_transfer(segment, memory_bytes, Progress::Running)
    }

    pub(super) fn wait_for_transfer(&mut self) -> Result<()> {
        if let Some(transfer) = self.transfer.take() {
            self.placer = Some(self.resources.join(transfer.task)?);
        }
        Ok(())
    }

    /// Returns once every segment would outlast this machine. The caller fills in what only it knows of the rows.
    pub(super) fn finish(mut self) -> Result<Manifest> {
        let location = self.place_the_rest()?;
        let partition_rows = xxh3_64(bytemuck::cast_slice(&self.partition_rows));
        Ok(Manifest {
            rows: self.partition_rows.iter().sum(),
            bytes: self.bytes,
            fingerprint: Fingerprint { bytes: self.contents.digest(), partition_rows },
            location,
            hot: self.hot_partitions(),
            partition_rows: if self.destination.reports_sizes { self.partition_rows } else { Vec::new() },
            ..Manifest::default()
        })
    }

    fn place_the_rest(&mut self) -> Result<Location> {
        if let Some(segment) = self.close_segment() {
            if self.segments == 1
                && let Some(bytes) = self.inline(&segment)
            {
                return Ok(Location { segments: 1, inline: Some(bytes), ..Location::default() });
            }
            self.start_transfer(segment, 0, Progress::Finished)?;
        }
        if self.segments == 0 {
            return Ok(Location::default());
        }
        Ok(self.take_placer()?.location())
    }

    /// The segment with its index, if they may ride in the manifest.
    fn inline(&self, segment: &ClosedSegment) -> Option<Bytes> {
        let most_bytes = self.destination.inline_bytes as usize;
        if segment.bytes() > most_bytes {
            return None;
        }
        let run = segment.run_of(std::slice::from_ref(&(0..self.destination.layout.partitions)));
        (run.body_bytes() <= most_bytes).then(|| run.standalone().concat().into())
    }

    fn close_segment(&mut self) -> Option<ClosedSegment> {
        if self.segment.rows() == 0 {
            return None;
        }
        let segment = self.segment.close(self.attempt.segment(self.segments), &mut self.contents);
        self.segments += 1;
        self.bytes += segment.bytes() as u64;
        self.largest_segment_bytes = self.largest_segment_bytes.max(segment.bytes());
        Some(segment)
    }

    fn start_transfer(
        &mut self,
        segment: ClosedSegment,
        memory_bytes: usize,
        progress: Progress,
    ) -> Result<()> {
        let mut placer = self.take_placer()?;
        if self.segments == 1 {
            placer.choose_holders(&segment, &self.hot_partitions(), progress);
        }
        self.resources.record_spooled(segment.bytes() as u64);
        self.transfer =
            Some(Transfer { task: self.resources.spawn(placer.place(segment, progress)), memory_bytes });
        Ok(())
    }

    fn take_placer(&mut self) -> Result<Placer> {
        self.wait_for_transfer()?;
        self.placer.take().ok_or_else(|| ErrorKind::Internal.with("an earlier segment could not be placed"))
    }

    fn hot_partitions(&self) -> Vec<(u32, u64)> {
        let average = self.partition_rows.iter().sum::<u64>() / self.partition_rows.len() as u64;
        let least_rows = (HOT_FACTOR * average).max(MIN_HOT_ROWS);
        let hot = (0..).zip(self.partition_rows.iter().copied()).filter(|&(_, rows)| rows > least_rows);
        hot.k_smallest_by_key(MAX_HOT_PARTITIONS, |&(_, rows)| Reverse(rows)).sorted().collect()
    }
}

/// A large query will push to every home, and the connections can be made while it reads its input.
fn connect_to_homes(
    destination: &Destination,
    exchange: &Exchange,
    resources: &Resources,
) -> Option<AbortOnDropHandle<()>> {
    let homes = destination.homes.clone();
    let will_push = destination.placement == Placement::Workers && !homes.is_empty();
    let peers = exchange.peers.clone().filter(|_| will_push && exchange.priority == Priority::Bulk)?;
    Some(resources.spawn(async move { peers.connect_to(&homes).await }))
}
