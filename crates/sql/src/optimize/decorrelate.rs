//! Turns joins whose right side reads the left into ordinary joins.
//!
//! Most correlation is a condition that can simply move up into the join. The rest is removed as
//! in Neumann and Kemper's "Unnesting Arbitrary Queries": the right side is computed at once for
//! the whole *domain*, every distinct value of the columns that it reads, by carrying those values
//! through it as extra columns; the left side then joins on them. Where the right side equates
//! each such column to a value of its own, that value serves instead and no domain is needed.
//!
//! Both shortcuts compute the right side for values that no left row has. So neither is taken below an
//! operator that could fail on such a value, or run for ever.

use std::collections::HashMap;
use std::iter::successors;

use crossdock_plan::{AggregateCall, Expression, JoinKind};
use crossdock_protocol::{ErrorKind, Result};
use itertools::Itertools;

use super::outer_rows;
use super::recursion_limits::has_correlated_recursion;
use crate::limits;
use crate::sugar::sets;
use crate::tree::{
    Column, ColumnSet, Columns, Node, Operator, Output, Scalar, Source, Tree, counts_rows, safety, scalar,
};

pub fn decorrelate(tree: &mut Tree) -> Result<()> {
    for id in super::sharing::readers_first(tree) {
        let node = tree.shared[id.0].output.node.take();
        tree.shared[id.0].output.node = decorrelated(node, tree)?;
    }
    tree.root.node = decorrelated(tree.root.node.take(), tree)?;
    Ok(())
}

fn decorrelated(mut node: Node, tree: &mut Tree) -> Result<Node> {
    if node.nodes().any(is_risky_subquery) {
        node = node.rewrite(&mut |mut node| {
            if let Operator::Filter(conditions) = &mut node.operator {
                conditions.retain(|condition| {
                    let input = &mut node.inputs[0];
                    let filter = |rows: Node| rows.filter(vec![condition.clone()]);
                    condition.is_volatile()
                        || !(filter_early(input, &condition.reads(), &filter)
                            || search_early(input, condition))
                });
                return node.inputs.remove(0).filter(std::mem::take(conditions));
            }
            node
        });
    }
    rewrite(outer_rows::separate_draws(node, &mut tree.columns)?, tree)
}

/// A `LimitBy` runs only once. One that reads an enclosing query or a round becomes a join with numbered rows.
pub fn spell_out_limits(node: Node, columns: &mut Columns) -> Node {
    node.rewrite(&mut |node| spell_out_limit(node, columns))
}

fn spell_out_limit(mut node: Node, columns: &mut Columns) -> Node {
    match node.operator {
        // A row that is past the limit must not fail in the select list.
        Operator::LimitBy(_) if matches!(node.inputs[0].operator, Operator::Map(_)) => {
            let (map, [input]) = node.inputs[0].take().into_parts();
            node.inputs[0] = input;
            spell_out_limit(node, columns).under(map)
        }
        Operator::LimitBy(counts) if !node.can_be_shared() => {
            let (_, [input, node]) = node.into_parts();
            sets::limit_by_numbering(columns, input, Output { node, columns: counts.into() }, None)
        }
        _ => node,
    }
}

/// Whether `operator` could fail, or never end, if it ran for values that no outer row asks about. Conditions
/// do not count, since they may be tried on any row.
fn is_risky(operator: &Operator) -> bool {
    match operator {
        Operator::Recursion { .. } => true,
        Operator::Filter(_) | Operator::Join { .. } => false,
        _ => !operator.expressions().into_iter().all(safety::cannot_fail),
    }
}

fn is_risky_subquery(node: &Node) -> bool {
    is_dependent(node) && node.inputs[1].nodes().any(|node| is_risky(&node.operator))
}

/// Does what [`filter_early`] does for a condition on the `IN` or `EXISTS` that `join` answers, which moves with it.
fn search_early(join: &mut Node, condition: &Expression) -> bool {
    let Operator::Join { kind: JoinKind::Mark, mark: Some(mark), .. } = join.operator else { return false };
    if !condition.reads().contains(&mark)
        || join.inputs[1].is_volatile()
        || !has_correlated_recursion(&join.inputs[0])
    {
        return false;
    }
    let mut left = join.inputs[0].take();
    let read = &(&join.free() | &condition.reads()) - &ColumnSet::from([mark]);
    let search = |rows| {
        Node { operator: join.operator.clone(), inputs: vec![rows, join.inputs[1].clone()] }
            .filter(vec![condition.clone()])
    };
    let has_moved = filter_early(&mut left, &read, &search);
    *(if has_moved { join } else { &mut join.inputs[0] }) = left;
    has_moved
}

/// Applies `filter`, which uses the columns `read`, below the lowest risky subquery in `node` that it can do without. One that reads an
/// enclosing query also goes below a risky expression. Returns whether there was such a place.
fn filter_early(node: &mut Node, read: &ColumnSet, filter: &impl Fn(Node) -> Node) -> bool {
    let passes = match node.operator {
        Operator::Join { kind, .. } => kind != JoinKind::Full,
        Operator::Filter(_) | Operator::Map(_) | Operator::Sort(_) | Operator::Unnest(_) => true,
        _ => false,
    };
    if !passes {
        return false;
    }
    let own = node.defined();
    if !read.is_disjoint(&(&own - &node.inputs[0].defined())) {
        return false;
    }
    if filter_early(&mut node.inputs[0], read, filter) {
        return true;
    }
    let is_place = is_risky_subquery(node) || (is_risky(&node.operator) && !read.is_subset(&own));
    if is_place {
        node.inputs[0] = filter(node.inputs[0].take());
    }
    is_place
}

pub(super) fn is_dependent(node: &Node) -> bool {
    matches!(node.operator, Operator::Join { .. }) && {
        let free = node.inputs[1].free();
        !free.is_empty() && !free.is_disjoint(&node.inputs[0].defined())
    }
}

/// A left side that could differ between two runs is shared with its domain. While it reads an
/// enclosing query it cannot be, so its join waits until that query's values are carried in.
fn must_wait(join: &Node) -> bool {
    join.inputs[0].is_unrepeatable() && !join.inputs[0].free().is_empty() && !join.reads_a_round()
}

fn rewrite(mut node: Node, tree: &mut Tree) -> Result<Node> {
    node.inputs = node.inputs.into_iter().map(|input| rewrite(input, tree)).try_collect()?;
    limits::check_width(&tree.columns)?;
    if !is_dependent(&node) || must_wait(&node) {
        return Ok(node);
    }
    let node = join(node, tree)?;
    // The joins that waited go now, before a later domain can move them into a shared definition.
    if node.free().is_empty() { rewrite(node, tree) } else { Ok(node) }
}

fn join(node: Node, tree: &mut Tree) -> Result<Node> {
    let (Operator::Join { kind, mut conditions, mark, build }, [left, mut right]) = node.into_parts() else {
        unreachable!("only joins come here");
    };
    let correlated =
        |right: &Node| -> ColumnSet { right.free().intersection(&left.defined()).copied().collect() };
    let outer = correlated(&right);
    if !outer.is_empty() && kind == JoinKind::Inner {
        match &right.operator {
            Operator::Map(_) | Operator::Unnest(_) => {
                let (operator, [input]) = right.into_parts();
                return Ok(join(left.join(kind, input, Vec::new()), tree)?
                    .under(operator)
                    .filter(conditions));
            }
            Operator::Aggregate { keys, .. } if keys.is_empty() => {
                return Ok(join_totals(left, right, tree)?.filter(conditions));
            }
            _ => {}
        }
    }
    let mut hoisted = right.clone();
    let mut found = Vec::new();
    hoist(&mut hoisted, &outer, &mut found);
    let left = if correlated(&hoisted).is_empty() {
        right = hoisted;
        conditions.extend(found);
        left
    } else {
        let mut domain = Domain::new(left, &mut right, tree);
        let carried = domain.carry(right)?;
        conditions.extend(domain.matches(&carried));
        right = carried.node;
        domain.left
    };
    Ok(Node { operator: Operator::Join { kind, conditions, mark, build }, inputs: vec![left, right] })
}

/// Takes out of `node` the conditions on `outer` that could as well be applied after it.
fn hoist(node: &mut Node, outer: &ColumnSet, found: &mut Vec<Expression>) {
    // These may repeat a row, and a volatile condition below them would then be tried for each copy.
    let repeats_rows = matches!(node.operator, Operator::Join { .. } | Operator::Unnest(_));
    let inputs = match &mut node.operator {
        Operator::Filter(conditions) | Operator::Join { kind: JoinKind::Inner, conditions, .. } => {
            found.extend(conditions.extract_if(.., |condition| condition.reads_some_of(outer)));
            node.inputs.as_mut_slice()
        }
        Operator::Join { kind: JoinKind::Full, .. } => return,
        operator if is_risky(operator) => return,
        Operator::Join { .. } | Operator::Map(_) | Operator::Unnest(_) => &mut node.inputs[..1],
        _ => return,
    };
    for input in inputs.iter_mut().filter(|input| !(repeats_rows && input.is_volatile())) {
        hoist(input, outer, found);
    }
}

/// An aggregate without keys has a row even for the left rows that match nothing.
fn join_totals(left: Node, mut totals: Node, tree: &mut Tree) -> Result<Node> {
    let mut domain = Domain::new(left, &mut totals, tree);
    let (mut groups, defaults) = domain.carry_totals(totals)?;
    if let Operator::Aggregate { keys, .. } = &mut groups.node.operator {
        let arrays =
            domain.outer.iter().zip(&groups.columns).filter(|(outer, _)| domain.digested.contains(outer));
        arrays.for_each(|(_, carried)| keys.retain(|key| key != carried));
    }
    let conditions = domain.matches(&groups);
    Ok(domain.left.join(JoinKind::Left, groups.node, conditions).map(defaults))
}

/// `left` without the other subqueries that have been joined to it, which would make the plan double
/// with each. They only add columns or drop rows, so this gives the domain and perhaps more.
pub(super) fn origin<'a>(left: &'a mut Node, needed: &ColumnSet) -> &'a mut Node {
    (0..depth_of_origin(left, needed)).fold(left, |node, _| &mut node.inputs[0])
}

fn depth_of_origin(left: &Node, needed: &ColumnSet) -> usize {
    let (mut origin_depth, mut node) = (0, left);
    for depth in 1.. {
        let Some(input) = node.inputs.first().filter(|input| needed.is_subset(&input.defined())) else {
            break;
        };
        match node.operator {
            Operator::Filter(_) | Operator::Map(_) => {}
            Operator::Join { kind: JoinKind::Inner, .. } if node.inputs[1].has_exactly_one_row() => {
                origin_depth = depth
            }
            Operator::Join { kind, .. } if !matches!(kind, JoinKind::Inner | JoinKind::Full) => {
                origin_depth = depth
            }
            _ => break,
        }
        node = input;
    }
    origin_depth
}

struct Domain<'a> {
    left: Node,
    /// The columns of `left` that the right side reads.
    outer: Vec<Column>,
    /// The arrays among them whose digests are among them too, and serve as keys in their place.
    digested: ColumnSet,
    /// Inside the step of a recursion that is itself being carried, its own columns and then the outer ones that it carries.
    round: Option<Vec<Column>>,
    /// Below a risky operator, which must see no value that the left side does not have.
    is_exact: bool,
    /// Whether equal values are told apart.
    has_forms: bool,
    tree: &'a mut Tree,
}

/// In every `Output` here, the columns are those that carry the values of `outer`.
impl<'a> Domain<'a> {
    /// What `right` equates to a formula over the left side, the left side computes beforehand. Its
    /// results are often far fewer than its inputs, and can be substituted.
    fn new(mut left: Node, right: &mut Node, tree: &'a mut Tree) -> Self {
        let own = left.defined();
        right.for_each_operator(&mut |operator| {
            let (Operator::Filter(conditions) | Operator::Join { conditions, .. }) = operator else { return };
            for condition in conditions.iter_mut().filter(|condition| condition.as_join_key(&own).is_some()) {
                for formula in condition.operands.iter_mut().filter(|operand| operand.reads_some_of(&own)) {
                    let column =
                        tree.columns.compute(origin(&mut left, &formula.reads()), [formula.clone()])[0];
                    *formula = tree.columns.value(column);
                }
            }
        });
        let has_forms = outer_rows::separate_variants(&mut left, right, &mut tree.columns);
        let mut outer: Vec<_> = right.free().intersection(&left.defined()).copied().collect();
        let (digested, digests): (ColumnSet, Vec<_>) =
            outer_rows::digest_arrays(&mut left, right, &outer, &mut tree.columns).into_iter().unzip();
        outer.extend(digests);
        Self { left, outer, digested, round: None, is_exact: false, has_forms, tree }
    }

    fn columns(&mut self) -> &mut Columns {
        &mut self.tree.columns
    }

    fn matches(&self, carried: &Output) -> Vec<Expression> {
        let pairs = self.outer.iter().copied().zip(carried.columns.iter().copied());
        let (outer, carried): (Vec<_>, Vec<_>) =
            pairs.filter(|(outer, _)| !self.digested.contains(outer)).unzip();
        self.pairwise(&outer, &carried)
    }

    fn pairwise(&self, left: &[Column], right: &[Column]) -> Vec<Expression> {
        let (left, right) = (self.tree.columns.values(left), self.tree.columns.values(right));
        left.into_iter().zip(right).map(|(left, right)| scalar::not_distinct(left, right)).collect()
    }

    fn is_read_by(&self, node: &Node) -> bool {
        (self.round.is_some() && node.reads_a_round())
            || node.nodes().any(|node| node.operator.reads().iter().any(|column| self.outer.contains(column)))
    }

    /// The distinct values of `outer`.
    fn values(&mut self) -> Result<Output> {
        // A step sees only its own round, and not one that the left side reads. But its own carries the values that still matter.
        if let Some(round) = self.round.clone().filter(|_| self.origin().reads_a_round()) {
            let read = Operator::Read {
                source: Source::PreviousRound,
                columns: round.into_iter().zip(0..).collect(),
            };
            let round =
                Output { node: Node { operator: read, inputs: Vec::new() }, columns: self.outer.clone() };
            let Output { node, columns } = round.copy(self.columns());
            return Ok(Output { node: node.distinct(&columns), columns });
        }
        if self.needs_the_very_rows() && self.left.can_be_shared() {
            self.left = self.tree.materialize(self.left.take());
        }
        let rows = origin(&mut self.left, &self.outer.iter().copied().collect());
        if rows.is_unrepeatable() && !rows.settle_ties(&rows.visible(), &self.tree.columns) {
            let message = "a correlated subquery over random rows in a recursive query is not supported";
            return Err(ErrorKind::Unsupported.with(message));
        }
        let copy = Output { node: self.origin().clone(), columns: self.outer.clone() }.copy(self.columns());
        Ok(Output { node: copy.node.distinct(&copy.columns), columns: copy.columns })
    }

    /// Whether a copy of the origin could give other values than the join will see, where that matters.
    fn needs_the_very_rows(&mut self) -> bool {
        let depth = depth_of_origin(&self.left, &self.outer.iter().copied().collect());
        let drops_rows = |node: &Node| {
            matches!(
                node.operator,
                Operator::Filter(_) | Operator::Join { kind: JoinKind::Semi | JoinKind::Anti, .. }
            )
        };
        let has_more = successors(Some(&self.left), |node| node.inputs.first()).take(depth).any(drops_rows);
        // A group may keep any one of its equal values.
        let groups =
            |node: &Node| matches!(node.operator, Operator::Aggregate { .. } | Operator::Recursion { .. });
        (self.is_exact && has_more)
            || (self.has_forms && self.left.nodes().any(groups))
            || self.origin().is_unrepeatable()
    }

    fn origin(&mut self) -> &mut Node {
        origin(&mut self.left, &self.outer.iter().copied().collect())
    }

    /// Makes `operator` read the carried values in place of `outer`.
    fn redirect(&self, operator: &mut Operator, carried: &[Column]) {
        operator.rename(&self.outer.iter().copied().zip(carried.iter().copied()).collect::<HashMap<_, _>>());
    }

    /// Computes `node` for every value of the domain at once.
    fn carry(&mut self, node: Node) -> Result<Output> {
        self.below(is_risky(&node.operator), |domain| domain.carry_operator(node))
    }

    fn below<T>(&mut self, is_risky: bool, carry: impl FnOnce(&mut Self) -> T) -> T {
        let was_exact = self.is_exact;
        self.is_exact |= is_risky;
        let carried = carry(self);
        self.is_exact = was_exact;
        carried
    }

    fn carry_operator(&mut self, mut node: Node) -> Result<Output> {
        if !self.is_read_by(&node) {
            let values = self.values()?;
            return Ok(Output {
                node: node.join(JoinKind::Inner, values.node, Vec::new()),
                columns: values.columns,
            });
        }
        if !self.is_exact
            && let Some(output) = self.substitute(&node)
        {
            return Ok(output);
        }
        match &node.operator {
            Operator::Join { .. } => self.carry_join(node),
            Operator::Union(_) | Operator::Recursion { .. } => self.carry_union(node),
            Operator::Limit { fetch: Some(0), .. } => self.carry(self.tree.columns.no_rows(node.visible())),
            // A row that is past the limit must not fail in the select list.
            Operator::Limit { .. } if matches!(node.inputs[0].operator, Operator::Map(_)) => {
                let (map, [input]) = node.inputs.remove(0).into_parts();
                self.carry(input.under(node.operator).under(map))
            }
            Operator::Limit { .. } => self.carry_limit(node),
            Operator::Sort(_) => self.carry(node.inputs.remove(0)),
            Operator::Read { .. } => Ok(self.carry_previous_round(node)),
            Operator::Aggregate { keys, .. } if keys.is_empty() => {
                let (groups, defaults) = self.carry_totals(node)?;
                let values = self.values()?;
                let conditions = self.pairwise(&values.columns, &groups.columns);
                Ok(Output {
                    node: values.node.join(JoinKind::Left, groups.node, conditions).map(defaults),
                    columns: values.columns,
                })
            }
            _ => self.carry_unary(node),
        }
    }

    fn carry_unary(&mut self, node: Node) -> Result<Output> {
        let (mut operator, [input]) = node.into_parts();
        // `row_number() OVER ()` follows a sort below it, which carrying drops.
        if let Operator::Window { order, calls, .. } = &mut operator
            && order.is_empty()
            && calls.iter().all(|(_, call)| counts_rows(call))
        {
            *order = input.order().to_vec();
        }
        let Output { node, columns } = self.carry(input)?;
        self.redirect(&mut operator, &columns);
        // Numbers that only record the order of arrival can run on from one value of the domain to the next.
        let records_arrival = matches!(&operator, Operator::Window { order, calls, .. }
            if order.is_empty() && calls.iter().all(|(number, _)| self.tree.columns.is_ordinal(*number)) && node.reads_a_round());
        if let Operator::Aggregate { keys, .. } | Operator::Window { partition: keys, .. } = &mut operator
            && !records_arrival
        {
            *keys = keys.iter().chain(&columns).copied().unique().collect();
        }
        Ok(Output { node: node.under(operator), columns })
    }

    /// Succeeds if `node` reads `outer` only in conditions, and those equate all of it.
    fn substitute(&mut self, node: &Node) -> Option<Output> {
        let outer: ColumnSet = self.outer.iter().copied().collect();
        let (mut node, mut conditions) = (node.clone(), Vec::new());
        hoist(&mut node, &outer, &mut conditions);
        if self.is_read_by(&node) {
            return None;
        }
        let equated = |column: Column| {
            conditions
                .iter()
                .filter_map(|condition| condition.as_join_key(&outer))
                .find_map(|(ours, theirs, _)| (ours.identity() == Some(column)).then(|| theirs.clone()))
        };
        let values: Vec<_> = self.outer.iter().map(|&column| equated(column)).collect::<Option<_>>()?;
        let columns = self.columns().compute(&mut node, values.clone());
        let value_of =
            |column| self.outer.iter().position(|&other| other == column).map(|index| values[index].clone());
        let conditions =
            conditions.iter().map(|condition| condition.substituted(&value_of)).filter_map(|condition| {
                match condition.as_equality() {
                    Some((left, right, nulls_match)) if left == right => {
                        (!nulls_match).then(|| scalar::is_not_null(left.clone()))
                    }
                    _ => Some(condition),
                }
            });
        Some(Output { node: node.filter(conditions.collect()), columns })
    }

    /// The groups, and the results that must be patched where a value has no group.
    fn carry_totals(&mut self, mut node: Node) -> Result<(Output, Vec<(Column, Expression)>)> {
        let mut defaults = Vec::new();
        if let Operator::Aggregate { calls, .. } = &mut node.operator {
            defaults.extend(calls.iter_mut().filter_map(|call| self.default_result(call)));
        }
        Ok((self.below(is_risky(&node.operator), |domain| domain.carry_unary(node))?, defaults))
    }

    fn default_result(
        &mut self,
        (result, call): &mut (Column, AggregateCall),
    ) -> Option<(Column, Expression)> {
        let default = scalar::result_of_no_rows(call)?;
        let raw = self.columns().add_like(*result);
        Some((std::mem::replace(result, raw), scalar::coalesce(self.columns().value(raw), default)))
    }

    fn carry_join(&mut self, node: Node) -> Result<Output> {
        let is_waiting = is_dependent(&node);
        let (mut operator, [mut left, mut right]) = node.into_parts();
        let Operator::Join { kind, .. } = operator else { unreachable!("only joins come here") };
        if kind == JoinKind::Inner && !is_waiting && !self.is_read_by(&left) {
            std::mem::swap(&mut left, &mut right);
        }
        let left = self.carry(left)?;
        self.redirect(&mut operator, &left.columns);
        if is_waiting {
            right.for_each_operator(&mut |operator| self.redirect(operator, &left.columns));
        }
        let Operator::Join { conditions, .. } = &mut operator else { unreachable!("only joins come here") };
        if kind != JoinKind::Full {
            let (right, matches) = self.carry_beside(right, &left.columns)?;
            conditions.extend(matches);
            return Ok(Output {
                node: Node { operator, inputs: vec![left.node, right] },
                columns: left.columns,
            });
        }
        let right = self.carry(right)?;
        conditions.extend(self.pairwise(&left.columns, &right.columns));
        let node = Node { operator, inputs: vec![left.node, right.node] };
        let either =
            self.columns().values(&left.columns).into_iter().zip(self.columns().values(&right.columns));
        Ok(self.columns().project(node, either.map(|(left, right)| scalar::coalesce(left, right))))
    }

    /// Readies `node` to be joined to a side that has the `carried` values already, and gives the
    /// conditions for that. It takes as little of the domain as it can: none, or the columns that it reads.
    fn carry_beside(&mut self, node: Node, carried: &[Column]) -> Result<(Node, Vec<Expression>)> {
        let (mut hoisted, mut conditions) = (node.clone(), Vec::new());
        hoist(&mut hoisted, &self.outer.iter().copied().collect(), &mut conditions);
        if !self.is_read_by(&hoisted) {
            let renamed = self.outer.iter().copied().zip(carried.iter().copied()).collect();
            conditions.iter_mut().for_each(|condition| condition.rename(&renamed));
            return Ok((hoisted, conditions));
        }
        // A round holds every column of the domain.
        let (free, needs_all) = (node.free(), node.reads_a_round());
        let pairs = self.outer.iter().copied().zip(carried.iter().copied());
        let (read, carried): (Vec<_>, Vec<_>) =
            pairs.filter(|(column, _)| needs_all || free.contains(column)).unzip();
        let all = std::mem::replace(&mut self.outer, read);
        let output = self.carry(node)?;
        self.outer = all;
        Ok((output.node, self.pairwise(&carried, &output.columns)))
    }

    fn carry_union(&mut self, Node { mut operator, inputs }: Node) -> Result<Output> {
        let enclosing_round = self.round.clone();
        let is_recursion = matches!(operator, Operator::Recursion { .. });
        let carry_input = |(index, input): (usize, Node)| -> Result<Output> {
            if let (1, Operator::Recursion { columns, .. }) = (index, &operator) {
                self.round =
                    Some(columns.iter().map(|(column, _)| column).chain(&self.outer).copied().collect());
            }
            // A recursion numbers its rows as they arrive.
            let order = if is_recursion { input.order().to_vec() } else { Vec::new() };
            let carried = self.carry(input)?;
            Ok(Output { node: carried.node.sort(order), ..carried })
        };
        let inputs: Vec<_> = inputs.into_iter().enumerate().map(carry_input).try_collect()?;
        self.round = enclosing_round;
        let carried = self.columns().union_columns(&inputs);
        let columns = carried.iter().map(|(column, _)| *column).collect();
        if let Operator::Union(sources) | Operator::Recursion { columns: sources, .. } = &mut operator {
            sources.extend(carried);
        }
        Ok(Output {
            node: Node { operator, inputs: inputs.into_iter().map(|input| input.node).collect() },
            columns,
        })
    }

    /// The recursion has gained the carried columns, so each round hands them to the next.
    fn carry_previous_round(&mut self, mut node: Node) -> Output {
        let carried: Vec<_> = self.outer.iter().map(|&column| self.tree.columns.add_like(column)).collect();
        if let Operator::Read { columns, .. } = &mut node.operator {
            columns.extend(carried.iter().copied().zip(columns.len()..));
        }
        Output { node, columns: carried }
    }

    /// Each value of the domain gets a limit of its own, by numbering its rows.
    fn carry_limit(&mut self, node: Node) -> Result<Output> {
        let (Operator::Limit { skip, fetch }, [input]) = node.into_parts() else {
            unreachable!("only limits come here")
        };
        let order = input.order().to_vec();
        let Output { mut node, columns } = self.carry(input)?;
        let number = self.columns().number_rows(&mut node, columns.clone(), order);
        let is_among_first = |rows| scalar::at_most(self.tree.columns.value(number), rows);
        let first = (skip > 0).then(|| scalar::not(is_among_first(skip)));
        let last = fetch.map(|fetch| is_among_first(skip.saturating_add(fetch)));
        Ok(Output { node: node.filter(first.into_iter().chain(last).collect()), columns })
    }
}
