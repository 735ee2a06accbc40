//! `UNION`, `INTERSECT` and `EXCEPT`, `DISTINCT ON` and `WITH TIES`.

use std::collections::HashSet;

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, JoinKind, SortKey, is_decimal_or_numeric};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use crate::optimize::estimated_rows;
use crate::tree::{
    Column, ColumnSet, Columns, Node, Operator, Output, Scalar, Source, Tree, ascending, scalar,
};
use crate::typing;

/// From about this size on, PostgreSQL too reads the branches of a `UNION ALL` side by side.
const MAX_ROWS_IN_TURN: u64 = 200_000;

/// Gives the inputs' columns the same types.
pub fn align(columns: &mut Columns, inputs: Vec<Output>, construct: &str) -> Result<Vec<Output>> {
    let width = inputs[0].columns.len();
    if inputs.iter().any(|input| input.columns.len() != width) {
        return Err(
            ErrorKind::Syntax.with(format!("each {construct} query must have the same number of columns"))
        );
    }
    let mut values = vec![Vec::new(); inputs.len()];
    for position in 0..width {
        let has_char =
            inputs.iter().any(|input| typing::strings::is_char(columns.type_of(input.columns[position])));
        let unaligned = inputs.iter().map(|input| {
            let column = input.columns[position];
            let is_text = has_char && columns.from_items.contains(&column);
            literal_behind(input, position).filter(|_| !is_text).unwrap_or(columns.value(column))
        });
        for (row, value) in values.iter_mut().zip(unify_in_turn(unaligned, construct)?) {
            row.push(value);
        }
    }
    Ok(inputs.into_iter().zip(values).map(|(input, values)| columns.project(input.node, values)).collect())
}

/// A chain of unions is typed from the left, so a value passes through each type that the chain has after it.
fn unify_in_turn(values: impl Iterator<Item = Expression>, construct: &str) -> Result<Vec<Expression>> {
    let (mut earlier, mut common) = (Vec::new(), DataType::Null);
    for value in values {
        // Two literals have already become text, whose trailing spaces count.
        if earlier.len() > 1 && common.is_null() && typing::strings::kind_of(&value.data_type).is_some() {
            let as_text = |literal| typing::convert(literal, &typing::TEXT).map(typing::settled);
            earlier = earlier.into_iter().map(as_text).try_collect()?;
            common = typing::TEXT;
        }
        if !typing::is_untyped(&value)
            && let Some(wider) = typing::common_type(&common, &value.data_type)
        {
            // On the way to a decimal, no step changes a value.
            if wider != common && !common.is_null() && !is_decimal_or_numeric(&wider) {
                earlier = typing::unify(earlier, construct)?;
            }
            common = wider;
        }
        earlier.push(value);
    }
    typing::unify(earlier, construct)
}

/// A quoted literal or an untyped parameter in a select list takes its type from where its column is used.
/// While a statement is described, such a parameter is a column.
pub fn literal_behind(output: &Output, position: usize) -> Option<Expression> {
    let mut node = &output.node;
    let value = loop {
        match &node.operator {
            Operator::Map(added)
                if let Some((_, value)) =
                    added.iter().find(|(column, _)| *column == output.columns[position]) =>
            {
                break value;
            }
            // None of these can put a null in its place.
            Operator::Map(_)
            | Operator::Filter(_)
            | Operator::Window { .. }
            | Operator::Sort(_)
            | Operator::Limit { .. }
            | Operator::LimitBy(_) => node = &node.inputs[0],
            _ => return None,
        }
    };
    (typing::is_untyped(value) && (value.reads_nothing() || value.identity().is_some()))
        .then(|| value.clone())
}

/// Gives the branches in turn, each in its own order. That is not stated if one is large and has no order,
/// since restoring it would take a sort in which nearly all rows tie.
pub fn union_all(tree: &mut Tree, mut inputs: Vec<Output>) -> Output {
    let is_worth_stating = |input: &Output| {
        !input.node.order().is_empty()
            || input.node.has_exactly_one_row()
            || has_at_most(tree, &input.node, MAX_ROWS_IN_TURN)
    };
    if !inputs.iter().all(is_worth_stating) && inputs.iter().all(|input| input.node.free().is_empty()) {
        return tree.columns.union(inputs);
    }
    let columns = &mut tree.columns;
    // Branches whose keys agree in place, type and direction share a column. It is null in the other branches.
    let slot_of = |columns: &Columns, place: usize, key: &SortKey| {
        (place, columns.type_of(Column(key.column)).clone(), key.descending, key.nulls_first)
    };
    let slots = inputs.iter().flat_map(|input| input.node.order().iter().enumerate());
    let slots = slots.map(|(place, key)| slot_of(columns, place, key)).unique();
    let slots = slots.sorted_by_key(|slot| slot.0).collect_vec();
    let mut keys = vec![(columns.add(DataType::Int64), Vec::new())];
    keys.extend(slots.iter().map(|slot| (columns.add(slot.1.clone()), Vec::new())));
    for (branch, input) in (0..).zip(&mut inputs) {
        let values = slots.iter().map(|slot| {
            let own = input.node.order().get(slot.0).filter(|key| slot_of(columns, slot.0, key) == *slot);
            own.map_or_else(|| scalar::null(&slot.1), |key| columns.value(Column(key.column)))
        });
        let values = [scalar::bigint(branch)].into_iter().chain(values).collect_vec();
        for ((_, sources), source) in keys.iter_mut().zip(columns.compute(&mut input.node, values)) {
            sources.push(source);
        }
    }
    let within = slots.iter().zip(&keys[1..]).map(|(&(_, _, descending, nulls_first), (column, _))| {
        SortKey { column: column.0, descending, nulls_first }
    });
    let order = [ascending(keys[0].0)].into_iter().chain(within).collect();
    let mut union = columns.union(inputs);
    if let Operator::Union(sources) = &mut union.node.operator {
        sources.extend(keys);
    }
    Output { node: union.node.sort(order), ..union }
}

/// A union whose first columns are `names`, which no input may define.
pub fn union_as(columns: &mut Columns, inputs: Vec<Output>, names: &[Column]) -> Output {
    let mut union = columns.union(inputs);
    union.node.operator.rename(&union.columns.iter().copied().zip(names.iter().copied()).collect());
    union.columns[..names.len()].copy_from_slice(names);
    union
}

/// Computes each list of calls by an aggregation of its own, and brings the results for each group together.
/// Every node that `aggregate` makes must have the same groups.
pub fn side_by_side(
    tree: &mut Tree,
    keys: &[Column],
    lists: Vec<Vec<(Column, AggregateCall)>>,
    mut aggregate: impl FnMut(Vec<(Column, AggregateCall)>, &mut Tree) -> Node,
) -> Node {
    let results = lists.iter().flatten().map(|(result, _)| *result).collect_vec();
    let unique_keys = keys.iter().copied().unique().collect_vec();
    let mut branches = Vec::new();
    for calls in lists {
        let own: ColumnSet = calls.iter().map(|(result, _)| result).chain(keys).copied().collect();
        let node = aggregate(calls, tree);
        let columns = &mut tree.columns;
        let value_of = |&column: &Column| {
            if own.contains(&column) { columns.value(column) } else { scalar::null(columns.type_of(column)) }
        };
        let values = unique_keys.iter().chain(&results).map(value_of).collect_vec();
        branches.push(columns.project(node, values).copy(columns));
    }
    let columns = &mut tree.columns;
    let union = union_as(columns, branches, &unique_keys);
    let only_result = |&column: &Column| {
        scalar::aggregate("max", vec![columns.value(column)], columns.type_of(column).clone())
    };
    let calls = results.into_iter().zip(union.columns[unique_keys.len()..].iter().map(only_result));
    union.node.aggregate(keys, calls.collect())
}

/// Whether `node` is likely to have no more rows than that. Before conditions have been moved into joins, the estimate
/// for even the smallest tables can be large.
pub(super) fn has_at_most(tree: &Tree, node: &Node, most_rows: u64) -> bool {
    let mut pending = vec![node];
    let mut seen = HashSet::new();
    let mut rows = 0_u64;
    while let Some(node) = pending.pop() {
        pending.extend(&node.inputs);
        let Operator::Read { source, .. } = &node.operator else { continue };
        match source {
            Source::Table(table) => rows = rows.saturating_add(table.statistics.rows),
            Source::Series { count, .. } => rows = rows.saturating_add(*count),
            Source::Shared(id) if seen.insert(*id) => pending.push(&tree.shared[id.0].output.node),
            _ => {}
        }
    }
    rows <= most_rows || estimated_rows(tree, node) <= most_rows as f64
}

/// `kind` is `Semi` for `INTERSECT` and `Anti` for `EXCEPT`. With `ALL`, both sides count the copies of each row,
/// and the left one is then repeated as often as those counts say.
pub fn intersect_or_except(
    columns: &mut Columns,
    left: Output,
    kind: JoinKind,
    right: Output,
    all: bool,
) -> Output {
    let result = left.columns.clone();
    let pairs = columns.values(&left.columns).into_iter().zip(columns.values(&right.columns));
    let conditions = pairs.map(|(left, right)| scalar::not_distinct(left, right)).collect();
    if !all {
        return Output {
            node: left.node.distinct(&result).join(kind, right.node, conditions),
            columns: result,
        };
    }
    let (left, left_count) = count_copies(columns, left);
    let (right, right_count) = count_copies(columns, right);
    let (kind, copies) = if kind == JoinKind::Semi {
        let has_fewer = Expression::predicate(left_count.clone(), BinaryOperator::Less, right_count.clone());
        (JoinKind::Inner, scalar::when(has_fewer, left_count, right_count))
    } else {
        let removed = scalar::coalesce(right_count, scalar::bigint(0));
        (JoinKind::Left, scalar::arithmetic(left_count, BinaryOperator::Subtract, removed))
    };
    let bounds = vec![scalar::bigint(1), copies, scalar::bigint(1)];
    let series = scalar::call("generate_series", bounds, typing::list_of(DataType::Int64));
    let repeat = Operator::Unnest(vec![(columns.add(DataType::Int64), series)]);
    Output { node: left.join(kind, right, conditions).under(repeat), columns: result }
}

/// The distinct rows, and how often each of them occurs.
fn count_copies(columns: &mut Columns, rows: Output) -> (Node, Expression) {
    let count = columns.add(DataType::Int64);
    let call = scalar::aggregate("count", Vec::new(), DataType::Int64);
    let keys = rows.columns.into_iter().unique().collect_vec();
    (rows.node.aggregate(&keys, vec![(count, call)]), columns.value(count))
}

/// The first row, by `order`, for each value of `keys`.
pub fn distinct_on(columns: &mut Columns, mut node: Node, keys: Vec<Column>, order: &[SortKey]) -> Node {
    let order = order.iter().filter(|key| !keys.contains(&Column(key.column))).copied().collect();
    let number = columns.number_rows(&mut node, keys, order);
    node.filter(vec![scalar::equal(columns.value(number), scalar::bigint(1))])
}

/// The first `count` rows of a sorted node, and those that tie with the last of them in `keys`.
pub fn with_ties(columns: &mut Columns, mut node: Node, keys: Vec<SortKey>, count: u64) -> Node {
    let order = node.order().to_vec();
    let rank = columns.rank_rows("rank", &mut node, Vec::new(), keys);
    node.filter(vec![scalar::at_most(columns.value(rank), count)]).sort(order)
}

/// A limit whose `counts` has one row: how many rows to skip, and how many to keep. Null means no bound.
/// With `tie_keys`, the rows that tie with the last are kept too.
pub fn limit_by_numbering(
    columns: &mut Columns,
    mut node: Node,
    counts: Output,
    tie_keys: Option<Vec<SortKey>>,
) -> Node {
    let order = node.order().to_vec();
    let number = columns.number_rows(&mut node, Vec::new(), order.clone());
    let rank = tie_keys.map_or(number, |keys| columns.rank_rows("rank", &mut node, Vec::new(), keys));
    let skip = scalar::coalesce(columns.value(counts.columns[0]), scalar::bigint(0));
    let fetch = scalar::coalesce(columns.value(counts.columns[1]), scalar::bigint(i64::MAX));
    let place = scalar::arithmetic(columns.value(rank), BinaryOperator::Subtract, skip.clone());
    let conditions = vec![
        Expression::predicate(columns.value(number), BinaryOperator::Greater, skip),
        Expression::predicate(place, BinaryOperator::LessOrEqual, fetch.clone()),
        Expression::predicate(fetch, BinaryOperator::Greater, scalar::bigint(0)),
    ];
    node.join(JoinKind::Inner, counts.node, conditions).sort(order)
}
