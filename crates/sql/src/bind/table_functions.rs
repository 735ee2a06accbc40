//! Functions in `FROM` that compute their rows. Those that read files are bound as tables.

use arrow::datatypes::DataType;
use crossdock_plan::{BinaryOperator, Expression, SortKey, is_decimal_or_numeric};
use crossdock_protocol::{ErrorKind, Result};
use datafusion_common::ScalarValue;
use itertools::Itertools;
use sqlparser::ast;

use super::calls::plain_arguments;
use super::scope::{FromItem, Level};
use super::{Binder, Named, refuse};
use crate::identifier;
use crate::references::name_parts;
use crate::tree::{Node, Output, Source, ascending, scalar};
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
    let mut bounds = typing::unify_moments(arguments[..2].to_vec(), "generate_series")?;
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
        let mut item = self.as_from_item(Named::without_modifiers(output, names), Some(name.to_owned()));
        if let [only] = &mut item.fields[..] {
            only.is_whole = true;
        }
        Ok(item)
    }

    /// Trino's `TABLE(sequence(start, stop, step))`.
    pub(super) fn sequence(&mut self, arguments: &[ast::FunctionArg]) -> Result<FromItem> {
        let (level, written) =
            (Level::new(Vec::new(), super::scope::Clause::Plain("sequence")), plain_arguments(arguments)?);
        let (arguments, _) = self.in_level(level, |binder| binder.values(written))?;
        let Some(&[start, stop, step]) = constant_integers(&arguments)?.as_deref() else {
            return Err(super::unsupported("a sequence of anything but constant integers"));
        };
        if if step > 0 { start > stop } else { start < stop } {
            return Err(ErrorKind::InvalidArgument.with("the step of a sequence must lead to its stop"));
        }
        let mut output = self.series(start, stop, step, &arguments)?;
        output.columns.truncate(1);
        Ok(self.as_from_item(Named::without_modifiers(output, vec!["sequential_number".to_owned()]), None))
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
        let room =
            if i64::try_from(distance).is_ok() { DataType::Int64 } else { DataType::Decimal128(19, 0) };
        let ordinal = steps.try_fold(scalar::cast(value.clone(), &room), |so_far, (operator, operand)| {
            operators::binary(so_far, operator, scalar::bigint(operand))
        })?;
        let ordinal = scalar::cast(ordinal, &DataType::Int64);
        let is_wide = arguments.iter().any(|argument| argument.data_type == DataType::Int64);
        Ok(self
            .tree
            .columns
            .project(node, [if is_wide { value } else { scalar::cast(value, &DataType::Int32) }, ordinal]))
    }

    /// A series of decimals is one of integers, in units of their last digit.
    fn decimal_series(&mut self, arguments: &[Expression]) -> Result<Option<Output>> {
        if !(2..=3).contains(&arguments.len())
            || !arguments.iter().any(|argument| is_decimal_or_numeric(&argument.data_type))
        {
            return Ok(None);
        }
        let given = arguments.iter().cloned().map(typing::numeric::without_widening);
        let arguments =
            typing::unify_scales(given.chain([scalar::bigint(1)]).take(3).collect(), "generate_series")?;
        let Some((_, scale)) = typing::digits(&arguments[0].data_type) else { return Ok(None) };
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

    /// The elements of each list and their ordinals, or the one value of an ordinary function.
    fn elements(&mut self, name: &str, arguments: Vec<Expression>, level: &mut Level) -> Result<Output> {
        let Some(lists) = lists_of(name, &arguments)? else {
            let value = self.named_call(name, arguments)?;
            self.note_casts(&value);
            return Ok(self
                .tree
                .columns
                .project(level.pending.apply_all(Node::default()), [value, scalar::bigint(1)]));
        };
        lists.iter().for_each(|list| self.note_casts(list));
        refuse([(lists.iter().any(|list| typing::is_row(&element_type(list))), "unnest of rows in FROM")])?;
        let mut columns = lists.iter().map(|list| self.tree.columns.add(element_type(list))).collect_vec();
        let lists = columns.iter().copied().zip(lists).collect();
        let input = level.pending.apply_all(Node::default());
        let (node, ordinal) = level.pending.unnest(&mut self.tree.columns, input, lists);
        columns.push(ordinal);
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
