//! Gathers the measurements of one attempt, for its worker to send to the coordinator.

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use crossdock_plan::{FileSplit, Measuring, Scan, TableColumn};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};

use super::extremes::is_measurable;
use super::keys::{ColumnKey, FileKey};
use super::record::{FileMeasurement, GroupMeasurement};

/// An attempt reports no more chunks than this, which take 1 to 6 MB.
const MAX_COLLECTED: usize = 1 << 15;
const MAX_REMEMBERED: usize = 1 << 17;
/// The coordinator may have dropped a report, so a chunk that is still being read after this long is measured again.
const MEMORY_SPAN: Duration = Duration::from_secs(10 * 60);

/// One column of some files.
#[derive(Debug, Serialize, Deserialize)]
pub struct Report {
    /// See [`Measuring::folder`].
    pub folder: Arc<str>,
    pub column: ColumnKey,
    pub files: Vec<(FileKey, FileMeasurement)>,
}

/// The chunks that a worker has lately reported to its present coordinator, so that a warm scan does not measure them again.
#[derive(Default)]
pub struct Reported {
    hasher: RandomState,
    /// Their hashes, and when the first was added.
    chunks: Mutex<(HashSet<u64>, Option<Instant>)>,
}

/// A cheap handle; clones share everything.
#[derive(Clone)]
pub struct Collector {
    reported: Arc<Reported>,
    collected: Arc<Mutex<Collected>>,
}

#[derive(Default)]
struct Collected {
    reports: HashMap<(Arc<str>, ColumnKey), Report>,
    chunks: usize,
}

/// The part of a [`Collector`] that one scan uses.
pub(crate) struct ScanCollector {
    collector: Collector,
    measuring: Measuring,
    /// For each of the scan's columns that can be measured.
    keys: Vec<Option<ColumnKey>>,
}

impl Report {
    pub fn decode_all(bytes: &[u8]) -> Option<Vec<Self>> {
        postcard::from_bytes(bytes).ok()
    }
}

impl Reported {
    fn contains(&self, folder: &str, column: ColumnKey, file: &FileKey, start: u64) -> bool {
        let hash = self.hasher.hash_one((folder, column, file, start));
        let (chunks, since) = &*self.chunks.lock();
        chunks.contains(&hash) && since.is_some_and(|since| since.elapsed() < MEMORY_SPAN)
    }

    fn add(&self, reports: &[Report]) {
        let (chunks, since) = &mut *self.chunks.lock();
        if chunks.len() >= MAX_REMEMBERED || since.is_none_or(|since| since.elapsed() >= MEMORY_SPAN) {
            (*chunks, *since) = (HashSet::new(), Some(Instant::now()));
        }
        for Report { folder, column, files } in reports {
            for (file, measurement) in files {
                let starts = measurement.groups.iter().map(|group| group.range.start);
                chunks.extend(starts.map(|start| self.hasher.hash_one((&**folder, *column, file, start))));
            }
        }
    }
}

impl Collector {
    pub fn new(reported: Arc<Reported>) -> Self {
        Self { reported, collected: Arc::default() }
    }

    /// The encoded [`Report`]s, if there are any. From now on they count as reported.
    pub fn finish(&self) -> Option<Bytes> {
        let collected = Some(std::mem::take(&mut *self.collected.lock())).filter(|all| all.chunks > 0)?;
        let reports: Vec<_> = collected.reports.into_values().collect();
        self.reported.add(&reports);
        postcard::to_stdvec(&reports).ok().map(Bytes::from)
    }

    /// `None` if the scan's table has no use for measurements.
    pub(crate) fn for_scan(&self, scan: &Scan) -> Option<ScanCollector> {
        let measuring = scan.files.measuring.clone()?;
        let keys = scan.columns.iter().map(|column| is_measurable(column).then(|| ColumnKey::of(column)));
        Some(ScanCollector { collector: self.clone(), measuring, keys: keys.collect() })
    }
}

impl ScanCollector {
    /// See [`Measuring::is_requested`].
    pub fn is_requested(&self) -> bool {
        self.measuring.is_requested
    }

    /// The key of the scan's column at `place`. `None` unless the file of `split` gives it just as its table describes it.
    pub fn key_in(&self, split: &FileSplit, place: usize, column: &TableColumn) -> Option<ColumnKey> {
        self.keys[place].filter(|_| split.reads_plainly(column))
    }

    /// Whether to measure `column` in the row group that begins at `start`.
    pub fn wants(&self, column: ColumnKey, file: &FileKey, start: u64) -> bool {
        let Collector { reported, collected } = &self.collector;
        collected.lock().chunks < MAX_COLLECTED
            && (self.is_requested() || !reported.contains(&self.measuring.folder, column, file, start))
    }

    pub fn add(&self, column: ColumnKey, file: FileKey, group_count: usize, groups: Vec<GroupMeasurement>) {
        let (folder, collected) = (&self.measuring.folder, &mut *self.collector.collected.lock());
        collected.chunks += groups.len().max(1);
        let measurement = FileMeasurement { group_count: group_count as u32, groups };
        let new = || Report { folder: folder.clone(), column, files: Vec::new() };
        let files = &mut collected.reports.entry((folder.clone(), column)).or_insert_with(new).files;
        match files.last_mut() {
            Some((last, earlier)) if *last == file => _ = earlier.add(measurement),
            _ => files.push((file, measurement)),
        }
    }
}
