//! A stage: one fragment of the plan, run by many tasks. Tasks are spelled out only on demand,
//! because together they name every piece of an exchange.

use std::collections::BTreeMap;

use crossdock_plan::{Partitioning, Relation, Side, Source, SourceId, Task};
use crossdock_protocol::StageId;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::division::Portion;
use crate::estimate::Estimate;
use crate::leaf::{Leaf, Slice};

pub struct Stage {
    pub id: StageId,
    /// The finished stages that this one reads.
    pub inputs: Vec<StageId>,
    /// The last stage. Its tasks' outputs, in task order, are the query's result.
    pub is_result: bool,
    /// The stage may end as soon as its leading tasks, from task 0 on, hold this many rows.
    pub enough_rows: Option<u64>,
    pub fragment: Relation,
    pub output: Partitioning,
    /// What was decided and why: broadcasts, merged and split partitions.
    pub notes: Vec<String>,
    /// Roughly what all the tasks together will read, once decoded.
    pub work_bytes: u64,
    pub(crate) leaves: BTreeMap<SourceId, Leaf>,
    pub(crate) portions: Vec<Portion>,
    pub(crate) size: Estimate,
    /// For each node of the fragment, parents first.
    pub(crate) estimated_rows: Vec<u64>,
    pub(crate) ordered: bool,
}

impl Stage {
    /// At least one.
    pub fn task_count(&self) -> u32 {
        self.portions.len() as u32
    }

    /// A guess at what all the tasks together will write, once decoded.
    pub fn output_bytes(&self) -> u64 {
        self.size.bytes(&self.fragment.types())
    }

    pub fn task(&self, number: u32) -> Task {
        let portion = &self.portions[number as usize];
        let mut fragment = self.fragment.clone();
        self.specialise(&mut fragment, portion);
        let sources = self.leaves.iter().filter_map(|(&id, leaf)| {
            let source = match (leaf, portion.get(&id)) {
                (Leaf::Files { splits, .. }, Some(Slice::Units(units))) => {
                    Source::Files(splits[units.clone()].into())
                }
                (Leaf::Files { splits, .. }, _) => Source::Files(splits.to_vec()),
                (Leaf::Output(output), slice) => output.source(slice),
                (Leaf::Series(_), _) => return None,
            };
            Some((id, source))
        });
        Task { fragment, sources: sources.collect(), output: self.output.clone() }
    }

    /// The same for tasks, of any query, that start on the same bytes of a file.
    pub fn affinity(&self, number: u32) -> Option<u64> {
        let portion = &self.portions[number as usize];
        let firsts = self.leaves.iter().filter_map(|(id, leaf)| match (leaf, portion.get(id)) {
            (Leaf::Files { splits, .. }, Some(Slice::Units(units))) => splits[units.clone()].first(),
            (Leaf::Files { splits, .. }, _) if self.portions.len() == 1 => splits.first(),
            _ => None,
        });
        let split = firsts.max_by_key(|split| split.range.end - split.range.start)?;
        Some(xxh3_64_with_seed(split.file.url.as_bytes(), split.range.start))
    }

    /// Fills in a task's part of each series, and builds each partitioned join on whichever side is
    /// smaller in this task, since a hot key can turn that around.
    fn specialise(&self, relation: &mut Relation, portion: &Portion) {
        match relation {
            Relation::Exchange { source, .. } => {
                if let Some(Leaf::Series(whole)) = self.leaves.get(source) {
                    let series = match portion.get(source) {
                        Some(Slice::Units(parts)) => whole.slice(parts.clone()),
                        _ => *whole,
                    };
                    *relation =
                        Relation::Series { start: series.start, step: series.step, count: series.count };
                }
            }
            Relation::Join(join) => {
                let bytes = |side: &Relation| self.partitioned_bytes(side, portion);
                if let (Some(left), Some(right)) = (bytes(&join.left), bytes(&join.right)) {
                    join.build = if left < right { Side::Left } else { Side::Right };
                }
            }
            _ => {}
        }
        relation.inputs_mut().into_iter().for_each(|input| self.specialise(input, portion));
    }

    fn partitioned_bytes(&self, relation: &Relation, portion: &Portion) -> Option<u64> {
        let Relation::Exchange { source, .. } = relation else { return None };
        let (Leaf::Output(output), Slice::Partitions { partitions, segments }) =
            (self.leaves.get(source)?, portion.get(source)?)
        else {
            return None;
        };
        let segments = output.segments().take(segments.end).skip(segments.start);
        Some(output.work_in(
            segments.map(|segment| u64::from(segment.size_of(partitions.clone()).rows)).sum::<u64>(),
        ))
    }

    /// The fragment with each exchange numbered by the stage that it reads, as people expect.
    pub(crate) fn fragment_to_show(&self) -> Relation {
        fn renumber(relation: &mut Relation, leaves: &BTreeMap<SourceId, Leaf>) {
            if let Relation::Exchange { source, .. } = relation
                && let Some(Leaf::Output(output)) = leaves.get(source)
            {
                *source = SourceId(output.stage.number);
            }
            relation.inputs_mut().into_iter().for_each(|input| renumber(input, leaves));
        }
        let mut fragment = self.fragment.clone();
        self.specialise(&mut fragment, &Portion::new());
        renumber(&mut fragment, &self.leaves);
        fragment
    }
}
