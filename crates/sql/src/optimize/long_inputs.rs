//! Lets a `LIMIT` end a recursion or a long series whose rows go through subqueries.
//!
//! A subquery is a join, after which a sort restores the order of the rows, and a correlated one may first collect
//! the values of all of them. Either waits for the last row. So the limit is repeated below the joins if no row is
//! dropped on the way. Otherwise the joins and the sort are run for one block of rows after another.

use std::collections::HashSet;
use std::iter::successors;

use crossdock_plan::{Expression, JoinKind, SharedId, SortKey};
use crossdock_protocol::Result;
use itertools::Itertools;

use super::decorrelate::is_dependent;
use super::recursion_limits::is_endless;
use super::{first_rows, sharing, sorts};
use crate::tree::{Column, Node, Operator, Output, Source, Tree};
use crate::typing::arrays::series_arguments;

/// A shorter series is soon sorted.
const MIN_SERIES_ROWS: u64 = 1_000_000;

/// Copies of definitions that read copies could otherwise double the plan at each level.
const MAX_COPIED_OPERATORS: usize = 100;

pub fn read_only_as_needed(tree: &mut Tree) -> Result<()> {
    let mut long = HashSet::new();
    for id in sharing::readers_first(tree).into_iter().rev() {
        if is_long(&tree.shared[id.0].output.node, &long) {
            long.insert(id);
        }
    }
    let has_draws = tree.outputs().any(|output| output.node.is_volatile());
    let mut search = Search { long, has_draws, ..Search::default() };
    search.visit(&tree.root.node, false);
    for id in sharing::readers_first(tree) {
        search.visit(&tree.shared[id.0].output.node, search.is_always_limited(id));
    }
    if !search.is_found {
        return Ok(());
    }
    let ordered: HashSet<_> =
        search.limited.iter().copied().filter(|id| has_one_order(&tree.shared[id.0].output, tree)).collect();
    sharing::inline(tree, |id, Output { node, columns }, pays, all| {
        if search.is_always_limited(id) {
            // Computed once for all its readers, it would have to end first.
            let may_copy = ordered.contains(&id) && node.nodes().count() <= MAX_COPIED_OPERATORS;
            pays || (may_copy && node.settle_ties(columns, all))
        } else {
            // It would count as read many times once it is joined to blocks.
            pays && !node.is_unrepeatable()
        }
    })?;
    super::prune::prune(tree);
    for id in sharing::readers_first(tree) {
        let node = tree.shared[id.0].output.node.take();
        tree.shared[id.0].output.node = rewrite(node, false, has_draws, tree);
    }
    tree.root.node = rewrite(tree.root.node.take(), false, has_draws, tree);
    Ok(())
}

/// Whether copies of a definition can agree on its first rows: it numbers its rows for its readers, or is a bare recursion.
fn has_one_order(definition: &Output, tree: &Tree) -> bool {
    let source = definition.node.nodes().find(|node| !matches!(node.operator, Operator::Map(_)));
    definition.columns.iter().any(|&column| tree.columns.is_ordinal(column))
        || source.is_some_and(|node| matches!(node.operator, Operator::Recursion { .. }))
}

/// Looks for a long source below a limit.
#[derive(Default)]
struct Search {
    /// The definitions that stream a long source, and those of them that are read below a limit.
    long: HashSet<SharedId>,
    limited: HashSet<SharedId>,
    /// The definitions that some reader may need all of.
    read_in_full: HashSet<SharedId>,
    has_draws: bool,
    is_found: bool,
}

impl Search {
    fn visit(&mut self, node: &Node, limited: bool) {
        let is_found = limited && is_long_source(node, &self.long);
        self.is_found |= is_found;
        if let Operator::Read { source: Source::Shared(id), .. } = node.operator {
            if is_found { &mut self.limited } else { &mut self.read_in_full }.insert(id);
        }
        let (searched, skipped) = node.inputs.split_at(searched_inputs(node, self.has_draws));
        for (index, input) in searched.iter().enumerate() {
            self.visit(input, is_limited(node, index, limited));
        }
        self.read_in_full.extend(skipped.iter().flat_map(sharing::shared_reads));
    }

    fn is_always_limited(&self, id: SharedId) -> bool {
        self.limited.contains(&id) && !self.read_in_full.contains(&id)
    }
}

/// The inputs whose first rows are enough to give the first rows of `node`, sorts aside.
fn streamed_inputs(node: &Node) -> usize {
    match &node.operator {
        Operator::Union(_) => node.inputs.len(),
        // Its rows may arrive in its order.
        Operator::Window { partition, .. } => usize::from(partition.is_empty()),
        Operator::Limit { fetch: None, .. } | Operator::InBlocks(_) => 1,
        _ => usize::from(takes_rows_singly(node)),
    }
}

/// Whether the rows that `node` makes from one row of its first input do not depend on the others.
pub fn takes_rows_singly(node: &Node) -> bool {
    match node.operator {
        Operator::Join { kind, .. } => kind != JoinKind::Full,
        Operator::Map(_)
        | Operator::Filter(_)
        | Operator::Sort(_)
        | Operator::Unnest(_)
        | Operator::Barrier(_) => true,
        _ => false,
    }
}

/// Whether `node` streams the rows of a recursion, of a long series, or of one of the `long` definitions.
fn is_long(node: &Node, long: &HashSet<SharedId>) -> bool {
    is_long_source(node, long)
        || node.inputs[..streamed_inputs(node)].iter().any(|input| is_long(input, long))
}

fn is_long_source(node: &Node, long: &HashSet<SharedId>) -> bool {
    match &node.operator {
        Operator::Recursion { .. } => true,
        Operator::Read { source: Source::Series { count, .. }, .. } => *count >= MIN_SERIES_ROWS,
        Operator::Read { source: Source::Shared(id), .. } => long.contains(id),
        Operator::Unnest(lists) => {
            (node.inputs[0].has_exactly_one_row() || node.inputs[0].nodes().all(is_tableless))
                && lists.iter().any(|(_, list)| series_arguments(list).is_some())
        }
        _ => false,
    }
}

pub fn is_tableless(node: &Node) -> bool {
    !matches!(node.operator, Operator::Read { source: Source::Table(_) | Source::Shared(_), .. })
}

/// Whether only the first rows of that input are wanted, given whether that is so of `node`.
fn is_limited(node: &Node, input: usize, is_node_limited: bool) -> bool {
    match &node.operator {
        Operator::Limit { fetch: Some(_), .. } => node.can_be_shared(),
        Operator::LimitBy(_) => input == 0,
        Operator::Join { kind: JoinKind::Mark, conditions, .. } if input == 1 => {
            conditions.is_empty() && node.inputs[1].can_be_shared()
        }
        _ => is_node_limited && input < streamed_inputs(node),
    }
}

/// The inputs in which limits are looked for. A correlated subquery must draw anew for each outer row, and blocks cannot.
fn searched_inputs(node: &Node, has_draws: bool) -> usize {
    let skips_second = matches!(node.operator, Operator::InBlocks(_)) || (has_draws && is_dependent(node));
    if skips_second { 1 } else { node.inputs.len() }
}

fn rewrite(mut node: Node, limited: bool, has_draws: bool, tree: &mut Tree) -> Node {
    if matches!(node.operator, Operator::Limit { .. })
        && node.can_be_shared()
        && is_long(&node.inputs[0], &HashSet::new())
    {
        first_rows::limit_input(&mut node);
    }
    if limited && is_long(&node, &HashSet::new()) {
        run_in_blocks(&mut node, has_draws, tree);
    }
    for index in 0..searched_inputs(&node, has_draws) {
        let limited = is_limited(&node, index, limited);
        node.inputs[index] = rewrite(node.inputs[index].take(), limited, has_draws, tree);
    }
    node
}

/// Does so if `node` tops some joins, and is either the sort that restores the order of their rows, or needs none.
fn run_in_blocks(node: &mut Node, has_draws: bool, tree: &mut Tree) -> Option<()> {
    let depth = depth_of_body(node)?;
    let body = successors(Some(&*node), |node| node.inputs.first()).take(depth).collect_vec();
    let source = &body[depth - 1].inputs[0];
    let visible = source.visible();
    let mut order = Vec::new();
    if let Operator::Sort(keys) = &node.operator {
        order.extend(keys.iter().take_while(|key| visible.contains(&Column(key.column))));
        // Rows that tie could be in two blocks, and the later keys would not be in order across those.
        let has_no_ties =
            order.last().is_some_and(|key: &SortKey| tree.columns.is_ordinal(Column(key.column)));
        if !(order.len() == keys.len() || has_no_ties) || !starts_in_order(source, &order, tree) {
            return None;
        }
    } else {
        // Many tasks share the joins of a series, and stream its rows.
        let is_recursive = source.nodes().any(|node| matches!(node.operator, Operator::Recursion { .. }));
        let is_sorted = body.iter().any(|node| matches!(node.operator, Operator::Sort(_)));
        if is_sorted || !is_recursive || !(is_endless(source) || body.into_iter().any(joins_a_subquery)) {
            return None;
        }
    }
    let source = input_at(node, depth);
    let columns = visible.iter().copied().zip(0..).collect();
    let block =
        Node { operator: Operator::Read { source: Source::PreviousRound, columns }, inputs: Vec::new() };
    let input = Output { node: std::mem::replace(source, block).sort(order), columns: visible };
    let input = input.copy(&mut tree.columns);
    for level in 0..depth {
        if let [_, right] = &mut input_at(node, level).inputs[..] {
            settle_for_all_blocks(right, has_draws, tree);
        }
    }
    *node = Node { operator: Operator::InBlocks(input.columns), inputs: vec![input.node, node.take()] };
    Some(())
}

/// Has the parts of `node` that could differ between two runs computed once. The rest stays where it is, since
/// conditions have yet to move into it: without them, a join is the product of its tables.
fn settle_for_all_blocks(node: &mut Node, has_draws: bool, tree: &mut Tree) {
    if node.operator.is_unrepeatable() && node.can_be_shared() {
        let rows = rewrite(node.take(), false, has_draws, tree);
        *node = tree.materialize(rows);
    } else {
        node.inputs.iter_mut().for_each(|input| settle_for_all_blocks(input, has_draws, tree));
    }
}

fn joins_a_subquery(node: &Node) -> bool {
    match node.operator {
        Operator::Join { kind: JoinKind::Full, .. } => false,
        Operator::Join { kind: JoinKind::Mark | JoinKind::Single, .. } => true,
        Operator::Join { .. } => is_dependent(node) || node.inputs[1].has_exactly_one_row(),
        _ => false,
    }
}

fn input_at(node: &mut Node, depth: usize) -> &mut Node {
    (0..depth).fold(node, |node, _| &mut node.inputs[0])
}

/// How many operators, from `node` down, are to be run for each block. `None` if no join is among them.
///
/// Filters are included, since a block that waited for their rows might never be full. But a correlated subquery
/// computes its outer rows twice, so nothing that is left to chance may be below a join.
fn depth_of_body(mut node: &Node) -> Option<usize> {
    let is_repeatable = |node: &Node| {
        !node.operator.expressions().into_iter().any(Expression::is_volatile)
            && node.inputs[1..].iter().all(|right| right.can_be_shared() || right.can_settle_ties())
    };
    let (mut depth, mut has_join) = (0, false);
    while takes_rows_singly(node)
        && !is_long_source(node, &HashSet::new())
        && (!has_join || is_repeatable(node))
    {
        has_join |= matches!(node.operator, Operator::Join { .. });
        depth += 1;
        node = &node.inputs[0];
    }
    has_join.then_some(depth)
}

/// Whether `node` gives its rows in `order`, or will once its own joins are run in blocks.
fn starts_in_order(node: &Node, order: &[SortKey], tree: &Tree) -> bool {
    let below = depth_of_body(node).map(|depth| (0..depth).fold(node, |node, _| &node.inputs[0]));
    match below {
        Some(source) => starts_in_order(source, order, tree),
        None => sorts::arrives_sorted(node, order, &tree.columns),
    }
}
