//! Rewrites a tree into a cheaper one with the same meaning, in a fixed sequence of passes.

mod alternatives;
mod decimal_keys;
mod decorrelate;
mod deferred_errors;
mod dependent_keys;
mod distinct;
mod duplicates;
mod element_queries;
mod estimate;
mod existence;
mod filters;
mod first_rows;
mod inner_limits;
mod join_order;
mod json_members;
mod large_partitions;
mod late_subqueries;
mod long_inputs;
mod ordered_sets;
mod outer_rows;
mod prune;
mod recursion_limits;
mod recursion_searches;
mod scalar_filters;
mod sharing;
mod simplify;
mod sorts;
mod stored_numerics;
mod struct_members;
mod two_passes;

use crossdock_protocol::Result;

use crate::limits;
use crate::tree::{Columns, Node, Tree};
pub use estimate::{estimated_rows, is_cheap};

/// The passes that only take work away. They come before [`optimize`], which also moves it.
pub fn drop_unused_work(tree: &mut Tree) -> Result<()> {
    limits::check_height(tree)?;
    stored_numerics::convert_late(tree);
    // Simplifying first shows which subqueries are never looked at.
    each_output(tree, |node, _| simplify::simplify(node));
    prune::prune(tree);
    Ok(())
}

pub fn optimize(tree: &mut Tree) -> Result<()> {
    duplicates::end_cycles(tree);
    recursion_limits::stop_at_limits(tree)?;
    each_output(tree, |node, _| late_subqueries::limit_before_subqueries(node));
    each_output(tree, deferred_errors::spare_rows_past_limits);
    each_output(tree, element_queries::compute_within_rows);
    each_output(tree, decorrelate::spell_out_limits);
    long_inputs::read_only_as_needed(tree)?;
    decorrelate::decorrelate(tree)?;
    sharing::inline(tree, |_, _, pays, _| pays)?;
    // What a needless sort reads would keep filters from moving down.
    prune::prune(tree);
    each_output(tree, sorts::drop_needless_sorts);
    prune::prune(tree);
    limits::check_height(tree)?;
    filters::push_down(tree);
    crossdock_expression::check_for_stop()?;
    each_output(tree, recursion_searches::stop_at_the_last_match);
    each_output(tree, existence::keep_deciding_rows);
    each_output(tree, |node, _| dependent_keys::compute_after_grouping(node));
    each_output(tree, decimal_keys::group_by_decimals);
    large_partitions::group_whole_partitions(tree);
    distinct::split_distinct_medians(tree);
    ordered_sets::find_deciding_rows(tree);
    each_output(tree, distinct::count_first_appearances);
    distinct::split_distinct_calls(tree);
    large_partitions::cut_into_ranges(tree);
    prune::prune(tree);
    each_output(tree, |node, _| first_rows::limit_inputs(node));
    duplicates::make_semi_joins(tree);
    each_output(tree, scalar_filters::copy_below_joins);
    join_order::order_joins(tree);
    alternatives::split_joins(tree);
    each_output(tree, sorts::drop_needless_sorts);
    each_output(tree, json_members::find_before_filters);
    each_output(tree, sorts::collect_in_arrival_order);
    prune::prune(tree);
    sharing::compact(tree);
    recursion_limits::check_definitions_end(tree)?;
    struct_members::narrow_scans(tree);
    // A pass that met a stop has left the plan incomplete.
    crossdock_expression::check_for_stop()
}

/// Runs `pass` on the top node of every shared definition, and of the root.
fn each_output(tree: &mut Tree, mut pass: impl FnMut(Node, &mut Columns) -> Node) {
    for output in tree.shared.iter_mut().map(|shared| &mut shared.output).chain([&mut tree.root]) {
        output.node = pass(output.node.take(), &mut tree.columns);
    }
}
