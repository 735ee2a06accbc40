//! The tree of operators.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, SchemaRef};
use serde::{Deserialize, Serialize};

use crate::cardinality::TableEstimate;
use crate::{
    AggregateCall, Expression, Join, Rows, Scan, SortKey, TableRef, WindowCall, WriteTarget, schema_of,
};

/// A whole query, as if for one machine.
#[derive(Clone, Debug, PartialEq)]
pub struct Query {
    /// Relations that are computed once, so that all their readers see the same rows. Each may
    /// refer to those before it.
    pub shared: Vec<Relation>,
    pub root: Relation,
    /// For the tables whose statistics are known.
    pub estimates: Arc<HashMap<TableRef, TableEstimate>>,
}

/// An index into [`Query::shared`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SharedId(pub usize);

/// Names a leaf whose rows are supplied from outside the plan.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct SourceId(pub u32);

/// Only `Sort` creates an order, and `Filter`, `Project`, the limits, `Window`, `Unnest` and `Barrier` keep one.
/// `Union`, `Recursion` and `InBlocks` give their parts one after another, each in its own order.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Relation {
    Scan(Scan),
    Values(Rows),
    /// One `Int64` column: `count` values from `start`, `step` apart.
    Series {
        start: i64,
        step: i64,
        count: u64,
    },
    /// Only in a whole query. The planner replaces it.
    Shared {
        id: SharedId,
        types: Vec<DataType>,
    },
    /// Only in a task: rows from earlier stages.
    Exchange {
        source: SourceId,
        types: Vec<DataType>,
    },
    /// In the step of a `Recursion`, the rows that the last round produced. In the body of `InBlocks`, the block.
    PreviousRound {
        types: Vec<DataType>,
    },

    Filter {
        input: Box<Relation>,
        predicate: Expression,
    },
    Project {
        input: Box<Relation>,
        columns: Vec<Expression>,
    },
    /// Every row once through each projection, for grouping sets. There is at least one.
    Expand {
        input: Box<Relation>,
        projections: Vec<Vec<Expression>>,
    },
    /// Replaces list columns by their elements, side by side, padding shorter lists with nulls.
    Unnest {
        input: Box<Relation>,
        lists: Vec<usize>,
        /// Those of the lists that are only the first part of a series.
        series: Vec<SeriesColumns>,
        /// An `Int64` column that is replaced by the element's place in its row, from 1.
        ordinal: Option<usize>,
    },
    Join(Box<Join>),
    Aggregate(Box<Aggregate>),
    Window(Box<Window>),
    Shortlist(Box<Shortlist>),
    Sort {
        input: Box<Relation>,
        keys: Vec<SortKey>,
        limit: Option<u64>,
    },
    Limit {
        input: Box<Relation>,
        skip: u64,
        fetch: Option<u64>,
    },
    /// A `Limit` whose `skip` and `fetch` are the two `Int64` columns of the one row of `counts`. Either may be null.
    LimitBy {
        input: Box<Relation>,
        counts: Box<Relation>,
    },
    /// `UNION ALL` of one or more inputs of the same types.
    Union(Vec<Relation>),
    Recursion(Box<Recursion>),
    /// Runs `body` for one block of the input's rows after another, so the input is read only as far as needed.
    InBlocks {
        input: Box<Relation>,
        body: Box<Relation>,
    },
    /// Writes data files, and emits one `BinaryView` description of each, to be committed.
    Write {
        input: Box<Relation>,
        target: WriteTarget,
    },
    /// Passes every row on. What is read below it must not depend on what is above, so no filter or order goes through,
    /// but on the `open` columns.
    Barrier {
        input: Box<Relation>,
        open: Vec<usize>,
    },
}

/// The columns from which `Unnest` makes the later parts of a series.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SeriesColumns {
    pub list: usize,
    pub stop: usize,
    pub step: usize,
}

/// Emits the keys, then the calls' results or states. With no keys it emits exactly one row.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Aggregate {
    pub input: Relation,
    pub keys: Vec<usize>,
    pub calls: Vec<AggregateCall>,
    pub phase: AggregatePhase,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum AggregatePhase {
    /// Rows in, results out.
    Complete,
    /// Rows in, states out. A group may be emitted more than once, so this never needs to spill.
    Partial { state_types: Vec<DataType> },
    /// The output of `Partial` in, results out. The calls' expressions are there for their types only.
    Final,
}

/// Emits its input's columns, then the calls'. The input arrives sorted by `partition`, in any
/// direction, and then by `order`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Window {
    pub input: Relation,
    pub partition: Vec<usize>,
    pub order: Vec<SortKey>,
    pub calls: Vec<WindowCall>,
}

/// May drop any row that at least `rows` others of its partition come strictly before, by `key`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Shortlist {
    pub input: Relation,
    pub partition: Vec<usize>,
    pub key: SortKey,
    pub rows: u64,
    pub counts: Counted,
}

/// What a [`Shortlist`] counts among the rows that come before another.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Counted {
    Rows,
    /// The distinct values of the key, whose type is not nested. There is only one partition.
    DistinctValues,
}

/// `WITH RECURSIVE`: emits `seed`, then runs `step` until a round adds no rows.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Recursion {
    pub seed: Relation,
    pub step: Relation,
    pub distinct: bool,
    /// Whether `distinct` is only there to end a cycle, and may be given up if memory is short.
    pub may_repeat: bool,
    /// Whether it adds an `Int64` column that numbers its rows.
    pub is_numbered: bool,
}

/// Serves both `inputs` and `inputs_mut`.
macro_rules! inputs {
    ($relation:expr, $iterate:ident $(, $mutable:tt)?) => {
        match $relation {
            Self::Scan(_) | Self::Values(_) | Self::Series { .. } | Self::Shared { .. }
            | Self::Exchange { .. } | Self::PreviousRound { .. } => vec![],
            Self::Filter { input, .. } | Self::Project { input, .. } | Self::Expand { input, .. }
            | Self::Unnest { input, .. } | Self::Sort { input, .. } | Self::Limit { input, .. }
            | Self::Write { input, .. } | Self::Barrier { input, .. } => vec![& $($mutable)? **input],
            Self::Join(join) => vec![& $($mutable)? join.left, & $($mutable)? join.right],
            Self::Aggregate(aggregate) => vec![& $($mutable)? aggregate.input],
            Self::Window(window) => vec![& $($mutable)? window.input],
            Self::Shortlist(shortlist) => vec![& $($mutable)? shortlist.input],
            Self::Union(inputs) => inputs.$iterate().collect(),
            Self::Recursion(recursion) => vec![& $($mutable)? recursion.seed, & $($mutable)? recursion.step],
            Self::LimitBy { input, counts } => vec![& $($mutable)? **input, & $($mutable)? **counts],
            Self::InBlocks { input, body } => vec![& $($mutable)? **input, & $($mutable)? **body],
        }
    };
}

impl Relation {
    pub fn inputs(&self) -> Vec<&Relation> {
        inputs!(self, iter)
    }

    pub fn inputs_mut(&mut self) -> Vec<&mut Relation> {
        inputs!(self, iter_mut, mut)
    }

    /// This node and every one below it, parents first.
    pub fn nodes(&self) -> impl Iterator<Item = &Relation> {
        let mut pending = vec![self];
        std::iter::from_fn(move || {
            let node = pending.pop()?;
            pending.extend(node.inputs().into_iter().rev());
            Some(node)
        })
    }

    pub fn scans(&self) -> impl Iterator<Item = &Scan> {
        self.nodes().filter_map(|node| match node {
            Self::Scan(scan) => Some(scan),
            _ => None,
        })
    }

    pub fn schema(&self) -> SchemaRef {
        schema_of(self.types())
    }

    pub fn types(&self) -> Vec<DataType> {
        let types_of =
            |columns: &[Expression]| columns.iter().map(|column| column.data_type.clone()).collect();
        match self {
            Self::Scan(scan) => {
                scan.output.iter().map(|&index| scan.columns[index].data_type.clone()).collect()
            }
            Self::Values(rows) => rows.0.columns().iter().map(|column| column.data_type().clone()).collect(),
            Self::Series { .. } => vec![DataType::Int64],
            Self::Shared { types, .. } | Self::Exchange { types, .. } | Self::PreviousRound { types } => {
                types.clone()
            }
            Self::Filter { input, .. }
            | Self::Sort { input, .. }
            | Self::Limit { input, .. }
            | Self::LimitBy { input, .. }
            | Self::Barrier { input, .. } => input.types(),
            Self::Project { columns, .. } => types_of(columns),
            Self::Expand { projections, .. } => types_of(&projections[0]),
            Self::Unnest { input, lists, .. } => unnested(input.types(), lists),
            Self::Join(join) => pick(&join.joined_types(), &join.output),
            Self::Aggregate(aggregate) => aggregate.types(),
            Self::Window(window) => {
                let calls = window.calls.iter().map(|call| call.data_type().clone());
                window.input.types().into_iter().chain(calls).collect()
            }
            Self::Shortlist(shortlist) => shortlist.input.types(),
            Self::Union(inputs) => inputs[0].types(),
            Self::Recursion(recursion) => recursion
                .seed
                .types()
                .into_iter()
                .chain(recursion.is_numbered.then_some(DataType::Int64))
                .collect(),
            Self::InBlocks { body, .. } => body.types(),
            Self::Write { .. } => vec![DataType::BinaryView],
        }
    }
}

impl Aggregate {
    pub fn types(&self) -> Vec<DataType> {
        let mut types = pick(&self.input.types(), &self.keys);
        match &self.phase {
            AggregatePhase::Partial { state_types } => types.extend_from_slice(state_types),
            _ => types.extend(self.calls.iter().map(|call| call.data_type.clone())),
        }
        types
    }
}

impl Query {
    /// With nothing shared, and no statistics.
    pub fn of(root: Relation) -> Self {
        Self { shared: Vec::new(), root, estimates: Arc::default() }
    }

    pub fn nodes(&self) -> impl Iterator<Item = &Relation> {
        self.shared.iter().chain([&self.root]).flat_map(Relation::nodes)
    }

    pub fn scans(&self) -> impl Iterator<Item = &Scan> {
        self.shared.iter().chain([&self.root]).flat_map(Relation::scans)
    }
}

fn pick(types: &[DataType], columns: &[usize]) -> Vec<DataType> {
    columns.iter().map(|&column| types[column].clone()).collect()
}

fn unnested(mut types: Vec<DataType>, lists: &[usize]) -> Vec<DataType> {
    for &column in lists {
        if let DataType::List(element) = &types[column] {
            types[column] = element.data_type().clone();
        }
    }
    types
}
