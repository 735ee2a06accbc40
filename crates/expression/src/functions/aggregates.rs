//! The signatures of aggregate and window functions. The first are computed in [`crate::aggregate`], and the
//! second by the window operator.

use arrow::datatypes::DataType::{self, Decimal128, Float64, Int64, List, UInt64, Utf8View};
use crossdock_plan::{Exactness, Numeric, PLAIN_SCALE, is_number};
use datafusion_common::ScalarValue;

use super::signature::Parameter::{self, *};
use super::signature::{Function, Returns, builtin, declared};

const SAME: Returns = Returns::SameAs(0);
const DOUBLE: Returns = Returns::Always(Float64);
const BIGINT: Returns = Returns::Always(Int64);

/// Functions that have the same overloads are separated by commas, and one function's names by spaces.
fn declare(functions: &'static str, overloads: &[(&'static [Parameter], Returns)]) -> Vec<Function> {
    let overloads = || overloads.iter().map(|(parameters, returns)| declared(parameters, returns.clone()));
    functions.split(", ").map(|names| builtin(names, overloads().collect::<Vec<_>>())).collect()
}

/// An `approx_` function has the signature of the exact one. The binder then puts a sketch in its place if one suits it.
pub(super) fn aggregates() -> impl Iterator<Item = Function> {
    const PAIRED: &str = "corr, covar_samp covar, covar_pop, regr_slope, regr_intercept, regr_r2, regr_avgx, \
        regr_avgy, regr_sxx, regr_syy, regr_sxy";
    let percentile = Returns::Computed(percentile_type);
    let interpolated = Returns::Computed(|types, constants| match types {
        [number, fractions] if is_number(number) => percentile_type(&[Float64, fractions.clone()], constants),
        _ => percentile_type(types, constants),
    });
    let groups = [
        declare("count approx_distinct approx_count_distinct", &[(&[], BIGINT), (&[Any], BIGINT)]),
        // The binder restates these three as calls of `sum` and `first_value`.
        declare("count_if countif", &[(&[Boolean], BIGINT)]),
        declare("arg_max max_by, arg_min min_by", &[(&[Any, Any], SAME)]),
        // And these as calls of `string_agg`.
        declare("json_agg, jsonb_agg", &[(&[Any], Returns::Always(Utf8View))]),
        declare("json_object_agg, jsonb_object_agg", &[(&[Any, Any], Returns::Always(Utf8View))]),
        declare("grouping", &[(&[Rest], Returns::Always(DataType::Int32))]),
        declare("sum", &[(&[Number], Returns::Computed(sum_type)), (&[Interval], SAME)]),
        declare("_unchecked_sum", &[(&[Float], SAME)]),
        declare("avg mean", &[(&[Number], Returns::Computed(average_type)), (&[Interval], SAME)]),
        declare("min, max, mode, any_value, first_value, last_value", &[(&[Any], SAME)]),
        declare("bool_and every, bool_or", &[(&[Boolean], SAME)]),
        declare("bit_and, bit_or, bit_xor", &[(&[SizedInteger], SAME)]),
        declare(
            "array_agg",
            &[(&[Any], Returns::Computed(|types, _| DataType::new_list(types[0].clone(), true)))],
        ),
        declare("string_agg", &[(&[Text, Text], Returns::Always(Utf8View))]),
        declare(
            "var variance var_samp, var_pop, stddev stddev_samp, stddev_pop",
            &[(&[Number], Returns::Computed(variance_type))],
        ),
        declare(PAIRED, &[(&[Float, Float], DOUBLE)]),
        declare("regr_count", &[(&[Float, Float], BIGINT)]),
        declare("median approx_median", &[(&[Number], DOUBLE), (&[Interval], SAME)]),
        declare("percentile_disc", &[(&[Any, Float], SAME), (&[Any, Parameter::List], percentile)]),
        declare(
            "percentile_cont approx_percentile_cont approx_percentile approx_quantile quantile_cont",
            &[
                (&[Number, Float], DOUBLE),
                (&[Interval, Float], SAME),
                (&[Number, Parameter::List], interpolated.clone()),
                (&[Interval, Parameter::List], interpolated),
            ],
        ),
    ];
    groups.into_iter().flatten()
}

pub(super) fn windows() -> impl Iterator<Item = Function> {
    let groups = [
        declare("row_number, rank, dense_rank", &[(&[], BIGINT)]),
        declare("percent_rank, cume_dist", &[(&[], DOUBLE)]),
        declare("ntile", &[(&[Integer], BIGINT)]),
        declare("first_value, last_value", &[(&[Any], SAME)]),
        declare("nth_value", &[(&[Any, Integer], SAME)]),
        declare("lag, lead", &[(&[Any], SAME), (&[Any, Integer], SAME), (&[Any, Integer, Any], SAME)]),
    ];
    groups.into_iter().flatten()
}

fn sum_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    match &types[0] {
        Int64 | UInt64 => Decimal128(38, 0),
        Decimal128(_, scale) => Decimal128(38, *scale),
        integer if integer.is_integer() => Int64,
        other if let Some(term) = Numeric::of(other) => term.plus(term).with_whole_digits(None).data_type(),
        _ => Float64,
    }
}

/// An average needs no more room than its terms.
fn average_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    if types[0].is_floating() {
        return Float64;
    }
    let term = Numeric::of_operand(&types[0]);
    let sum = term.plus(term).with_whole_digits(term.whole_digits());
    Numeric::inexact([&sum.data_type()]).with_whole_digits(term.whole_digits()).data_type()
}

fn variance_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    if types[0].is_floating() { Float64 } else { Numeric::new(PLAIN_SCALE, Exactness::Floating).data_type() }
}

/// A list of fractions gives a list of values.
fn percentile_type(types: &[DataType], _: &[Option<&ScalarValue>]) -> DataType {
    if matches!(types[1], List(_)) { DataType::new_list(types[0].clone(), true) } else { types[0].clone() }
}
