//! The plan while it is being built and rearranged.
//!
//! It differs from `Relation` in two ways that make rewriting easy. A column has one identity in
//! the whole statement, so moving an operator renumbers nothing. And operators only add columns to
//! those of their input; what is not needed is dropped when the tree is lowered.
//!
//! The right input of a join may read columns of the left one. That is a correlated subquery or a
//! lateral join, and `optimize::decorrelate` removes it.

mod barriers;
mod build;
mod columns;
pub mod safety;
pub mod scalar;
mod ties;

use std::collections::HashMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use crossdock_plan::{
    AggregateCall, Expression, JoinKind, SharedId, Side, SortKey, TableColumn, TableFiles, TableRef,
    WindowCall, WindowFunction,
};

use crate::TableStatistics;
pub use build::{ascending, numbering, ranking};
pub use columns::{Column, ColumnSet, Columns};
pub use scalar::Scalar;
pub use ties::{counts_rows, follows_arrival, picks_among_ties};

/// A whole statement.
pub struct Tree {
    pub columns: Columns,
    pub shared: Vec<Definition>,
    pub root: Output,
}

/// A node, and which of its columns are its result, in order. A column may repeat.
#[derive(Clone, Debug, Default)]
pub struct Output {
    pub node: Node,
    pub columns: Vec<Column>,
}

/// What a [`Source::Shared`] reads.
#[derive(Debug)]
pub struct Definition {
    pub output: Output,
    /// Whether the statement insists that it be computed just once.
    pub materialized: bool,
}

#[derive(Clone, Debug, PartialEq)]
pub struct Node {
    pub operator: Operator,
    pub inputs: Vec<Node>,
}

#[derive(Clone, Debug, PartialEq)]
pub struct StoredTable {
    pub name: TableRef,
    pub columns: Vec<TableColumn>,
    pub statistics: Arc<TableStatistics>,
    pub files: TableFiles,
}

#[derive(Clone, Debug, PartialEq)]
pub enum Operator {
    /// A leaf. Each column comes with its position in the source.
    Read {
        source: Source,
        columns: Vec<(Column, usize)>,
    },
    /// Keeps the rows for which all hold.
    Filter(Vec<Expression>),
    /// Adds columns. They cannot read each other.
    Map(Vec<(Column, Expression)>),
    /// Repeats each row once for each of the values that every added column has.
    Expand(Vec<(Column, Vec<Expression>)>),
    /// Adds the elements of lists, side by side. An ordinal has a constant in place of a list, and numbers them.
    Unnest(Vec<(Column, Expression)>),
    /// `mark` is there for a `Mark` join alone. `Right` joins are written as `Left`.
    Join {
        kind: JoinKind,
        conditions: Vec<Expression>,
        mark: Option<Column>,
        build: Side,
    },
    /// The keys keep their identity.
    Aggregate {
        keys: Vec<Column>,
        calls: Vec<(Column, AggregateCall)>,
    },
    Window {
        partition: Vec<Column>,
        order: Vec<SortKey>,
        calls: Vec<(Column, WindowCall)>,
    },
    Sort(Vec<SortKey>),
    /// Passes every row on. No expression that can fail is moved below it, since its error could show a row.
    Barrier(Passage),
    Limit {
        skip: u64,
        fetch: Option<u64>,
    },
    /// Limits its first input by the one row of its second, which has in these columns how many rows to skip and
    /// to keep. Null means no bound.
    LimitBy([Column; 2]),
    /// Each column comes with the column of each input that it is made from.
    Union(Vec<(Column, Vec<Column>)>),
    /// Like a union of its two inputs, the seed and the step.
    Recursion {
        columns: Vec<(Column, Vec<Column>)>,
        distinct: bool,
        /// See [`crossdock_plan::Recursion::may_repeat`].
        may_repeat: bool,
        /// Numbers the rows as they are made.
        ordinal: Option<Column>,
    },
    /// Gives the rows of its second input, which reads these columns of one block of the first at a time, as
    /// [`Source::PreviousRound`]. Neither input reads an enclosing query.
    InBlocks(Vec<Column>),
}

/// Which of the conditions that cannot fail are moved below a barrier.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Passage {
    Free,
    /// None, even while the query runs.
    Opaque,
    /// Those that read no masked column.
    OfMasks,
    /// The same, but only a condition on [open](Columns::is_open) columns may skip a file that holds hidden rows.
    /// While the query runs, only filters on those columns pass.
    OfRowPolicy,
    /// What that becomes once the others have been given their way to skip files: only those on open columns.
    OpenColumns,
}

/// The key of the metadata that marks the stand-in for a column which may not be read. Its value is the error's message.
pub const FORBIDDEN_COLUMN: &str = "crossdock.forbidden-column";

#[derive(Clone, Debug, PartialEq)]
pub enum Source {
    Table(Arc<StoredTable>),
    Rows(RecordBatch),
    Series { start: i64, step: i64, count: u64 },
    Shared(SharedId),
    PreviousRound,
}

/// One row with no columns: what a `SELECT` without `FROM` reads.
impl Default for Node {
    fn default() -> Self {
        Self::blank_rows(1)
    }
}

impl Operator {
    /// The columns that this adds.
    pub fn defines(&self) -> Vec<Column> {
        fn firsts<T>(pairs: &[(Column, T)]) -> Vec<Column> {
            pairs.iter().map(|(column, _)| *column).collect()
        }
        match self {
            Self::Read { columns, .. } => firsts(columns),
            Self::Map(columns) | Self::Unnest(columns) => firsts(columns),
            Self::Expand(columns) => firsts(columns),
            Self::Join { mark, .. } => mark.iter().copied().collect(),
            Self::Aggregate { calls, .. } => firsts(calls),
            Self::Window { calls, .. } => firsts(calls),
            Self::Union(columns) => firsts(columns),
            Self::Recursion { columns, ordinal, .. } => firsts(columns).into_iter().chain(*ordinal).collect(),
            Self::Filter(_)
            | Self::Sort(_)
            | Self::Barrier(_)
            | Self::Limit { .. }
            | Self::LimitBy(_)
            | Self::InBlocks(_) => Vec::new(),
        }
    }

    pub fn reads(&self) -> ColumnSet {
        let mut read = self.keys();
        self.expressions().into_iter().for_each(|expression| expression.add_reads(&mut read));
        read
    }

    /// The columns that this reads other than through its expressions.
    pub fn keys(&self) -> ColumnSet {
        let mut read = ColumnSet::new();
        let sorted = |keys: &[SortKey]| keys.iter().map(|key| Column(key.column)).collect::<Vec<_>>();
        match self {
            Self::Aggregate { keys, calls } => {
                read.extend(keys);
                read.extend(calls.iter().flat_map(|(_, call)| sorted(&call.order)));
            }
            Self::Window { partition, order, .. } => {
                read.extend(partition.iter().copied().chain(sorted(order)))
            }
            Self::Sort(keys) => read.extend(sorted(keys)),
            Self::InBlocks(columns) => read.extend(columns),
            Self::LimitBy(counts) => read.extend(counts),
            Self::Union(columns) | Self::Recursion { columns, .. } => {
                read.extend(columns.iter().flat_map(|(_, sources)| sources));
            }
            _ => {}
        }
        read
    }

    /// Whether two runs on the same rows may differ: by a volatile function, or by a choice among ties.
    pub fn is_unrepeatable(&self) -> bool {
        match self {
            Self::Limit { .. } | Self::LimitBy(_) | Self::Window { .. } => true,
            Self::Aggregate { calls, .. } if calls.iter().any(|(_, call)| depends_on_order(call)) => true,
            _ => self.expressions().into_iter().any(Expression::is_volatile),
        }
    }

    /// Gives a new identity to the columns in `renamed`, where this defines or reads them.
    pub fn rename(&mut self, renamed: &HashMap<Column, Column>) {
        let rename = |column: &mut Column| *column = renamed.get(column).copied().unwrap_or(*column);
        let rename_key =
            |key: &mut SortKey| key.column = renamed.get(&Column(key.column)).map_or(key.column, |new| new.0);
        self.expressions_mut().into_iter().for_each(|expression| expression.rename(renamed));
        if let Self::Recursion { ordinal: Some(ordinal), .. } = self {
            rename(ordinal);
        }
        match self {
            Self::InBlocks(columns) => columns.iter_mut().for_each(rename),
            Self::LimitBy(counts) => counts.iter_mut().for_each(rename),
            Self::Read { columns, .. } => columns.iter_mut().for_each(|(column, _)| rename(column)),
            Self::Map(columns) | Self::Unnest(columns) => {
                columns.iter_mut().for_each(|(column, _)| rename(column))
            }
            Self::Expand(columns) => columns.iter_mut().for_each(|(column, _)| rename(column)),
            Self::Join { mark, .. } => mark.iter_mut().for_each(rename),
            Self::Aggregate { keys, calls } => {
                keys.iter_mut().for_each(rename);
                for (column, call) in calls {
                    rename(column);
                    call.order.iter_mut().for_each(rename_key);
                }
            }
            Self::Window { partition, order, calls } => {
                partition.iter_mut().chain(calls.iter_mut().map(|(column, _)| column)).for_each(rename);
                order.iter_mut().for_each(rename_key);
            }
            Self::Sort(keys) => keys.iter_mut().for_each(rename_key),
            Self::Union(columns) | Self::Recursion { columns, .. } => {
                columns
                    .iter_mut()
                    .flat_map(|(column, sources)| sources.iter_mut().chain([column]))
                    .for_each(rename);
            }
            Self::Filter(_) | Self::Barrier(_) | Self::Limit { .. } => {}
        }
    }
}

/// Serves both `expressions` and `expressions_mut`.
macro_rules! expressions {
    ($operator:expr, $iterate:ident $(, $mutable:tt)?) => {
        match $operator {
            Self::Filter(conditions) | Self::Join { conditions, .. } => conditions.$iterate().collect(),
            Self::Map(columns) | Self::Unnest(columns) => columns.$iterate().map(|(_, value)| value).collect(),
            Self::Expand(columns) => columns.$iterate().flat_map(|(_, values)| values).collect(),
            Self::Aggregate { calls, .. } => calls
                .$iterate()
                .flat_map(|(_, call)| call.arguments.$iterate().chain(call.filter.$iterate()))
                .collect(),
            Self::Window { calls, .. } => calls
                .$iterate()
                .flat_map(|(_, call)| match & $($mutable)? call.function {
                    WindowFunction::Aggregate(call) => call.arguments.$iterate().chain(call.filter.$iterate().next()),
                    WindowFunction::Positional { arguments, .. } => arguments.$iterate().chain(None),
                })
                .collect(),
            Self::Read { .. } | Self::Barrier(_) | Self::Sort(_) | Self::Limit { .. } | Self::LimitBy(_) | Self::Union(_) | Self::Recursion { .. } | Self::InBlocks(_) => vec![],
        }
    };
}

impl Operator {
    pub fn expressions(&self) -> Vec<&Expression> {
        expressions!(self, iter)
    }

    pub fn expressions_mut(&mut self) -> Vec<&mut Expression> {
        expressions!(self, iter_mut, mut)
    }
}

impl Node {
    /// This node and every one below it, parents first.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        let mut pending = vec![self];
        std::iter::from_fn(move || {
            let node = pending.pop()?;
            pending.extend(node.inputs.iter().rev());
            Some(node)
        })
    }

    /// Replaces each node, inputs first.
    pub fn rewrite(self, rewrite: &mut impl FnMut(Node) -> Node) -> Node {
        let node = self.map_inputs(|input| input.rewrite(rewrite));
        rewrite(node)
    }

    pub fn map_inputs(self, map: impl FnMut(Node) -> Node) -> Node {
        Node { operator: self.operator, inputs: self.inputs.into_iter().map(map).collect() }
    }

    pub fn for_each_operator(&mut self, visit: &mut impl FnMut(&mut Operator)) {
        visit(&mut self.operator);
        self.inputs.iter_mut().for_each(|input| input.for_each_operator(visit));
    }

    /// Every column that is defined here or below, whether or not it is still visible.
    pub fn defined(&self) -> ColumnSet {
        self.nodes().flat_map(|node| node.operator.defines()).collect()
    }

    /// The columns that an operator above this may read.
    pub fn visible(&self) -> Vec<Column> {
        let mut visible = match &self.operator {
            Operator::Aggregate { keys, .. } => keys.clone(),
            Operator::Union(_) | Operator::Recursion { .. } => Vec::new(),
            Operator::InBlocks(_) => self.inputs[1].visible(),
            Operator::Join { kind: JoinKind::Semi | JoinKind::Anti | JoinKind::Mark, .. }
            | Operator::LimitBy(_) => self.inputs[0].visible(),
            _ => self.inputs.iter().flat_map(Node::visible).collect(),
        };
        visible.extend(self.operator.defines());
        visible
    }

    /// The order that the query may observe. Whatever makes or keeps one puts a `Sort` on top to say so, and
    /// `optimize::sorts` removes that if the rows arrive in order anyway.
    pub fn order(&self) -> &[SortKey] {
        match &self.operator {
            Operator::Sort(keys) => keys,
            Operator::Map(_)
            | Operator::Filter(_)
            | Operator::Barrier(_)
            | Operator::Limit { .. }
            | Operator::LimitBy(_) => self.inputs[0].order(),
            _ => &[],
        }
    }

    /// The columns that this reads from an enclosing query.
    pub fn free(&self) -> ColumnSet {
        let defined = self.defined();
        self.nodes()
            .flat_map(|node| node.operator.reads())
            .filter(|column| !defined.contains(column))
            .collect()
    }

    /// A copy with columns of its own, and the new identity of each.
    pub fn copy(&self, columns: &mut Columns) -> (Node, HashMap<Column, Column>) {
        let renamed = self.defined().into_iter().map(|column| (column, columns.add_like(column))).collect();
        let mut copy = self.clone();
        copy.for_each_operator(&mut |operator| operator.rename(&renamed));
        (copy, renamed)
    }

    /// Whether a volatile function is called here or below.
    pub fn is_volatile(&self) -> bool {
        self.nodes().any(|node| node.operator.expressions().into_iter().any(Expression::is_volatile))
    }

    /// Whether two runs may give different rows.
    pub fn is_unrepeatable(&self) -> bool {
        self.nodes().any(|node| node.operator.is_unrepeatable())
    }

    pub fn has_exactly_one_row(&self) -> bool {
        match &self.operator {
            Operator::Read { source: Source::Rows(rows), .. } => rows.num_rows() == 1,
            Operator::Aggregate { keys, .. } => keys.is_empty(),
            Operator::Map(_)
            | Operator::Sort(_)
            | Operator::Window { .. }
            | Operator::Limit { skip: 0, fetch: Some(1..) } => self.inputs[0].has_exactly_one_row(),
            Operator::Join { kind: JoinKind::Single | JoinKind::Mark, .. } => {
                self.inputs[0].has_exactly_one_row()
            }
            Operator::Join { kind: JoinKind::Inner, conditions, .. } => {
                conditions.is_empty() && self.inputs.iter().all(Node::has_exactly_one_row)
            }
            _ => false,
        }
    }
}

pub fn depends_on_order(call: &AggregateCall) -> bool {
    ["array_agg", "string_agg", "first_value", "last_value", "nth_value", "any_value"]
        .contains(&call.function.as_str())
}

impl Output {
    pub fn copy(&self, columns: &mut Columns) -> Output {
        let (node, renamed) = self.node.copy(columns);
        let rename = |column: &Column| renamed.get(column).copied().unwrap_or(*column);
        Output { node, columns: self.columns.iter().map(rename).collect() }
    }
}

impl Tree {
    pub fn new() -> Self {
        Self { columns: Columns::default(), shared: Vec::new(), root: Output::default() }
    }

    /// Every shared definition, and then the root.
    pub fn outputs(&self) -> impl Iterator<Item = &Output> {
        self.shared.iter().map(|shared| &shared.output).chain([&self.root])
    }

    /// Visits the operators of all the [`Self::outputs`].
    pub fn for_each_operator(&mut self, visit: &mut impl FnMut(&mut Operator)) {
        self.shared.iter_mut().for_each(|shared| shared.output.node.for_each_operator(visit));
        self.root.node.for_each_operator(visit);
    }

    /// Lets `output` be read many times, with [`Self::read_shared`].
    pub fn share(&mut self, output: Output, materialized: bool) -> SharedId {
        self.shared.push(Definition { output, materialized });
        SharedId(self.shared.len() - 1)
    }

    pub fn read_shared(&mut self, id: SharedId) -> Output {
        let types = self.columns.types_of(&self.shared[id.0].output.columns);
        self.columns.read(Source::Shared(id), types)
    }

    /// Stands in for `node`, which is then computed just once. It must be one that can be shared.
    pub fn materialize(&mut self, node: Node) -> Node {
        let visible = node.visible();
        let definition = Output { node, columns: visible.clone() }.copy(&mut self.columns);
        let source = Source::Shared(self.share(definition, true));
        Node {
            operator: Operator::Read { source, columns: visible.into_iter().zip(0..).collect() },
            inputs: Vec::new(),
        }
    }

    /// Two readers of the same rows. If those cannot be shared, their ties must have been settled.
    pub fn duplicate(&mut self, output: Output) -> [Output; 2] {
        if !output.node.can_be_shared() {
            return [output.copy(&mut self.columns), output];
        }
        let id = self.share(output, false);
        [self.read_shared(id), self.read_shared(id)]
    }
}

impl Node {
    /// Whether this means the same wherever and whenever it runs.
    pub fn can_be_shared(&self) -> bool {
        !self.reads_a_round() && self.free().is_empty()
    }

    /// Whether this reads the previous round of a recursion that it is inside.
    pub fn reads_a_round(&self) -> bool {
        match self.operator {
            Operator::Read { source: Source::PreviousRound, .. } => true,
            Operator::Recursion { .. } | Operator::InBlocks(_) => self.inputs[0].reads_a_round(),
            _ => self.inputs.iter().any(Node::reads_a_round),
        }
    }
}
