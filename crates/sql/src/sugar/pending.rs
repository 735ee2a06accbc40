//! Operators that expressions have asked for, waiting for their place in the plan.
//!
//! A subquery in a select list belongs below the aggregation if an aggregate reads it, and above
//! it otherwise. That is known only once the whole clause has been read.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, JoinKind, Side};

use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Scalar, ascending, safety, scalar};
use crate::typing::{arrays, literals, strings::is_string};

/// Functions that have no result for some everyday arguments.
const PARTIAL_FUNCTIONS: [&str; 12] = [
    "acos",
    "asin",
    "ln",
    "log",
    "log10",
    "make_date",
    "mod",
    "power",
    "sqrt",
    "to_date",
    "to_number",
    "to_timestamp",
];

#[derive(Default)]
pub struct Pending {
    /// Each lacks its first input, and may read the columns of those before it.
    steps: Vec<Node>,
    /// The columns of the steps that no `CASE` around them can spare a row.
    unconditional: ColumnSet,
}

impl Pending {
    pub fn is_empty(&self) -> bool {
        self.steps.is_empty()
    }

    pub fn join(&mut self, kind: JoinKind, right: Node, conditions: Vec<Expression>, mark: Option<Column>) {
        self.steps.push(Node {
            operator: Operator::Join { kind, conditions, mark, build: Side::Right },
            inputs: vec![right],
        });
    }

    pub fn compute(&mut self, columns: &mut Columns, value: Expression) -> Column {
        let column = columns.add(value.data_type.clone());
        self.steps.push(Node { operator: Operator::Map(vec![(column, value)]), inputs: Vec::new() });
        column
    }

    /// A value that is the same each time that it is used.
    pub fn once(&mut self, columns: &mut Columns, value: Expression) -> Expression {
        if !value.is_volatile() {
            return value;
        }
        let column = self.compute(columns, value);
        columns.value(column)
    }

    /// Whether some step gives other values each time that it is computed for one row.
    pub fn draws_for_each_row(&self) -> bool {
        self.steps
            .iter()
            .any(|step| step.is_volatile() && (step.inputs.is_empty() || !step.free().is_empty()))
    }

    pub fn count(&self) -> usize {
        self.steps.len()
    }

    /// The steps from `first` on are in the arguments of an aggregate or a window function. Those
    /// are computed for every row, before any `CASE` around the call chooses its branch.
    pub fn make_unconditional(&mut self, first: usize) {
        self.unconditional.extend(self.steps[first..].iter().flat_map(Node::defined));
    }

    /// The steps from `first` on are in a branch that a row takes only if `is_reached`. No other
    /// row may fail in them, by its values or for having too many matches.
    pub fn guard(&mut self, columns: &mut Columns, first: usize, is_reached: impl Fn() -> Expression) {
        let mut flag = None;
        for step in &mut self.steps[first..] {
            let is_reached = is_reached();
            if is_reached.is_volatile() || !step.defined().is_disjoint(&self.unconditional) {
                continue;
            }
            let outer = step.free();
            step.for_each_operator(&mut |operator| {
                // A call may fail by its argument alone, as `ntile` does by a zero.
                let has_calls = matches!(operator, Operator::Aggregate { .. } | Operator::Window { .. });
                for value in operator.expressions_mut() {
                    if has_calls && !value.reads_nothing() && value.reads_only(&outer) {
                        *value = only_if(is_reached.clone(), value);
                    } else {
                        spare(value, &outer, &is_reached);
                    }
                }
            });
            if !outer.is_empty() {
                step.inputs.iter_mut().for_each(|rows| spare_recursions(rows, false, &is_reached, columns));
            }
            // Reading the flag makes an uncorrelated subquery run once for each of its values, so it is kept for the likely failures.
            if !is_reached.reads_nothing() && !step.is_volatile() {
                let mut flag = || {
                    let (column, _) =
                        flag.get_or_insert_with(|| (columns.add(DataType::Boolean), is_reached.clone()));
                    Expression::column(column.0, DataType::Boolean)
                };
                step.inputs.iter_mut().for_each(|rows| spare_inner_steps(rows, &outer, &mut flag));
            }
            if let Operator::Join { kind: JoinKind::Single, conditions, .. } = &mut step.operator {
                *conditions =
                    vec![scalar::when(is_reached, scalar::all(conditions.drain(..)), scalar::boolean(false))];
            }
        }
        if let Some(flag) = flag {
            self.steps.insert(first, Node { operator: Operator::Map(vec![flag]), inputs: Vec::new() });
        }
    }

    /// What the steps from `first` on join to their input.
    pub fn subqueries(&mut self, first: usize) -> impl Iterator<Item = &mut Node> {
        self.steps[first..].iter_mut().flat_map(|step| &mut step.inputs)
    }

    /// Takes away the steps from `first` on.
    pub fn split_off(&mut self, first: usize) -> Self {
        Self { steps: self.steps.split_off(first), ..Self::default() }
    }

    pub fn append(&mut self, mut later: Self) {
        self.steps.append(&mut later.steps);
    }

    /// The columns that the steps read, their own among them.
    pub fn read(&self) -> ColumnSet {
        self.steps.iter().flat_map(Node::free).collect()
    }

    pub fn defined(&self) -> ColumnSet {
        self.steps.iter().flat_map(Node::defined).collect()
    }

    /// `columns`, and those of the steps that read them.
    pub fn with_dependents(&self, mut columns: ColumnSet) -> ColumnSet {
        for step in &self.steps {
            if !step.free().is_disjoint(&columns) {
                columns.extend(step.defined());
            }
        }
        columns
    }

    /// The steps that `needed` comes from.
    pub fn steps_for(&self, mut needed: ColumnSet) -> Vec<&Node> {
        let is_needed = |step: &&Node| {
            let is_needed = !step.defined().is_disjoint(&needed);
            if is_needed {
                needed.extend(step.free());
            }
            is_needed
        };
        self.steps.iter().rev().filter(is_needed).collect()
    }

    /// Copies of the steps that `value` comes from, which it is made to read.
    pub fn copy_for(&self, columns: &mut Columns, value: &mut Expression) -> Self {
        let mut copy = Self {
            steps: self.steps_for(value.reads()).into_iter().rev().cloned().collect(),
            ..Self::default()
        };
        let renamed = copy.defined().into_iter().map(|column| (column, columns.add_like(column))).collect();
        copy.for_each_operator(&mut |operator| operator.rename(&renamed));
        value.rename(&renamed);
        copy
    }

    /// Adds a column that other steps may already read.
    pub fn define_first(&mut self, mut sources: Self, column: Column, value: Expression) {
        sources.steps.push(Node { operator: Operator::Map(vec![(column, value)]), inputs: Vec::new() });
        self.steps.splice(..0, sources.steps);
    }

    pub fn for_each_operator(&mut self, visit: &mut impl FnMut(&mut Operator)) {
        self.steps.iter_mut().for_each(|step| step.for_each_operator(visit));
    }

    /// Puts on `input` the steps that `needed` comes from.
    pub fn apply_for(&mut self, input: Node, mut needed: ColumnSet) -> Node {
        let mut chosen = Vec::new();
        for index in (0..self.steps.len()).rev() {
            if !self.steps[index].defined().is_disjoint(&needed) {
                needed.extend(self.steps[index].free());
                chosen.push(self.steps.remove(index));
            }
        }
        chosen.into_iter().rev().fold(input, stack)
    }

    /// Puts on `input` the steps that can do without `unavailable`.
    pub fn apply_without(&mut self, input: Node, mut unavailable: ColumnSet) -> Node {
        let is_ready = |step: &mut Node| {
            let is_ready = step.free().is_disjoint(&unavailable);
            if !is_ready {
                unavailable.extend(step.defined());
            }
            is_ready
        };
        self.steps.extract_if(.., is_ready).fold(input, stack)
    }

    pub fn apply_all(&mut self, input: Node) -> Node {
        self.steps.drain(..).fold(input, stack)
    }

    /// Gives the elements of `lists` side by side, in their order within that of `input`. Returns their ordinals too.
    pub fn unnest(
        &mut self,
        columns: &mut Columns,
        input: Node,
        mut lists: Vec<(Column, Expression)>,
    ) -> (Node, Column) {
        for (_, list) in &mut lists {
            // A series must stay one, so that it is made a part at a time.
            let values = match arrays::series_arguments(list) {
                Some(_) if list.kind != ExpressionKind::Case => series_operands(list),
                _ => std::slice::from_mut(list),
            };
            values.iter_mut().for_each(|value| *value = self.once(columns, value.clone()));
        }
        let mut input = self.apply_for(input, lists.iter().flat_map(|(_, list)| list.reads()).collect());
        let ordinal = columns.add_ordinal();
        lists.push((ordinal, scalar::bigint(0)));
        let mut order = columns.total_order(&mut input);
        order.push(ascending(ordinal));
        // The query gets a copy, which it may sort by even where that has ties.
        let copy = columns.add(DataType::Int64);
        (input.under(Operator::Unnest(lists)).sort(order).map(vec![(copy, columns.value(ordinal))]), copy)
    }

    /// Each subquery sees only the rows that have passed the conditions before it.
    pub fn filter(&mut self, columns: &Columns, mut input: Node, condition: Expression) -> Node {
        let waiting = self.defined();
        let conditions = condition.into_terms(BinaryOperator::And).into_iter();
        let (later, plain): (Vec<_>, Vec<_>) =
            conditions.partition(|condition| condition.reads_some_of(&waiting));
        // As in PostgreSQL, `IN` and `EXISTS` are joins here. Only an order that was asked for is worth restoring.
        let is_mark = |column| {
            self.steps.iter().any(
                |step| matches!(step.operator, Operator::Join { mark: Some(mark), .. } if mark == column),
            )
        };
        if later.iter().any(|condition| condition.reads_any(&is_mark)) {
            forget_order_of_unsorted_rows(&mut input, columns);
        }
        later.into_iter().fold(input.filter(plain), |input, condition| {
            self.apply_for(input, condition.reads()).filter(vec![condition])
        })
    }
}

fn series_operands(list: &mut Expression) -> &mut [Expression] {
    match list.kind {
        ExpressionKind::Call { .. } => &mut list.operands,
        _ => series_operands(&mut list.operands[0]),
    }
}

fn only_if(condition: Expression, value: &Expression) -> Expression {
    scalar::when(condition, value.clone(), scalar::null(&value.data_type))
}

/// Makes null the parts of `value` that could fail on `outer`, for the rows that are not reached.
fn spare(value: &mut Expression, outer: &ColumnSet, is_reached: &Expression) {
    if safety::step_cannot_fail(value) {
        value.operands.iter_mut().for_each(|operand| spare(operand, outer, is_reached));
    } else if value.reads_some_of(outer) {
        *value = only_if(is_reached.clone(), value);
    }
}

/// A recursion might never end for a row that is not reached, so it gets no seed there. The rows of a shared one are
/// filtered instead, where a correlated limit may give each outer row a copy of it.
fn spare_recursions(node: &mut Node, mut is_limited: bool, is_reached: &Expression, columns: &Columns) {
    let rows = match &node.operator {
        Operator::Recursion { .. } => &mut node.inputs[0],
        Operator::Read { columns: read, .. }
            if is_limited && read.iter().any(|&(column, _)| columns.is_ordinal(column)) =>
        {
            node
        }
        operator => {
            is_limited |=
                matches!(operator, Operator::Limit { .. } | Operator::LimitBy(_)) && !node.free().is_empty();
            return node
                .inputs
                .iter_mut()
                .for_each(|input| spare_recursions(input, is_limited, is_reached, columns));
        }
    };
    *rows = rows.take().filter(vec![is_reached.clone()]);
}

pub fn has_risky_step(value: &Expression) -> bool {
    is_likely_to_fail(value) || value.operands.iter().any(has_risky_step)
}

/// Whether the last step of `value` is one that ordinary data makes fail, such as a division or a cast from text.
fn is_likely_to_fail(value: &Expression) -> bool {
    match value.kind {
        ExpressionKind::Binary(BinaryOperator::Divide | BinaryOperator::Remainder) => {
            literals::magnitude(&value.operands[1]).is_none_or(|divisor| divisor == 0.0)
        }
        ExpressionKind::Cast { null_on_failure: false } => {
            is_string(&value.operands[0].data_type) && !is_string(&value.data_type)
        }
        ExpressionKind::Call { ref function, .. } => PARTIAL_FUNCTIONS.contains(&function.as_str()),
        _ => false,
    }
}

/// Keeps a subquery's own subqueries, and its likely failures that read none of `outer`, from the rows that are not reached.
fn spare_inner_steps(node: &mut Node, outer: &ColumnSet, is_reached: &mut impl FnMut() -> Expression) {
    node.operator
        .expressions_mut()
        .into_iter()
        .for_each(|value| spare_uncorrelated(value, outer, is_reached));
    if let Operator::Join { kind: JoinKind::Single, conditions, .. } = &mut node.operator
        && !matches!(node.inputs[1].operator, Operator::Limit { fetch: Some(1), .. })
    {
        conditions.push(is_reached());
    }
    node.inputs.iter_mut().for_each(|input| spare_inner_steps(input, outer, is_reached));
}

/// Does what `spare` does for a step that is likely to fail, and reads none of `outer`.
fn spare_uncorrelated(
    value: &mut Expression,
    outer: &ColumnSet,
    is_reached: &mut impl FnMut() -> Expression,
) {
    let is_risky = is_likely_to_fail(value);
    if is_risky && !value.reads_some_of(outer) {
        *value = only_if(is_reached(), value);
    } else if !is_risky {
        value.operands.iter_mut().for_each(|operand| spare_uncorrelated(operand, outer, is_reached));
    }
}

/// Removes an order that merely keeps together the elements of each row.
fn forget_order_of_unsorted_rows(node: &mut Node, columns: &Columns) {
    match &node.operator {
        Operator::Map(_) | Operator::Filter(_) => forget_order_of_unsorted_rows(&mut node.inputs[0], columns),
        Operator::Sort(keys) if columns.is_ordinal(Column(keys[0].column)) => {
            let numbers_unsorted_rows = |node: &Node| {
                matches!(&node.operator, Operator::Window { order, calls, .. } if order.is_empty() && calls[0].0 == Column(keys[0].column))
                    && node.inputs[0].order().is_empty()
            };
            if node.nodes().any(numbers_unsorted_rows) {
                *node = node.inputs.remove(0);
            }
        }
        _ => {}
    }
}

/// A join loses the order of its input, which a subquery in an expression must not. If nothing can
/// tell the order, the sort is pruned.
fn stack(mut input: Node, mut step: Node) -> Node {
    let order = if step.inputs.is_empty() { Vec::new() } else { input.order().to_vec() };
    if !order.is_empty() && matches!(input.operator, Operator::Sort(_)) {
        input = input.inputs.remove(0);
    }
    step.inputs.insert(0, input);
    step.sort(order)
}
