//! From a syntax tree to a [`Tree`]: resolves names by PostgreSQL's rules, and types every value.
//!
//! Each `SELECT` being read has a [`Level`] on a stack. A name is looked up from the innermost
//! level outwards, so a subquery simply reads the columns of the queries around it.

mod added_columns;
mod aggregates;
mod calls;
mod casts;
mod column_names;
mod from;
mod grouping;
mod hypothetical;
mod joins;
mod late_keys;
mod limit;
mod parameters;
mod patterns;
mod pivot;
mod predicates;
mod query;
mod resolutions;
mod scales;
mod scope;
mod select;
mod spellings;
mod strings;
mod table_functions;
mod value;
mod whole_rows;
mod windows;
mod with;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt::Display;

use arrow::datatypes::DataType;
use crossdock_plan::{Expression, Extension, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result};
use datafusion_common::ScalarValue;
use sqlparser::ast::Spanned;
use sqlparser::tokenizer::Span;

use crate::sugar::sets::literal_behind;
use crate::tree::{Column, ColumnSet, Output, Tree, scalar};
use crate::typing::{self, TEXT};
use crate::{Context, Description, Statement, StatementKind, limits, syntax};
pub use added_columns::{may_use_column, may_use_whole_row};
use parameters::FirstCasts;
pub use resolutions::{Resolutions, check_resolutions, meaning_has_changed};
use scope::Level;

/// As in PostgreSQL's protocol.
const MAX_PARAMETERS: usize = u16::MAX as usize;

/// What a column's type does not show, and a table that copies the column must keep.
#[derive(Clone, Debug, PartialEq)]
pub struct Declaration {
    /// Whether it has decimals whose scale was not declared.
    pub has_derived_scale: bool,
    /// The kind of `char` or `varchar` that it is, or that its elements are.
    pub string_type: Option<Extension>,
    /// The type to store it as, if that has a `char` in it, where clients see text.
    pub type_with_chars: Option<DataType>,
}

/// The tree, the names and declarations of its result's columns, and the choices made.
pub fn bind(
    statement: &Statement,
    context: &Context,
) -> Result<(Tree, Vec<String>, Vec<Declaration>, Resolutions)> {
    let mut binder = Binder::new(context, &context.parameters);
    let (mut names, mut declarations) = binder.statement(statement)?;
    if binder.strings.needs_varchars() {
        binder = Binder::new(context, &context.parameters);
        binder.strings.tells_varchars = true;
        (names, declarations) = binder.statement(statement)?;
    }
    strings::hold_as_text(&mut binder.tree)?;
    Ok((binder.tree, names, declarations, binder.resolutions))
}

/// Binds twice: to see what each untyped parameter is converted to, and then with those types.
pub fn describe(statement: &Statement, context: &Context) -> Result<Description> {
    let mut binder = Binder::new(context, &context.parameters);
    binder.untyped = Some(BTreeMap::new());
    binder.statement(statement)?;
    let mut parameters = context.parameters.clone();
    let count = binder.untyped.iter().flatten().last().map_or(0, |(index, _)| index + 1);
    parameters.resize(parameters.len().max(count), ScalarValue::Null);
    let mut inferred_parameters = Vec::new();
    for (index, data_type) in binder.inferred_types() {
        inferred_parameters.push(index);
        parameters[index] = ScalarValue::try_from(&typing::strings::plain_type(&data_type))?;
    }
    parameters
        .iter_mut()
        .filter(|value| **value == ScalarValue::Null)
        .for_each(|value| *value = ScalarValue::Utf8View(None));
    // Materialized views and the catalog use the declarations, so they tell varchars and scales if the statement allows that.
    let bound = |is_detailed| {
        let mut binder = Binder::new(context, &parameters);
        binder.strings.tells_varchars = is_detailed;
        binder.notes_scales = is_detailed && context.result_types.is_none();
        binder.statement(statement).map(|columns| (binder, columns))
    };
    let (binder, (column_names, declarations)) = bound(true).or_else(|_| bound(false))?;
    let column_types = binder.tree.columns.types_of(&binder.tree.root.columns);
    Ok(Description {
        parameter_types: parameters.iter().map(ScalarValue::data_type).collect(),
        inferred_parameters,
        column_names,
        column_types,
        declarations,
    })
}

struct Binder<'a> {
    context: &'a Context,
    /// The one being bound. Its text is not the client's, so an error in it has no position, and it has no parameters.
    view: Option<TableRef>,
    /// Those of the view that is being bound, or else of the statement.
    resolutions: Resolutions,
    tree: Tree,
    levels: Vec<Level>,
    /// The common table expressions in scope, innermost last.
    common_tables: Vec<with::CommonTable>,
    /// The names that stand alone as values, and those that come before `.*` in one.
    bare_names: BTreeSet<String>,
    starred_names: BTreeSet<String>,
    /// The columns that names have stood for, since the innermost aggregate's arguments began.
    named_columns: ColumnSet,
    /// Whether the query is that of `CREATE TABLE AS`.
    creates_table: bool,
    /// Only that, and the description of a view, need `scales`.
    notes_scales: bool,
    scales: BTreeMap<Column, scales::Scale>,
    /// The columns of text files that are doubles only by our guess.
    guessed_doubles: ColumnSet,
    /// The columns that a select list has by name, or that a view has, rather than by a `*` of the statement.
    selected_columns: ColumnSet,
    strings: strings::Strings,
    parameters: Vec<Expression>,
    /// While describing: a made-up column for each parameter whose type is to be found.
    untyped: Option<BTreeMap<usize, Column>>,
    /// While describing: see `parameters`.
    first_casts: FirstCasts,
    /// While describing: the parameters that some use passes on as text.
    text_parameters: BTreeSet<Column>,
    /// While describing: expressions that were used up, and so are not in the tree.
    consumed: Vec<Expression>,
    nesting: usize,
    clauses: usize,
}

/// A query's result, with the names of its columns.
#[derive(Clone)]
struct Named {
    output: Output,
    names: Vec<String>,
}

fn unsupported(what: impl Display) -> Error {
    ErrorKind::Unsupported.with(format!("{what} is not supported"))
}

/// Refuses the first of `features` that is used.
fn refuse<const COUNT: usize>(features: [(bool, &str); COUNT]) -> Result<()> {
    features.into_iter().find(|(is_used, _)| *is_used).map_or(Ok(()), |(_, name)| Err(unsupported(name)))
}

impl<'a> Binder<'a> {
    fn new(context: &'a Context, parameters: &[ScalarValue]) -> Self {
        let canonical = |value: &ScalarValue| {
            let literal = Expression::literal(value.clone());
            crossdock_expression::fold(&scalar::cast(
                literal,
                &typing::zone::local_type(&crossdock_expression::canonical_type(&value.data_type())),
            ))
        };
        Self {
            context,
            view: None,
            resolutions: Resolutions::new(),
            tree: Tree::new(),
            levels: Vec::new(),
            common_tables: Vec::new(),
            bare_names: BTreeSet::new(),
            starred_names: BTreeSet::new(),
            named_columns: ColumnSet::new(),
            creates_table: false,
            notes_scales: false,
            scales: BTreeMap::new(),
            guessed_doubles: ColumnSet::new(),
            selected_columns: ColumnSet::new(),
            strings: strings::Strings::default(),
            parameters: parameters.iter().map(canonical).collect(),
            untyped: None,
            first_casts: FirstCasts::new(),
            text_parameters: BTreeSet::new(),
            consumed: Vec::new(),
            nesting: 0,
            clauses: 0,
        }
    }

    fn statement(&mut self, statement: &Statement) -> Result<(Vec<String>, Vec<Declaration>)> {
        let query = statement.query().ok_or_else(|| unsupported("planning a statement that has no query"))?;
        self.note_row_names(query);
        self.creates_table = matches!(&statement.kind, StatementKind::Sql(syntax) if matches!(**syntax, sqlparser::ast::Statement::CreateTable(_)));
        self.strings.tells_varchars |= self.creates_table;
        self.notes_scales |= self.creates_table;
        let wanted = self.context.result_types.as_deref();
        let Named { mut output, names } = match wanted {
            Some(wanted) => self.inserted(query, wanted)?,
            None => self.query(query)?,
        };
        self.refuse_late_keys(&mut output);
        let values = (0..names.len()).map(|position| {
            let value = self.tree.columns.value(output.columns[position]);
            match wanted.and_then(|types| types.get(position)) {
                Some(column) if self.guessed_doubles.contains(&output.columns[position]) => {
                    typing::assign_with_all_digits(value, column)
                }
                Some(column) => {
                    typing::assign_to_column(literal_behind(&output, position).unwrap_or(value), column)
                }
                None if value.data_type == DataType::Null => typing::convert(value, &TEXT),
                None if self.creates_table => {
                    Ok(strings::as_stored(self.as_stored(output.columns[position])))
                }
                None => Ok(typing::strings::with_padding(typing::zone::local(value))),
            }
        });
        let values = values.collect::<Result<Vec<_>>>()?;
        let may_be_short = self.context.may_omit_last_columns;
        if wanted
            .is_some_and(|types| values.len() > types.len() || values.len() < types.len() && !may_be_short)
        {
            return Err(ErrorKind::Syntax.with("INSERT must have as many expressions as target columns"));
        }
        let declared = |&column: &Column| {
            let data_type = self.tree.columns.type_of(column);
            Declaration {
                has_derived_scale: self.has_derived_scale(column),
                string_type: strings::kind_of_elements(data_type),
                type_with_chars: Some(strings::stored_type(data_type))
                    .filter(|stored| crossdock_plan::has_part(stored, &typing::strings::is_char)),
            }
        };
        let declarations = output.columns.iter().map(declared).collect();
        if wanted.is_some() && self.untyped.is_some() {
            // A parameter takes the type of the column that it is stored in only if nothing else gives it one.
            self.consumed.extend(values);
            self.tree.root = output;
        } else {
            self.tree.root = self.tree.columns.project(output.node, values);
        }
        Ok((names, declarations))
    }

    fn parameter(&mut self, name: &str) -> Result<Expression> {
        if let Some(default) =
            syntax::default_named(name).and_then(|position| self.context.defaults.get(&position))
        {
            return Ok(default.clone());
        }
        let number = name.strip_prefix('$').and_then(|number| number.parse::<usize>().ok());
        let missing = || ErrorKind::UndefinedObject.with(format!("there is no parameter {name}"));
        let index = number.filter(|number| (1..=MAX_PARAMETERS).contains(number)).ok_or_else(missing)? - 1;
        match (self.parameters.get(index), &mut self.untyped) {
            (value, Some(untyped))
                if self.view.is_none() && value.is_none_or(|value| value.data_type == DataType::Null) =>
            {
                let column = *untyped.entry(index).or_insert_with(|| self.tree.columns.add(DataType::Null));
                Ok(self.tree.columns.value(column))
            }
            (Some(value), _) if typing::untyped_text(value).is_some_and(|text| text.contains('\0')) => {
                Err(ErrorKind::InvalidText.with(format!("parameter {name} holds a zero byte")))
            }
            (value, _) => value.cloned().ok_or_else(missing),
        }
    }

    /// The value of something that must be known before the query runs, such as a limit.
    fn constant(&mut self, value: Expression, clause: &str) -> Result<ScalarValue> {
        if typing::is_constant(&value) {
            return typing::evaluate(&value);
        }
        if self.untyped.is_none() {
            return Err(unsupported(format!("{clause} that is not a constant")));
        }
        let null = ScalarValue::try_from(&value.data_type)?;
        self.consumed.push(value);
        Ok(null)
    }

    /// A parameter is null while a statement is only being described.
    fn may_be_describing(&self) -> bool {
        self.untyped.is_some() || !self.parameters.is_empty()
    }

    /// Runs `bind` one level deeper. An error that has no position yet gets that of `syntax`.
    fn within<T>(&mut self, syntax: &impl Spanned, bind: impl FnOnce(&mut Self) -> Result<T>) -> Result<T> {
        crossdock_expression::check_for_stop()?;
        self.nesting += 1;
        let result = if self.nesting > limits::MAX_NESTING { Err(limits::too_deep()) } else { bind(self) };
        self.nesting -= 1;
        result.map_err(|error| match error {
            Error { position: Some(_), .. } | Error { kind: ErrorKind::TooComplex, .. } => error,
            _ => self.locate(error, syntax.span()),
        })
    }

    fn locate(&self, error: Error, span: Span) -> Error {
        let position = syntax::position(span.start).filter(|_| self.view.is_none());
        Error { position: error.position.or(position), ..error }
    }

    fn count_clause(&mut self) -> Result<()> {
        self.clauses += 1;
        if self.clauses > limits::MAX_CLAUSES {
            Err(limits::too_large())
        } else {
            limits::check_width(&self.tree.columns)
        }
    }
}
