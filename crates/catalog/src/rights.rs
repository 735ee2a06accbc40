//! Who owns each catalog, schema, table and view, and who has been granted what on it.
//!
//! Rights are kept in the root and change within transactions, like the objects themselves. A [`Transaction`]
//! that has an [`Actor`] checks each change that is made through it, so no statement or protocol can forget to.
//! A right on a catalog or a schema holds for all that is in it, now or later.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{ErrorKind, Result, UserId};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::names::{already_exists, check_name, missing};
use crate::requester::Right;
use crate::root::Root;
use crate::succession::{Placement, Placer, Predecessor};
use crate::transaction::Change;
use crate::{Requester, TEMPORARY_SCHEMA, Transaction};

/// The roles that every cluster has. Users' own ids are far larger.
pub const PUBLIC: UserId = UserId(0);
pub const READERS: UserId = UserId(1);
pub const WRITERS: UserId = UserId(2);

/// The name of the cluster's own catalog.
const OWN_CATALOG: &str = "crossdock";

const RELATION_PRIVILEGES: [Privilege; 5] =
    [Privilege::Select, Privilege::Insert, Privilege::Update, Privilege::Delete, Privilege::Alter];

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Privilege {
    Select,
    Insert,
    Update,
    Delete,
    /// To make schemas in a catalog, or tables and views in a schema.
    Create,
    /// To change, rename, compact or drop: all that an owner may, but to grant.
    Alter,
    Temporary,
}

impl Privilege {
    pub const ALL: [Self; 7] =
        [Self::Select, Self::Insert, Self::Update, Self::Delete, Self::Create, Self::Alter, Self::Temporary];
}

impl fmt::Display for Privilege {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str(&format!("{self:?}").to_ascii_uppercase())
    }
}

/// A catalog, a schema or a relation, as its path of one, two or three names.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Object(Vec<String>);

impl Object {
    pub fn own_catalog() -> Self {
        Self::catalog(OWN_CATALOG)
    }

    pub fn catalog(name: &str) -> Self {
        Self(vec![name.to_owned()])
    }

    pub fn schema(name: &str) -> Self {
        Self::own_catalog().child(name)
    }

    pub fn relation(name: &TableRef) -> Self {
        match &name.origin {
            Origin::Catalog(catalog) => Self::catalog(catalog).child(&name.schema).child(&name.name),
            _ => Self::schema(&name.schema).child(&name.name),
        }
    }

    pub fn child(&self, name: &str) -> Self {
        Self([&self.0[..], &[name.to_owned()]].concat())
    }

    /// A catalog is its own parent.
    pub fn parent(&self) -> Self {
        Self(self.0[..self.0.len().max(2) - 1].to_vec())
    }

    pub fn kind(&self) -> &'static str {
        ["catalog", "schema", "table"][self.0.len() - 1]
    }

    /// Itself, and then what it is in.
    pub(crate) fn lineage(&self) -> impl Iterator<Item = Self> {
        (1..=self.0.len()).rev().map(|length| Self(self.0[..length].to_vec()))
    }

    pub(crate) fn as_relation(&self) -> Option<TableRef> {
        let [catalog, schema, name] = &self.0[..] else { return None };
        let origin = if self.is_attached() { Origin::Catalog(catalog.clone()) } else { Origin::Cluster };
        Some(TableRef { origin, ..TableRef::current(schema, name) })
    }

    pub(crate) fn as_own_relation(&self) -> Option<TableRef> {
        self.as_relation().filter(|_| !self.is_attached())
    }

    pub(crate) fn is_attached(&self) -> bool {
        self.0[0] != OWN_CATALOG
    }

    pub(crate) fn is_temporary(&self) -> bool {
        matches!(&self.0[..], [catalog, schema, ..] if catalog == OWN_CATALOG && schema == TEMPORARY_SCHEMA)
    }
}

/// The cluster's own catalog is left out of longer names.
impl fmt::Display for Object {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let skipped = usize::from(self.0.len() > 1 && self.0[0] == OWN_CATALOG);
        formatter.write_str(&self.0[skipped..].join("."))
    }
}

/// An object's access control list.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Acl {
    pub owner: Option<UserId>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub grants: BTreeSet<(UserId, Privilege)>,
    /// See [`crate::succession`]. Latest last.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub placed_by: Vec<Placement>,
    /// Unlike a table's, its rows are not for those who may insert and delete to choose.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_materialized_view: bool,
    /// For an attached table or schema that was created here. The list does not hold for another that takes its name.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub uuid: Option<Uuid>,
}

impl Acl {
    pub(crate) fn is_owned_by(&self, principal: &Principal) -> bool {
        self.owner.is_some_and(|owner| principal.roles.contains(&owner))
    }

    pub(crate) fn gives(&self, role: UserId, privilege: Privilege) -> bool {
        self.owner == Some(role) || self.grants.contains(&(role, privilege))
    }

    /// For a relation that `placers` have filled without a right to.
    pub(crate) fn with_placers(mut self, placers: impl IntoIterator<Item = Placer>) -> Self {
        placers.into_iter().for_each(|placer| Placement::without_right(placer).add_to(&mut self.placed_by));
        self
    }

    /// Tells a schema from an earlier one of its name. It is 0 if an administrator made the schema.
    pub(crate) fn latest_placement(&self) -> u64 {
        self.placed_by.last().map_or(0, |placement| placement.id)
    }

    fn without_rights(self) -> Self {
        Self { placed_by: self.placed_by, ..Self::default() }
    }

    /// What an object has until someone changes it.
    fn initial(object: &Object) -> Self {
        let mut acl = Self::default();
        if object.0.len() == 1 {
            acl.grants.insert((READERS, Privilege::Select));
            acl.grants.extend(Privilege::ALL.map(|privilege| (WRITERS, privilege)));
        }
        acl
    }
}

/// Every list that is not [`Acl::initial`]. JSON has no keys but strings, so it is stored as pairs.
#[derive(Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "Vec<(Object, Acl)>", into = "Vec<(Object, Acl)>")]
pub(crate) struct Acls(pub Arc<BTreeMap<Object, Acl>>);

impl From<Vec<(Object, Acl)>> for Acls {
    fn from(pairs: Vec<(Object, Acl)>) -> Self {
        Self(Arc::new(pairs.into_iter().collect()))
    }
}

impl From<Acls> for Vec<(Object, Acl)> {
    fn from(acls: Acls) -> Self {
        Arc::unwrap_or_clone(acls.0).into_iter().collect()
    }
}

impl Acls {
    pub fn get(&self, object: &Object) -> Acl {
        self.0.get(object).cloned().unwrap_or_else(|| Acl::initial(object))
    }

    pub fn set(&mut self, object: &Object, acl: Acl) {
        let acls = Arc::make_mut(&mut self.0);
        if acl == Acl::initial(object) {
            acls.remove(object);
        } else {
            acls.insert(object.clone(), acl);
        }
    }
}

impl Root {
    /// Whether it is the cluster's own catalog, or in it.
    pub(crate) fn has(&self, object: &Object) -> bool {
        match &object.0[..] {
            _ if object.is_attached() => false,
            [_, schema] => self.has_schema(schema),
            [_, schema, name] => self.entry(&TableRef::current(schema, name)).is_some(),
            _ => true,
        }
    }

    pub(crate) fn has_attached_view(&self, object: &Object) -> bool {
        object.is_attached() && object.as_relation().is_some_and(|name| self.entry(&name).is_some())
    }

    /// Fails with `Conflict` if another transaction has changed the same list otherwise.
    pub(crate) fn check_acl(&self, object: &Object, change: &Change<Acl>) -> Result<()> {
        let current = self.acls.get(object);
        // Loads that race to create a table each draw a placement for it.
        let is_same_creation = change.before == Acl::default()
            && current.owner.is_some()
            && change.after == Acl { placed_by: change.after.placed_by.clone(), ..current.clone() }
            && !object.is_attached();
        if current != change.before && current != change.after && !is_same_creation {
            return Err(ErrorKind::Conflict.with(format!("the rights on {object} were changed meanwhile")));
        }
        Ok(())
    }

    pub(crate) fn apply_acls(&mut self, changes: &BTreeMap<Object, Change<Acl>>) -> Result<()> {
        for (object, change) in changes {
            self.check_acl(object, change)?;
            // A grant that raced with a drop must not wait for the next object of that name.
            let is_gone = !object.is_attached() && !self.has(object);
            self.acls.set(object, if is_gone { Acl::default() } else { change.after.clone() });
        }
        Ok(())
    }
}

/// Someone whose rights can be asked about.
#[derive(Clone, Debug)]
pub struct Principal {
    pub id: UserId,
    pub name: Arc<str>,
    /// Every role that they are in, however indirectly, and their own id.
    pub roles: Arc<BTreeSet<UserId>>,
    /// Those of `roles` that are administrators. Their members are not.
    pub administrator_roles: Arc<BTreeSet<UserId>>,
    pub is_administrator: bool,
}

impl Principal {
    /// Whether they may have work done as `role`, as by a view that it owns. An administrator's views read what no
    /// membership gives.
    pub fn acts_for(&self, role: UserId) -> bool {
        self.is_administrator || self.roles.contains(&role) && !self.administrator_roles.contains(&role)
    }
}

/// The principal on whose behalf a transaction works. Clones share `touched`.
#[derive(Clone)]
pub struct Actor {
    pub principal: Principal,
    /// Every object on which a right has been required, for the audit trail.
    pub touched: Arc<Mutex<BTreeSet<Object>>>,
}

impl Transaction {
    /// Until this is called, everything is allowed and nothing gets an owner.
    pub fn act_as(&mut self, requester: Requester) {
        self.actor = Some(Actor { principal: requester.principal.clone(), touched: Arc::default() });
        self.catalog.requester = Some(requester);
    }

    /// Judges rights as `principal`, while the audit trail goes on noting them for the same request.
    pub fn read_as(&mut self, principal: Principal) {
        let touched = self.actor.take().map(|actor| actor.touched).unwrap_or_default();
        self.actor = Some(Actor { principal, touched });
    }

    pub fn actor(&self) -> Option<&Actor> {
        self.actor.as_ref()
    }

    /// With this transaction's changes.
    pub fn acl(&self, object: &Object) -> Acl {
        self.acl_in(&self.root(), object)
    }

    /// Every object that has an owner or a grant.
    pub fn acls(&self) -> BTreeMap<Object, Acl> {
        let root = self.root();
        let own_catalog = Object::own_catalog();
        let objects = root.acls.0.keys().chain(self.changes.acls.keys()).chain([&own_catalog]);
        objects.map(|object| (object.clone(), self.acl_in(&root, object))).collect()
    }

    /// A snapshot may be old, so the right must hold both there and in the latest root.
    pub fn allows(&self, principal: &Principal, privilege: Privilege, object: &Object) -> bool {
        if principal.is_administrator || object.is_temporary() {
            return true;
        }
        let holds_in = |root: &Root| {
            object
                .lineage()
                .map(|object| self.acl_in(root, &object))
                .any(|acl| principal.roles.iter().any(|&role| acl.gives(role, privilege)))
        };
        let snapshot = self.root();
        let latest = self.catalog.shared.ledger.root();
        let holds_now = || match self.name_given_since(object, &snapshot, &latest) {
            Some(renamed) => Right::OneOf(vec![privilege]).is_held(principal, &renamed, &latest),
            None => holds_in(&latest),
        };
        holds_in(&snapshot) && (snapshot.revision == latest.revision || holds_now())
    }

    /// What a table of the snapshot is called in the latest root, if someone else has renamed it. Its rights went with it.
    fn name_given_since(&self, object: &Object, snapshot: &Root, latest: &Root) -> Option<Object> {
        let name = object.as_own_relation().filter(|_| !self.changes.acls.contains_key(object))?;
        let folder = snapshot.folder_of(&name).filter(|&folder| latest.folder_of(&name) != Some(folder))?;
        latest.name_of(folder).map(|name| Object::relation(&name))
    }

    /// Whether the actor may.
    pub fn may(&self, privilege: Privilege, object: &Object) -> bool {
        self.actor.as_ref().is_none_or(|actor| self.allows(&actor.principal, privilege, object))
    }

    /// Whether the actor has a right to change or create any lasting object.
    pub fn may_write_something(&self) -> bool {
        use Privilege::*;
        let Some(Actor { principal, .. }) = &self.actor else { return true };
        let lets_write = |acl: &Acl| {
            let is_given = |privilege| principal.roles.iter().any(|&role| acl.gives(role, privilege));
            [Insert, Update, Delete, Create, Alter].into_iter().any(is_given)
        };
        // An attached catalog's initial grants to writers are not stored.
        principal.is_administrator
            || principal.roles.contains(&WRITERS)
            || self.acls().values().any(lets_write)
    }

    /// Whether the actor may do anything at all with a relation, and so may know of it.
    pub fn may_see(&self, name: &TableRef) -> bool {
        let object = Object::relation(name);
        RELATION_PRIVILEGES.into_iter().any(|privilege| self.may(privilege, &object))
    }

    pub fn require_sight(&self, name: &TableRef) -> Result<()> {
        self.require_one_of(&RELATION_PRIVILEGES, &Object::relation(name))
    }

    pub fn require(&self, privilege: Privilege, object: &Object) -> Result<()> {
        self.require_one_of(&[privilege], object)
    }

    pub fn require_one_of(&self, privileges: &[Privilege], object: &Object) -> Result<()> {
        let Some(Actor { principal, touched }) = &self.actor else { return Ok(()) };
        touched.lock().insert(object.clone());
        if privileges.iter().any(|&privilege| self.allows(principal, privilege, object)) {
            self.rely_on(Right::OneOf(privileges.to_vec()), object);
            return Ok(());
        }
        let message = format!("permission denied for {} {object}", object.kind());
        Err(ErrorKind::Forbidden
            .with(message)
            .with_hint(format!("{} needs {} on it.", principal.name, privileges[0])))
    }

    /// Those who write a table's manifests themselves can make them name any file, and so read it or have it deleted.
    pub fn require_trust_with_files(&self) -> Result<()> {
        use Privilege::*;
        [Select, Create, Alter]
            .into_iter()
            .try_for_each(|privilege| self.require(privilege, &Object::own_catalog()))
    }

    /// For a load, which makes its table if there is none.
    pub fn require_loading(&self, name: &TableRef) -> Result<()> {
        match self.contains(name) {
            true => self.require(Privilege::Insert, &Object::relation(name)),
            false => self.require_creation(&Object::relation(name)),
        }
    }

    /// Gives `privileges` on `object` to `grantee`, or takes them away.
    pub fn set_grants(
        &mut self,
        object: &Object,
        grantee: UserId,
        privileges: &[Privilege],
        are_granted: bool,
    ) -> Result<()> {
        self.require_ownership(object)?;
        let mut acl = self.acl(object);
        acl.grants.retain(|(holder, privilege)| *holder != grantee || !privileges.contains(privilege));
        acl.grants.extend(privileges.iter().filter(|_| are_granted).map(|&privilege| (grantee, privilege)));
        self.change_acl(object, acl)
    }

    /// A view lends its owner's rights, so nobody may give an object to a role that they are not in.
    pub fn set_owner(&mut self, object: &Object, owner: UserId) -> Result<()> {
        self.require_ownership(object)?;
        if !self.acts_for(owner) {
            let error =
                ErrorKind::Forbidden.with("permission denied: you must be a member of the new owner's role");
            return Err(error.with_hint("Only an administrator may give something to an administrator."));
        }
        self.rely_on(Right::Membership(owner), object);
        let acl = self.acl(object);
        // A schema's owner who takes over a view in it can go on to replace its query, as its owner.
        let takes_over = acl.owner.is_none_or(|before| !self.acts_for(before));
        let acl = if takes_over { self.taken_over(object) } else { acl };
        self.change_acl(object, Acl { owner: Some(owner), ..acl })
    }

    /// For an object that stays as it is. The new list is meant for that one, and not for whichever has its name at the commit.
    fn change_acl(&mut self, object: &Object, acl: Acl) -> Result<()> {
        if let Some(name) = object.as_own_relation() {
            self.bind(&name, self.entry(&name))?;
        }
        self.set_acl(object, acl)
    }

    /// Checks that the actor may make `object`, and makes them its owner.
    pub(crate) fn own_new(&mut self, object: &Object) -> Result<()> {
        self.require_creation(object)?;
        self.occupy(object, Acl { owner: self.actor_id(), ..Acl::default() })
    }

    /// For a materialized view that has been filled from what `placers` put in the place of its sources.
    pub fn pass_on_placers(&mut self, name: &TableRef, placers: Vec<Placer>) -> Result<()> {
        let object = Object::relation(name);
        if placers.is_empty() {
            return Ok(());
        }
        self.change_acl(&object, self.acl(&object).with_placers(placers))
    }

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

    /// Renames an attached table, which commits by itself. Its rights follow it.
    pub async fn rename_attached(&self, from: &TableRef, to: &TableRef) -> Result<()> {
        check_name(&to.name)?;
        let old = Object::relation(from);
        let new = Object::relation(to);
        self.require_renaming(&old, &new)?;
        let catalog = self.catalog.catalog_of(from)?;
        let uuid = catalog.uuid_of(from).await?.ok_or_else(|| missing(from))?;
        if self.contains(to) || catalog.uuid_of(to).await?.is_some() {
            return Err(already_exists(to));
        }
        self.forget_rights_if_replaced(from, uuid).await?;
        self.note_placer(&new).await?;
        self.check_rights_again()?;
        catalog.rename_table(from, to, uuid).await?;
        self.move_pin(from, to);
        let follow = async {
            self.commit_apart(|apart| {
                apart.set_vacancy(&new, None)?;
                apart.set_acl(&new, Acl { placed_by: apart.acl(&new).placed_by, ..apart.acl(&old) })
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

    pub fn require_creation(&self, object: &Object) -> Result<()> {
        self.actor.as_ref().inspect(|actor| _ = actor.touched.lock().insert(object.clone()));
        match object.is_temporary() {
            true => self.require(Privilege::Temporary, &Object::own_catalog()),
            false => self.require(Privilege::Create, &object.parent()),
        }
    }

    /// For a view whose query is being replaced. It must not go on lending another's rights.
    pub(crate) fn take_ownership(&mut self, object: &Object) -> Result<()> {
        let acl = self.acl(object);
        let owner = acl.owner.filter(|&owner| self.acts_for(owner)).or(self.actor_id());
        let acl = if owner == acl.owner {
            acl
        } else {
            self.holder_of(object).succeeded_by(Acl { owner, ..acl }, self.placer())
        };
        // Set even if it is the same, so that the commit fails if the view has been given away meanwhile.
        self.set_acl(object, Acl { owner, ..acl })?;
        owner.inspect(|&owner| self.rely_on(Right::Membership(owner), object));
        Ok(())
    }

    /// For a rename. Under its new name the relation may show through another's view, so that needs `SELECT`.
    /// A move gives the new schema's owner and grantees their rights, so only an owner may make one.
    fn require_renaming(&self, from: &Object, to: &Object) -> Result<()> {
        self.require(Privilege::Alter, from)?;
        self.require(Privilege::Select, from)?;
        if from.parent() != to.parent() {
            self.require_ownership(from)?;
        }
        // Views name what they read, so taking a name is as good as making a table there.
        self.require_creation(to)
    }

    pub(crate) fn move_acl(&mut self, from: &Object, to: &Object) -> Result<()> {
        self.require_renaming(from, to)?;
        self.occupy(to, self.acl(from))?;
        self.vacate(from)?;
        self.set_acl(from, Acl::default())
    }

    pub(crate) fn actor_id(&self) -> Option<UserId> {
        self.actor.as_ref().map(|actor| actor.principal.id)
    }

    pub(crate) fn set_acl(&mut self, object: &Object, after: Acl) -> Result<()> {
        if object.is_temporary() {
            return Ok(());
        }
        let before = self.acl(object);
        let acls = &mut self.changes_mut()?.acls;
        let before = acls.remove(object).map_or(before, |earlier| earlier.before);
        acls.insert(object.clone(), Change { before, after });
        Ok(())
    }

    fn acts_for(&self, role: UserId) -> bool {
        self.actor.as_ref().is_none_or(|actor| actor.principal.acts_for(role))
    }

    fn require_ownership(&self, object: &Object) -> Result<()> {
        let Some(Actor { principal, touched }) = &self.actor else { return Ok(()) };
        touched.lock().insert(object.clone());
        if principal.is_administrator
            || object.lineage().any(|object| self.acl(&object).is_owned_by(principal))
        {
            self.rely_on(Right::Ownership, object);
            return Ok(());
        }
        Err(ErrorKind::Forbidden.with(format!("must be owner of {} {object}", object.kind())))
    }

    /// What is in an attached catalog is no part of a snapshot, and may be newer. So its list is always the latest.
    /// Only a view there is in the snapshot, and must read as whoever owned it then.
    fn acl_in(&self, root: &Root, object: &Object) -> Acl {
        match self.changes.acls.get(object) {
            Some(change) => change.after.clone(),
            None if object.is_attached() && !root.has_attached_view(object) => {
                self.catalog.shared.ledger.root().acls.get(object)
            }
            None => root.acls.get(object),
        }
    }
}
