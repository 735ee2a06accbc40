//! The text of a plain `numeric`.
//!
//! Such a column has 16 digits after the point, whatever was written to it. The text of 42 is still `42`, so those
//! zeros are dropped wherever a value that comes from such a column is made into text. An average or a quotient
//! keeps its zeros, as it does in PostgreSQL.

use arrow::datatypes::DataType;
use crossdock_expression::AS_NUMERIC;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, NUMERIC, WindowFunction};

use crate::tree::{Column, ColumnSet, Node, Operator, Scalar, Source, Tree, scalar};
use crate::typing::TEXT;

pub fn drop_added_zeros(tree: &mut Tree) {
    let mut padded = Padded::default();
    for output in tree.shared.iter_mut().map(|shared| &mut shared.output).chain([&mut tree.root]) {
        output.node = output.node.take().rewrite(&mut |mut node: Node| {
            node.operator.expressions_mut().into_iter().for_each(|value| padded.trim_texts(value));
            padded.columns.extend(padded.defined_by(&node.operator));
            node
        });
        padded.shared.push(output.columns.clone());
    }
}

#[derive(Default)]
struct Padded {
    /// Those whose values have zeros that nobody wrote.
    columns: ColumnSet,
    /// The columns of each shared definition so far.
    shared: Vec<Vec<Column>>,
}

impl Padded {
    fn defined_by(&self, operator: &Operator) -> Vec<Column> {
        fn those<T>(columns: &[(Column, T)], test: impl Fn(&T) -> bool) -> Vec<Column> {
            columns.iter().filter(|(_, source)| test(source)).map(|(column, _)| *column).collect()
        }
        let passes_on = |function: &str, arguments: &[Expression]| {
            (["sum", "min", "max", "lag", "lead"].contains(&function) || function.ends_with("_value"))
                && arguments.first().is_some_and(|value| self.holds(value))
        };
        match operator {
            Operator::Read { source, columns } => those(columns, |&position| match source {
                Source::Table(table) => table.columns[position].data_type == NUMERIC,
                Source::Rows(rows) => *rows.column(position).data_type() == NUMERIC,
                Source::Shared(id) => {
                    self.shared.get(id.0).is_some_and(|own| self.columns.contains(&own[position]))
                }
                _ => false,
            }),
            Operator::Map(columns) => those(columns, |value| self.holds(value)),
            Operator::Expand(columns) => {
                those(columns, |values| values.iter().any(|value| self.holds(value)))
            }
            Operator::Aggregate { calls, .. } => {
                those(calls, |call| passes_on(&call.function, &call.arguments))
            }
            Operator::Window { calls, .. } => those(calls, |call| match &call.function {
                WindowFunction::Aggregate(call) => passes_on(&call.function, &call.arguments),
                WindowFunction::Positional { function, arguments, .. } => passes_on(function, arguments),
            }),
            Operator::Union(columns) | Operator::Recursion { columns, .. } => {
                those(columns, |sources| sources.iter().any(|source| self.columns.contains(source)))
            }
            _ => Vec::new(),
        }
    }

    fn holds(&self, value: &Expression) -> bool {
        let passes_on = match &value.kind {
            _ if !matches!(value.data_type, DataType::Decimal128(_, 16..)) => false,
            ExpressionKind::Column(_) => return value.reads_only(&self.columns),
            ExpressionKind::Call { function, .. } if function == AS_NUMERIC => return true,
            ExpressionKind::Call { function, .. } => {
                ["abs", "coalesce", "greatest", "least"].contains(&function.as_str())
            }
            kind => *kind != ExpressionKind::Binary(BinaryOperator::Divide),
        };
        passes_on && value.operands.iter().any(|operand| self.holds(operand))
    }

    fn trim_texts(&self, value: &mut Expression) {
        value.operands.iter_mut().for_each(|operand| self.trim_texts(operand));
        let makes_text = match &value.kind {
            ExpressionKind::Cast { .. } => value.data_type == TEXT,
            ExpressionKind::Call { function, .. } => {
                ["concat", "concat_ws", "format"].contains(&function.as_str())
            }
            _ => false,
        };
        let trim = |text, set| scalar::call("rtrim", vec![text, scalar::text(set)], TEXT);
        for number in value.operands.iter_mut().filter(|operand| makes_text && self.holds(operand)) {
            *number = trim(trim(scalar::cast(number.clone(), &TEXT), "0"), ".");
        }
    }
}
