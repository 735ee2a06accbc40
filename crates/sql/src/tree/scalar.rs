//! Building and taking apart expressions whose operands already have the right types.

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_expression::aggregate::SKETCH_DISTINCT;
use crossdock_expression::check_for_stop;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression, ExpressionKind, UnaryOperator};
use datafusion_common::ScalarValue;

use super::{Column, ColumnSet};

/// What the tree asks of an [`Expression`], whose column numbers are here identities and not positions.
pub trait Scalar: Sized {
    /// The column that this is, if it is nothing more.
    fn identity(&self) -> Option<Column>;
    fn add_reads(&self, read: &mut ColumnSet);
    fn reads(&self) -> ColumnSet;
    fn reads_any(&self, test: &impl Fn(Column) -> bool) -> bool;
    fn reads_nothing(&self) -> bool;
    fn reads_only(&self, columns: &ColumnSet) -> bool;
    fn reads_some_of(&self, columns: &ColumnSet) -> bool;
    fn rename(&mut self, renamed: &HashMap<Column, Column>);
    fn substituted(&self, value_of: &impl Fn(Column) -> Option<Self>) -> Self;
    fn size(&self) -> usize;
    fn height(&self) -> usize;
    fn is_null_literal(&self) -> bool;
    fn as_boolean(&self) -> Option<bool>;
    /// The operands of a chain of `AND` or of `OR`.
    fn into_terms(self, operator: BinaryOperator) -> Vec<Self>;
    /// The two sides of `=` or `IS NOT DISTINCT FROM`, and whether nulls match.
    fn as_equality(&self) -> Option<(&Self, &Self, bool)>;
    /// Like `as_equality`, if one side reads only `left` and the other none of it.
    fn as_join_key(&self, left: &ColumnSet) -> Option<(&Self, &Self, bool)>;
}

impl Scalar for Expression {
    fn identity(&self) -> Option<Column> {
        self.as_column().map(Column)
    }

    fn add_reads(&self, read: &mut ColumnSet) {
        read.extend(self.identity());
        self.operands.iter().for_each(|operand| operand.add_reads(read));
    }

    fn reads(&self) -> ColumnSet {
        let mut read = ColumnSet::new();
        self.add_reads(&mut read);
        read
    }

    fn reads_any(&self, test: &impl Fn(Column) -> bool) -> bool {
        self.identity().is_some_and(test) || self.operands.iter().any(|operand| operand.reads_any(test))
    }

    fn reads_nothing(&self) -> bool {
        !self.reads_any(&|_| true)
    }

    fn reads_only(&self, columns: &ColumnSet) -> bool {
        !self.reads_any(&|column| !columns.contains(&column))
    }

    fn reads_some_of(&self, columns: &ColumnSet) -> bool {
        self.reads_any(&|column| columns.contains(&column))
    }

    fn rename(&mut self, renamed: &HashMap<Column, Column>) {
        if let Some(new) = self.identity().and_then(|column| renamed.get(&column)) {
            self.kind = ExpressionKind::Column(new.0);
        }
        self.operands.iter_mut().for_each(|operand| operand.rename(renamed));
    }

    fn substituted(&self, value_of: &impl Fn(Column) -> Option<Self>) -> Self {
        self.with_columns_replaced(&|index, data_type| {
            // Each value may be large. A statement that has been stopped never uses its plan.
            let value = check_for_stop().ok().and_then(|()| value_of(Column(index)));
            value.unwrap_or_else(|| Self::column(index, data_type.clone()))
        })
    }

    fn size(&self) -> usize {
        1 + self.operands.iter().map(Self::size).sum::<usize>()
    }

    fn height(&self) -> usize {
        1 + self.operands.iter().map(Self::height).max().unwrap_or(0)
    }

    fn is_null_literal(&self) -> bool {
        self.as_literal().is_some_and(ScalarValue::is_null)
    }

    fn as_boolean(&self) -> Option<bool> {
        match self.as_literal()? {
            ScalarValue::Boolean(value) => *value,
            _ => None,
        }
    }

    fn into_terms(self, operator: BinaryOperator) -> Vec<Self> {
        if self.kind != ExpressionKind::Binary(operator) {
            return vec![self];
        }
        self.operands.into_iter().flat_map(|operand| operand.into_terms(operator)).collect()
    }

    fn as_equality(&self) -> Option<(&Self, &Self, bool)> {
        let nulls_match = match self.kind {
            ExpressionKind::Binary(BinaryOperator::Equal) => false,
            ExpressionKind::Binary(BinaryOperator::IsNotDistinctFrom) => true,
            _ => return None,
        };
        Some((&self.operands[0], &self.operands[1], nulls_match))
    }

    fn as_join_key(&self, left: &ColumnSet) -> Option<(&Self, &Self, bool)> {
        let (first, second, nulls_match) = self.as_equality().filter(|_| !self.is_volatile())?;
        let fits = |(ours, theirs): &(&Self, &Self)| {
            ours.reads_some_of(left)
                && ours.reads_only(left)
                && !theirs.reads_nothing()
                && !theirs.reads_some_of(left)
        };
        [(first, second), (second, first)]
            .into_iter()
            .find(fits)
            .map(|(ours, theirs)| (ours, theirs, nulls_match))
    }
}

pub fn boolean(value: bool) -> Expression {
    Expression::literal(ScalarValue::Boolean(Some(value)))
}

pub fn bigint(value: i64) -> Expression {
    Expression::literal(ScalarValue::Int64(Some(value)))
}

pub fn text(value: impl Into<String>) -> Expression {
    Expression::literal(ScalarValue::Utf8View(Some(value.into())))
}

pub fn null(data_type: &DataType) -> Expression {
    ScalarValue::try_from(data_type)
        .map_or_else(|_| cast(Expression::literal(ScalarValue::Null), data_type), Expression::literal)
}

/// Stands for a parameter while its type is being found. Its operand tells it from a null that a subquery gives.
pub fn untyped_parameter(column: Column) -> Expression {
    Expression { operands: vec![boolean(true)], ..Expression::column(column.0, DataType::Null) }
}

pub fn is_untyped_parameter(value: &Expression) -> bool {
    value.as_column().is_some() && !value.operands.is_empty()
}

pub fn cast(value: Expression, data_type: &DataType) -> Expression {
    if value.data_type == *data_type {
        return value;
    }
    Expression {
        kind: ExpressionKind::Cast { null_on_failure: false },
        operands: vec![value],
        data_type: data_type.clone(),
    }
}

fn test(operator: UnaryOperator, value: Expression) -> Expression {
    Expression { kind: ExpressionKind::Unary(operator), operands: vec![value], data_type: DataType::Boolean }
}

pub fn not(value: Expression) -> Expression {
    test(UnaryOperator::Not, value)
}

pub fn is_null(value: Expression) -> Expression {
    test(UnaryOperator::IsNull, value)
}

pub fn is_not_null(value: Expression) -> Expression {
    test(UnaryOperator::IsNotNull, value)
}

pub fn equal(left: Expression, right: Expression) -> Expression {
    Expression::predicate(left, BinaryOperator::Equal, right)
}

/// For operands of one type, which the result has too.
pub fn arithmetic(left: Expression, operator: BinaryOperator, right: Expression) -> Expression {
    Expression {
        kind: ExpressionKind::Binary(operator),
        data_type: left.data_type.clone(),
        operands: vec![left, right],
    }
}

/// Compares a `bigint` with a number of rows.
pub fn at_most(value: Expression, rows: u64) -> Expression {
    Expression::predicate(value, BinaryOperator::LessOrEqual, bigint(rows.try_into().unwrap_or(i64::MAX)))
}

pub fn not_distinct(left: Expression, right: Expression) -> Expression {
    Expression::predicate(left, BinaryOperator::IsNotDistinctFrom, right)
}

pub fn all(terms: impl IntoIterator<Item = Expression>) -> Expression {
    chain(BinaryOperator::And, terms.into_iter().collect())
}

pub fn any(terms: impl IntoIterator<Item = Expression>) -> Expression {
    chain(BinaryOperator::Or, terms.into_iter().collect())
}

/// Joins `terms` by `AND` or by `OR`, as a balanced tree so that a long chain stays shallow.
pub fn chain(operator: BinaryOperator, mut terms: Vec<Expression>) -> Expression {
    if terms.len() < 2 {
        return terms.pop().unwrap_or_else(|| boolean(operator == BinaryOperator::And));
    }
    let later = terms.split_off(terms.len().div_ceil(2));
    Expression::predicate(chain(operator, terms), operator, chain(operator, later))
}

pub fn when(condition: Expression, then: Expression, otherwise: Expression) -> Expression {
    Expression {
        data_type: then.data_type.clone(),
        kind: ExpressionKind::Case,
        operands: vec![condition, then, otherwise],
    }
}

pub fn call(function: &str, operands: Vec<Expression>, data_type: DataType) -> Expression {
    Expression {
        kind: ExpressionKind::Call { function: function.to_owned(), volatile: false },
        operands,
        data_type,
    }
}

pub fn coalesce(value: Expression, fallback: Expression) -> Expression {
    let data_type = value.data_type.clone();
    call("coalesce", vec![value, fallback], data_type)
}

pub fn aggregate(function: &str, arguments: Vec<Expression>, data_type: DataType) -> AggregateCall {
    AggregateCall {
        function: function.to_owned(),
        arguments,
        filter: None,
        distinct: false,
        order: Vec::new(),
        data_type,
    }
}

/// What a call gives for no rows, if that is not null.
pub fn result_of_no_rows(call: &AggregateCall) -> Option<Expression> {
    let counts = ["count", "regr_count", SKETCH_DISTINCT].contains(&call.function.as_str());
    counts.then(|| cast(bigint(0), &call.data_type))
}

/// `a < b` is `b > a`. `None` if the operator is not one of the six comparisons.
pub fn mirrored(operator: BinaryOperator) -> Option<BinaryOperator> {
    use BinaryOperator::*;
    Some(match operator {
        Equal | NotEqual => operator,
        Less => Greater,
        LessOrEqual => GreaterOrEqual,
        Greater => Less,
        GreaterOrEqual => LessOrEqual,
        _ => return None,
    })
}

/// `NOT a < b` is `a >= b`, even for NaN, since it has a place in the order.
pub fn negated(operator: BinaryOperator) -> Option<BinaryOperator> {
    use BinaryOperator::*;
    Some(match operator {
        Equal => NotEqual,
        NotEqual => Equal,
        Less => GreaterOrEqual,
        LessOrEqual => Greater,
        Greater => LessOrEqual,
        GreaterOrEqual => Less,
        IsDistinctFrom => IsNotDistinctFrom,
        IsNotDistinctFrom => IsDistinctFrom,
        _ => return None,
    })
}
