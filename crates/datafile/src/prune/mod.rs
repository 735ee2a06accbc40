//! Decides from statistics alone what a predicate may say about whole containers of rows.
//!
//! A container is a manifest, a file or a row group, and many are judged at once. Every answer is
//! a "may": whatever is not understood here may be anything, so pruning can cost time but no row.

mod bounds;
mod monotonic;

use std::cell::RefCell;

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::BooleanBuffer;
use arrow::compute::kernels::cmp;
use arrow::datatypes::DataType;
pub use bounds::Bounds;
pub(crate) use bounds::nans_among;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, Numeric, Scan, TableColumn, UnaryOperator};
use datafusion_common::ScalarValue;

/// A longer `IN` list is judged by its least and greatest value.
const LONGEST_LIST: usize = 100;

/// For each container, whether some row of it may make the predicate true, false or null.
#[derive(Clone, Debug)]
pub struct Outcomes {
    pub may_be_true: BooleanBuffer,
    may_be_false: BooleanBuffer,
    may_be_null: BooleanBuffer,
}

/// Gives a column's bounds for every container.
pub type BoundsOf<'a> = &'a dyn Fn(usize) -> Bounds;

/// Which of `count` containers may hold a row that passes the scan's filter.
pub fn may_match(scan: &Scan, count: usize, bounds_of: impl Fn(&TableColumn) -> Bounds) -> BooleanBuffer {
    let bounds = |column: usize| bounds_of(&scan.columns[column]).for_skipping(scan.files.trusts_statistics);
    Outcomes::of_filter(scan.filter.as_ref(), count, &bounds).may_be_true
}

impl Outcomes {
    /// No filter at all is true of every row.
    pub fn of_filter(filter: Option<&Expression>, count: usize, bounds_of: BoundsOf) -> Self {
        let unchecked = RefCell::new(BooleanBuffer::new_unset(count));
        let noting_unchecked = |column| {
            let bounds = bounds_of(column);
            *unchecked.borrow_mut() |= &!&bounds.is_checked;
            bounds
        };
        let judge = Judge { count, bounds_of: &noting_unchecked };
        let mut outcomes = judge.outcomes(filter.unwrap_or(&Expression::literal(ScalarValue::from(true))));
        outcomes.may_be_false |= &unchecked.into_inner();
        outcomes
    }

    /// Only [checked](Bounds::is_checked) bounds can prove this.
    pub fn is_always_true(&self, container: usize) -> bool {
        !self.may_be_false.value(container) && !self.may_be_null.value(container)
    }

    fn anything(count: usize) -> Self {
        let all = BooleanBuffer::new_set(count);
        Self { may_be_true: all.clone(), may_be_false: all.clone(), may_be_null: all }
    }

    fn not(self) -> Self {
        Self { may_be_true: self.may_be_false, may_be_false: self.may_be_true, ..self }
    }

    fn and(self, other: Self) -> Self {
        Self {
            may_be_true: &self.may_be_true & &other.may_be_true,
            may_be_false: &self.may_be_false | &other.may_be_false,
            may_be_null: &self.may_be_null | &other.may_be_null,
        }
    }

    fn or(self, other: Self) -> Self {
        self.not().and(other.not()).not()
    }

    fn less(left: &Bounds, right: &Bounds) -> Option<Self> {
        let both_have_values = &left.may_have_values & &right.may_have_values;
        let unless_false = |compared: arrow::array::BooleanArray| match compared.nulls() {
            Some(known) => &(compared.values() | &!known.inner()) & &both_have_values,
            None => compared.values() & &both_have_values,
        };
        Some(Self {
            may_be_true: unless_false(cmp::lt(key(&left.min), key(&right.max)).ok()?),
            may_be_false: unless_false(cmp::gt_eq(key(&left.max), key(&right.min)).ok()?),
            may_be_null: &left.may_have_nulls | &right.may_have_nulls,
        })
    }

    fn compare(left: &Bounds, operator: BinaryOperator, right: &Bounds) -> Option<Self> {
        match operator {
            BinaryOperator::Less => Self::less(left, right),
            BinaryOperator::Greater => Self::less(right, left),
            BinaryOperator::GreaterOrEqual => Self::less(left, right).map(Self::not),
            BinaryOperator::LessOrEqual => Self::less(right, left).map(Self::not),
            BinaryOperator::NotEqual => Some(Self::less(left, right)?.or(Self::less(right, left)?)),
            BinaryOperator::Equal => Self::compare(left, BinaryOperator::NotEqual, right).map(Self::not),
            _ => None,
        }
    }
}

/// Bounds are normalized, so the bytes inside a `numeric` are in its order.
fn key(bounds: &ArrayRef) -> &ArrayRef {
    if Numeric::of(bounds.data_type()).is_some() { bounds.as_struct().column(0) } else { bounds }
}

struct Judge<'a> {
    count: usize,
    bounds_of: BoundsOf<'a>,
}

impl Judge<'_> {
    fn outcomes(&self, predicate: &Expression) -> Outcomes {
        self.understood(predicate).unwrap_or_else(|| Outcomes::anything(self.count))
    }

    fn understood(&self, predicate: &Expression) -> Option<Outcomes> {
        use ExpressionKind::{Binary, InList, InSet, Like, Unary};
        match (&predicate.kind, predicate.operands.as_slice()) {
            (Binary(BinaryOperator::And), [left, right]) => {
                Some(self.outcomes(left).and(self.outcomes(right)))
            }
            (Binary(BinaryOperator::Or), [left, right]) => Some(self.outcomes(left).or(self.outcomes(right))),
            (Unary(UnaryOperator::Not), [operand]) => Some(self.outcomes(operand).not()),
            (Unary(UnaryOperator::IsNull), [operand]) => self.is_null(operand),
            (Unary(UnaryOperator::IsNotNull), [operand]) => self.is_null(operand).map(Outcomes::not),
            (Binary(operator), [left, right]) => {
                Outcomes::compare(&self.bounds(left)?, *operator, &self.bounds(right)?)
            }
            (InList, [value, list @ ..]) => self.in_list(&self.bounds(value)?, list),
            (InSet(list), [value]) => self.in_long_list(&self.bounds(value)?, list.elements()?),
            (Like { ignore_case: false }, [text, pattern]) => self.like(&self.bounds(text)?, pattern),
            _ => Outcomes::compare(
                &self.bounds(predicate)?,
                BinaryOperator::Equal,
                &self.constant(&true.into())?,
            ),
        }
    }

    fn is_null(&self, operand: &Expression) -> Option<Outcomes> {
        let bounds = self.bounds(operand)?;
        let may_be_null = BooleanBuffer::new_unset(self.count);
        Some(Outcomes {
            may_be_true: bounds.may_have_nulls,
            may_be_false: bounds.may_have_values,
            may_be_null,
        })
    }

    fn in_list(&self, value: &Bounds, list: &[Expression]) -> Option<Outcomes> {
        if list.len() > LONGEST_LIST {
            let values =
                list.iter().map(|element| element.as_literal().cloned()).collect::<Option<Vec<_>>>()?;
            return self.in_long_list(value, ScalarValue::iter_to_array(values).ok()?);
        }
        let matches = list
            .iter()
            .map(|element| Outcomes::compare(value, BinaryOperator::Equal, &self.bounds(element)?));
        matches.reduce(|left, right| Some(left?.or(right?)))?
    }

    fn in_long_list(&self, value: &Bounds, list: ArrayRef) -> Option<Outcomes> {
        let list = Bounds::exactly(list).merged();
        self.only_between(value, &list.least()?, &list.greatest()?)
    }

    /// Text that begins with `abc` lies between `abc` and `abd`.
    fn like(&self, text: &Bounds, pattern: &Expression) -> Option<Outcomes> {
        let pattern = pattern.as_literal()?.to_array().ok()?;
        let pattern = pattern.as_string_view_opt()?.iter().next()??;
        let prefix = pattern.split(['%', '_', '\\']).next()?;
        let mut after = prefix.to_owned();
        let last = char::from_u32(u32::from(after.pop()?) + 1)?;
        after.push(last);
        self.only_between(
            text,
            &ScalarValue::Utf8View(Some(prefix.into())),
            &ScalarValue::Utf8View(Some(after)),
        )
    }

    /// The outcomes of a predicate that is true of no value outside `least..=greatest`.
    fn only_between(&self, value: &Bounds, least: &ScalarValue, greatest: &ScalarValue) -> Option<Outcomes> {
        Some(Outcomes { may_be_true: value.may_overlap(least, greatest), ..Outcomes::anything(self.count) })
    }

    fn constant(&self, value: &ScalarValue) -> Option<Bounds> {
        Some(Bounds::exactly(value.to_array_of_size(self.count).ok()?))
    }

    fn bounds(&self, expression: &Expression) -> Option<Bounds> {
        match &expression.kind {
            ExpressionKind::Column(column) => Some((self.bounds_of)(*column)),
            // Intervals of different units are not ordered as their bits are.
            _ if matches!(expression.data_type, DataType::Interval(_)) => None,
            ExpressionKind::Literal(value) => self.constant(&value.0),
            _ => {
                let mut varying = expression
                    .operands
                    .iter()
                    .enumerate()
                    .filter(|(_, operand)| operand.as_literal().is_none());
                let (position, operand) = varying.next().filter(|_| varying.next().is_none())?;
                monotonic::apply(expression, position, || self.bounds(operand))
            }
        }
    }
}
