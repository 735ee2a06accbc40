//! Arithmetic as PostgreSQL does it, on [`Number`]s. No query can name these functions, and the binder gives each
//! call its type. An operand is anything that can be cast to `numeric`, and a result is a `jsonb` number.

use std::fmt::Write;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Decimal128Array, ListArray, StringViewArray, StructArray};
use arrow::datatypes::{DataType, Decimal128Type, Int64Type};
use crossdock_plan::Extension;
use crossdock_protocol::Result;

use super::arguments::Arguments;
use super::powers::exact;
use super::signature::Parameter::{Any, Integer};
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::{cast, cast_exactly, unwrapped, wrapped};
use crate::kernels::decimal::{Shape, is_tiny, vanished};
use crate::kernels::out_of_range;
use crate::number::{Number, Rounding};

pub(super) fn all() -> Vec<Function> {
    use Rounding::{Down, Nearest, TowardZero, Up};
    const GIVEN: Returns = Returns::SameAs(0);
    let unary = |name, kernel| builtin(name, [overload(&[Any], GIVEN, kernel)]);
    let binary = |name, kernel| builtin(name, [overload(&[Any, Any], GIVEN, kernel)]);
    let rounding = |name, kernel| builtin(name, [overload(&[Any, Integer], GIVEN, kernel)]);
    vec![
        unary("numeric.of", |values| apply(values, |value, _| Ok(value.clone()))),
        unary("numeric.abs", |values| apply(values, |value, _| Ok(value.abs()))),
        unary("numeric.sign", |values| {
            apply(values, |value, _| Ok(Number { units: value.sign().into(), scale: 0 }))
        }),
        unary("numeric.shortest", |values| apply(values, |value, _| Ok(value.clone().trimmed()))),
        unary("numeric.trimmed", |values| trimmed(&whole(values)?, &values.result)),
        unary("numeric.fixed", fixed),
        unary("numeric.rough_fixed", rough_fixed),
        unary("numeric.beside", beside),
        builtin("numeric.zero_if", [overload(&[Any, Any, Any], GIVEN, zero_if)]),
        builtin("numeric.keep_terms", [overload(&[Any, Any, Any], GIVEN, keep_terms)]),
        binary("numeric.tiny_or_fixed", |values| apply(values, tiny_or_fixed)),
        binary("numeric.add", |values| apply(values, |left, right| Ok(left.plus(right)))),
        binary("numeric.subtract", |values| apply(values, |left, right| Ok(left.minus(right)))),
        binary("numeric.multiply", |values| apply(values, |left, right| Ok(left.times(right)))),
        binary("numeric.divide", |values| apply(values, Number::quotient)),
        binary("numeric.remainder", |values| apply(values, Number::remainder)),
        unary("numeric.sqrt", |values| apply(values, |value, _| exact::sqrt(value))),
        unary("numeric.exp", |values| apply(values, |value, _| exact::exp(value))),
        unary("numeric.ln", |values| apply(values, |value, _| exact::ln(value))),
        builtin(
            "numeric.log",
            [
                overload(&[Any], GIVEN, |values| {
                    apply(values, |value, _| exact::log(&Number { units: 10.into(), scale: 0 }, value))
                }),
                overload(&[Any, Any], GIVEN, |values| apply(values, exact::log)),
            ],
        ),
        binary("numeric.power", |values| apply(values, exact::power)),
        rounding("numeric.round", |values| round(values, Nearest)),
        rounding("numeric.trunc", |values| round(values, TowardZero)),
        rounding("numeric.floor", |values| round(values, Down)),
        rounding("numeric.ceil", |values| round(values, Up)),
    ]
}

/// The first argument, with a value for each row.
pub(super) fn whole(arguments: &Arguments) -> Result<ArrayRef> {
    arguments.values[0].clone().into_array(arguments.rows)
}

fn numbers_of(arguments: &Arguments) -> Result<Vec<Vec<Option<Number>>>> {
    arguments.values.iter().map(|value| Number::all_of(&value.array)).collect()
}

/// A function of one argument is given it twice.
fn apply(arguments: &Arguments, kernel: impl Fn(&Number, &Number) -> Result<Number>) -> Result<ArrayRef> {
    let numbers = numbers_of(arguments)?;
    let operand = |index: usize, row| numbers[index][arguments.values[index].index(row)].as_ref();
    each(arguments, |row| {
        operand(0, row)
            .zip(operand(numbers.len() - 1, row))
            .map(|(left, right)| kernel(left, right))
            .transpose()
    })
}

fn round(arguments: &Arguments, rounding: Rounding) -> Result<ArrayRef> {
    let (value, places) = (&arguments.values[0], arguments.read::<Int64Type>(1));
    let numbers = Number::all_of(&value.array)?;
    each(arguments, |row| {
        Ok(numbers[value.index(row)].as_ref().map(|number| number.rounded(places(row), rounding)))
    })
}

fn each(arguments: &Arguments, kernel: impl Fn(usize) -> Result<Option<Number>>) -> Result<ArrayRef> {
    let texts = arguments.map_text(|row, text| {
        let Some(number) = kernel(row)? else { return Ok(false) };
        Ok(write!(text, "{}", number.bounded()?).is_ok())
    })?;
    wrapped(texts, Extension::Jsonb)
}

/// The first argument, or a zero of its scale where the other two are equal, and not zero.
fn zero_if(arguments: &Arguments) -> Result<ArrayRef> {
    let numbers = numbers_of(arguments)?;
    each(arguments, |row| {
        let [value, left, right] =
            [0, 1, 2].map(|index| numbers[index][arguments.values[index].index(row)].as_ref());
        let are_equal =
            left.zip(right).is_some_and(|(left, right)| !left.is_zero() && left.minus(right).is_zero());
        Ok(value.map(|value| if are_equal { value.minus(value) } else { value.clone() }))
    })
}

/// A number's `fixed` form, unless that has too few digits to stand for it.
fn tiny_or_fixed(exact: &Number, fixed: &Number) -> Result<Number> {
    Ok(if i128::try_from(&fixed.units).is_ok_and(is_tiny) { exact } else { fixed }.clone())
}

/// Rounds to the scale of the result's type, but never to few digits.
fn fixed(arguments: &Arguments) -> Result<ArrayRef> {
    let exact = whole(arguments)?;
    let decimals = cast(&exact, &arguments.result)?;
    for (row, units) in decimals.as_primitive::<Decimal128Type>().iter().enumerate() {
        if units.is_some_and(is_tiny)
            && cast_exactly(&unwrapped(&exact.slice(row, 1))?, &arguments.result, false).is_err()
        {
            return Err(vanished(Shape::of(&arguments.result)?));
        }
    }
    Ok(decimals)
}

/// Rounds to the scale of the result's type, but never to zero.
fn rough_fixed(arguments: &Arguments) -> Result<ArrayRef> {
    let exact = whole(arguments)?;
    let decimals = cast(&exact, &arguments.result)?;
    let rows = decimals.as_primitive::<Decimal128Type>().iter().zip(Number::all_of(&exact)?);
    let signed = rows.map(|(units, number)| if units? == 0 { Some(number?.sign().into()) } else { units });
    Ok(Arc::new(signed.collect::<Decimal128Array>().with_data_type(arguments.result.clone())))
}

/// The first argument, which is the rounded sum of the other two. If rounding left nothing of one term, the sum
/// moves by one in its last place, so that it still differs from the other term.
fn keep_terms(arguments: &Arguments) -> Result<ArrayRef> {
    let scale = Shape::of(&arguments.result)?.scale.into();
    let numbers = numbers_of(arguments)?;
    let kept = |row| {
        let [sum, left, right] =
            [0, 1, 2].map(|index| numbers[index][arguments.values[index].index(row)].as_ref());
        let (sum, left, right) = (sum?, left?, right?);
        let is_sum =
            |term: &Number| !sum.is_zero() && term.rounded(scale, Rounding::Nearest).units == sum.units;
        let lost = [(left, right), (right, left)].into_iter().find(|(term, _)| is_sum(term));
        i128::try_from(&sum.units + lost.map_or(0, |(_, other)| other.sign())).ok()
    };
    let sums: Decimal128Array = (0..arguments.rows).map(kept).collect();
    Ok(Arc::new(sums.with_data_type(arguments.result.clone())))
}

/// A decimal that compares as the number does with any that has fewer places: if digits are cut off, its last is not zero.
fn beside(arguments: &Arguments) -> Result<ArrayRef> {
    let shape = Shape::of(&arguments.result)?;
    let decimal = |number: Number| {
        let cut = number.rounded(shape.scale.into(), Rounding::TowardZero);
        let units = i128::try_from(&cut.units).ok().filter(|&units| shape.holds(units));
        let units = units.ok_or_else(|| out_of_range(&arguments.result))?;
        Ok(if units % 10 == 0 { units + i128::from(number.minus(&cut).sign()) } else { units })
    };
    let decimals =
        Number::all_of(&whole(arguments)?)?.into_iter().map(|number| number.map(decimal).transpose());
    Ok(Arc::new(decimals.collect::<Result<Decimal128Array>>()?.with_data_type(arguments.result.clone())))
}

/// Casts to `target`, which has `jsonb` in place of each decimal. Those with the many places of a plain `numeric`
/// lose the zeros that end them.
fn trimmed(array: &ArrayRef, target: &DataType) -> Result<ArrayRef> {
    Ok(match (array.data_type(), target) {
        (DataType::Decimal128(_, 16..), _) if !target.is_decimal() => {
            let texts = cast(array, &DataType::Utf8View)?;
            let texts = texts.as_string_view().iter();
            let texts = texts.map(|text| Some(text?.trim_end_matches('0').trim_end_matches('.')));
            wrapped(Arc::new(texts.collect::<StringViewArray>()), Extension::Jsonb)?
        }
        (source, _) if source == target => array.clone(),
        (DataType::List(_), DataType::List(element)) => {
            let (_, offsets, values, nulls) = array.as_list::<i32>().clone().into_parts();
            Arc::new(ListArray::try_new(
                element.clone(),
                offsets,
                trimmed(&values, element.data_type())?,
                nulls,
            )?)
        }
        (DataType::Struct(_), DataType::Struct(members)) => {
            let values = array.as_struct().columns().iter().zip(members);
            let values = values.map(|(values, member)| trimmed(values, member.data_type()));
            Arc::new(StructArray::try_new(
                members.clone(),
                values.collect::<Result<_>>()?,
                array.nulls().cloned(),
            )?)
        }
        _ => cast(array, target)?,
    })
}
