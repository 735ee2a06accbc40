//! Keeps requests under way for the row groups that a scan will decode next.
//!
//! A row group may need three round trips, each of which depends on the one before:
//!
//! ```text
//! split ──footer──▶ selected ──indexes──▶ narrowed ──column chunks──▶ opened
//! ```
//!
//! Many row groups are at each step at once. [`Prefetcher::advance`] moves on those whose bytes have come,
//! in order, as far as the scan's memory allows. It waits only for the rest of a footer that is longer than
//! its file's tail.
//!
//! A footer may take far more memory than the columns that are read. So it is reserved first, decoded on the
//! scan's own thread, and shared by the neighbouring splits of its file.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_plan::FileSplit;
use crossdock_protocol::{ErrorKind, FileId, Result};
use crossdock_resources::AbortOnDropHandle;

use super::Job;
use super::group::{Group, Selected, naming_file};
use super::indexes::{Narrowed, Probing};
use crate::Footer;
use crate::fetch::{Origin, tail_of};
use crate::footer::EncodedFooter;
use crate::memory::Held;

/// How many files or row groups may be at one step. It takes this many to hide the latency of tiny files.
const MAX_AT_A_STEP: usize = 64;
/// Footers are large if their files are, and a few large files are enough to keep the wire busy.
const MAX_SPLIT_BYTES_AHEAD: u64 = 512 << 20;
/// A column's decoder takes a little memory that it does not reserve.
const MAX_COLUMNS_AHEAD: usize = 1024;
/// More would not make the wire any busier.
const MAX_HELD_BYTES: usize = 96 << 20;

pub(super) struct Prefetcher {
    splits: std::vec::IntoIter<FileSplit>,
    /// Each with the request for its file's tail, unless the footer is cached or is that of the split before.
    footers: VecDeque<(FileSplit, Option<PendingTail>)>,
    /// That of the split that was selected last, if the next is of the same file.
    shared_footer: Option<HeldFooter>,
    /// What the latest footer took. The next is expected to be like it.
    footer_bytes: usize,
    /// The size of the splits in `footers`.
    split_bytes: u64,
    selected: VecDeque<Selected>,
    probing: VecDeque<Probing>,
    narrowed: VecDeque<Narrowed>,
    opened: VecDeque<Group>,
    /// Whether any row of the latest row group passed. The next ones are expected to be like it.
    latest_had_rows: Option<bool>,
}

type PendingTail = AbortOnDropHandle<Result<Bytes>>;

/// A footer and its memory, which is given back when the last row group that uses it has been read.
type HeldFooter = (Arc<Footer>, Arc<Held>);

impl Prefetcher {
    pub fn new(splits: Vec<FileSplit>) -> Self {
        Self {
            splits: splits.into_iter(),
            footers: VecDeque::new(),
            shared_footer: None,
            footer_bytes: 0,
            split_bytes: 0,
            selected: VecDeque::new(),
            probing: VecDeque::new(),
            narrowed: VecDeque::new(),
            opened: VecDeque::new(),
            latest_had_rows: None,
        }
    }

    /// Waits for the next row group that may hold a row that passes.
    pub fn next_group(&mut self, job: &Job) -> Result<Option<Group>> {
        loop {
            self.advance(job)?;
            if let Some(group) = self.opened.pop_front() {
                return Ok(Some(group));
            }
            // The scan cannot go on without the earliest row group, so that moves on at any cost.
            if !self.narrowed.is_empty() {
                self.open(job)?;
            } else if !self.probing.is_empty() {
                self.narrow(job)?;
            } else if !self.selected.is_empty() {
                self.probe(job)?;
            } else if !self.footers.is_empty() {
                self.select(job)?;
            } else {
                return Ok(None);
            }
        }
    }

    pub fn note_finished(&mut self, group: &Group) {
        self.latest_had_rows = Some(group.has_given_rows());
    }

    /// Later steps go first, so that what is needed soonest is requested first.
    pub fn advance(&mut self, job: &Job) -> Result<()> {
        loop {
            job.resources.check()?;
            self.request_footers(job)?;
            if self.may_open(job) {
                self.open(job)?;
            } else if self.narrowed.len() < MAX_AT_A_STEP
                && self.probing.front().is_some_and(Probing::is_ready)
            {
                self.narrow(job)?;
            } else if self.may_probe(job) {
                self.probe(job)?;
            } else if self.may_select(job) {
                self.select(job)?;
            } else {
                return Ok(());
            }
        }
    }

    fn may_open(&self, job: &Job) -> bool {
        let Some(next) = self.narrowed.front() else { return false };
        let most_groups = (MAX_COLUMNS_AHEAD / job.columns.len().max(1)).clamp(1, MAX_AT_A_STEP);
        self.opened.len() < most_groups && next.held_bytes <= room_bytes(job)
    }

    fn may_probe(&self, job: &Job) -> bool {
        let has_place = !self.selected.is_empty() && self.probing.len() < MAX_AT_A_STEP;
        // Indexes leave half of the room to the row groups that are further along.
        has_place && (job.tests.is_empty() || room_bytes(job) >= limit_bytes(job) / 2 || self.is_starved())
    }

    fn is_starved(&self) -> bool {
        self.probing.is_empty() && self.narrowed.is_empty()
    }

    fn may_select(&self, job: &Job) -> bool {
        let is_here = |tail: &Option<PendingTail>| tail.as_ref().is_none_or(PendingTail::is_finished);
        self.selected.is_empty()
            && self.footers.front().is_some_and(|(_, tail)| is_here(tail))
            && (self.shared_footer.is_some() || 2 * self.footer_bytes <= room_bytes(job))
    }

    fn request_footers(&mut self, job: &Job) -> Result<()> {
        while self.footers.len() < MAX_AT_A_STEP && self.split_bytes < MAX_SPLIT_BYTES_AHEAD {
            let Some(split) = self.splits.next() else { break };
            let is_same_file = self.footers.back().is_some_and(|(earlier, _)| earlier.file == split.file);
            let tail = if is_same_file { None } else { request_tail(&split.file, job)? };
            self.split_bytes += bytes_ahead(&split);
            self.footers.push_back((split, tail));
        }
        Ok(())
    }

    fn select(&mut self, job: &Job) -> Result<()> {
        let Some((mut split, tail)) = self.footers.pop_front() else { return Ok(()) };
        self.split_bytes -= bytes_ahead(&split);
        let (footer, held) = match self.shared_footer.take() {
            Some(shared) => shared,
            None => load_footer(&split.file, tail, job)?,
        };
        footer.check_rows(&split)?;
        footer.identify_columns(&mut split, &job.columns)?;
        footer.refuse_unsampled(&job.columns, job.whole_star.as_deref())?;
        self.footer_bytes = footer.memory_bytes();
        self.selected = job.select(&footer, &held, &split);
        let is_needed_again = self.footers.front().is_some_and(|(next, _)| next.file == split.file);
        self.shared_footer = is_needed_again.then_some((footer, held));
        Ok(())
    }

    fn probe(&mut self, job: &Job) -> Result<()> {
        let Some(selected) = self.selected.pop_front() else { return Ok(()) };
        self.probing.extend(Probing::start(selected, job)?);
        Ok(())
    }

    fn narrow(&mut self, job: &Job) -> Result<()> {
        let Some(probing) = self.probing.pop_front() else { return Ok(()) };
        let file = probing.file().clone();
        self.narrowed.extend(probing.finish(job).map_err(|error| naming_file(error, &file))?);
        Ok(())
    }

    fn open(&mut self, job: &Job) -> Result<()> {
        let Some(narrowed) = self.narrowed.pop_front() else { return Ok(()) };
        let file = narrowed.selected.footer.file.clone();
        let group = Group::open(narrowed, self.latest_had_rows, job);
        self.opened.push_back(group.map_err(|error| naming_file(error, &file))?);
        Ok(())
    }
}

/// What the whole scan may hold while it fetches ahead.
fn limit_bytes(job: &Job) -> usize {
    (job.resources.memory_bytes() / 3).min(MAX_HELD_BYTES)
}

/// Half of what is spare is left for the scan's decoders, and for the other operators.
fn room_bytes(job: &Job) -> usize {
    limit_bytes(job).saturating_sub(job.memory.held_bytes()).min(job.memory.spare_bytes() / 2)
}

/// Even the largest splits go four at a time.
fn bytes_ahead(split: &FileSplit) -> u64 {
    (split.range.end - split.range.start).min(MAX_SPLIT_BYTES_AHEAD / 4)
}

/// `None` if the footer is cached.
fn request_tail(file: &FileId, job: &Job) -> Result<Option<PendingTail>> {
    let reader = job.blocks.reader();
    // Whatever is cached of a file is reached through its footer, so this one check guards it all.
    reader.storage.resolve(&file.url)?;
    if reader.cache.footers.get(file).is_some() {
        return Ok(None);
    }
    let blocks = job.blocks.clone();
    let file = file.clone();
    let read = async move { blocks.read(&Origin::Unopened(file.clone()), tail_of(&file)).await };
    Ok(Some(job.resources.spawn(read)))
}

fn load_footer(file: &FileId, tail: Option<PendingTail>, job: &Job) -> Result<HeldFooter> {
    let cache = &job.blocks.reader().cache.footers;
    let footer = match cache.get(file) {
        Some(footer) => footer,
        None => {
            let from_any_copy =
                |error| job.resources.wait(job.blocks.reader().footer_of_any_copy(file, error));
            let footer = read_footer(file, tail, job).or_else(from_any_copy).map_err(|error| {
                if error.kind != ErrorKind::OutOfMemory {
                    job.blocks.forget(file, std::iter::empty());
                }
                error.context(format_args!("cannot read {file}"))
            })?;
            cache.insert(file.clone(), footer.clone());
            footer
        }
    };
    let held = job.memory.hold(footer.memory_bytes())?;
    Ok((footer, Arc::new(held)))
}

fn read_footer(file: &FileId, tail: Option<PendingTail>, job: &Job) -> Result<Arc<Footer>> {
    let origin = Origin::Unopened(file.clone());
    let mut tail = match tail {
        Some(request) => job.resources.join(request)?,
        None => job.resources.wait(job.blocks.read(&origin, tail_of(file)))?,
    };
    let mut held = job.memory.hold(0)?;
    if let Some(range) = EncodedFooter::longer_tail(file, &tail)? {
        // It arrives in pieces, which are then joined.
        held.grow_to(2 * (range.end - range.start) as usize)?;
        tail = job.resources.wait(job.blocks.read(&origin, range))?;
    }
    let encoded = EncodedFooter::in_tail(file, &tail)?;
    held.grow_to(tail.len() + encoded.decoded_bytes)?;
    encoded.decode()
}
