//! The objects in which measurements are stored, and their names.
//!
//! An object is `measured-bounds/OWNER/TABLE/COLUMN/NAME`, and holds the records of some files. It is written once. The objects of
//! a column may overlap and may be read in any order, since a record is a fact that no later one contradicts.

use std::sync::Arc;
use std::time::{SystemTime, UNIX_EPOCH};

use bytes::Bytes;
use crossdock_datafile::measure::{FileKey, FileMeasurement};
use crossdock_storage::clock;
use serde::{Deserialize, Serialize};
use uuid::Uuid;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed, xxh3_128};

pub(crate) const FOLDER: &str = "measured-bounds";
/// It is part of the checksum, so an object of another format counts as damaged, and is measured again.
const FORMAT: u64 = 1;

/// What is kept of one column of one file.
#[derive(Serialize, Deserialize)]
pub(crate) struct Record {
    pub head: Head,
    pub measurement: FileMeasurement,
}

/// Its times are in milliseconds after 1970.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Head {
    pub file: FileKey,
    /// When its latest row group was added.
    pub measured_ms: u64,
    /// When the file was last known to exist.
    pub seen_ms: u64,
}

/// A [`Record`] as it is stored. It takes a third of the memory that way.
#[derive(Clone)]
pub(crate) struct Encoded(Arc<[u8]>);

impl Encoded {
    pub fn of(record: &Record) -> Self {
        Self(postcard::to_stdvec(record).expect("numbers and bytes can be encoded").into())
    }

    pub fn head(&self) -> Option<Head> {
        postcard::take_from_bytes(&self.0).ok().map(|(head, _)| head)
    }

    pub fn record(&self) -> Option<Record> {
        postcard::from_bytes(&self.0).ok()
    }

    pub fn bytes(&self) -> usize {
        self.0.len()
    }
}

/// The folder of one table's measurements. Its `owner` is the table of ours, the catalog or the location whose end they
/// share. The names only group records, and no answer depends on them.
pub fn table_folder(owner: &str, table: &str) -> Arc<str> {
    format!("{}/{:032x}", owner_folder(owner), xxh3_128(table.as_bytes())).into()
}

pub(crate) fn owner_folder(owner: &str) -> String {
    format!("{FOLDER}/{:032x}", xxh3_128(owner.as_bytes()))
}

pub(crate) fn new_path(column_folder: &str) -> String {
    format!("{column_folder}/{}", Uuid::new_v4().simple())
}

/// The folder of the column that the object at `path` belongs to. `None` if it is none of ours, and must be left alone.
pub(crate) fn column_folder_of(path: &str) -> Option<&str> {
    let names: Vec<_> = path.strip_prefix(FOLDER)?.strip_prefix('/')?.split('/').collect();
    let is_ours =
        names.len() == 4 && names.iter().all(|name| name.len() == 32 && Uuid::try_parse(name).is_ok());
    path.rsplit_once('/').map(|(folder, _)| folder).filter(|_| is_ours)
}

pub(crate) fn encode(path: &str, records: &[Encoded]) -> Bytes {
    let mut bytes = Vec::with_capacity(records.iter().map(|record| 4 + record.bytes()).sum::<usize>() + 8);
    for Encoded(record) in records {
        bytes.extend((record.len() as u32).to_le_bytes());
        bytes.extend_from_slice(record);
    }
    bytes.extend(checksum(path, &bytes).to_le_bytes());
    bytes.into()
}

/// `None` if the object is damaged.
pub(crate) fn decode(path: &str, bytes: &[u8]) -> Option<Vec<Encoded>> {
    let (mut rest, stated) = bytes.split_last_chunk()?;
    if checksum(path, rest) != u64::from_le_bytes(*stated) {
        return None;
    }
    let mut records = Vec::new();
    while let Some((length, after)) = rest.split_first_chunk() {
        let (record, after) = after.split_at_checked(u32::from_le_bytes(*length) as usize)?;
        records.push(Encoded(record.into()));
        rest = after;
    }
    Some(records)
}

/// A record does not name its column, so the path is covered too. An object that turns up in another's place is damaged.
fn checksum(path: &str, body: &[u8]) -> u64 {
    xxh3_64_with_seed(body, xxh3_64(path.as_bytes()) ^ FORMAT)
}

/// The time by which measurements are dated.
pub fn now_ms() -> u64 {
    milliseconds_of(clock::now())
}

pub(crate) fn milliseconds_of(time: SystemTime) -> u64 {
    time.duration_since(UNIX_EPOCH).map_or(0, |since| since.as_millis() as u64)
}
