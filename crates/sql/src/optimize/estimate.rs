//! Guesses how many rows an operator gives, from row counts and each column's range.
//!
//! Conditions are taken to be independent, and values to be spread evenly.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind, SharedId, UnaryOperator};
use datafusion_common::ScalarValue;

use crate::ColumnStatistics;
use crate::tree::{Column, ColumnSet, Node, Operator, Scalar, Source, Tree};

/// The share of rows that pass a condition about which nothing is known.
const UNKNOWN_SHARE: f64 = 0.3;
const PATTERN_SHARE: f64 = 0.1;
/// Outer joins make nulls that no table's statistics count.
const MIN_NULL_SHARE: f64 = 0.05;
/// The elements of a list, the rounds of a recursion, or the values of a function.
const UNKNOWN_COUNT: f64 = 10.0;
/// A semi join is written to drop rows, so it is never expected to keep them all.
const MAX_SEMI_SHARE: f64 = 0.7;
/// Stored in fewer bits a row than this, a column can only be codes from a dictionary.
const MAX_CODE_BITS: f64 = 14.0;
/// Under one bit a row, a column is stored as runs or cycles, and its size says nothing more.
const VALUES_IN_RUNS: f64 = 10.0;

/// What is known of a column's values.
#[derive(Clone, Copy)]
pub struct Spread {
    /// How many different values the rows are drawn from. Filtering other columns leaves it alone.
    pub domain: f64,
    /// The rows of the table or aggregation that the column comes from, before any filter.
    pub source_rows: f64,
    pub range: Option<(f64, f64)>,
    null_share: f64,
}

impl Spread {
    fn unknown(rows: f64) -> Self {
        Self { domain: rows, source_rows: rows, range: None, null_share: 0.0 }
    }

    fn of_stored(statistics: &ColumnStatistics, data_type: &DataType, rows: f64) -> Self {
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
        Self {
            domain: domain.min(rows).max(1.0),
            source_rows: rows,
            range,
            null_share: statistics.nulls.unwrap_or(0) as f64 / rows,
        }
    }
}

/// A value's place on a line, if its type has one.
fn number(value: &ScalarValue) -> Option<f64> {
    let number = match *value {
        ScalarValue::Int16(value) => value?.into(),
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value?.into(),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value? as f64,
        ScalarValue::Float32(value) => value?.into(),
        ScalarValue::Float64(value) => value?,
        ScalarValue::Decimal128(value, _, scale) => value? as f64 / 10_f64.powi(scale.into()),
        _ => return None,
    };
    number.is_finite().then_some(number)
}

/// One side of an equality between two inputs.
#[derive(Clone, Copy)]
pub struct KeySide {
    pub spread: Spread,
    pub rows: f64,
}

impl KeySide {
    pub fn distinct(self) -> f64 {
        self.spread.domain.min(self.rows)
    }
}

/// One pair of rows in this many matches on all of `keys`.
///
/// A key is taken to refer to the smaller table, whose rows each have a value of their own. So
/// several keys together cannot have more combinations than that table has rows.
pub fn pairs_per_match(keys: impl Iterator<Item = (KeySide, KeySide)>) -> f64 {
    let (mut product, mut combinations) = (1.0, 1.0_f64);
    for (left, right) in keys {
        let smaller = if left.spread.source_rows <= right.spread.source_rows { left } else { right };
        let values = left.spread.domain.min(right.spread.domain).max(smaller.distinct());
        product *= values;
        combinations = combinations.max(values).max(smaller.spread.source_rows);
    }
    combinations.min(product)
}

/// The rows of a join, given how many pairs match.
pub fn joined_rows(kind: JoinKind, left_rows: f64, right_rows: f64, matches: f64) -> f64 {
    let rows = match kind {
        JoinKind::Inner => matches,
        JoinKind::Left => matches.max(left_rows),
        JoinKind::Right | JoinKind::Full => matches.max(left_rows).max(right_rows),
        JoinKind::Semi => matches.min(left_rows * MAX_SEMI_SHARE),
        JoinKind::Anti => (left_rows - matches).max(left_rows * UNKNOWN_SHARE),
        JoinKind::Mark | JoinKind::Single => left_rows,
    };
    rows.clamp(1.0, 1e30)
}

/// Is told of each operator once, inputs first.
#[derive(Default)]
pub struct Estimator {
    spreads: HashMap<Column, Spread>,
    /// The rows and columns of each shared definition.
    pub shared: HashMap<SharedId, (f64, Vec<Column>)>,
}

impl Estimator {
    /// A value computed from one column is taken to have that column's variety.
    pub fn spread(&self, value: &Expression, rows: f64) -> Spread {
        if let Some(column) = value.identity() {
            return self.spreads.get(&column).copied().unwrap_or(Spread::unknown(rows));
        }
        let spreads = value
            .reads()
            .into_iter()
            .map(|column| self.spreads.get(&column).copied().unwrap_or(Spread::unknown(rows)));
        let widest = spreads
            .max_by(|left, right| left.domain.total_cmp(&right.domain))
            .unwrap_or(Spread::unknown(1.0));
        Spread { range: None, ..widest }
    }

    /// The rows of `node`, given those of its inputs.
    pub fn rows(&mut self, node: &Node, inputs: &[f64]) -> f64 {
        let input = inputs.first().copied().unwrap_or(1.0);
        let rows = match &node.operator {
            Operator::Read { source, columns } => self.read(source, columns),
            Operator::Filter(conditions) => {
                conditions.iter().fold(input, |rows, condition| rows * self.restrict(condition, input))
            }
            Operator::Map(columns) => {
                columns
                    .iter()
                    .for_each(|(column, value)| _ = self.spreads.insert(*column, self.spread(value, input)));
                input
            }
            Operator::Expand(columns) => input * columns[0].1.len() as f64,
            Operator::Join { kind, conditions, .. } => joined_rows(
                *kind,
                input,
                inputs[1],
                input * inputs[1] * self.match_share(node, conditions, inputs),
            ),
            Operator::Aggregate { keys, .. } => self.aggregate(keys, input),
            Operator::Limit { fetch: Some(fetch), .. } => input.min(*fetch as f64),
            Operator::Union(columns) => self.union(columns, inputs.iter().sum()),
            Operator::Recursion { .. } | Operator::Unnest(_) => inputs.iter().sum::<f64>() * UNKNOWN_COUNT,
            Operator::Window { .. } | Operator::Sort(_) | Operator::Limit { .. } => input,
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
            Source::Table(table) => table.statistics.rows.max(1) as f64,
            Source::Rows(rows) => rows.num_rows() as f64,
            Source::Series { count, .. } => *count as f64,
            Source::Shared(id) => self.shared[id].0,
            Source::PreviousRound => UNKNOWN_COUNT,
        };
        for &(column, position) in columns {
            let spread = match source {
                Source::Table(table) => table.statistics.columns.get(position).map(|statistics| {
                    Spread::of_stored(statistics, &table.columns[position].data_type, rows)
                }),
                Source::Shared(id) => self.spreads.get(&self.shared[id].1[position]).copied(),
                _ => None,
            };
            self.spreads.insert(column, spread.unwrap_or(Spread::unknown(rows.max(1.0))));
        }
        rows
    }

    /// Keys from one table have no more combinations than it has rows.
    pub fn groups(&self, keys: &[Column], rows: f64) -> f64 {
        let mut combinations: Vec<(f64, f64)> = Vec::new();
        for key in keys {
            let spread = self.spreads.get(key).copied().unwrap_or(Spread::unknown(rows));
            match combinations.iter_mut().find(|(source_rows, _)| *source_rows == spread.source_rows) {
                Some((source_rows, count)) => *count = source_rows.min(*count * spread.domain),
                None => combinations.push((spread.source_rows, spread.domain)),
            }
        }
        combinations.iter().map(|(_, count)| count).product::<f64>().min(rows)
    }

    fn aggregate(&mut self, keys: &[Column], rows: f64) -> f64 {
        let groups = self.groups(keys, rows);
        for key in keys {
            self.spreads.entry(*key).and_modify(|spread| spread.source_rows = groups.max(spread.domain));
        }
        groups
    }

    fn union(&mut self, columns: &[(Column, Vec<Column>)], rows: f64) -> f64 {
        for (column, sources) in columns {
            let domains =
                sources.iter().map(|source| self.spreads.get(source).map_or(rows, |spread| spread.domain));
            let domain = domains.fold(1.0, f64::max);
            let source_rows = sources
                .iter()
                .filter_map(|source| self.spreads.get(source))
                .map(|spread| spread.source_rows)
                .fold(domain, f64::max);
            self.spreads.insert(*column, Spread { domain, ..Spread::unknown(source_rows) });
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
        let side = |value, rows| KeySide { spread: self.spread(value, rows), rows };
        let keys = conditions.iter().filter_map(|condition| condition.as_join_key(right));
        let others = conditions.iter().filter(|condition| condition.as_join_key(right).is_none());
        others.map(|condition| self.share(condition, left_rows)).product::<f64>()
            / pairs_per_match(keys.map(|(right, left, _)| (side(left, left_rows), side(right, right_rows))))
    }

    /// Like `share`, and narrows the column's spread, so that two bounds make one range.
    fn restrict(&mut self, condition: &Expression, rows: f64) -> f64 {
        let share = self.share(condition, rows);
        let column =
            condition.operands.first().and_then(Scalar::identity).filter(|_| condition.reads().len() == 1);
        if let Some(spread) = column.and_then(|column| self.spreads.get_mut(&column)) {
            spread.domain = (spread.domain * share).max(1.0);
            spread.null_share = 0.0;
            let bound = condition.operands.get(1).and_then(Expression::as_literal).and_then(number);
            if let (Some((min, max)), Some(bound), ExpressionKind::Binary(operator)) =
                (&mut spread.range, bound, &condition.kind)
            {
                match operator {
                    BinaryOperator::Less | BinaryOperator::LessOrEqual => *max = max.min(bound),
                    BinaryOperator::Greater | BinaryOperator::GreaterOrEqual => *min = min.max(bound),
                    _ => {}
                }
            }
        }
        share
    }

    /// The share of `rows` rows that pass `condition`.
    pub fn share(&self, condition: &Expression, rows: f64) -> f64 {
        let spread = |index: usize| self.spread(&condition.operands[index], rows);
        let share = |index: usize| self.share(&condition.operands[index], rows);
        let equal = || {
            1.0 / if condition.operands[0].identity().is_some() {
                spread(0).domain
            } else {
                spread(0).domain.min(UNKNOWN_COUNT)
            }
        };
        let share = match condition.kind {
            ExpressionKind::Binary(BinaryOperator::And) => share(0) * share(1),
            ExpressionKind::Binary(BinaryOperator::Or) => 1.0 - (1.0 - share(0)) * (1.0 - share(1)),
            ExpressionKind::Unary(UnaryOperator::Not) => 1.0 - share(0),
            ExpressionKind::Unary(UnaryOperator::IsNull) => spread(0).null_share.max(MIN_NULL_SHARE),
            ExpressionKind::Unary(UnaryOperator::IsNotNull) => 1.0 - spread(0).null_share,
            ExpressionKind::Binary(BinaryOperator::Equal | BinaryOperator::IsNotDistinctFrom) => {
                equal().min(1.0 / spread(1).domain)
            }
            ExpressionKind::Binary(BinaryOperator::NotEqual | BinaryOperator::IsDistinctFrom) => {
                (1.0 - equal()).max(UNKNOWN_SHARE)
            }
            ExpressionKind::InList => equal() * (condition.operands.len() - 1) as f64,
            ExpressionKind::Like { .. } => PATTERN_SHARE,
            ExpressionKind::Binary(operator) => {
                range_share(spread(0), operator, &condition.operands[1]).unwrap_or(UNKNOWN_SHARE)
            }
            _ => condition.as_boolean().map_or(UNKNOWN_SHARE, f64::from),
        };
        share.clamp(1e-12, 1.0)
    }
}

fn range_share(spread: Spread, operator: BinaryOperator, bound: &Expression) -> Option<f64> {
    let ((min, max), bound) = (spread.range?, number(bound.as_literal()?)?);
    let below = if max > min { (bound - min) / (max - min) } else { f64::from(bound > min) };
    let one_value = 1.0 / spread.domain;
    match operator {
        BinaryOperator::Less => Some(below),
        BinaryOperator::LessOrEqual => Some(below.max(0.0) + one_value),
        BinaryOperator::Greater => Some(1.0 - below),
        BinaryOperator::GreaterOrEqual => Some((1.0 - below).max(0.0) + one_value),
        _ => None,
    }
}
