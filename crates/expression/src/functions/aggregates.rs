//! Declares the aggregate functions whose types differ from the library's, or that it lacks.
//! They are computed in [`crate::aggregate`].

use arrow::datatypes::DataType::{self, *};
use crossdock_plan::type_name;
use crossdock_protocol::ErrorKind;
use datafusion_common::{Result, internal_err};
use datafusion_expr::function::AccumulatorArgs;
use datafusion_expr::utils::AggregateOrderSensitivity;
use datafusion_expr::{Accumulator, AggregateUDF, AggregateUDFImpl, Signature, Volatility};
use itertools::Itertools;

use crate::cast::canonical_type;

/// The digits after the point in an average of exact numbers, as in PostgreSQL.
const AVERAGE_SCALE: i8 = 16;

pub(super) fn all() -> impl Iterator<Item = AggregateUDF> {
    let arities =
        [("sum", 1), ("avg", 1), ("median", 1), ("mode", 1), ("percentile_cont", 2), ("percentile_disc", 2)];
    arities.into_iter().map(|(name, arity)| {
        AggregateUDF::from(Declaration { name, signature: Signature::any(arity, Volatility::Immutable) })
    })
}

#[derive(Debug, PartialEq, Eq, Hash)]
struct Declaration {
    name: &'static str,
    signature: Signature,
}

fn result_type(name: &str, arguments: &[DataType]) -> Option<DataType> {
    let value = canonical_type(arguments.first()?);
    let result = match (name, &value) {
        ("mode" | "percentile_disc", _) | (_, Interval(_)) => value,
        (_, Null | Float32 | Float64) => Float64,
        ("sum", Int64 | UInt64) => Decimal128(38, 0),
        ("sum", Decimal128(_, scale)) => Decimal128(38, *scale),
        ("sum", integer) if integer.is_integer() => Int64,
        ("avg", Decimal128(_, scale)) => Decimal128(38, AVERAGE_SCALE.max(*scale)),
        ("avg", integer) if integer.is_integer() => Decimal128(38, AVERAGE_SCALE),
        ("median" | "percentile_cont", number) if number.is_numeric() => Float64,
        _ => return None,
    };
    Some(match arguments.get(1) {
        Some(List(_)) => DataType::new_list(result, true),
        _ => result,
    })
}

impl AggregateUDFImpl for Declaration {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn return_type(&self, arguments: &[DataType]) -> Result<DataType> {
        result_type(self.name, arguments).ok_or_else(|| {
            let (name, arguments) = (self.name, arguments.iter().map(type_name).join(", "));
            ErrorKind::UndefinedFunction.with(format!("function {name}({arguments}) does not exist")).into()
        })
    }

    fn accumulator(&self, _: AccumulatorArgs) -> Result<Box<dyn Accumulator>> {
        internal_err!("{} has no library accumulator", self.name)
    }

    fn supports_within_group_clause(&self) -> bool {
        matches!(self.name, "mode" | "percentile_cont" | "percentile_disc")
    }

    fn order_sensitivity(&self) -> AggregateOrderSensitivity {
        match self.supports_within_group_clause() {
            true => AggregateOrderSensitivity::HardRequirement,
            false => AggregateOrderSensitivity::Insensitive,
        }
    }
}
