//! Marks the values of an inexact `numeric` that have digits which somebody gave, past those of a plain `numeric`.
//!
//! A type cannot tell the `x` of `coalesce(x, a / b)` from the quotient. The mark keeps only `x` from being rounded.

use arrow::array::{Array, ArrayRef};
use crossdock_plan::number::{GivenPlaces, Numbers, NumbersBuilder};
use crossdock_plan::{Exactness, Numeric, PLAIN_SCALE};
use crossdock_protocol::Result;

const PLAIN: u32 = PLAIN_SCALE as u32;

/// One for each row.
type Marks = Vec<Option<GivenPlaces>>;

/// Marks each row of `result` with the most places that were given in its `sources`, as far as it still has them.
/// A source of one row is a constant.
pub fn inherit(result: ArrayRef, sources: &[&ArrayRef]) -> Result<ArrayRef> {
    if Numeric::of_operand(result.data_type()).exactness < Exactness::Product {
        return Ok(result);
    }
    let mut given = Vec::new();
    for source in sources {
        given.extend(of_rows(source)?);
    }
    super::tiny_terms::inherit(marked(result, &given)?, sources)
}

/// The same for `products` that have been cast to an inexact type. There, all their digits count as given.
pub fn inherit_from_products(result: ArrayRef, products: &ArrayRef) -> Result<ArrayRef> {
    let given = [of_rows(products)?, all_places(products, true)?];
    marked(result, &Vec::from_iter(given.into_iter().flatten()))
}

fn marked(result: ArrayRef, given: &[Marks]) -> Result<ArrayRef> {
    if given.is_empty() {
        return Ok(result);
    }
    let numbers = Numbers::of(&result)?;
    let mut builder = NumbersBuilder::with_capacity(result.len());
    for row in 0..result.len() {
        let number = numbers.get(row);
        let kept =
            in_row(given, row).map(|places| GivenPlaces { count: places.count.min(number.scale), ..places });
        builder.push_with_given_places(&number, kept.filter(|places| places.count > PLAIN));
    }
    Ok(builder.finish(Numeric::of_operand(result.data_type()), result.nulls().cloned()))
}

pub fn in_row<'a>(sources: impl IntoIterator<Item = &'a Marks>, row: usize) -> Option<GivenPlaces> {
    sources.into_iter().filter_map(|marks| marks[row % marks.len()]).reduce(GivenPlaces::merged)
}

/// `None` if no row has more given places than a plain `numeric`.
pub fn of_rows(source: &ArrayRef) -> Result<Option<Marks>> {
    if Numeric::of_operand(source.data_type()).exactness < Exactness::Product {
        return all_places(source, false);
    }
    let numbers = Numbers::of(source)?;
    Ok(if_any((0..source.len()).map(|row| numbers.given_places(row))))
}

fn all_places(source: &ArrayRef, is_product: bool) -> Result<Option<Marks>> {
    let numbers = Numbers::of(source)?;
    Ok(if_any((0..source.len()).map(|row| {
        let is_short = numbers.small(row).is_some_and(|small| small.scale <= PLAIN);
        let count = if is_short { 0 } else { numbers.get(row).trimmed().scale };
        (count > PLAIN).then_some(GivenPlaces { count, is_product })
    })))
}

fn if_any(rows: impl Iterator<Item = Option<GivenPlaces>> + Clone) -> Option<Marks> {
    rows.clone().any(|places| places.is_some()).then(|| rows.collect())
}
