//! Where `char(n)` and `varchar` enter a statement, and how they leave its plan.
//!
//! They are types of their own while a statement is bound, so that each use of them means what it does in PostgreSQL.
//! Scans, joins and groups are quicker over plain text. So afterwards each column of such a type holds its text,
//! without padding, and a value gets its type back only where its padding can be seen.

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use crossdock_plan::Extension::{self, Char, Varchar};
use crossdock_plan::{
    Expression, ExpressionKind, TableColumn, UnaryOperator, WindowFunction, batch_of, has_part, schema_of,
    with_strings_as,
};
use crossdock_protocol::Result;

use super::Binder;
use crate::tree::{Column, Operator, Source, Tree, scalar};
use crate::typing::strings::{as_text, is_char, kind_of, plain_type};
use crate::typing::{TEXT, arrays, extensions};

/// A `varchar` seldom differs from `text`, so most statements take it for that.
#[derive(Default)]
pub struct Strings {
    pub tells_varchars: bool,
    /// Whether the statement has what could show the difference, such as a `char`.
    pub shows_varchars: bool,
    has_varchars: bool,
}

impl Strings {
    /// Whether the statement must be bound again, with `tells_varchars`.
    pub fn needs_varchars(&self) -> bool {
        self.shows_varchars && self.has_varchars && !self.tells_varchars
    }
}

impl Binder<'_> {
    /// Notes that the statement has a value of this kind, and says whether that is to be told from `text`.
    fn meets_string(&mut self, kind: Extension) -> bool {
        self.strings.shows_varchars |= kind != Varchar;
        self.strings.has_varchars |= kind == Varchar;
        kind != Varchar || self.strings.tells_varchars
    }

    /// Gives text, or an array of it, the `kind`. Text for a `char(n)` must have no trailing spaces.
    pub(super) fn with_string_type(&mut self, value: Expression, kind: Option<Extension>) -> Expression {
        match (kind.filter(|&kind| self.meets_string(kind)), arrays::dimensions(&value.data_type)) {
            (None, _) => value,
            (Some(kind @ (Char(Some(_)) | Varchar)), 0) => extensions::wrap(value, kind),
            (Some(kind), _) => self.cast_to_string(value, kind),
        }
    }

    /// The same by a cast, which takes any text.
    pub(super) fn cast_to_string(&mut self, value: Expression, kind: Extension) -> Expression {
        self.meets_string(kind);
        let data_type = arrays::nested(kind.data_type(), arrays::dimensions(&value.data_type));
        scalar::cast(value, &data_type)
    }

    /// A column that is held as text is read with its type at once, which leaves nothing to remove from the plan.
    pub(super) fn type_as_read(&mut self, column: &TableColumn) -> DataType {
        self.strings.shows_varchars |= has_part(&column.data_type, &is_char);
        let kind = column
            .sql_type
            .string_kind()
            .filter(|kind| column.data_type == TEXT && is_held_as_text(&kind.data_type()));
        kind.filter(|&kind| self.meets_string(kind))
            .map_or_else(|| column.data_type.clone(), Extension::data_type)
    }

    /// The value of a column that was read [so](Self::type_as_read).
    pub(super) fn typed_column(&mut self, stored: Expression, column: &TableColumn) -> Expression {
        match (column.sql_type.string_kind(), column.extension()) {
            _ if is_held_as_text(&stored.data_type) => stored,
            (None, None) => scalar::cast(stored, &column.sql_type.data_type),
            (None, Some(extension)) => extensions::wrap(stored, extension),
            (kind, _) => self.with_string_type(stored, kind),
        }
    }
}

/// A value for a new table's column, which holds a `char(n)` or a `varchar` as text.
pub fn as_stored(value: Expression) -> Expression {
    if is_held_as_text(&value.data_type) {
        return as_text(value);
    }
    let stored = stored_type(&value.data_type);
    scalar::cast(value, &stored)
}

/// A column can declare the length of its values or of their elements. Inside a struct, a `char` keeps its type.
pub fn stored_type(data_type: &DataType) -> DataType {
    match kind_of_elements(data_type) {
        Some(Char(Some(_))) => plain_type(data_type),
        _ => with_strings_as(data_type, &|kind| if kind == Varchar { TEXT } else { kind.data_type() }),
    }
}

/// The kind of `char` or `varchar` that a type is, or is an array of.
pub fn kind_of_elements(data_type: &DataType) -> Option<Extension> {
    match data_type {
        DataType::List(element) => kind_of_elements(element.data_type()),
        _ => kind_of(data_type),
    }
}

/// What a grouping key tells besides itself: the text of a `varchar`, or the `varchar` of a text. `result` is its column.
pub fn same_key(key: &Expression, result: &Expression) -> Option<(Expression, Expression)> {
    let [source] = &key.operands[..] else { return None };
    let is_varchar = |value: &Expression| kind_of(&value.data_type) == Some(Varchar);
    if is_varchar(source) && as_text(source.clone()) == *key {
        return Some((source.clone(), extensions::wrap(result.clone(), Varchar)));
    }
    is_varchar(key).then(|| (as_text(key.clone()), as_text(result.clone())))
}

/// The padding of a `char(n)` follows from its type.
fn is_held_as_text(data_type: &DataType) -> bool {
    matches!(kind_of(data_type), Some(Char(Some(_)) | Varchar))
}

/// Makes `text` of every column of `char(n)` or `varchar`.
pub fn hold_as_text(tree: &mut Tree) -> Result<()> {
    let mut outcome = Ok(());
    tree.for_each_operator(&mut |operator| match operator {
        Operator::Read { source: Source::Rows(rows), .. } => match rows_as_text(rows) {
            Ok(plain) => *rows = plain,
            Err(error) => outcome = Err(error),
        },
        Operator::Unnest(lists) => {
            for (_, list) in lists {
                restate(list);
                if matches!(&list.data_type, DataType::List(element) if is_held_as_text(element.data_type()))
                {
                    *list = scalar::cast(list.clone(), &plain_type(&list.data_type));
                }
            }
        }
        Operator::Aggregate { calls, .. } => {
            for (_, call) in calls {
                restate_call(call.arguments.iter_mut().chain(&mut call.filter), &mut call.data_type);
            }
        }
        Operator::Window { calls, .. } => {
            for (_, call) in calls {
                match &mut call.function {
                    WindowFunction::Aggregate(call) => {
                        restate_call(call.arguments.iter_mut().chain(&mut call.filter), &mut call.data_type)
                    }
                    WindowFunction::Positional { arguments, data_type, .. } => {
                        restate_call(arguments, data_type)
                    }
                }
            }
        }
        _ => operator.expressions_mut().into_iter().for_each(restate_as_held),
    });
    for column in (0..tree.columns.count()).map(Column) {
        if is_held_as_text(tree.columns.type_of(column)) {
            tree.columns.set_type(column, TEXT);
        }
    }
    outcome
}

fn rows_as_text(rows: &RecordBatch) -> Result<RecordBatch> {
    if !rows.columns().iter().any(|column| is_held_as_text(column.data_type())) {
        return Ok(rows.clone());
    }
    let held = |column: &arrow::array::ArrayRef| match is_held_as_text(column.data_type()) {
        true => crossdock_expression::cast(column, &TEXT),
        false => Ok(column.clone()),
    };
    let columns = rows.columns().iter().map(held).collect::<Result<Vec<_>>>()?;
    batch_of(&schema_of(columns.iter().map(|column| column.data_type().clone())), columns, rows.num_rows())
}

/// An aggregate or a window function counts, compares and picks values, for which their text will do, or it
/// collects them in an array.
fn restate_call<'a>(arguments: impl IntoIterator<Item = &'a mut Expression>, result: &mut DataType) {
    let collects = matches!(result, DataType::List(_));
    arguments.into_iter().for_each(if collects { restate } else { restate_as_held });
    if is_held_as_text(result) {
        *result = TEXT;
    }
}

/// Restates a value for the new types of the columns. Its own type stays.
fn restate(value: &mut Expression) {
    if let Some(kind) = kind_of(&value.data_type).filter(|_| is_held_as_text(&value.data_type)) {
        restate_as_held(value);
        *value = extensions::wrap(value.clone(), kind);
        return;
    }
    let reads_only_text = match value.kind {
        ExpressionKind::Cast { .. } => value.data_type == TEXT,
        ExpressionKind::Binary(_)
        | ExpressionKind::Unary(UnaryOperator::IsNull | UnaryOperator::IsNotNull) => true,
        _ => false,
    };
    let is_idle_cast = matches!(value.kind, ExpressionKind::Cast { .. })
        && reads_only_text
        && is_held_as_text(&value.operands[0].data_type);
    value.operands.iter_mut().for_each(if reads_only_text { restate_as_held } else { restate });
    if is_idle_cast {
        *value = value.operands.remove(0);
    }
}

/// The same, but gives a value's text if that is what a column of its type holds.
fn restate_as_held(value: &mut Expression) {
    if !is_held_as_text(&value.data_type) {
        return restate(value);
    }
    let picks_an_operand = match &value.kind {
        ExpressionKind::Call { function, .. } => {
            ["coalesce", "greatest", "least"].contains(&function.as_str())
        }
        kind => matches!(kind, ExpressionKind::Case | ExpressionKind::Column(_)),
    };
    if picks_an_operand {
        value.operands.iter_mut().for_each(restate_as_held);
        value.data_type = TEXT;
    } else {
        value.operands.iter_mut().for_each(restate);
        *value = as_text(value.clone());
    }
}
