//! Sorts and limits.
//!
//! A large sort takes one exchange: producers sort what they have and report evenly spaced keys,
//! and each consumer merges one range of keys from all of them.

use crossdock_plan::{Partitioning, Relation};

use super::{reads_series, side_by_side, take};
use crate::StageGraph;
use crate::flow::{Flow, Spread};

/// Up to this limit, one task merges the best rows of all the others.
const MAX_TOP_ROWS: u64 = 100_000;

impl StageGraph {
    pub(super) fn place_sort(&mut self, relation: &mut Relation) -> Option<Flow> {
        let Relation::Sort { input, keys, limit } = relation else { return None };
        let flow = self.place(input)?;
        let flow = if limit.is_none() { flow.with_cost(self.sorting_cost(input)) } else { flow };
        let runs = self.output_behind(input).filter(|(_, output)| {
            matches!(&output.partitioning, Partitioning::Sorted { keys: run_keys, .. } if run_keys == keys)
        });
        let few_rows = runs.is_some() && limit.is_some_and(|limit| limit <= MAX_TOP_ROWS);
        if few_rows || keys.is_empty() || flow.tasks(&self.shape) == 1 {
            return self.gather(input, flow).map(|flow| Flow { ordered: true, ..flow });
        }
        let Some((source, output)) = runs else {
            **input = Relation::Sort { input: Box::new(take(input)), keys: keys.clone(), limit: *limit };
            let count = self.shape.extents_for(self.bytes(input));
            self.cut(input, flow, Partitioning::Sorted { keys: keys.clone(), count });
            return None;
        };
        if let Some(fetch) = limit.take() {
            *relation = Relation::Limit { input: Box::new(take(relation)), skip: 0, fetch: Some(fetch) };
            return self.place(relation);
        }
        Some(Flow { spread: Spread::Ranged(source, output), ordered: true, ..flow })
    }

    pub(super) fn place_limit_by(&mut self, input: &mut Relation, counts: &mut Relation) -> Option<Flow> {
        let mut gathered = |relation: &mut Relation| {
            if reads_series(relation) {
                return Some(Flow::single(0));
            }
            let flow = self.place(relation)?;
            self.gather(relation, flow)
        };
        let (input, counts) = (gathered(input), gathered(counts));
        let input = input?;
        Some(Flow { ordered: input.ordered, ..side_by_side(&[input, counts?]) })
    }

    pub(super) fn place_limit(
        &mut self,
        input: &mut Relation,
        skip: u64,
        fetch: Option<u64>,
    ) -> Option<Flow> {
        // A window would have the whole series gathered for it first.
        if fetch.is_some()
            && reads_series(input)
            && input.nodes().any(|node| matches!(node, Relation::Window(_)))
        {
            return Some(Flow::single(0));
        }
        let flow = self.place(input)?;
        let Some(fetch) = fetch else { return self.gather(input, flow) };
        let needed = skip.saturating_add(fetch);
        if flow.tasks(&self.shape) == 1 || self.output_behind(input).is_some() {
            return Some(flow.collapsed());
        }
        *input = Relation::Limit { input: Box::new(take(input)), skip: 0, fetch: Some(needed) };
        self.cut_early(input, flow, Partitioning::Whole, Some(needed));
        None
    }
}
