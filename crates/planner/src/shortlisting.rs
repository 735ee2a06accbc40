//! Puts a shortlist below a window of which only the first few rows of each partition are kept.
//!
//! That is `row_number() OVER (..) <= 3`, `DISTINCT ON`, and a `LIMIT` in a correlated subquery. Without
//! it every row is exchanged and sorted, and all those of the largest partition by one task.
//!
//! A large aggregation of which only the first few groups are kept gets one too, unless its calls decide their order.

use arrow::datatypes::DataType;
use crossdock_expression::aggregate::NEVER_CARRIES_DIGITS;
use crossdock_plan::BinaryOperator::{Equal, Less, LessOrEqual};
use crossdock_plan::{
    Aggregate, AggregateCall, AggregatePhase, Counted, Expression, ExpressionKind, Relation, Shortlist,
    SortKey, WindowCall, WindowFunction,
};

use crate::placement::take;

/// A shortlist sees too few rows at a time to drop any if it must keep more.
const MAX_ROWS: u64 = 10_000;

/// With fewer groups, finding a row's group costs about as much as dropping the row.
const MIN_GROUPS: f64 = 100_000.0;

/// Estimates how many groups some columns of a relation make.
type CountGroups<'a> = &'a dyn Fn(&Relation, &[usize]) -> f64;

pub(crate) fn add_shortlists(relation: &mut Relation) {
    if let Relation::Filter { input, predicate } = relation {
        let mut bounds = predicate.conjuncts().into_iter().filter_map(upper_bound);
        bounds.find_map(|(column, rows)| add_below(input, column, rows));
    }
    relation.inputs_mut().into_iter().for_each(add_shortlists);
}

/// A column, and a number that it does not pass where `test` holds.
fn upper_bound(test: &Expression) -> Option<(usize, u64)> {
    let (ExpressionKind::Binary(Equal | Less | LessOrEqual), [value, bound]) =
        (&test.kind, test.operands.as_slice())
    else {
        return None;
    };
    let rows = u64::try_from(i64::try_from(bound.as_literal()?.clone()).ok()?).ok()?;
    Some((value.as_column()?, rows)).filter(|_| rows <= MAX_ROWS)
}

/// `None` unless `column` numbers the rows of a window whose calls all ignore the later rows.
fn add_below(relation: &mut Relation, column: usize, rows: u64) -> Option<()> {
    match relation {
        Relation::Project { input, columns } => add_below(input, columns[column].as_column()?, rows),
        Relation::Window(window)
            if column >= window.input.types().len() && window.calls.iter().all(counts_earlier_rows) =>
        {
            let Relation::Sort { input, limit: None, .. } = &mut window.input else { return None };
            let (partition, key) = (window.partition.clone(), *window.order.first()?);
            let shortlist = Shortlist { input: take(input), partition, key, rows, counts: Counted::Rows };
            **input = Relation::Shortlist(Box::new(shortlist));
            Some(())
        }
        _ => None,
    }
}

fn counts_earlier_rows(call: &WindowCall) -> bool {
    let WindowFunction::Positional { function, .. } = &call.function else { return false };
    function == "row_number" || function == "rank"
}

pub(crate) fn shortlist_groups(relation: &mut Relation, count_groups: CountGroups) {
    match relation {
        Relation::Sort { input, keys, limit: Some(rows) } if !keys.is_empty() => {
            keep_first_groups(input, keys[0], *rows, count_groups);
        }
        Relation::Limit { input, skip, fetch: Some(fetch) } => {
            keep_any_groups(input, skip.saturating_add(*fetch), count_groups);
        }
        _ => {}
    }
    relation.inputs_mut().into_iter().for_each(|input| shortlist_groups(input, count_groups));
}

/// Any groups will do, so every task keeps the first ones by the key that tells most of them apart.
fn keep_any_groups(relation: &mut Relation, rows: u64, count_groups: CountGroups) -> Option<()> {
    match relation {
        Relation::Project { input, .. } => keep_any_groups(input, rows, count_groups),
        Relation::Aggregate(aggregate) => {
            let values = |&column: &usize| count_groups(&aggregate.input, &[aggregate.keys[column]]);
            let column = (0..aggregate.keys.len()).max_by_key(|column| values(column) as u64)?;
            let key = SortKey { column, descending: false, nulls_first: false };
            keep_first_groups(relation, key, rows, count_groups)?;
            *relation =
                Relation::Sort { input: Box::new(take(relation)), keys: vec![key], limit: Some(rows) };
            Some(())
        }
        _ => None,
    }
}

/// The later groups may lose just some of their rows. So nothing that could fail may be computed from them.
fn keep_first_groups(
    relation: &mut Relation,
    key: SortKey,
    rows: u64,
    count_groups: CountGroups,
) -> Option<()> {
    match relation {
        Relation::Project { input, columns } if columns.iter().all(|column| column.as_column().is_some()) => {
            keep_first_groups(
                input,
                SortKey { column: columns[key.column].as_column()?, ..key },
                rows,
                count_groups,
            )
        }
        Relation::Aggregate(aggregate) if rows <= MAX_ROWS && aggregate.phase == AggregatePhase::Complete => {
            let Aggregate { input, keys, calls, .. } = &mut **aggregate;
            let key = SortKey { column: *keys.get(key.column)?, ..key };
            // An aggregation over a join has a quicker way to find its groups.
            let suits = !matches!(input, Relation::Join(_) | Relation::Shortlist(_))
                && !input.types()[key.column].is_nested()
                && calls.iter().all(cannot_overflow)
                && count_groups(input, &[key.column]) >= MIN_GROUPS;
            suits.then(|| {
                let counts = Counted::DistinctValues;
                let shortlist = Shortlist { input: take(input), partition: Vec::new(), key, rows, counts };
                *input = Relation::Shortlist(Box::new(shortlist));
            })
        }
        _ => None,
    }
}

/// Some of a group's values may add up to more than all of them do.
fn cannot_overflow(call: &AggregateCall) -> bool {
    match (call.function.as_str(), call.arguments.first().map(|argument| &argument.data_type)) {
        ("count" | "min" | "max" | "bool_and" | "bool_or" | "any_value", _) => true,
        ("sum" | "avg", Some(DataType::Decimal128(precision, _))) => *precision <= NEVER_CARRIES_DIGITS,
        ("sum" | "avg", Some(other)) => {
            other.is_integer() && (*other != DataType::Int64 || call.data_type != *other)
        }
        _ => false,
    }
}
