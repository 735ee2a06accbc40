//! Where the scale of each decimal column came from, which `CREATE TABLE AS` must know.
//!
//! In PostgreSQL, such a table's column rounds only if it copies a column, or a cast, that was declared with a
//! scale. Any other is a plain `numeric`, and keeps every digit of whatever is written to it later.

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, NUMERIC, has_part};
use itertools::Itertools;
use sqlparser::ast::{self, ArrayElemTypeDef, ExactNumberInfo};

use super::Binder;
use super::select::Item;
use crate::syntax::unbracketed;
use crate::tree::{Column, Output, Scalar, scalar};
use crate::typing::zone::in_zone;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Scale {
    /// By `numeric(precision, scale)`.
    Declared,
    /// By a cast to `numeric`, which keeps the scale of its operand.
    Plain,
    /// From a literal, from arithmetic or from anything else.
    Derived,
}

impl Binder<'_> {
    pub(super) fn scale_of(&self, item: &Item) -> Scale {
        match item.syntax.map(unbracketed) {
            None
            | Some(ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_) | ast::Expr::Subquery(_)) => {
                item.value
                    .identity()
                    .and_then(|column| self.scales.get(&column).copied())
                    .unwrap_or(Scale::Derived)
            }
            Some(syntax) => written_scale(syntax),
        }
    }

    pub(super) fn scales_of(&self, output: &Output) -> Vec<Scale> {
        let scale = |column| self.scales.get(column).copied().unwrap_or(Scale::Derived);
        output.columns.iter().map(scale).collect()
    }

    /// For each column of a set operation.
    pub(super) fn common_scales(&self, inputs: &[Output]) -> Vec<Scale> {
        let scales = inputs.iter().map(|input| self.scales_of(input)).collect_vec();
        let common = |position| {
            let parts = inputs.iter().zip(&scales).filter_map(|(input, scales)| {
                Some((*scales.get(position)?, self.tree.columns.value(input.columns[position]).data_type))
            });
            common_scale(parts.collect())
        };
        (0..inputs[0].columns.len()).map(common).collect()
    }

    /// Equal values share a column, though `p` and `p::numeric` differ in their scales. So each decimal gets a copy.
    pub(super) fn note_scales(&mut self, output: &mut Output, scales: Vec<Scale>) {
        if !self.notes_scales {
            return;
        }
        let mut copies = Vec::new();
        for (column, scale) in output.columns.iter_mut().zip(scales) {
            if self.has_decimals(*column) {
                let value = self.tree.columns.value(*column);
                *column = self.tree.columns.add_like(*column);
                self.scales.insert(*column, scale);
                copies.push((*column, value));
            }
        }
        output.node = output.node.take().map(copies);
    }

    pub(super) fn has_derived_scale(&self, column: Column) -> bool {
        self.scales.get(&column) != Some(&Scale::Declared) && self.has_decimals(column)
    }

    fn has_decimals(&self, column: Column) -> bool {
        has_part(&self.tree.columns.value(column).data_type, &DataType::is_decimal)
    }

    /// `column` in the type that a new table gives it.
    pub(super) fn as_stored(&self, column: Column) -> Expression {
        let value = self.tree.columns.value(column);
        let data_type = match (&value.data_type, NUMERIC) {
            (&DataType::Decimal128(_, scale), DataType::Decimal128(_, plain))
                if scale <= plain && self.scales.get(&column) == Some(&Scale::Plain) =>
            {
                NUMERIC
            }
            (other, _) => in_zone(other, None),
        };
        scalar::cast(value, &data_type)
    }
}

/// The scale of one column that takes its values from several, each with its scale and its type.
pub(super) fn common_scale(parts: Vec<(Scale, DataType)>) -> Scale {
    match parts.iter().all_equal_value() {
        Ok((scale, _)) => *scale,
        _ if parts.iter().any(|(scale, _)| *scale == Scale::Plain) => Scale::Plain,
        _ => Scale::Derived,
    }
}

pub(super) fn written_scale(value: &ast::Expr) -> Scale {
    match unbracketed(value) {
        ast::Expr::Cast { data_type, .. } | ast::Expr::TypedString(ast::TypedString { data_type, .. }) => {
            scale_of_type(data_type)
        }
        _ => Scale::Derived,
    }
}

fn scale_of_type(name: &ast::DataType) -> Scale {
    use ast::DataType::{Array, Dec, Decimal, Numeric};
    match name {
        Numeric(ExactNumberInfo::None) | Decimal(ExactNumberInfo::None) | Dec(ExactNumberInfo::None) => {
            Scale::Plain
        }
        Numeric(_) | Decimal(_) | Dec(_) => Scale::Declared,
        Array(ArrayElemTypeDef::SquareBracket(element, _)) => scale_of_type(element),
        _ => Scale::Derived,
    }
}
