//! The events of changes that no stored batch has yet. They go into the root with each commit, so that a change which has
//! landed is in the trail even if the coordinator's machine is lost.

use std::borrow::Cow;
use std::collections::{BTreeMap, HashSet};
use std::time::UNIX_EPOCH;

use arrow::array::AsArray;
use arrow::datatypes::{DataType, TimestampMicrosecondType};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use crossdock_protocol::{Error, ErrorKind, Result};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::reader::ChunkReader;
use serde::{Deserialize, Serialize};

use super::ledger::Author;
use super::{Event, Touched, names_of};

/// The key of the root's value, which is lines of JSON, compressed.
pub(super) const KEY: &str = "audit-tail";
/// With so many bytes of events that have ended, a batch is due.
const FULL_BYTES: usize = 128 << 10;
/// With so many bytes of changes that have ended, further ones wait for a batch to be stored, and fail if none can be.
const BACKLOG_BYTES: usize = 2 * FULL_BYTES;
/// The root takes no more than this of the changes that have ended, before compression, and as much of those under way.
/// The room above the backlog is for the changes that free space or shut someone out, which are never refused.
const MAX_BYTES: usize = 4 * FULL_BYTES;
const COMPRESSION_LEVEL: i32 = 1;

/// It is stored.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Carried {
    pub author: Author,
    /// No earlier batch has the event.
    pub least_batch: u64,
    pub event: Event,
}

pub(super) struct Tail {
    author: Author,
    next_batch: u64,
    /// By the entry's number.
    lines: BTreeMap<u64, Line>,
    /// Of those that the next batch will have.
    waiting_bytes: usize,
    /// What earlier coordinators have left in the root, until it is known to be stored.
    pub inherited: Vec<Carried>,
}

enum Line {
    /// It learns of its objects as it goes, so it is encoded for each commit.
    UnderWay(Box<Carried>, Touched),
    Ended {
        json: Vec<u8>,
        batch: u64,
        changed_nothing: bool,
    },
}

impl Line {
    fn json(&self) -> Cow<'_, [u8]> {
        match self {
            Self::UnderWay(carried, touched) => {
                let mut carried = carried.clone();
                let objects = &mut carried.event.objects;
                objects.extend(names_of(touched));
                objects.sort_unstable();
                objects.dedup();
                encode(&carried).into()
            }
            Self::Ended { json, .. } => json.into(),
        }
    }
}

impl Tail {
    pub fn new(author: Author, stored: Option<String>) -> Self {
        let lines = stored.and_then(|text| zstd::decode_all(&BASE64_STANDARD.decode(text).ok()?[..]).ok());
        let inherited =
            lines.unwrap_or_default().split(|&byte| byte == b'\n').flat_map(serde_json::from_slice).collect();
        Self { author, next_batch: 0, lines: BTreeMap::new(), waiting_bytes: 0, inherited }
    }

    pub fn note_start(&mut self, entry: u64, event: &Event, touched: Touched) {
        if event.may_change {
            self.lines.insert(entry, Line::UnderWay(self.carry(event.clone().interrupted()).into(), touched));
        }
    }

    /// Without an event, the entry leaves no row.
    pub fn note_end(&mut self, entry: u64, event: Option<&Event>) {
        self.lines.remove(&entry);
        if let Some(event) = event.filter(|event| event.may_change) {
            let json = encode(&self.carry(event.clone()));
            self.waiting_bytes += json.len();
            self.lines.insert(
                entry,
                Line::Ended { json, batch: self.next_batch, changed_nothing: event.changed_nothing },
            );
        }
    }

    pub fn is_full(&self) -> bool {
        self.waiting_bytes > FULL_BYTES
    }

    pub fn has_full_backlog(&self) -> bool {
        self.ended(false).map(|json| json.len()).sum::<usize>() > BACKLOG_BYTES
    }

    /// All events that have ended since the last call become the next batch.
    pub fn close_batch(&mut self) {
        self.next_batch += 1;
        self.waiting_bytes = 0;
    }

    pub fn forget_batch(&mut self, stored: u64) {
        self.lines.retain(|_, line| !matches!(line, Line::Ended { batch, .. } if *batch == stored));
    }

    /// The events that have ended, and whose `changed_nothing` is as `wanted`. The oldest come first.
    fn ended(&self, wanted: bool) -> impl DoubleEndedIterator<Item = Cow<'_, [u8]>> {
        let inherited = self.inherited.iter().filter(move |carried| carried.event.changed_nothing == wanted);
        let is_wanted = move |line: &&Line| matches!(line, Line::Ended { changed_nothing, .. } if *changed_nothing == wanted);
        inherited
            .map(|carried| encode(carried).into())
            .chain(self.lines.values().filter(is_wanted).map(Line::json))
    }

    /// No event pushes out an earlier change, and those that changed nothing get only the room that all others leave.
    pub fn value(&self) -> Option<String> {
        let under_way = self.lines.values().rev().filter(|line| matches!(line, Line::UnderWay(..)));
        let mut text = first_within(MAX_BYTES, self.ended(false));
        text.extend(first_within(MAX_BYTES, under_way.map(Line::json)));
        text.extend(first_within(MAX_BYTES.saturating_sub(text.len()), self.ended(true).rev()));
        let text = Some(text).filter(|text| !text.is_empty())?;
        Some(BASE64_STANDARD.encode(zstd::bulk::compress(&text, COMPRESSION_LEVEL).ok()?))
    }

    fn carry(&self, event: Event) -> Carried {
        Carried { author: self.author, least_batch: self.next_batch, event: Event { profile: None, ..event } }
    }
}

fn first_within<'a>(bytes: usize, lines: impl Iterator<Item = Cow<'a, [u8]>>) -> Vec<u8> {
    let mut text = Vec::new();
    for line in lines {
        if text.len() + line.len() <= bytes {
            text.extend_from_slice(&line);
        }
    }
    text
}

fn encode(carried: &Carried) -> Vec<u8> {
    [&serde_json::to_vec(carried).unwrap_or_default()[..], b"\n"].concat()
}

/// Returns those of `events` that a `file` of the trail lacks, and whether it has any other.
/// An event is known by its user and the microsecond of its start.
pub(super) fn compare(
    file: impl ChunkReader + 'static,
    mut events: Vec<Event>,
) -> Result<(Vec<Event>, bool)> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(file).map_err(unreadable)?;
    let (rows, sought) = (builder.metadata().file_metadata().num_rows() as usize, events.len());
    let columns = ProjectionMask::columns(builder.parquet_schema(), ["started_at", "user_name"]);
    for batch in builder.with_projection(columns).build().map_err(unreadable)? {
        let batch = batch.map_err(unreadable)?;
        let [times, users] = batch.columns() else { return Err(unreadable("it lacks a column")) };
        let times = times
            .as_primitive_opt::<TimestampMicrosecondType>()
            .ok_or_else(|| unreadable("it has no times"))?;
        let users = arrow::compute::cast(users, &DataType::Utf8).map_err(unreadable)?;
        let found: HashSet<_> = times.iter().zip(users.as_string::<i32>()).collect();
        events.retain(|event| {
            let started = event.started.duration_since(UNIX_EPOCH).ok().map(|time| time.as_micros() as i64);
            !found.contains(&(started, Some(event.user.as_str())))
        });
    }
    let has_others = rows > sought - events.len();
    Ok((events, has_others))
}

fn unreadable(error: impl std::fmt::Display) -> Error {
    ErrorKind::Corrupt.with(format!("cannot read a file of the audit trail: {error}"))
}
