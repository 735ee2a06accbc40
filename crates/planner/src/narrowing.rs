//! Tests a column below a join when the test is all that anything above wants from it.
//!
//! In `count(*) FILTER (WHERE kind = 'x')` over a join, the string would otherwise be partitioned,
//! spooled and gathered only to be compared. After this pass one bit travels instead. Only
//! comparisons with constants move: they cannot fail on a row that the join would have dropped.
//!
//! Then, in `sum(amount) FILTER (WHERE kind = 'x')`, the amount matters only where that bit is set. It is replaced by a
//! null elsewhere, and nulls take no room in an exchange.

use arrow::datatypes::DataType;
use crossdock_plan::{
    AggregateCall, AggregatePhase, BinaryOperator, Expression, ExpressionKind, Join, JoinKind, Relation,
    Side, UnaryOperator,
};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use crate::placement::take;

pub(crate) fn narrow(relation: &mut Relation) {
    match relation {
        Relation::Project { input, columns } => {
            if let Relation::Join(join) = &mut **input {
                push_tests(join, columns.iter_mut().collect(), &[]);
            }
        }
        Relation::Aggregate(aggregate) if aggregate.phase == AggregatePhase::Complete => {
            let ordering = aggregate.calls.iter().flat_map(|call| &call.order).map(|key| key.column);
            let needed_whole = ordering.chain(aggregate.keys.iter().copied()).collect_vec();
            let readers =
                aggregate.calls.iter_mut().flat_map(|call| call.arguments.iter_mut().chain(&mut call.filter));
            if let Relation::Join(join) = &mut aggregate.input {
                push_tests(join, readers.collect(), &needed_whole);
                blank_ignored_values(join, &aggregate.calls, &needed_whole);
            }
        }
        _ => {}
    }
    relation.inputs_mut().into_iter().for_each(narrow);
}

/// `readers` and `needed_whole` are everything that reads the join's output.
fn push_tests(join: &mut Join, mut readers: Vec<&mut Expression>, needed_whole: &[usize]) {
    for column in (0..join.output.len()).filter(|column| !needed_whole.contains(column)) {
        let mut tests = Vec::new();
        if !readers.iter().all(|reader| only_tests(reader, column, &mut tests)) || tests.is_empty() {
            continue;
        }
        let Some((side, side_column)) = passed_through(join, column) else { continue };
        let positions = replace_by_tests(join, column, side, side_column, &tests);
        readers.iter_mut().for_each(|reader| read_results(reader, &tests, &positions));
    }
}

/// Whether `expression` reads `column` only through tests, which are added to `tests`.
fn only_tests(expression: &Expression, column: usize, tests: &mut Vec<Expression>) -> bool {
    if !is_test_of(expression, column) {
        return expression.as_column() != Some(column)
            && expression.operands.iter().all(|operand| only_tests(operand, column, tests));
    }
    if !tests.contains(expression) {
        tests.push(expression.clone());
    }
    true
}

fn is_test_of(expression: &Expression, column: usize) -> bool {
    use BinaryOperator::{Equal, Greater, GreaterOrEqual, Less, LessOrEqual, NotEqual};
    let compares = matches!(
        expression.kind,
        ExpressionKind::Binary(Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual)
            | ExpressionKind::Unary(UnaryOperator::IsNull | UnaryOperator::IsNotNull)
            | ExpressionKind::InList
            | ExpressionKind::InSet(_)
    );
    let variables = expression.operands.iter().filter(|operand| operand.as_literal().is_none());
    compares && variables.exactly_one().is_ok_and(|operand| operand.as_column() == Some(column))
}

/// Where an output column comes from, if the join neither reads it nor pads it with nulls.
fn passed_through(join: &Join, column: usize) -> Option<(Side, usize)> {
    let (joined, left_width) = (join.output[column], join.left.types().len());
    let (side, side_column) =
        if joined < left_width { (Side::Left, joined) } else { (Side::Right, joined - left_width) };
    let is_mark = join.kind == JoinKind::Mark && side == Side::Right;
    let is_read = join.key_columns(side).contains(&side_column)
        || join.residual.as_ref().is_some_and(|residual| residual.columns().contains(&joined))
        || join.output.iter().filter(|&&other| other == joined).count() > 1;
    (!is_mark && !is_read && !join.kind.keeps_unmatched(side.other())).then_some((side, side_column))
}

/// The first test takes the column's place, and the rest are appended. Returns their output columns.
fn replace_by_tests(
    join: &mut Join,
    column: usize,
    side: Side,
    side_column: usize,
    tests: &[Expression],
) -> Vec<usize> {
    let (left_width, added) = (join.left.types().len(), tests.len() - 1);
    let mut columns = columns_of(join.side(side));
    let first_added = columns.len() + if side == Side::Left { 0 } else { left_width };
    columns.extend(tests.iter().map(|test| test.with_columns_moved(&|_| side_column)));
    columns[side_column] = columns.remove(columns.len() - tests.len());
    project(join.side_mut(side), columns);

    let moved = |joined: usize| if joined >= first_added { joined + added } else { joined };
    join.residual = join.residual.as_ref().map(|residual| residual.with_columns_moved(&moved));
    let appended = join.output.len()..join.output.len() + added;
    join.output = join.output.iter().copied().map(moved).chain(first_added..first_added + added).collect();
    [column].into_iter().chain(appended).collect()
}

fn columns_of(relation: &Relation) -> Vec<Expression> {
    relation
        .types()
        .into_iter()
        .enumerate()
        .map(|(index, data_type)| Expression::column(index, data_type))
        .collect()
}

/// Puts a projection over `relation`, or merges it into the one that is there.
fn project(relation: &mut Relation, columns: Vec<Expression>) {
    *relation = match take(relation) {
        Relation::Project { input, columns: below } if !below.iter().any(Expression::is_volatile) => {
            let inlined =
                columns.iter().map(|column| column.with_columns_replaced(&|index, _| below[index].clone()));
            Relation::Project { input, columns: inlined.collect() }
        }
        input => Relation::Project { input: Box::new(input), columns },
    };
}

/// Finds the columns that `calls` ignore unless a flag from the same side of the join is true, and blanks them there.
fn blank_ignored_values(join: &mut Join, calls: &[AggregateCall], needed_whole: &[usize]) {
    let origins = (0..join.output.len()).map(|column| passed_through(join, column)).collect_vec();
    for side in [Side::Left, Side::Right] {
        let mut columns = columns_of(join.side(side));
        let on_side = origins.iter().enumerate().filter_map(|(column, origin)| {
            origin.filter(|&(from, _)| from == side).map(|(_, side_column)| (column, side_column))
        });
        let (flags, values): (Vec<_>, Vec<_>) =
            on_side.partition(|&(_, side_column)| columns[side_column].data_type == DataType::Boolean);
        for (column, side_column) in values.into_iter().filter(|(column, _)| !needed_whole.contains(column)) {
            let guard =
                flags.iter().find(|&&(flag, _)| calls.iter().all(|call| ignores_unless(call, column, flag)));
            let value = &columns[side_column];
            let (Some(&(_, flag)), Ok(null)) = (guard, ScalarValue::try_from(&value.data_type)) else {
                continue;
            };
            columns[side_column] = Expression {
                kind: ExpressionKind::Case,
                operands: vec![columns[flag].clone(), value.clone(), Expression::literal(null)],
                data_type: value.data_type.clone(),
            };
        }
        if columns.iter().any(|column| column.as_column().is_none()) {
            project(join.side_mut(side), columns);
        }
    }
}

/// Whether a null in `column` makes no difference to the call, nor an error, in a row where `flag` is not true.
fn ignores_unless(call: &AggregateCall, column: usize, flag: usize) -> bool {
    let terms = call.filter.as_ref().map_or_else(Vec::new, Expression::conjuncts);
    let is_filtered = terms.iter().any(|term| term.as_column() == Some(flag));
    call.arguments.iter().chain(terms).all(|reader| {
        is_in_branch_of(reader, column, flag) || (is_filtered && propagates_null(reader, column))
    })
}

/// Whether `expression` reads `column` only in the branch of a `CASE WHEN flag`, if at all.
fn is_in_branch_of(expression: &Expression, column: usize, flag: usize) -> bool {
    let operands = &expression.operands;
    let is_guarded = |position: usize| {
        expression.kind == ExpressionKind::Case
            && position % 2 == 1
            && operands[position - 1].as_column() == Some(flag)
    };
    expression.as_column() != Some(column)
        && (0..operands.len())
            .all(|position| is_guarded(position) || is_in_branch_of(&operands[position], column, flag))
}

/// Whether every operator between `column` and the top of `expression` gives a null for a null.
fn propagates_null(expression: &Expression, column: usize) -> bool {
    use BinaryOperator::*;
    match expression.kind {
        ExpressionKind::Column(_) => true,
        ExpressionKind::Cast { .. }
        | ExpressionKind::Binary(
            Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual | Add | Subtract | Multiply,
        ) => expression.operands.iter().all(|operand| propagates_null(operand, column)),
        _ => !expression.columns().contains(&column),
    }
}

fn read_results(expression: &mut Expression, tests: &[Expression], positions: &[usize]) {
    match tests.iter().position(|test| test == expression) {
        Some(test) => *expression = Expression::column(positions[test], expression.data_type.clone()),
        None => expression.operands.iter_mut().for_each(|operand| read_results(operand, tests, positions)),
    }
}
