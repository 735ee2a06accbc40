//! Digests of plans and of the files that they read.

use arrow::datatypes::DataType;
use aws_lc_rs::digest::{SHA256, SHA256_OUTPUT_LEN, digest};
use crossdock_plan::{
    AggregateCall, Expression, ExpressionKind, Extension, Origin, Query, Relation, WindowFunction, has_part,
};
use crossdock_planner::Stage;
use crossdock_protocol::Access;
use serde::{Deserialize, Serialize};

/// Users share entries, so the digest is a cryptographic one. Otherwise a user could make up another's answer.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Key([u8; SHA256_OUTPUT_LEN]);

/// Holds `None` once a part has turned out to have no key.
#[must_use]
pub struct KeyBuilder(Option<Vec<u8>>);

impl Key {
    /// Entries of different kinds never have the same key.
    pub fn builder(kind: &str) -> KeyBuilder {
        KeyBuilder(Some(Vec::with_capacity(1024))).with(kind)
    }

    /// Returns `None` if the query reads no table, or if two runs over the same files could rightly give other values.
    pub fn of_plan(query: &Query) -> Option<Self> {
        query.scans().next()?;
        let relations = query.shared.iter().chain([&query.root]);
        relations.fold(Self::builder("plan"), KeyBuilder::with_relation).finish()
    }

    /// Returns a digest of all that a stage's tasks are sent, and of how their outputs are used. Files are in it with
    /// their versions and their delete files. Other stages are in it only by name.
    pub(crate) fn of_stage(stage: &Stage) -> Option<Self> {
        let mut plan = stage.plan();
        remove_vended_credentials(&mut plan.0.fragment);
        let usage = (stage.enough_rows, stage.is_last, stage.is_result, stage.is_reproducible());
        let shared = Self::builder("stage").with(&plan).with(&usage).finish()?;
        (0..stage.task_count()).try_fold(shared, |key, task| {
            Self::builder("task").with(&key).with(&stage.portion(task)).finish()
        })
    }

    pub(crate) fn of_expression(expression: &Expression) -> Option<Self> {
        Self::builder("expression").with(expression).finish().filter(|_| is_stable(expression))
    }
}

impl std::fmt::Display for Key {
    fn fmt(&self, formatter: &mut std::fmt::Formatter) -> std::fmt::Result {
        self.0.iter().try_for_each(|byte| write!(formatter, "{byte:02x}"))
    }
}

impl KeyBuilder {
    pub fn with(self, part: &(impl Serialize + ?Sized)) -> Self {
        Self(self.0.and_then(|bytes| postcard::to_io(part, bytes).ok()))
    }

    pub(crate) fn with_relation(self, relation: &Relation) -> Self {
        let is_self_contained =
            |node: &Relation| !matches!(node, Relation::Write { .. } | Relation::Exchange { .. });
        if !relation.nodes().all(|node| is_self_contained(node) && is_deterministic(node)) {
            return Self(None);
        }
        if !relation.scans().any(|scan| matches!(scan.table.origin, Origin::Catalog(_))) {
            return self.with(relation);
        }
        let mut relation = relation.clone();
        remove_vended_credentials(&mut relation);
        self.with(&relation)
    }

    pub fn finish(self) -> Option<Key> {
        digest(&SHA256, &self.0?).as_ref().try_into().ok().map(Key)
    }
}

/// Another party's catalog may give each query new credentials for the same files.
fn remove_vended_credentials(relation: &mut Relation) {
    match relation {
        Relation::Scan(scan) if matches!(scan.table.origin, Origin::Catalog(_)) => {
            scan.files.access = Access::default();
        }
        Relation::Write { input, target } => {
            target.files.access = Access::default();
            remove_vended_credentials(input);
        }
        _ => relation.inputs_mut().into_iter().for_each(remove_vended_credentials),
    }
}

/// A choice that SQL leaves open, such as among ties, counts as deterministic: the earlier choice is still a right one.
pub fn is_deterministic(node: &Relation) -> bool {
    let is_stable_call = |call: &AggregateCall| call.arguments.iter().chain(&call.filter).all(is_stable);
    match node {
        Relation::Scan(scan) => scan.filter.iter().all(is_stable),
        Relation::Filter { predicate, .. } => is_stable(predicate),
        Relation::Project { columns, .. } => columns.iter().all(is_stable),
        Relation::Expand { projections, .. } => projections.iter().flatten().all(is_stable),
        Relation::Join(join) => join.residual.iter().all(is_stable),
        Relation::Aggregate(aggregate) => aggregate.calls.iter().all(is_stable_call),
        Relation::Window(window) => window.calls.iter().all(|call| match &call.function {
            WindowFunction::Aggregate(call) => is_stable_call(call),
            WindowFunction::Positional { arguments, .. } => arguments.iter().all(is_stable),
        }),
        Relation::Write { .. }
        | Relation::Exchange { .. }
        | Relation::Values(_)
        | Relation::Series { .. }
        | Relation::Shared { .. }
        | Relation::PreviousRound { .. }
        | Relation::Unnest { .. }
        | Relation::Shortlist(_)
        | Relation::Sort { .. }
        | Relation::Limit { .. }
        | Relation::LimitBy { .. }
        | Relation::Union(_)
        | Relation::Recursion(_)
        | Relation::InBlocks { .. }
        | Relation::Barrier { .. } => true,
    }
}

/// `now()` is a literal by this time. But making a `timetz` looks at the clock, for a zone's present offset.
fn is_stable(expression: &Expression) -> bool {
    let is_time_tz = |part: &DataType| Extension::of(part) == Some(Extension::TimeTz);
    match expression.kind {
        ExpressionKind::Column(_) | ExpressionKind::Literal(_) => true,
        ExpressionKind::Call { volatile: true, .. } => false,
        _ => !has_part(&expression.data_type, &is_time_tz) && expression.operands.iter().all(is_stable),
    }
}
