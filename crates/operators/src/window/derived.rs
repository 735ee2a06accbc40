//! The columns that are added to each batch as it arrives, and where its partitions start.
//!
//! Arguments are evaluated once, here, however often a row is read afterwards. The other derived
//! columns never decrease within a partition, so that a row can be found by searching for its value.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, BooleanBufferBuilder, Decimal128Array, RecordBatch, make_comparator};
use arrow::buffer::{BooleanBuffer, ScalarBuffer};
use arrow::compute::SortOptions;
use arrow::compute::kernels::cmp::distinct;
use arrow::datatypes::{DataType, Decimal128Type, DecimalType, SchemaRef};
use crossdock_expression::Evaluator;
use crossdock_keys::normalize;
use crossdock_plan::{Expression, SortKey, Window, batch_of, schema_of};
use crossdock_protocol::{ErrorKind, Result};

use super::coordinates::coordinates;
use crate::batch;

/// Only a container for 128-bit integers.
const COORDINATE_TYPE: DataType = Decimal128Type::DEFAULT_TYPE;

#[derive(PartialEq)]
pub(super) enum Column {
    Value(Expression),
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
    columns: Vec<Slot>,
    partition_changes: Changes,
    order_changes: Changes,
}

struct Slot {
    column: Column,
    evaluator: Option<Evaluator>,
    /// Where a running count has got to.
    count: i128,
}

impl Derived {
    pub fn new(plan: &Window) -> Self {
        Self {
            input_types: plan.input.types(),
            order: plan.order.clone(),
            columns: Vec::new(),
            partition_changes: Changes { columns: plan.partition.clone(), last: None },
            order_changes: Changes { columns: plan.order.iter().map(|key| key.column).collect(), last: None },
        }
    }

    /// The number that `column` has on the tape.
    pub fn add(&mut self, column: Column) -> Result<usize> {
        if let Some(index) =
            self.columns.iter().position(|slot| slot.column == column && !is_volatile(&column))
        {
            return Ok(self.input_types.len() + index);
        }
        let evaluator = match &column {
            Column::Value(expression) => match expression.as_column() {
                Some(index) => return Ok(index),
                None => Some(Evaluator::new(expression)?),
            },
            _ => None,
        };
        self.columns.push(Slot { column, evaluator, count: 0 });
        Ok(self.input_types.len() + self.columns.len() - 1)
    }

    pub fn schema(&self) -> SchemaRef {
        let added = self.columns.iter().map(|slot| match &slot.column {
            Column::Value(expression) => expression.data_type.clone(),
            _ => COORDINATE_TYPE,
        });
        schema_of(self.input_types.iter().cloned().chain(added))
    }

    /// The batch with its derived columns, and the rows in it that start a partition.
    pub fn extend(&mut self, batch: &RecordBatch) -> Result<(RecordBatch, BooleanBuffer)> {
        let starts = self.partition_changes.next(batch)?;
        let mut columns = batch.columns().to_vec();
        for Slot { column, evaluator, count } in &mut self.columns {
            let values = match (&*column, evaluator) {
                (_, Some(evaluator)) => {
                    columns.push(batch::detach_column(&evaluator.evaluate(batch)?)?);
                    continue;
                }
                (Column::PeerGroup, _) => running_count(&(&starts | &self.order_changes.next(batch)?), count),
                (Column::Coordinate(key), _) => coordinates(batch.column(key.column), *key)?.into(),
                (Column::ValuesSoFar(column), _) => match columns[*column].logical_nulls() {
                    Some(nulls) => values_so_far(nulls.iter(), count),
                    None => values_so_far(std::iter::repeat_n(true, batch.num_rows()), count),
                },
                (Column::Value(_), None) => {
                    return Err(ErrorKind::Internal.with("an argument has no evaluator"));
                }
            };
            columns.push(Arc::new(Decimal128Array::new(values, None)));
        }
        Ok((batch_of(&self.schema(), columns, batch.num_rows())?, starts))
    }
}

fn is_volatile(column: &Column) -> bool {
    matches!(column, Column::Value(expression) if expression.is_volatile())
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
            last.push(batch::own_strings(column.slice(pairs, 1))?);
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
