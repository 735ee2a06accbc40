//! Decimal operations whose tiny results are rounded, even to zero, where their usual forms fail.
//!
//! No query can name these. The optimizer chooses them where the digits that they lose cannot be seen.

use arrow::array::ArrayRef;
use arrow::datatypes::Decimal128Type;
use crossdock_protocol::Result;

use super::arguments::Arguments;
use super::powers;
use super::signature::Parameter::Numeric;
use super::signature::{Function, builtin, overload};
use crate::kernels::decimal::{Shape, rough_quotient};
use crate::kernels::out_of_range;

pub const ROUGH_QUOTIENT: &str = "rough.quotient";
pub const ROUGH_EXP: &str = "rough.exp";
pub const ROUGH_POWER: &str = "rough.power";
/// An aggregate.
pub const ROUGH_AVERAGE: &str = "rough.avg";

pub(super) fn all() -> Vec<Function> {
    vec![
        builtin(ROUGH_QUOTIENT, [overload(&[Numeric, Numeric], powers::RESULT, quotient)]),
        builtin(ROUGH_EXP, [overload(&[Numeric], powers::RESULT, powers::rough_exp)]),
        builtin(ROUGH_POWER, [overload(&[Numeric, Numeric], powers::RESULT, powers::rough_power)]),
    ]
}

fn quotient(arguments: &Arguments) -> Result<ArrayRef> {
    let shape = |index: usize| Shape::of(arguments.values[index].data_type());
    let shapes = [shape(0)?, shape(1)?, Shape::of(&arguments.result)?];
    let [dividend, divisor] = [0, 1].map(|index| arguments.read::<Decimal128Type>(index));
    arguments.map::<Decimal128Type>(|row| {
        rough_quotient(dividend(row), divisor(row), shapes)?.ok_or_else(|| out_of_range(&arguments.result))
    })
}
