//! Finds the types of the parameters that a client has given none.
//!
//! While a statement is described, such a parameter is a column without a type. As in PostgreSQL, it takes the type
//! that it is first cast to. If its first use is as a whole item of a list, PostgreSQL requires all its uses to agree.
//! Here it takes the widest of their types, so that none of them sees a value that has been cut short.

use std::collections::BTreeMap;
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, ExpressionKind};
use sqlparser::ast::{self, Expr};
use sqlparser::tokenizer::Location;

use super::Binder;
use crate::tree::{Column, Scalar};
use crate::typing::{self, TEXT};

/// `Null` for a parameter whose first use gave it no type.
pub type FirstCasts = BTreeMap<Column, DataType>;

impl Binder<'_> {
    pub(super) fn note_casts(&mut self, value: &Expression) {
        if self.untyped.is_some() {
            visit_casts(value, &mut |column, data_type| {
                self.first_casts.entry(column).or_insert_with(|| data_type.clone());
            });
        }
    }

    /// For an item of a select list or of `VALUES`, and for a value that is compared with a subquery.
    pub(super) fn note_whole_item(&mut self, value: &Expression) {
        if let Some(column) = untyped_column(value).filter(|_| self.untyped.is_some()) {
            self.first_casts.entry(column).or_insert(DataType::Null);
        }
    }

    /// Each with the index of its parameter.
    pub(super) fn inferred_types(&self) -> Vec<(usize, DataType)> {
        let mut widest = BTreeMap::new();
        let nodes = self.tree.outputs().flat_map(|output| output.node.nodes());
        for value in nodes.flat_map(|node| node.operator.expressions()).chain(&self.consumed) {
            visit_casts(value, &mut |column, data_type| {
                let known = widest.entry(column).or_insert_with(|| data_type.clone());
                if let Some(wider) = typing::common_type(known, data_type) {
                    *known = wider;
                }
            });
        }
        let type_of = |column| {
            let first = self.first_casts.get(column).filter(|first| !first.is_null());
            first.or(widest.get(column)).cloned().unwrap_or(TEXT)
        };
        self.untyped.iter().flatten().map(|(&index, column)| (index, type_of(column))).collect()
    }
}

/// Where the client wrote the first parameter in `item`. The rest of it may be text of our own.
pub(super) fn place_of_first(item: &ast::SelectItem) -> Option<Location> {
    let look = |value: &Expr| match value {
        Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(_), span }) => {
            ControlFlow::Break(span.start)
        }
        _ => ControlFlow::Continue(()),
    };
    ast::visit_expressions(item, look).break_value()
}

fn untyped_column(value: &Expression) -> Option<Column> {
    value.identity().filter(|_| value.data_type.is_null())
}

fn visit_casts(value: &Expression, visit: &mut impl FnMut(Column, &DataType)) {
    if let (ExpressionKind::Cast { .. }, [operand]) = (&value.kind, &value.operands[..])
        && let Some(column) = untyped_column(operand)
    {
        visit(column, &value.data_type);
    }
    value.operands.iter().for_each(|operand| visit_casts(operand, visit));
}
