//! What the planner knows of a finished stage's output. It takes a little for each task and for each partition.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use crossdock_plan::Partitioning;
use crossdock_protocol::{Manifest, Producers, StageId, WorkerId};
use itertools::Itertools;

use crate::estimate::Estimate;

pub(crate) struct StageOutput {
    pub stage: StageId,
    pub partitioning: Partitioning,
    /// Whether the tasks' outputs, end to end, hold the rows in an order that the query asked for.
    pub ordered: bool,
    /// Set if each task kept only so many rows, the first in some order.
    pub top_rows: Option<u64>,
    /// Whether the stage has not really run, because this is for `EXPLAIN`.
    pub is_estimated: bool,
    pub size: Estimate,
    pub decoded_bytes: u64,
    /// About the work in each partition. It is empty unless the output is partitioned.
    pub partition_bytes: Vec<u64>,
    /// The worker to which each partition was pushed. It is empty if they were not.
    pub homes: Arc<[WorkerId]>,
    /// How many workers have the outputs that were too small to go to their homes. Every reader must ask them all.
    pub collectors: usize,
    /// Together they are the whole output, in order.
    pub units: Vec<Unit>,
    /// By partition: the tasks that found it hot, and the rows that each has in it.
    pub hot: BTreeMap<usize, BTreeMap<u32, u64>>,
    /// Each sampled sort key, and the number of rows that it stands for.
    pub sample: Vec<(Bytes, u64)>,
}

/// One task's output, or one segment of an unusually large one. However the task's output is cut
/// into segments when it is computed again, its units still cover it exactly once.
pub(crate) struct Unit {
    pub task: u32,
    /// `None` stands for all.
    pub segments: Option<Range<u32>>,
    pub rows: u64,
    pub producer: Option<WorkerId>,
}

impl StageOutput {
    /// Takes in the winners' manifests, in task order. `readers` tasks should be able to have even shares.
    pub fn measure(&mut self, manifests: &[Arc<Manifest>], readers: u64) {
        let fair_rows = self.size.rows as u64 / readers;
        for (task, manifest) in (0..).zip(manifests) {
            self.add_units(task, manifest, fair_rows);
            for &(partition, rows) in &manifest.hot {
                self.hot.entry(partition as usize).or_default().insert(task, rows);
            }
            let rows_per_key = manifest.rows.div_ceil(manifest.sample.len().max(1) as u64);
            self.sample.extend(manifest.sample.iter().map(|key| (key.clone(), rows_per_key)));
        }
        if self.homes.is_empty() {
            let strays = manifests.iter().filter_map(|manifest| manifest.location.strays.first()?.holder);
            self.collectors = strays.unique().count();
        }
        if let Some(count) = self.partitioning.partitions() {
            let rows = rows_by_partition(manifests, count as usize);
            self.partition_bytes = rows.into_iter().map(|rows| self.work_in(rows)).collect();
        }
    }

    fn add_units(&mut self, task: u32, manifest: &Manifest, fair_rows: u64) {
        let producer = manifest.location.producer;
        let count = manifest.location.segments;
        if count <= 1 || manifest.rows <= 2 * fair_rows {
            return self.units.push(Unit { task, segments: None, rows: manifest.rows, producer });
        }
        self.units.extend((0..count).map(|segment| {
            let end = if segment + 1 == count { u32::MAX } else { segment + 1 };
            Unit { task, segments: Some(segment..end), rows: manifest.rows / u64::from(count), producer }
        }));
    }

    /// The work in that many rows. Encoded bytes would mislead: a hot key's rows pack very well.
    pub fn work_in(&self, rows: u64) -> u64 {
        (rows as f64 * self.decoded_bytes as f64 / self.size.rows.max(1.0)) as u64
    }

    /// Whether most of a partition's rows come from tasks that found it hot, and so did not send it home.
    pub fn is_hot(&self, partition: usize) -> bool {
        let rows = self.hot.get(&partition).map_or(0, |tasks| tasks.values().sum());
        self.work_in(rows) > self.partition_bytes[partition] / 2
    }

    /// Guesses how many rows each unit has in a partition.
    pub fn rows_by_unit(&self, partition: usize) -> Vec<u64> {
        let hot = self.hot.get(&partition);
        let hot_bytes = self.work_in(hot.map_or(0, |tasks| tasks.values().sum()));
        let other_bytes = self.partition_bytes[partition].saturating_sub(hot_bytes);
        let usual_share = other_bytes as f64 / self.decoded_bytes.max(1) as f64;
        let of_task = |units: &[Unit]| {
            let known = hot.and_then(|tasks| tasks.get(&units[0].task)).map(|rows| rows / units.len() as u64);
            vec![known.unwrap_or((units[0].rows as f64 * usual_share) as u64); units.len()]
        };
        self.units.chunk_by(|unit, next| unit.task == next.task).flat_map(of_task).collect()
    }

    pub fn producer_count(&self) -> usize {
        self.units.iter().filter_map(|unit| unit.producer).unique().count()
    }

    /// Whether some task's output is more than one unit.
    pub fn splits_tasks(&self) -> bool {
        self.units.iter().any(|unit| unit.segments.is_some())
    }

    /// Names those units in as few runs as it takes.
    pub fn producers_of(&self, units: impl Iterator<Item = usize>) -> Vec<Producers> {
        let named = units.map(|unit| {
            let Unit { task, segments, .. } = &self.units[unit];
            let whole = Producers::whole(*task..task + 1);
            Producers { segments: segments.clone().unwrap_or(whole.segments), ..whole }
        });
        let join = |run: Producers, next: Producers| {
            if run.tasks.end != next.tasks.start || run.segments != next.segments {
                return Err((run, next));
            }
            Ok(Producers { tasks: run.tasks.start..next.tasks.end, ..run })
        };
        named.coalesce(join).collect()
    }
}

/// Every task counts its hot partitions, but only some count the others. Those stand for the rest.
fn rows_by_partition(manifests: &[Arc<Manifest>], count: usize) -> Vec<u64> {
    let mut hot = vec![0; count];
    let mut counted = vec![0; count];
    for manifest in manifests {
        counted.iter_mut().zip(&manifest.partition_rows).for_each(|(total, rows)| *total += rows);
        for &(partition, rows) in &manifest.hot {
            hot[partition as usize] += rows;
            counted[partition as usize] -= manifest.partition_rows.get(partition as usize).unwrap_or(&0);
        }
    }
    let all_rows = manifests.iter().map(|manifest| manifest.rows).fold(0, u64::saturating_add);
    let ordinary_rows = u128::from(all_rows - hot.iter().sum::<u64>());
    let counted_rows = u128::from(counted.iter().sum::<u64>());
    let scaled = |rows: u64| (u128::from(rows) * ordinary_rows).checked_div(counted_rows);
    let even = ordinary_rows / count as u128;
    hot.into_iter().zip(counted).map(|(hot, counted)| hot + scaled(counted).unwrap_or(even) as u64).collect()
}
