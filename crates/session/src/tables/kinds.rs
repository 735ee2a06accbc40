//! Tables, views and materialized views share their names, and a statement for one kind refuses the others.
//!
//! The catalog keeps a materialized view as a table, and an external table as a view, but neither is that to its users.

use crossdock_catalog::QUERY;
use crossdock_plan::TableRef;
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_sql::ast::ObjectType::{self, MaterializedView, Table, View};

use crate::Session;

impl Session {
    /// A name that is free, or that the user may not see, passes. The statement itself will say so.
    pub(crate) async fn check_kind(&self, name: &TableRef, wanted: ObjectType) -> Result<()> {
        if !self.catalog.may_see(name) {
            return Ok(());
        }
        let found = match (self.catalog.view(name), self.catalog.pin(name).await) {
            (Some(view), _) if view.is_external_table => Table,
            (Some(_), _) => View,
            (None, Ok(None)) => return Ok(()),
            (None, Ok(Some(table))) if table.properties().contains_key(QUERY) => MaterializedView,
            (None, Ok(Some(_))) => Table,
            // `DROP TABLE` must work on a table that is damaged.
            (None, Err(_)) if wanted == Table => Table,
            (None, Err(error)) => return Err(error),
        };
        if found == wanted { Ok(()) } else { Err(wrong_kind(name, found, wanted)) }
    }
}

pub(super) fn wrong_kind(name: &TableRef, found: ObjectType, wanted: ObjectType) -> Error {
    let [found, wanted] = [found, wanted].map(|kind| kind.to_string().to_lowercase());
    ErrorKind::WrongObjectType.with(format!("\"{name}\" is a {found}, not a {wanted}"))
}
