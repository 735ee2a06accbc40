//! Lets a function that is written in SQL raise an error.

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::datatypes::DataType;
use crossdock_protocol::{Error, ErrorKind, Result};

use crate::functions::arguments::Arguments;
use crate::functions::signature::Parameter::{self, Any, Boolean, Text};
use crate::functions::signature::{Function, Returns, builtin, overload};

pub(super) type Kernel = fn(&Arguments) -> Result<ArrayRef>;

pub(super) fn all() -> Vec<Function> {
    let guard = |name, kernel| builtin(name, [overload(&[Any, Boolean, Text], Returns::SameAs(0), kernel)]);
    vec![
        guard("trino.check", |arguments| check(arguments, invalid)),
        guard("trino.supported", |arguments| check(arguments, unsupported)),
    ]
}

/// A function with one overload and one type of result.
pub(super) fn plain(
    name: &'static str,
    parameters: &'static [Parameter],
    result: DataType,
    kernel: Kernel,
) -> Function {
    builtin(name, [overload(parameters, Returns::Always(result), kernel)])
}

/// An error that `try` turns into a null.
pub(super) fn invalid(message: &str) -> Error {
    ErrorKind::InvalidArgument.with(format!("{message:.400}"))
}

pub(super) fn unsupported(what: &str) -> Error {
    ErrorKind::Unsupported.with(format!("{what:.400} is not supported"))
}

/// Gives the first argument, unless the second is false in a row where the first is not null.
fn check(arguments: &Arguments, error: fn(&str) -> Error) -> Result<ArrayRef> {
    let (values, holds) = (arguments.first()?, &arguments.values[1]);
    let (nulls, flags) = (values.logical_nulls(), holds.array.as_boolean());
    let fails = |row: &usize| {
        !flags.value(holds.index(*row))
            && !arguments.is_null(*row)
            && nulls.as_ref().is_none_or(|nulls| nulls.is_valid(*row))
    };
    let may_fail = flags.true_count() < flags.len();
    match may_fail.then(|| (0..arguments.rows).find(fails)).flatten() {
        Some(row) => Err(error(arguments.text(2)(row))),
        None => Ok(values),
    }
}
