//! Applies the cardinality estimator to the tree, starting from the tables' statistics.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_plan::cardinality::{
    ColumnEstimate, ColumnEstimates, KeySide, TableEstimate, UNKNOWN_COUNT, joined_rows, number,
    pairs_per_match,
};
use crossdock_plan::{Expression, SharedId};

use crate::tree::{Column, ColumnSet, Node, Operator, Scalar, Source, StoredTable, Tree};

/// Stored in fewer bits a row than this, a column can only be codes from a dictionary.
const MAX_CODE_BITS: f64 = 14.0;
/// Under one bit a row, a column is stored as runs or cycles, and its size says nothing more.
const VALUES_IN_RUNS: f64 = 10.0;

/// Scanning a table again costs about as much as reading a spooled copy of it.
pub fn is_cheap(node: &Node) -> bool {
    const MAX_OPERATORS: usize = 12;
    let is_simple = |node: &Node| {
        matches!(
            node.operator,
            Operator::Read { .. } | Operator::Filter(_) | Operator::Map(_) | Operator::Union(_)
        )
    };
    node.nodes().all(is_simple) && node.nodes().count() <= MAX_OPERATORS && !node.is_unrepeatable()
}

impl StoredTable {
    /// Adds what is known of the columns at these positions.
    pub fn add_estimates(&self, positions: &[usize], estimate: &mut TableEstimate) {
        let known = positions
            .iter()
            .filter_map(|&position| Some((self.columns[position].name.clone(), self.estimate(position)?)));
        estimate.columns.extend(known);
    }

    pub fn estimated_rows(&self) -> f64 {
        self.statistics.rows.max(1) as f64
    }

    fn estimate(&self, position: usize) -> Option<ColumnEstimate> {
        let statistics = self.statistics.columns.get(position)?;
        let data_type = &self.columns[position].data_type;
        let rows = self.estimated_rows();
        let range = statistics.min.as_ref().and_then(number).zip(statistics.max.as_ref().and_then(number));
        let code_bits =
            statistics.stored_bytes.filter(|&bytes| bytes > 0).map(|bytes| bytes as f64 * 8.0 / rows);
        let domain = match (range, code_bits) {
            (Some((min, max)), _) if data_type.is_integer() || *data_type == DataType::Date32 => {
                max - min + 1.0
            }
            (_, Some(..1.0)) => VALUES_IN_RUNS,
            (_, Some(bits @ ..MAX_CODE_BITS)) => bits.exp2(),
            _ => rows,
        };
        Some(ColumnEstimate {
            domain: domain.min(rows).max(1.0),
            source_rows: rows,
            range,
            null_share: statistics.nulls.unwrap_or(0) as f64 / rows,
            is_computed: false,
        })
    }
}

/// For a tree that is still being bound, in which each definition reads only earlier ones.
pub fn estimated_rows(tree: &Tree, node: &Node) -> f64 {
    let mut estimator = Estimator::default();
    if node.nodes().any(|node| matches!(node.operator, Operator::Read { source: Source::Shared(_), .. })) {
        (0..tree.shared.len()).for_each(|id| estimator.learn_definition(tree, SharedId(id)));
    }
    estimator.rows_from_scratch(node)
}

/// Is told of each operator once, inputs first.
#[derive(Clone, Default)]
pub struct Estimator {
    pub columns: ColumnEstimates,
    /// The rows and columns of each shared definition.
    pub shared: HashMap<SharedId, (f64, Vec<Column>)>,
}

impl Estimator {
    /// The rows of `node`, given those of its inputs.
    pub fn rows(&mut self, node: &Node, inputs: &[f64]) -> f64 {
        let input = inputs.first().copied().unwrap_or(1.0);
        let rows = match &node.operator {
            Operator::Read { source, columns } => self.read(source, columns),
            Operator::Filter(conditions) => conditions
                .iter()
                .fold(input, |rows, condition| rows * self.columns.restrict(condition, input)),
            Operator::Map(columns) => {
                for (column, value) in columns {
                    self.columns.set(column.0, self.columns.of(value, input));
                }
                input
            }
            Operator::Expand(columns) => input * columns[0].1.len() as f64,
            Operator::Join { kind, conditions, .. } => joined_rows(
                *kind,
                input,
                inputs[1],
                input * inputs[1] * self.match_share(node, conditions, inputs),
            ),
            Operator::Aggregate { keys, calls } => {
                let groups = self.columns.aggregate(keys.iter().map(|key| key.0), input);
                calls
                    .iter()
                    .for_each(|(column, _)| self.columns.set(column.0, ColumnEstimate::computed(groups)));
                groups
            }
            Operator::Window { partition, calls, .. } => {
                for (column, call) in calls {
                    self.columns.set(
                        column.0,
                        self.columns.of_window(call, partition.iter().map(|key| key.0), input),
                    );
                }
                input
            }
            Operator::Unnest(lists) => {
                let rows = input * UNKNOWN_COUNT;
                lists
                    .iter()
                    .for_each(|(column, _)| self.columns.set(column.0, ColumnEstimate::computed(rows)));
                rows
            }
            Operator::Limit { fetch: Some(fetch), .. } => input.min(*fetch as f64),
            Operator::Union(columns) => self.union(columns, inputs.iter().sum()),
            Operator::InBlocks(_) | Operator::LimitBy(_) => input,
            Operator::Recursion { .. } => inputs.iter().sum::<f64>() * UNKNOWN_COUNT,
            Operator::Sort(_) | Operator::Barrier(_) | Operator::Limit { .. } => input,
        };
        rows.max(1.0)
    }

    /// Starts again from the leaves, which forgets what the operators above `node` had narrowed.
    pub fn rows_from_scratch(&mut self, node: &Node) -> f64 {
        let inputs: Vec<_> = node.inputs.iter().map(|input| self.rows_from_scratch(input)).collect();
        self.rows(node, &inputs)
    }

    /// Estimates a shared definition, for those that read it.
    pub fn learn_definition(&mut self, tree: &Tree, id: SharedId) {
        let output = &tree.shared[id.0].output;
        let rows = self.rows_from_scratch(&output.node);
        self.shared.insert(id, (rows, output.columns.clone()));
    }

    fn read(&mut self, source: &Source, columns: &[(Column, usize)]) -> f64 {
        let rows = match source {
            Source::Table(table) => table.estimated_rows(),
            Source::Rows(rows) => rows.num_rows() as f64,
            Source::Series { count, .. } => *count as f64,
            Source::Shared(id) => self.shared[id].0,
            Source::PreviousRound => UNKNOWN_COUNT,
        };
        for &(column, position) in columns {
            let estimate = match source {
                Source::Table(table) => table.estimate(position),
                Source::Shared(id) => self.columns.get(self.shared[id].1[position].0),
                _ => None,
            };
            self.columns.set(column.0, estimate.unwrap_or(ColumnEstimate::unknown(rows.max(1.0))));
        }
        rows
    }

    pub fn groups(&self, keys: &[Column], rows: f64) -> f64 {
        self.columns.groups(keys.iter().map(|key| key.0), rows)
    }

    fn union(&mut self, columns: &[(Column, Vec<Column>)], rows: f64) -> f64 {
        for (column, sources) in columns {
            let estimate =
                ColumnEstimate::of_union(sources.iter().map(|source| self.columns.get(source.0)), rows);
            self.columns.set(column.0, estimate);
        }
        rows
    }

    /// The share of all pairs of rows that match.
    fn match_share(&self, join: &Node, conditions: &[Expression], inputs: &[f64]) -> f64 {
        self.share_of_pairs(conditions, &join.inputs[1].defined(), inputs[0], inputs[1])
    }

    /// The same for a join that is not built yet. `right` holds the columns of its right side.
    pub fn share_of_pairs(
        &self,
        conditions: &[Expression],
        right: &ColumnSet,
        left_rows: f64,
        right_rows: f64,
    ) -> f64 {
        let side = |value, rows| KeySide { column: self.columns.of(value, rows), rows };
        let keys = conditions.iter().filter_map(|condition| condition.as_join_key(right));
        let others = conditions.iter().filter(|condition| condition.as_join_key(right).is_none());
        others.map(|condition| self.columns.share(condition, left_rows)).product::<f64>()
            / pairs_per_match(keys.map(|(right, left, _)| (side(left, left_rows), side(right, right_rows))))
    }
}
