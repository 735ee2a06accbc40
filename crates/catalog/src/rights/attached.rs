//! Keeps the rights on an attached catalog's schemas and tables in step with them. Each change commits by itself.

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use uuid::Uuid;

use super::acl::{Acl, Object};
use crate::Transaction;
use crate::names::{already_exists, check_name, missing};
use crate::succession::Predecessor;
use crate::transaction::Change;

impl Transaction {
    /// Makes the actor the owner of a schema or a table that they have made in an attached catalog.
    pub async fn own_attached(&self, object: &Object, uuid: Option<Uuid>) -> Result<()> {
        self.commit_apart(|apart| {
            // Grants can be made ahead of a table. But if the name has an owner, they were for an earlier one.
            let acl = apart.acl(object);
            let acl = if acl.owner.is_some() { acl.without_rights() } else { acl };
            let acl = Acl { owner: self.actor_id(), uuid, ..acl };
            apart.set_vacancy(object, None)?;
            match object.kind() {
                // Its placer has been noted already.
                "table" => apart.set_acl(object, acl),
                _ => apart.set_acl(object, Predecessor::default().succeeded_by(acl, self.placer())),
            }
        })
        .await
    }

    /// For a table that has been dropped from an attached catalog. The next one of its name must not inherit them.
    /// `dropped` is its UUID, if it was there and could be loaded.
    pub async fn forget_rights_on(&self, object: &Object, dropped: Option<Uuid>) -> Result<()> {
        self.forget_reliances_on(object);
        self.commit_apart(|apart| {
            let acl = apart.acl(object);
            if dropped.is_some() {
                // Its owner may have been the owner of one that another engine has replaced.
                let owner = acl.owner.filter(|_| acl.uuid.is_none() || acl.uuid == dropped);
                apart.set_acl(object, Acl { owner, uuid: dropped, ..acl.clone() })?;
                apart.actor.clone_from(&self.actor);
                apart.vacate(object)?;
            }
            apart.set_acl(object, acl.without_rights())
        })
        .await
    }

    /// Only committed rights follow an attached table or view to its new name, so a pending `REVOKE` would miss them.
    pub fn check_rights_can_follow(&self, name: &TableRef) -> Result<()> {
        if self.changes.acls.contains_key(&Object::relation(name)) {
            let message = format!("{name} cannot be renamed in a transaction that has changed its rights");
            return Err(ErrorKind::ActiveTransaction
                .with(message)
                .with_hint("Rename it first, or commit in between."));
        }
        Ok(())
    }

    /// Renames an attached table, which commits by itself. Its rights follow it.
    pub async fn rename_attached(&self, from: &TableRef, to: &TableRef) -> Result<()> {
        check_name(&to.name)?;
        let old = Object::relation(from);
        let new = Object::relation(to);
        self.require_renaming(&old, &new)?;
        self.check_rights_can_follow(from)?;
        let catalog = self.catalog.catalog_of(from)?;
        let uuid = catalog.uuid_of(from).await?.ok_or_else(|| missing(from))?;
        if self.contains(to) || catalog.uuid_of(to).await?.is_some() {
            return Err(already_exists(to));
        }
        self.forget_rights_if_replaced(from, uuid).await?;
        self.note_placer(&new).await?;
        self.check_rights_again()?;
        match self.branches_read(from, uuid) {
            Some(read) => catalog.rename_if_unchanged(from, to, uuid, &read).await?,
            None => catalog.rename_table(from, to, uuid).await?,
        }
        self.move_pin(from, to);
        let follow = async {
            self.commit_apart(|apart| {
                apart.set_vacancy(&new, None)?;
                // Nobody granted these rights on the new name, so they must not hold for a later table that has it.
                let rights =
                    if uuid.is_nil() { Acl::default() } else { Acl { uuid: Some(uuid), ..apart.acl(&old) } };
                apart.set_acl(&new, Acl { placed_by: apart.acl(&new).placed_by, ..rights })
            })
            .await?;
            self.forget_rights_on(&old, Some(uuid)).await
        };
        follow.await.map_err(|error| {
            ErrorKind::Io.with(format!(
                "{from} has been renamed, but its rights may not have followed: {}",
                error.message
            ))
        })
    }

    /// Ends the rights on an attached table if another engine has put another in its place. Judge them again afterwards.
    /// `seen` is the UUID of a table that had the name lately.
    pub async fn forget_rights_if_replaced(&self, name: &TableRef, seen: Uuid) -> Result<()> {
        let Origin::Catalog(catalog) = &name.origin else { return Ok(()) };
        let table = Object::relation(name);
        let Some(known) = self.known_uuid(&table).filter(|&known| known != seen) else { return Ok(()) };
        // What was seen may be an earlier table than the known one, and not a later.
        let found = self.outside().attached(catalog)?.uuid_of(name).await?;
        self.forget_rights_unless_found(&table, known, found).await
    }

    /// The same for the schema of `name`.
    pub async fn forget_rights_if_schema_replaced(&self, name: &TableRef) -> Result<()> {
        let Origin::Catalog(catalog) = &name.origin else { return Ok(()) };
        let schema = Object::relation(name).parent();
        let Some(known) = self.known_uuid(&schema) else { return Ok(()) };
        let found = self.outside().attached(catalog)?.uuid_of_namespace(&name.schema).await?;
        self.forget_rights_unless_found(&schema, known, found).await
    }

    fn known_uuid(&self, object: &Object) -> Option<Uuid> {
        self.acl(object).uuid.or_else(|| self.vacancy(object)?.uuid)
    }

    async fn forget_rights_unless_found(
        &self,
        object: &Object,
        known: Uuid,
        found: Option<Uuid>,
    ) -> Result<()> {
        if found.is_none_or(|found| found == known) {
            return Ok(());
        }
        self.commit_apart(|apart| {
            if apart.known_uuid(object) != Some(known) {
                return Ok(());
            }
            apart.set_vacancy(object, None)?;
            let acl = apart.acl(object);
            apart.set_acl(object, if acl.uuid.is_some() { acl.without_rights() } else { acl })
        })
        .await?;
        self.check_changes_still_apply()
    }

    /// Like a change to an attached catalog, this commits by itself.
    pub(crate) async fn commit_apart(&self, change: impl FnOnce(&mut Self) -> Result<()>) -> Result<()> {
        let mut apart = self.outside().transaction();
        change(&mut apart)?;
        let (root, changes) = (apart.root(), &apart.changes);
        // A view may have taken the name while a table was being made. It must not come to read as that table's owner.
        let changes_owner = |change: &Change<Acl>| change.before.owner != change.after.owner;
        if let Some((view, _)) = changes
            .acls
            .iter()
            .find(|(object, change)| changes_owner(change) && root.has_attached_view(object))
        {
            return Err(ErrorKind::AlreadyExists.with(format!("a view has taken the name {view}")));
        }
        let is_idle = changes.acls.values().all(|change| change.before == change.after)
            && changes.vacancies.iter().all(|(name, change)| root.vacancy(name) == change.after);
        if is_idle { Ok(()) } else { apart.commit().await }
    }
}
