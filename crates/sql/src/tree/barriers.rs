//! Keeps the rows that a view hides from changing what its reader's query does.
//!
//! A file's bounds cover its hidden rows too. If a reader's condition could skip the file, then the query's time and
//! the bytes that it scans would tell those bounds. So an opaque barrier is put above whatever drops a view's rows.
//!
//! A row policy's barrier lets more through. The bounds of a file whose rows all pass the policy tell nothing that is
//! hidden, so a reader's condition goes down as `condition OR NOT policy`, which rules out only such files.

use std::collections::HashSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind, Origin};
use crossdock_protocol::{ErrorKind, Result};

use super::safety::{cannot_fail, step_cannot_fail};
use super::{ColumnSet, Columns, FORBIDDEN_COLUMN, Node, Operator, Passage, Scalar, Source, Tree, scalar};

impl Tree {
    /// Keeps the values that a view does not show from shaping its reader's plan.
    pub fn conceal_hidden_values(&mut self, view: &mut Node) {
        self.forget_protected_values(view, &ColumnSet::new(), &ColumnSet::new());
        self.conceal_dropped_rows(view);
    }

    /// The planner may still know all of the `open` columns. Of those that masks have `covered`, not even the size.
    pub fn forget_protected_values(&mut self, node: &mut Node, open: &ColumnSet, covered: &ColumnSet) {
        let mut forget = |operator: &mut Operator| forget_values(operator, open, covered);
        let (_, definitions) = self.all_below([&*node]);
        for id in definitions {
            self.shared[id].output.node.for_each_operator(&mut forget);
        }
        node.for_each_operator(&mut forget);
    }

    /// Call it once the unused columns have been pruned.
    pub fn refuse_forbidden_columns(&self) -> Result<()> {
        for node in self.all_below([&self.root.node]).0 {
            if let Operator::Read { source: Source::Rows(rows), columns } = &node.operator
                && let Some((_, position)) = columns.first()
                && let Some(message) = rows.schema_ref().field(*position).metadata().get(FORBIDDEN_COLUMN)
            {
                return Err(ErrorKind::Forbidden.with(message).with_hint("It needs SELECT on that column."));
            }
        }
        Ok(())
    }

    /// Puts opaque barriers as low as they can go. So the reader's conditions are still tried before the columns that
    /// the view computes.
    fn conceal_dropped_rows(&self, node: &mut Node) {
        if matches!(node.operator, Operator::Barrier(Passage::Opaque | Passage::OfRowPolicy)) {
            return;
        }
        if !node.inputs.is_empty() && shows_every_row(&node.operator) {
            return node.inputs.iter_mut().for_each(|input| self.conceal_dropped_rows(input));
        }
        let (below, _) = self.all_below([&*node]);
        let reads_a_table =
            |node: &&Node| matches!(node.operator, Operator::Read { source: Source::Table(_), .. });
        if below.iter().any(reads_a_table) && !below.iter().all(|node| shows_every_row(&node.operator)) {
            *node = node.take().under(Operator::Barrier(Passage::Opaque));
        }
    }

    /// Whether something behind a barrier can fail, with an error that quotes what the view does not show.
    pub fn may_fail_behind_a_barrier(&self) -> bool {
        let nodes = self.outputs().flat_map(|output| output.node.nodes());
        let (below, _) = self.all_below(nodes.filter(|node| matches!(node.operator, Operator::Barrier(_))));
        below.iter().any(|node| match &node.operator {
            // A line of text may not parse, and the name of a damaged file may hold a column's value.
            Operator::Read { source: Source::Table(table), .. } => {
                matches!(table.name.origin, Origin::Files(_))
            }
            Operator::Aggregate { calls, .. }
                if calls.iter().any(|(_, call)| has_computed_fraction(call)) =>
            {
                true
            }
            operator => !operator.expressions().into_iter().all(cannot_quote),
        })
    }

    /// The nodes of `tops` and of the shared definitions that they depend on, and the numbers of those definitions.
    fn all_below<'a>(&'a self, tops: impl IntoIterator<Item = &'a Node>) -> (Vec<&'a Node>, HashSet<usize>) {
        let mut pending: Vec<_> = tops.into_iter().collect();
        let (mut nodes, mut definitions) = (Vec::new(), HashSet::new());
        while let Some(node) = pending.pop() {
            if let Operator::Read { source: Source::Shared(id), .. } = node.operator
                && definitions.insert(id.0)
            {
                pending.push(&self.shared[id.0].output.node);
            }
            pending.extend(&node.inputs);
            nodes.push(node);
        }
        (nodes, definitions)
    }
}

impl Passage {
    /// Returns the conditions that go below the barrier over `input`. Those that must still be tried above it stay.
    pub fn admit(
        &mut self,
        conditions: &mut Vec<Expression>,
        input: &Node,
        columns: &Columns,
    ) -> Vec<Expression> {
        let is_safe = |condition: &Expression| {
            cannot_fail(condition)
                && (*self == Self::Free || !condition.reads_any(&|read| columns.is_masked(read)))
        };
        let is_open = |condition: &Expression| !condition.reads_any(&|read| !columns.is_open(read));
        let passes = |condition: &mut Expression| match self {
            Self::Opaque => false,
            Self::Free | Self::OfMasks => is_safe(condition),
            Self::OfRowPolicy | Self::OpenColumns => is_safe(condition) && is_open(condition),
        };
        let mut passing: Vec<_> = conditions.extract_if(.., passes).collect();
        if *self == Self::OfRowPolicy
            && let Some(is_hidden) = test_of_hidden_rows(input, columns)
        {
            let others = conditions.iter().filter(|condition| is_safe(condition)).cloned();
            passing.extend(Expression::all_of(others).map(|wanted| scalar::any([wanted, is_hidden])));
            *self = Self::OpenColumns;
        }
        passing
    }
}

/// A condition that is true of each row that the policy in `node` hides. `None` if that depends on other tables.
fn test_of_hidden_rows(mut node: &Node, columns: &Columns) -> Option<Expression> {
    while matches!(node.operator, Operator::Map(_)) {
        node = &node.inputs[0];
    }
    let Operator::Filter(conditions) = &node.operator else { return None };
    let is_of_one_table = |node: &Node| {
        matches!(node.operator, Operator::Read { .. } | Operator::Map(_) | Operator::Barrier(Passage::Free))
    };
    let policy = scalar::all(conditions.iter().cloned());
    let nulls = policy.reads().into_iter().map(|column| scalar::is_null(columns.value(column)));
    (cannot_fail(&policy) && node.inputs[0].nodes().all(is_of_one_table))
        .then(|| scalar::any([scalar::not(policy.clone())].into_iter().chain(nulls)))
}

/// Whether each input row shows in the output, at least by the columns on which a condition can move below this.
fn shows_every_row(operator: &Operator) -> bool {
    match operator {
        Operator::Aggregate { keys, .. } => !keys.is_empty(),
        Operator::Read { .. }
        | Operator::Map(_)
        | Operator::Expand(_)
        | Operator::Window { .. }
        | Operator::Sort(_)
        | Operator::Barrier(_)
        | Operator::Union(_) => true,
        Operator::Filter(_)
        | Operator::Unnest(_)
        | Operator::Join { .. }
        | Operator::Limit { .. }
        | Operator::LimitBy(_)
        | Operator::Recursion { .. }
        | Operator::InBlocks(_) => false,
    }
}

/// Whether no error of `value` can depend on what a row holds. Most masks only cut and join text, and their readers
/// should still be told what is wrong with their own queries.
fn cannot_quote(value: &Expression) -> bool {
    const ON_ANY_TEXT: [&str; 8] =
        ["left", "length", "lower", "md5", "right", "split_part", "substr", "upper"];
    let is_text = |operand: &Expression| operand.data_type == DataType::Utf8View;
    let takes_any_text = match (&value.kind, &value.operands[..]) {
        (ExpressionKind::Binary(BinaryOperator::Concatenate), operands) => operands.iter().all(is_text),
        (ExpressionKind::Call { function, .. }, [text, others @ ..]) => {
            ON_ANY_TEXT.contains(&function.as_str())
                && is_text(text)
                && others.iter().all(|other| other.as_literal().is_some())
        }
        _ => false,
    };
    (takes_any_text || step_cannot_fail(value)) && value.operands.iter().all(cannot_quote)
}

/// The error for a percentile's fraction that is out of range quotes it.
fn has_computed_fraction(call: &AggregateCall) -> bool {
    call.function.contains("percentile")
        && call.arguments.iter().skip(1).any(|argument| argument.as_literal().is_none())
}

/// Estimates choose the order of joins, which shows in the order of the result's rows. A column's bounds and its
/// count of nulls cover the rows that a view drops, and the values that it masks. Only the table's size is left to go by.
fn forget_values(operator: &mut Operator, open: &ColumnSet, covered: &ColumnSet) {
    if let Operator::Read { source: Source::Table(table), columns } = operator {
        let statistics = &mut Arc::make_mut(&mut Arc::make_mut(table).statistics).columns;
        for (column, position) in columns.iter().filter(|(column, _)| !open.contains(column)) {
            let Some(known) = statistics.get_mut(*position) else { continue };
            (known.min, known.max, known.nulls) = (None, None, None);
            known.stored_bytes = known.stored_bytes.filter(|_| !covered.contains(column));
        }
    }
}
