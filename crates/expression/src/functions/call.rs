//! Calls a scalar function of the registry, within the memory and the time that a call may take.

use std::sync::{Arc, LazyLock};

use arrow::array::{Array, ArrayRef, AsArray};
use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, Field, FieldRef};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use datafusion_common::config::ConfigOptions;
use datafusion_expr::type_coercion::functions::fields_with_udf;
use datafusion_expr::{ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF};

use super::arguments::Arguments;
use super::moment_patterns::{Language, Part};
use super::signature::{Function, Kernel, Overload, Parameter};
use super::{effort, fields, functions, growth};
use crate::day_tables::Grain;
use crate::kernels::Room;
use crate::value::Value;
use crate::{cast, stop, trimmed};

/// A string of this length is worth looking for in all of a column's rows.
const LONG_STRING_BYTES: u32 = 256;

pub(crate) struct Call {
    function: &'static Function,
    overload: &'static Overload,
    parameters: Vec<FieldRef>,
    result: FieldRef,
}

fn field(data_type: DataType) -> FieldRef {
    Arc::new(Field::new("", data_type, true))
}

impl Call {
    pub fn new(name: &str, types: &[DataType], result: &DataType) -> Result<Self> {
        let unknown = || ErrorKind::UndefinedFunction.with(format!("function {name} does not exist"));
        let function = functions().scalar.get(name).ok_or_else(unknown)?;
        let resolved = function.resolve(types).ok_or_else(unknown)?;
        let mut parameters: Vec<_> = resolved.parameters.into_iter().map(field).collect();
        let mut result = field(result.clone());
        // The library may want other types than the engine's canonical ones, such as `Utf8`.
        if let Kernel::Library(library) = &resolved.overload.kernel {
            parameters = fields_with_udf(&parameters, library.as_ref())?;
            let scalar_arguments = &vec![None; parameters.len()];
            result = library
                .return_field_from_args(ReturnFieldArgs { arg_fields: &parameters, scalar_arguments })?;
        }
        Ok(Self { function, overload: resolved.overload, parameters, result })
    }

    pub fn name(&self) -> &'static str {
        self.function.name()
    }

    pub fn is_volatile(&self) -> bool {
        self.function.is_volatile
    }

    /// What the function needs to know of a timestamp, given its constant `text` argument. `None` if it needs all.
    pub fn grain(&self, text: &str) -> Option<Grain> {
        // Every code of a format that shows the time or the zone has some other letter.
        let shows_only_dates = || {
            let numeric = text.replace("Mon", "");
            numeric.chars().all(|letter| !letter.is_alphabetic() || "YMDQymd".contains(letter))
        };
        match self.name() {
            "to_char" => shows_only_dates().then_some(Grain::Day),
            name if let Some(language) = Language::of_function(name) => {
                language.parts(text).ok()?.into_iter().all(Part::needs_only_the_date).then_some(Grain::Day)
            }
            name => fields::grain(name, text),
        }
    }

    pub fn invoke(&self, arguments: &[Value], rows: usize, room: &Room) -> Result<Value> {
        let arguments: Vec<_> = arguments.iter().map(constant_if_repeated).collect();
        let constant = !self.function.is_volatile && arguments.iter().all(|argument| argument.constant);
        let rows = if constant { 1 } else { rows };
        let name = self.function.name();
        let steps = |arguments: &[Value], rows| effort::steps(name, arguments, rows);
        stop::in_slices(&arguments, rows, &steps, &|arguments, rows| {
            let arguments = arguments.iter().map(|argument| argument.map(|array| Ok(trimmed(array))));
            let arguments = &arguments.collect::<Result<Vec<_>>>()?;
            effort::check(name, arguments, rows)?;
            room.take(growth::result_bytes(name, arguments, rows, self.result.data_type())?, name)?;
            let converted = arguments.iter().zip(&self.parameters);
            let converted =
                converted.map(|(value, parameter)| value.map(|array| cast(array, parameter.data_type())));
            let converted = converted.collect::<Result<_>>()?;
            super::piecewise::apply(name, converted, rows, |converted| match &self.overload.kernel {
                Kernel::Own(kernel) => {
                    let array = self.run(*kernel, converted, rows)?;
                    room.take(growth::measured_bytes(&array), name)?;
                    Ok(Value { array, constant })
                }
                Kernel::Library(library) => self.run_borrowed(library, converted, rows, constant),
                Kernel::None => Err(ErrorKind::Internal.with(format!("{name} is not a scalar function"))),
            })
        })
    }

    fn run(
        &self,
        kernel: fn(&Arguments) -> Result<ArrayRef>,
        values: Vec<Value>,
        rows: usize,
    ) -> Result<ArrayRef> {
        let strict = values.iter().zip(self.overload.parameters);
        let strict = strict.filter(|(_, parameter)| !matches!(parameter, Parameter::Rest | Parameter::Any));
        let nulls = strict
            .fold(None, |nulls, (value, _)| NullBuffer::union(nulls.as_ref(), value.nulls(rows).as_ref()));
        kernel(&Arguments { values, rows, nulls, result: self.result.data_type().clone() })
    }

    fn run_borrowed(
        &self,
        library: &ScalarUDF,
        values: Vec<Value>,
        rows: usize,
        constant: bool,
    ) -> Result<Value> {
        static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);
        if values.iter().any(Value::is_null_constant) {
            return Ok(Value::null(self.result.data_type()));
        }
        let convert = |value: Value| {
            Ok(match value.constant {
                true => ColumnarValue::Scalar(ScalarValue::try_from_array(&value.array, 0)?),
                false => ColumnarValue::Array(value.array),
            })
        };
        let result = library.invoke_with_args(ScalarFunctionArgs {
            args: values.into_iter().map(convert).collect::<Result<_>>()?,
            arg_fields: self.parameters.clone(),
            number_rows: rows,
            return_field: self.result.clone(),
            config_options: OPTIONS.clone(),
        })?;
        Ok(match result {
            ColumnarValue::Array(array) => Value { array, constant },
            ColumnarValue::Scalar(scalar) => Value::constant(scalar.to_array()?),
        })
    }
}

/// A join with a single row repeats that row's string in every row, and a function need read it only once.
fn constant_if_repeated(value: &Value) -> Value {
    let views = value.array.as_string_view_opt().filter(|strings| strings.null_count() == 0);
    match views.map(|strings| &strings.views()[..]) {
        Some([first, rest @ ..])
            if *first as u32 >= LONG_STRING_BYTES && rest.iter().all(|view| view == first) =>
        {
            Value::constant(value.array.slice(0, 1))
        }
        _ => value.clone(),
    }
}
