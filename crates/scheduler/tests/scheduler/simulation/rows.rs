//! What attempts compute, reduced to hashes, and whether a client's rows could come from one run.
//!
//! An attempt's rows depend on the rows of every stage that it reads, and for some stages on chance.
//! Each output remembers which version of every earlier stage went into it. A result is right only if
//! all of its tasks agree on those versions.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hash, Hasher};
use std::rc::Rc;

use crossdock_protocol::{AttemptId, Fingerprint};
use crossdock_scheduler::StageSpec;
use rand::Rng;
use rand::rngs::StdRng;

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
    content: u64,
}

/// A complete stage, as its readers are told it.
pub struct StageRows {
    pub number: u32,
    /// Each with its position in the log.
    pub winners: Vec<(AttemptId, u32)>,
    content: u64,
    segments: u64,
    lineage: Lineage,
}

impl Lineage {
    pub fn add(&mut self, other: &Self) {
        self.is_mixed |= other.is_mixed;
        other.versions.iter().for_each(|(&origin, &version)| self.note(origin, version));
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
        inputs: &[Rc<StageRows>],
        random: &mut StdRng,
    ) -> Self {
        let mut lineage = Lineage::default();
        for input in inputs {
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
            content,
        }
    }
}

impl StageRows {
    pub fn of(number: u32, winners: Vec<(AttemptId, u32)>, outputs: &BTreeMap<AttemptId, Rows>) -> Self {
        let all: Vec<_> = winners.iter().map(|(winner, _)| &outputs[winner]).collect();
        let mut lineage = Lineage::default();
        all.iter().for_each(|rows| lineage.add(&rows.lineage));
        let content = hash(all.iter().map(|rows| rows.content).collect::<Vec<_>>());
        let segments = hash(all.iter().map(|rows| rows.fingerprint.bytes).collect::<Vec<_>>());
        Self { number, winners, content, segments, lineage }
    }
}

fn hash(value: impl Hash) -> u64 {
    let mut hasher = DefaultHasher::new();
    value.hash(&mut hasher);
    hasher.finish()
}
