//! Serves the later pages of a ranking, as in `ORDER BY ... LIMIT 20 OFFSET 40`, from one result.
//!
//! The first thousand rows cost about as much as the first sixty. The first page is left as it is, since most
//! readers stop there.

use std::ops::Range;

use crossdock_plan::{Query, Relation};
use crossdock_planner::is_repeatable;
use futures::future::ready;
use futures::{StreamExt, TryStreamExt};

use super::results::Batches;

/// A page is cut from the shortest of these rankings that has it.
const RANKING_ROWS: [u64; 3] = [256, 2048, 16_384];

/// Some rows of a ranking.
pub(super) struct Page(Range<usize>);

impl Page {
    /// If `query` asks for a later page, returns that, and the query of its ranking.
    pub(super) fn of(query: &Query) -> Option<(Self, Query)> {
        let skips = |node: &Relation| matches!(node, Relation::Limit { skip: 1.., .. });
        let mut ranking = query.nodes().any(skips).then(|| query.clone())?;
        let Relation::Limit { input, skip: skip @ 1.., fetch: Some(fetch) } =
            below_renames(&mut ranking.root)
        else {
            return None;
        };
        let end = skip.checked_add(*fetch)?;
        let Relation::Sort { input, limit: Some(limit), .. } = below_renames(input) else { return None };
        // The optimiser may have passed the limit further down. No operator that takes one is repeatable.
        if *limit != end || !is_repeatable(input) {
            return None;
        }
        let page = Self(*skip as usize..end as usize);
        *limit = RANKING_ROWS.into_iter().find(|&rows| rows >= end)?;
        *fetch = *limit;
        *skip = 0;
        Some((page, ranking))
    }

    pub(super) fn cut_from(self, ranking: Batches) -> Batches {
        let mut passed = 0;
        let cut = ranking.try_filter_map(move |batch| {
            let [start, end] =
                [self.0.start, self.0.end].map(|row| row.saturating_sub(passed).min(batch.num_rows()));
            passed += batch.num_rows();
            ready(Ok((start < end).then(|| batch.slice(start, end - start))))
        });
        cut.boxed()
    }
}

/// Passes over projections that compute nothing. Any other could fail on a row of another page.
fn below_renames(relation: &mut Relation) -> &mut Relation {
    let is_rename = matches!(relation, Relation::Project { columns, .. } if columns.iter().all(|column| column.operands.is_empty()));
    if is_rename { below_renames(relation.inputs_mut().remove(0)) } else { relation }
}
