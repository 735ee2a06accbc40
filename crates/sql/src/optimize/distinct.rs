//! Turns calls such as `count(DISTINCT x)` into two plain aggregations, so that no group has to
//! hold a set of values: the first groups by `x` too, and the second counts those groups.

use arrow::datatypes::DataType;
use crossdock_plan::{AggregateCall, Expression};
use itertools::Itertools;

use crate::tree::{Column, Columns, Node, Operator, depends_on_order, scalar};

type Calls = Vec<(Column, AggregateCall)>;

pub fn split_distinct_calls(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |mut node| {
        let Operator::Aggregate { keys, calls } = &mut node.operator else { return node };
        for (_, call) in calls.iter_mut() {
            call.distinct &= !["min", "max", "bool_and", "bool_or"].contains(&call.function.as_str());
        }
        // A list cannot be picked out of the first level by `max`.
        if !calls.iter().any(|(_, call)| can_split(call))
            || calls.iter().any(|(_, call)| call.data_type.is_nested())
        {
            return node;
        }
        let (distinct, plain): (Calls, Calls) = calls.drain(..).partition(|(_, call)| can_split(call));
        let values: Vec<_> = distinct.iter().map(|(_, call)| distinct_value(call)).unique().collect();
        let levels = Levels { keys: std::mem::take(keys), distinct, plain, values };
        let input = node.inputs.remove(0);
        if levels.values.len() == 1 && levels.plain.iter().all(|(_, call)| combiner(call).is_some()) {
            levels.stacked(input, columns)
        } else {
            levels.expanded(input, columns)
        }
    })
}

fn can_split(call: &AggregateCall) -> bool {
    call.distinct && call.arguments.len() == 1 && call.order.is_empty() && !depends_on_order(call)
}

/// These calls ignore nulls, so a null can stand for a row that the filter rejects.
fn distinct_value(call: &AggregateCall) -> Expression {
    let value = call.arguments[0].clone();
    match &call.filter {
        Some(filter) => scalar::when(filter.clone(), value.clone(), scalar::null(&value.data_type)),
        None => value,
    }
}

/// The function that gives exactly a call's result from its results over parts of the group.
pub fn combiner(call: &AggregateCall) -> Option<&str> {
    match call.function.as_str() {
        _ if call.distinct => None,
        "count" => Some("sum"),
        "sum" if call.data_type.is_floating() => None,
        function @ ("sum" | "min" | "max" | "bool_and" | "bool_or") => Some(function),
        _ => None,
    }
}

struct Levels {
    keys: Vec<Column>,
    distinct: Calls,
    plain: Calls,
    /// The different arguments of the distinct calls.
    values: Vec<Expression>,
}

impl Levels {
    /// The plain calls are computed for each distinct value, and then combined.
    fn stacked(self, mut input: Node, columns: &mut Columns) -> Node {
        let value_columns = columns.compute(&mut input, self.values.clone());
        self.finish(input, &value_columns, columns)
    }

    /// Each row is repeated, once for each value with the others null, and once for the plain calls.
    fn expanded(mut self, input: Node, columns: &mut Columns) -> Node {
        let copies = self.values.len() + usize::from(!self.plain.is_empty());
        let mut only_in = |copy: usize, value: &Expression| {
            let values = (0..copies)
                .map(|other| if other == copy { value.clone() } else { scalar::null(&value.data_type) });
            (columns.add(value.data_type.clone()), values.collect())
        };
        let mut added: Vec<(Column, Vec<_>)> =
            self.values.iter().enumerate().map(|(copy, value)| only_in(copy, value)).collect();
        let value_columns: Vec<_> = added.iter().map(|(column, _)| *column).collect();
        if !self.plain.is_empty() {
            let (is_plain, values) = only_in(copies - 1, &scalar::boolean(true));
            added.push((is_plain, values));
            for (_, call) in &mut self.plain {
                let is_plain = Expression::column(is_plain.0, DataType::Boolean);
                call.filter = Some(scalar::all([is_plain].into_iter().chain(call.filter.take())));
            }
        }
        self.finish(input.under(Operator::Expand(added)), &value_columns, columns)
    }

    /// A call with no combiner has a result in only one group of the first level, the one in which
    /// every value is null, and is null or zero in the others.
    fn finish(self, input: Node, value_columns: &[Column], columns: &mut Columns) -> Node {
        let (mut first, mut second, mut results) = (Calls::new(), Calls::new(), Vec::new());
        for (result, call) in self.distinct {
            let value = distinct_value(&call);
            let arguments = self.values.iter().zip(value_columns).filter(|(other, _)| **other == value);
            let arguments = arguments.map(|(_, &column)| columns.value(column)).collect();
            second.push((result, scalar::aggregate(&call.function, arguments, call.data_type)));
        }
        for (result, call) in self.plain {
            let part = columns.add_like(result);
            let combined = scalar::aggregate(
                combiner(&call).unwrap_or("max"),
                vec![columns.value(part)],
                call.data_type.clone(),
            );
            match scalar::result_of_no_rows(&call).filter(|_| self.keys.is_empty()) {
                Some(zero) => {
                    let total = columns.add_like(result);
                    second.push((total, combined));
                    results.push((result, scalar::coalesce(columns.value(total), zero)));
                }
                None => second.push((result, combined)),
            }
            first.push((part, call));
        }
        input
            .aggregate(&[&self.keys, value_columns].concat(), first)
            .aggregate(&self.keys, second)
            .map(results)
    }
}
