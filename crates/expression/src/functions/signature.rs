//! The types that a function takes and gives, and the choice among its overloads.

use std::sync::Arc;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType::{self, *};
use arrow::datatypes::TimeUnit;
use crossdock_plan::{Extension, is_decimal_or_numeric, is_number};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use datafusion_expr::ScalarUDF;

use super::arguments::Arguments;
use super::calendar::zoned_timestamp;
use crate::kernels::temporal::INTERVAL;

#[derive(Debug)]
pub struct Function {
    /// Separated by spaces. The first is the one that plans use.
    pub(super) names: &'static str,
    overloads: Vec<Overload>,
    /// It may give another result each time that it is called.
    pub is_volatile: bool,
    /// Its entry in `docs/functions.md`, which has the functions that PostgreSQL lacks.
    pub example: Option<Example>,
}

#[derive(Debug)]
pub struct Example {
    /// An expression, which a test runs to find the result that the manual shows.
    pub call: &'static str,
    /// What the example does not show.
    pub note: &'static str,
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) enum Parameter {
    Boolean,
    /// Any integer, as a `bigint`.
    Integer,
    /// Any integer, as it is.
    SizedInteger,
    /// A decimal or a `Numeric`, and not an integer.
    Decimal,
    /// A decimal or an integer, as a decimal.
    Numeric,
    /// The same, or a `Numeric` as it is.
    Exact,
    /// Any number, as it is.
    Number,
    Real,
    /// Any number, as a double.
    Float,
    Text,
    Bytes,
    Date,
    Time,
    /// A timestamp, with or without a zone. A date is taken for its midnight in the session's zone.
    Timestamp,
    Interval,
    List,
    Map,
    /// Any value, as it is. A null here does not make the result null.
    Any,
    /// Any number of values of any types. It comes last.
    Rest,
}

#[derive(Clone, Debug)]
pub(super) enum Returns {
    Always(DataType),
    SameAs(usize),
    /// From the arguments' types, and the values of those that are constant.
    Computed(fn(&[DataType], &[Option<&ScalarValue>]) -> DataType),
}

#[derive(Debug)]
pub(super) enum Kernel {
    Own(fn(&Arguments) -> Result<ArrayRef>),
    Library(Arc<ScalarUDF>),
    /// An aggregate or a window function, which an operator computes.
    None,
}

#[derive(Debug)]
pub(super) struct Overload {
    pub parameters: &'static [Parameter],
    optional: usize,
    returns: Returns,
    pub kernel: Kernel,
}

/// The overload that a call means.
pub struct Resolved<'a> {
    pub(super) overload: &'a Overload,
    /// What each argument must be converted to.
    pub parameters: Vec<DataType>,
}

pub(super) fn overload(
    parameters: &'static [Parameter],
    returns: Returns,
    kernel: fn(&Arguments) -> Result<ArrayRef>,
) -> Overload {
    Overload { kernel: Kernel::Own(kernel), ..declared(parameters, returns) }
}

pub(super) fn declared(parameters: &'static [Parameter], returns: Returns) -> Overload {
    Overload { parameters, optional: 0, returns, kernel: Kernel::None }
}

pub(super) fn builtin(names: &'static str, overloads: impl Into<Vec<Overload>>) -> Function {
    Function { names, overloads: overloads.into(), is_volatile: false, example: None }
}

/// A function that the binder restates by others, so that no plan names it.
pub(super) fn restated(names: &'static str) -> Function {
    builtin(names, [])
}

impl Function {
    pub fn name(&self) -> &'static str {
        self.names.split(' ').next().unwrap_or_default()
    }

    pub fn aliases(&self) -> impl Iterator<Item = &'static str> {
        self.names.split(' ').skip(1)
    }

    pub(super) fn example(self, call: &'static str, note: &'static str) -> Self {
        Self { example: Some(Example { call, note }), ..self }
    }

    pub(super) fn volatile(self) -> Self {
        Self { is_volatile: true, ..self }
    }

    /// A quoted literal or a parameter that has no type yet is given as `Null`. If there is none, the first
    /// overload that accepts the arguments is chosen.
    pub fn resolve(&self, arguments: &[DataType]) -> Option<Resolved<'_>> {
        let accepted =
            |overload| Some(Resolved { overload, parameters: Overload::accept(overload, arguments)? });
        let mut candidates = self.overloads.iter().filter_map(accepted);
        if !arguments.contains(&Null) {
            return candidates.next();
        }
        // As in PostgreSQL: keep the most types, and then read the rest as text, or else as doubles.
        candidates.min_by_key(|candidate| {
            let count = |test: fn(&DataType, &DataType) -> bool| {
                arguments.iter().zip(&candidate.parameters).filter(|(from, to)| test(from, to)).count()
            };
            (
                count(|from, to| from != to && *from != Null && !(from.is_integer() && to.is_integer())),
                count(|from, to| *from == Null && *to != Utf8View),
                count(|from, to| *from == Null && *to != Float64),
            )
        })
    }
}

impl Resolved<'_> {
    /// `constants` has the value of each argument that is a constant.
    pub fn result(&self, constants: &[Option<&ScalarValue>]) -> DataType {
        match &self.overload.returns {
            Returns::Always(data_type) => data_type.clone(),
            Returns::SameAs(index) => self.parameters[*index].clone(),
            Returns::Computed(compute) => compute(&self.parameters, constants),
        }
    }
}

impl Overload {
    /// The last `count` parameters may be left out.
    pub fn optional(self, count: usize) -> Self {
        Self { optional: count, ..self }
    }

    pub fn computed_by(self, function: Arc<ScalarUDF>) -> Self {
        Self { kernel: Kernel::Library(function), ..self }
    }

    fn accept(&self, arguments: &[DataType]) -> Option<Vec<DataType>> {
        let rest = self.parameters.last().filter(|last| **last == Parameter::Rest);
        let required = self.parameters.len() - self.optional - usize::from(rest.is_some());
        if arguments.len() < required {
            return None;
        }
        let accept = |(index, argument)| self.parameters.get::<usize>(index).or(rest)?.accept(argument);
        arguments.iter().enumerate().map(accept).collect()
    }
}

impl Parameter {
    fn accept(self, argument: &DataType) -> Option<DataType> {
        let (accepted, converted) = match (self, argument) {
            (Self::Rest | Self::Any, _)
            | (Self::List, List(_))
            | (Self::Map, Map(..))
            | (Self::Numeric | Self::Decimal | Self::Exact, Decimal128(..))
            | (Self::Timestamp, Timestamp(..)) => (true, argument.clone()),
            (Self::Boolean, _) => (*argument == Boolean, Boolean),
            (Self::Integer, _) | (Self::SizedInteger, Null) => (argument.is_integer(), Int64),
            (Self::SizedInteger, _) => (argument.is_integer(), argument.clone()),
            (Self::Decimal | Self::Exact, _) if is_decimal_or_numeric(argument) => (true, argument.clone()),
            (Self::Decimal, _) => (false, Decimal128(20, 0)),
            (Self::Numeric | Self::Exact, _) => (argument.is_integer(), Decimal128(20, 0)),
            (Self::Real, _) => (*argument == Float32, Float32),
            (Self::Float, _) | (Self::Number, Null) => (is_number(argument), Float64),
            (Self::Number, _) => (is_number(argument), argument.clone()),
            (Self::Text, _) => {
                (argument.is_string() || Extension::of(argument).is_some_and(Extension::is_string), Utf8View)
            }
            (Self::Bytes, _) => (*argument == BinaryView, BinaryView),
            (Self::Date, _) => (*argument == Date32, Date32),
            (Self::Time, _) => (matches!(argument, Time64(_)), Time64(TimeUnit::Microsecond)),
            (Self::Map, _) => (false, crossdock_plan::map_of(Utf8View, Utf8View)),
            (Self::List, _) => (false, DataType::new_list(Utf8View, true)),
            (Self::Timestamp, _) => (*argument == Date32, zoned_timestamp()),
            (Self::Interval, _) => (matches!(argument, Interval(_)), INTERVAL),
        };
        (accepted || argument.is_null()).then_some(converted)
    }
}
