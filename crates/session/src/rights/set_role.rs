//! `SET ROLE`: a session works as another user or role, with those rights alone.
//!
//! The role is kept with the settings, so a rollback or the end of `SET LOCAL` takes it back. Each statement and each
//! commit checks it again. One that may no longer be used fails them, and never gives way to the login's own rights.

use crossdock_catalog::TEMPORARY_SCHEMA;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast;

use crate::activity::canceller::unless;
use crate::{Session, Statement, User};

impl Session {
    /// With no `name`, or with `none`, it returns to the login.
    pub(crate) async fn set_role(&mut self, name: Option<&str>, for_block: bool) -> Result<()> {
        let role = match name.filter(|&name| name != "none") {
            Some(name) => unless(self.interruption(), self.database.act_as(&self.user, name)).await?,
            None => self.settings.role_at_login().unwrap_or(self.user.session_user()).clone(),
        };
        if role.id != self.user.id && self.settings.role_at_login().is_some() {
            return Err(ErrorKind::Forbidden.with("a role that was named at the login cannot be changed"));
        }
        // A commit has one user, whose rights it checks.
        if role.id != self.user.id && self.has_uncommitted_change() {
            let message = "the role cannot be changed in a transaction that has changed something";
            return Err(ErrorKind::ActiveTransaction.with(message).with_hint("COMMIT first."));
        }
        if self.is_another(&role) && (self.catalog.has_changes() || !self.cursors.names().is_empty()) {
            let message = "another role cannot be set in a session that has temporary tables or cursors";
            return Err(ErrorKind::ActiveTransaction.with(message).with_hint("DISCARD ALL first."));
        }
        self.leave_role_for(&role)?;
        self.settings.set_role(role, for_block);
        self.follow_role();
        Ok(())
    }

    /// Fails if a commit would end `SET LOCAL ROLE`, and leave that role's rows to another.
    pub(crate) fn check_role_may_end(&self) -> Result<()> {
        let passes_on = self.settings.role_after_block().is_some_and(|role| self.is_another(role));
        if passes_on && (self.catalog.has_temporaries() || self.cursors.is_any_held()) {
            let message = "temporary tables and held cursors cannot pass from a local role to another";
            return Err(ErrorKind::ActiveTransaction
                .with(message)
                .with_hint("Drop or close them before COMMIT."));
        }
        Ok(())
    }

    /// Call it before the session passes to `next`, other than by a rollback. A login that has only acted for a person
    /// does not inherit their temporary tables.
    pub(crate) fn leave_role_for(&mut self, next: &User) -> Result<()> {
        let inherits =
            self.database.users().principal(next.id).is_some_and(|next| next.acts_for(self.user.id));
        if next.id == self.user.id || inherits || !self.catalog.has_temporaries() {
            return Ok(());
        }
        self.warnings.push(format!("the temporary tables of {} have been dropped", self.user.name));
        self.catalog.empty_schema(TEMPORARY_SCHEMA)
    }

    /// A pool gives one connection to many people, and none may get the rows that were kept for whoever had it before.
    fn is_another(&self, role: &User) -> bool {
        role.id != self.user.id && role.id != self.user.session_user().id
    }

    /// Call it whenever the settings have changed, or have been put back.
    pub(crate) fn follow_role(&mut self) {
        let user = self.user.acting_as(self.settings.role().unwrap_or(self.user.session_user()));
        if user.id != self.user.id {
            self.user = user;
            self.allowance = self.database.allowance(&self.user);
            self.catalog.act_as(self.database.users().requester(&self.user));
        }
    }

    /// Fails if the login or the role no longer holds. A pool can still clean up after a role that has gone.
    pub(crate) fn refresh_user(&mut self, statement: &Statement) -> Result<()> {
        use ast::Statement::{Close, Deallocate, Discard, Reset, Rollback, Set, StartTransaction};
        let users = self.database.users();
        match users.refresh(&self.user) {
            Ok(user) => self.user = user,
            Err(error) => match statement.syntax() {
                Some(
                    Close { .. }
                    | Deallocate { .. }
                    | Discard { .. }
                    | Set(_)
                    | Reset(_)
                    | StartTransaction { .. }
                    | Rollback { .. },
                ) => {
                    users.refresh(self.user.session_user())?;
                }
                _ => return Err(error),
            },
        }
        Ok(())
    }
}
