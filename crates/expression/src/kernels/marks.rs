//! Passes each value's [`Mark`] on through the operations on an inexact `numeric`.
//!
//! A type cannot tell the `x` of `coalesce(x, a / b)` from the quotient, nor a sum that has cancelled from a sum of tiny
//! terms. The mark can, and so decides what a computed column may round.

use arrow::array::{Array, ArrayRef};
use crossdock_plan::BinaryOperator::{self, Divide, Multiply};
use crossdock_plan::number::{Mark, Numbers, NumbersBuilder, Rounding};
use crossdock_plan::{Exactness, Numeric, PLAIN_SCALE};
use crossdock_protocol::Result;

const PLAIN: u32 = PLAIN_SCALE as u32;

/// The values that an operation reads. An array of one row is a constant.
#[derive(Clone, Copy)]
pub struct Source<'a> {
    numbers: Numbers<'a>,
    exactness: Exactness,
    is_constant: bool,
}

impl<'a> Source<'a> {
    pub fn of(array: &'a ArrayRef) -> Result<Self> {
        let exactness = Numeric::of_operand(array.data_type()).exactness;
        Ok(Self { numbers: Numbers::of(array)?, exactness, is_constant: array.len() == 1 })
    }

    #[inline(always)]
    fn index(self, row: usize) -> usize {
        if self.is_constant { 0 } else { row }
    }

    /// The values of an exact type need no marks of their own.
    #[inline(always)]
    pub fn mark(self, row: usize) -> Mark {
        if self.exactness == Exactness::Exact { Mark::Exact } else { self.numbers.mark(self.index(row)) }
    }

    /// The mark of a value in a type whose unmarked values may be rounded to zero.
    #[inline(always)]
    fn mark_as_residual(self, row: usize) -> Mark {
        match self.mark(row) {
            Mark::Rounded if self.exactness == Exactness::Inexact && self.is_tiny(row) => Mark::TinyTerm,
            mark => mark,
        }
    }

    /// The mark that a value gives to a sum which also has inexact terms.
    #[inline(always)]
    pub fn mark_as_term(self, row: usize) -> Mark {
        match self.mark_as_residual(row) {
            Mark::Exact => self.given_places(row).map_or(Mark::Rounded, Mark::GivenPlaces),
            mark => mark,
        }
    }

    /// A quick test. If it holds, the value's mark is [`Mark::Rounded`], as a term too.
    #[inline(always)]
    pub fn is_plainly_rounded(self, row: usize) -> bool {
        self.exactness != Exactness::Exact && self.numbers.is_rounded_and_not_tiny(self.index(row))
    }

    /// The places of an exact value, if they are more than any computed column is sure to have.
    fn given_places(self, row: usize) -> Option<u32> {
        let row = self.index(row);
        let small = self.numbers.small(row);
        if small.is_some_and(|small| small.scale <= PLAIN) {
            return None;
        }
        let quick = small.and_then(|small| small.trimmed()).map(|trimmed| trimmed.scale);
        Some(quick.unwrap_or_else(|| self.numbers.get(row).trimmed().scale)).filter(|&places| places > PLAIN)
    }

    /// Whether the fewest places of a computed column would make zero of a value that is not.
    #[inline(always)]
    fn is_tiny(self, row: usize) -> bool {
        let row = self.index(row);
        // This test spares most rows the division. Each place that is rounded away takes under four bits.
        let is_large = self.numbers.small(row).is_some_and(|small| {
            small.units.unsigned_abs().unbounded_shr(4 * small.scale.saturating_sub(PLAIN)) > 0
                || small.units == 0
        });
        !is_large && {
            let number = self.numbers.get(row);
            !number.is_zero() && number.rounded(PLAIN.into(), Rounding::Nearest).is_zero()
        }
    }
}

/// Marks the `result` of a cast, or of a function such as `abs`, as its `source` is marked.
pub fn inherit(result: ArrayRef, source: &ArrayRef) -> Result<ArrayRef> {
    let source = Source::of(source)?;
    match Numeric::of_operand(result.data_type()).exactness {
        Exactness::Residual => marked(result, |row| source.mark_as_residual(row)),
        _ => marked(result, |row| source.mark(row)),
    }
}

/// Marks the `result` of arithmetic on `operands`.
pub fn of_arithmetic(
    result: ArrayRef,
    operator: BinaryOperator,
    operands: [&ArrayRef; 2],
) -> Result<ArrayRef> {
    let [left, right] = [Source::of(operands[0])?, Source::of(operands[1])?];
    let as_factor = |source: Source, row| match source.mark_as_residual(row) {
        Mark::TinyTerm => Mark::TinyTerm,
        _ => Mark::Rounded,
    };
    let is_residual = Numeric::of_operand(result.data_type()).exactness == Exactness::Residual;
    match operator {
        Divide if is_residual => {
            let quotients = Source::of(&result)?;
            marked(result.clone(), |row| {
                let may_have_cancelled =
                    left.exactness == Exactness::Residual && left.mark(row) == Mark::Rounded;
                if !may_have_cancelled && quotients.is_tiny(row) { Mark::TinyTerm } else { Mark::Rounded }
            })
        }
        Divide => Ok(result),
        Multiply => marked(result, |row| match (left.mark(row), right.mark(row)) {
            (Mark::Exact, Mark::Exact) => Mark::Exact,
            _ if is_residual => as_factor(left, row).max(as_factor(right, row)),
            _ => Mark::Rounded,
        }),
        _ => marked(result, |row| of_sum([left, right], row)),
    }
}

#[inline(always)]
pub fn of_sum([left, right]: [Source; 2], row: usize) -> Mark {
    match (left.mark(row), right.mark(row)) {
        (Mark::Exact, Mark::Exact) => Mark::Exact,
        _ => left.mark_as_term(row).max(right.mark_as_term(row)),
    }
}

/// Gives each row of `result` its `mark`, if its type is inexact.
#[inline(always)]
fn marked(result: ArrayRef, mark: impl Fn(usize) -> Mark) -> Result<ArrayRef> {
    let numeric = Numeric::of_operand(result.data_type());
    if numeric.exactness == Exactness::Exact {
        return Ok(result);
    }
    let numbers = Numbers::of(&result)?;
    if (0..result.len()).all(|row| mark(row) == numbers.mark(row)) {
        return Ok(result);
    }
    let mut builder = NumbersBuilder::with_capacity(result.len());
    for row in 0..result.len() {
        match numbers.small(row) {
            Some(small) => builder.push_small_marked(small, mark(row)),
            None => builder.push_marked(&numbers.get(row), mark(row)),
        }
    }
    Ok(builder.finish(numeric, result.nulls().cloned()))
}
