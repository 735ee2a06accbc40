//! Calls a scalar function of the registry.
//!
//! Plans hold only the engine's canonical types, and a library function may want others, such as
//! `Utf8` or nanoseconds. So its arguments are matched to its signature once more here.

use std::sync::{Arc, LazyLock};

use arrow::datatypes::{Field, FieldRef};
use crossdock_plan::Expression;
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::{ScalarValue, config::ConfigOptions};
use datafusion_expr::type_coercion::functions::fields_with_udf;
use datafusion_expr::{ColumnarValue, ReturnFieldArgs, ScalarFunctionArgs, ScalarUDF};

use super::{effort, functions, growth};
use crate::cast::cast;
use crate::kernels::Room;
use crate::stop;
use crate::value::Value;

pub(crate) struct Call {
    function: Arc<ScalarUDF>,
    parameters: Vec<FieldRef>,
    result: FieldRef,
    volatile: bool,
}

impl Call {
    pub fn new(name: &str, arguments: &[Expression], volatile: bool) -> Result<Self> {
        let unknown = || ErrorKind::UndefinedFunction.with(format!("function {name} does not exist"));
        let function = functions().scalar.get(name).ok_or_else(unknown)?.clone();
        let field = |argument: &Expression| Arc::new(Field::new("", argument.data_type.clone(), true));
        let parameters =
            fields_with_udf(&arguments.iter().map(field).collect::<Vec<_>>(), function.as_ref())?;
        let constants: Vec<_> = (arguments.iter().zip(&parameters))
            .map(|(argument, parameter)| argument.as_literal()?.cast_to(parameter.data_type()).ok())
            .collect();
        let constants: Vec<_> = constants.iter().map(Option::as_ref).collect();
        let result = function.return_field_from_args(ReturnFieldArgs {
            arg_fields: &parameters,
            scalar_arguments: &constants,
        })?;
        Ok(Self { function, parameters, result, volatile })
    }

    pub fn is_volatile(&self) -> bool {
        self.volatile
    }

    pub fn invoke(&self, arguments: &[Value], rows: usize, room: &Room) -> Result<Value> {
        let constant = !self.volatile && arguments.iter().all(|argument| argument.constant);
        let rows = if constant { 1 } else { rows };
        let steps = |arguments: &[Value], rows| effort::steps(self.function.name(), arguments, rows);
        stop::in_slices(arguments, rows, &steps, &|arguments, rows| {
            effort::check(self.function.name(), arguments, rows)?;
            room.take(growth::result_bytes(self.function.name(), arguments, rows)?, self.function.name())?;
            self.invoke_at_once(arguments, rows, constant)
        })
    }

    fn invoke_at_once(&self, arguments: &[Value], rows: usize, constant: bool) -> Result<Value> {
        static OPTIONS: LazyLock<Arc<ConfigOptions>> = LazyLock::new(Arc::default);
        let convert = |(argument, parameter): (&Value, &FieldRef)| {
            let array = cast(&argument.array, parameter.data_type())?;
            Ok(match argument.constant {
                true => ColumnarValue::Scalar(ScalarValue::try_from_array(&array, 0)?),
                false => ColumnarValue::Array(array),
            })
        };
        let result = self.function.invoke_with_args(ScalarFunctionArgs {
            args: arguments.iter().zip(&self.parameters).map(convert).collect::<Result<_>>()?,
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
