//! Scalar functions of our own, where the library lacks one or disagrees with PostgreSQL.
//!
//! Each is a list of overloads, of which the first that accepts the arguments' types is used.

use std::hash::{Hash, Hasher};
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, ListArray, PrimitiveArray, StringViewBuilder};
use arrow::buffer::{NullBuffer, OffsetBuffer};
use arrow::datatypes::{ArrowPrimitiveType, DataType, Field, FieldRef};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::{ScalarValue, plan_err};
use datafusion_expr::{
    ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF, ScalarUDFImpl, Signature, Volatility,
};

use super::calendar::zoned_timestamp;
use crate::cast::cast;
use crate::kernels::temporal::{INTERVAL, TIMESTAMP};
use crate::value::{NOTHING, Value};

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Parameter {
    /// Any integer, as a `bigint`.
    Integer,
    /// Any integer, as it is.
    SizedInteger,
    /// A decimal or an integer, as a decimal.
    Numeric,
    Real,
    /// Any number, as a double.
    Float,
    Text,
    Bytes,
    Date,
    Time,
    /// A timestamp, with or without a zone, or a date.
    Timestamp,
    Interval,
    List,
    /// Any value, as it is. A null here does not make the result null.
    Any,
    /// Any number of values of any types. It comes last.
    Rest,
}

#[derive(Debug)]
pub(super) enum Returns {
    Always(DataType),
    SameAs(usize),
    /// From the arguments' types, and the values of those that are constant.
    Computed(fn(&[DataType], &[Option<&ScalarValue>]) -> DataType),
}

#[derive(Debug)]
pub(super) struct Overload {
    parameters: &'static [Parameter],
    optional: usize,
    returns: Returns,
    kernel: fn(&Arguments) -> Result<ArrayRef>,
}

pub(super) fn overload(
    parameters: &'static [Parameter],
    returns: Returns,
    kernel: fn(&Arguments) -> Result<ArrayRef>,
) -> Overload {
    Overload { parameters, optional: 0, returns, kernel }
}

/// `names` are separated by spaces. The first is the one that plans use.
pub(super) fn builtin(names: &'static str, overloads: impl Into<Vec<Overload>>) -> ScalarUDF {
    let (name, aliases) = names.split_once(' ').unwrap_or((names, ""));
    let signature = Signature::user_defined(Volatility::Immutable);
    ScalarUDF::from(Builtin { name, overloads: overloads.into(), signature })
        .with_aliases(aliases.split_whitespace())
}

impl Parameter {
    fn accept(self, argument: &DataType) -> Option<DataType> {
        use DataType::*;
        let (accepted, converted) = match (self, argument) {
            (Self::Rest | Self::Any, _)
            | (Self::List, List(_))
            | (Self::Numeric, Decimal128(..))
            | (Self::Timestamp, Timestamp(..)) => (true, argument.clone()),
            (Self::Integer, _) | (Self::SizedInteger, Null) => (argument.is_integer(), Int64),
            (Self::SizedInteger, _) => (argument.is_integer(), argument.clone()),
            (Self::Numeric, _) => (argument.is_integer(), Decimal128(20, 0)),
            (Self::Real, _) => (*argument == Float32, Float32),
            (Self::Float, _) => (argument.is_numeric(), Float64),
            (Self::Text, _) => (argument.is_string(), Utf8View),
            (Self::Bytes, _) => (*argument == BinaryView, BinaryView),
            (Self::Date, _) => (*argument == Date32, Date32),
            (Self::Time, _) => {
                (matches!(argument, Time64(_)), Time64(arrow::datatypes::TimeUnit::Microsecond))
            }
            (Self::List, _) => (false, DataType::new_list(Utf8View, true)),
            (Self::Timestamp, Null) => (true, zoned_timestamp()),
            (Self::Timestamp, _) => (*argument == Date32, TIMESTAMP),
            (Self::Interval, _) => (matches!(argument, Interval(_)), INTERVAL),
        };
        (accepted || argument.is_null()).then_some(converted)
    }
}

impl Overload {
    /// The last `count` parameters may be left out.
    pub fn optional(self, count: usize) -> Self {
        Self { optional: count, ..self }
    }

    fn accept(&self, arguments: &[DataType]) -> Option<Vec<DataType>> {
        let rest = self.parameters.last().filter(|last| **last == Parameter::Rest);
        let required = self.parameters.len() - self.optional - usize::from(rest.is_some());
        let accept = |(index, argument)| self.parameters.get::<usize>(index).or(rest)?.accept(argument);
        arguments
            .iter()
            .enumerate()
            .map(accept)
            .collect::<Option<_>>()
            .filter(|_| arguments.len() >= required)
    }
}

#[derive(Debug)]
struct Builtin {
    name: &'static str,
    overloads: Vec<Overload>,
    signature: Signature,
}

impl PartialEq for Builtin {
    fn eq(&self, other: &Self) -> bool {
        self.name == other.name
    }
}

impl Eq for Builtin {}

impl Hash for Builtin {
    fn hash<H: Hasher>(&self, state: &mut H) {
        self.name.hash(state);
    }
}

impl Builtin {
    fn resolve(&self, arguments: &[DataType]) -> datafusion_common::Result<(&Overload, Vec<DataType>)> {
        match self.overloads.iter().find_map(|overload| Some((overload, overload.accept(arguments)?))) {
            Some(resolved) => Ok(resolved),
            None => plan_err!("{} does not take these types", self.name),
        }
    }

    fn result(
        &self,
        arguments: &[DataType],
        constants: &[Option<&ScalarValue>],
    ) -> datafusion_common::Result<DataType> {
        let (overload, parameters) = self.resolve(arguments)?;
        Ok(match &overload.returns {
            Returns::Always(data_type) => data_type.clone(),
            Returns::SameAs(index) => parameters[*index].clone(),
            Returns::Computed(compute) => compute(&parameters, constants),
        })
    }
}

fn types_of(fields: &[FieldRef]) -> Vec<DataType> {
    fields.iter().map(|field| field.data_type().clone()).collect()
}

impl ScalarUDFImpl for Builtin {
    fn name(&self) -> &str {
        self.name
    }

    fn signature(&self) -> &Signature {
        &self.signature
    }

    fn coerce_types(&self, arguments: &[DataType]) -> datafusion_common::Result<Vec<DataType>> {
        Ok(self.resolve(arguments)?.1)
    }

    fn return_type(&self, arguments: &[DataType]) -> datafusion_common::Result<DataType> {
        self.result(arguments, &vec![None; arguments.len()])
    }

    fn return_field_from_args(&self, call: ReturnFieldArgs) -> datafusion_common::Result<FieldRef> {
        Ok(Arc::new(Field::new("", self.result(&types_of(call.arg_fields), call.scalar_arguments)?, true)))
    }

    fn invoke_with_args(&self, call: ScalarFunctionArgs) -> datafusion_common::Result<ColumnarValue> {
        let (overload, _) = self.resolve(&types_of(&call.arg_fields))?;
        let value = |argument: &ColumnarValue| match argument {
            ColumnarValue::Array(array) => Ok(Value::column(array.clone())),
            ColumnarValue::Scalar(scalar) => scalar.to_array().map(Value::constant),
        };
        let (values, rows) = (call.args.iter().map(value).collect::<Result<Vec<_>, _>>()?, call.number_rows);
        let strict = values
            .iter()
            .zip(overload.parameters)
            .filter(|(_, parameter)| !matches!(parameter, Parameter::Rest | Parameter::Any));
        let nulls = strict
            .fold(None, |nulls, (value, _)| NullBuffer::union(nulls.as_ref(), value.nulls(rows).as_ref()));
        let arguments = Arguments { values, rows, nulls, result: call.return_type().clone() };
        Ok(ColumnarValue::Array((overload.kernel)(&arguments)?))
    }
}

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

/// What an argument such as a pattern was last compiled to. It is nearly always a constant.
pub(super) struct Compiled<Source, T>(Option<(Source, T)>);

impl<Source: PartialEq + Copy, T> Compiled<Source, T> {
    pub fn new() -> Self {
        Self(None)
    }

    #[inline]
    pub fn get(&mut self, source: Source, compile: impl FnOnce(Source) -> Result<T>) -> Result<&mut T> {
        if self.0.as_ref().is_none_or(|(last, _)| *last != source) {
            self.0 = Some((source, compile(source)?));
        }
        self.0
            .as_mut()
            .map(|(_, compiled)| compiled)
            .ok_or_else(|| ErrorKind::Internal.with("nothing was compiled"))
    }
}
