//! Scouts for the value of a subquery, as in `WHERE time > (SELECT max(time) ...) - INTERVAL '1 day'`.
//!
//! The subquery runs first, and its row takes its place in the plan, so it still runs just once. The
//! conditions that read it are then followed down to the scans (`descent`), where they rule out files.

use std::sync::Arc;
use std::time::{Duration, Instant};

use arrow::datatypes::DataType;
use crossdock_expression::{StopCheck, stoppable};
use crossdock_plan::{JoinKind, Query, Relation, Rows, Side};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;

use super::descent::{defined, narrowed_scans};
use super::{Files, Scouts, table_of};

/// With fewer there is too little to rule out.
const MIN_SPLITS: usize = 4;

/// They run one after another.
const MAX_SUBQUERIES: usize = 4;

/// Each costs a walk of the whole plan.
const MAX_CONSIDERED: usize = 12;

/// Constants are folded on one of the coordinator's I/O threads, where no cancel reaches them.
const MAX_FOLDING_TIME: Duration = Duration::from_millis(500);

impl Scouts<'_> {
    pub(super) async fn find_values(&mut self, query: &mut Query) -> Result<()> {
        for _ in 0..MAX_SUBQUERIES {
            let Some((place, subquery)) = folding_briefly(|| self.next_subquery(query)) else { break };
            let root = Relation::Limit { input: Box::new(subquery.clone()), skip: 0, fetch: Some(2) };
            // A second row is an error only if a row of the join's other side comes to meet it, and
            // other readers of a shared relation may want all the rest. So that is left to the plan.
            let Some(rows) = self.ask(root, Files::new()).await?.filter(|rows| rows.num_rows() < 2) else {
                break;
            };
            replace(query, place, Relation::Values(Rows(rows)));
            for scan in folding_briefly(|| narrowed_scans(query, &row_of)) {
                if self.narrowed.get(&scan.source) != Some(&scan) {
                    self.files
                        .insert(scan.source, table_of(&scan, self.tables)?.splits(&scan, Vec::new()).await?);
                    self.narrowed.insert(scan.source, scan);
                }
            }
        }
        Ok(())
    }

    /// The innermost whose value would reach a large scan, and its place among the query's nodes.
    fn next_subquery<'a>(&self, query: &'a Query) -> Option<(usize, &'a Relation)> {
        let joins =
            query.nodes().filter_map(|node| if let Relation::Join(join) = node { Some(join) } else { None });
        let sides = joins.flat_map(|join| {
            [Side::Left, Side::Right].into_iter().filter_map(move |side| {
                let subquery = defined(query, join.side(side));
                let is_scalar =
                    join.kind == JoinKind::Single && join.keys.is_empty() && join.residual.is_none();
                (has_at_most_one_row(subquery) || is_scalar && side == Side::Right).then_some(subquery)
            })
        });
        let stands_alone = |subquery: &&Relation| {
            let is_borrowed =
                |node: &Relation| matches!(node, Relation::Shared { .. } | Relation::PreviousRound { .. });
            let is_flat = !subquery.types().iter().any(DataType::is_nested);
            is_flat && subquery.scans().next().is_some() && !subquery.nodes().any(is_borrowed)
        };
        let considered: Vec<_> = sides.filter(stands_alone).take(MAX_CONSIDERED).collect();
        let subquery = considered.into_iter().rfind(|subquery| self.reaches_large_scan(query, subquery))?;
        Some((query.nodes().position(|node| std::ptr::eq(node, subquery))?, subquery))
    }

    /// Any row will do to find that out, so it is given one of nulls.
    fn reaches_large_scan(&self, query: &Query, subquery: &Relation) -> bool {
        let nulls = || subquery.types().iter().map(|of| ScalarValue::try_new_null(of).ok()).collect();
        let any_row = |node: &Relation| std::ptr::eq(node, subquery).then(nulls)?;
        narrowed_scans(query, &any_row).iter().any(|scan| self.files[&scan.source].len() >= MIN_SPLITS)
    }
}

/// A constant that takes too long stays unfolded, and so rules out nothing.
fn folding_briefly<T>(work: impl FnOnce() -> T) -> T {
    let start = Instant::now();
    let check: StopCheck = Arc::new(move || match start.elapsed() < MAX_FOLDING_TIME {
        true => Ok(()),
        false => Err(ErrorKind::TooComplex.with("a constant takes too long to fold")),
    });
    stoppable(&check, work)
}

fn has_at_most_one_row(relation: &Relation) -> bool {
    match relation {
        Relation::Aggregate(aggregate) => aggregate.keys.is_empty(),
        Relation::Sort { limit: Some(1), .. } | Relation::Limit { fetch: Some(1), .. } => true,
        Relation::Project { input, .. } | Relation::Filter { input, .. } => has_at_most_one_row(input),
        _ => false,
    }
}

/// `place` counts in the order of [`Query::nodes`].
pub(super) fn replace(query: &mut Query, place: usize, replacement: Relation) {
    let mut pending: Vec<_> = query.shared.iter_mut().chain([&mut query.root]).rev().collect();
    for _ in 0..place {
        let inputs = pending.pop().map(Relation::inputs_mut).unwrap_or_default();
        pending.extend(inputs.into_iter().rev());
    }
    *pending.pop().expect("the place is that of a node") = replacement;
}

fn row_of(relation: &Relation) -> Option<Vec<ScalarValue>> {
    match relation {
        Relation::Values(Rows(rows)) if rows.num_rows() == 1 => {
            rows.columns().iter().map(|column| ScalarValue::try_from_array(column, 0).ok()).collect()
        }
        _ => None,
    }
}
