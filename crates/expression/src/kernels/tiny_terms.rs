//! Marks each sum of products that has a term which is too small for an Arrow client.
//!
//! Such a client gets a sum rounded even to zero, since its terms may cancel. A marked sum may be tiny because its terms
//! are, so it must keep a few digits, as a single product must.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use crossdock_plan::Exactness::{Product, SumOfProducts};
use crossdock_plan::Numeric;
use crossdock_plan::number::{Numbers, NumbersBuilder};
use crossdock_protocol::Result;

use crate::cast::is_too_small_for_clients;

/// Marks each row of `result` in which one of its `sources` is or has a tiny term. A source of one row is a constant.
pub fn inherit(mut result: ArrayRef, sources: &[&ArrayRef]) -> Result<ArrayRef> {
    if Numeric::of_operand(result.data_type()).exactness != SumOfProducts {
        return Ok(result);
    }
    for source in sources {
        if let Some(tiny) = of_rows(source)? {
            result = marked(result, |row| tiny.value(row % tiny.len()))?;
        }
    }
    Ok(result)
}

/// The rows that are tiny products, or marked sums. `None` if there are none.
pub fn of_rows(terms: &ArrayRef) -> Result<Option<BooleanBuffer>> {
    let numeric = Numeric::of_operand(terms.data_type());
    if !matches!(numeric.exactness, Product | SumOfProducts) {
        return Ok(None);
    }
    let numbers = Numbers::of(terms)?;
    let tiny = BooleanBuffer::collect_bool(terms.len(), |row| match numeric.exactness {
        Product => is_too_small_for_clients(numbers, row, numeric),
        _ => numbers.has_tiny_term(row),
    });
    Ok(Some(tiny).filter(|tiny| tiny.count_set_bits() > 0))
}

/// A value has room for one mark, and that of its given places comes first.
pub fn marked(sums: ArrayRef, has_tiny_term: impl Fn(usize) -> bool) -> Result<ArrayRef> {
    if !(0..sums.len()).any(&has_tiny_term) {
        return Ok(sums);
    }
    let numbers = Numbers::of(&sums)?;
    let mut builder = NumbersBuilder::with_capacity(sums.len());
    for row in 0..sums.len() {
        match numbers.given_places(row) {
            None if has_tiny_term(row) || numbers.has_tiny_term(row) => {
                builder.push_with_tiny_term(&numbers.get(row))
            }
            places => builder.push_with_given_places(&numbers.get(row), places),
        }
    }
    Ok(builder.finish(Numeric::of_operand(sums.data_type()), sums.nulls().cloned()))
}
