//! The records of one column in memory, and which of them the store still lacks.
//!
//! Each save writes one object. That takes in the latest objects for as long as they are not much larger than itself, so
//! a column of N files has about log N objects, and each record is written about log N times.

use std::collections::HashMap;

use crossdock_datafile::measure::{FileKey, FileMeasurement};

use crate::object::{Encoded, Head, Record};

/// What a record takes besides its bytes: its slot in the map, and its allocation's header.
const SLOT_BYTES: usize = 80;
/// Stands for the object that the next save will write.
const UNSAVED: u32 = u32::MAX;

#[derive(Default)]
pub(crate) struct Records {
    /// By the digest of the file's URL. Each comes with the place of the object in `objects` that has it.
    slots: HashMap<[u8; 16], (Encoded, u32)>,
    /// The path of each, and how many records it has. The largest come first.
    objects: Vec<(String, usize)>,
    state: State,
    /// Grows whenever a measurement comes or goes.
    pub generation: u64,
    pub bytes: usize,
}

#[derive(Clone, Copy, Default, PartialEq, PartialOrd)]
enum State {
    #[default]
    Saved,
    /// Some records are [`UNSAVED`].
    Ahead,
    /// The stored objects hold something that must go, or have lost something. All are to be replaced.
    Outdated,
}

/// One object to write. Afterwards, only it and the `kept` ones are needed.
pub(crate) struct Save {
    pub records: Vec<Encoded>,
    pub kept: Vec<String>,
}

impl Records {
    pub fn len(&self) -> usize {
        self.slots.len()
    }

    pub fn is_saved(&self) -> bool {
        self.state == State::Saved
    }

    pub fn get(&self, file: &FileKey) -> Option<Record> {
        self.slots.get(&file.url)?.0.record().filter(|record| record.head.file == *file)
    }

    /// Takes in a worker's report.
    pub fn add(&mut self, file: FileKey, measurement: FileMeasurement, now_ms: u64) {
        let record = Record { head: Head { file, measured_ms: now_ms, seen_ms: now_ms }, measurement };
        self.merge(Encoded::of(&record), UNSAVED);
    }

    /// Takes in a stored object. The largest must come first.
    pub fn add_stored(&mut self, path: String, records: Vec<Encoded>) {
        let place = self.objects.len() as u32;
        self.objects.push((path, records.len()));
        records.into_iter().for_each(|record| self.merge(record, place));
    }

    /// Of two records of one URL, keeps what both know if they are of the same file, and else the later one.
    fn merge(&mut self, encoded: Encoded, place: u32) {
        let Some(head) = encoded.head() else { return self.outdate() };
        let Some((held, held_place)) = self.slots.get(&head.file.url) else {
            return self.put(head, encoded, place);
        };
        let (Some(mut held), Some(new), held_place) = (held.record(), encoded.record(), *held_place) else {
            return self.outdate();
        };
        if held.head.file != head.file {
            // The replaced file's values must not stay in the store.
            self.outdate();
            if head.measured_ms >= held.head.measured_ms {
                self.put(head, encoded, place);
            }
            return;
        }
        let new_groups = new.measurement.groups.len();
        let has_grown = held.measurement.add(new.measurement);
        let has_all = held.measurement.groups.len() == new_groups;
        let is_better =
            has_grown || place != UNSAVED && (held_place == UNSAVED || head.seen_ms > held.head.seen_ms);
        if has_all && is_better {
            self.put(head, encoded, place);
        } else if has_grown {
            held.head = if head.measured_ms > held.head.measured_ms { head } else { held.head };
            self.put(held.head, Encoded::of(&held), UNSAVED);
        }
    }

    fn put(&mut self, head: Head, encoded: Encoded, place: u32) {
        self.bytes += SLOT_BYTES + encoded.bytes();
        if let Some((earlier, _)) = self.slots.insert(head.file.url, (encoded, place)) {
            self.bytes -= SLOT_BYTES + earlier.bytes();
        }
        self.generation += 1;
        if place == UNSAVED && self.state == State::Saved {
            self.state = State::Ahead;
        }
    }

    /// Notes that `file` exists, unless that has been noted since `recent_ms`.
    pub fn note_seen(&mut self, file: &FileKey, recent_ms: u64, now_ms: u64) {
        if let Some(mut record) = self.get(file).filter(|record| record.head.seen_ms < recent_ms) {
            record.head.seen_ms = now_ms;
            self.put(record.head, Encoded::of(&record), UNSAVED);
        }
    }

    /// Returns whether any record has gone.
    pub fn remove_where(&mut self, is_unwanted: impl Fn(&Head) -> bool) -> bool {
        let removed =
            self.slots.extract_if(|_, (record, _)| record.head().is_none_or(|head| is_unwanted(&head)));
        let bytes: usize = removed.map(|(_, (record, _))| SLOT_BYTES + record.bytes()).sum();
        if bytes > 0 {
            (self.bytes, self.generation) = (self.bytes - bytes, self.generation + 1);
            self.outdate();
        }
        bytes > 0
    }

    /// Has the next save replace all the objects.
    pub fn outdate(&mut self) {
        self.state = State::Outdated;
    }

    /// Counts the records as saved at `path`. If that fails, call [`Self::outdate`]. `None` if there is nothing to do.
    pub fn begin_save(&mut self, path: &str) -> Option<Save> {
        let mut count = self.slots.values().filter(|(_, place)| *place == UNSAVED).count();
        match std::mem::take(&mut self.state) {
            State::Outdated => self.objects.clear(),
            _ if count == 0 => return None,
            _ => {}
        }
        while let Some((_, absorbed)) = self.objects.pop_if(|(_, records)| *records <= 2 * count) {
            count += absorbed;
        }
        let (kept, new_place) =
            (self.objects.iter().map(|(path, _)| path.clone()).collect(), self.objects.len() as u32);
        let moved =
            self.slots.values_mut().filter(|(_, place)| *place >= new_place).map(|(record, place)| {
                *place = new_place;
                record.clone()
            });
        let records: Vec<_> = moved.collect();
        self.objects.push((path.to_owned(), records.len()));
        Some(Save { records, kept })
    }
}
