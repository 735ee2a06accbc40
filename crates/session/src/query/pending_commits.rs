//! Makes a statement wait for the commits that already have a date, if it reads their tables.
//!
//! Otherwise `FOR TIMESTAMP AS OF` the statement's own time would later show rows that the statement did not see.

use std::collections::HashSet;
use std::ops::ControlFlow;

use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use crossdock_sql::{StatementKind, any_table_name, ast};

use super::MAX_TABLES;
use crate::{Session, Statement};

impl Session {
    /// Call it after the statement's clock has started, and before it takes its snapshot.
    pub(crate) async fn wait_for_dated_commits(&self, statement: &Statement) -> Result<()> {
        let catalog = self.database.coordinator().catalog();
        let claimed = self.claim_tables(statement).await;
        if !catalog.has_dated_commits() {
            return Ok(());
        }
        let tables = match self.is_in_repeatable_block() {
            true if self.catalog.has_snapshot() => return Ok(()),
            // Later statements may read any table in this snapshot.
            true => None,
            false => self.tables_read_by(statement).map(|read| read.into_iter().chain(claimed).collect()),
        };
        catalog.wait_for_dated_commits(tables.as_ref()).await
    }

    /// Includes the tables below views. `None` if they are not known before the statement runs.
    pub(crate) fn tables_read_by(&self, statement: &Statement) -> Option<HashSet<TableRef>> {
        let statement = match &statement.parsed.kind {
            StatementKind::Refresh(_) => return None,
            StatementKind::Export(export) => &statement.with_query_of(export).ok()?,
            _ => statement,
        };
        let statement = self.qualify(statement);
        let mut pending = match (statement.parsed.query(), statement.syntax()) {
            (Some(query), _) => relations_in(query),
            (None, Some(change)) if crate::tables::target_of(change).is_some() => relations_in(change),
            _ => Vec::new(),
        };
        let mut found = HashSet::new();
        // Binding refuses a statement that reads more, or whose view cannot be parsed.
        while let Some(name) = pending.pop().filter(|_| found.len() <= 3 * MAX_TABLES) {
            if found.insert(name.clone())
                && let Some(view) = self.catalog.view(&name)
            {
                let mut charge = self.allowance().nothing();
                let parsed = crossdock_sql::parse_stored_query(
                    &view.query,
                    crate::views::sources::dialect_of(&view.environment).ok()?,
                    |bytes| charge.resize(bytes),
                )
                .ok()?;
                pending.extend(relations_in(parsed.query()?));
            }
        }
        Some(found)
    }
}

fn relations_in(syntax: &impl ast::Visit) -> Vec<TableRef> {
    let mut names = Vec::new();
    let _ = ast::visit_relations(syntax, |name| {
        names.push(any_table_name(name));
        ControlFlow::<()>::Continue(())
    });
    names
}
