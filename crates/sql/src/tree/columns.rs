//! The identity and type of every column in a statement.

use std::collections::BTreeSet;

use arrow::datatypes::DataType;
use crossdock_plan::Expression;

use super::{Node, Operator, Output, Source};

/// Until a tree is lowered, its expressions and sort keys hold these in place of positions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Column(pub usize);

pub type ColumnSet = BTreeSet<Column>;

#[derive(Default)]
pub struct Columns {
    types: Vec<DataType>,
    size_of_types: usize,
    ordinals: ColumnSet,
    /// Those that are defined behind a barrier.
    guarded: ColumnSet,
    /// Of tables that have policies. See [`Self::is_open`].
    open: ColumnSet,
    masked: ColumnSet,
    /// Those that an item of `FROM` gives. PostgreSQL has taken a literal in one for `text`.
    pub from_items: ColumnSet,
}

impl Columns {
    pub fn add(&mut self, data_type: DataType) -> Column {
        self.size_of_types += crate::limits::size_of_type(&data_type);
        self.types.push(data_type);
        Column(self.types.len() - 1)
    }

    pub fn add_like(&mut self, column: Column) -> Column {
        let like = self.add(self.type_of(column).clone());
        self.ordinals.extend(self.is_ordinal(column).then_some(like));
        self.guarded.extend(self.is_guarded(column).then_some(like));
        self.open.extend(self.is_open(column).then_some(like));
        self.masked.extend(self.is_masked(column).then_some(like));
        like
    }

    /// A hidden column that only puts rows in order: the place of an element in its `Unnest`, or the number of a row.
    /// An order that ends in one has no ties.
    pub fn add_ordinal(&mut self) -> Column {
        let column = self.add(DataType::Int64);
        self.ordinals.insert(column);
        column
    }

    pub fn mark_as_ordinal(&mut self, column: Column) {
        self.ordinals.insert(column);
    }

    pub fn is_ordinal(&self, column: Column) -> bool {
        self.ordinals.contains(&column)
    }

    /// Marks every column that was added since there were `count`.
    pub fn guard_since(&mut self, count: usize) {
        self.guard((count..self.count()).map(Column));
    }

    pub fn guard(&mut self, columns: impl IntoIterator<Item = Column>) {
        self.guarded.extend(columns);
    }

    pub fn is_guarded(&self, column: Column) -> bool {
        self.guarded.contains(&column)
    }

    pub fn mark_protected(&mut self, open: &ColumnSet, masked: impl IntoIterator<Item = Column>) {
        self.open.extend(open);
        self.masked.extend(masked);
    }

    /// Whether it is a column of a table with policies, and its bounds in each file are no secret.
    pub fn is_open(&self, column: Column) -> bool {
        self.open.contains(&column)
    }

    /// Whether it is the value of a mask.
    pub fn is_masked(&self, column: Column) -> bool {
        self.masked.contains(&column)
    }

    pub fn set_type(&mut self, column: Column, data_type: DataType) {
        self.types[column.0] = data_type;
    }

    pub fn count(&self) -> usize {
        self.types.len()
    }

    /// The members of all their types, at every level.
    pub fn size_of_types(&self) -> usize {
        self.size_of_types
    }

    pub fn type_of(&self, column: Column) -> &DataType {
        &self.types[column.0]
    }

    pub fn types_of(&self, columns: &[Column]) -> Vec<DataType> {
        columns.iter().map(|&column| self.type_of(column).clone()).collect()
    }

    pub fn value(&self, column: Column) -> Expression {
        Expression::column(column.0, self.type_of(column).clone())
    }

    pub fn values(&self, columns: &[Column]) -> Vec<Expression> {
        columns.iter().map(|&column| self.value(column)).collect()
    }

    /// A leaf that gives every column of `source`.
    pub fn read(&mut self, source: Source, types: impl IntoIterator<Item = DataType>) -> Output {
        let columns: Vec<_> = types.into_iter().map(|data_type| self.add(data_type)).collect();
        let operator = Operator::Read { source, columns: columns.iter().copied().zip(0..).collect() };
        Output { node: Node { operator, inputs: Vec::new() }, columns }
    }
}
