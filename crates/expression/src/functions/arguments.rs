//! What a scalar function's kernel is given, and the usual ways to build its result.

use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, PrimitiveArray, StringViewBuilder};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Field};
use crossdock_plan::number::{Number, Numbers, Small};
use crossdock_protocol::{ErrorKind, Result};

pub(super) use super::compiled::Compiled;
use crate::cast;
use crate::value::{NOTHING, Value};

/// A kernel's arguments, of its parameters' types. A row is null if one is, other than `Any` and the `Rest`.
pub(super) struct Arguments {
    pub values: Vec<Value>,
    pub rows: usize,
    pub nulls: Option<NullBuffer>,
    pub result: DataType,
}

impl Arguments {
    /// Reads one argument by row. If it was left out, every row has zero.
    pub fn read<T: ArrowPrimitiveType>(&self, index: usize) -> impl Fn(usize) -> T::Native {
        let found =
            self.values.get(index).map(|value| (value, &value.array.as_primitive::<T>().values()[..]));
        move |row| found.map_or_else(Default::default, |(value, values)| values[value.index(row)])
    }

    /// Reads one argument by row. If it was left out, every row has an empty string.
    pub fn text<'a>(&'a self, index: usize) -> impl Fn(usize) -> &'a str {
        let found = self.values.get(index).map(|value| (value, value.array.as_string_view()));
        move |row| found.map_or(NOTHING, |(value, strings)| strings.value(value.index(row)))
    }

    /// Reads one argument by row. It is a decimal or a `Numeric`.
    pub fn numbers(&self, index: usize) -> Result<impl Fn(usize) -> Number> {
        let value = &self.values[index];
        let numbers = Numbers::of(&value.array)?;
        Ok(move |row| numbers.get(value.index(row)))
    }

    /// The same for the rows whose digits fit 128 bits.
    pub fn small_numbers(&self, index: usize) -> Result<impl Fn(usize) -> Option<Small>> {
        let value = &self.values[index];
        let numbers = Numbers::of(&value.array)?;
        Ok(move |row| numbers.small(value.index(row)))
    }

    /// The first argument, with a value for each row.
    pub fn first(&self) -> Result<ArrayRef> {
        self.values[0].clone().into_array(self.rows)
    }

    /// A boolean argument of one row, which is false if it was left out.
    pub fn flag(&self, index: usize, row: usize) -> bool {
        self.values.get(index).is_some_and(|value| value.array.as_boolean().value(value.index(row)))
    }

    /// Reads an `Any` argument as text. If it was left out, every row has a null.
    pub fn nullable_text(&self, index: usize) -> Result<NullableText> {
        let value = self.values.get(index).cloned().unwrap_or_else(|| Value::null(&DataType::Utf8View));
        value.map(|array| cast(array, &DataType::Utf8View)).map(NullableText)
    }

    pub fn is_null(&self, row: usize) -> bool {
        self.nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
    }

    #[inline]
    pub fn map<T: ArrowPrimitiveType>(
        &self,
        mut kernel: impl FnMut(usize) -> Result<T::Native>,
    ) -> Result<ArrayRef> {
        let mut values = vec![T::Native::default(); self.rows];
        for (row, value) in values.iter_mut().enumerate().filter(|(row, _)| !self.is_null(*row)) {
            *value = kernel(row)?;
        }
        Ok(Arc::new(
            PrimitiveArray::<T>::new(values.into(), self.nulls.clone()).with_data_type(self.result.clone()),
        ))
    }

    /// For a kernel that may give a null.
    pub fn collect<T, Values: FromIterator<Option<T>> + Array + 'static>(
        &self,
        mut kernel: impl FnMut(usize) -> Result<Option<T>>,
    ) -> Result<ArrayRef> {
        let values = (0..self.rows).map(|row| if self.is_null(row) { Ok(None) } else { kernel(row) });
        Ok(Arc::new(values.collect::<Result<Values>>()?))
    }

    /// The kernel adds a row's elements to those of the rows before, or returns `false` for a null.
    pub fn map_lists<T>(
        &self,
        mut kernel: impl FnMut(usize, &mut Vec<T>) -> Result<bool>,
        finish: impl FnOnce(Vec<T>) -> Result<ArrayRef>,
    ) -> Result<ArrayRef> {
        let (mut elements, mut offsets, mut valid) = (Vec::new(), vec![0], Vec::new());
        for row in 0..self.rows {
            valid.push(!self.is_null(row) && kernel(row, &mut elements)?);
            offsets.push(
                i32::try_from(elements.len())
                    .map_err(|_| ErrorKind::OutOfMemory.with("arrays are too long"))?,
            );
        }
        let elements = finish(elements)?;
        let field = Arc::new(Field::new_list_field(elements.data_type().clone(), true));
        Ok(Arc::new(ListArray::try_new(
            field,
            OffsetBuffer::new(offsets.into()),
            elements,
            Some(valid.into()),
        )?))
    }

    /// The kernel writes to an empty string, and returns `false` for a null.
    pub fn map_text(&self, mut kernel: impl FnMut(usize, &mut String) -> Result<bool>) -> Result<ArrayRef> {
        let (mut builder, mut text) = (StringViewBuilder::with_capacity(self.rows), String::new());
        for row in 0..self.rows {
            text.clear();
            match !self.is_null(row) && kernel(row, &mut text)? {
                true => builder.try_append_value(&text)?,
                false => builder.append_null(),
            }
        }
        Ok(Arc::new(builder.finish()))
    }
}

pub(super) struct NullableText(Value);

impl NullableText {
    pub fn get(&self, row: usize) -> Option<&str> {
        let (texts, index) = (self.0.array.as_string_view(), self.0.index(row));
        texts.is_valid(index).then(|| texts.value(index))
    }
}
