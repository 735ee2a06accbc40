//! Stacking operators on a node. An operator that would do nothing is left out.

use arrow::array::{RecordBatch, RecordBatchOptions};
use arrow::datatypes::DataType;
use crossdock_plan::{
    AggregateCall, Expression, Frame, FrameBound, FrameUnits, JoinKind, Side, SortKey, WindowCall,
    WindowFunction, schema_of,
};
use itertools::Itertools;

use super::{Column, ColumnSet, Columns, Node, Operator, Output, Passage, Scalar, Source};

impl Node {
    /// Rows with no columns.
    pub fn blank_rows(count: usize) -> Self {
        let options = RecordBatchOptions::new().with_row_count(Some(count));
        let rows = RecordBatch::try_new_with_options(schema_of([]), Vec::new(), &options)
            .expect("a batch without columns is valid when it has a row count");
        Self {
            operator: Operator::Read { source: Source::Rows(rows), columns: Vec::new() },
            inputs: Vec::new(),
        }
    }

    pub fn under(self, operator: Operator) -> Self {
        Self { operator, inputs: vec![self] }
    }

    pub fn take(&mut self) -> Self {
        std::mem::replace(self, Self { operator: Operator::Union(Vec::new()), inputs: Vec::new() })
    }

    pub fn into_parts<const INPUTS: usize>(self) -> (Operator, [Node; INPUTS]) {
        (self.operator, self.inputs.try_into().expect("an operator has a fixed number of inputs"))
    }

    pub fn filter(self, conditions: Vec<Expression>) -> Self {
        if conditions.is_empty() { self } else { self.under(Operator::Filter(conditions)) }
    }

    pub fn map(self, columns: Vec<(Column, Expression)>) -> Self {
        if columns.is_empty() { self } else { self.under(Operator::Map(columns)) }
    }

    pub fn behind_barrier(self) -> Self {
        self.under(Operator::Barrier(Passage::Free))
    }

    pub fn sort(self, keys: Vec<SortKey>) -> Self {
        let keys: Vec<_> = keys.into_iter().unique_by(|key| key.column).collect();
        if keys.is_empty() { self } else { self.under(Operator::Sort(keys)) }
    }

    /// As in PostgreSQL, rows that are in order already keep any finer order that they have.
    pub fn sort_unless_sorted(self, keys: &[SortKey]) -> Self {
        let keys =
            if keys.is_empty() || !self.order().starts_with(keys) { keys } else { self.order() }.to_vec();
        self.sort(keys)
    }

    pub fn limit(self, skip: u64, fetch: Option<u64>) -> Self {
        if skip == 0 && fetch.is_none() { self } else { self.under(Operator::Limit { skip, fetch }) }
    }

    pub fn join(self, kind: JoinKind, right: Self, conditions: Vec<Expression>) -> Self {
        if kind == JoinKind::Right {
            return right.join(JoinKind::Left, self, conditions);
        }
        Self {
            operator: Operator::Join { kind, conditions, mark: None, build: Side::Right },
            inputs: vec![self, right],
        }
    }

    pub fn aggregate(self, keys: &[Column], calls: Vec<(Column, AggregateCall)>) -> Self {
        self.under(Operator::Aggregate { keys: keys.iter().copied().unique().collect(), calls })
    }

    pub fn distinct(self, keys: &[Column]) -> Self {
        if keys.is_empty() { self.limit(0, Some(1)) } else { self.aggregate(keys, Vec::new()) }
    }
}

pub fn ascending(column: Column) -> SortKey {
    SortKey { column: column.0, descending: false, nulls_first: false }
}

/// `row_number()`, `rank()` or their like, as a window's call.
pub fn numbering(function: &str) -> WindowCall {
    let frame = Frame {
        units: FrameUnits::Rows,
        start: FrameBound::Unbounded,
        end: FrameBound::CurrentRow,
        exclusion: None,
    };
    WindowCall { function: ranking(function), frame }
}

/// A window function that numbers rows, such as `rank`.
pub fn ranking(function: &str) -> WindowFunction {
    WindowFunction::Positional {
        function: function.to_owned(),
        arguments: Vec::new(),
        ignore_nulls: false,
        data_type: DataType::Int64,
    }
}

impl Columns {
    pub fn no_rows(&self, columns: Vec<Column>) -> Node {
        let source = Source::Rows(RecordBatch::new_empty(schema_of(self.types_of(&columns))));
        Node {
            operator: Operator::Read { source, columns: columns.into_iter().zip(0..).collect() },
            inputs: Vec::new(),
        }
    }

    /// Gives each value a column, adding to `node` those that are not columns already.
    pub fn compute(&mut self, node: &mut Node, values: impl IntoIterator<Item = Expression>) -> Vec<Column> {
        let mut added: Vec<(Column, Expression)> = Vec::new();
        let mut own = None;
        let mut column_for = |value: Expression| {
            // A column of an enclosing query is a constant here, and cannot serve as a key.
            let existing =
                value.identity().filter(|column| own.get_or_insert_with(|| node.defined()).contains(column));
            let repeated =
                || added.iter().find(|(_, other)| *other == value && !value.is_volatile()).map(|pair| pair.0);
            existing.or_else(repeated).unwrap_or_else(|| {
                let column = self.add(value.data_type.clone());
                added.push((column, value));
                column
            })
        };
        let columns = values.into_iter().map(&mut column_for).collect();
        *node = node.take().map(added);
        columns
    }

    /// Replaces each column that repeats an earlier one by a copy, which is added to `node`.
    pub fn separate(&mut self, node: &mut Node, mut columns: Vec<Column>) -> Vec<Column> {
        let mut seen = ColumnSet::new();
        let mut copies = Vec::new();
        for column in &mut columns {
            let is_new = seen.insert(*column);
            if !is_new {
                let original = self.value(*column);
                *column = self.add_like(*column);
                copies.push((*column, original));
            }
        }
        *node = node.take().map(copies);
        columns
    }

    pub fn project(&mut self, mut node: Node, values: impl IntoIterator<Item = Expression>) -> Output {
        let columns = self.compute(&mut node, values);
        Output { node, columns }
    }

    /// The inputs' columns must have the same types.
    pub fn union(&mut self, inputs: Vec<Output>) -> Output {
        let sources = self.union_columns(&inputs);
        let columns = sources.iter().map(|(column, _)| *column).collect();
        let inputs = inputs.into_iter().map(|input| input.node).collect();
        Output { node: Node { operator: Operator::Union(sources), inputs }, columns }
    }

    pub fn union_columns(&mut self, inputs: &[Output]) -> Vec<(Column, Vec<Column>)> {
        let sources = |position: usize| inputs.iter().map(|input| input.columns[position]).collect();
        inputs[0]
            .columns
            .iter()
            .enumerate()
            .map(|(position, &first)| (self.add_like(first), sources(position)))
            .collect()
    }

    /// Numbers the rows of each partition from 1.
    pub fn number_rows(&mut self, node: &mut Node, partition: Vec<Column>, order: Vec<SortKey>) -> Column {
        self.rank_rows("row_number", node, partition, order)
    }

    /// An order of `node` without ties, which follows the order that it has. If it has none, any will do, but each
    /// row must have a place of its own, so that the elements of two rows do not mix.
    pub fn total_order(&mut self, node: &mut Node) -> Vec<SortKey> {
        if node.has_exactly_one_row() {
            return Vec::new();
        }
        if node.order().last().is_some_and(|key| self.is_ordinal(Column(key.column))) {
            return node.order().to_vec();
        }
        let number = self.add_ordinal();
        let calls = vec![(number, numbering("row_number"))];
        *node = node.take().under(Operator::Window { partition: Vec::new(), order: Vec::new(), calls });
        vec![ascending(number)]
    }

    pub fn rank_rows(
        &mut self,
        function: &str,
        node: &mut Node,
        partition: Vec<Column>,
        order: Vec<SortKey>,
    ) -> Column {
        let number = self.add(DataType::Int64);
        let partition = partition.into_iter().unique().collect();
        *node = node.take().under(Operator::Window {
            partition,
            order,
            calls: vec![(number, numbering(function))],
        });
        number
    }
}
