//! What attempts compute, reduced to hashes, and whether a client's rows could come from one run.
//!
//! An attempt's rows depend on the rows of every stage that it reads, and for some stages on chance.
//! Each output remembers which version of every earlier stage went into it. A result is right only if
//! all of its tasks agree on those versions.
//!
//! Every part of an output also has a checksum, such that those of its parts add up to that of the whole. So what a
//! stage's tasks have read adds up to their input only if they have left out nothing and repeated nothing.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::ops::Range;

use crossdock_protocol::{AttemptId, Fingerprint, Producers, Selection};
use crossdock_scheduler::StageSpec;
use rand::Rng;
use rand::rngs::StdRng;

const MAX_SEGMENTS: u32 = 3;

/// How the runs of one task can differ, given the same input.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Variation {
    None,
    /// The same rows, cut into other segments.
    Order,
    /// Other rows, but as many in each partition.
    Rows,
    /// Other rows, in other numbers.
    Counts,
}

/// The version of each thing that went into some rows.
#[derive(Clone, Default)]
pub struct Lineage {
    versions: BTreeMap<Origin, u64>,
    /// Two versions of one thing went into them.
    pub is_mixed: bool,
    /// The tasks of some stage left out a part of their input, or read it twice.
    pub is_misread: bool,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Origin {
    Rows {
        stage: u32,
    },
    /// The segments of `stage`, which the tasks of `reader` shared out among themselves.
    Segments {
        stage: u32,
        reader: u32,
    },
}

/// One attempt's output.
pub struct Rows {
    pub count: u64,
    pub fingerprint: Fingerprint,
    pub lineage: Lineage,
    pub segments: u32,
    /// By input.
    pub readings: Vec<Reading>,
    content: u64,
}

/// The checksum of what one attempt read of an input, and what those of its whole stage must add up to.
#[derive(Clone, Copy)]
pub struct Reading {
    pub checksum: u64,
    pub total: u64,
}

/// A complete stage, as its readers are told it.
pub struct StageRows {
    pub number: u32,
    /// Each with its position in the log.
    pub winners: Vec<(AttemptId, u32)>,
    content: u64,
    segments: u64,
    lineage: Lineage,
    /// By task: the checksum of all that comes before each of its segments, and then before the next task.
    checksums: Vec<[u64; MAX_SEGMENTS as usize + 1]>,
}

impl Lineage {
    pub fn add(&mut self, other: &Self) {
        self.is_mixed |= other.is_mixed;
        self.is_misread |= other.is_misread;
        other.versions.iter().for_each(|(&origin, &version)| self.note(origin, version));
    }

    /// Takes the readings of every task of one stage.
    pub fn check_readings(&mut self, by_task: &[impl AsRef<[Reading]>]) {
        for (input, first) in by_task[0].as_ref().iter().enumerate() {
            let checksums = by_task.iter().map(|readings| readings.as_ref()[input].checksum);
            self.is_misread |= checksums.fold(0, u64::wrapping_add) != first.total;
        }
    }

    fn note(&mut self, origin: Origin, version: u64) {
        let known = *self.versions.entry(origin).or_insert(version);
        self.is_mixed |= known != version;
    }
}

impl Rows {
    pub fn compute(
        stage: &StageSpec,
        variation: Variation,
        task: u32,
        inputs: &[(&StageRows, Reading)],
        random: &mut StdRng,
    ) -> Self {
        let mut lineage = Lineage::default();
        for (input, _) in inputs {
            lineage.add(&input.lineage);
            lineage.note(Origin::Rows { stage: input.number }, input.content);
            if stage.splits_input_tasks {
                lineage
                    .note(Origin::Segments { stage: input.number, reader: stage.id.number }, input.segments);
            }
        }
        let usual = hash((stage.id, task, &lineage.versions));
        // Half of the time, chance changes nothing.
        let chance: u64 = if random.random() { random.random() } else { 0 };
        let varied =
            |least: &[Variation]| if least.contains(&variation) { hash((usual, chance)) } else { usual };
        let partition_rows = varied(&[Variation::Counts]);
        let content = varied(&[Variation::Counts, Variation::Rows]);
        let bytes = varied(&[Variation::Counts, Variation::Rows, Variation::Order]);
        Self {
            count: partition_rows % 10,
            fingerprint: Fingerprint { bytes, partition_rows },
            lineage,
            segments: 1 + bytes as u32 % MAX_SEGMENTS,
            readings: inputs.iter().map(|&(_, reading)| reading).collect(),
            content,
        }
    }

    /// The checksum of the segments before this one.
    fn checksum_before(&self, segment: u32) -> u64 {
        match segment {
            0 => 0,
            _ if segment < self.segments => hash((self.fingerprint.bytes, segment)),
            _ => self.content,
        }
    }
}

impl StageRows {
    pub fn of(
        stage: &StageSpec,
        winners: Vec<(AttemptId, u32)>,
        outputs: &BTreeMap<AttemptId, Rows>,
    ) -> Self {
        let all: Vec<_> = winners.iter().map(|(winner, _)| &outputs[winner]).collect();
        let mut lineage = Lineage::default();
        all.iter().for_each(|rows| lineage.add(&rows.lineage));
        let content = hash(all.iter().map(|rows| rows.content).collect::<Vec<_>>());
        let segments = hash(all.iter().map(|rows| rows.fingerprint.bytes).collect::<Vec<_>>());
        if all.len() == stage.tasks as usize {
            lineage.check_readings(&Vec::from_iter(all.iter().map(|rows| &rows.readings)));
        }
        let mut checksums = Vec::new();
        let mut before = 0u64;
        for rows in all {
            checksums.push(std::array::from_fn(|segment| {
                before.wrapping_add(rows.checksum_before(segment as u32))
            }));
            before = before.wrapping_add(rows.content);
        }
        Self { number: stage.id.number, winners, content, segments, lineage, checksums }
    }

    /// The checksum of the whole output, if it has so many partitions.
    pub fn total(&self, partitions: u32) -> u64 {
        let by_rows = self.checksums.last().map_or(0, |last| last[MAX_SEGMENTS as usize]);
        by_rows.wrapping_mul(weight(0..partitions))
    }

    pub fn checksum(&self, selection: &Selection) -> u64 {
        let by_rows = selection.producers.iter().map(|producers| self.checksum_of_rows(producers));
        by_rows.fold(0, u64::wrapping_add).wrapping_mul(weight(selection.partitions.clone()))
    }

    fn checksum_of_rows(&self, producers: &Producers) -> u64 {
        let tasks = producers.tasks_among(self.winners.len() as u32);
        let tasks = self.checksums.get(tasks.start as usize..tasks.end as usize);
        let tasks = tasks.unwrap_or_else(|| panic!("stage {} lacks some of {producers:?}", self.number));
        let [start, end] = [producers.segments.start, producers.segments.end]
            .map(|segment| segment.min(MAX_SEGMENTS) as usize);
        match tasks {
            [first, .., last] if producers.segments == (0..u32::MAX) => last[end].wrapping_sub(first[start]),
            _ => tasks.iter().map(|task| task[end].wrapping_sub(task[start])).fold(0, u64::wrapping_add),
        }
    }
}

/// The weights of neighbouring ranges add up to that of their union.
fn weight(partitions: Range<u32>) -> u64 {
    hash(partitions.end).wrapping_sub(hash(partitions.start))
}

pub fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
