//! Subqueries as joins. Each function adds a join to those that are pending, and returns the expression that
//! stands for it.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::pending::{Pending, has_risky_step};
use crate::limits::MAX_SELECTED_COLUMNS;
use crate::tree::{Node, Operator, Output, Tree, scalar};
use crate::typing::{self, calls, operators};

pub fn scalar_value(tree: &mut Tree, pending: &mut Pending, subquery: Output) -> Result<Expression> {
    if subquery.columns.len() != 1 {
        return Err(ErrorKind::Syntax.with("subquery must return only one column"));
    }
    Ok(only_row(tree, pending, subquery).remove(0))
}

/// Nulls if there is no row, and an error if there are two.
pub fn only_row(tree: &mut Tree, pending: &mut Pending, subquery: Output) -> Vec<Expression> {
    let kind = if subquery.node.has_exactly_one_row() { JoinKind::Inner } else { JoinKind::Single };
    pending.join(kind, subquery.node, Vec::new(), None);
    tree.columns.values(&subquery.columns)
}

/// `ARRAY(subquery)`.
pub fn array(tree: &mut Tree, pending: &mut Pending, subquery: Output) -> Result<Expression> {
    let mut call = calls::aggregate_call("array_agg", tree.columns.values(&subquery.columns))?;
    call.order = subquery.node.order().to_vec();
    let empty = ScalarValue::List(ScalarValue::new_list_nullable(&[], &call.arguments[0].data_type));
    let empty = scalar::cast(Expression::literal(empty), &call.data_type);
    let list = tree.columns.add(call.data_type.clone());
    pending.join(JoinKind::Inner, subquery.node.aggregate(&[], vec![(list, call)]), Vec::new(), None);
    Ok(scalar::coalesce(tree.columns.value(list), empty))
}

pub fn exists(
    tree: &mut Tree,
    pending: &mut Pending,
    subquery: Node,
    conditions: Vec<Expression>,
) -> Expression {
    let mark = tree.columns.add(DataType::Boolean);
    pending.join(JoinKind::Mark, subquery, conditions, Some(mark));
    tree.columns.value(mark)
}

/// `values operator ANY (subquery)`, of which `IN` is one case and `ALL` the negation of another.
///
/// It is true if some row compares true, else null if some row compares null. The two questions
/// are asked separately, so where null counts as false the second is pruned away.
pub fn any(
    tree: &mut Tree,
    pending: &mut Pending,
    values: Vec<Expression>,
    operator: BinaryOperator,
    mut subquery: Output,
) -> Result<Expression> {
    if values.len() != subquery.columns.len() {
        let amount = if values.len() < subquery.columns.len() { "many" } else { "few" };
        return Err(ErrorKind::Syntax.with(format!("subquery has too {amount} columns")));
    }
    let values = values.into_iter().map(|value| pending.once(&mut tree.columns, value)).collect::<Vec<_>>();
    let compare = |tree: &Tree, rows: &Output| {
        compare_rows(values.clone(), operator, tree.columns.values(&rows.columns))
    };
    let (is_true, is_unknown) = match values.as_slice() {
        [value] if operator != BinaryOperator::Equal => {
            compare_with_extremes(tree, pending, value, operator, subquery)?
        }
        _ if may_fail_on_unmatched_rows(&subquery.node) || !can_be_read_twice(&mut subquery, tree) => {
            let comparison = compare(tree, &subquery)?;
            compare_in_one_pass(tree, pending, comparison, subquery.node)
        }
        [value] => {
            let [matching, counted] = read_twice(tree, subquery);
            let condition = compare(tree, &matching)?;
            let is_true = exists(tree, pending, matching.node, vec![condition]);
            (is_true, summarize(tree, pending, value, counted, &[])?.0)
        }
        _ => {
            let [matching, doubtful] = read_twice(tree, subquery);
            let condition = compare(tree, &matching)?;
            let is_true = exists(tree, pending, matching.node, vec![condition]);
            (is_true, compares_unknown(tree, pending, &values, operator, doubtful)?)
        }
    };
    Ok(scalar::any([is_true, scalar::all([is_unknown, scalar::null(&DataType::Boolean)])]))
}

/// As a join key, the select list of a correlated subquery would be computed for rows that no outer row matches.
fn may_fail_on_unmatched_rows(subquery: &Node) -> bool {
    let is_risky = |node: &Node| {
        matches!(node.operator, Operator::Map(_) | Operator::Aggregate { .. })
            && node.operator.expressions().into_iter().any(has_risky_step)
            && !node.inputs[0].free().is_empty()
    };
    subquery.nodes().any(is_risky) && !subquery.free().is_empty()
}

/// A subquery that may well fail is copied and not shared, so that a `CASE` around it can still guard it.
fn read_twice(tree: &mut Tree, subquery: Output) -> [Output; 2] {
    let is_risky = |node: &Node| {
        matches!(node.operator, Operator::Join { kind: JoinKind::Single, .. })
            || (matches!(node.operator, Operator::Map(_))
                && node.operator.expressions().into_iter().any(has_risky_step))
    };
    if subquery.node.nodes().any(is_risky) && !subquery.node.is_unrepeatable() {
        return [subquery.copy(&mut tree.columns), subquery];
    }
    tree.duplicate(subquery)
}

fn can_be_read_twice(subquery: &mut Output, tree: &Tree) -> bool {
    subquery.node.can_be_shared() || subquery.node.settle_ties(&subquery.columns, &tree.columns)
}

/// Whether `comparison` is true of some row, and whether it is null of some. Every row meets the value.
fn compare_in_one_pass(
    tree: &mut Tree,
    pending: &mut Pending,
    comparison: Expression,
    subquery: Node,
) -> (Expression, Expression) {
    let calls = [comparison.clone(), scalar::is_null(comparison)].map(|test| {
        (tree.columns.add(DataType::Boolean), scalar::aggregate("bool_or", vec![test], DataType::Boolean))
    });
    let results = calls
        .each_ref()
        .map(|(column, _)| scalar::coalesce(tree.columns.value(*column), scalar::boolean(false)));
    pending.join(JoinKind::Inner, subquery.aggregate(&[], calls.into()), Vec::new(), None);
    results.into()
}

/// Whether comparing `values` with some row gives null. That takes a null on one side, so only the
/// rows that hold one need meet every row of the other side.
fn compares_unknown(
    tree: &mut Tree,
    pending: &mut Pending,
    values: &[Expression],
    operator: BinaryOperator,
    subquery: Output,
) -> Result<Expression> {
    let has_null = |row: &[Expression]| scalar::any(row.iter().cloned().map(scalar::is_null));
    let is_unknown = |row| compare_rows(values.to_vec(), operator, row).map(scalar::is_null);
    let [with_nulls, mut all] = read_twice(tree, subquery);
    let row = tree.columns.values(&with_nulls.columns);
    let conditions = vec![has_null(&row), is_unknown(row)?];
    let by_their_nulls = exists(tree, pending, with_nulls.node, conditions);

    // As a join key, the test keeps the values without nulls from meeting any row.
    let truth = tree.columns.compute(&mut all.node, [scalar::boolean(true)])[0];
    let key = scalar::equal(has_null(values), tree.columns.value(truth));
    let conditions = vec![key, is_unknown(tree.columns.values(&all.columns))?];
    Ok(scalar::any([by_their_nulls, exists(tree, pending, all.node, conditions)]))
}

/// Some row is less than a value if the least one is, so no row need meet every other.
fn compare_with_extremes(
    tree: &mut Tree,
    pending: &mut Pending,
    value: &Expression,
    operator: BinaryOperator,
    subquery: Output,
) -> Result<(Expression, Expression)> {
    // A cast need not keep the order of values, so the extremes are those of what is compared.
    let comparison = operators::binary(value.clone(), operator, tree.columns.value(subquery.columns[0]))?;
    let value = &comparison.operands[0];
    let subquery = tree.columns.project(subquery.node, [comparison.operands[1].clone()]);
    let functions: &[&str] = match operator {
        BinaryOperator::Less | BinaryOperator::LessOrEqual => &["max"],
        BinaryOperator::Greater | BinaryOperator::GreaterOrEqual => &["min"],
        _ => &["min", "max"],
    };
    let (is_unknown, extremes) = summarize(tree, pending, value, subquery, functions)?;
    let comparisons =
        extremes.into_iter().map(|extreme| Expression::predicate(value.clone(), operator, extreme));
    let is_true = scalar::any(comparisons);
    Ok((scalar::coalesce(is_true, scalar::boolean(false)), is_unknown))
}

/// Whether comparing `value` with some row gives null, and the result of each of `functions`.
fn summarize(
    tree: &mut Tree,
    pending: &mut Pending,
    value: &Expression,
    subquery: Output,
    functions: &[&str],
) -> Result<(Expression, Vec<Expression>)> {
    let compared = tree.columns.values(&subquery.columns);
    // This is null if there are no rows. Unlike a count, it does not depend on duplicates.
    let mut calls = vec![calls::aggregate_call("max", vec![scalar::is_null(compared[0].clone())])?];
    for function in functions {
        calls.push(calls::aggregate_call(function, compared.clone())?);
    }
    let calls: Vec<_> =
        calls.into_iter().map(|call| (tree.columns.add(call.data_type.clone()), call)).collect();
    let mut results: Vec<_> = calls.iter().map(|(column, _)| tree.columns.value(*column)).collect();
    pending.join(JoinKind::Inner, subquery.node.aggregate(&[], calls), Vec::new(), None);
    let some_is_null = results.remove(0);
    let has_rows = scalar::is_not_null(some_is_null.clone());
    let has_nulls = scalar::coalesce(some_is_null, scalar::boolean(false));
    Ok((scalar::any([has_nulls, scalar::all([has_rows, scalar::is_null(value.clone())])]), results))
}

/// Compares two rows field by field, the first difference deciding.
pub fn compare_rows(
    left: Vec<Expression>,
    operator: BinaryOperator,
    right: Vec<Expression>,
) -> Result<Expression> {
    use BinaryOperator::*;
    if left.len() != right.len() {
        return Err(ErrorKind::Syntax.with("unequal number of entries in row expressions"));
    }
    if left.len() > MAX_SELECTED_COLUMNS {
        let message = format!("ROW expressions can have at most {MAX_SELECTED_COLUMNS} entries");
        return Err(ErrorKind::TooComplex.with(message));
    }
    let each = |operator| -> Result<Vec<_>> {
        left.iter()
            .zip(&right)
            .map(|(left, right)| operators::binary(left.clone(), operator, right.clone()))
            .collect()
    };
    let strict = match operator {
        Equal | IsNotDistinctFrom => return each(operator).map(scalar::all),
        NotEqual | IsDistinctFrom => return each(operator).map(scalar::any),
        Less | LessOrEqual => Less,
        _ => Greater,
    };
    let mut decides = each(strict)?;
    decides.pop();
    decides.extend(each(operator)?.pop());
    Ok(first_difference(&decides, &each(Equal)?))
}

/// Whether some field `decides`, and all before it `tie`. Halving the fields keeps the expression shallow.
fn first_difference(decides: &[Expression], tie: &[Expression]) -> Expression {
    let half = decides.len() / 2;
    if half == 0 {
        return scalar::any(decides.to_vec());
    }
    let later =
        scalar::all([scalar::all(tie[..half].to_vec()), first_difference(&decides[half..], &tie[half..])]);
    scalar::any([first_difference(&decides[..half], &tie[..half]), later])
}

/// `value operator ANY (ARRAY(subquery))`. Every row would need a copy of the array, so none is made if
/// the subquery can be searched itself.
pub fn any_in_array(
    tree: &mut Tree,
    pending: &mut Pending,
    value: Expression,
    operator: BinaryOperator,
    subquery: Output,
) -> Result<Expression> {
    if !tree.columns.types_of(&subquery.columns).iter().any(typing::is_compound) {
        return any(tree, pending, vec![value], operator, subquery);
    }
    let list = typing::arrays::flattened(array(tree, pending, subquery)?)?;
    any_element(tree, pending, value, operator, list)
}

/// `value operator ANY (list)`. A list whose length is not known is searched in place for an equal value,
/// and otherwise like a subquery.
pub fn any_element(
    tree: &mut Tree,
    pending: &mut Pending,
    value: Expression,
    operator: BinaryOperator,
    list: Expression,
) -> Result<Expression> {
    let DataType::List(element) = &list.data_type else {
        unreachable!("the caller has checked that this is a list")
    };
    // Unlike `IN`, the operator takes a `real` and an exact number as doubles.
    let types = [&value.data_type, element.data_type()];
    let is_mixed =
        types.contains(&&DataType::Float32) && types.iter().any(|side| typing::digits(side).is_some());
    let value = if is_mixed { scalar::cast(value, &DataType::Float64) } else { value };
    let is_spelled_out =
        matches!(&list.kind, ExpressionKind::Call { function, .. } if function == "make_array");
    let elements =
        typing::arrays::constant_elements(&list)?.or_else(|| is_spelled_out.then(|| list.operands.clone()));
    if let Some(elements) = elements {
        let value = pending.once(&mut tree.columns, value);
        // The value is still read, so that a subquery in it is placed with the clause that it stands in.
        if elements.is_empty() {
            return Ok(scalar::all([scalar::boolean(false), scalar::is_null(value)]));
        }
        let elements: Vec<_> = elements.into_iter().map(typing::settled).collect();
        if operator == BinaryOperator::Equal {
            return operators::in_list([vec![value], elements].concat());
        }
        let comparisons =
            elements.into_iter().map(|element| operators::binary(value.clone(), operator, element));
        return comparisons.collect::<Result<Vec<_>>>().map(scalar::any);
    }
    let element = element.data_type().clone();
    let list = pending.once(&mut tree.columns, list);
    let is_alike = element == value.data_type || (element.is_integer() && value.data_type.is_integer());
    if operator == BinaryOperator::Equal && is_alike && !element.is_nested() && !element.is_null() {
        return is_element(pending.once(&mut tree.columns, value), list);
    }
    let element = tree.columns.add(element);
    let node = Node::default().under(Operator::Unnest(vec![(element, list.clone())]));
    let found = any(tree, pending, vec![value], operator, Output { node, columns: vec![element] })?;
    Ok(scalar::when(scalar::is_null(list), scalar::null(&DataType::Boolean), found))
}

fn is_element(value: Expression, list: Expression) -> Result<Expression> {
    let has =
        |value| calls::scalar_call("array_position", vec![list.clone(), value]).map(scalar::is_not_null);
    let is_true = scalar::all([scalar::is_not_null(value.clone()), has(value.clone())?]);
    let length = calls::scalar_call("cardinality", vec![list.clone()])?;
    let has_elements = operators::binary(length, BinaryOperator::Greater, scalar::bigint(0))?;
    let has_null = has(scalar::null(&value.data_type))?;
    let is_unknown =
        scalar::any([scalar::is_null(list), has_null, scalar::all([has_elements, scalar::is_null(value)])]);
    Ok(scalar::any([is_true, scalar::all([is_unknown, scalar::null(&DataType::Boolean)])]))
}
