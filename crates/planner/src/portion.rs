//! Spells out what a stage's tasks read. A task names partitions and runs of producers, never where their bytes lie.

use std::collections::BTreeMap;
use std::ops::Range;

use crossdock_plan::{Partitioning, Portion, Relation, Source, SourceId, StagePlan, Subdivision, Task};
use crossdock_protocol::{Near, Producers, Selection, StageId};
use itertools::Itertools;

use crate::Stage;
use crate::division::Slices;
use crate::leaf::{Leaf, Slice};
use crate::output::StageOutput;

impl Stage {
    /// Returns what all of the stage's tasks share.
    pub fn plan(&self) -> StagePlan {
        // Every task has a slice of the same leaves.
        let whole = self.leaves.iter().filter(|(id, _)| !self.portions[0].contains_key(id));
        let sources = whole.filter_map(|(&id, leaf)| Some((id, source(leaf, None)?))).collect();
        StagePlan(Task { fragment: self.fragment.clone(), sources, output: self.output.clone() })
    }

    /// Returns what one task adds to [`Self::plan`].
    pub fn portion(&self, number: u32) -> Portion {
        let slices = &self.portions[number as usize];
        let sources =
            slices.iter().filter_map(|(id, slice)| Some((*id, source(&self.leaves[id], Some(slice))?)));
        Portion {
            sources: sources.collect(),
            series: self.series_in(slices),
            build_sides: self.build_sides(slices),
        }
    }

    /// Returns, for each input stage, a range that has all the partitions which a task reads of it.
    pub fn reads(&self, number: u32) -> BTreeMap<StageId, Range<u32>> {
        let mut reads = BTreeMap::new();
        for (id, leaf) in &self.leaves {
            let Leaf::Output(output) = leaf else { continue };
            let more = partitions(output, self.portions[number as usize].get(id));
            let range = reads.entry(output.stage).or_insert(more.clone());
            *range = range.start.min(more.start)..range.end.max(more.end);
        }
        reads
    }

    /// Returns [`Self::reads`] for every task, by the number of the input.
    pub fn partitions_read(&self) -> BTreeMap<u32, Vec<Range<u32>>> {
        let mut by_input = BTreeMap::<u32, Vec<_>>::new();
        for (input, partitions) in (0..self.task_count()).flat_map(|task| self.reads(task)) {
            by_input.entry(input.number).or_default().push(partitions);
        }
        by_input
    }

    /// Returns a range that has all the tasks of `input` whose output a task reads.
    pub fn producers_read(&self, number: u32, input: StageId, input_tasks: u32) -> Range<u32> {
        let outputs = self.leaves.keys().filter_map(|id| Some((id, self.output_read_by(*id)?)));
        outputs
            .filter(|(_, output)| output.stage == input)
            .flat_map(|(id, output)| selection(output, self.portions[number as usize].get(id)).producers)
            .map(|producers| producers.tasks_among(input_tasks))
            .reduce(|all, more| all.start.min(more.start)..all.end.max(more.end))
            .unwrap_or_default()
    }

    /// Returns the largest part of a task's input, if that lies on one worker.
    pub fn near(&self, number: u32) -> Option<Near> {
        let slices = self.portions[number as usize].iter();
        let outputs = slices.filter_map(|(id, slice)| Some((self.output_read_by(*id)?, slice)));
        let (output, slice) = outputs.max_by_key(|(output, slice)| work_in(output, slice))?;
        match slice {
            Slice::Units(units) => common_producer(output, units.clone()),
            // A hot partition was not sent home, so it is best read where it was written.
            Slice::Partitions { partitions, share, .. }
                if partitions.len() == 1 && output.is_hot(partitions.start) =>
            {
                let of_share =
                    share.as_ref().map(|share| common_producer(output, share.units.iter().copied()));
                of_share.unwrap_or_else(|| main_producer(output, partitions.start))
            }
            Slice::Partitions { partitions, .. } => {
                let has_one_home = output.homes.get(partitions.clone())?.iter().all_equal();
                has_one_home.then_some(Near::Partition {
                    input: output.stage.number,
                    partition: partitions.start as u32,
                })
            }
        }
    }

    pub(crate) fn series_in(&self, slices: &Slices) -> BTreeMap<SourceId, Relation> {
        let part = |(id, leaf): (&SourceId, &Leaf)| match (leaf, slices.get(id)) {
            (Leaf::Series(series), Some(Slice::Units(parts))) => {
                Some((*id, series.slice(parts.clone()).to_relation()))
            }
            (Leaf::Series(series), _) => Some((*id, series.to_relation())),
            _ => None,
        };
        self.leaves.iter().filter_map(part).collect()
    }

    /// Each partitioned join builds on whichever side is smaller in this task, since a hot key can turn that around.
    fn build_sides(&self, slices: &Slices) -> Vec<SourceId> {
        let sized = |side: &Relation| {
            let &Relation::Exchange { source, .. } = side else { return None };
            let slice = slices.get(&source).filter(|slice| matches!(slice, Slice::Partitions { .. }))?;
            Some((work_in(self.output_read_by(source)?, slice), source))
        };
        let smaller_side = |node: &Relation| {
            let Relation::Join(join) = node else { return None };
            Some(std::cmp::min_by_key(sized(&join.right)?, sized(&join.left)?, |side| side.0).1)
        };
        self.fragment.nodes().filter_map(smaller_side).collect()
    }

    fn output_read_by(&self, source: SourceId) -> Option<&StageOutput> {
        match self.leaves.get(&source)? {
            Leaf::Output(output) => Some(output),
            _ => None,
        }
    }
}

/// With no slice, the source gives all of the leaf. A series needs none.
fn source(leaf: &Leaf, slice: Option<&Slice>) -> Option<Source> {
    match (leaf, slice) {
        (Leaf::Files { splits, .. }, Some(Slice::Units(units))) => {
            Some(Source::Files(splits[units.clone()].into()))
        }
        (Leaf::Files { splits, .. }, _) => Some(Source::Files(splits.to_vec())),
        (Leaf::Output(output), _) => Some(Source::Output {
            selection: selection(output, slice),
            subdivision: subdivision(output, slice),
        }),
        (Leaf::Series(_), _) => None,
    }
}

fn selection(output: &StageOutput, slice: Option<&Slice>) -> Selection {
    let producers = match slice {
        Some(Slice::Units(units)) => output.producers_of(units.clone()),
        Some(Slice::Partitions { share: Some(share), .. }) => {
            output.producers_of(share.units.iter().copied())
        }
        _ => vec![Producers::EVERY],
    };
    Selection { stage: output.stage, partitions: partitions(output, slice), producers }
}

fn partitions(output: &StageOutput, slice: Option<&Slice>) -> Range<u32> {
    match slice {
        Some(Slice::Partitions { partitions, .. }) => partitions.start as u32..partitions.end as u32,
        _ => 0..output.partitioning.partitions().unwrap_or(1),
    }
}

fn subdivision(output: &StageOutput, slice: Option<&Slice>) -> Option<Subdivision> {
    let &Slice::Partitions { subdivision: Some((number, count)), .. } = slice? else { return None };
    let Partitioning::Hash { columns, .. } = &output.partitioning else {
        unreachable!("only hash partitions are subdivided")
    };
    Some(Subdivision { columns: columns.clone(), number, count })
}

fn work_in(output: &StageOutput, slice: &Slice) -> u64 {
    match slice {
        Slice::Units(units) => output.work_in(output.units[units.clone()].iter().map(|unit| unit.rows).sum()),
        Slice::Partitions { share: Some(share), .. } => output.work_in(share.rows),
        Slice::Partitions { partitions, .. } => output.partition_bytes[partitions.clone()].iter().sum(),
    }
}

/// Names one of the units' tasks, if one worker wrote them all.
fn common_producer(output: &StageOutput, units: impl Iterator<Item = usize>) -> Option<Near> {
    let mut units = units.map(|unit| &output.units[unit]).filter(|unit| unit.rows > 0);
    let first = units.next().filter(|unit| unit.producer.is_some())?;
    units
        .all(|unit| unit.producer == first.producer)
        .then_some(Near::Task { input: output.stage.number, task: first.task })
}

/// Names the task that wrote most of a hot partition, as happens when the rows of a sort come nearly in order.
fn main_producer(output: &StageOutput, partition: usize) -> Option<Near> {
    let (&task, _) = output.hot.get(&partition)?.iter().max_by_key(|&(_, rows)| rows)?;
    Some(Near::Task { input: output.stage.number, task })
}
