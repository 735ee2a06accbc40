//! The footers from which a folder's columns were last inferred, so that a new coordinator need not fetch them one by one.
//!
//! They are kept as the measurements of a column that no file has, and so are saved, checked, aged and erased like any.

use std::collections::HashSet;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_datafile::measure::{Extremes, FileKey, FileMeasurement, GroupMeasurement, Value};
use crossdock_protocol::FileId;

use crate::column::MeasuredColumn;

/// Enough for two usual samples. With more, those that the latest does not need go.
const MAX_FOOTERS: usize = 256;

pub struct KeptFooters(pub(crate) Arc<MeasuredColumn>);

impl KeptFooters {
    pub fn get(&self, file: &FileId) -> Option<Bytes> {
        match self.0.of_file(&FileKey::of(file), None)?.groups.pop()?.extremes.min? {
            Value::Bytes(bytes) => Some(bytes.into()),
            _ => None,
        }
    }

    pub fn add(&self, file: &FileId, footer: Bytes) {
        let extremes = Extremes { min: Some(Value::Bytes(footer.into())), ..Extremes::default() };
        let groups = vec![GroupMeasurement { range: 0..1, extremes }];
        self.0.add(FileKey::of(file), FileMeasurement { group_count: 1, groups });
    }

    pub fn make_room_for<'a>(&self, sample: impl Iterator<Item = &'a FileId>) {
        if self.0.file_count() > MAX_FOOTERS {
            let wanted: HashSet<_> = sample.map(FileKey::of).collect();
            self.0.remove_where(|head| !wanted.contains(&head.file));
        }
    }
}
