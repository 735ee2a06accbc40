//! `rank(value) WITHIN GROUP (ORDER BY key)` and its kin, as counts of the rows that would come first.

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression};
use crossdock_protocol::{ErrorKind, Result};

use super::calls::Call;
use super::select::Direction;
use super::{Binder, refuse};
use crate::tree::{ColumnSet, Scalar, scalar};
use crate::typing::{calls, operators};

pub const FUNCTIONS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

impl Binder<'_> {
    pub(super) fn hypothetical_rank(&mut self, call: &Call) -> Result<Expression> {
        use BinaryOperator::{Add, Divide};
        if call.arguments.len() != call.within_group.len() {
            return Err(ErrorKind::UndefinedFunction
                .with(format!("{} needs one argument for each sort key", call.name)));
        }
        let earlier = self.aggregate(|binder| binder.count_rows(call, true))?;
        let next = |count| operators::binary(count, Add, scalar::bigint(1));
        let (part, whole) = match call.name.as_str() {
            "rank" | "dense_rank" => return next(earlier),
            "cume_dist" => (next(earlier)?, next(self.aggregate(|binder| binder.count_rows(call, false))?)?),
            _ => {
                let all = self.aggregate(|binder| binder.count_rows(call, false))?;
                (earlier, calls::scalar_call("greatest", vec![all, scalar::bigint(1)])?)
            }
        };
        operators::binary(scalar::cast(part, &DataType::Float64), Divide, whole)
    }

    fn count_rows(&mut self, call: &Call, only_earlier: bool) -> Result<AggregateCall> {
        let keys = self.values(call.within_group.iter().map(|key| &key.expr))?;
        let values = self.values(call.arguments.iter().copied())?;
        // Such a value would have to be read after the grouping, which may have made it null.
        let own: ColumnSet = self.level().fields.iter().flat_map(|field| field.value.reads()).collect();
        refuse([(values.iter().any(|value| value.reads_some_of(&own)), "a column as a hypothetical value")])?;
        let mut is_earlier = scalar::boolean(call.name == "cume_dist");
        for ((key, value), syntax) in keys.iter().zip(values).zip(call.within_group).rev() {
            let direction = Direction::of(syntax);
            let operator = if direction.descending { BinaryOperator::Greater } else { BinaryOperator::Less };
            let (null, other) = if direction.nulls_first { (key, &value) } else { (&value, key) };
            let by_nulls = scalar::all([scalar::is_null(null.clone()), scalar::is_not_null(other.clone())]);
            let decides =
                scalar::coalesce(operators::binary(key.clone(), operator, value.clone())?, by_nulls);
            let ties = operators::binary(key.clone(), BinaryOperator::IsNotDistinctFrom, value)?;
            is_earlier = scalar::any([decides, scalar::all([ties, is_earlier])]);
        }
        let filter = call.filter.map(|filter| self.condition(filter, "FILTER")).transpose()?;
        let filter = Some(scalar::all(filter.into_iter().chain(only_earlier.then_some(is_earlier))));
        let count = calls::aggregate_call("count", vec![calls::scalar_call("struct", keys)?])?;
        Ok(AggregateCall { distinct: call.name == "dense_rank", filter, ..count })
    }
}
