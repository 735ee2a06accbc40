//! Kernels on narrow columns. The operands' bounds give the result's, so no loop here checks for overflow.
//!
//! A kernel returns `None` if the bounds leave overflow possible, or if it does not know the types. The flat kernel
//! then runs instead, and reports any error.

use std::sync::Arc;

use arrow::array::{AsArray, BooleanArray};
use arrow::buffer::{BooleanBuffer, NullBuffer};
use arrow::datatypes::DataType;
use crossdock_batch::{
    Bounds, Column, Integers, Uuids, Values, Width, flags_of, flags_of_pairs, map_pairs, map_values,
    with_values,
};
use crossdock_plan::BinaryOperator::{self, *};

enum Operand {
    Constant(i64),
    Column(Integers),
}

impl Operand {
    fn of(column: &Column) -> Option<Self> {
        let Column::Constant(constant) = column else { return column.integers().map(Self::Column) };
        let value = Integers::of(constant.value())?;
        value.nulls().is_none().then(|| Self::Constant(value.value(0)))
    }

    /// Multiplies by a power of ten, which must not be negative.
    fn scaled(self, digits: i32) -> Option<Self> {
        let factor = 10_i64.checked_pow(digits.try_into().ok()?)?;
        Some(match self {
            Self::Constant(value) => Self::Constant(value.checked_mul(factor)?),
            Self::Column(integers) => Self::Column(affine(&integers, factor, 0)?),
        })
    }
}

/// An integer or decimal type.
struct ExactType {
    scale: i32,
    /// The unscaled values that it allows, as far as they fit in 64 bits.
    range: Bounds,
}

impl ExactType {
    fn of(data_type: &DataType) -> Option<Self> {
        let (scale, min, max) = match *data_type {
            DataType::Int32 => (0, i32::MIN.into(), i32::MAX.into()),
            DataType::Int64 => (0, i64::MIN, i64::MAX),
            DataType::Decimal128(precision, scale) => match 10_i64.checked_pow(precision.into()) {
                Some(limit) => (scale, 1 - limit, limit - 1),
                None => (scale, i64::MIN, i64::MAX),
            },
            _ => return None,
        };
        Some(Self { scale: scale.into(), range: Bounds { min, max } })
    }
}

/// `None` if a value might be out of the type's range.
fn typed(integers: Integers, data_type: &DataType) -> Option<Column> {
    let range = ExactType::of(data_type)?.range;
    (range.union(integers.bounds()) == range).then(|| Column::narrow(data_type.clone(), integers))
}

pub fn binary(operator: BinaryOperator, left: &Column, right: &Column, result: &DataType) -> Option<Column> {
    match operator {
        Equal | NotEqual | Less | LessOrEqual | Greater | GreaterOrEqual => compare(operator, left, right),
        Add | Subtract | Multiply => typed(arithmetic(operator, left, right, result)?, result),
        Divide | Remainder
            if [left.data_type(), right.data_type(), result].into_iter().all(DataType::is_integer) =>
        {
            typed(divide(operator, left, right)?, result)
        }
        _ => None,
    }
}

pub fn negate(operand: &Column) -> Option<Column> {
    typed(affine(&operand.integers()?, -1, 0)?, operand.data_type())
}

/// Converts between integers and decimals, unless that would drop digits.
pub fn cast(operand: &Column, target: &DataType) -> Option<Column> {
    let added_digits = ExactType::of(target)?.scale - ExactType::of(operand.data_type())?.scale;
    let Operand::Column(integers) = Operand::of(operand)?.scaled(added_digits)? else { return None };
    typed(integers, target)
}

fn arithmetic(
    operator: BinaryOperator,
    left: &Column,
    right: &Column,
    result: &DataType,
) -> Option<Integers> {
    use Operand::{Column, Constant};
    let scale = ExactType::of(result)?.scale;
    let left_scale = ExactType::of(left.data_type())?.scale;
    let right_scale = ExactType::of(right.data_type())?.scale;
    let (left_digits, right_digits) = match operator {
        Multiply => (scale - left_scale - right_scale, 0),
        _ => (scale - left_scale, scale - right_scale),
    };
    match (operator, Operand::of(left)?.scaled(left_digits)?, Operand::of(right)?.scaled(right_digits)?) {
        (Add, Column(left), Column(right)) => combine(&left, &right, i64::checked_add, i64::wrapping_add),
        (Subtract, Column(left), Column(right)) => {
            combine(&left, &right, i64::checked_sub, i64::wrapping_sub)
        }
        (Multiply, Column(left), Column(right)) => {
            combine(&left, &right, i64::checked_mul, i64::wrapping_mul)
        }
        (Add, Column(values), Constant(term)) | (Add, Constant(term), Column(values)) => {
            affine(&values, 1, term)
        }
        (Subtract, Column(values), Constant(term)) => affine(&values, 1, term.checked_neg()?),
        (Subtract, Constant(term), Column(values)) => affine(&values, -1, term),
        (Multiply, Column(values), Constant(factor)) | (Multiply, Constant(factor), Column(values)) => {
            affine(&values, factor, 0)
        }
        _ => None,
    }
}

/// Divides integers by a positive constant.
fn divide(operator: BinaryOperator, left: &Column, right: &Column) -> Option<Integers> {
    let Operand::Constant(divisor @ 1..) = Operand::of(right)? else { return None };
    let values = left.integers()?;
    let Bounds { min, max } = values.bounds();
    if operator == Divide {
        return Some(map(&values, Bounds { min: min / divisor, max: max / divisor }, |value| {
            value / divisor
        }));
    }
    let bounds = Bounds { min: min.clamp(1 - divisor, 0), max: max.clamp(0, divisor - 1) };
    Some(map(&values, bounds, |value| value % divisor))
}

/// Computes `value * factor + term`.
fn affine(values: &Integers, factor: i64, term: i64) -> Option<Integers> {
    let checked = |value: i64| value.checked_mul(factor)?.checked_add(term);
    let bounds = Bounds::of(&[checked(values.bounds().min)?, checked(values.bounds().max)?]);
    Some(match (factor, term) {
        (1, 0) => values.clone(),
        (1, _) => map(values, bounds, move |value| value.wrapping_add(term)),
        _ => map(values, bounds, move |value| value.wrapping_mul(factor).wrapping_add(term)),
    })
}

/// `bounds` must hold for the results.
fn map(integers: &Integers, bounds: Bounds, kernel: impl Fn(i64) -> i64) -> Integers {
    fn each<T: Width, Out: Width>(values: &[T], kernel: impl Fn(i64) -> i64) -> Values {
        map_values(values, move |value| Out::truncate(kernel(Width::widen(value)))).into()
    }
    let results = with_values!(integers, |values| match bounds.fits_i32() {
        true => each::<_, i32>(values, kernel),
        false => each::<_, i64>(values, kernel),
    });
    Integers::new(results, integers.nulls().cloned(), bounds)
}

/// The operation must be monotonic in each operand, so that its extremes lie at the corners of their bounds.
fn combine(
    left: &Integers,
    right: &Integers,
    checked: fn(i64, i64) -> Option<i64>,
    kernel: impl Fn(i64, i64) -> i64,
) -> Option<Integers> {
    fn each<L: Width, R: Width, Out: Width>(
        left: &[L],
        right: &[R],
        kernel: impl Fn(i64, i64) -> i64,
    ) -> Values {
        map_pairs(left, right, move |left, right| Out::truncate(kernel(L::widen(left), R::widen(right))))
            .into()
    }
    let corners =
        |left| Some(Bounds::of(&[checked(left, right.bounds().min)?, checked(left, right.bounds().max)?]));
    let bounds = corners(left.bounds().min)?.union(corners(left.bounds().max)?);
    let results = with_values!(left, |left| with_values!(right, |right| match bounds.fits_i32() {
        true => each::<_, _, i32>(left, right, kernel),
        false => each::<_, _, i64>(left, right, kernel),
    }));
    Some(Integers::new(results, NullBuffer::union(left.nulls(), right.nulls()), bounds))
}

fn compare(operator: BinaryOperator, left: &Column, right: &Column) -> Option<Column> {
    if left.data_type() != right.data_type() {
        return None;
    }
    let holds = match operator {
        Equal => equal(left, right)?,
        NotEqual => !&equal(left, right)?,
        Less => less(left, right)?,
        GreaterOrEqual => !&less(left, right)?,
        Greater => less(right, left)?,
        _ => !&less(right, left)?,
    };
    let nulls = NullBuffer::union(left.nulls().as_ref(), right.nulls().as_ref());
    Some(Column::Flat(Arc::new(BooleanArray::new(holds, nulls))))
}

fn equal(left: &Column, right: &Column) -> Option<BooleanBuffer> {
    let (left, right) = match (left, right) {
        (Column::Templated(strings), other) | (other, Column::Templated(strings)) => {
            let other = match other {
                Column::Templated(other) if other.template() == strings.template() => {
                    Operand::Column(other.numbers().clone())
                }
                Column::Constant(text) => {
                    match strings.template().parse(text.value().as_string_view().value(0).as_bytes()) {
                        Some(number) => Operand::Constant(number),
                        None => return Some(BooleanBuffer::new_unset(left.len())),
                    }
                }
                _ => return None,
            };
            (Operand::Column(strings.numbers().clone()), other)
        }
        (Column::Uuids(uuids), other) | (other, Column::Uuids(uuids)) => return equal_uuids(uuids, other),
        _ => (Operand::of(left)?, Operand::of(right)?),
    };
    test(left, right, |left, right| left == right)
}

fn equal_uuids(uuids: &Uuids, other: &Column) -> Option<BooleanBuffer> {
    match other {
        Column::Uuids(other) if other.ten() == uuids.ten() => {
            Some(flags_of_pairs(uuids.values(), other.values(), |left, right| left == right))
        }
        Column::Constant(text) => {
            let wanted =
                Uuids::under(uuids.ten(), text.value().as_string_view()).map(|wanted| wanted.values()[0]);
            Some(flags_of(uuids.values(), move |value| Some(value) == wanted))
        }
        _ => None,
    }
}

fn less(left: &Column, right: &Column) -> Option<BooleanBuffer> {
    test(Operand::of(left)?, Operand::of(right)?, |left, right| left < right)
}

fn test(left: Operand, right: Operand, holds: impl Fn(i64, i64) -> bool) -> Option<BooleanBuffer> {
    Some(match (left, right) {
        (Operand::Column(left), Operand::Column(right)) => with_values!(left, |left| {
            with_values!(right, |right| flags_of_pairs(left, right, |left, right| holds(
                Width::widen(left),
                Width::widen(right)
            )))
        }),
        (Operand::Column(left), Operand::Constant(right)) => test_with_constant(&left, right, holds),
        (Operand::Constant(left), Operand::Column(right)) => {
            test_with_constant(&right, left, |right, left| holds(left, right))
        }
        (Operand::Constant(_), Operand::Constant(_)) => return None,
    })
}

fn test_with_constant(integers: &Integers, constant: i64, holds: impl Fn(i64, i64) -> bool) -> BooleanBuffer {
    match (integers.values(), i32::try_from(constant)) {
        // The compiler compares twice as many at once if it sees that both sides were widened.
        (Values::I32(values), Ok(constant)) => {
            let constant = std::hint::black_box(constant);
            flags_of(values, |value| holds(value.into(), constant.into()))
        }
        _ => with_values!(integers, |values| flags_of(values, |value| holds(Width::widen(value), constant))),
    }
}

/// `chosen` where `mask` is set and `other` elsewhere. Both have the same type.
pub fn choose(
    mask: &BooleanBuffer,
    chosen: &Column,
    other: &Column,
    nulls: Option<NullBuffer>,
) -> Option<Column> {
    fn blend<T: Width>(mask: &BooleanBuffer, chosen: &[T], mut values: Vec<T>) -> Values {
        let halves = mask.bit_chunks().iter_padded().flat_map(|word| [word as u32, (word >> 32) as u32]);
        for ((values, chosen), flags) in values.chunks_mut(32).zip(chosen.chunks(32)).zip(halves) {
            for ((value, &chosen), bit) in values.iter_mut().zip(chosen).zip(0..32) {
                *value = std::hint::select_unpredictable(flags >> bit & 1 == 1, chosen, *value);
            }
        }
        values.into()
    }
    let data_type = chosen.data_type().clone();
    if matches!(chosen, Column::Constant(constant) if constant.value().is_null(0)) {
        return Some(Column::narrow(data_type, other.integers()?.with_nulls(nulls)));
    }
    let chosen = chosen.integers()?;
    if matches!(other, Column::Constant(constant) if constant.value().is_null(0)) {
        return Some(Column::narrow(data_type, chosen.with_nulls(nulls)));
    }
    let other = other.integers()?;
    let bounds = chosen.bounds().union(other.bounds());
    let values = match bounds.fits_i32() {
        true => blend(mask, &chosen.to_i32(), other.to_i32().into()),
        false => blend(mask, &chosen.to_i64(), other.to_i64().into()),
    };
    Some(Column::narrow(data_type, Integers::new(values, nulls, bounds)))
}
