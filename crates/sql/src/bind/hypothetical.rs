//! `rank(value) WITHIN GROUP (ORDER BY key)` and its kin, as counts of the rows that would come first.

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, BinaryOperator, Expression};
use crossdock_protocol::{ErrorKind, Result};

use super::calls::Call;
use super::scope::Level;
use super::select::Direction;
use super::{Binder, refuse};
use crate::tree::{Scalar, scalar};
use crate::typing::{calls, operators};

pub const FUNCTIONS: [&str; 4] = ["rank", "dense_rank", "percent_rank", "cume_dist"];

impl Binder<'_> {
    pub(super) fn hypothetical_rank(&mut self, call: &Call) -> Result<Expression> {
        use BinaryOperator::{Add, Divide};
        if call.arguments.len() != call.within_group.len() {
            return Err(ErrorKind::UndefinedFunction
                .with(format!("{} needs one argument for each sort key", call.name)));
        }
        let mut values = Vec::new();
        let earlier = self.aggregate(|binder| {
            values = binder.values(call.arguments.iter().copied())?;
            binder.count_earlier_rows(call, &values)
        })?;
        // Each row would be compared with another draw.
        refuse([(values.iter().any(Expression::is_volatile), "a random hypothetical value")])?;
        let owns = |level: &&mut Level| {
            level.aggregates.iter().any(|(column, _)| earlier.identity() == Some(*column))
        };
        self.levels.iter_mut().filter(owns).for_each(|level| level.hypothetical_values.append(&mut values));
        let next = |count| operators::binary(count, Add, scalar::bigint(1));
        let (part, whole) = match call.name.as_str() {
            "rank" | "dense_rank" => return next(earlier),
            "cume_dist" => (next(earlier)?, next(self.aggregate(|binder| binder.count_all_rows(call))?)?),
            _ => {
                let all = self.aggregate(|binder| binder.count_all_rows(call))?;
                (earlier, calls::scalar_call("greatest", vec![all, scalar::bigint(1)])?)
            }
        };
        operators::binary(scalar::cast(part, &DataType::Float64), Divide, whole)
    }

    fn count_all_rows(&mut self, call: &Call) -> Result<AggregateCall> {
        let filter = call.filter.map(|filter| self.condition(filter, "FILTER")).transpose()?;
        refuse([(
            filter.as_ref().is_some_and(Expression::is_volatile),
            &format!("a random FILTER in {}", call.name),
        )])?;
        let keys = self.filtered_values(call.within_group.iter().map(|key| &key.expr), filter.as_ref())?;
        count_of(keys, filter)
    }

    fn count_earlier_rows(&mut self, call: &Call, values: &[Expression]) -> Result<AggregateCall> {
        let filter = call.filter.map(|filter| self.condition(filter, "FILTER")).transpose()?;
        let keys = self.filtered_values(call.within_group.iter().map(|key| &key.expr), filter.as_ref())?;
        let (tree, pending) = self.tree_and_pending();
        let keys: Vec<_> = keys.into_iter().map(|key| pending.once(&mut tree.columns, key)).collect();
        let mut is_earlier = scalar::boolean(call.name == "cume_dist");
        for ((key, value), syntax) in keys.iter().zip(values.iter().cloned()).zip(call.within_group).rev() {
            let direction = Direction::of(syntax);
            let operator = if direction.descending { BinaryOperator::Greater } else { BinaryOperator::Less };
            let (null, other) = if direction.nulls_first { (key, &value) } else { (&value, key) };
            let by_nulls = scalar::all([scalar::is_null(null.clone()), scalar::is_not_null(other.clone())]);
            let decides =
                scalar::coalesce(operators::binary(key.clone(), operator, value.clone())?, by_nulls);
            let ties = operators::binary(key.clone(), BinaryOperator::IsNotDistinctFrom, value)?;
            is_earlier = scalar::any([decides, scalar::all([ties, is_earlier])]);
        }
        let count = count_of(keys, Some(scalar::all(filter.into_iter().chain([is_earlier]))))?;
        Ok(AggregateCall { distinct: call.name == "dense_rank", ..count })
    }
}

fn count_of(keys: Vec<Expression>, filter: Option<Expression>) -> Result<AggregateCall> {
    Ok(AggregateCall { filter, ..calls::aggregate_call("count", vec![calls::scalar_call("struct", keys)?])? })
}
