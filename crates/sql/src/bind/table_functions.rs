//! Functions in `FROM` that compute their rows. Those that read files are bound as tables.

use arrow::datatypes::DataType;
use crossdock_expression::SERIES_PART_VALUES;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, SortKey};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use itertools::Itertools;
use sqlparser::ast;

use super::calls::plain_arguments;
use super::scope::{FromItem, Level};
use super::{Binder, Named, refuse};
use crate::identifier;
use crate::references::name_parts;
use crate::sugar::pending::Pending;
use crate::tree::{Column, Columns, Node, Output, Source, ascending, scalar};
use crate::typing::arrays::{self, count_to, element_type};
use crate::typing::{self, calls, operators};

/// The lists whose elements a set-returning function gives, or `None` if `name` is not one.
pub fn lists_of(name: &str, arguments: &[Expression]) -> Result<Option<Vec<Expression>>> {
    let lists = match (name, arguments) {
        ("unnest", [_, ..]) => arguments.iter().cloned().map(arrays::flattened).try_collect()?,
        ("regexp_matches", _) => vec![calls::scalar_call(name, arguments.to_vec())?],
        ("generate_subscripts", [_, _]) => {
            vec![count_to(calls::scalar_call("array_length", arguments.to_vec())?, DataType::Int32)?]
        }
        ("regexp_split_to_table", _) => {
            vec![calls::scalar_call("regexp_split_to_array", arguments.to_vec())?]
        }
        ("string_to_table", _) => vec![calls::scalar_call("string_to_array", arguments.to_vec())?],
        ("generate_series", [_, _] | [_, _, _]) => vec![series_list(arguments)?],
        ("unnest" | "generate_series", _) => Vec::new(),
        _ => return typing::extensions::lists_of(name, arguments),
    };
    if lists.is_empty() || lists.iter().any(|list| !matches!(list.data_type, DataType::List(_))) {
        return Err(calls::undefined(name, arguments));
    }
    Ok(Some(lists))
}

fn series_list(arguments: &[Expression]) -> Result<Expression> {
    let mut bounds = typing::unify(arguments[..2].to_vec(), "generate_series")?;
    let step = arguments.get(2).cloned().unwrap_or(typing::literals::number("1")?);
    let arguments = if bounds[0].data_type.is_temporal() || step.data_type == typing::INTERVAL {
        if typing::is_untyped(&bounds[0]) {
            bounds = bounds
                .into_iter()
                .map(|bound| typing::convert(bound, &typing::timestamp_with_zone()))
                .try_collect()?;
        }
        [bounds, vec![step]].concat()
    } else {
        typing::unify([bounds, vec![step]].concat(), "generate_series")?
    };
    let is_narrow = matches!(arguments[0].data_type, DataType::Int16 | DataType::Int32);
    let list = calls::scalar_call("generate_series", arguments)?;
    Ok(if is_narrow { scalar::cast(list, &typing::list_of(DataType::Int32)) } else { list })
}

/// The call that makes `list`, if that is a series.
fn series_call(list: &Expression) -> Option<&Expression> {
    match &list.kind {
        ExpressionKind::Cast { null_on_failure: false } => series_call(&list.operands[0]),
        ExpressionKind::Call { function, .. } if function == "generate_series" => Some(list),
        _ => None,
    }
}

/// Returns a column for the start of a part, the list of all those starts, and the part of `list` that starts there.
fn in_parts(
    list: Expression,
    pending: &mut Pending,
    columns: &mut Columns,
) -> Result<(Column, Expression, Expression)> {
    if let Some(call) = series_call(&list) {
        let mut arguments =
            call.operands.iter().map(|argument| pending.once(columns, argument.clone())).collect_vec();
        let starts = scalar::call("series.starts", arguments.clone(), call.data_type.clone());
        let start = columns.add(element_type(&starts));
        arguments[0] = columns.value(start);
        let part = scalar::call("series.part", arguments, call.data_type.clone());
        return Ok((start, starts, scalar::cast(part, &list.data_type)));
    }
    let list = pending.once(columns, list);
    let length = calls::scalar_call("array_length", vec![list.clone(), scalar::bigint(1)])?;
    let step = SERIES_PART_VALUES as i64;
    let starts =
        calls::scalar_call("generate_series", vec![scalar::bigint(1), length, scalar::bigint(step)])?;
    let start = columns.add(element_type(&starts));
    let last = operators::binary(columns.value(start), BinaryOperator::Add, scalar::bigint(step - 1))?;
    let data_type = list.data_type.clone();
    Ok((start, starts, scalar::call("array_slice", vec![list, columns.value(start), last], data_type)))
}

impl Binder<'_> {
    pub(super) fn table_function(
        &mut self,
        name: &ast::ObjectName,
        arguments: &[ast::FunctionArg],
        numbered: bool,
        alias: &Option<ast::TableAlias>,
        level: Level,
    ) -> Result<FromItem> {
        let name = &*name_parts(name).pop().unwrap_or_default();
        let arguments = plain_arguments(arguments)?;
        let (arguments, mut level) = self.in_level(level, |binder| binder.values(arguments))?;
        let mut output = match (name, constant_integers(&arguments)?.as_deref()) {
            ("generate_series", Some(&[start, stop])) => self.series(start, stop, 1, &arguments)?,
            ("generate_series", Some(&[start, stop, step])) => self.series(start, stop, step, &arguments)?,
            ("generate_series", None) if let Some(output) = self.decimal_series(&arguments)? => output,
            _ => self.elements(name, arguments, &mut level)?,
        };
        let numbers = output.columns.pop();
        // A lone column takes the name of its table.
        let column_name = alias
            .as_ref()
            .filter(|_| output.columns.len() == 1)
            .map_or(name.to_owned(), |alias| identifier(&alias.name));
        let mut names = match typing::extensions::column_names(name) {
            Some(names) => names.iter().map(|&name| name.to_owned()).collect(),
            None => vec![column_name; output.columns.len()],
        };
        if numbered {
            output.columns.extend(numbers);
            names.push("ordinality".to_owned());
        }
        let mut item = self.as_from_item(Named { output, names }, Some(name.to_owned()));
        if let [only] = &mut item.fields[..] {
            only.is_whole = true;
        }
        Ok(item)
    }

    /// The values and their ordinals. A series can be split among tasks, and needs no list in memory.
    fn series(&mut self, start: i64, stop: i64, step: i64, arguments: &[Expression]) -> Result<Output> {
        let distance = i128::from(stop) - i128::from(start);
        let count = match step {
            0 => return Err(ErrorKind::InvalidArgument.with("step size cannot equal zero")),
            _ if distance * i128::from(step.signum()) < 0 => 0,
            _ => u64::try_from(distance / i128::from(step) + 1)
                .map_err(|_| ErrorKind::OutOfRange.with("series is too long"))?,
        };
        let Output { node, columns } =
            self.tree.columns.read(Source::Series { start, step, count }, [DataType::Int64]);
        let value = self.tree.columns.value(columns[0]);
        let node = node.sort(vec![SortKey { descending: step < 0, ..ascending(columns[0]) }]);
        let mut steps =
            [(BinaryOperator::Subtract, start), (BinaryOperator::Divide, step), (BinaryOperator::Add, 1)]
                .into_iter();
        let ordinal = steps.try_fold(value.clone(), |so_far, (operator, operand)| {
            operators::binary(so_far, operator, scalar::bigint(operand))
        })?;
        let is_wide = arguments.iter().any(|argument| argument.data_type == DataType::Int64);
        Ok(self
            .tree
            .columns
            .project(node, [if is_wide { value } else { scalar::cast(value, &DataType::Int32) }, ordinal]))
    }

    /// A series of decimals is one of integers, in units of their last digit.
    fn decimal_series(&mut self, arguments: &[Expression]) -> Result<Option<Output>> {
        if !(2..=3).contains(&arguments.len())
            || !arguments.iter().any(|argument| argument.data_type.is_decimal())
        {
            return Ok(None);
        }
        let arguments = typing::unify(
            arguments.iter().cloned().chain([scalar::bigint(1)]).take(3).collect(),
            "generate_series",
        )?;
        let DataType::Decimal128(_, scale) = arguments[0].data_type else { return Ok(None) };
        let unit = typing::literals::number(&format!("1e-{scale}"))?;
        let in_units = |argument| {
            Ok(scalar::cast(
                operators::binary(argument, BinaryOperator::Divide, unit.clone())?,
                &DataType::Int64,
            ))
        };
        let counts = arguments.into_iter().map(in_units).collect::<Result<Vec<_>>>()?;
        let Some(&[start, stop, step]) = constant_integers(&counts)?.as_deref() else { return Ok(None) };
        let Output { node, columns } = self.series(start, stop, step, &counts)?;
        let value = operators::binary(self.tree.columns.value(columns[0]), BinaryOperator::Multiply, unit)?;
        Ok(Some(self.tree.columns.project(node, [value, self.tree.columns.value(columns[1])])))
    }

    /// As `Pending::unnest`, but a series is made a part at a time, so that it need not fit in memory. The lists
    /// beside it are cut into parts of the same length, and so keep step.
    pub(super) fn unnest(
        &mut self,
        pending: &mut Pending,
        node: Node,
        lists: Vec<(Column, Expression)>,
    ) -> Result<(Node, Expression)> {
        let columns = &mut self.tree.columns;
        if lists.iter().all(|(_, list)| series_call(list).is_none()) {
            let (node, ordinal) = pending.unnest(columns, node, lists)?;
            return Ok((node, columns.value(ordinal)));
        }
        let cut = |(element, list)| {
            let (start, starts, part) = in_parts(list, pending, columns)?;
            Ok(((start, starts), (element, part)))
        };
        let (starts, parts) = lists.into_iter().map(cut).collect::<Result<_>>()?;
        let (node, part) = pending.unnest(columns, node, starts)?;
        let (node, place) = pending.unnest(columns, node, parts)?;

        let parts_before =
            operators::binary(columns.value(part), BinaryOperator::Subtract, scalar::bigint(1))?;
        let values_before = operators::binary(
            parts_before,
            BinaryOperator::Multiply,
            scalar::bigint(SERIES_PART_VALUES as i64),
        )?;
        Ok((node, operators::binary(values_before, BinaryOperator::Add, columns.value(place))?))
    }

    /// The elements of each list and their ordinals, or the one value of an ordinary function.
    fn elements(&mut self, name: &str, arguments: Vec<Expression>, level: &mut Level) -> Result<Output> {
        let Some(lists) = lists_of(name, &arguments)? else {
            let value = self.named_call(name, arguments)?;
            return Ok(self
                .tree
                .columns
                .project(level.pending.apply_all(Node::default()), [value, scalar::bigint(1)]));
        };
        refuse([(lists.iter().any(|list| typing::is_row(&element_type(list))), "unnest of rows in FROM")])?;
        let mut columns = lists.iter().map(|list| self.tree.columns.add(element_type(list))).collect_vec();
        let lists = columns.iter().copied().zip(lists).collect();
        let input = level.pending.apply_all(Node::default());
        let (mut node, ordinal) = self.unnest(&mut level.pending, input, lists)?;
        columns.extend(self.tree.columns.compute(&mut node, [ordinal]));
        Ok(Output { node, columns })
    }
}

fn constant_integers(arguments: &[Expression]) -> Result<Option<Vec<i64>>> {
    if !arguments.iter().all(|argument| argument.data_type.is_integer() && typing::is_constant(argument)) {
        return Ok(None);
    }
    let values: Vec<_> = arguments
        .iter()
        .map(|argument| typing::evaluate(&scalar::cast(argument.clone(), &DataType::Int64)))
        .try_collect()?;
    Ok(values
        .into_iter()
        .map(|value| if let ScalarValue::Int64(value) = value { value } else { None })
        .collect())
}
