//! When a transaction began, and which tables its statements are about to change.
//!
//! The catalog needs both to keep a table that is changed from one of its own versions from losing a concurrent write.

use crossdock_catalog::TransactionKind;
use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::Result;
use crossdock_sql::ast;
use crossdock_storage::clock;

use crate::activity::canceller::unless;
use crate::statement::text::simple_name;
use crate::tables::{new_name_in, rewritten_by};
use crate::{Session, Statement};

impl Session {
    /// Takes the statement's time, and with a transaction's first statement the catalog's revision too.
    pub(crate) fn start_statement_clock(&mut self) {
        let revision = self.catalog.outside().revision();
        match &self.block {
            None => self.catalog.begin(TransactionKind::LoneStatement, revision),
            Some(block) if block.began.is_none() => self.catalog.begin(TransactionKind::Block, revision),
            Some(_) => self.catalog.continue_block(),
        }
        self.statement_began = Some(clock::now().into());
    }

    /// Takes the snapshot for a further try of a statement that stands alone. One that reads a version takes a new time
    /// with it, since with its old one it would conflict with the same write at every try.
    pub(super) async fn take_snapshot_again(&mut self, statement: &Statement) -> Result<()> {
        let pause_of_writers = unless(self.interruption(), self.catalog.begin_again()).await?;
        if pause_of_writers.is_some() {
            self.statement_began = Some(clock::now().into());
            let tables = self.tables_read_by(statement);
            let catalog = self.database.coordinator().catalog();
            unless(self.interruption(), catalog.wait_for_dated_commits(tables.as_ref())).await?;
        }
        self.take_snapshot()
    }

    /// Knowing them beforehand lets a statement fail before its work, and before anything is sent to another catalog.
    pub(crate) async fn note_targets(&self, statement: &Statement) -> Result<()> {
        let mut targets: Vec<_> =
            rewritten_by(statement).into_iter().map(|name| self.resolve(name)).collect();
        match statement.syntax() {
            Some(ast::Statement::Insert(ast::Insert {
                table: ast::TableObject::TableName(name), ..
            })) => targets.push(self.resolve(name)),
            Some(ast::Statement::CreateTable(create)) if create.or_replace => {
                targets.extend(self.place_anywhere(&create.name, create.temporary).ok())
            }
            Some(ast::Statement::Drop { object_type: ast::ObjectType::Table, names, .. }) => {
                targets.extend(names.iter().map(|name| self.resolve(name)))
            }
            Some(ast::Statement::AlterTable(alter))
                if let Some(Ok(name)) = new_name_in(alter).map(simple_name) =>
            {
                targets.push(TableRef { name, ..self.resolve(&alter.name) })
            }
            _ => {}
        }
        targets.retain(|name| matches!(name.origin, Origin::Cluster | Origin::Catalog(_)));
        unless(self.interruption(), Box::pin(self.catalog.note_targets(targets))).await
    }
}
