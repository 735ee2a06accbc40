//! The inequalities between a join's two sides, by which it can search instead of trying every pair.

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;

use crate::BinaryOperator::{Greater, GreaterOrEqual, Less, LessOrEqual, Subtract};
use crate::{Expression, ExpressionKind, Join, Side};

/// Every two of these are compared.
const MAX_CONSIDERED: usize = 16;

/// In every pair that matches, one side's value is at most the other's, plus a margin.
#[derive(Clone, Debug)]
pub struct Inequality {
    /// Over the columns of the left side.
    left: Expression,
    /// Over the columns of the right side.
    right: Expression,
    pub lesser: Side,
    pub margin: Margin,
}

/// A number, or between timestamps an interval.
#[derive(Clone, Debug)]
pub enum Margin {
    None,
    Plus(ScalarValue),
    Minus(ScalarValue),
}

impl Inequality {
    pub fn value(&self, side: Side) -> &Expression {
        match side {
            Side::Left => &self.left,
            Side::Right => &self.right,
        }
    }

    /// Two ends of one range pass far fewer pairs than two unrelated bounds.
    fn fit_with(&self, other: &Self) -> (bool, usize) {
        let is_alike = |&side: &Side| self.value(side).columns() == other.value(side).columns();
        (self.lesser != other.lesser, [Side::Left, Side::Right].into_iter().filter(is_alike).count())
    }
}

impl Join {
    /// At most two that the residual implies: those that are likely to rule out the most pairs.
    pub fn inequalities(&self) -> Vec<Inequality> {
        let Some(residual) = &self.residual else { return Vec::new() };
        let left_width = self.left.types().len();
        let tests = residual.conjuncts().into_iter().filter(|test| !test.is_volatile());
        let between_sides = |(lesser, greater, margin)| between_sides(lesser, greater, margin, left_width);
        let all: Vec<_> = tests.flat_map(readings).filter_map(between_sides).take(MAX_CONSIDERED).collect();
        let pairs = all
            .iter()
            .enumerate()
            .flat_map(|(index, one)| all[..index].iter().map(move |other| (one, other)));
        match pairs.max_by_key(|(one, other)| one.fit_with(other)) {
            Some((one, other)) => vec![one.clone(), other.clone()],
            None => all,
        }
    }

    /// Whether a row's matches are bounded from below and from above, and so are likely to be few.
    pub fn is_band(&self) -> bool {
        matches!(self.inequalities().as_slice(), [one, other] if one.lesser != other.lesser)
    }
}

/// What `test` says in the form `lesser <= greater + margin`.
fn readings(test: &Expression) -> Vec<(&Expression, &Expression, Margin)> {
    let (lesser, greater) = match (&test.kind, test.operands.as_slice()) {
        (ExpressionKind::Binary(Less | LessOrEqual), [lesser, greater])
        | (ExpressionKind::Binary(Greater | GreaterOrEqual), [greater, lesser]) => (lesser, greater),
        _ => return Vec::new(),
    };
    match (lesser.as_literal(), greater.as_literal()) {
        (None, None) if lesser.data_type == greater.data_type => vec![(lesser, greater, Margin::None)],
        (None, Some(most)) => {
            let is_distance =
                matches!(&lesser.kind, ExpressionKind::Call { function, .. } if function == "abs");
            let Some((from, taken)) =
                difference(if is_distance { &lesser.operands[0] } else { lesser }, most)
            else {
                return Vec::new();
            };
            let orders = [(from, taken), (taken, from)].into_iter().take(1 + usize::from(is_distance));
            orders.map(|(lesser, greater)| (lesser, greater, Margin::Plus(most.clone()))).collect()
        }
        // A difference of floats is greater than any number if either is NaN.
        (Some(least), None) if !greater.data_type.is_floating() => Vec::from_iter(
            difference(greater, least).map(|(from, taken)| (taken, from, Margin::Minus(least.clone()))),
        ),
        _ => Vec::new(),
    }
}

/// The operands of a subtraction, if `margin` measures the distance between them.
fn difference<'a>(value: &'a Expression, margin: &ScalarValue) -> Option<(&'a Expression, &'a Expression)> {
    let (ExpressionKind::Binary(Subtract), [from, taken]) = (&value.kind, value.operands.as_slice()) else {
        return None;
    };
    let is_measured = match (&from.data_type, &taken.data_type) {
        (DataType::Timestamp(..), DataType::Timestamp(..)) => true,
        (DataType::Date32, DataType::Date32) => value.data_type.is_integer(),
        (from, taken) => {
            from.is_numeric() && taken.is_numeric() && (from == taken || !value.data_type.is_floating())
        }
    };
    (is_measured && margin.data_type() == value.data_type).then_some((from, taken))
}

fn between_sides(
    lesser: &Expression,
    greater: &Expression,
    margin: Margin,
    left_width: usize,
) -> Option<Inequality> {
    let side_of = |value: &Expression| {
        let columns = value.columns();
        match (*columns.first()? < left_width, *columns.last()? < left_width) {
            (true, true) => Some(Side::Left),
            (false, false) => Some(Side::Right),
            _ => None,
        }
    };
    let (side, left, right) = match (side_of(lesser)?, side_of(greater)?) {
        (Side::Left, Side::Right) => (Side::Left, lesser, greater),
        (Side::Right, Side::Left) => (Side::Right, greater, lesser),
        _ => return None,
    };
    let right = right.with_columns_moved(&|column| column - left_width);
    Some(Inequality { left: left.clone(), right, lesser: side, margin })
}
