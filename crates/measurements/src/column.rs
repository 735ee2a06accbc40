//! The measurements of one column of one table, as planning reads them.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_datafile::measure::{FileKey, FileMeasurement};
use crossdock_datafile::prune::Bounds;
use parking_lot::{Mutex, RwLock};
use tokio::sync::OnceCell;

use crate::records::Records;

/// The bounds of lists are dropped once they cover this many files more than twice those that have records.
const SPARE_LISTED_FILES: usize = 1 << 16;
/// What even a list of one file counts as.
const FILES_FOR_A_LIST: usize = 32;

pub struct MeasuredColumn {
    pub(crate) folder: String,
    pub(crate) records: RwLock<Records>,
    /// Set once the stored objects have been taken in.
    pub(crate) loaded: OnceCell<()>,
    lists: Mutex<Lists>,
}

/// What is known of the column in each file of a list, such as a manifest.
pub struct ListBounds {
    pub bounds: Bounds,
    /// For each file that has been measured whole.
    pub rows: Vec<Option<u64>>,
}

#[derive(Default)]
struct Lists {
    /// By the list's identity. Each comes with the generation of the records that it was made from.
    bounds: HashMap<u128, (Arc<ListBounds>, u64)>,
    files: usize,
    bytes: usize,
}

impl MeasuredColumn {
    pub(crate) fn new(folder: String) -> Self {
        Self { folder, records: RwLock::default(), loaded: OnceCell::new(), lists: Mutex::default() }
    }

    /// In how many files anything has been measured.
    pub fn file_count(&self) -> usize {
        self.records.read().len()
    }

    /// Keeps what planning has put together of several files, as if it were of the `file` that lists them.
    pub fn add(&self, file: FileKey, measurement: FileMeasurement) {
        self.records.write().add(file, measurement, crate::object::now_ms());
    }

    /// `before_ms` leaves out a file that has been measured since then.
    pub fn of_file(&self, file: &FileKey, before_ms: Option<u64>) -> Option<FileMeasurement> {
        let record = self.records.read().get(file)?;
        before_ms.is_none_or(|before| record.head.measured_ms <= before).then_some(record.measurement)
    }

    /// What [`Self::keep_list`] has kept, unless the list's files may have been measured further since.
    pub fn of_list(&self, list: u128) -> Option<Arc<ListBounds>> {
        let (found, generation) = self.lists.lock().bounds.get(&list)?.clone();
        let is_complete = || found.bounds.is_checked.count_set_bits() == found.rows.len();
        (generation == self.records.read().generation || is_complete()).then_some(found)
    }

    /// Keeps the bounds that `make` gathers from [`Self::of_file`]. Equal values of `list` must mean the same files.
    pub fn keep_list(&self, list: u128, make: impl FnOnce() -> ListBounds) -> Arc<ListBounds> {
        let (generation, records) = {
            let records = self.records.read();
            (records.generation, records.len())
        };
        let made = Arc::new(make());
        let lists = &mut *self.lists.lock();
        if lists.files > 2 * records + SPARE_LISTED_FILES {
            *lists = Lists::default();
        }
        lists.files += FILES_FOR_A_LIST + made.rows.len();
        lists.bytes += made.memory_bytes();
        if let Some((earlier, _)) = lists.bounds.insert(list, (made.clone(), generation)) {
            lists.files -= FILES_FOR_A_LIST + earlier.rows.len();
            lists.bytes -= earlier.memory_bytes();
        }
        made
    }

    pub(crate) fn remove_where(&self, is_unwanted: impl Fn(&crate::object::Head) -> bool) {
        if self.records.write().remove_where(is_unwanted) {
            *self.lists.lock() = Lists::default();
        }
    }

    pub(crate) fn memory_bytes(&self) -> usize {
        const FIXED_BYTES: usize = 1 << 10;
        let records = self.records.read().bytes;
        FIXED_BYTES + records + self.lists.lock().bytes
    }
}

impl ListBounds {
    fn memory_bytes(&self) -> usize {
        self.bounds.memory_bytes() + size_of_val(self.rows.as_slice())
    }
}
