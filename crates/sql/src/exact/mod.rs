//! Gives decimals PostgreSQL's digits wherever they can be seen.
//!
//! A column has one scale, and PostgreSQL has one for each value. So the *fixed form* of a quotient, an average or a
//! cast to plain `numeric` is rounded to 16 places, and that of a plain `numeric` ends in zeros that nobody wrote.
//! Each such value also gets an *exact form*, which is computed as PostgreSQL would. That is used where the value is
//! shown, sorted by or made into text, and where a rounding or a comparison with a constant needs its digits.
//!
//! Every column that has an exact form gets a second column for it, and pruning drops whichever nothing reads. The
//! fixed form is what tables store, and so also what is compared or grouped with a value that a table may have stored.

mod values;

use std::collections::HashMap;

use arrow::datatypes::DataType;
use crossdock_expression::aggregate::{NEVER_CARRIES_DIGITS, NUMERIC_SUM};
use crossdock_expression::{AS_NUMERIC, ROUGH_AVERAGE};
use crossdock_plan::{
    AggregateCall, Expression, Extension, FrameBound, FrameUnits, NUMERIC, PLAIN_SCALE, SortKey, WindowCall,
    WindowFunction, has_part, has_plain_numeric,
};
use itertools::{Itertools, izip};
use values::{
    Difference, Exact, Known, exact_type, exact_value, mend, numeric, rounded_once, sort_key, tiny_or_fixed,
};
pub(super) use values::{FIXED, KEEP_TERMS, ROUGH_FIXED, TINY_OR_FIXED, ZERO_IF, alone, fold, is_strict};

use crate::tree::{Column, ColumnSet, Columns, Node, Operator, Output, Scalar, Source, Tree, scalar};
use crate::typing::{TEXT, calls, digits};

/// The aggregates that take a decimal and give a double.
const STATISTICS: [&str; 6] = ["median", "percentile_cont", "stddev", "stddev_pop", "var", "var_pop"];

/// With `in_result`, the columns of the result become their exact forms.
pub(super) fn add_exact_forms(tree: &mut Tree, in_result: bool) {
    let mut forms = Forms {
        columns: &mut tree.columns,
        shared: Vec::new(),
        sort_keys: HashMap::new(),
        group_keys: HashMap::new(),
        in_mixed_recursion: false,
    };
    for shared in &mut tree.shared {
        forms.share(&mut shared.output);
    }
    let mut known = Known::new();
    forms.visit(&mut tree.root.node, &mut known);
    if in_result {
        let exact = |column: &Column| {
            let fixed = tree.columns.value(*column);
            known.get(column).map_or(fixed.clone(), |form| exact_value(&fixed, Some(form)))
        };
        let values = tree.root.columns.iter().map(exact).collect_vec();
        tree.root = tree.columns.project(tree.root.node.take(), values);
    }
}

struct Forms<'a> {
    columns: &'a mut Columns,
    /// For each column of each shared definition so far: how it differs, and the position of its exact form if it has one.
    shared: Vec<Vec<(Difference, Option<usize>)>>,
    /// The column of each rounded number's exact form, and the column to sort by for it.
    sort_keys: HashMap<Column, Column>,
    /// The same for the column to group by, if the fixed form will not do.
    group_keys: HashMap<Column, Column>,
    /// Whether the recursion that is being visited may hold stored quotients.
    in_mixed_recursion: bool,
}

impl Forms<'_> {
    fn share(&mut self, output: &mut Output) {
        let mut known = Known::new();
        self.visit(&mut output.node, &mut known);
        let mut positions = Vec::new();
        for column in output.columns.clone() {
            let difference = known.get(&column).map(|form| form.difference).unwrap_or_default();
            let exact =
                known.get(&column).and_then(|form| form.value.identity()).filter(|_| difference.is_rounded());
            positions.push((difference, exact.map(|_| output.columns.len())));
            output.columns.extend(exact);
        }
        self.shared.push(positions);
    }

    /// Adds to `known` the exact forms of the columns that are defined here or below.
    fn visit(&mut self, node: &mut Node, known: &mut Known) {
        let was_in_mixed_recursion = self.in_mixed_recursion;
        if matches!(node.operator, Operator::Recursion { .. }) && self.reads_stored_numbers(node) {
            self.in_mixed_recursion = true;
        }
        node.inputs.iter_mut().for_each(|input| self.visit(input, known));
        let earlier_columns = self.columns.count();
        let mut replaced_keys = Vec::new();
        let mut fixed_forms = Vec::new();
        let defined = match &mut node.operator {
            Operator::Read { source: Source::PreviousRound, columns } => {
                let columns = columns.iter_mut().map(|(column, _)| column);
                let difference = Difference { is_mixed: self.in_mixed_recursion, ..Difference::CARRIED };
                columns
                    .filter_map(|column| self.carry_exactly(column, difference, false, &mut fixed_forms))
                    .collect()
            }
            Operator::Recursion { columns, .. } => {
                self.recursion(columns, &mut node.inputs, &mut fixed_forms, known)
            }
            Operator::Expand(columns) => self.expand(columns, known),
            Operator::Unnest(lists) => self.unnest(lists, known),
            Operator::Read { source, columns } => self.read(source, columns),
            Operator::Map(columns) => self.map(columns, known),
            Operator::Aggregate { keys, calls } => self.aggregate(keys, calls, &mut replaced_keys, known),
            Operator::Window { partition, order, calls } => {
                partition.iter_mut().for_each(|key| *key = self.exact_key(*key, known).unwrap_or(*key));
                self.window(order, calls, known)
            }
            Operator::Union(columns) => self.union(columns, &mut node.inputs, known),
            Operator::Sort(keys) => {
                self.sort_exactly(keys, known);
                Vec::new()
            }
            operator => {
                operator.expressions_mut().into_iter().for_each(|value| drop(mend(value, known)));
                Vec::new()
            }
        };
        self.in_mixed_recursion = was_in_mixed_recursion;
        *node = node.take().map(fixed_forms);
        self.make_results(replaced_keys, node);
        // A rounded value gets columns, so that it is computed once and every sort by it has the same key.
        let mut added = Vec::new();
        let is_guarded = defined.iter().any(|(column, _)| self.columns.is_guarded(*column));
        for (column, mut form) in defined {
            if form.difference.is_rounded() {
                let value = exact_value(&self.columns.value(column), Some(&form));
                let exact = value.identity().unwrap_or_else(|| self.define(value.clone(), &mut added));
                form.value = self.columns.value(exact);
                if self.columns.type_of(column).is_decimal() {
                    let key = self.define(sort_key(value.clone()), &mut added);
                    self.sort_keys.insert(exact, key);
                    if form.difference.is_compared_exactly() {
                        self.group_keys.insert(exact, key);
                    } else if form.difference.may_be_tiny {
                        let key = sort_key(tiny_or_fixed(value, self.columns.value(column)));
                        let key = self.define(key, &mut added);
                        self.group_keys.insert(exact, key);
                    }
                }
            }
            known.insert(column, form);
        }
        *node = node.take().map(added);
        if is_guarded {
            self.columns.guard_since(earlier_columns);
        }
    }

    /// Whether `node` reads a number that may be a quotient which was rounded when it was stored.
    fn reads_stored_numbers(&self, node: &Node) -> bool {
        let is_new = |difference: Difference| {
            difference.is_rounded() && !difference.is_mixed && !difference.has_stored_part
        };
        let new_columns = |node: &Node| match &node.operator {
            Operator::Read { source: Source::Table(_) | Source::Rows(_), .. } => Vec::new(),
            Operator::Read { source: Source::Shared(id), columns } => columns
                .iter()
                .filter(|(_, position)| self.shared.get(id.0).is_some_and(|all| is_new(all[*position].0)))
                .map(|(column, _)| *column)
                .collect(),
            operator => operator.defines(),
        };
        let new: ColumnSet = node.nodes().flat_map(new_columns).collect();
        let mut read = node.nodes().flat_map(|node| node.operator.reads());
        read.any(|column| !new.contains(&column) && has_part(self.columns.type_of(column), &is_wide))
    }

    fn define<T: Typed>(&mut self, definition: T, definitions: &mut Vec<(Column, T)>) -> Column {
        let column = self.columns.add(definition.result_type());
        definitions.push((column, definition));
        column
    }

    fn read(&mut self, source: &Source, columns: &mut Vec<(Column, usize)>) -> Vec<(Column, Exact)> {
        let mut defined = Vec::new();
        for (column, position) in columns.clone() {
            let fixed = self.columns.value(column);
            let (difference, exact) = match source {
                Source::Shared(id) => {
                    self.shared.get(id.0).map(|columns| columns[position]).unwrap_or_default()
                }
                Source::Table(table) if !table.columns[position].sql_type.has_derived_scale() => continue,
                _ if has_plain_numeric(&fixed.data_type) => (Difference::PADDED, None),
                _ => continue,
            };
            let form = exact.map(|position| {
                let exact = self.columns.add(exact_type(&fixed.data_type));
                columns.push((exact, position));
                Exact { value: self.columns.value(exact), difference }
            });
            defined.extend(form.or_else(|| difference.without_digits(&fixed)).map(|form| (column, form)));
        }
        defined
    }

    fn map(&mut self, columns: &mut Vec<(Column, Expression)>, known: &Known) -> Vec<(Column, Exact)> {
        let mut defined = Vec::new();
        for index in 0..columns.len() {
            let (column, value) = &mut columns[index];
            let Some(form) = mend(value, known) else { continue };
            let (column, difference) = (*column, form.difference);
            // The two forms of a volatile value would be drawn apart.
            let form = if value.is_volatile() {
                difference.without_digits(&self.columns.value(column))
            } else {
                let exact = self.define(form.value, columns);
                Some(Exact { value: self.columns.value(exact), difference })
            };
            defined.extend(form.map(|form| (column, form)));
        }
        defined
    }

    fn aggregate(
        &mut self,
        keys: &mut [Column],
        calls: &mut Vec<(Column, AggregateCall)>,
        replaced: &mut Vec<Column>,
        known: &mut Known,
    ) -> Vec<(Column, Exact)> {
        let mut defined = Vec::new();
        for index in 0..calls.len() {
            let (column, mut call) = calls[index].clone();
            let form = self.call(column, &mut call, known, &mut |forms, call| forms.reuse(call, calls));
            calls[index].1 = call;
            defined.extend(form.map(|form| (column, form)));
        }
        for key in keys {
            let exact_key = self.exact_key(*key, known);
            let Some(Exact { value, difference }) = known.remove(key) else { continue };
            // A form that is a plain number has the places that the key had before it was widened.
            let form = if difference.is_rounded() || value.data_type.is_numeric() {
                Some(Exact { value: self.reuse(least(value), calls), difference })
            } else {
                difference.without_digits(&self.columns.value(*key))
            };
            defined.extend(form.map(|form| (*key, form)));
            if let Some(exact_key) = exact_key {
                replaced.push(*key);
                *key = exact_key;
            }
        }
        defined
    }

    /// Makes the former `keys` of an aggregate its results. What they were below it needs other identities.
    fn make_results(&mut self, keys: Vec<Column>, aggregate: &mut Node) {
        if keys.is_empty() {
            return;
        }
        let below: HashMap<_, _> = keys.iter().map(|&key| (key, self.columns.add_like(key))).collect();
        aggregate.for_each_operator(&mut |operator| operator.rename(&below));
        if let Operator::Aggregate { calls, .. } = &mut aggregate.operator {
            calls.extend(keys.into_iter().map(|key| (key, least(self.columns.value(below[&key])))));
        }
    }

    /// The result of `call`, which is added to `calls` unless it is among them.
    fn reuse<T: Typed + PartialEq>(&mut self, call: T, calls: &mut Vec<(Column, T)>) -> Expression {
        let existing = calls.iter().find(|(_, other)| *other == call).map(|(column, _)| *column);
        let column = existing.unwrap_or_else(|| self.define(call, calls));
        self.columns.value(column)
    }

    fn window(
        &mut self,
        order: &mut [SortKey],
        calls: &mut Vec<(Column, WindowCall)>,
        known: &Known,
    ) -> Vec<(Column, Exact)> {
        let is_offset =
            |bound: &FrameBound| matches!(bound, FrameBound::Preceding(_) | FrameBound::Following(_));
        let measures_the_key = |call: &WindowCall| {
            call.frame.units == FrameUnits::Range
                && (is_offset(&call.frame.start) || is_offset(&call.frame.end))
        };
        if !calls.iter().any(|(_, call)| measures_the_key(call)) {
            self.sort_exactly(order, known);
        }
        let mut defined = Vec::new();
        for index in 0..calls.len() {
            let (column, WindowCall { mut function, frame }) = calls[index].clone();
            let mut add = |forms: &mut Self, function| {
                forms.reuse(WindowCall { function, frame: frame.clone() }, calls)
            };
            let form = match &mut function {
                WindowFunction::Aggregate(call) => self.call(column, call, known, &mut |forms, call| {
                    add(forms, WindowFunction::Aggregate(call))
                }),
                WindowFunction::Positional { function, arguments, ignore_nulls, data_type } => {
                    let forms = arguments.iter_mut().map(|argument| mend(argument, known)).collect_vec();
                    let difference = Difference::of_values(arguments, &forms);
                    if difference.is_rounded() && !arguments.iter().any(Expression::is_volatile) {
                        let exact = WindowFunction::Positional {
                            function: function.clone(),
                            arguments: exact_values(arguments, &forms),
                            ignore_nulls: *ignore_nulls,
                            data_type: exact_type(data_type),
                        };
                        Some(Exact { value: add(self, exact), difference })
                    } else {
                        difference.without_digits(&self.columns.value(column))
                    }
                }
            };
            calls[index].1.function = function;
            defined.extend(form.map(|form| (column, form)));
        }
        defined
    }

    /// The exact form of an aggregate's result, which is `column`. `add` gives that of another call on the same rows.
    fn call(
        &mut self,
        column: Column,
        call: &mut AggregateCall,
        known: &Known,
        add: &mut impl FnMut(&mut Self, AggregateCall) -> Expression,
    ) -> Option<Exact> {
        let forms = call.arguments.iter_mut().map(|argument| mend(argument, known)).collect_vec();
        call.filter.iter_mut().for_each(|filter| drop(mend(filter, known)));
        if !call.distinct && crate::tree::depends_on_order(call) {
            self.sort_exactly(&mut call.order, known);
        }
        let difference = Difference::of(&forms);
        let is_volatile = call.arguments.iter().chain(&call.filter).any(Expression::is_volatile);
        if call.function == "count" && call.distinct && difference.is_rounded() {
            let exact = exact_values(&call.arguments, &forms);
            if difference.is_compared_exactly() {
                call.arguments = exact;
            } else if difference.may_be_tiny && !is_volatile && call.arguments[0].data_type.is_decimal() {
                call.arguments[0] = tiny_or_fixed(exact[0].clone(), call.arguments[0].clone());
            }
        }
        let like = |function: &str, arguments, data_type| AggregateCall {
            function: function.to_owned(),
            arguments,
            data_type,
            ..call.clone()
        };
        let jsonb = Extension::Jsonb.data_type();
        match call.function.as_str() {
            "avg" if call.data_type.is_decimal() && !is_volatile => {
                let is_narrow = digits(&call.arguments[0].data_type)?.0 <= NEVER_CARRIES_DIGITS;
                let sum = match calls::aggregate_call("sum", call.arguments.clone()) {
                    _ if difference.is_rounded() => {
                        like(NUMERIC_SUM, exact_values(&call.arguments, &forms), jsonb)
                    }
                    Ok(sum) if is_narrow => like("sum", sum.arguments, sum.data_type),
                    // Their total may have over 38 digits.
                    _ => like(NUMERIC_SUM, call.arguments.clone(), jsonb),
                };
                let count = like("count", sum.arguments.clone(), DataType::Int64);
                let mut total = add(self, sum);
                if difference.is_padded && !difference.is_rounded() {
                    total = numeric("shortest", vec![total]);
                }
                let value = numeric("divide", vec![total, add(self, count)]);
                if difference.may_cancel && !call.distinct {
                    call.function = ROUGH_AVERAGE.to_owned();
                }
                Some(Exact {
                    value,
                    difference: Difference {
                        is_padded: false,
                        ..difference.summed().and(Difference::QUOTIENT)
                    },
                })
            }
            "sum" | "min" | "max" | "array_agg" | "any_value" | "first_value" | "last_value"
                if difference.is_rounded() && !is_volatile =>
            {
                let (function, difference) = match call.function.as_str() {
                    "sum" => (NUMERIC_SUM, difference.summed()),
                    other => (other, difference),
                };
                let exact =
                    like(function, exact_values(&call.arguments, &forms), exact_type(&call.data_type));
                Some(Exact { value: add(self, exact), difference })
            }
            "mode" if difference.is_mixed => difference.without_digits(&self.columns.value(column)),
            "percentile_disc" | "mode" if difference.is_rounded() && !is_volatile => {
                let mut exact = like(&call.function, call.arguments.clone(), exact_type(&call.data_type));
                exact.arguments[0] = exact_value(&call.arguments[0], forms[0].as_ref());
                self.sort_exactly(&mut exact.order, known);
                // Its readers then prefer the exact form, since the fixed one fails if any row is tiny.
                Some(Exact { value: add(self, exact), difference: difference.summed() })
            }
            "avg" => None,
            // The result is a double, which keeps the digits of a tiny value as the fixed form does not.
            function if STATISTICS.contains(&function) && difference.may_be_tiny && !is_volatile => {
                if call.arguments[0].data_type.is_decimal() {
                    let exact = exact_value(&call.arguments[0], forms[0].as_ref());
                    call.arguments[0] = scalar::cast(exact, &DataType::Float64);
                    self.sort_exactly(&mut call.order, known);
                }
                None
            }
            _ => difference.without_digits(&self.columns.value(column)),
        }
    }

    fn union(
        &mut self,
        columns: &mut Vec<(Column, Vec<Column>)>,
        inputs: &mut [Node],
        known: &Known,
    ) -> Vec<(Column, Exact)> {
        let mut defined = Vec::new();
        let mut added = vec![Vec::new(); inputs.len()];
        for (column, sources) in columns.clone() {
            let fixed = self.columns.value(column);
            let forms = sources.iter().map(|source| known.get(source).cloned()).collect_vec();
            let values = self.columns.values(&sources);
            let mut difference = Difference::of_values(&values, &forms);
            difference.is_mixed |=
                izip!(&forms, &sources, &*inputs).any(|(form, source, input)| match form {
                    Some(form) => form.difference.is_padded && !form.difference.is_rounded(),
                    None => !defines_as_null(input, *source),
                });
            // As 1.50 is beside `NULL::numeric`.
            let is_widened =
                forms.iter().flatten().any(|form| form.value.data_type != exact_type(&fixed.data_type));
            if !difference.is_rounded() && !is_widened {
                defined.extend(difference.without_digits(&fixed).map(|form| (column, form)));
                continue;
            }
            difference.is_padded |= !difference.is_rounded();
            let values = exact_values(&values, &forms);
            let sources =
                values.into_iter().zip(&mut added).map(|(value, added)| self.define(value, added)).collect();
            let exact = self.columns.add(exact_type(&fixed.data_type));
            columns.push((exact, sources));
            defined.push((column, Exact { value: self.columns.value(exact), difference }));
        }
        inputs.iter_mut().zip(added).for_each(|(input, added)| *input = input.take().map(added));
        defined
    }

    /// Roundings would add up from round to round, so a recursion carries only the exact forms of its wide decimals.
    fn recursion(
        &mut self,
        columns: &mut [(Column, Vec<Column>)],
        inputs: &mut [Node],
        fixed_forms: &mut Vec<(Column, Expression)>,
        known: &Known,
    ) -> Vec<(Column, Exact)> {
        let mut defined = Vec::new();
        let mut added = vec![Vec::new(); inputs.len()];
        // A step may move a value from one column to another.
        let forms = columns.iter().flat_map(|(_, sources)| sources).filter_map(|source| known.get(source));
        let rounded = forms.map(|form| form.difference).filter(|difference| difference.is_rounded());
        let all = rounded.fold(Difference::default(), Difference::and);
        for (column, sources) in columns {
            let forms = sources.iter().map(|source| known.get(source).cloned()).collect_vec();
            let both = Difference::of_values(&self.columns.values(sources), &forms);
            let difference = Difference {
                is_mixed: self.in_mixed_recursion,
                has_division: true,
                adds_places: all.adds_places,
                ..Difference::CARRIED
            };
            let mut carried = self.carry_exactly(column, difference, !all.adds_places, fixed_forms);
            if let Some((_, form)) = &mut carried {
                form.difference.has_given_digits = both.has_given_digits;
            }
            defined.extend(carried);
            for (source, added) in sources.iter_mut().zip(&mut added) {
                if is_wide(self.columns.type_of(*source)) {
                    *source =
                        self.define(exact_value(&self.columns.value(*source), known.get(source)), added);
                }
            }
        }
        inputs.iter_mut().zip(added).for_each(|(input, added)| *input = input.take().map(added));
        defined
    }

    /// Replaces a wide decimal `column` of a recursion by its exact form, from which it is then made.
    /// If somebody gave all its places, it is made by a cast of text, which refuses to round a long number.
    fn carry_exactly(
        &mut self,
        column: &mut Column,
        difference: Difference,
        is_given: bool,
        fixed_forms: &mut Vec<(Column, Expression)>,
    ) -> Option<(Column, Exact)> {
        let (fixed, data_type) = (*column, self.columns.type_of(*column).clone());
        if !is_wide(&data_type) {
            let form = Difference::PADDED.without_digits(&self.columns.value(fixed));
            return form.filter(|_| has_plain_numeric(&data_type)).map(|form| (fixed, form));
        }
        *column = self.columns.add(exact_type(&data_type));
        let value = self.columns.value(*column);
        let rounded = if is_given && data_type == NUMERIC {
            scalar::call(AS_NUMERIC, vec![scalar::cast(value.clone(), &TEXT)], data_type)
        } else {
            rounded_once(&value, difference, &data_type)
        };
        fixed_forms.push((fixed, rounded));
        Some((fixed, Exact { value, difference }))
    }

    fn expand(
        &mut self,
        columns: &mut Vec<(Column, Vec<Expression>)>,
        known: &Known,
    ) -> Vec<(Column, Exact)> {
        let mut defined = Vec::new();
        for index in 0..columns.len() {
            let (column, values) = &mut columns[index];
            let column = *column;
            let (form, exact) = self.second_column(column, values, known);
            columns.extend(exact);
            defined.extend(form.map(|form| (column, form)));
        }
        defined
    }

    fn unnest(&mut self, lists: &mut Vec<(Column, Expression)>, known: &Known) -> Vec<(Column, Exact)> {
        let mut defined = Vec::new();
        for index in 0..lists.len() {
            let (column, list) = &mut lists[index];
            let column = *column;
            let (form, exact) = self.second_column(column, std::slice::from_mut(list), known);
            lists.extend(exact.map(|(column, mut list)| (column, list.remove(0))));
            defined.extend(form.map(|form| (column, form)));
        }
        defined
    }

    /// The exact form of a `column` that is taken from `values`, and the column and the values that it needs, if any.
    fn second_column(
        &mut self,
        column: Column,
        values: &mut [Expression],
        known: &Known,
    ) -> (Option<Exact>, Option<(Column, Vec<Expression>)>) {
        let forms = values.iter_mut().map(|value| mend(value, known)).collect_vec();
        let (fixed, difference) = (self.columns.value(column), Difference::of_values(values, &forms));
        if !difference.is_rounded() || values.iter().any(Expression::is_volatile) {
            return (difference.without_digits(&fixed), None);
        }
        let exact = self.columns.add(exact_type(&fixed.data_type));
        (
            Some(Exact { value: self.columns.value(exact), difference }),
            Some((exact, exact_values(values, &forms))),
        )
    }

    fn sort_exactly(&self, keys: &mut [SortKey], known: &Known) {
        for key in keys {
            key.column = self.sort_key_of(Column(key.column), known).map_or(key.column, |key| key.0);
        }
    }

    fn sort_key_of(&self, column: Column, known: &Known) -> Option<Column> {
        self.sort_keys.get(&known.get(&column)?.value.identity()?).copied()
    }

    /// The column to group by in place of `key`.
    fn exact_key(&self, key: Column, known: &Known) -> Option<Column> {
        self.group_keys.get(&known.get(&key)?.value.identity()?).copied()
    }
}

/// Whether it is a decimal with the many places of a quotient.
pub(super) fn is_wide(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Decimal128(_, PLAIN_SCALE..))
}

fn defines_as_null(node: &Node, column: Column) -> bool {
    matches!(&node.operator, Operator::Map(columns) if columns.iter().any(|(defined, value)| *defined == column && value.is_null_literal()))
}

fn least(value: Expression) -> AggregateCall {
    scalar::aggregate("min", vec![value.clone()], value.data_type)
}

fn exact_values(values: &[Expression], forms: &[Option<Exact>]) -> Vec<Expression> {
    values.iter().zip(forms).map(|(value, form)| exact_value(value, form.as_ref())).collect()
}

/// What an operator computes a column from.
trait Typed {
    fn result_type(&self) -> DataType;
}

impl Typed for Expression {
    fn result_type(&self) -> DataType {
        self.data_type.clone()
    }
}

impl Typed for AggregateCall {
    fn result_type(&self) -> DataType {
        self.data_type.clone()
    }
}

impl Typed for WindowCall {
    fn result_type(&self) -> DataType {
        self.data_type().clone()
    }
}
