//! A trial: the rows of a join's hot keys are never shuffled.
//!
//! A sample names the hot keys. The small side's rows with those keys are broadcast, and the large
//! side's scan joins and aggregates its own on the spot. Only cold rows are partitioned. It handles
//! one aggregate over an inner join of two large scans, which is enough to measure the idea.

use arrow::datatypes::DataType;
use crossdock_expression::aggregate::state_types;
use crossdock_plan::*;
use crossdock_protocol::StageId;

use super::take;
use crate::StageGraph;
use crate::flow::Flow;
use crate::leaf::Leaf;

const SAMPLED_SPLITS: usize = 12;
const ROWS_FROM_EACH: u64 = 4096;
const HOT_KEYS: u64 = 8;

#[derive(Default)]
pub(crate) struct HotKeys {
    step: u8,
    /// Exchanges that the next step reads: the keys, then the small side's rows, then the hot groups.
    pub kept: Vec<Relation>,
    /// A stage, its own output, and its diverted one.
    pub diverting: Vec<(StageId, SourceId, SourceId)>,
    pub read_once: Option<SourceId>,
    large_is_left: bool,
    partitions: u32,
}

impl StageGraph {
    /// `None` while one of its stages runs.
    pub(super) fn join_hot_keys_in_place(&mut self, aggregate: &mut Aggregate) -> Option<()> {
        let states = aggregate.calls.iter().map(state_types).collect::<Option<Vec<_>>>();
        let (Relation::Join(join), Some(states)) = (&mut aggregate.input, states) else { return Some(()) };
        if let Some(mut last) = self.hot_keys.kept.last().cloned() {
            self.place(&mut last)?;
        }
        let large = if self.hot_keys.large_is_left { Side::Left } else { Side::Right };
        match self.hot_keys.step {
            0 => {
                let (left, right) = (self.bytes(&join.left), self.bytes(&join.right));
                let is_plain = |side: &Relation| {
                    side.nodes().all(|node| {
                        matches!(node, Relation::Scan(Scan { filter: None, .. }) | Relation::Project { .. })
                    })
                };
                let fits = join.kind == JoinKind::Inner
                    && join.keys.len() == 1
                    && is_plain(&join.left)
                    && is_plain(&join.right);
                let large = if left > right { Side::Left } else { Side::Right };
                let sample = (fits && left.min(right) > 64 << 20)
                    .then(|| self.sample(join.side(large), join.keys[0].column(large)));
                let Some(mut keys) = sample.flatten() else { return Some(()) };
                self.cut(&mut keys, Flow::single(1 << 20), Partitioning::Whole);
                self.hot_keys.kept.push(keys);
                self.hot_keys.large_is_left = left > right;
                self.hot_keys.partitions = self.shape.partitions_for(left + right, left.min(right));
            }
            1 => {
                let keys = self.hot_keys.kept[0].clone();
                let (mut hot, flow) = self.divert(join, large.other(), keys)?;
                let types = hot.types();
                *join.side_mut(large.other()) = self.cut_diverting(&mut hot, flow, types)?;
                self.hot_keys.kept.push(hot);
            }
            2 => {
                let (small, keys) = (self.hot_keys.kept.pop()?, self.hot_keys.kept.pop()?);
                let (rows, flow) = self.divert(join, large, keys)?;
                let types = rows.types();
                let mut hot_join = join.clone();
                hot_join.build = large.other();
                (*hot_join.side_mut(large), *hot_join.side_mut(large.other())) = (rows, small);
                let mut groups = Relation::Aggregate(Box::new(Aggregate {
                    input: Relation::Join(hot_join),
                    keys: aggregate.keys.clone(),
                    calls: aggregate.calls.clone(),
                    phase: AggregatePhase::Partial { state_types: states.concat() },
                }));
                *join.side_mut(large) = self.cut_diverting(&mut groups, flow, types)?;
                self.hot_keys.kept.push(groups);
            }
            _ => return Some(()),
        }
        self.hot_keys.step += 1;
        None
    }

    /// The commonest values of a column in the first rows of a few evenly spaced splits.
    fn sample(&mut self, mut relation: &Relation, mut column: usize) -> Option<Relation> {
        while let Relation::Project { input, columns } = relation {
            (relation, column) = (input, columns[column].as_column()?);
        }
        let Relation::Scan(scan) = relation else { return None };
        let Leaf::Files { splits, row_bytes, .. } = self.leaves[&scan.source].clone() else { return None };
        let key = scan.columns[scan.output[column]].clone();
        let parts = splits.iter().step_by(splits.len().div_ceil(SAMPLED_SPLITS)).map(|split| {
            let source = self.new_source();
            let split = FileSplit { range: split.range.start..split.range.start + 1024, ..split.clone() };
            self.leaves
                .insert(source, Leaf::Files { splits: [split].into(), rows: ROWS_FROM_EACH, row_bytes });
            let scan = Scan { source, columns: vec![key.clone()], output: vec![0], ..scan.clone() };
            Relation::Limit { input: Box::new(Relation::Scan(scan)), skip: 0, fetch: Some(ROWS_FROM_EACH) }
        });
        let count = AggregateCall {
            function: "count".into(),
            arguments: vec![],
            filter: None,
            distinct: false,
            order: vec![],
            data_type: DataType::Int64,
        };
        let input = Relation::Union(parts.collect());
        let counts = Relation::Aggregate(Box::new(Aggregate {
            input,
            keys: vec![0],
            calls: vec![count],
            phase: AggregatePhase::Complete,
        }));
        let keys = vec![SortKey { column: 1, descending: true, nulls_first: false }];
        Some(Relation::Sort { input: Box::new(counts), keys, limit: Some(HOT_KEYS) })
    }

    /// Takes one side out of the join, and returns its hot rows.
    fn divert(&mut self, join: &mut Join, side: Side, keys: Relation) -> Option<(Relation, Flow)> {
        let flow = self.place(join.side_mut(side))?;
        let (left, column) = (take(join.side_mut(side)), join.keys[0].column(side));
        let marked = Join {
            output: (0..=left.types().len()).collect(),
            left,
            right: keys,
            kind: JoinKind::Mark,
            keys: vec![JoinKey { left: column, right: 0, nulls_match: false }],
            residual: None,
            build: Side::Right,
        };
        let output = Partitioning::Hash { columns: vec![column], count: self.hot_keys.partitions };
        Some((Relation::Divert { input: Box::new(Relation::Join(Box::new(marked))), output }, flow))
    }
}
