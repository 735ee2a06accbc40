//! Opens the operator for each node of a plan, and joins them up.
//!
//! Every operator's output passes through a [`Guard`], so an operator that pulls from its input
//! obeys a stop without checking for one, never sees an empty batch, and may pull past the end.

use std::sync::{Arc, OnceLock, Weak};

use crossdock_batch::{Batch, BatchStream, flattened, from_flat};
use crossdock_expression::{StopCheck, stoppable};
use crossdock_plan::{Aggregate, Batches, Counted, KeyFilter, Relation, Scan, schema_of};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::Resources;

use crate::cutoff::SharedCutoff;
use crate::large_rows::LargeRows;
use crate::spill::RowStore;
use crate::{
    Leaves, aggregate, batch, blocks, expand, filter, first_groups, join, limit, project, recursion, series,
    shortlist, sort, union, unnest, values, window,
};

/// A key filter for one column, which a join above will fill in before it first pulls, or never.
#[derive(Clone)]
pub(crate) struct PromisedFilter {
    pub column: usize,
    pub filter: Arc<OnceLock<Arc<join::BuildKeys>>>,
}

#[derive(Clone)]
pub(crate) struct Pipeline {
    pub leaves: Arc<dyn Leaves>,
    pub resources: Resources,
    previous_round: Option<Arc<RowStore>>,
    /// The position in the task's profile of the node that this opens. `None` for a plan that an
    /// operator runs for itself, whose work is charged to that operator.
    pub position: Option<usize>,
}

impl Pipeline {
    pub fn new(leaves: Arc<dyn Leaves>, resources: Resources) -> Self {
        Self { leaves, resources, previous_round: None, position: None }
    }

    /// For the root of a task's fragment, which follows the output's writer in the profile.
    pub fn profiled(self) -> Self {
        Self { position: Some(1), ..self }
    }

    /// For opening the first input of this pipeline's node.
    pub fn first_input(&self) -> Self {
        Self { position: self.position.map(|position| position + 1), ..self.clone() }
    }

    /// For opening the next sibling of `relation`, which is this pipeline's node.
    pub fn after(&self, relation: &Relation) -> Self {
        Self { position: self.position.map(|position| position + relation.nodes().count()), ..self.clone() }
    }

    pub fn with_previous_round(&self, rows: Arc<RowStore>) -> Self {
        Self { previous_round: Some(rows), ..self.clone() }
    }

    pub fn open(&self, relation: &Relation) -> Result<BatchStream> {
        self.open_filtered(relation, Vec::new())
    }

    /// For an operator that works only on flat columns.
    pub fn open_flat(&self, relation: &Relation) -> Result<Batches> {
        self.open(relation).map(flattened)
    }

    /// Rows that fail one of `filters` may be left out. Only operators for which that is the same
    /// as leaving out rows of their input pass the filters on.
    pub fn open_filtered(&self, relation: &Relation, filters: Vec<PromisedFilter>) -> Result<BatchStream> {
        self.guarded(relation, || self.open_operator(relation, filters))
    }

    fn open_operator(&self, relation: &Relation, filters: Vec<PromisedFilter>) -> Result<BatchStream> {
        let resources = &self.resources;
        let schema = relation.schema();
        let below = self.first_input();
        match relation {
            Relation::Scan(scan) => self.open_scan(scan, filters),
            Relation::Values(rows) => values::open(rows, schema).map(from_flat),
            Relation::Series { start, step, count } => {
                series::open(*start, *step, *count, schema).map(from_flat)
            }
            Relation::Shared { .. } => Err(ErrorKind::Internal.with("a shared relation was not planned")),
            Relation::Exchange { source, types } => self.leaves.exchange(*source, types),
            Relation::PreviousRound { .. } => match &self.previous_round {
                Some(rows) => Ok(from_flat(rows.read())),
                None => Err(ErrorKind::Internal.with("a previous round outside a recursion")),
            },
            Relation::Filter { input, predicate } => {
                filter::open(below.open_filtered(input, filters)?, predicate, resources)
            }
            Relation::Barrier { input, open } => below.open_filtered(
                input,
                move_filters(filters, |column| open.contains(&column).then_some(column)),
            ),
            Relation::Project { input, columns } => {
                let filters = move_filters(filters, |column| columns[column].as_column());
                project::open(below.open_filtered(input, filters)?, columns, schema, resources)
            }
            Relation::Expand { input, projections } => {
                expand::open(below.open(input)?, projections, schema, resources)
            }
            Relation::Unnest { input, lists, series, ordinal } => {
                unnest::open(below.open_flat(input)?, lists, series, *ordinal, schema)
            }
            Relation::Join(plan) => join::open(plan, filters, false, self),
            Relation::Aggregate(plan) => below.open_aggregate(plan, filters, SharedCutoff::default()),
            Relation::Window(plan) => {
                window::open(below.open_flat(&plan.input)?, plan, schema, resources).map(from_flat)
            }
            Relation::Shortlist(plan) if plan.counts == Counted::DistinctValues => {
                first_groups::open(below.open(&plan.input)?, plan, resources)
            }
            Relation::Shortlist(plan) => {
                shortlist::open(below.open_flat(&plan.input)?, plan, resources).map(from_flat)
            }
            Relation::Sort { input, keys, limit } => {
                let cutoff = SharedCutoff::default();
                let rows = match &**input {
                    Relation::Aggregate(plan) => below.guarded(input, || {
                        below.first_input().open_aggregate(plan, Vec::new(), cutoff.clone())
                    })?,
                    _ => below.open(input)?,
                };
                sort::open(rows, keys, *limit, cutoff, schema, resources).map(from_flat)
            }
            Relation::Limit { input, skip, fetch } => limit::open(below.open(input)?, *skip, *fetch),
            Relation::LimitBy { input, counts } => {
                limit::open_by(below.open(input)?, below.after(input).open_flat(counts)?)
            }
            Relation::Union(inputs) => {
                let mut pipeline = below;
                let mut branches = Vec::new();
                for input in inputs {
                    branches.push(pipeline.open_filtered(input, filters.clone())?);
                    pipeline = pipeline.after(input);
                }
                union::open(branches)
            }
            Relation::Recursion(plan) => recursion::open(plan, schema, self).map(from_flat),
            Relation::InBlocks { input, body } => blocks::open(input, body, self),
            Relation::Write { input, target } => {
                let rows = flattened(batch::bounded(below.open(input)?));
                self.leaves.write(LargeRows::encoded(resources).checking(rows), target).map(from_flat)
            }
        }
    }

    /// This pipeline is that of the aggregate's input. Groups that do not come before `cutoff` may be left out.
    fn open_aggregate(
        &self,
        plan: &Aggregate,
        filters: Vec<PromisedFilter>,
        cutoff: SharedCutoff,
    ) -> Result<BatchStream> {
        let on_keys = filters.iter().filter(|promised| promised.column < plan.keys.len());
        let watched = on_keys.map(|promised| (promised.column, Arc::downgrade(&promised.filter))).collect();
        let filters = move_filters(filters, |column| plan.keys.get(column).copied());
        let input = match &plan.input {
            Relation::Join(join) if join::only_build_side_gives(join, &plan.keys) => {
                self.guarded(&plan.input, || join::open(join, filters, true, self))?
            }
            input => self.open_filtered(input, filters)?,
        };
        let (schema, resources) = (schema_of(plan.types()), &self.resources);
        let groups = match aggregate::by_split::suits(plan) {
            true => {
                aggregate::by_split::open(input, plan, schema, resources, |rows, plan, schema, resources| {
                    aggregate::open(rows, plan, SharedCutoff::default(), schema, resources)
                })
            }
            false => aggregate::open(input, plan, cutoff, schema, resources)?,
        };
        Ok(only_whole_groups(groups, watched))
    }

    fn guarded(
        &self,
        relation: &Relation,
        open: impl FnOnce() -> Result<BatchStream>,
    ) -> Result<BatchStream> {
        self.resources.check()?;
        let mut operator = match self.position {
            Some(position) => self.resources.as_operator(position, open)?,
            None => open()?,
        };
        // Whatever reads a batch may flatten all of it.
        if batch::is_wide(&relation.schema()) {
            operator = batch::bounded(operator);
        }
        self.resources.check()?;
        let resources = self.resources.clone();
        Ok(Box::new(Guard {
            position: self.position,
            check: Arc::new(move || resources.check()),
            operator: Some(operator),
            name: name_of(relation),
            resources: self.resources.clone(),
        }))
    }

    /// The scan starts at the first pull, when its filters are known. Until then a stand-in keeps
    /// its place in the memory share.
    fn open_scan(&self, scan: &Scan, filters: Vec<PromisedFilter>) -> Result<BatchStream> {
        let (scan, leaves) = (scan.clone(), self.leaves.clone());
        let stand_in = self.resources.reservation("scan");
        Ok(deferred(move || {
            drop(stand_in);
            let known = |promised: &PromisedFilter| {
                Some((promised.column, promised.filter.get()?.clone() as Arc<dyn KeyFilter>))
            };
            leaves.scan(&scan, filters.iter().filter_map(known).collect()).map(batch::bounded)
        }))
    }
}

/// A scan applies a filter only where that pays, so it may drop just some rows of a key. The join would discard such
/// a group, but an expression on the way could fail on its false totals. So every group that a filter rejects ends here.
fn only_whole_groups(
    groups: BatchStream,
    filters: Vec<(usize, Weak<OnceLock<Arc<join::BuildKeys>>>)>,
) -> BatchStream {
    deferred(move || {
        // A scan that was promised a filter holds it until the first pull.
        let known =
            filters.iter().filter_map(|(column, filter)| Some((*column, filter.upgrade()?.get()?.clone())));
        let known: Vec<_> = known.collect();
        Ok(Box::new(groups.map(move |batch| {
            known.iter().try_fold(batch?, |batch, (column, filter)| {
                Ok(batch.filter(&filter.always_passes(&batch.column(*column)?.flatten()?)?))
            })
        })))
    })
}

fn name_of(relation: &Relation) -> &'static str {
    match relation {
        Relation::Scan(_) => "a scan",
        Relation::Exchange { .. } | Relation::Shared { .. } => "reading an earlier stage",
        Relation::Values(_) | Relation::Series { .. } => "generating rows",
        Relation::Filter { .. } | Relation::Project { .. } | Relation::Expand { .. } => "an expression",
        Relation::Barrier { .. } => "a view",
        Relation::Unnest { .. } => "unnest",
        Relation::Join(_) => "a join",
        Relation::Aggregate(_) => "an aggregation",
        Relation::Window(_) | Relation::Shortlist(_) => "a window",
        Relation::Sort { .. } => "a sort",
        Relation::Limit { .. } | Relation::LimitBy { .. } => "a limit",
        Relation::Union(_) => "a union",
        Relation::Recursion(_) | Relation::PreviousRound { .. } => "a recursion",
        Relation::InBlocks { .. } => "a subquery",
        Relation::Write { .. } => "writing a table",
    }
}

/// The filters whose column is a copy of an input column, renumbered for that input.
pub(crate) fn move_filters(
    filters: Vec<PromisedFilter>,
    input_column: impl Fn(usize) -> Option<usize>,
) -> Vec<PromisedFilter> {
    let moved = |promised: PromisedFilter| {
        Some(PromisedFilter { column: input_column(promised.column)?, filter: promised.filter })
    };
    filters.into_iter().filter_map(moved).collect()
}

/// A stream of batches, whether encoded or flat.
type Stream<T> = Box<dyn Iterator<Item = Result<T>> + Send>;

/// Calls `start` at the first pull. For an operator that reads all its input before it emits.
pub(crate) fn deferred<T: Send + 'static>(
    start: impl FnOnce() -> Result<Stream<T>> + Send + 'static,
) -> Stream<T> {
    let start = || start().unwrap_or_else(|error| Box::new(std::iter::once(Err(error))));
    Box::new(std::iter::once_with(start).flatten())
}

/// Makes a stream of a function that returns `None` at the end.
pub(crate) fn stream<T>(mut next: impl FnMut() -> Result<Option<T>> + Send + 'static) -> Stream<T> {
    Box::new(std::iter::from_fn(move || next().transpose()))
}

/// Checks for a stop between batches and inside functions, profiles an operator, and frees its memory
/// and files as soon as it ends.
struct Guard {
    position: Option<usize>,
    operator: Option<BatchStream>,
    name: &'static str,
    resources: Resources,
    check: StopCheck,
}

impl Guard {
    fn pull(&mut self) -> Option<Result<Batch>> {
        loop {
            let operator = self.operator.as_mut()?;
            let next = |()| {
                self.resources.during(self.name, || stoppable(&self.check, || operator.next().transpose()))
            };
            match self.resources.check().and_then(next) {
                Ok(Some(batch)) if batch.rows() == 0 => {}
                Ok(Some(batch)) => return Some(Ok(batch)),
                ended => {
                    self.operator = None;
                    return ended.transpose();
                }
            }
        }
    }
}

impl Iterator for Guard {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Self::Item> {
        let Some(position) = self.position else { return self.pull() };
        let resources = self.resources.clone();
        resources.as_operator(position, || {
            let next = self.pull();
            if let Some(Ok(batch)) = &next {
                resources.record_output(batch.rows());
            }
            next
        })
    }
}
