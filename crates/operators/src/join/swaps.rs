//! Moves the few probe rows that found no key to the end of their batch, in place.
//!
//! The rest are then a slice, and need not be gathered. In a join on a foreign key nearly every row
//! matches, and one that does not would otherwise have every probe column copied.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, ArrowPrimitiveType, AsArray, BooleanArray, BooleanBufferBuilder, GenericByteViewArray,
    PrimitiveArray, UInt32Array, downcast_primitive,
};
use arrow::buffer::{BooleanBuffer, NullBuffer, ScalarBuffer};
use arrow::datatypes::{ArrowNativeType, BinaryViewType, ByteViewType, DataType, StringViewType};
use crossdock_batch::{Batch, Column, Integers, Uuids, Values, flags_of, take};
use crossdock_protocol::Result;

use super::index::{Hits, NO_ROW};

/// With more than one row in this many to move, gathering is as quick.
const ROWS_FOR_EACH_MISS: usize = 8;

/// Pairs of rows that are to change places. No row is in two.
type Swaps = [(usize, usize)];

/// `found` has each row's first build row, or `NO_ROW`. The batch comes back in an order that suits the hits.
pub(super) fn hits_first(rows: Batch, mut found: Vec<u32>) -> Result<(Batch, Hits)> {
    let missed = flags_of(&found, |row| row == NO_ROW);
    let count = found.len() - missed.count_set_bits();
    let misses = found.len() - count;
    if misses * ROWS_FOR_EACH_MISS > found.len() || (misses > 0 && rows.selection().is_some()) {
        return Ok((rows, Hits::among(&found)));
    }
    let late_hits = (count..found.len()).filter(|&row| !missed.value(row));
    let swaps: Vec<_> = missed.set_indices().zip(late_hits).collect();
    swap(&mut found, &swaps);
    found.truncate(count);
    let hits = Hits { probe: (0..count as u32).collect(), first: found };
    if swaps.is_empty() {
        return Ok((rows, hits));
    }
    let schema = rows.schema().clone();
    let columns = rows.columns()?;
    drop(rows);
    let columns = columns.into_iter().map(|column| swapped(column, &swaps)).collect::<Result<_>>()?;
    Ok((Batch::new(&schema, columns, count + misses), hits))
}

/// The column is dropped before its values are changed, so that they need not be copied.
fn swapped(column: Column, swaps: &Swaps) -> Result<Column> {
    let data_type = column.data_type().clone();
    Ok(match column {
        Column::Flat(array) => swapped_array(array, swaps)?.into(),
        Column::Constant(_) => column,
        Column::Narrow(narrow) => {
            let integers = narrow.integers().clone();
            drop(narrow);
            Column::narrow(data_type, swapped_integers(integers, swaps))
        }
        Column::Templated(text) => {
            let template = text.template().clone();
            let numbers = text.numbers().clone();
            drop(text);
            Column::templated(template, swapped_integers(numbers, swaps))
        }
        Column::Uuids(uuids) => {
            let ten = uuids.ten();
            let nulls = swapped_nulls(uuids.nulls().cloned(), swaps);
            let values = uuids.values().clone();
            drop(uuids);
            Column::Uuids(Uuids::new(ten, swapped_values(values, swaps), nulls))
        }
        Column::Dictionary(dictionary) => {
            let entries = dictionary.entries().clone();
            let nulls = swapped_nulls(dictionary.nulls().cloned(), swaps);
            let codes = dictionary.codes().clone();
            drop(dictionary);
            Column::dictionary(entries, swapped_values(codes, swaps), nulls)
        }
    })
}

fn swapped_integers(integers: Integers, swaps: &Swaps) -> Integers {
    let nulls = swapped_nulls(integers.nulls().cloned(), swaps);
    let bounds = integers.bounds();
    let values = integers.values().clone();
    drop(integers);
    match values {
        Values::I32(values) => Integers::new(swapped_values(values, swaps), nulls, bounds),
        Values::I64(values) => Integers::new(swapped_values(values, swaps), nulls, bounds),
    }
}

fn swapped_array(column: ArrayRef, swaps: &Swaps) -> Result<ArrayRef> {
    macro_rules! primitive {
        ($type:ty) => {
            swapped_primitives::<$type>(column, swaps)
        };
    }
    let data_type = column.data_type().clone();
    Ok(downcast_primitive! {
        data_type => (primitive),
        DataType::Utf8View => swapped_views::<StringViewType>(column, swaps),
        DataType::BinaryView => swapped_views::<BinaryViewType>(column, swaps),
        DataType::Boolean => {
            let (values, nulls) = column.as_boolean().clone().into_parts();
            Arc::new(BooleanArray::new(swapped_bits(&values, swaps), swapped_nulls(nulls, swaps)))
        }
        _ => {
            let mut order: Vec<u32> = (0..column.len() as u32).collect();
            swap(&mut order, swaps);
            take(&column, &UInt32Array::from(order))?
        }
    })
}

fn swapped_primitives<T: ArrowPrimitiveType>(column: ArrayRef, swaps: &Swaps) -> ArrayRef {
    let (data_type, values, nulls) = column.as_primitive::<T>().clone().into_parts();
    drop(column);
    Arc::new(
        PrimitiveArray::<T>::new(swapped_values(values, swaps), swapped_nulls(nulls, swaps))
            .with_data_type(data_type),
    )
}

fn swapped_views<T: ByteViewType>(column: ArrayRef, swaps: &Swaps) -> ArrayRef {
    let (views, buffers, nulls) = column.as_byte_view::<T>().clone().into_parts();
    drop(column);
    let (views, nulls) = (swapped_values(views, swaps), swapped_nulls(nulls, swaps));
    // SAFETY: these are the views of a valid array, in another order, with the same buffers.
    Arc::new(unsafe { GenericByteViewArray::<T>::new_unchecked(views, buffers, nulls) })
}

/// Values that something else still refers to are copied first.
fn swapped_values<T: ArrowNativeType>(values: ScalarBuffer<T>, swaps: &Swaps) -> ScalarBuffer<T> {
    let mut values = Vec::from(values);
    swap(&mut values, swaps);
    values.into()
}

fn swapped_nulls(nulls: Option<NullBuffer>, swaps: &Swaps) -> Option<NullBuffer> {
    nulls.map(|nulls| NullBuffer::new(swapped_bits(nulls.inner(), swaps)))
}

fn swapped_bits(bits: &BooleanBuffer, swaps: &Swaps) -> BooleanBuffer {
    let mut swapped = BooleanBufferBuilder::new(bits.len());
    swapped.append_buffer(bits);
    for &(one, other) in swaps {
        swapped.set_bit(one, bits.value(other));
        swapped.set_bit(other, bits.value(one));
    }
    swapped.finish()
}

fn swap<T>(values: &mut [T], swaps: &Swaps) {
    swaps.iter().for_each(|&(one, other)| values.swap(one, other));
}
