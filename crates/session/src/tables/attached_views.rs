//! Views whose names lie in an attached catalog. The cluster keeps them, by the same code as its own.
//!
//! They share their names with tables. So, as for a table, `CREATE` and `RENAME` commit by themselves, unless the block
//! has already changed what one of their names means. Every other change waits for the end of its block.

use crossdock_catalog::{Object, Privilege};
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::StatementKind;
use crossdock_sql::ast::{self, ObjectType};

use super::alter::new_name_in;
use super::kinds::wrong_kind;
use crate::activity::canceller::unless;
use crate::statement::text::simple_name;
use crate::{Outcome, Session, Statement};

pub(super) fn is_for_a_view(statement: &Statement) -> bool {
    use ast::Statement::{Comment, CreateView, Drop};
    matches!(statement.parsed.kind, StatementKind::RenameView(_))
        || matches!(
            statement.syntax(),
            Some(
                CreateView(_)
                    | Drop { object_type: ObjectType::View, .. }
                    | Comment { object_type: ast::CommentObject::View, .. }
            )
        )
}

impl Session {
    /// Runs a statement that is for a view, or whose target is one.
    pub(super) async fn change_attached_view(
        &mut self,
        statement: &Statement,
        name: &TableRef,
    ) -> Result<Outcome> {
        use ast::Statement::{AlterTable, Comment, CreateTable, CreateView, Drop};
        let new_name = match (&statement.parsed.kind, statement.syntax()) {
            (StatementKind::RenameView(rename), _) => Some(&rename.new_name),
            (_, Some(AlterTable(alter))) => new_name_in(alter),
            _ => None,
        };
        match statement.syntax() {
            Some(CreateTable(create)) => {
                self.catalog.require_creation(&Object::relation(name))?;
                self.unless_it_exists::<()>(create.if_not_exists, Err(already_exists(name)))?;
                return Outcome::done("CREATE TABLE");
            }
            Some(CreateView(create)) => {
                let is_taken = self.catalog.has_attached_view(name);
                let free = if is_taken {
                    // Another engine may have made its view since, which replacing ours would go on hiding.
                    self.check_no_foreign_view_has(name).await
                } else {
                    self.check_no_table_has(name).await
                };
                if self.unless_it_exists(create.if_not_exists, free)?.is_none() {
                    return Outcome::done("CREATE VIEW");
                }
            }
            syntax => {
                self.require_to_alter_attached(name).await?;
                if !self.catalog.has_attached_view(name) {
                    if self.has_attached_table(name).await? {
                        return Err(wrong_kind(name, ObjectType::Table, ObjectType::View));
                    }
                    let catalog = self.catalog.outside().attached_source_of(name)?;
                    unless(self.interruption(), catalog.refuse_foreign_view(name)).await?;
                }
                if new_name.is_none() && !matches!(syntax, Some(Drop { .. } | Comment { .. })) {
                    return Err(wrong_kind(name, ObjectType::View, ObjectType::Table));
                }
            }
        }
        let new_name =
            new_name.map(simple_name).transpose()?.map(|new| TableRef { name: new, ..name.clone() });
        if let Some(new_name) = &new_name {
            self.catalog.check_rights_can_follow(name)?;
            self.check_no_table_has(new_name).await?;
        }
        let takes_a_name = new_name.is_some()
            || matches!(statement.syntax(), Some(CreateView(_))) && !self.catalog.has_attached_view(name);
        let is_pending = |name| self.catalog.has_changed_view(name) || self.catalog.has_freed(name);
        if self.block.is_some() && (!takes_a_name || new_name.iter().chain([name]).any(is_pending)) {
            self.catalog.catch_up_on_attached_views();
            return self.change(statement, Vec::new()).await;
        }
        self.change_view_apart(statement).await
    }

    async fn change_view_apart(&mut self, statement: &Statement) -> Result<Outcome> {
        self.permit_change()?;
        let mut session = self.session_apart()?;
        session.catalog = self.catalog.apart();
        session.canceller = self.canceller();
        let outcome = session.change(statement, Vec::new()).await?;
        self.warnings.append(&mut session.warnings);
        self.catalog.catch_up_on_attached_views();
        if let Outcome::Done(tag) = outcome { self.changed(tag) } else { Ok(outcome) }
    }

    /// As at home, those who could make a relation may learn that there is none. `DROP ... IF EXISTS` then works for them.
    pub(super) async fn require_to_alter_attached(&self, name: &TableRef) -> Result<()> {
        let relation = Object::relation(name);
        let Err(refusal) = self.catalog.require(Privilege::Alter, &relation) else { return Ok(()) };
        let is_known_to_be_missing = self.catalog.may(Privilege::Create, &relation.parent())
            && !self.catalog.has_attached_view(name)
            && !self.has_attached_table(name).await?;
        if is_known_to_be_missing { Ok(()) } else { Err(refusal) }
    }

    pub(super) async fn has_attached_table(&self, name: &TableRef) -> Result<bool> {
        Ok(unless(self.interruption(), self.catalog.uuid_of_attached(name)).await?.is_some())
    }

    /// Fails unless the user may give a view this name, its schema exists, and neither a table nor another engine's view has it.
    async fn check_no_table_has(&self, name: &TableRef) -> Result<()> {
        let relation = Object::relation(name);
        self.catalog.require_creation(&relation)?;
        if self.catalog.outside().attached_source_of(name)?.uuid_of_namespace(&name.schema).await?.is_none() {
            return Err(
                ErrorKind::UndefinedObject.with(format!("schema \"{}\" does not exist", relation.parent()))
            );
        }
        if self.has_attached_table(name).await? {
            return Err(already_exists(name));
        }
        self.check_no_foreign_view_has(name).await?;
        self.catalog.check_is_not_moving(name)
    }

    async fn check_no_foreign_view_has(&self, name: &TableRef) -> Result<()> {
        // Those who may not take the name are refused later, and learn nothing here.
        if !self.catalog.may(Privilege::Create, &Object::relation(name).parent())
            && !self.catalog.may_see(name)
        {
            return Ok(());
        }
        let catalog = self.catalog.outside().attached_source_of(name)?;
        unless(self.interruption(), catalog.check_no_foreign_view_has(name)).await
    }
}

pub(super) fn already_exists(name: &TableRef) -> crossdock_protocol::Error {
    ErrorKind::AlreadyExists.with(format!("\"{name}\" already exists"))
}
