//! Trino's comparisons, and its arithmetic on numbers. `functions.sql` declares its other operators.

use arrow::datatypes::DataType;
use crossdock_plan::BinaryOperator::{self, *};
use crossdock_plan::{Expression, ExpressionKind, has_part};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::types::{self, coerced, common, names_of, unified};
use crate::tree::{Scalar, scalar};
use crate::typing::{self, TEXT, extensions, operators, strings, whole_digits};

fn undefined(operator: BinaryOperator, operands: &[Expression]) -> Error {
    ErrorKind::UndefinedFunction.with(format!(
        "cannot apply operator {} to {}",
        operator.symbol(),
        names_of(operands)
    ))
}

/// `None` unless both are numbers.
pub fn arithmetic(
    left: &Expression,
    operator: BinaryOperator,
    right: &Expression,
) -> Result<Option<Expression>> {
    let data_type = match common(&left.data_type, &right.data_type) {
        Some(DataType::Null) => DataType::Int32,
        Some(number) if number.is_numeric() => number,
        _ => return Ok(None),
    };
    if data_type.is_decimal() {
        return of_decimals([left, right], operator, &data_type).map(Some);
    }
    let [left, right] = [left, right].map(|side| coerced(side.clone(), &data_type));
    let kernel = match operator {
        _ if data_type.is_integer() => return Ok(Some(scalar::arithmetic(left, operator, right))),
        Add => "trino.add",
        Subtract => "trino.subtract",
        Multiply => "trino.multiply",
        Divide => "trino.divide",
        _ => "trino.remainder",
    };
    Ok(Some(scalar::call(kernel, vec![left, right], data_type)))
}

fn of_decimals(sides: [&Expression; 2], operator: BinaryOperator, shared: &DataType) -> Result<Expression> {
    let digits =
        sides.map(|side| typing::digits(&side.data_type).or(typing::digits(shared)).unwrap_or_default());
    let ([ours, theirs], scale) = (digits.map(whole_digits), digits[0].1.max(digits[1].1));
    let data_type = match operator {
        Add | Subtract => typing::decimal(ours.max(theirs) + 1, scale),
        Multiply if digits[0].1 + digits[1].1 > 38 => {
            return Err(ErrorKind::TypeMismatch.with("a product of decimals can have at most 38 places"));
        }
        Multiply => typing::decimal(ours + theirs, digits[0].1 + digits[1].1),
        Divide => typing::decimal(ours + i32::from(digits[1].1), scale),
        _ => typing::decimal(ours.min(theirs), scale),
    };
    let as_decimal = |(side, (precision, scale)): (&Expression, _)| {
        coerced(side.clone(), &DataType::Decimal128(precision, scale))
    };
    let operands = sides.into_iter().zip(digits).map(as_decimal).collect();
    Ok(match operator {
        Divide => scalar::call("trino.quotient", operands, data_type),
        _ => Expression { kind: ExpressionKind::Binary(operator), operands, data_type },
    })
}

/// Gives values that are to be compared types in which the engine compares them as Trino does.
pub fn comparable(values: Vec<Expression>, operator: BinaryOperator) -> Result<Vec<Expression>> {
    // Beside a `char`, trailing spaces count for nothing.
    if strings::has_only_strings(&values) {
        let trimmed = |value: Expression| match strings::is_char(&value.data_type) {
            true => strings::as_text(value),
            false => crossdock_expression::fold(&scalar::call("rtrim", vec![coerced(value, &TEXT)], TEXT)),
        };
        return Ok(values.into_iter().map(trimmed).collect());
    }
    let mismatch = undefined(operator, &values);
    let shared = values.iter().try_fold(DataType::Null, |shared, value| common(&shared, &value.data_type));
    match shared.ok_or_else(|| mismatch.clone())? {
        shared
            if !types::has_order(&shared)
                && matches!(operator, Less | LessOrEqual | Greater | GreaterOrEqual) =>
        {
            Err(mismatch)
        }
        shared if shared == types::json() => {
            Ok(unified(values, "")?.into_iter().map(extensions::unwrap).collect())
        }
        // The engine compares these exactly as they are, and a column that is left bare can skip files.
        DataType::Decimal128(..) => Ok(values),
        DataType::Timestamp(_, Some(_)) => {
            let is_zoned = |value: &Expression| matches!(value.data_type, DataType::Timestamp(_, Some(_)));
            let zoned =
                |value| if is_zoned(&value) { value } else { coerced(value, &typing::timestamp_with_zone()) };
            Ok(values.into_iter().map(zoned).collect())
        }
        _ => unified(values, ""),
    }
}

/// Whether the value may be a NaN, which to the engine equals itself and is the greatest number.
pub fn may_be_nan(value: &Expression) -> bool {
    value.data_type.is_floating()
        && match &value.kind {
            ExpressionKind::Cast { .. } => may_be_nan(&value.operands[0]),
            ExpressionKind::Call { function, .. } if function == "random" => false,
            _ => match crossdock_expression::fold(&scalar::cast(value.clone(), &DataType::Float64))
                .as_literal()
            {
                Some(ScalarValue::Float64(number)) => number.is_some_and(f64::is_nan),
                _ => true,
            },
        }
}

/// The same value, for grouping or searching by. The engine tells two maps apart by the order of their entries.
pub fn as_key(value: Expression) -> Expression {
    match has_part(&value.data_type, &|part| matches!(part, DataType::Map(..))) {
        true => scalar::call("trino.sorted_maps", vec![value.clone()], value.data_type),
        false => value,
    }
}

/// Each side may be read twice.
pub fn compare(left: Expression, operator: BinaryOperator, right: Expression) -> Result<Expression> {
    let [left, right] = comparable(vec![left, right], operator)?.try_into().expect("there are two");
    if matches!(operator, IsDistinctFrom | IsNotDistinctFrom) {
        return operators::binary(as_key(left), operator, as_key(right));
    }
    if typing::is_compound(&left.data_type) {
        let checked =
            |side: Expression| scalar::call("trino.without_nulls", vec![side.clone()], side.data_type);
        let equal =
            || scalar::call("trino.array_equal", vec![left.clone(), right.clone()], DataType::Boolean);
        return Ok(match operator {
            Equal => equal(),
            NotEqual => scalar::not(equal()),
            _ => Expression::predicate(checked(left), operator, checked(right)),
        });
    }
    // To Trino a NaN is unequal to everything, and neither less nor greater.
    let (greater, other) =
        if matches!(operator, Less | LessOrEqual) { (&right, &left) } else { (&left, &right) };
    if !may_be_nan(greater) || matches!(operator, Equal | NotEqual) && !may_be_nan(other) {
        return operators::binary(left, operator, right);
    }
    let nan = scalar::cast(Expression::literal(ScalarValue::Float64(Some(f64::NAN))), &greater.data_type);
    let is_known = other.as_literal().is_some() && !other.is_null_literal();
    let is_number = Expression::predicate(greater.clone(), NotEqual, crossdock_expression::fold(&nan));
    let is_number =
        scalar::any([is_number].into_iter().chain((!is_known).then(|| scalar::is_null(other.clone()))));
    Ok(match operator {
        NotEqual => scalar::not(scalar::all([scalar::equal(left, right), is_number])),
        _ => scalar::all([Expression::predicate(left, operator, right), is_number]),
    })
}

/// The first of `values` may be read many times.
pub fn in_list(values: Vec<Expression>) -> Result<Expression> {
    let mut values = comparable(values, Equal)?;
    if typing::is_compound(&values[0].data_type) || values[1..].iter().any(may_be_nan) {
        let sought = values.remove(0);
        let tests = values.into_iter().map(|item| compare(sought.clone(), Equal, item));
        return tests.collect::<Result<Vec<_>>>().map(scalar::any);
    }
    operators::in_list(values)
}
