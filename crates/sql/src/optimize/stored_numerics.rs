//! Leaves a plain `numeric` column, or one of quotients, as the decimal that its table holds, until a value's own scale is needed.
//!
//! The decimals are equal and ordered just as the values are. So they serve as keys, where they are far quicker, and
//! where the files' statistics, runtime filters and estimates all apply to them.

use std::collections::HashMap;

use crossdock_plan::Expression;

use crate::tree::{Column, Columns, Node, Operator, Scalar, Tree};
use crate::typing::numeric::as_stored;

pub fn convert_late(tree: &mut Tree) {
    let (mut decimals, mut readings) = (HashMap::new(), HashMap::new());
    tree.for_each_operator(&mut |operator| {
        if let Operator::Map(added) = operator {
            decimals.extend(
                added.iter().filter_map(|(column, value)| Some((*column, as_stored(value)?.identity()?))),
            );
            readings.extend(added.extract_if(.., |(column, _)| decimals.contains_key(column)));
        }
    });
    if decimals.is_empty() {
        return;
    }
    let mut rewriter = Rewriter { decimals, readings, columns: &mut tree.columns };
    for output in tree.shared.iter_mut().map(|shared| &mut shared.output).chain([&mut tree.root]) {
        rewriter.visit(&mut output.node);
        rewriter.convert(&mut output.node, &mut output.columns);
    }
}

struct Rewriter<'a> {
    /// The decimal column behind each plain `numeric` one.
    decimals: HashMap<Column, Column>,
    /// The expression that makes each of those columns of its decimals.
    readings: HashMap<Column, Expression>,
    columns: &'a mut Columns,
}

impl Rewriter<'_> {
    fn value_of(&self, column: Column) -> Option<Expression> {
        self.readings.get(&column).cloned()
    }

    fn visit(&mut self, node: &mut Node) {
        node.inputs.iter_mut().for_each(|input| self.visit(input));
        for value in node.operator.expressions_mut() {
            *value = value.substituted(&|column| self.value_of(column));
        }
        let mut results = Vec::new();
        match &mut node.operator {
            Operator::Union(columns) | Operator::Recursion { columns, .. } => {
                for (index, input) in node.inputs.iter_mut().enumerate() {
                    self.convert(input, columns.iter_mut().map(|(_, sources)| &mut sources[index]));
                }
            }
            Operator::Aggregate { calls, .. } => {
                for (result, call) in
                    calls.iter_mut().filter(|(_, call)| ["min", "max", "count"].contains(&&*call.function))
                {
                    let Some(decimal) = call.arguments.first().and_then(as_stored).cloned() else { continue };
                    let stored_type = decimal.data_type.clone();
                    let reading = std::mem::replace(&mut call.arguments[0], decimal);
                    if call.function != "count" {
                        call.data_type = stored_type.clone();
                        let extreme = self.columns.add_like(*result);
                        self.columns.set_type(extreme, stored_type);
                        let operands = vec![self.columns.value(extreme)];
                        results
                            .push((std::mem::replace(result, extreme), Expression { operands, ..reading }));
                    }
                }
            }
            _ => {}
        }
        node.operator.rename(&self.decimals);
        *node = node.take().map(results);
    }

    /// Replaces each plain `numeric` among the columns that leave `node` by one that is computed there.
    fn convert<'a>(&mut self, node: &mut Node, columns: impl IntoIterator<Item = &'a mut Column>) {
        let mut added = Vec::new();
        for column in columns {
            if let Some(value) = self.value_of(*column) {
                *column = self.columns.add_like(*column);
                added.push((*column, value));
            }
        }
        *node = node.take().map(added);
    }
}
