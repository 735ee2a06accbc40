//! Comparisons and the other tests, over single values and over rows.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, is_decimal_or_numeric};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use sqlparser::ast::{self, Expr};

use super::calls::plain_arguments;
use super::patterns::{Language, Matching};
use super::whole_rows::starred_table;
use super::{Binder, unsupported};
use crate::references::name_parts;
use crate::sugar::subqueries;
use crate::syntax::{Modifier, unbracketed};
use crate::tree::scalar;
use crate::typing::{self, calls::scalar_call, operators, strings};

impl Binder<'_> {
    /// The expressions that give a boolean.
    pub(super) fn test(&mut self, syntax: &Expr) -> Result<Expression> {
        use BinaryOperator::{IsDistinctFrom, IsNotDistinctFrom};
        let mut is = |operand, truth| {
            Ok(scalar::not_distinct(
                self.condition(operand, "IS")?,
                Expression::literal(ScalarValue::Boolean(truth)),
            ))
        };
        match syntax {
            Expr::IsTrue(operand) => is(operand, Some(true)),
            Expr::IsFalse(operand) => is(operand, Some(false)),
            Expr::IsUnknown(operand) => is(operand, None),
            Expr::IsNotTrue(operand) => is(operand, Some(true)).map(scalar::not),
            Expr::IsNotFalse(operand) => is(operand, Some(false)).map(scalar::not),
            Expr::IsNotUnknown(operand) => is(operand, None).map(scalar::not),
            Expr::IsNull(operand) => {
                Ok(scalar::all(self.tested_fields(operand)?.into_iter().map(scalar::is_null)))
            }
            Expr::IsNotNull(operand) => {
                Ok(scalar::all(self.tested_fields(operand)?.into_iter().map(scalar::is_not_null)))
            }
            Expr::IsDistinctFrom(left, right) => self.compare(left, IsDistinctFrom, right),
            Expr::IsNotDistinctFrom(left, right) => self.compare(left, IsNotDistinctFrom, right),
            Expr::Between { expr, negated, low, high } => {
                Ok(negated_if(*negated, self.between(expr, low, high)?))
            }
            Expr::InList { expr, list, negated } => Ok(negated_if(*negated, self.in_list(expr, list)?)),
            Expr::InSubquery { expr, subquery, negated } => {
                Ok(negated_if(*negated, self.any_row(expr, BinaryOperator::Equal, subquery)?))
            }
            Expr::Exists { subquery, negated } => {
                let exists = self.subquery(subquery, |tree, pending, rows| {
                    Ok(subqueries::exists(tree, pending, rows.node, Vec::new()))
                })?;
                Ok(negated_if(*negated, exists))
            }
            Expr::AnyOp { left, compare_op, right, .. } if let Some(matching) = Matching::of(compare_op) => {
                self.matches_any(left, matching, right)
            }
            Expr::AllOp { left, compare_op, right } if let Some(matching) = Matching::of(compare_op) => {
                self.matches_all(left, matching, right)
            }
            Expr::AnyOp { left, compare_op, right, .. } => {
                self.quantified(left, comparison(compare_op)?, right)
            }
            Expr::AllOp { left, compare_op, right } => {
                let opposite = scalar::negated(comparison(compare_op)?).ok_or_else(|| unsupported(syntax))?;
                self.quantified(left, opposite, right).map(scalar::not)
            }
            _ => self.pattern_test(syntax),
        }
    }

    fn pattern_test(&mut self, syntax: &Expr) -> Result<Expression> {
        match syntax {
            Expr::Like { negated, expr, pattern, escape_char, .. }
            | Expr::ILike { negated, expr, pattern, escape_char, .. } => {
                let (ignore_case, escape) = (matches!(syntax, Expr::ILike { .. }), escape_char.as_deref());
                let matching = Matching { language: Language::Like, ignore_case, negated: *negated, escape };
                self.matches(expr, matching, pattern)
            }
            Expr::SimilarTo { negated, expr, pattern, escape_char } => {
                let (language, escape) = (Language::Similar, escape_char.as_deref());
                self.matches(
                    expr,
                    Matching { language, ignore_case: false, negated: *negated, escape },
                    pattern,
                )
            }
            _ => Err(unsupported(syntax)),
        }
    }

    /// The fields of a row value. Any other value is a row of one field.
    pub(super) fn row(&mut self, syntax: &Expr) -> Result<Vec<Expression>> {
        match syntax {
            Expr::Nested(inner) => self.row(inner),
            Expr::Tuple(fields) => self.values(fields),
            Expr::Function(ast::Function { name, args: ast::FunctionArguments::List(list), .. })
                if name_parts(name) == ["row"] =>
            {
                match starred_table(&list.args) {
                    Some(table) => self.values_of(&table),
                    None => self.values(plain_arguments(&list.args)?),
                }
            }
            _ => Ok(vec![self.value_or_whole_row(syntax)?]),
        }
    }

    /// What `IS NULL` looks at.
    fn tested_fields(&mut self, syntax: &Expr) -> Result<Vec<Expression>> {
        match syntax {
            _ if let Some(table) = self.table_named_by(syntax) => self.values_of(&table),
            _ => match self.row(syntax)? {
                fields if matches!(&fields[..], [value] if typing::is_row(&value.data_type)) => {
                    Err(unsupported("IS NULL of a row that is not written out"))
                }
                fields => Ok(fields),
            },
        }
    }

    pub(super) fn repeatable_row(&mut self, syntax: &Expr) -> Result<Vec<Expression>> {
        self.row(syntax).map(|row| self.repeatable(row))
    }

    /// Values that are the same each time that they are used.
    pub(super) fn repeatable(&mut self, values: Vec<Expression>) -> Vec<Expression> {
        let (tree, pending) = self.tree_and_pending();
        values.into_iter().map(|value| pending.once(&mut tree.columns, value)).collect()
    }

    pub(super) fn compare(
        &mut self,
        left: &Expr,
        operator: BinaryOperator,
        right: &Expr,
    ) -> Result<Expression> {
        let left = self.row(left)?;
        let right = match right {
            Expr::Subquery(query) if left.len() > 1 => {
                self.row_subquery(query, |tree, pending, rows| Ok(subqueries::only_row(tree, pending, rows)))?
            }
            _ => self.row(right)?,
        };
        // Comparing rows by their order reads a field twice.
        let [left, right] = [left, right].map(|row| if row.len() > 1 { self.repeatable(row) } else { row });
        let is_one_row = |side: &[Expression]| match side {
            [Expression { data_type: row @ DataType::Struct(_), .. }] => typing::is_compound(row),
            [value] => value.data_type.is_null(),
            _ => false,
        };
        let as_one = |fields| scalar_call("struct", fields).map(|row| vec![row]);
        match (left.len(), right.len()) {
            (2.., _) if is_one_row(&right) => subqueries::compare_rows(as_one(left)?, operator, right),
            (_, 2..) if is_one_row(&left) => subqueries::compare_rows(left, operator, as_one(right)?),
            _ => subqueries::compare_rows(left, operator, right),
        }
    }

    fn between(&mut self, value: &Expr, low: &Expr, high: &Expr) -> Result<Expression> {
        let (low, is_symmetric) = Modifier::Symmetric.strip(low).map_or((low, false), |low| (low, true));
        let (row, low, high) =
            (self.repeatable_row(value)?, self.repeatable_row(low)?, self.repeatable_row(high)?);
        let within = |low: &[Expression], high: &[Expression]| {
            let above = subqueries::compare_rows(row.clone(), BinaryOperator::GreaterOrEqual, low.to_vec())?;
            Ok(scalar::all([
                above,
                subqueries::compare_rows(row.clone(), BinaryOperator::LessOrEqual, high.to_vec())?,
            ]))
        };
        if is_symmetric {
            Ok(scalar::any([within(&low, &high)?, within(&high, &low)?]))
        } else {
            within(&low, &high)
        }
    }

    fn in_list(&mut self, value: &Expr, list: &[Expr]) -> Result<Expression> {
        let row = self.repeatable_row(value)?;
        let is_row =
            |syntax| matches!(unbracketed(syntax), Expr::Function(call) if name_parts(&call.name) == ["row"]);
        if row.len() == 1 && !is_row(value) {
            return operators::in_list(strings::with_constants_alike([row, self.values(list)?].concat())?);
        }
        let matches = list.iter().map(|other| {
            self.row(other)
                .and_then(|other| subqueries::compare_rows(row.clone(), BinaryOperator::Equal, other))
        });
        Ok(scalar::any(matches.collect::<Result<Vec<_>>>()?))
    }

    fn any_row(&mut self, left: &Expr, operator: BinaryOperator, query: &ast::Query) -> Result<Expression> {
        let row = self.row(left)?;
        row.iter().for_each(|value| self.note_whole_item(value));
        let mut beside_strings = Vec::new();
        let test = self.row_subquery(query, |tree, pending, rows| {
            let pairs = row.iter().zip(tree.columns.types_of(&rows.columns));
            beside_strings.extend(
                pairs
                    .filter(|(_, other)| strings::is_string(other) && !strings::is_char(other))
                    .map(|(value, _)| value.clone()),
            );
            subqueries::any(tree, pending, row, operator, rows)
        })?;
        beside_strings.iter().for_each(|value| self.note_text(value));
        Ok(test)
    }

    /// `left operator ANY (right)`, over a subquery or an array.
    fn quantified(&mut self, left: &Expr, operator: BinaryOperator, right: &Expr) -> Result<Expression> {
        if let Expr::Subquery(query) = right {
            return self.any_row(left, operator, query);
        }
        if let Expr::Function(ast::Function { name, args: ast::FunctionArguments::Subquery(query), .. }) =
            right
            && name_parts(name) == ["array"]
        {
            let value = self.value(left)?;
            return self.subquery(query, |tree, pending, rows| {
                subqueries::any_in_array(tree, pending, value, operator, rows)
            });
        }
        let mut value = self.value(left)?;
        let mut list = typing::arrays::flattened(self.value(right)?)?;
        // A `varchar` is compared as text, unless the other side is a `char`.
        if !strings::is_char(&value.data_type)
            && !strings::is_char(typing::arrays::innermost(&list.data_type))
        {
            value = strings::as_text(value);
            list = strings::with_padding(list);
        }
        if is_decimal_or_numeric(&value.data_type) {
            typing::literals::read_as_numbers(&mut list)?;
        }
        if matches!(right, Expr::Array(_)) && strings::is_string(&value.data_type) {
            list.operands.iter().for_each(|element| self.note_text(element));
        }
        // A client's array of text may have been sent without a type, as all are over Flight.
        if typing::is_untyped(&list) || self.is_undeclared(right) && strings::is_char(&value.data_type) {
            list = typing::convert(
                list,
                &typing::list_of(if typing::is_untyped(&value) {
                    typing::TEXT
                } else {
                    strings::without_lengths(&value.data_type)
                }),
            )?;
        }
        if !matches!(list.data_type, DataType::List(_)) {
            return Err(ErrorKind::TypeMismatch.with("op ANY/ALL (array) requires array on right side"));
        }
        let (tree, pending) = self.tree_and_pending();
        let value = pending.once(&mut tree.columns, value);
        subqueries::any_element(tree, pending, value, operator, list)
    }
}

pub fn negated_if(negated: bool, test: Expression) -> Expression {
    if negated { scalar::not(test) } else { test }
}

pub fn comparison(operator: &ast::BinaryOperator) -> Result<BinaryOperator> {
    use ast::BinaryOperator::*;
    Ok(match operator {
        Eq => BinaryOperator::Equal,
        NotEq => BinaryOperator::NotEqual,
        Lt => BinaryOperator::Less,
        LtEq => BinaryOperator::LessOrEqual,
        Gt => BinaryOperator::Greater,
        GtEq => BinaryOperator::GreaterOrEqual,
        _ => return Err(unsupported(format!("operator {operator} with ANY or ALL"))),
    })
}
