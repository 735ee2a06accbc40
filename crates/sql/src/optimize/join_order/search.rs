//! Dynamic programming over sets of inputs, smallest first, keeping the cheapest plan for each.
//!
//! Only the most promising sets of each size are kept. With few inputs that is all of them, and the
//! search is exact; with many, it stays polynomial.

use std::collections::BTreeMap;
use std::rc::Rc;

use crossdock_plan::JoinKind;
use crossdock_plan::cardinality::{joined_rows, pairs_per_match};

use super::graph::{Attachment, Graph, Input, Inputs, contains};
use crate::optimize::estimate::Estimator;
use crate::tree::Scalar;

/// About how many sets are kept in all, over every size.
const KEPT_SETS: usize = 1000;
/// Up to about this many rows, a side is sent to every task and the other side stays where it is.
const BROADCAST_ROWS: f64 = 500_000.0;
// Costs for each row, relative to emitting one.
const BUILD_COST: f64 = 3.0;
const PROBE_COST: f64 = 0.5;
const EXCHANGE_COST: f64 = 3.0;
/// What each string adds to the cost of holding, moving or emitting a row, as a share of it.
const STRING_COST: f64 = 0.5;

pub struct Plan {
    pub shape: Shape,
    pub inputs: Inputs,
    pub rows: f64,
    strings: usize,
    cost: f64,
    /// The other inputs that share a class with these.
    neighbours: Inputs,
}

pub enum Shape {
    Input(usize),
    Join(Rc<Plan>, Rc<Plan>),
}

pub fn cheapest(graph: &Graph, estimator: &Estimator) -> Rc<Plan> {
    let count = graph.inputs.len();
    let search = Search::new(graph, estimator);
    // `by_size[n]` holds plans of `n + 1` inputs.
    let mut by_size: Vec<Vec<Rc<Plan>>> =
        vec![(0..count).map(|index| Rc::new(search.input(index))).collect()];
    for size in 1..count {
        let mut best: BTreeMap<Inputs, Plan> = BTreeMap::new();
        for smaller in 0..=(size - 1) / 2 {
            let pairs = itertools::iproduct!(&by_size[size - 1 - smaller], &by_size[smaller]);
            for plan in pairs.filter_map(|(left, right)| search.join(left, right)) {
                if best.get(&plan.inputs).is_none_or(|other| plan.cost < other.cost) {
                    best.insert(plan.inputs, plan);
                }
            }
        }
        let mut plans: Vec<_> = best.into_values().collect();
        plans.sort_by(|left, right| search.least_total_cost(left).total_cmp(&search.least_total_cost(right)));
        by_size.push(plans.into_iter().take(KEPT_SETS / count).map(Rc::new).collect());
    }
    by_size[count - 1].pop().expect("every plan can be extended by some input until it has them all")
}

struct Search<'a> {
    graph: &'a Graph,
    /// For an input with an attachment, the share of pairs that its conditions match.
    attachment_shares: Vec<f64>,
}

impl<'a> Search<'a> {
    fn new(graph: &'a Graph, estimator: &Estimator) -> Self {
        let share = |input: &Input| {
            let left_rows = graph
                .inputs
                .get(input.requires.trailing_zeros() as usize)
                .map_or(1.0, |required| required.rows);
            input.attachment.as_ref().map_or(1.0, |attachment| {
                estimator.share_of_pairs(&attachment.conditions, &input.columns, left_rows, input.rows)
            })
        };
        Self { graph, attachment_shares: graph.inputs.iter().map(share).collect() }
    }

    fn input(&self, index: usize) -> Plan {
        let inputs = 1 << index;
        let classes = self.graph.classes.iter().filter(|class| contains(class.inputs, inputs));
        let neighbours = classes.fold(0, |neighbours, class| neighbours | class.inputs) & !inputs;
        Plan {
            shape: Shape::Input(index),
            inputs,
            rows: self.graph.inputs[index].rows,
            strings: self.graph.inputs[index].strings,
            cost: 0.0,
            neighbours,
        }
    }

    /// A plan's cost so far, and the least that its rows and the other inputs' must still cost.
    /// Without that, plans that put off the large inputs would crowd out the rest.
    fn least_total_cost(&self, plan: &Plan) -> f64 {
        let others =
            self.graph.inputs.iter().enumerate().filter(|(index, _)| !contains(plan.inputs, 1 << index));
        plan.cost + plan.rows + others.map(|(_, input)| input.rows).sum::<f64>()
    }

    /// `None` if the two cannot be joined, or only by a needless cross product.
    fn join(&self, left: &Rc<Plan>, right: &Rc<Plan>) -> Option<Plan> {
        if left.inputs & right.inputs != 0 || self.graph.attached(left.inputs).is_some() {
            return None;
        }
        let attached = self.graph.attached(right.inputs);
        let Step { rows, work } = match attached {
            Some((input, attachment)) => self.attach(left, right, input, attachment)?,
            None => self.inner_join(left, right)?,
        };
        let conditions = self.graph.conditions_between(left.inputs, right.inputs);
        let rows = (rows * conditions.map(|condition| condition.share).product::<f64>()).max(1.0);
        let (left, right) =
            if attached.is_none() && left.rows < right.rows { (right, left) } else { (left, right) };
        let inputs = left.inputs | right.inputs;
        let emits_right = attached.is_none_or(|(_, attachment)| attachment.kind == JoinKind::Left);
        let strings = left.strings + if emits_right { right.strings } else { 0 };
        Some(Plan {
            shape: Shape::Join(left.clone(), right.clone()),
            inputs,
            rows,
            strings,
            cost: left.cost + right.cost + hash_cost(left, right) + work + bulk(rows, strings),
            neighbours: (left.neighbours | right.neighbours) & !inputs,
        })
    }

    /// `right` is `input` alone.
    fn attach(&self, left: &Plan, right: &Plan, input: &Input, attachment: &Attachment) -> Option<Step> {
        if !contains(left.inputs, input.requires) {
            return None;
        }
        let pairs = left.rows * right.rows;
        let matches = pairs * self.attachment_shares[right.inputs.trailing_zeros() as usize];
        let has_keys = attachment.conditions.iter().any(|condition| condition.as_equality().is_some());
        let rows = joined_rows(attachment.kind, left.rows, right.rows, matches);
        Some(Step { rows, work: if has_keys { 0.0 } else { pairs } })
    }

    fn inner_join(&self, left: &Plan, right: &Plan) -> Option<Step> {
        let conditions = || self.graph.conditions_between(left.inputs, right.inputs);
        let is_linked = left.neighbours & right.inputs != 0;
        if !is_linked && left.neighbours != 0 && right.neighbours != 0 && conditions().next().is_none() {
            return None;
        }
        let links = self.graph.classes.iter().filter_map(|class| class.link(left.inputs, right.inputs));
        let keys = links.map(|(left, right)| (left.side, right.side));
        let candidates = left.rows * right.rows / pairs_per_match(keys);
        let equalities = conditions().filter(|condition| condition.test.as_equality().is_some());
        let keyed_share: f64 = equalities.map(|condition| condition.share).product();
        let rows = joined_rows(JoinKind::Inner, left.rows, right.rows, candidates);
        Some(Step { rows, work: candidates * keyed_share * PROBE_COST })
    }
}

/// What one join gives and costs, before the conditions that are not its keys.
struct Step {
    rows: f64,
    /// Beyond hashing its inputs and emitting its rows.
    work: f64,
}

/// As many rows without strings would cost the same.
fn bulk(rows: f64, strings: usize) -> f64 {
    rows * (1.0 + strings as f64 * STRING_COST)
}

fn hash_cost(left: &Plan, right: &Plan) -> f64 {
    let (build, probe) = if left.rows < right.rows { (left, right) } else { (right, left) };
    let built = bulk(build.rows, build.strings);
    let exchanged =
        if build.rows <= BROADCAST_ROWS { built } else { built + bulk(probe.rows, probe.strings) };
    built * BUILD_COST + probe.rows * PROBE_COST + exchanged * EXCHANGE_COST
}
