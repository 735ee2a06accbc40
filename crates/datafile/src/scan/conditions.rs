//! The tests that a scan's rows must pass, and the order in which they run.
//!
//! Each test runs on the rows that are left, so those that drop most for least should come first. A scan learns
//! which they are as it goes. It counts rows and reads no clock, so a task that runs again does the same.

use std::cell::{Cell, RefCell};
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use crossdock_batch::{Batch, Column, Dictionary, Values, take_flags};
use crossdock_expression::Evaluator;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, KeyFilter, Scan, UnaryOperator, schema_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

// Costs for each row, relative to reading a number and comparing it.
const STRING_COST: f64 = 3.0;
const PATTERN_COST: f64 = 8.0;
const RUNTIME_FILTER_COST: f64 = 1.0;

/// A batch's counts weigh this much as those of the next.
const DECAY: f64 = 0.75;

/// A runtime filter tests a dictionary instead of the rows, if it has at most this many entries for each row of a batch.
const MAX_ENTRIES_PER_ROW: usize = 4;

pub(super) struct Test {
    pub columns: Vec<usize>,
    pub kind: TestKind,
    /// `None` if the test may fail or draws random numbers. No other test then changes places with it.
    cost: Option<f64>,
    tested_rows: Cell<f64>,
    dropped_rows: Cell<f64>,
}

pub(super) enum TestKind {
    /// The evaluator sees only the test's columns.
    Predicate {
        predicate: Expression,
        evaluator: Box<Evaluator>,
        schema: SchemaRef,
    },
    Keys(RuntimeFilter),
}

pub(super) struct RuntimeFilter {
    pub keys: Arc<dyn KeyFilter>,
    /// The id of the latest dictionary, and which of its entries may match.
    verdicts: RefCell<Option<(u64, BooleanBuffer)>>,
}

impl Test {
    /// There is one for each conjunct of the scan's filter, but the bounds of a range make one together.
    pub fn all_of(scan: &Scan, resources: &Resources) -> Result<Vec<Self>> {
        let conjuncts: Vec<_> = scan.filter.iter().flat_map(Expression::conjuncts).collect();
        let ranges = conjuncts.chunk_by(|one, next| bounded(one).is_some() && bounded(one) == bounded(next));
        let predicates = ranges.filter_map(|bounds| Expression::all_of(bounds.iter().copied().cloned()));
        predicates.map(|predicate| Self::of_predicate(predicate, scan, resources)).collect()
    }

    fn of_predicate(predicate: Expression, scan: &Scan, resources: &Resources) -> Result<Self> {
        let columns: Vec<_> = predicate.columns().into_iter().collect();
        let renumbered =
            predicate.with_columns_moved(&|column| columns.partition_point(|&other| other < column));
        let evaluator = Box::new(Evaluator::new(&renumbered)?.with_resources(resources));
        let schema = schema_of(columns.iter().map(|&column| scan.columns[column].data_type.clone()));
        let cost = cost_if_movable(&predicate);
        Ok(Self::new(columns, TestKind::Predicate { predicate, evaluator, schema }, cost, scan))
    }

    /// `output` is the place of the keys' column in the scan's output.
    pub fn of_keys(output: usize, keys: Arc<dyn KeyFilter>, scan: &Scan) -> Self {
        let kind = TestKind::Keys(RuntimeFilter { keys, verdicts: RefCell::default() });
        Self::new(vec![scan.output[output]], kind, Some(RUNTIME_FILTER_COST), scan)
    }

    fn new(columns: Vec<usize>, kind: TestKind, own_cost: Option<f64>, scan: &Scan) -> Self {
        let reading =
            |&column: &usize| if scan.columns[column].data_type.is_primitive() { 1.0 } else { STRING_COST };
        let cost = own_cost.map(|cost| cost + columns.iter().map(reading).sum::<f64>());
        Self { columns, kind, cost, tested_rows: Cell::default(), dropped_rows: Cell::default() }
    }

    /// Returns which of the rows pass, and how many.
    pub fn run(&self, columns: Vec<Column>, rows: usize) -> Result<(BooleanBuffer, usize)> {
        let passed = match &self.kind {
            TestKind::Predicate { evaluator, schema, .. } => {
                evaluator.select_batch(&Batch::new(schema, columns, rows))?
            }
            TestKind::Keys(filter) => filter.test(&columns[0])?,
        };
        let count = passed.count_set_bits();
        self.tested_rows.update(|before| before * DECAY + rows as f64);
        self.dropped_rows.update(|before| before * DECAY + (rows - count) as f64);
        Ok((passed, count))
    }

    /// A test that has seen no rows is expected to drop half.
    fn cost_per_dropped_row(&self) -> f64 {
        self.cost.unwrap_or_default() * (self.tested_rows.get() + 2.0) / (self.dropped_rows.get() + 1.0)
    }
}

/// `order` has indices into `tests`.
pub(super) fn reorder(order: &mut [usize], tests: &[Test]) {
    let rank = |test: usize| tests[test].cost_per_dropped_row();
    for movable in order.split_mut(|&test| tests[test].cost.is_none()) {
        movable.sort_by(|&one, &other| rank(one).total_cmp(&rank(other)));
    }
}

/// The column that `condition` bounds by a constant.
fn bounded(condition: &Expression) -> Option<usize> {
    use BinaryOperator::*;
    match (&condition.kind, &condition.operands[..]) {
        (ExpressionKind::Binary(Less | LessOrEqual | Greater | GreaterOrEqual), [column, bound]) => {
            bound.as_literal().and(column.as_column())
        }
        _ => None,
    }
}

/// What `value` costs beyond reading its columns. `None` unless no row can make it fail.
fn cost_if_movable(value: &Expression) -> Option<f64> {
    use BinaryOperator::*;
    let own = match &value.kind {
        ExpressionKind::Column(_) | ExpressionKind::Literal(_) if !value.data_type.is_nested() => 0.0,
        ExpressionKind::InList
        | ExpressionKind::InSet(_)
        | ExpressionKind::Unary(UnaryOperator::Not | UnaryOperator::IsNull | UnaryOperator::IsNotNull)
        | ExpressionKind::Binary(
            And | Or | Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual,
        ) => 0.0,
        ExpressionKind::Like { .. } if value.operands[1].as_literal().is_some() => PATTERN_COST,
        _ => return None,
    };
    Some(own + value.operands.iter().map(cost_if_movable).sum::<Option<f64>>()?)
}

impl RuntimeFilter {
    fn test(&self, keys: &Column) -> Result<BooleanBuffer> {
        let passed = match keys {
            Column::Narrow(narrow)
                if let Values::I32(values) = narrow.integers().clone().narrowest().values() =>
            {
                self.keys.may_match_narrow(values, narrow.integers().nulls())
            }
            Column::Dictionary(dictionary) => self.test_codes(dictionary)?,
            _ => None,
        };
        passed.map_or_else(|| self.test_flat(keys), Ok)
    }

    fn test_flat(&self, keys: &Column) -> Result<BooleanBuffer> {
        Ok(self.keys.may_match(&keys.flatten()?)?.into_parts().0)
    }

    /// `None` if the dictionary is too large. Null rows are left for the join to decide.
    fn test_codes(&self, dictionary: &Dictionary) -> Result<Option<BooleanBuffer>> {
        let entries = dictionary.entries();
        let verdicts = match self.verdicts.take() {
            Some((id, verdicts)) if id == entries.id() => verdicts,
            _ if entries.column().len() > MAX_ENTRIES_PER_ROW * dictionary.codes().len() => return Ok(None),
            _ => self.test_flat(entries.column())?,
        };
        let passed = take_flags(&verdicts, dictionary.codes());
        self.verdicts.replace(Some((entries.id(), verdicts)));
        Ok(Some(match dictionary.nulls() {
            Some(nulls) => &passed | &!nulls.inner(),
            None => passed,
        }))
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::Int64Array;
    use arrow::datatypes::DataType::Int64;
    use crossdock_plan::{SourceId, TableColumn, TableRef};

    use super::*;

    #[test]
    fn selective_tests_move_up_but_never_past_one_that_may_fail() {
        let column = || Expression::column(0, Int64);
        let number = |value: i64| Expression::literal(value.into());
        let test = |operator, value| Expression::predicate(column(), operator, number(value));
        let kind = ExpressionKind::Binary(BinaryOperator::Divide);
        let quotient = Expression { kind, operands: vec![number(50), column()], data_type: Int64 };
        let conditions = [
            test(BinaryOperator::NotEqual, 0),
            test(BinaryOperator::Greater, 10),
            test(BinaryOperator::Less, 60),
            Expression::predicate(quotient, BinaryOperator::Equal, number(9)),
            test(BinaryOperator::NotEqual, 7),
            test(BinaryOperator::Equal, 5),
        ];
        let scan = Scan {
            source: SourceId(0),
            table: TableRef::current("public", "t"),
            files: Default::default(),
            columns: vec![TableColumn::new(1, "n", Int64)],
            filter: Expression::all_of(conditions),
            output: Vec::new(),
        };
        let tests = Test::all_of(&scan, &Resources::standalone(1 << 20)).unwrap();
        for test in &tests {
            test.run(vec![Column::Flat(Arc::new(Int64Array::from_iter_values(1..=100)))], 100).unwrap();
        }
        let mut order: Vec<_> = (0..tests.len()).collect();
        reorder(&mut order, &tests);
        assert_eq!(order, [1, 0, 2, 4, 3]);
    }
}
