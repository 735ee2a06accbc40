//! Shorthand for plans over tables of `Int64` columns.

use arrow::datatypes::DataType;
use crossdock_plan::*;
use datafusion_common::ScalarValue;

pub fn column(index: usize) -> Expression {
    Expression::column(index, DataType::Int64)
}

pub fn number(value: i64) -> Expression {
    Expression::literal(ScalarValue::Int64(Some(value)))
}

pub fn less(left: Expression, right: Expression) -> Expression {
    Expression::predicate(left, BinaryOperator::Less, right)
}

pub fn filter(input: Relation, predicate: Expression) -> Relation {
    Relation::Filter { input: Box::new(input), predicate }
}

pub fn project(input: Relation, columns: Vec<Expression>) -> Relation {
    Relation::Project { input: Box::new(input), columns }
}

/// Emits every joined column.
pub fn join(left: Relation, kind: JoinKind, right: Relation, keys: &[(usize, usize)]) -> Join {
    let keys = keys.iter().map(|&(left, right)| JoinKey { left, right, nulls_match: false }).collect();
    let mut join = Join { left, right, kind, keys, residual: None, build: Side::Right, output: Vec::new() };
    join.output = (0..join.joined_types().len()).collect();
    join
}

pub fn joined(join: Join) -> Relation {
    Relation::Join(Box::new(join))
}

pub fn call(function: &str, arguments: Vec<Expression>) -> AggregateCall {
    let (function, order) = (function.into(), Vec::new());
    AggregateCall { function, arguments, filter: None, distinct: false, order, data_type: DataType::Int64 }
}

pub fn aggregate(input: Relation, keys: Vec<usize>, calls: Vec<AggregateCall>) -> Relation {
    Relation::Aggregate(Box::new(Aggregate { input, keys, calls, phase: AggregatePhase::Complete }))
}

pub fn ascending(column: usize) -> SortKey {
    SortKey { column, descending: false, nulls_first: false }
}

pub fn sort(input: Relation, keys: Vec<SortKey>, limit: Option<u64>) -> Relation {
    Relation::Sort { input: Box::new(input), keys, limit }
}

pub fn query(root: Relation) -> Query {
    Query::of(root)
}
