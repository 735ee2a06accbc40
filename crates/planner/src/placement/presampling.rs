//! Samples the keys of a sort ahead of it, where that costs less than writing its rows out a second time.
//!
//! That holds for a whole table or series: its rows are known to be many, and its key columns can be read alone.
//! Behind a filter or a join the rows may prove to be few, and finding them twice would double the query's cost.

use arrow::datatypes::DataType;
use crossdock_plan::{
    BinaryOperator, Expression, ExpressionKind, FileFormat, Partitioning, Relation, Scan, SortKey, SourceId,
};
use itertools::Itertools;

use super::order::SAMPLES_PER_RANGE;
use crate::StageGraph;
use crate::division::choose_bounds;
use crate::flow::Flow;
use crate::leaf::Leaf;

/// A table may be stored in the order of the keys, so each range should get rows of several sampled splits.
const SPLITS_PER_RANGE: usize = 8;

/// Returns the leaf behind `relation`, if that only computes columns from every row of a table or a series.
pub(super) fn whole_leaf(graph: &StageGraph, relation: &Relation) -> Option<SourceId> {
    match relation {
        Relation::Project { input, .. } => whole_leaf(graph, input),
        Relation::Scan(scan) if scan.filter.is_none() && scan.files.format == FileFormat::Parquet => {
            Some(scan.source)
        }
        Relation::Exchange { source, .. } if matches!(graph.leaves.get(source), Some(Leaf::Series(_))) => {
            Some(*source)
        }
        _ => None,
    }
}

impl StageGraph {
    /// Starts the sample of `leaf`. Once that has finished, starts to divide `input` into `count` ranges.
    pub(super) fn partition_by_presample(
        &mut self,
        input: &mut Relation,
        flow: Flow,
        leaf: SourceId,
        keys: &[SortKey],
        count: u64,
    ) {
        let Some(sample) = self.presamples.get(&leaf) else {
            return self.start_presample(input, leaf, keys, count);
        };
        let Some((_, output)) = self.output_behind(sample) else { return };
        self.presamples.remove(&leaf);
        self.cut(
            input,
            flow,
            Partitioning::Range { keys: keys.to_vec(), bounds: choose_bounds(&output, count) },
        );
    }

    fn start_presample(&mut self, input: &Relation, leaf: SourceId, keys: &[SortKey], count: u64) {
        let source = self.add_leaf(self.leaves[&leaf].thinned(SPLITS_PER_RANGE * count as usize));
        let size = SAMPLES_PER_RANGE * count;
        let chance = size as f64 / self.leaf_size(source).rows.max(1.0);
        let types = input.types();
        let values = keys.iter().map(|key| Expression::column(key.column, types[key.column].clone()));
        let mut sample = sampled(input, values.collect(), source, chance);
        let keys = keys.iter().enumerate().map(|(column, key)| SortKey { column, ..*key }).collect();
        let flow = Flow::reading(source, &self.leaves[&source]);
        self.cut(&mut sample, flow, Partitioning::Sampled { keys, size: size as u32 });
        self.presamples.insert(leaf, sample);
    }
}

/// Computes `values` for rows of `relation` that are drawn with that `chance`. It reads `source` instead of its
/// own leaf, and only the columns that it needs.
fn sampled(relation: &Relation, values: Vec<Expression>, source: SourceId, chance: f64) -> Relation {
    let needed = values.iter().flat_map(Expression::columns).sorted_unstable().dedup().collect_vec();
    let input = match relation {
        Relation::Project { input, columns } => {
            sampled(input, needed.iter().map(|&column| columns[column].clone()).collect(), source, chance)
        }
        Relation::Scan(scan) => {
            let stored = needed.iter().map(|&column| scan.output[column]);
            let read = stored.clone().sorted_unstable().dedup().collect_vec();
            let columns = read.iter().map(|&column| scan.columns[column].clone()).collect();
            let output = stored.map(|column| position(&read, column)).collect();
            drawn(Relation::Scan(Scan { source, columns, output, ..scan.clone() }), chance)
        }
        series => drawn(Relation::Exchange { source, types: series.types() }, chance),
    };
    let columns = values.iter().map(|value| value.with_columns_moved(&|column| position(&needed, column)));
    Relation::Project { input: Box::new(input), columns: columns.collect() }
}

fn position(sorted: &[usize], column: usize) -> usize {
    sorted.partition_point(|&other| other < column)
}

fn drawn(input: Relation, chance: f64) -> Relation {
    let random = Expression {
        kind: ExpressionKind::Call { function: "random".to_owned(), volatile: true },
        operands: Vec::new(),
        data_type: DataType::Float64,
    };
    let predicate = Expression::predicate(random, BinaryOperator::Less, Expression::literal(chance.into()));
    Relation::Filter { input: Box::new(input), predicate }
}
