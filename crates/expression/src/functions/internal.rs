//! Functions that the optimiser and the planner put into plans. They are not meant for queries.

use arrow::array::{Array, ArrayRef, Int64Array};
use arrow::datatypes::{DataType, Float64Type, Int64Type};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_expr::ScalarUDF;
use std::sync::Arc;

use super::builtin::Parameter::{Any, Float, Integer};
use super::builtin::{Arguments, Returns, builtin, overload};
use crate::kernels::places::places;

/// `(value, origin, bits)`: the number of a range that holds the value. A greater value never gets a
/// smaller number. Each doubling of the distance from `origin` is cut into `2^bits` ranges, so they
/// suit both even and very skewed values.
pub const ORDER_BUCKET: &str = "_order_bucket";

pub(super) fn all() -> Vec<ScalarUDF> {
    vec![builtin(
        ORDER_BUCKET,
        [overload(&[Any, Float, Integer], Returns::Always(DataType::Int64), order_bucket)],
    )]
}

fn order_bucket(arguments: &Arguments) -> Result<ArrayRef> {
    const FRACTION_BITS: i64 = 52;
    let values = arguments.values[0].clone().into_array(arguments.rows)?;
    let places =
        places(&values).ok_or_else(|| ErrorKind::InvalidArgument.with("the values have no buckets"))?;
    let origin = arguments.read::<Float64Type>(1)(0);
    let shift = FRACTION_BITS - arguments.read::<Int64Type>(2)(0).clamp(0, FRACTION_BITS);
    let bucket = |place: f64| {
        let distance = place - origin;
        let magnitude = (distance.abs().to_bits() >> shift) as i64;
        if distance < 0.0 { -magnitude } else { magnitude }
    };
    Ok(Arc::new(Int64Array::new(places.into_iter().map(bucket).collect(), values.logical_nulls())))
}
