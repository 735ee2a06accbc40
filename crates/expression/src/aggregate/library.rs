//! The long tail of aggregate functions, such as the approximate ones, from DataFusion.
//! Each group has an accumulator of its own.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt32Array, new_empty_array};
use arrow::buffer::BooleanBuffer;
use arrow::compute::take;
use arrow::datatypes::{DataType, Field, Schema};
use crossdock_plan::AggregateCall;
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use datafusion_expr::type_coercion::functions::fields_with_udf;
use datafusion_physical_expr::PhysicalExpr;
use datafusion_physical_expr::aggregate::{AggregateExprBuilder, AggregateFunctionExpr};
use datafusion_physical_expr::expressions::{Column, Literal};

use super::words::Words;
use super::{Function, capacity_bytes, for_each_row, grow_to, reserve_for};
use crate::cast::{canonical_type, cast};
use crate::{fold, functions};

type Single = Box<dyn datafusion_expr::Accumulator>;

pub(super) fn accumulator(call: &AggregateCall) -> Result<Box<dyn Function>> {
    let unknown = || ErrorKind::UndefinedFunction.with(format!("function {} does not exist", call.function));
    let declaration = functions().aggregate.get(&call.function).ok_or_else(unknown)?;
    let fields =
        call.arguments.iter().map(|argument| Arc::new(Field::new("", argument.data_type.clone(), true)));
    let fields = fields_with_udf(&fields.collect::<Vec<_>>(), declaration.as_ref())?;
    let mut arguments: Vec<Arc<dyn PhysicalExpr>> = Vec::new();
    for (index, (argument, field)) in call.arguments.iter().zip(&fields).enumerate() {
        arguments.push(match fold(argument).as_literal() {
            Some(constant) => Arc::new(Literal::new(constant.cast_to(field.data_type())?)),
            None => Arc::new(Column::new("", index)),
        });
    }
    let parameters = fields.iter().map(|field| field.data_type().clone()).collect();
    let mut builder = AggregateExprBuilder::new(declaration.clone(), arguments.clone());
    if let Some(key) = call.order.first().filter(|_| declaration.supports_within_group_clause()) {
        let options =
            arrow::compute::SortOptions { descending: key.descending, nulls_first: key.nulls_first };
        builder = builder
            .order_by(vec![datafusion_physical_expr::PhysicalSortExpr::new(arguments[0].clone(), options)]);
    }
    let function = builder.schema(Arc::new(Schema::new(fields))).alias(&call.function).build()?;
    let states = function.state_fields()?.iter().map(|field| field.data_type().clone()).collect();
    Ok(Box::new(Library { function, parameters, states, groups: Vec::new(), heap_bytes: 0 }))
}

struct Library {
    function: AggregateFunctionExpr,
    parameters: Vec<DataType>,
    states: Vec<DataType>,
    groups: Vec<Option<Single>>,
    heap_bytes: usize,
}

impl Library {
    fn with_group<T>(
        &mut self,
        group: usize,
        action: impl FnOnce(&mut Single) -> datafusion_common::Result<T>,
    ) -> Result<T> {
        let before = self.groups[group].as_ref().map_or(0, |single| single.size());
        let single = match &mut self.groups[group] {
            Some(single) => single,
            absent => absent.insert(self.function.create_accumulator()?),
        };
        let outcome = action(single)?;
        self.heap_bytes = (self.heap_bytes + single.size()).saturating_sub(before);
        Ok(outcome)
    }

    /// Hands each group its own rows of `columns`.
    fn feed(
        &mut self,
        columns: Vec<ArrayRef>,
        groups: &[u32],
        filter: Option<&BooleanBuffer>,
        action: fn(&mut Single, &[ArrayRef]) -> datafusion_common::Result<()>,
    ) -> Result<()> {
        let mut members = Vec::with_capacity(groups.len());
        for_each_row(groups, filter, |row, group| members.push((group, row as u32)));
        members.sort_unstable();
        for members in members.chunk_by(|left, right| left.0 == right.0) {
            let rows: UInt32Array = members.iter().map(|&(_, row)| row).collect();
            let columns =
                columns.iter().map(|column| take(column, &rows, None)).collect::<Result<Vec<_>, _>>()?;
            self.with_group(members[0].0, |single| action(single, &columns))?;
        }
        Ok(())
    }
}

fn converted(columns: &[ArrayRef], types: &[DataType]) -> Result<Vec<ArrayRef>> {
    columns.iter().zip(types).map(|(column, data_type)| cast(column, data_type)).collect()
}

fn column_of(values: Vec<ScalarValue>, data_type: &DataType) -> Result<ArrayRef> {
    let column =
        if values.is_empty() { new_empty_array(data_type) } else { ScalarValue::iter_to_array(values)? };
    cast(&column, &canonical_type(data_type))
}

impl Function for Library {
    fn reserve(&mut self, groups: usize) {
        reserve_for(&mut self.groups, groups);
    }

    fn grow(&mut self, groups: usize) {
        grow_to(&mut self.groups, groups, || None);
    }

    fn update(
        &mut self,
        _: Words,
        inputs: &[ArrayRef],
        groups: &[u32],
        filter: Option<&BooleanBuffer>,
    ) -> Result<()> {
        self.feed(converted(inputs, &self.parameters)?, groups, filter, |single, rows| {
            single.update_batch(rows)
        })
    }

    fn merge(&mut self, _: Words, states: &[ArrayRef], groups: &[u32]) -> Result<()> {
        self.feed(converted(states, &self.states)?, groups, None, |single, rows| single.merge_batch(rows))
    }

    fn states(&mut self, _: Words, groups: Range<usize>) -> Result<Vec<ArrayRef>> {
        let mut columns = vec![Vec::new(); self.states.len()];
        for group in groups {
            let state = self.with_group(group, |single| single.state())?;
            columns.iter_mut().zip(state).for_each(|(column, value)| column.push(value));
        }
        columns
            .into_iter()
            .zip(&self.states)
            .map(|(values, data_type)| column_of(values, data_type))
            .collect()
    }

    fn results(&mut self, _: Words, groups: Range<usize>) -> Result<ArrayRef> {
        let values =
            groups.map(|group| self.with_group(group, |single| single.evaluate())).collect::<Result<_>>()?;
        column_of(values, self.function.field().data_type())
    }

    fn clear(&mut self) {
        (self.groups, self.heap_bytes) = (Vec::new(), 0);
    }

    fn memory_bytes(&self) -> usize {
        // States are copied when they are emitted.
        capacity_bytes(&self.groups) + 2 * self.heap_bytes
    }
}
