//! Shows a view exactly the columns that its sources had when it was written.
//!
//! Every name, position, `*` and `NATURAL` in the view's text then means what it meant to its author, whatever has
//! happened to the sources. A column that is gone gets a stand-in, and a query fails if it would read that.

use std::collections::HashMap;

use arrow::array::{RecordBatch, new_null_array};
use arrow::datatypes::{self, DataType, Schema};
use crossdock_plan::{JoinKind, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use sqlparser::ast::{Expr, SelectItem};

use super::Binder;
use super::scope::{Field, FromItem};
use crate::tree::{Operator, Output, Source, Tree};
use crate::{ResolvedColumn, Table, compares_like, typing};

/// The key of the metadata that marks a stand-in. Its value is the error's message.
const LOST: &str = "crossdock.lost-column";

impl Binder<'_> {
    /// `item` has the columns that `source` has now.
    pub(super) fn with_resolved_columns(&mut self, item: FromItem, source: &TableRef) -> Result<FromItem> {
        let Some(columns) = self.context.resolved_columns.get(&(self.view.clone(), source.clone())) else {
            return Ok(item);
        };
        let present: HashMap<_, _> = item.fields.iter().map(|field| (&field.name, field)).collect();
        // The types of a view's columns are known only now. The caller has checked those of a table's.
        let is_view = matches!(self.context.tables.get(source), Some(Table::View(_)));
        let mut node = item.node;
        let mut fields = Vec::new();
        for column in columns {
            let name = column.name.clone();
            let found = column.present_name.as_ref().and_then(|name| present.get(name));
            match found.filter(|field| !is_view || has_like_type(field, column)) {
                Some(&field) => fields.push(Field { name, ..field.clone() }),
                None => {
                    let stand_in = self.stand_in_for(column, source)?;
                    node = node.join(JoinKind::Inner, stand_in.node, Vec::new());
                    fields.push(Field::new(name, self.tree.columns.value(stand_in.columns[0])));
                }
            }
        }
        Ok(FromItem { node, fields })
    }

    fn stand_in_for(&mut self, column: &ResolvedColumn, source: &TableRef) -> Result<Output> {
        let ResolvedColumn { name, type_name, .. } = column;
        let view =
            self.view.as_ref().map_or("the materialized view".to_owned(), |view| format!("view {view}"));
        let message = format!(
            "{view} reads the {type_name} column \"{name}\" of {source}, which has been dropped or replaced by another"
        );
        let data_type = type_named(type_name).unwrap_or(typing::TEXT);
        let field = datatypes::Field::new(name, data_type.clone(), true);
        let schema = Schema::new(vec![field.with_metadata(HashMap::from([(LOST.to_owned(), message)]))]);
        let row = RecordBatch::try_new(schema.into(), vec![new_null_array(&data_type, 1)])?;
        Ok(self.tree.columns.read(Source::Rows(row), [data_type]))
    }
}

/// A bare `NULL` has no type, and so is like any.
fn has_like_type(field: &Field, column: &ResolvedColumn) -> bool {
    let now = typing::strings::plain_type(&field.value.data_type);
    now == DataType::Null || column.type_name == "unknown" || compares_like(&now, &column.type_name)
}

/// `None` for a type that no cast can name, such as `record`.
fn type_named(name: &str) -> Option<DataType> {
    let cast =
        crate::parse_stored_query(&format!("SELECT NULL::{name}"), crate::Dialect::Postgres, |_| Ok(()))
            .ok()?;
    match cast.query()?.body.as_select()?.projection.first()? {
        SelectItem::UnnamedExpr(Expr::Cast { data_type, .. }) => crate::data_type(data_type).ok(),
        _ => None,
    }
}

/// Call it once the unused columns have been pruned, and before anything is inferred from the values of the others.
pub fn refuse_lost_columns(tree: &mut Tree) -> Result<()> {
    let mut outcome = Ok(());
    tree.for_each_operator(&mut |operator| {
        if let Operator::Read { source: Source::Rows(rows), columns } = operator
            && let [(_, position)] = columns[..]
            && let Some(message) = rows.schema_ref().field(position).metadata().get(LOST)
        {
            outcome = Err(ErrorKind::UndefinedColumn.with(message).with_hint("Create the view again."));
        }
    });
    outcome
}
