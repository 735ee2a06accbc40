//! Marks the values of an inexact `numeric` that have digits which somebody gave, past those of a plain `numeric`.
//!
//! A type cannot tell the `x` of `coalesce(x, a / b)` from the quotient. The mark keeps only `x` from being rounded.

use arrow::array::{Array, ArrayRef};
use crossdock_plan::number::{Numbers, NumbersBuilder};
use crossdock_plan::{Exactness, Numeric, PLAIN_SCALE};
use crossdock_protocol::Result;

const PLAIN: u32 = PLAIN_SCALE as u32;

/// Marks each row of `result` with the most places that were given in its `sources`, as far as it still has them.
/// A source of one row is a constant.
pub fn inherit(result: ArrayRef, sources: &[&ArrayRef]) -> Result<ArrayRef> {
    let numeric = Numeric::of_operand(result.data_type());
    if numeric.exactness < Exactness::Product {
        return Ok(result);
    }
    let mut given = Vec::new();
    for source in sources {
        given.extend(of_rows(source)?);
    }
    if given.is_empty() {
        return Ok(result);
    }
    let numbers = Numbers::of(&result)?;
    let mut builder = NumbersBuilder::with_capacity(result.len());
    for row in 0..result.len() {
        let places = given.iter().filter_map(|places| places[row % places.len()]).max();
        let number = numbers.get(row);
        let kept = places.map(|places| places.min(number.scale)).filter(|&places| places > PLAIN);
        builder.push_with_given_places(&number, kept);
    }
    Ok(builder.finish(numeric, result.nulls().cloned()))
}

/// The given places of each row that has more than a plain `numeric`. `None` if no row has.
pub fn of_rows(source: &ArrayRef) -> Result<Option<Vec<Option<u32>>>> {
    let numbers = Numbers::of(source)?;
    let is_exact = Numeric::of_operand(source.data_type()).exactness < Exactness::Product;
    let of_row = |row| match is_exact {
        true if numbers.small(row).is_some_and(|small| small.scale <= PLAIN) => None,
        true => Some(numbers.get(row).trimmed().scale).filter(|&places| places > PLAIN),
        false => numbers.given_places(row),
    };
    let rows = (0..source.len()).map(of_row);
    Ok(rows.clone().any(|places| places.is_some()).then(|| rows.collect()))
}
