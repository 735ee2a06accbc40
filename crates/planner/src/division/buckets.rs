//! Turns buckets into tasks. Small neighbours are merged. A bucket that is hot, or one of too few, is split by the
//! row groups of its largest input, and each part reads the other inputs again.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::ops::Range;

use itertools::Itertools;

use super::{Slices, even_runs, total};
use crate::buckets::{BucketedInput, BucketedLeaf};
use crate::leaf::{Share, Slice};

/// Unless cores would idle, each part of a split bucket has at least this many times what it reads again.
const LEAST_OWN_OVER_REPEATED: u64 = 4;

/// A stage's tasks, each with its work, and the longest first.
pub(crate) struct BucketTasks {
    tasks: Vec<(u64, Slices)>,
    split_buckets: usize,
}

impl BucketTasks {
    /// Aims at `tasks` tasks. `unmoved_bytes` are still to be brought into the buckets, and are taken to spread evenly.
    pub fn new(inputs: &[BucketedInput], unmoved_bytes: u64, tasks: u64, cores: u64) -> Self {
        let count = inputs[0].count() as usize;
        let size = |bucket| {
            let sizes = inputs.iter().map(|input| input.bytes_in(bucket));
            sizes.fold(unmoved_bytes / count as u64, u64::saturating_add)
        };
        let sizes = (0..count).map(size).collect_vec();
        let (task_bytes, core_bytes) = ((total(&sizes) / tasks).max(1), total(&sizes) / tasks.min(cores));

        let mut all = Self { tasks: Vec::new(), split_buckets: 0 };
        let mut first_whole = 0;
        for bucket in 0..count {
            let splittable = inputs.iter().enumerate().filter(|(_, input)| input.splittable);
            let Some((own, index)) = splittable.map(|(index, input)| (input.bytes_in(bucket), index)).max()
            else {
                break;
            };
            let repeated = sizes[bucket] - own;
            let cheap_parts = own / task_bytes.max(repeated.saturating_mul(LEAST_OWN_OVER_REPEATED));
            let parts = cheap_parts.max(sizes[bucket] / core_bytes.max(repeated / 2).max(1));
            if parts > 1 {
                all.merge(inputs, &sizes, first_whole..bucket, task_bytes);
                all.split(inputs, index, bucket, parts, repeated);
                first_whole = bucket + 1;
            }
        }
        all.merge(inputs, &sizes, first_whole..count, task_bytes);
        all.tasks.sort_by_key(|(bytes, _)| Reverse(*bytes));
        all
    }

    /// The work of the busiest of `cores`, if each takes the next task when it is free.
    pub fn span_bytes(&self, cores: u64) -> u64 {
        let mut loads = BinaryHeap::from(vec![Reverse(0_u64); self.tasks.len().min(cores as usize)]);
        for (bytes, _) in &self.tasks {
            if let Some(mut least) = loads.peek_mut() {
                least.0 = least.0.saturating_add(*bytes);
            }
        }
        loads.into_iter().map(|load| load.0).max().unwrap_or(0)
    }

    pub fn into_portions(self, count: u32, notes: &mut Vec<String>) -> Vec<Slices> {
        notes.push(format!("read {count} buckets in place"));
        if self.split_buckets > 0 {
            notes.push(format!("split {} of the buckets among several tasks", self.split_buckets));
        }
        self.tasks.into_iter().map(|(_, slices)| slices).collect()
    }

    fn merge(&mut self, inputs: &[BucketedInput], sizes: &[u64], buckets: Range<usize>, task_bytes: u64) {
        let (first, sizes) = (buckets.start, &sizes[buckets]);
        for run in even_runs(sizes, (total(sizes).saturating_add(task_bytes / 2) / task_bytes).max(1)) {
            self.tasks.push((total(&sizes[run.clone()]), whole(inputs, first + run.start..first + run.end)));
        }
    }

    /// The leaves of the input at `index` are laid end to end, so that each of its rows goes to one part.
    fn split(&mut self, inputs: &[BucketedInput], index: usize, bucket: usize, parts: u64, repeated: u64) {
        let leaves = &inputs[index].leaves;
        let units = |(_, leaf): &(_, BucketedLeaf)| match leaf {
            BucketedLeaf::Files(splits) => splits.weights_in(bucket).to_vec(),
            BucketedLeaf::Output(output) => {
                output.rows_by_unit(bucket).into_iter().map(|rows| output.work_in(rows)).collect()
            }
        };
        let units = leaves.iter().map(units).collect_vec();
        let weights = units.concat();
        let runs = if weights.is_empty() { vec![Range::default()] } else { even_runs(&weights, parts) };
        self.split_buckets += usize::from(runs.len() > 1);
        for run in runs {
            let (mut slices, mut before) = (whole(inputs, bucket..bucket + 1), 0);
            for ((source, leaf), units) in leaves.iter().zip(&units) {
                let [start, end] =
                    [run.start, run.end].map(|unit| unit.saturating_sub(before).min(units.len()));
                before += units.len();
                slices.insert(*source, part(leaf, bucket, start..end));
            }
            self.tasks.push((total(&weights[run]).saturating_add(repeated), slices));
        }
    }
}

fn whole(inputs: &[BucketedInput], buckets: Range<usize>) -> Slices {
    let slice = |leaf: &BucketedLeaf| match leaf {
        BucketedLeaf::Files(splits) => Slice::Units(splits.starts[buckets.start]..splits.starts[buckets.end]),
        BucketedLeaf::Output(_) => {
            Slice::Partitions { partitions: buckets.clone(), share: None, subdivision: None }
        }
    };
    inputs.iter().flat_map(|input| &input.leaves).map(|(source, leaf)| (*source, slice(leaf))).collect()
}

/// Some of the `units` that a leaf has in one bucket.
fn part(leaf: &BucketedLeaf, bucket: usize, units: Range<usize>) -> Slice {
    match leaf {
        BucketedLeaf::Files(splits) => {
            Slice::Units(splits.starts[bucket] + units.start..splits.starts[bucket] + units.end)
        }
        BucketedLeaf::Output(output) => {
            let rows = output.rows_by_unit(bucket)[units.clone()].iter().sum();
            let share = Some(Share { units: units.collect(), rows });
            Slice::Partitions { partitions: bucket..bucket + 1, share, subdivision: None }
        }
    }
}
