//! Finds the types of the parameters that a client has given none.
//!
//! While a statement is described, such a parameter is a column without a type. As in PostgreSQL, it takes the type
//! that it is first cast to. If its first use is as a whole item of a list, PostgreSQL requires all its uses to agree.
//! Here it takes the widest of their types, so that none of them sees a value that has been cut short.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, ExpressionKind, has_part};
use crossdock_protocol::Result;
use sqlparser::ast::{self, Expr};
use sqlparser::tokenizer::Location;

use super::{Binder, Named};
use crate::sugar::sets::literal_behind;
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
            for column in typeless_operands(value) {
                self.first_casts.entry(column).or_insert(DataType::Null);
            }
        }
    }

    /// Binds a subquery, and notes the parameters that are whole columns of its result.
    pub(super) fn inner_query(&mut self, query: &ast::Query) -> Result<Named> {
        let result = self.query(query)?;
        if self.untyped.is_some() {
            let values =
                (0..result.names.len()).filter_map(|position| literal_behind(&result.output, position));
            self.parameters_as_columns.extend(values.filter_map(|value| untyped_column(&value)));
        }
        Ok(result)
    }

    /// For an item of a select list or of `VALUES`, and for a value that is compared with a subquery.
    pub(super) fn note_whole_item(&mut self, value: &Expression) {
        if let Some(column) = untyped_column(value).filter(|_| self.untyped.is_some()) {
            self.first_casts.entry(column).or_insert(DataType::Null);
        }
    }

    /// Each with the index of its parameter. Those to which no use gives a type are left out.
    pub(super) fn inferred_types(&self) -> Vec<(usize, DataType)> {
        // Some uses pass a parameter on as it is, and would see what a later use's type made of it.
        let mut texts = self.parameters_as_columns.clone();
        self.consumed.iter().for_each(|value| visit_casts(value, &mut |column, _| _ = texts.remove(&column)));
        let mut widest = BTreeMap::new();
        let nodes = self.tree.outputs().flat_map(|output| output.node.nodes());
        for value in nodes.flat_map(|node| node.operator.expressions()).chain(&self.consumed) {
            add_typeless_operands(value, &mut texts);
            visit_casts(value, &mut |column, data_type| {
                let known = widest.entry(column).or_insert_with(|| data_type.clone());
                if let Some(wider) = typing::common_type(known, data_type) {
                    *known = wider;
                }
            });
        }
        let type_of = |column| {
            let first = self.first_casts.get(column).filter(|first| !first.is_null());
            first
                .cloned()
                .or_else(|| texts.contains(column).then_some(TEXT))
                .or_else(|| widest.get(column).cloned())
        };
        self.untyped.iter().flatten().filter_map(|(&index, column)| Some((index, type_of(column)?))).collect()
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

/// The parameters in a value such as `CASE WHEN a THEN $1 END` or `ARRAY[$1]`, which gives them no type.
fn typeless_operands(value: &Expression) -> impl Iterator<Item = Column> {
    let is_typeless = has_part(&value.data_type, &DataType::is_null);
    value.operands.iter().filter(move |_| is_typeless).filter_map(untyped_column)
}

fn add_typeless_operands(value: &Expression, found: &mut BTreeSet<Column>) {
    found.extend(typeless_operands(value));
    value.operands.iter().for_each(|operand| add_typeless_operands(operand, found));
}

fn visit_casts(value: &Expression, visit: &mut impl FnMut(Column, &DataType)) {
    if let (ExpressionKind::Cast { .. }, [operand]) = (&value.kind, &value.operands[..])
        && let Some(column) = untyped_column(operand)
    {
        visit(column, &value.data_type);
    }
    value.operands.iter().for_each(|operand| visit_casts(operand, visit));
}
