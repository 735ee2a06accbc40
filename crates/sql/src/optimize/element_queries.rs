//! Turns a subquery over the `unnest` of a row's own lists into an expression of that row.
//!
//! Decorrelation would group by the whole list, and join on it. An [`ElementQuery`] needs neither.

use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{
    AggregateCall, BinaryOperator, ElementQuery, ElementResult, ElementStep, Expression, ExpressionKind,
    JoinKind, SortKey,
};

use crate::limits::MAX_EXPRESSION_HEIGHT;
use crate::tree::safety::{cannot_fail, tells_variants_apart};
use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, ascending, scalar};
use crate::typing::arrays::series_arguments;

/// An element query hides its size from the limits on expressions, and is compiled anew for each of its results.
const MAX_SIZE: usize = 2000;

pub fn compute_within_rows(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| match replacement(&node, columns) {
        Some(operators) => operators.into_iter().fold(node.inputs[0].take(), Node::under),
        None => node,
    })
}

/// The operators that do to the left input of `join` what it does, lowest first.
fn replacement(join: &Node, columns: &Columns) -> Option<Vec<Operator>> {
    let (Operator::Join { kind, conditions, mark, .. }, [left, right]) = (&join.operator, &join.inputs[..])
    else {
        return None;
    };
    if !unnests_lists_of(right, left) || right.is_volatile() || conditions.iter().any(Expression::is_volatile)
    {
        return None;
    }
    let values = right.nodes().flat_map(|node| node.operator.expressions()).chain(conditions);
    if values.map(Scalar::size).sum::<usize>() * right.visible().len() > MAX_SIZE {
        return None;
    }
    let matching = right.clone().filter(conditions.clone());
    match kind {
        JoinKind::Inner => one_row(&matching, true, columns),
        JoinKind::Left => one_row(&matching, false, columns),
        JoinKind::Mark => {
            let count = scalar::aggregate("count", Vec::new(), DataType::Int64);
            let count = Elements::of(&matching, &outer_reads(&matching), columns)?.aggregate(count)?;
            let exists = Expression::predicate(count, BinaryOperator::Greater, scalar::bigint(0));
            Some(vec![Operator::Map(vec![((*mark)?, exists)])])
        }
        JoinKind::Single => {
            let elements = Elements::of(&matching, &outer_reads(&matching), columns)?;
            let only = |column| {
                let result = ElementResult::Only(elements.position(column)?);
                Some((column, elements.clone().finish(result, columns.type_of(column).clone())))
            };
            Some(vec![Operator::Map(right.visible().into_iter().map(only).collect::<Option<_>>()?)])
        }
        _ => None,
    }
}

/// Whether all the rows of `node` come from lists that the rows of `outer` hold. A list that is the same for many
/// rows is better joined with them, and a series may be too long for memory.
fn unnests_lists_of(node: &Node, outer: &Node) -> bool {
    match (&node.operator, &node.inputs[..]) {
        (Operator::Unnest(lists), [input]) if *input == Node::default() => {
            let own = outer.defined();
            let mut lists = lists.iter().filter(|(_, list)| matches!(list.data_type, DataType::List(_)));
            lists.all(|(_, list)| list.reads_some_of(&own) && series_arguments(list).is_none())
        }
        (_, [input]) => unnests_lists_of(input, outer),
        _ => false,
    }
}

/// The operators that add the columns of a subquery which aggregates all its elements.
fn one_row(node: &Node, may_filter: bool, columns: &Columns) -> Option<Vec<Operator>> {
    match &node.operator {
        Operator::Aggregate { keys, calls } if keys.is_empty() => {
            let elements = Elements::of(&node.inputs[0], &outer_reads(node), columns)?;
            let results =
                calls.iter().map(|(column, call)| Some((*column, elements.clone().aggregate(call.clone())?)));
            Some(vec![Operator::Map(results.collect::<Option<_>>()?)])
        }
        Operator::Filter(_) if !may_filter => None,
        Operator::Map(_) | Operator::Filter(_) => {
            let mut operators = one_row(&node.inputs[0], may_filter, columns)?;
            operators.push(node.operator.clone());
            Some(operators)
        }
        _ => None,
    }
}

/// An [`ElementQuery`] that has no result yet.
#[derive(Clone, Default)]
struct Elements {
    operands: Vec<Expression>,
    lists: usize,
    /// What must hold of the outer row for the lists to be made.
    guards: Vec<Expression>,
    steps: Vec<ElementStep>,
    /// The column at each position.
    layout: Vec<Column>,
    /// The order that the elements have after the steps.
    order: Vec<SortKey>,
}

impl Elements {
    /// `outer` has the columns of enclosing queries that the steps and the result may read.
    fn of(node: &Node, outer: &ColumnSet, columns: &Columns) -> Option<Self> {
        if let Operator::Unnest(lists) = &node.operator {
            return node.inputs[0].inputs.is_empty().then(|| Self::unnested(lists, outer, columns));
        }
        let mut elements = Self::of(&node.inputs[0], outer, columns)?;
        match &node.operator {
            Operator::Filter(conditions) => elements.filter(conditions, outer)?,
            Operator::Map(added) => {
                for (column, value) in added {
                    elements.steps.push(ElementStep::Compute(elements.placed(value)?));
                    elements.layout.push(*column);
                }
            }
            Operator::Sort(keys) => elements.sort(keys)?,
            Operator::Aggregate { keys, calls } if calls.is_empty() && !keys.is_empty() => {
                let keys = keys.iter().map(|&key| elements.position(key)).collect::<Option<_>>()?;
                elements.steps.push(ElementStep::Distinct(keys));
            }
            &Operator::Limit { skip, fetch } => {
                // An element past the limit must not fail in the select list.
                let last = elements.steps.iter().rposition(|step| !matches!(step, ElementStep::Compute(_)));
                elements.steps.insert(last.map_or(0, |last| last + 1), ElementStep::Limit { skip, fetch });
            }
            _ => return None,
        }
        Some(elements)
    }

    fn unnested(added: &[(Column, Expression)], outer: &ColumnSet, columns: &Columns) -> Self {
        let (ordinals, lists): (Vec<_>, Vec<_>) =
            added.iter().cloned().partition(|(column, _)| columns.is_ordinal(*column));
        let mut elements = Self { lists: lists.len(), ..Self::default() };
        let repeated = outer.iter().map(|&column| (column, columns.value(column)));
        (elements.layout, elements.operands) = lists.into_iter().chain(repeated).unzip();
        for (ordinal, _) in ordinals {
            elements.steps.push(ElementStep::Number);
            elements.layout.push(ordinal);
            elements.order = vec![ascending(ordinal)];
        }
        elements
    }

    /// A condition on the outer row alone decides whether the lists are made at all, since making them may fail.
    fn filter(&mut self, conditions: &[Expression], outer: &ColumnSet) -> Option<()> {
        let (guards, others): (Vec<_>, Vec<_>) =
            conditions.iter().cloned().partition(|condition| condition.reads().is_subset(outer));
        self.guards.extend(guards);
        for condition in others {
            self.push_down(self.placed(&condition)?);
        }
        Some(())
    }

    /// An element that `condition` drops must not fail in a select list. So the condition moves below the values that
    /// can fail, through sorts and `DISTINCT`, as it would in a query over a table.
    fn push_down(&mut self, mut condition: Expression) {
        let mut place = (self.steps.len(), condition.clone());
        let mut width = self.layout.len();
        for (index, step) in self.steps.iter().enumerate().rev() {
            match step {
                ElementStep::Compute(value) => {
                    width -= 1;
                    let inlined = condition.substituted(&|column| (column.0 == width).then(|| value.clone()));
                    if inlined.size() > MAX_SIZE || inlined.height() > MAX_EXPRESSION_HEIGHT {
                        break;
                    }
                    if inlined == condition && !cannot_fail(value) {
                        place = (index, condition);
                    }
                    condition = inlined;
                }
                ElementStep::Sort(_) => {}
                ElementStep::Distinct(_) if !tells_variants_apart(&condition) => {}
                // Earlier conditions guard later ones, so this one follows them.
                _ => break,
            }
        }
        self.steps.insert(place.0, ElementStep::Filter(place.1));
    }

    fn position(&self, column: Column) -> Option<usize> {
        self.layout.iter().position(|&other| other == column)
    }

    fn placed(&self, value: &Expression) -> Option<Expression> {
        let renamed = value.reads().into_iter().map(|column| Some((column, Column(self.position(column)?))));
        let mut placed = value.clone();
        placed.rename(&renamed.collect::<Option<_>>()?);
        Some(placed)
    }

    fn placed_keys(&self, keys: &[SortKey]) -> Option<Vec<SortKey>> {
        keys.iter().map(|key| Some(SortKey { column: self.position(Column(key.column))?, ..*key })).collect()
    }

    fn sort(&mut self, keys: &[SortKey]) -> Option<()> {
        if !self.order.starts_with(keys) {
            self.steps.push(ElementStep::Sort(self.placed_keys(keys)?));
            self.order = keys.to_vec();
        }
        Some(())
    }

    fn aggregate(mut self, mut call: AggregateCall) -> Option<Expression> {
        if !call.distinct && ["array_agg", "string_agg"].contains(&call.function.as_str()) {
            self.sort(&std::mem::take(&mut call.order))?;
        }
        if let Some(condition) = call.filter.take() {
            self.steps.push(ElementStep::Filter(self.placed(&condition)?));
        }
        call.order = self.placed_keys(&call.order)?;
        call.arguments =
            call.arguments.iter().map(|argument| self.placed(argument)).collect::<Option<_>>()?;
        let data_type = call.data_type.clone();
        Some(self.finish(ElementResult::Aggregate(Box::new(call)), data_type))
    }

    fn finish(mut self, result: ElementResult, data_type: DataType) -> Expression {
        for list in self.operands[..self.lists].iter_mut().filter(|_| !self.guards.is_empty()) {
            *list =
                scalar::when(scalar::all(self.guards.clone()), list.clone(), scalar::null(&list.data_type));
        }
        let query = ElementQuery { lists: self.lists, steps: self.steps, result };
        Expression { kind: ExpressionKind::OverElements(Arc::new(query)), operands: self.operands, data_type }
    }
}

/// The columns of enclosing queries that `node` reads other than to make its lists.
fn outer_reads(node: &Node) -> ColumnSet {
    let steps = node.nodes().filter(|node| !matches!(node.operator, Operator::Unnest(_)));
    &steps.flat_map(|node| node.operator.reads()).collect::<ColumnSet>() - &node.defined()
}
