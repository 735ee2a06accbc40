//! The cardinality estimator: how many rows pass a condition, match in a join, or make distinct groups.
//!
//! The optimiser orders joins by it, and the planner uses it between the real sizes of finished stages.
//! Conditions are taken to be independent, and values to be spread evenly.

use std::collections::HashMap;

use datafusion_common::ScalarValue;
use itertools::Itertools;

use crate::{
    BinaryOperator, Expression, ExpressionKind, JoinKind, Literal, UnaryOperator, WindowCall, WindowFunction,
};

/// The share of rows that pass a condition about which nothing is known.
const UNKNOWN_SHARE: f64 = 0.3;
const PATTERN_SHARE: f64 = 0.1;
/// Outer joins make nulls that no table's statistics count.
const MIN_NULL_SHARE: f64 = 0.05;
/// The elements of a list, the rounds of a recursion, or the values of a function.
pub const UNKNOWN_COUNT: f64 = 10.0;
/// A semi join is written to drop rows, so it is never expected to keep them all.
const MAX_SEMI_SHARE: f64 = 0.7;
const RANKS: [&str; 3] = ["row_number", "rank", "dense_rank"];
/// Nobody ranks rows that are each alone in their partition.
const MIN_PARTITION_ROWS: f64 = 1.5;

/// What a table's statistics say.
#[derive(Clone, Debug, PartialEq)]
pub struct TableEstimate {
    pub rows: f64,
    /// By name.
    pub columns: HashMap<String, ColumnEstimate>,
}

/// What is known of a column's values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct ColumnEstimate {
    /// How many different values the rows are drawn from. Filtering other columns leaves it alone.
    pub domain: f64,
    /// The rows of the table or aggregation that the column comes from, before any filter.
    pub source_rows: f64,
    pub range: Option<(f64, f64)>,
    pub null_share: f64,
    /// Whether the query computes it. Its domain is then only an upper bound, and any one value may be common.
    pub is_computed: bool,
}

impl ColumnEstimate {
    pub fn unknown(rows: f64) -> Self {
        Self { domain: rows, source_rows: rows, range: None, null_share: 0.0, is_computed: false }
    }

    /// The result of an aggregate, a window or another function, for each of `rows` rows.
    pub fn computed(rows: f64) -> Self {
        Self { is_computed: true, ..Self::unknown(rows) }
    }

    /// A column of a union of `rows` rows, from that of each input.
    pub fn of_union(sources: impl Iterator<Item = Option<Self>> + Clone, rows: f64) -> Self {
        let domain =
            sources.clone().map(|source| source.map_or(rows, |source| source.domain)).fold(1.0, f64::max);
        let is_computed = sources.clone().flatten().any(|source| source.is_computed);
        let source_rows = sources.flatten().map(|source| source.source_rows).fold(domain, f64::max);
        Self { domain, is_computed, ..Self::unknown(source_rows) }
    }
}

/// A value's place on a line, if its type has one.
pub fn number(value: &ScalarValue) -> Option<f64> {
    let number = match *value {
        ScalarValue::Int16(value) => value?.into(),
        ScalarValue::Int32(value) | ScalarValue::Date32(value) => value?.into(),
        ScalarValue::Int64(value) | ScalarValue::TimestampMicrosecond(value, _) => value? as f64,
        ScalarValue::Float32(value) => value?.into(),
        ScalarValue::Float64(value) => value?,
        ScalarValue::Decimal128(value, _, scale) => value? as f64 / 10_f64.powi(scale.into()),
        _ => crate::number::constant(value)?.to_string().parse().ok()?,
    };
    number.is_finite().then_some(number)
}

/// One side of an equality between two inputs.
#[derive(Clone, Copy)]
pub struct KeySide {
    pub column: ColumnEstimate,
    pub rows: f64,
}

impl KeySide {
    pub fn distinct(self) -> f64 {
        self.column.domain.min(self.rows)
    }
}

/// One pair of rows in this many matches on all of `keys`.
///
/// A key is taken to refer to the smaller table, whose rows each have a value of their own. So
/// several keys together cannot have more combinations than that table has rows.
pub fn pairs_per_match(keys: impl Iterator<Item = (KeySide, KeySide)>) -> f64 {
    let (mut product, mut combinations) = (1.0, 1.0_f64);
    for (left, right) in keys {
        let smaller = if left.column.source_rows <= right.column.source_rows { left } else { right };
        let values = left.column.domain.min(right.column.domain).max(smaller.distinct());
        product *= values;
        combinations = combinations.max(values).max(smaller.column.source_rows);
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

/// What is known of some columns, by the numbers that expressions call them.
#[derive(Clone, Debug, Default)]
pub struct ColumnEstimates(Vec<Option<ColumnEstimate>>);

impl FromIterator<Option<ColumnEstimate>> for ColumnEstimates {
    fn from_iter<Columns: IntoIterator<Item = Option<ColumnEstimate>>>(columns: Columns) -> Self {
        Self(columns.into_iter().collect())
    }
}

impl ColumnEstimates {
    pub fn get(&self, column: usize) -> Option<ColumnEstimate> {
        *self.0.get(column)?
    }

    pub fn set(&mut self, column: usize, estimate: ColumnEstimate) {
        self.0.resize(self.0.len().max(column + 1), None);
        self.0[column] = Some(estimate);
    }

    fn get_mut(&mut self, column: usize) -> Option<&mut ColumnEstimate> {
        self.0.get_mut(column)?.as_mut()
    }

    /// A value computed from one column is taken to have that column's variety.
    pub fn of(&self, value: &Expression, rows: f64) -> ColumnEstimate {
        let of_column = |column| self.get(column).unwrap_or(ColumnEstimate::unknown(rows));
        if let Some(column) = value.as_column() {
            return of_column(column);
        }
        let widest = value
            .columns()
            .into_iter()
            .map(of_column)
            .max_by(|left, right| left.domain.total_cmp(&right.domain));
        ColumnEstimate { range: None, is_computed: true, ..widest.unwrap_or(ColumnEstimate::unknown(1.0)) }
    }

    /// Ranks count from one in each partition.
    pub fn of_window(
        &self,
        call: &WindowCall,
        partition: impl IntoIterator<Item = usize>,
        rows: f64,
    ) -> ColumnEstimate {
        match &call.function {
            WindowFunction::Positional { function, .. } if RANKS.contains(&function.as_str()) => {
                let domain = (rows / self.groups(partition, rows)).max(MIN_PARTITION_ROWS);
                ColumnEstimate { domain, range: Some((1.0, domain + 1.0)), ..ColumnEstimate::unknown(rows) }
            }
            _ => ColumnEstimate::computed(rows),
        }
    }

    /// Keys from one table have no more combinations than it has rows.
    pub fn groups(&self, keys: impl IntoIterator<Item = usize>, rows: f64) -> f64 {
        let mut combinations: Vec<(f64, f64)> = Vec::new();
        for key in keys {
            let column = self.get(key).unwrap_or(ColumnEstimate::unknown(rows));
            match combinations.iter_mut().find(|(source_rows, _)| *source_rows == column.source_rows) {
                Some((source_rows, count)) => *count = source_rows.min(*count * column.domain),
                None => combinations.push((column.source_rows, column.domain)),
            }
        }
        combinations.iter().map(|(_, count)| count).product::<f64>().min(rows)
    }

    /// Like `groups`, and makes the aggregation the source of its keys.
    pub fn aggregate(&mut self, keys: impl Iterator<Item = usize> + Clone, rows: f64) -> f64 {
        let groups = self.groups(keys.clone(), rows);
        for key in keys {
            if let Some(column) = self.get_mut(key) {
                column.source_rows = groups.max(column.domain);
            }
        }
        groups
    }

    /// Like `share`, and narrows the column's estimate, so that two bounds make one range.
    pub fn restrict(&mut self, condition: &Expression, rows: f64) -> f64 {
        let share = self.share(condition, rows);
        // `year = 2001 OR year = 2002` narrows the column too, but a test of a function of it may not.
        let is_direct = condition.kind == ExpressionKind::Binary(BinaryOperator::Or)
            || condition.operands.first().is_some_and(|operand| operand.as_column().is_some());
        let tested = condition.columns().into_iter().exactly_one().ok().filter(|_| is_direct);
        if let Some(column) = tested.and_then(|column| self.get_mut(column)) {
            column.domain = (column.domain * share).max(1.0);
            column.null_share = 0.0;
            let bound = condition.operands.get(1).and_then(Expression::as_literal).and_then(number);
            if let (Some((min, max)), Some(bound), ExpressionKind::Binary(operator)) =
                (&mut column.range, bound, &condition.kind)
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
        let operand = |index: usize| self.of(&condition.operands[index], rows);
        let share = |index: usize| self.share(&condition.operands[index], rows);
        let equal = || {
            let ColumnEstimate { domain, is_computed, .. } = operand(0);
            1.0 / if is_computed { domain.min(UNKNOWN_COUNT) } else { domain }
        };
        let share = match condition.kind {
            ExpressionKind::Binary(BinaryOperator::And) => share(0) * share(1),
            ExpressionKind::Binary(BinaryOperator::Or) => 1.0 - (1.0 - share(0)) * (1.0 - share(1)),
            ExpressionKind::Unary(UnaryOperator::Not) => 1.0 - share(0),
            ExpressionKind::Unary(UnaryOperator::IsNull) => operand(0).null_share.max(MIN_NULL_SHARE),
            ExpressionKind::Unary(UnaryOperator::IsNotNull) => 1.0 - operand(0).null_share,
            ExpressionKind::Binary(BinaryOperator::Equal | BinaryOperator::IsNotDistinctFrom) => {
                equal().min(1.0 / operand(1).domain)
            }
            ExpressionKind::Binary(BinaryOperator::NotEqual | BinaryOperator::IsDistinctFrom) => {
                (1.0 - equal()).max(UNKNOWN_SHARE)
            }
            ExpressionKind::InList => equal() * (condition.operands.len() - 1) as f64,
            ExpressionKind::InSet(ref list) => {
                equal() * list.elements().map_or(0, |values| values.len()) as f64
            }
            ExpressionKind::Like { .. } => PATTERN_SHARE,
            ExpressionKind::Binary(operator) => {
                range_share(operand(0), operator, &condition.operands[1]).unwrap_or(UNKNOWN_SHARE)
            }
            ExpressionKind::Literal(Literal(ScalarValue::Boolean(Some(holds)))) => f64::from(holds),
            _ => UNKNOWN_SHARE,
        };
        share.clamp(1e-12, 1.0)
    }
}

fn range_share(column: ColumnEstimate, operator: BinaryOperator, bound: &Expression) -> Option<f64> {
    let ((min, max), bound) = (column.range?, number(bound.as_literal()?)?);
    let below = if max > min { (bound - min) / (max - min) } else { f64::from(bound > min) };
    let one_value = 1.0 / column.domain;
    match operator {
        BinaryOperator::Less => Some(below),
        BinaryOperator::LessOrEqual => Some(below.max(0.0) + one_value),
        BinaryOperator::Greater => Some(1.0 - below),
        BinaryOperator::GreaterOrEqual => Some((1.0 - below).max(0.0) + one_value),
        _ => None,
    }
}
