//! What `FOR UPDATE` and `FOR SHARE` do to a transaction.

use std::collections::HashSet;
use std::ops::ControlFlow;

use crossdock_catalog::TEMPORARY_SCHEMA;
use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast;

use crate::query::MAX_TABLES;
use crate::{Session, Statement};

impl Session {
    /// `SELECT ... FOR UPDATE` locks nothing. Its transaction fails instead, if it commits any change after
    /// someone else has written to one of the tables, or has locked one and committed a change.
    ///
    /// The clause reaches the tables below a view. A view that an earlier version stored may have one of its own.
    pub(crate) fn watch_tables_read_for_update(&mut self, statement: &Statement) -> Result<()> {
        let (Some(syntax), Some(_)) = (statement.syntax(), &self.block) else { return Ok(()) };
        if matches!(syntax, ast::Statement::Explain { .. }) {
            return Ok(());
        }
        let mut pending = relations_with_lock(&statement.parsed, None);
        if crate::tables::target_of(syntax).is_some() {
            let _ = ast::visit_relations(syntax, |name| {
                pending.push((crossdock_sql::any_table_name(name), None));
                ControlFlow::<()>::Continue(())
            });
        }
        let mut seen = HashSet::new();
        while let Some((name, lock)) = pending.pop() {
            // Binding refuses a query that reads so many.
            if seen.len() > 3 * MAX_TABLES || !seen.insert((name.clone(), lock)) {
                continue;
            }
            if let Some(view) = self.catalog.view(&name) {
                let mut charge = self.allowance().nothing();
                // Whatever is wrong with the view is for binding to report, to those who may know.
                if let Ok(query) = crossdock_sql::parse_stored_query(
                    &view.query,
                    crate::views::sources::dialect_of(&view.environment).unwrap_or_default(),
                    |bytes| charge.resize(bytes),
                ) {
                    pending.extend(relations_with_lock(&query, lock));
                }
            } else if lock.is_some() && name.origin != Origin::Cluster {
                return Err(ErrorKind::Unsupported.with("cannot lock rows that are kept outside the cluster"));
            } else if lock.is_some() && name.schema != TEMPORARY_SCHEMA && self.catalog.contains(&name) {
                // The others are this session's own, common table expressions, system tables, or errors that
                // binding will report.
                self.permit_change()?;
                self.catalog.watch(&name, lock == Some(ast::LockType::Update))?;
            }
        }
        Ok(())
    }
}

/// What a statement's query reads, each with the stronger of the query's own lock and `outer`.
fn relations_with_lock(
    statement: &crossdock_sql::Statement,
    outer: Option<ast::LockType>,
) -> Vec<(TableRef, Option<ast::LockType>)> {
    let own = statement.query().and_then(|query| query.locks.first()).map(|lock| lock.lock_type);
    let names = crossdock_sql::table_references(statement, &Default::default());
    names.into_iter().map(|name| (name, own.max(outer))).collect()
}
