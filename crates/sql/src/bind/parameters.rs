//! Gives parameters the types that a client has declared, and finds those that it has left open.
//!
//! While a statement is described, such a parameter is a column without a type. As in PostgreSQL, it takes the type
//! that it is first cast to. If its first use is as a whole item of a list, PostgreSQL requires all its uses to agree.
//! Here it takes the widest of their types, so that none of them sees a value that has been cut short.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;

use arrow::datatypes::DataType;
use crossdock_plan::{Assignment, Expression, ExpressionKind, has_part, innermost};
use crossdock_protocol::Result;
use sqlparser::ast::{self, Expr};
use sqlparser::tokenizer::Location;

use super::{Binder, Named};
use crate::sugar::sets;
use crate::tree::{Column, Operator, Output, Scalar, scalar};
use crate::typing::strings::{self, is_string};
use crate::typing::{self, TEXT};

/// `Null` for a parameter whose first use gave it no type.
pub type FirstCasts = BTreeMap<Column, DataType>;

/// Binds with the `declared` types, as PostgreSQL does. But drivers also send dates and numbers as `text` or `varchar`.
/// So a statement that fails that way is bound again, with those parameters read like quoted literals.
pub fn with_declared_types<T>(declared: &[DataType], bind: impl Fn(Vec<DataType>) -> Result<T>) -> Result<T> {
    let is_loose = |data_type: &DataType| is_string(data_type) && !strings::is_char(data_type);
    let loosened =
        |data_type: &DataType| if is_loose(data_type) { DataType::Null } else { data_type.clone() };
    bind(declared.to_vec()).or_else(|error| match declared.iter().any(is_loose) {
        true => bind(declared.iter().map(loosened).collect()),
        false => Err(error),
    })
}

/// Strings arrive as plain text, whichever type they were declared as.
pub fn as_declared(value: Expression, declared: Option<&DataType>) -> Expression {
    match declared.filter(|declared| is_string(innermost(declared))) {
        Some(declared) => typing::settled(scalar::cast(value, declared)),
        None => value,
    }
}

/// The type in which a client sends a parameter that is converted to `data_type`.
pub fn as_sent(data_type: &DataType) -> DataType {
    if is_string(innermost(data_type)) {
        strings::without_lengths(data_type)
    } else {
        strings::plain_type(data_type)
    }
}

/// Converts a value for `column`. A parameter takes the column's declared type, and not the one that is stored.
pub fn assign(value: Expression, column: &Assignment) -> Result<Expression> {
    typing::assign_to_column(typing::parameter_as(value, &column.parameter_type), column)
}

impl Binder<'_> {
    /// Whether `value` is a parameter whose type is neither declared nor being found, or an array of nothing else.
    pub(super) fn is_undeclared(&self, value: &Expr) -> bool {
        match value {
            Expr::Array(array) => array.elem.iter().all(|element| self.is_undeclared(element)),
            Expr::Value(ast::ValueWithSpan { value: ast::Value::Placeholder(name), .. }) => {
                let index =
                    name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok()?.checked_sub(1));
                let declared = index.and_then(|index| self.declared_types.get(index));
                self.untyped.is_none() && declared.is_none_or(DataType::is_null)
            }
            _ => false,
        }
    }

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
        self.note_texts_in(&result.output);
        Ok(result)
    }

    /// Gives the inputs of a set operation the same types.
    pub(super) fn align(&mut self, inputs: Vec<Output>, construct: &str) -> Result<Vec<Output>> {
        let inputs = match self.is_trino() {
            true => self.trino_align(inputs, construct)?,
            false => sets::align(&mut self.tree.columns, inputs, construct)?,
        };
        inputs.iter().for_each(|input| self.note_texts_in(input));
        Ok(inputs)
    }

    /// As [`Self::note_text`], for each column of `output`.
    pub(super) fn note_texts_in(&mut self, output: &Output) {
        if self.untyped.as_ref().is_none_or(BTreeMap::is_empty) {
            return;
        }
        let columns: BTreeSet<_> = output.columns.iter().collect();
        for node in output.node.nodes() {
            if let Operator::Map(added) = &node.operator {
                let selected = added.iter().filter(|(column, _)| columns.contains(column));
                selected.for_each(|(_, value)| self.note_text(value));
            }
        }
    }

    /// For a value that has had its last chance of a type. A parameter that got a string's keeps that, and one that got
    /// none is text, unless an earlier use gave it a type.
    pub(super) fn note_text(&mut self, value: &Expression) {
        if self.untyped.is_none() {
            return;
        }
        let value = match (&value.kind, &value.operands[..]) {
            (ExpressionKind::Cast { .. }, [operand]) if value.data_type == TEXT => operand,
            (ExpressionKind::Cast { .. }, [operand])
                if is_string(&value.data_type)
                    && let Some(column) = untyped_column(operand) =>
            {
                let first = self.first_casts.entry(column).or_insert(DataType::Null);
                if first.is_null() {
                    *first = value.data_type.clone();
                }
                return;
            }
            _ => value,
        };
        self.note_whole_item(value);
        self.text_parameters.extend(untyped_column(value));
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
        let mut texts = self.text_parameters.clone();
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
