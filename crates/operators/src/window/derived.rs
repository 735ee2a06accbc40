//! The columns that are added to each batch as it arrives, and where its partitions start.
//!
//! Arguments are evaluated once, however often a row is read afterwards, unless they have been deferred.
//! The other derived columns never decrease within a partition, so that a row can be found by searching for its value.

use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, BooleanBufferBuilder, Decimal128Array, RecordBatch, UInt32Array, make_comparator,
    new_null_array,
};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::SortOptions;
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::{DataType, Decimal128Type, DecimalType, SchemaRef};
use crossdock_exchange::block::own_strings;
use crossdock_expression::{Evaluator, take};
use crossdock_keys::normalize;
use crossdock_plan::{Expression, SortKey, Window, batch_of, schema_of};
use crossdock_protocol::Result;

use super::coordinates::coordinates;
use super::tape::Tape;
use crate::batch;

/// Only a container for 128-bit integers.
const COORDINATE_TYPE: DataType = Decimal128Type::DEFAULT_TYPE;

#[derive(PartialEq)]
pub(super) enum Column {
    Value(Expression),
    /// A value that is wanted only of some rows, as that of `lag` is not of the last. It must not fail for the others.
    Optional(Expression),
    /// Goes up by one wherever the partition or the order keys change.
    PeerGroup,
    /// The one order key, as [`coordinates`] gives it.
    Coordinate(SortKey),
    /// Twice the number of a column's values before this row that are not null, and one more if this
    /// row's is not. So the nth value is in the first row at which this reaches 2n - 1.
    ValuesSoFar(usize),
}

pub(super) struct Derived {
    pub input_types: Vec<DataType>,
    pub order: Vec<SortKey>,
    /// Set once an argument has failed. From then on, optional values are left null, and computed when they are read.
    pub is_deferring: bool,
    columns: Vec<Slot>,
    partition_changes: Changes,
    order_changes: Changes,
}

struct Slot {
    column: Column,
    /// Where a running count has got to.
    count: i128,
}

impl Derived {
    pub fn new(plan: &Window) -> Self {
        Self {
            input_types: plan.input.types(),
            order: plan.order.clone(),
            is_deferring: false,
            columns: Vec::new(),
            partition_changes: Changes { columns: plan.partition.clone(), last: None },
            order_changes: Changes { columns: plan.order.iter().map(|key| key.column).collect(), last: None },
        }
    }

    /// The number that `column` has on the tape.
    pub fn add(&mut self, column: Column) -> usize {
        if let Some(index) =
            self.columns.iter().position(|slot| slot.column == column && !is_volatile(&column))
        {
            return self.input_types.len() + index;
        }
        if let Column::Value(expression) | Column::Optional(expression) = &column
            && let Some(index) = expression.as_column()
        {
            return index;
        }
        self.columns.push(Slot { column, count: 0 });
        self.input_types.len() + self.columns.len() - 1
    }

    /// What the caller of [`Self::extend`] must compute.
    pub fn arguments(&self) -> Vec<Expression> {
        let argument = |slot: &Slot| match &slot.column {
            Column::Optional(_) if self.is_deferring => None,
            Column::Value(value) | Column::Optional(value) => Some(value.clone()),
            _ => None,
        };
        self.columns.iter().filter_map(argument).collect()
    }

    /// What is to be computed in place of reading `column`, if it has been deferred.
    pub fn deferred(&self, column: usize) -> Option<&Expression> {
        match &self.columns[column.checked_sub(self.input_types.len())?].column {
            Column::Optional(value) if self.is_deferring => Some(value),
            _ => None,
        }
    }

    /// One column's value in each of `rows`, and null for `None`.
    pub fn gather(&self, column: usize, rows: &[Option<usize>], tape: &mut Tape) -> Result<ArrayRef> {
        let Some(value) = self.deferred(column) else { return tape.gather(column, rows) };
        let wanted: Vec<_> = rows.iter().copied().filter(Option::is_some).collect();
        let read: Vec<_> = value.columns().into_iter().collect();
        let inputs = read.iter().map(|&column| tape.gather(column, &wanted)).collect::<Result<_>>()?;
        let schema = schema_of(read.iter().map(|&column| self.input_types[column].clone()));
        let value = value.with_columns_moved(&|column| read.partition_point(|&other| other < column));
        let values = Evaluator::new(&value)?.evaluate(&batch_of(&schema, inputs, wanted.len())?)?;
        let mut next = 0..;
        let places: UInt32Array = rows.iter().map(|row| row.and_then(|_| next.next())).collect();
        Ok(take(&values, &places)?)
    }

    pub fn schema(&self) -> SchemaRef {
        let added = self.columns.iter().map(|slot| match &slot.column {
            Column::Value(expression) | Column::Optional(expression) => expression.data_type.clone(),
            _ => COORDINATE_TYPE,
        });
        schema_of(self.input_types.iter().cloned().chain(added))
    }

    /// The batch with its derived columns, and the rows in it that start a partition.
    pub fn extend(
        &mut self,
        batch: &RecordBatch,
        arguments: Vec<ArrayRef>,
    ) -> Result<(RecordBatch, BooleanBuffer)> {
        let mut arguments = arguments.into_iter();
        let starts = self.partition_changes.next(batch)?;
        let mut columns = batch.columns().to_vec();
        for Slot { column, count } in &mut self.columns {
            let values = match &*column {
                Column::Optional(value) if self.is_deferring => {
                    columns.push(new_null_array(&value.data_type, batch.num_rows()));
                    continue;
                }
                Column::Value(_) | Column::Optional(_) => {
                    columns.extend(arguments.next().as_ref().map(batch::detach_column).transpose()?);
                    continue;
                }
                Column::PeerGroup => running_count(&(&starts | &self.order_changes.next(batch)?), count),
                Column::Coordinate(key) => coordinates(batch.column(key.column), *key)?.into(),
                Column::ValuesSoFar(column) => match columns[*column].logical_nulls() {
                    Some(nulls) => values_so_far(nulls.iter(), count),
                    None => values_so_far(std::iter::repeat_n(true, batch.num_rows()), count),
                },
            };
            columns.push(Arc::new(Decimal128Array::new(values, None)));
        }
        Ok((batch_of(&self.schema(), columns, batch.num_rows())?, starts))
    }
}

fn is_volatile(column: &Column) -> bool {
    matches!(column, Column::Value(expression) | Column::Optional(expression) if expression.is_volatile())
}

fn running_count(flags: &BooleanBuffer, count: &mut i128) -> ScalarBuffer<i128> {
    let counted = flags.iter().map(|flag| {
        *count += i128::from(flag);
        *count
    });
    counted.collect()
}

fn values_so_far(valid: impl Iterator<Item = bool>, count: &mut i128) -> ScalarBuffer<i128> {
    let counted = valid.map(|valid| {
        *count += i128::from(valid);
        2 * *count - i128::from(valid)
    });
    counted.collect()
}

/// Finds the rows that differ in some columns from the row before. The very first row does.
struct Changes {
    columns: Vec<usize>,
    last: Option<Vec<ArrayRef>>,
}

impl Changes {
    fn next(&mut self, batch: &RecordBatch) -> Result<BooleanBuffer> {
        let pairs = batch.num_rows() - 1;
        let (mut first, mut rest) = (self.last.is_none(), BooleanBuffer::new_unset(pairs));
        let mut last = Vec::new();
        for (position, column) in batch::pick(batch, &self.columns).iter().map(normalize).enumerate() {
            if let Some(before) = &self.last {
                first |= differ(&before[position], &column.slice(0, 1))?.value(0);
            }
            rest = &rest | &differ(&column.slice(0, pairs), &column.slice(1, pairs))?;
            last.push(own_strings(column.slice(pairs, 1))?);
        }
        self.last = Some(last);
        let mut changes = BooleanBufferBuilder::new(batch.num_rows());
        changes.append(first);
        changes.append_buffer(&rest);
        Ok(changes.finish())
    }
}

fn differ(left: &ArrayRef, right: &ArrayRef) -> Result<BooleanBuffer> {
    if !left.data_type().is_nested() && !left.data_type().is_null() {
        return Ok(distinct(left, right)?.into_parts().0);
    }
    let compare = make_comparator(left, right, SortOptions::default())?;
    Ok(BooleanBuffer::collect_bool(left.len(), |row| compare(row, row).is_ne()))
}
