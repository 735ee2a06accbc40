//! Runs joins and groupings bucket by bucket, where tables are bucketed by their key and that is quicker than a shuffle.
//!
//! A subtree's rows count as bucketed only if its key can be followed, unchanged, to every leaf that drives it. What is
//! not in the buckets is moved into them: files of an earlier partitioning, or the smaller side of a join.
//! `journal/joining-buckets-in-place.md` has the reasons and the figures.

use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, ExpressionKind, Partitioning, Relation, Scan, SourceId, TableColumn};
use itertools::Itertools;

use crate::StageGraph;
use crate::bucket_checks::misplaced_row;
use crate::buckets::{BucketedInput, BucketedLeaf, SplitsByBucket, bucket_of};
use crate::division::BucketTasks;
use crate::flow::{Flow, Hashed, Partitioned, Spread};
use crate::leaf::Leaf;
use crate::shape::WIDEST_EXCHANGE;

/// Sending a byte through an exchange costs about this many times as much as reading it from a table.
const EXCHANGE_COST: f64 = 1.5;

/// What an operator would do if it ignored the buckets.
pub(super) struct Shuffle {
    pub moved_bytes: u64,
    /// What the operator holds in memory, over all its tasks. A bucket cannot be subdivided, so each one's share must fit.
    pub held_bytes: u64,
}

/// What is left to be moved into the buckets.
#[derive(Clone, Copy, Default)]
pub(super) struct Unmoved {
    /// What it takes to compute those rows.
    pub work_bytes: u64,
    pub bytes: u64,
}

impl StageGraph {
    /// The numbers of buckets that the leaves behind `column` have.
    pub(super) fn bucket_counts(&self, relation: &Relation, flow: &Flow, column: usize) -> Vec<u32> {
        if let Some(hashed) = flow.hashed() {
            return Vec::from_iter(hashed.is_bucketed().then(|| hashed.partitions()));
        }
        let mut counts = Vec::new();
        for (leaf, origin) in driving_origins(relation, flow, column).into_iter().flatten() {
            match (leaf, origin.key) {
                (Leaf::Output(output), _) => counts.extend(bucket_count(&output.partitioning)),
                (_, Some(key)) => {
                    let buckets = leaf.splits().iter().flat_map(|split| &*split.buckets);
                    counts
                        .extend(buckets.filter(|it| it.field_id == key.field_id).map(|it| it.count).unique());
                }
                _ => {}
            }
        }
        counts
    }

    /// `flow`, as it would be if each task took whole buckets of `column`. `None` unless most of its rows are in those.
    pub(super) fn in_buckets(
        &self,
        relation: &Relation,
        flow: &Flow,
        column: usize,
        count: u32,
    ) -> Option<Flow> {
        if let Some(hashed) = flow.hashed() {
            let fits = hashed.is_bucketed() && hashed.partitions() == count;
            return hashed.positions_in(&[column]).filter(|_| fits).map(|_| flow.clone());
        }
        let bucketed = |(leaf, origin): (&Leaf, Origin)| match (leaf, origin.key) {
            _ if self.unbucketed.contains(&origin.source) => None,
            (Leaf::Output(output), _) => {
                let fits = output.partitioning == Partitioning::Bucket { column: origin.column, count };
                fits.then(|| (origin.source, BucketedLeaf::Output(output.clone())))
            }
            (_, key) => {
                let splits = SplitsByBucket::new(leaf, key?.field_id, count);
                Some((origin.source, BucketedLeaf::Files(Arc::new(splits))))
            }
        };
        let origins = driving_origins(relation, flow, column)?;
        let leaves = origins.into_iter().map(bucketed).collect::<Option<_>>()?;
        let input = BucketedInput { leaves, splittable: true };
        (input.stray_bytes() <= flow.work_bytes / 2).then(|| {
            let hashed = Hashed { keys: vec![vec![column]], inputs: Partitioned::Buckets(vec![input]) };
            Flow { spread: Spread::Hashed(hashed), ordered: false, ..flow.clone() }
        })
    }

    /// The time that the bucketed `flow` takes, as a share of the time that `shuffle` takes. `None` unless it is quicker.
    pub(super) fn time_in_place(&self, flow: &Flow, unmoved: Unmoved, shuffle: &Shuffle) -> Option<f64> {
        let inputs = flow.hashed()?.buckets();
        let held_bytes = flow.held_bytes.max(shuffle.held_bytes);
        if self.shape.subdivisions(inputs.first()?.count(), held_bytes) > 1 {
            return None;
        }
        let stray_bytes = flow.stray_bytes();
        let (to_move, to_read) = (unmoved.bytes.saturating_add(stray_bytes), unmoved.work_bytes);
        let tasks = flow.tasks(&self.shape);
        let cores = tasks.min(self.shape.cores.into());
        let span = BucketTasks::new(inputs, to_move, tasks, cores).span_bytes(cores) as f64;

        let (work, compute) = (flow.work_bytes.max(1) as f64, flow.compute_cost as f64);
        let moving = to_read as f64 + EXCHANGE_COST * to_move as f64;
        let in_place = span * (1.0 + compute / work) + moving / cores as f64;
        let shuffled = work + to_read as f64 + compute + EXCHANGE_COST * shuffle.moved_bytes as f64;
        Some(in_place * cores as f64 / shuffled).filter(|&share| share < 1.0)
    }

    /// For an operator that needs the rows which agree on `columns` in one task. Returns a flow that is in buckets of one of
    /// them only if the operator should run in those.
    pub(super) fn group_in_buckets(
        &mut self,
        input: &Relation,
        flow: Flow,
        columns: &[usize],
        shuffle: &Shuffle,
    ) -> Option<Flow> {
        let mut choices = Vec::new();
        for &column in columns.iter().filter(|_| flow.tasks(&self.shape) > 1) {
            for count in usable_counts(self.bucket_counts(input, &flow, column)) {
                let whole = self.in_buckets(input, &flow, column, count).filter(|it| it.stray_bytes() == 0);
                let Some(whole) = whole.and_then(|it| it.clustered_by(columns, &self.shape)) else {
                    continue;
                };
                choices.extend(
                    self.time_in_place(&whole, Unmoved::default(), shuffle).map(|time| (time, column, whole)),
                );
            }
        }
        let Some((_, column, whole)) = choices.into_iter().min_by(|one, other| one.0.total_cmp(&other.0))
        else {
            return Some(flow.forgetting_buckets());
        };
        self.check_buckets(input, &flow, column, whole.hashed()?.partitions()).map(|()| whole)
    }

    /// Starts to move those files of `relation` that are in none of `count` buckets of `column`.
    pub(super) fn move_strays(&mut self, relation: &mut Relation, flow: &Flow, column: usize, count: u32) {
        for (scan, column, key) in driving_scans(relation, flow, column) {
            let leaf = self.leaves[&scan.source].clone();
            let (placed, strays): (Vec<_>, Vec<_>) = leaf
                .splits()
                .iter()
                .cloned()
                .partition(|split| bucket_of(split, key.field_id, count).is_some());
            if strays.is_empty() {
                continue;
            }
            self.leaves.insert(scan.source, leaf.with_splits(placed));
            let source = self.add_leaf(leaf.with_splits(strays));
            let mut moved = Relation::Scan(Scan { source, ..scan.clone() });
            let flow = Flow::reading(source, &self.leaves[&source]).with_cost(self.own_cost(&moved));
            self.cut(&mut moved, flow, Partitioning::Bucket { column, count });
            add_branch(relation, scan.source, &moved);
        }
    }

    /// Returns `None` if it has started a check of the buckets of `relation`'s files.
    pub(super) fn check_buckets(
        &mut self,
        relation: &Relation,
        flow: &Flow,
        column: usize,
        count: u32,
    ) -> Option<()> {
        let mut is_checked = true;
        for (scan, _, key) in driving_scans(relation, flow, column) {
            if self.passed_checks.contains(&(scan.source, key.field_id, count)) {
                continue;
            }
            let leaf = &self.leaves[&scan.source];
            let Some((check, splits)) =
                self.checked_buckets.missing((scan.source, leaf.splits()), &key, count)
            else {
                // What all queries share may be forgotten, and this plan must not change its mind.
                self.passed_checks.insert((scan.source, key.field_id, count));
                continue;
            };
            let source =
                self.add_leaf(Leaf::files(splits, [key.data_type.clone(), DataType::Int32].as_slice()));
            let mut misplaced = misplaced_row(&scan, source, &key, count)?;
            let mut flow = Flow::reading(source, &self.leaves[&source]);
            flow.notes.push("checks the buckets of files that another program wrote".to_owned());
            self.cut_early(&mut misplaced, flow, Partitioning::Whole, Some(1));
            self.running_checks.insert(self.last_started(), check);
            is_checked = false;
        }
        is_checked.then_some(())
    }
}

/// The numbers of buckets worth trying, given those that the inputs have.
pub(super) fn usable_counts(mut counts: Vec<u32>) -> Vec<u32> {
    fn common_divisor(one: u32, other: u32) -> u32 {
        if other == 0 { one } else { common_divisor(other, one % other) }
    }
    counts.extend(counts.iter().copied().reduce(common_divisor));
    counts
        .into_iter()
        .filter(|&count| (2..=WIDEST_EXCHANGE).contains(&count.into()))
        .sorted()
        .dedup()
        .collect()
}

/// Whether some of the rows that drive `flow` have been moved into buckets already.
pub(super) fn has_moved_into_buckets(flow: &Flow) -> bool {
    let is_moved = |leaf: &Leaf| matches!(leaf, Leaf::Output(it) if bucket_count(&it.partitioning).is_some());
    flow.scattered().iter().any(|(_, leaf)| is_moved(leaf))
}

fn bucket_count(partitioning: &Partitioning) -> Option<u32> {
    if let Partitioning::Bucket { count, .. } = partitioning { Some(*count) } else { None }
}

/// A column of a leaf.
struct Origin<'a> {
    source: SourceId,
    column: usize,
    /// These two are `None` for an exchange.
    scan: Option<&'a Scan>,
    key: Option<&'a TableColumn>,
}

/// Where `column` comes from, if it comes from each of the leaves that drive a scattered flow, and from no other.
fn driving_origins<'a>(
    relation: &'a Relation,
    flow: &'a Flow,
    column: usize,
) -> Option<Vec<(&'a Leaf, Origin<'a>)>> {
    let leaves = Some(flow.scattered()).filter(|leaves| !leaves.is_empty())?;
    let origins = origins(relation, column).filter(|origins| origins.len() == leaves.len())?;
    let with_leaf = |origin: Origin<'a>| {
        leaves.iter().find(|(source, _)| *source == origin.source).map(|(_, leaf)| (leaf, origin))
    };
    origins.into_iter().map(with_leaf).collect()
}

/// The scans among the [`driving_origins`], each with the key's place in its output, and the key.
fn driving_scans(relation: &Relation, flow: &Flow, column: usize) -> Vec<(Scan, usize, TableColumn)> {
    let origins = driving_origins(relation, flow, column).into_iter().flatten();
    origins.filter_map(|(_, it)| Some((it.scan?.clone(), it.column, it.key?.clone()))).collect()
}

/// Every value of `column` has the bucket that it had in one of these leaves.
fn origins(relation: &Relation, column: usize) -> Option<Vec<Origin<'_>>> {
    match relation {
        Relation::Scan(scan) => {
            let key = Some(&scan.columns[scan.output[column]]);
            let has_buckets = key.is_some_and(|key| crossdock_keys::has_buckets(&key.data_type));
            has_buckets.then(|| vec![Origin { source: scan.source, column, scan: Some(scan), key }])
        }
        &Relation::Exchange { source, .. } => Some(vec![Origin { source, column, scan: None, key: None }]),
        Relation::Filter { input, .. } | Relation::Barrier { input, .. } => origins(input, column),
        Relation::Shortlist(shortlist) => origins(&shortlist.input, column),
        Relation::Project { input, columns } => origins(input, column_with_same_buckets(&columns[column])?),
        Relation::Union(inputs) => {
            let branches = inputs.iter().map(|input| origins(input, column)).collect::<Option<Vec<_>>>()?;
            Some(branches.into_iter().flatten().collect())
        }
        Relation::Join(_) => {
            let (input, columns) = super::reduction::follow(relation, &[column])?;
            origins(relation.inputs()[input], columns[0])
        }
        _ => None,
    }
}

/// Iceberg hashes an integer as 64 bits, and a decimal by its digits, so these casts keep a value's bucket.
fn column_with_same_buckets(value: &Expression) -> Option<usize> {
    let (ExpressionKind::Cast { .. }, [operand]) = (&value.kind, &value.operands[..]) else {
        return value.as_column();
    };
    let keeps_buckets = match (&operand.data_type, &value.data_type) {
        (DataType::Int32, DataType::Int64) => true,
        (DataType::Decimal128(digits, scale), DataType::Decimal128(more, same)) => {
            more >= digits && scale == same
        }
        _ => false,
    };
    column_with_same_buckets(operand).filter(|_| keeps_buckets)
}

/// Replaces the scan of `source` by its union with `branch`.
fn add_branch(relation: &mut Relation, source: SourceId, branch: &Relation) {
    match relation {
        Relation::Scan(scan) if scan.source == source => {
            *relation = Relation::Union(vec![super::take(relation), branch.clone()]);
        }
        _ => relation.inputs_mut().into_iter().for_each(|input| add_branch(input, source, branch)),
    }
}
