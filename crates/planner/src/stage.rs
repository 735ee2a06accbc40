//! A stage: one fragment of the plan, run by many tasks. Tasks are spelled out only on demand,
//! because together they name every piece of an exchange.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossdock_plan::{Partitioning, Relation, Side, Source, SourceId, Task};
use crossdock_protocol::{Manifest, StageId, WorkerId};
use itertools::Itertools;
use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::division::Portion;
use crate::estimate::Estimate;
use crate::leaf::{Leaf, Slice};
use crate::placement::{is_partial_aggregate, is_repeatable_operator, is_reproducible};

/// The winners' manifests of some stages, in task order.
pub type Outputs = BTreeMap<StageId, Arc<[Arc<Manifest>]>>;

pub struct Stage {
    pub id: StageId,
    /// The finished stages that this one reads.
    pub inputs: Vec<StageId>,
    /// No stage reads it. The coordinator does, for the client or for a scout.
    pub is_last: bool,
    /// Its tasks' outputs, in task order, are the query's result.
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
    /// Whether it computes a shared relation, whose readers must all see one order.
    pub(crate) is_shared: bool,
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

    /// Roughly what it reads of tables and series, once decoded.
    pub fn table_bytes(&self) -> u64 {
        let tables = self.leaves.values().filter(|leaf| !matches!(leaf, Leaf::Output(_)));
        tables.map(Leaf::work_bytes).fold(0, u64::saturating_add)
    }

    /// Whether its output names files that its tasks have written.
    pub fn writes(&self) -> bool {
        self.fragment.nodes().any(|node| matches!(node, Relation::Write { .. }))
    }

    /// Whether a task that runs again puts the same rows in each partition, though perhaps in another order.
    /// That is not enough for a shared relation: one reader may take its first rows, and another the rest.
    pub fn is_reproducible(&self) -> bool {
        !self.is_shared && is_reproducible(&self.fragment)
    }

    /// Whether it writes an aggregate's partial states. How many stand for a group depends on the attempt's memory.
    pub fn writes_partial_states(&self) -> bool {
        is_partial_aggregate(&self.fragment)
    }

    /// Whether a reader that has some rows of one run of a task may take the rest from another run, which has those
    /// rows in other places. If their order matters, the two runs must differ in nothing but the order of ties.
    pub fn allows_any_order(&self) -> bool {
        let makes_order = |node: &Relation| matches!(node, Relation::Sort { .. } | Relation::Recursion(_));
        let keeps_rows = |node: &Relation| {
            matches!(node, Relation::Sort { limit: None, .. }) || is_repeatable_operator(node)
        };
        let has_order = self.ordered || self.fragment.nodes().any(makes_order);
        !has_order || self.fragment.nodes().all(keeps_rows)
    }

    /// Whether some of its tasks share out one input task's output by its segments.
    pub fn splits_input_tasks(&self) -> bool {
        let by_units =
            |slice: &Slice| matches!(slice, Slice::Units(_) | Slice::Partitions { units: Some(_), .. });
        self.leaves.iter().any(|(id, leaf)| {
            matches!(leaf, Leaf::Output(output) if output.splits_tasks())
                && self.portions.iter().any(|portion| portion.get(id).is_some_and(by_units))
        })
    }

    /// The worker that holds most of a task's input, if one does.
    pub fn home(&self, number: u32) -> Option<WorkerId> {
        let mut largest = (0, None);
        for (id, slice) in &self.portions[number as usize] {
            let Leaf::Output(output) = &self.leaves[id] else { continue };
            let partitions = match slice {
                // A hot partition was not sent home, so a part of it is best read where it was written.
                Slice::Partitions { partitions, units: Some(units), .. }
                    if output.is_hot(partitions.start) =>
                {
                    return output.units[units[0]].producer;
                }
                Slice::Partitions { partitions, .. } => partitions,
                Slice::Units(units) => {
                    let units = &output.units[units.clone()];
                    let bytes = output.work_in(units.iter().map(|unit| unit.rows).sum::<u64>());
                    let producer = units.iter().map(|unit| unit.producer).all_equal_value();
                    largest = largest.max((bytes, producer.ok().flatten()));
                    continue;
                }
            };
            let homes = output.homes.get(partitions.clone()).unwrap_or_default();
            let home = homes.first().filter(|&first| homes.iter().all(|home| home == first));
            let bytes: u64 = output.partition_bytes[partitions.clone()].iter().sum();
            largest = largest.max((bytes, home.copied()));
        }
        largest.1
    }

    /// `inputs` must have each of [`Self::inputs`], as it is now.
    pub fn task(&self, number: u32, inputs: &Outputs) -> Task {
        let portion = &self.portions[number as usize];
        let mut fragment = self.fragment.clone();
        self.specialise(&mut fragment, portion, inputs);
        let sources = self.leaves.iter().filter_map(|(&id, leaf)| {
            let source = match (leaf, portion.get(&id)) {
                (Leaf::Files { splits, .. }, Some(Slice::Units(units))) => {
                    Source::Files(splits[units.clone()].into())
                }
                (Leaf::Files { splits, .. }, _) => Source::Files(splits.to_vec()),
                (Leaf::Output(output), slice) => output.source(slice, &inputs[&output.stage]),
                (Leaf::Series(_), _) => return None,
            };
            Some((id, source))
        });
        Task { fragment, sources: sources.collect(), output: self.output.clone() }
    }

    /// How many splits of files were dealt to a task.
    pub fn split_count(&self, number: u32) -> usize {
        let count = |(id, leaf): (&SourceId, &Leaf)| match (leaf, self.portions[number as usize].get(id)) {
            (Leaf::Files { .. }, Some(Slice::Units(units))) => units.len(),
            (Leaf::Files { splits, .. }, _) => splits.len(),
            _ => 0,
        };
        self.leaves.iter().map(count).sum()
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
    fn specialise(&self, relation: &mut Relation, portion: &Portion, inputs: &Outputs) {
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
                let bytes = |side: &Relation| self.partitioned_bytes(side, portion, inputs);
                if let (Some(left), Some(right)) = (bytes(&join.left), bytes(&join.right)) {
                    join.build = if left < right { Side::Left } else { Side::Right };
                }
            }
            _ => {}
        }
        relation.inputs_mut().into_iter().for_each(|input| self.specialise(input, portion, inputs));
    }

    fn partitioned_bytes(&self, relation: &Relation, portion: &Portion, inputs: &Outputs) -> Option<u64> {
        let Relation::Exchange { source, .. } = relation else { return None };
        let (Leaf::Output(output), slice @ Slice::Partitions { partitions, .. }) =
            (self.leaves.get(source)?, portion.get(source)?)
        else {
            return None;
        };
        let segments = output.segments_of(Some(slice), &inputs[&output.stage]).into_iter();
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
        self.specialise(&mut fragment, &Portion::new(), &Outputs::new());
        renumber(&mut fragment, &self.leaves);
        fragment
    }
}
