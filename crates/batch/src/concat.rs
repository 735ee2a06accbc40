//! Joins columns end to end.

use std::sync::Arc;

use arrow::array::NullBufferBuilder;
use arrow::buffer::NullBuffer;
use crossdock_protocol::Result;

use crate::column::{Column, flatten_all};
use crate::integers::{Bounds, Integers, Width};
use crate::uuids::Uuids;
use crate::with_values;

impl Column {
    /// Keeps an encoding that all the parts share. There is at least one part.
    pub fn concat(parts: &[Self]) -> Result<Self> {
        if let [only] = parts {
            return Ok(only.clone());
        }
        if let Some(column) = concat_encoded(parts) {
            return Ok(column);
        }
        let arrays = flatten_all(parts)?;
        Ok(Self::Flat(arrow::compute::concat(&arrays.iter().map(AsRef::as_ref).collect::<Vec<_>>())?))
    }
}

fn concat_encoded(parts: &[Column]) -> Option<Column> {
    let all_nulls = || concat_nulls(parts.iter().map(|part| (part.len(), part.nulls())));
    match parts.first()? {
        Column::Narrow(first) => {
            let integers = parts.iter().map(Column::integers).collect::<Option<Vec<_>>>()?;
            Some(Column::narrow(first.data_type.clone(), Integers::concat(&integers)))
        }
        Column::Templated(first) => {
            let numbers = parts.iter().map(|part| match part {
                Column::Templated(part) if part.template == first.template => Some(part.numbers.clone()),
                _ => None,
            });
            let numbers = numbers.collect::<Option<Vec<_>>>()?;
            Some(Column::templated(first.template.clone(), Integers::concat(&numbers)))
        }
        Column::Uuids(first) => {
            let values = parts.iter().map(|part| match part {
                Column::Uuids(part) if part.ten() == first.ten() => Some(&part.values()[..]),
                _ => None,
            });
            let values = values.collect::<Option<Vec<_>>>()?.concat();
            Some(Column::Uuids(Uuids::new(first.ten(), values, all_nulls())))
        }
        Column::Dictionary(first) => {
            let codes = parts.iter().map(|part| match part {
                Column::Dictionary(part) if Arc::ptr_eq(part.entries(), first.entries()) => {
                    Some(&part.codes()[..])
                }
                _ => None,
            });
            let codes = codes.collect::<Option<Vec<_>>>()?.concat();
            Some(Column::dictionary(first.entries().clone(), codes.into(), all_nulls()))
        }
        Column::Flat(_) | Column::Constant(_) => None,
    }
}

impl Integers {
    /// Always copies the values, at the least width that their bounds allow.
    pub fn concat(parts: &[Self]) -> Self {
        fn at_width<T: Width>(parts: &[Integers]) -> Vec<T> {
            let mut all = Vec::with_capacity(parts.iter().map(Integers::len).sum());
            for part in parts {
                with_values!(part, |values| all
                    .extend(values.iter().map(|&value| T::truncate(Width::widen(value)))));
            }
            all
        }
        let bounds = parts.iter().map(Integers::bounds).reduce(Bounds::union).unwrap_or_default();
        let nulls = concat_nulls(parts.iter().map(|part| (part.len(), part.nulls().cloned())));
        match bounds.fits_i32() {
            true => Integers::new(at_width::<i32>(parts), nulls, bounds),
            false => Integers::new(at_width::<i64>(parts), nulls, bounds),
        }
    }
}

/// Each part is a number of rows and their nulls.
pub fn concat_nulls(parts: impl Iterator<Item = (usize, Option<NullBuffer>)> + Clone) -> Option<NullBuffer> {
    let mut all = NullBufferBuilder::new(parts.clone().map(|(rows, _)| rows).sum());
    for (rows, nulls) in parts {
        match nulls {
            Some(nulls) => all.append_buffer(&nulls),
            None => all.append_n_non_nulls(rows),
        }
    }
    all.finish()
}
