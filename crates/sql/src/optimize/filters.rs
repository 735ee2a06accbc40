//! Moves each condition as far down as it can go, and derives more where they help: across the
//! keys of a join, and from each side's share of an `OR`.

use std::collections::HashMap;

use crossdock_expression::{check_for_stop, fold};
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind, SharedId, UnaryOperator};
use datafusion_common::ScalarValue;
use itertools::Itertools;

use super::simplify::conditions_of;
use crate::limits::MAX_EXPRESSION_HEIGHT;
use crate::sugar::as_of;
use crate::tree::safety::{cannot_fail, tells_variants_apart};
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, Source, Tree, scalar};

/// A condition stays above a computed column rather than grow by more than this to pass it.
const MAX_GROWTH: usize = 64;

pub fn push_down(tree: &mut Tree) {
    let definitions = super::sharing::readers_first(tree);
    tree.root.node = push(tree.root.node.take(), Vec::new(), &tree.columns);
    for (index, &id) in definitions.iter().enumerate() {
        let readers = definitions[..index]
            .iter()
            .map(|reader| &tree.shared[reader.0].output.node)
            .chain([&tree.root.node]);
        let mut wanted = Vec::new();
        readers
            .for_each(|reader| find_wanted(reader, &[], id, &tree.shared[id.0].output.columns, &mut wanted));
        let output = &mut tree.shared[id.0].output;
        output.node = push(output.node.take(), for_every_reader(wanted), &tree.columns);
    }
}

/// Adds, for each place where `node` reads a shared definition, the conditions that are applied
/// there, in terms of the definition's own columns.
fn find_wanted(
    node: &Node,
    above: &[Expression],
    id: SharedId,
    own: &[Column],
    wanted: &mut Vec<Expression>,
) {
    match &node.operator {
        Operator::Read { source: Source::Shared(read), columns } if *read == id => {
            let renamed = columns.iter().map(|&(column, position)| (column, own[position])).collect();
            wanted.push(scalar::all(
                above
                    .iter()
                    .filter(|condition| cannot_fail(condition))
                    .map(|condition| with_names(condition, &renamed)),
            ));
        }
        Operator::Filter(conditions) => find_wanted(&node.inputs[0], conditions, id, own, wanted),
        _ => node.inputs.iter().for_each(|input| find_wanted(input, &[], id, own, wanted)),
    }
}

/// Conditions that keep every row that some reader wants. Each reads one column, so that it can
/// go down to that column's scan.
fn for_every_reader(wanted: Vec<Expression>) -> Vec<Expression> {
    let wanted = scalar::any(wanted);
    let shares =
        wanted.reads().into_iter().filter_map(|column| share_of(&wanted, &ColumnSet::from([column])));
    shares.flat_map(conditions_of).collect()
}

fn push(mut node: Node, mut conditions: Vec<Expression>, columns: &Columns) -> Node {
    // Each input of a union gets a copy of the conditions, which may hold large constants.
    // After a stop they can be dropped, since `optimize` then fails.
    if check_for_stop().is_err() {
        return node;
    }
    if matches!(node.operator, Operator::Limit { fetch: Some(0), .. })
        || conditions.iter().any(|condition| condition.as_boolean() == Some(false))
    {
        return columns.no_rows(node.visible());
    }
    filter_bystanders(&mut node, &conditions);
    let passing: Vec<Expression> = match &mut node.operator {
        Operator::Filter(own) => {
            // A volatile condition must be tried once for each row that reaches it now.
            let (volatile, steady): (Vec<_>, Vec<_>) = own.drain(..).partition(Expression::is_volatile);
            let conditions = steady.into_iter().chain(conditions).collect();
            return push(node.inputs.remove(0), conditions, columns).filter(volatile);
        }
        Operator::Join { .. } => return push_into_join(node, conditions, columns),
        Operator::Union(sources) => {
            let inputs = node.inputs.into_iter().enumerate().map(|(index, input)| {
                let renamed = sources.iter().map(|(column, sources)| (*column, sources[index])).collect();
                push(
                    input,
                    conditions.iter().map(|condition| with_names(condition, &renamed)).collect(),
                    columns,
                )
            });
            node.inputs = inputs.collect();
            return node;
        }
        Operator::Map(added) => {
            let value_of =
                |column| added.iter().find(|(added, _)| *added == column).map(|(_, value)| value.clone());
            let mut passing = Vec::new();
            conditions.retain(|condition| {
                let inlined = condition.substituted(&value_of);
                // It may have passed a barrier because it cannot fail, and must not fail on the rows hidden below.
                let becomes_fallible = condition.reads_any(&|column| columns.is_guarded(column))
                    && cannot_fail(condition)
                    && !cannot_fail(&inlined);
                let stays = becomes_fallible
                    || inlined.is_volatile()
                    || inlined.size() > condition.size() + MAX_GROWTH
                    || inlined.height() > MAX_EXPRESSION_HEIGHT;
                if !stays {
                    passing.extend(if inlined == *condition {
                        vec![inlined]
                    } else {
                        conditions_of(inlined)
                    });
                }
                stays
            });
            passing
        }
        Operator::Sort(_) => std::mem::take(&mut conditions),
        // Gaps in such numbers change no order.
        Operator::Window { calls, .. } if calls.iter().all(|(number, _)| columns.is_ordinal(*number)) => {
            std::mem::take(&mut conditions)
        }
        Operator::Barrier(passage) => passage.admit(&mut conditions, &node.inputs[0], columns),
        Operator::Expand(_) | Operator::Unnest(_) => {
            let added = node.operator.defines().into_iter().collect();
            conditions.extract_if(.., |condition| !condition.reads_some_of(&added)).collect()
        }
        Operator::Aggregate { keys, .. } | Operator::Window { partition: keys, .. } if !keys.is_empty() => {
            let keys = keys.iter().copied().collect();
            conditions
                .extract_if(.., |condition| condition.reads_only(&keys) && !tells_variants_apart(condition))
                .collect()
        }
        _ => Vec::new(),
    };
    let mut passing = Some(passing);
    let node = node.map_inputs(|input| push(input, passing.take().unwrap_or_default(), columns));
    node.filter(conditions.into_iter().unique().collect())
}

/// A window that carries values forward over a union, as for `ASOF JOIN`, takes nothing from an input whose
/// values are all null. So that input's rows can be filtered before the window, without changing other rows.
fn filter_bystanders(window: &mut Node, conditions: &[Expression]) {
    let (Operator::Window { calls, .. }, [Node { operator: Operator::Union(sources), inputs }]) =
        (&window.operator, &mut window.inputs[..])
    else {
        return;
    };
    let Some(carried) = calls.iter().map(|(_, call)| as_of::carried_column(call)).collect::<Option<Vec<_>>>()
    else {
        return;
    };
    let own = sources.iter().map(|(column, _)| *column).collect();
    for (index, input) in inputs.iter_mut().enumerate() {
        let Operator::Map(added) = &input.operator else { continue };
        let renamed: HashMap<_, _> =
            sources.iter().map(|(column, sources)| (*column, sources[index])).collect();
        let is_null = |column| {
            let value = added.iter().find(|(added, _)| renamed.get(column) == Some(added));
            value.and_then(|(_, value)| value.as_literal()).is_some_and(ScalarValue::is_null)
        };
        if carried.iter().all(is_null) {
            let passing = conditions.iter().filter(|condition| condition.reads_only(&own));
            *input = input.take().filter(passing.map(|condition| with_names(condition, &renamed)).collect());
        }
    }
}

fn with_names(condition: &Expression, renamed: &HashMap<Column, Column>) -> Expression {
    let mut condition = condition.clone();
    condition.rename(renamed);
    condition
}

fn push_into_join(node: Node, mut above: Vec<Expression>, columns: &Columns) -> Node {
    let (Operator::Join { kind, mut conditions, mark, build }, [left, right]) = node.into_parts() else {
        unreachable!("only joins come here");
    };
    if let Some(mark) = mark {
        let marked = columns.value(mark);
        for (test, kind) in [(scalar::not(marked.clone()), JoinKind::Anti), (marked, JoinKind::Semi)] {
            if above.contains(&test) {
                let known = vec![(mark, scalar::boolean(kind == JoinKind::Semi))];
                return push(left.join(kind, right, conditions).map(known), above, columns);
            }
        }
    }
    let (left_columns, right_columns) = (left.defined(), right.defined());
    let rejects = |side: &ColumnSet| above.iter().any(|condition| rejects_nulls(condition, side));
    match kind {
        JoinKind::Single if matches_at_most_once(&right, &conditions) => {
            return push(left.join(JoinKind::Left, right, conditions), above, columns);
        }
        JoinKind::Left if rejects(&right_columns) => {
            return push(left.join(JoinKind::Inner, right, conditions), above, columns);
        }
        JoinKind::Full if rejects(&left_columns) => {
            return push(left.join(JoinKind::Left, right, conditions), above, columns);
        }
        JoinKind::Full if rejects(&right_columns) => {
            return push(left.join(JoinKind::Right, right, conditions), above, columns);
        }
        JoinKind::Inner => conditions.append(&mut above),
        _ => {}
    }
    let constants: HashMap<_, _> = [&left, &right].into_iter().flat_map(constants).collect();
    if !constants.is_empty() {
        let with_constants =
            |condition: Expression| condition.substituted(&|column| constants.get(&column).cloned());
        conditions = conditions.into_iter().map(with_constants).flat_map(conditions_of).collect();
    }
    let (mut for_left, mut for_right) = (Vec::new(), Vec::new());
    let may_filter_left = matches!(kind, JoinKind::Inner | JoinKind::Semi);
    if may_filter_left {
        for_left = take_conditions_on(&left, &left_columns, &mut conditions);
        for_left.extend(without_padding(&left, &conditions, columns));
    }
    if kind != JoinKind::Full {
        for_left.extend(take_conditions_on(&left, &left_columns, &mut above));
        for_right = take_conditions_on(&right, &right_columns, &mut conditions);
        for_right.extend(without_padding(&right, &conditions, columns));
    }
    let pairs = conditions.iter().filter_map(|condition| {
        let (left, right, _) = condition.as_join_key(&left_columns)?;
        Some((left.identity()?, right.identity()?))
    });
    let pairs: Vec<_> = pairs.collect();

    let mut left = push(left, for_left, columns);
    if kind != JoinKind::Full {
        for_right.extend(implied(&left, &pairs));
    }
    let right = push(right, for_right, columns);
    if may_filter_left {
        let mut new_facts =
            implied(&right, &pairs.iter().map(|&(left, right)| (right, left)).collect::<Vec<_>>());
        new_facts.retain(|fact| !fact.reads().into_iter().any(|column| facts(&left, column).contains(fact)));
        if !new_facts.is_empty() {
            left = push(left, new_facts, columns);
        }
    }
    conditions.iter_mut().for_each(|condition| prefer_equality(condition, &right));
    Node { operator: Operator::Join { kind, conditions, mark, build }, inputs: vec![left, right] }
        .filter(above)
}

/// The columns that come from a row of constants, such as a report's parameters in a `WITH`.
fn constants(node: &Node) -> HashMap<Column, Expression> {
    match &node.operator {
        Operator::Read { source: Source::Rows(rows), columns } if rows.num_rows() == 1 => {
            let value = |position| {
                ScalarValue::try_from_array(rows.column(position), 0).ok().map(Expression::literal)
            };
            columns.iter().filter_map(|&(column, position)| Some((column, value(position)?))).collect()
        }
        Operator::Map(added) => {
            let mut known = constants(&node.inputs[0]);
            for (column, value) in added.iter().filter(|_| node.has_exactly_one_row()) {
                let value = fold(&value.substituted(&|column| known.get(&column).cloned()));
                known.extend(value.as_literal().is_some().then_some((*column, value)));
            }
            known
        }
        Operator::Filter(_) | Operator::Join { kind: JoinKind::Inner, .. } => {
            node.inputs.iter().flat_map(constants).collect()
        }
        Operator::Join { kind, .. } if *kind != JoinKind::Full => constants(&node.inputs[0]),
        _ => HashMap::new(),
    }
}

/// Rejects the rows that an outer join in `side` pads with nulls, if `conditions` cannot match them.
/// That join then becomes an inner one, which may be reordered freely.
fn without_padding(side: &Node, conditions: &[Expression], columns: &Columns) -> Vec<Expression> {
    let padded_inputs = side.nodes().flat_map(|node| match node.operator {
        Operator::Join { kind: JoinKind::Left, .. } => &node.inputs[1..],
        Operator::Join { kind: JoinKind::Full, .. } => node.inputs.as_slice(),
        _ => &[],
    });
    let padded: ColumnSet = padded_inputs.flat_map(Node::defined).collect();
    let is_rejected = |column: &Column| {
        padded.contains(column)
            && conditions.iter().any(|condition| rejects_nulls(condition, &[*column].into()))
    };
    let read = conditions.iter().flat_map(Scalar::reads).unique();
    read.filter(is_rejected).map(|column| scalar::is_not_null(columns.value(column))).collect()
}

/// Whether `right` has one row for each value of its join keys.
pub fn matches_at_most_once(right: &Node, conditions: &[Expression]) -> bool {
    match &right.operator {
        Operator::Aggregate { keys, .. } => {
            let own = right.defined();
            let joined: Vec<_> =
                conditions.iter().filter_map(|condition| condition.as_join_key(&own)).collect();

            keys.iter().all(|&key| joined.iter().any(|(ours, _, _)| ours.identity() == Some(key)))
        }
        Operator::Filter(_) => matches_at_most_once(&right.inputs[0], conditions),
        Operator::Map(added) => {
            let added = added.iter().map(|(column, _)| *column).collect();
            let conditions: Vec<_> =
                conditions.iter().filter(|condition| !condition.reads_some_of(&added)).cloned().collect();
            matches_at_most_once(&right.inputs[0], &conditions)
        }
        _ => false,
    }
}

/// Where one side is never null, `IS NOT DISTINCT FROM` is `=`, which more rewrites understand.
fn prefer_equality(condition: &mut Expression, side: &Node) {
    let is_never_null =
        |column| facts(side, column).iter().any(|fact| rejects_nulls(fact, &ColumnSet::from([column])));
    if condition.kind == ExpressionKind::Binary(BinaryOperator::IsNotDistinctFrom)
        && condition.operands.iter().filter_map(Scalar::identity).any(is_never_null)
    {
        condition.kind = ExpressionKind::Binary(BinaryOperator::Equal);
    }
}

/// Removes the conditions that read only `side`, and adds what the others imply about it.
fn take_conditions_on(node: &Node, side: &ColumnSet, conditions: &mut Vec<Expression>) -> Vec<Expression> {
    let mut taken: Vec<_> = conditions
        .extract_if(.., |condition| condition.reads_only(side) && !condition.is_volatile())
        .collect();
    for choice in
        conditions.iter().filter(|condition| condition.kind == ExpressionKind::Binary(BinaryOperator::Or))
    {
        taken.extend(joined_inputs(node).into_iter().filter_map(|input| share_of(choice, &input.defined())));
    }
    taken
}

/// A share is taken for each input alone, so that it does not depend on how the joins are nested.
fn joined_inputs(node: &Node) -> Vec<&Node> {
    match node.operator {
        Operator::Filter(_) | Operator::Join { kind: JoinKind::Inner, .. } => {
            node.inputs.iter().flat_map(joined_inputs).collect()
        }
        Operator::Join { kind, .. } if kind != JoinKind::Full => joined_inputs(&node.inputs[0]),
        _ => vec![node],
    }
}

/// `(a.x = 1 AND b.y = 2) OR (a.x = 3 AND b.y = 4)` implies `a.x = 1 OR a.x = 3`.
fn share_of(condition: &Expression, side: &ColumnSet) -> Option<Expression> {
    let shares = || condition.operands.iter().map(|operand| share_of(operand, side));
    match condition.kind {
        ExpressionKind::Binary(BinaryOperator::Or) => shares().collect::<Option<Vec<_>>>().map(scalar::any),
        ExpressionKind::Binary(BinaryOperator::And) => Expression::all_of(shares().flatten()),
        _ => (cannot_fail(condition) && condition.reads_only(side)).then(|| condition.clone()),
    }
}

/// What is known about the first column of each pair, said about the second.
fn implied(node: &Node, pairs: &[(Column, Column)]) -> Vec<Expression> {
    let about = |&(known, other): &(Column, Column)| {
        let renamed = HashMap::from([(known, other)]);
        facts(node, known).into_iter().map(move |fact| with_names(&fact, &renamed))
    };
    pairs.iter().flat_map(about).collect()
}

/// Conditions on `column` alone that hold for every row of `node`.
fn facts(node: &Node, column: Column) -> Vec<Expression> {
    let inputs = match &node.operator {
        Operator::Join { kind: JoinKind::Full, .. } | Operator::Union(_) | Operator::Recursion { .. } => &[],
        Operator::Join { kind, .. } if *kind != JoinKind::Inner => &node.inputs[..1],
        _ => node.inputs.as_slice(),
    };
    let mut found: Vec<_> = inputs.iter().flat_map(|input| facts(input, column)).collect();
    if let Operator::Filter(conditions) = &node.operator {
        let is_fact = |condition: &&Expression| {
            condition.reads_any(&|read| read == column)
                && !condition.reads_any(&|read| read != column)
                && cannot_fail(condition)
                && !tells_variants_apart(condition)
        };
        found.extend(conditions.iter().filter(is_fact).cloned());
    }
    found
}

/// Whether `condition` cannot be true when all of `side` is null.
fn rejects_nulls(condition: &Expression, side: &ColumnSet) -> bool {
    let mut operands = condition.operands.iter();
    match condition.kind {
        ExpressionKind::Binary(BinaryOperator::And) => operands.any(|operand| rejects_nulls(operand, side)),
        ExpressionKind::Binary(BinaryOperator::Or) => operands.all(|operand| rejects_nulls(operand, side)),
        ExpressionKind::Unary(UnaryOperator::IsNotNull) => is_null_with(&condition.operands[0], side),
        _ => is_null_with(condition, side),
    }
}

/// Whether `value` is null when all of `side` is.
fn is_null_with(value: &Expression, side: &ColumnSet) -> bool {
    use BinaryOperator::{And, IsDistinctFrom, IsNotDistinctFrom, Or};
    match value.kind {
        ExpressionKind::Column(index) => side.contains(&Column(index)),
        ExpressionKind::Binary(And | Or | IsDistinctFrom | IsNotDistinctFrom) => false,
        ExpressionKind::InList => is_null_with(&value.operands[0], side),
        ExpressionKind::Binary(_)
        | ExpressionKind::Unary(UnaryOperator::Not | UnaryOperator::Negate)
        | ExpressionKind::Cast { .. }
        | ExpressionKind::Like { .. } => value.operands.iter().any(|operand| is_null_with(operand, side)),
        ExpressionKind::Call { ref function, .. }
            if function == crossdock_expression::FROM_STORED_NUMERIC =>
        {
            value.operands.iter().any(|operand| is_null_with(operand, side))
        }
        _ => false,
    }
}
