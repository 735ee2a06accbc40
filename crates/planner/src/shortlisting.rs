//! Puts a shortlist below a window of which only the first few rows of each partition are kept.
//!
//! That is `row_number() OVER (..) <= 3`, `DISTINCT ON`, and a `LIMIT` in a correlated subquery. Without
//! it every row is exchanged and sorted, and all those of the largest partition by one task.

use crossdock_plan::BinaryOperator::{Equal, Less, LessOrEqual};
use crossdock_plan::{Expression, ExpressionKind, Relation, Shortlist, WindowCall, WindowFunction};

use crate::placement::take;

/// A shortlist sees too few rows at a time to drop any if it must keep more.
const MAX_ROWS: u64 = 10_000;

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
            **input = Relation::Shortlist(Box::new(Shortlist { input: take(input), partition, key, rows }));
            Some(())
        }
        _ => None,
    }
}

fn counts_earlier_rows(call: &WindowCall) -> bool {
    let WindowFunction::Positional { function, .. } = &call.function else { return false };
    function == "row_number" || function == "rank"
}
