//! Where the scale of each decimal column came from, which `CREATE TABLE AS` must know.
//!
//! In PostgreSQL, such a table's column rounds only if it copies a column, or a cast, that was declared with a
//! scale. Any other is a plain `numeric`, and keeps every digit of whatever is written to it later.

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, NUMERIC, has_part};
use sqlparser::ast::{self, ArrayElemTypeDef, ExactNumberInfo};

use super::Binder;
use super::select::Item;
use crate::syntax::unbracketed;
use crate::tree::{Column, Scalar, scalar};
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
            Some(ast::Expr::Cast { data_type, .. }) => scale_of_type(data_type),
            None | Some(ast::Expr::Identifier(_) | ast::Expr::CompoundIdentifier(_)) => item
                .value
                .identity()
                .and_then(|column| self.scales.get(&column).copied())
                .unwrap_or(Scale::Derived),
            Some(_) => Scale::Derived,
        }
    }

    pub(super) fn has_derived_scale(&self, column: Column) -> bool {
        self.scales.get(&column) != Some(&Scale::Declared)
            && has_part(&self.tree.columns.value(column).data_type, &DataType::is_decimal)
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
