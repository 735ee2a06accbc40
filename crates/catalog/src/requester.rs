//! Asks again, inside a commit, whether the user who wanted it still may.
//!
//! A statement is checked as it starts, and its change lands later. Users and rights are kept in the same root,
//! so a check inside the commit is ordered with every change to them: once a new password, a demotion or a
//! `REVOKE` has been acknowledged, nothing that relied on what it took away can land.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result, UserId};
use parking_lot::Mutex;

use crate::root::{Entry, Root};
use crate::{Catalog, Object, Principal, Privilege, Transaction};

/// Says who a login is by the given values of the catalog, or fails if it is no longer good enough.
pub type Identify = Arc<dyn Fn(&BTreeMap<String, String>) -> Result<Principal> + Send + Sync>;

#[derive(Clone)]
pub struct Requester {
    /// As they were when the request was checked.
    pub principal: Principal,
    pub identify: Identify,
}

/// What a requester was found to have, and so must still have at the commit. Clones share it.
#[derive(Clone, Default)]
pub(crate) struct Reliances(Arc<Mutex<BTreeSet<Reliance>>>);

#[derive(PartialEq, Eq, PartialOrd, Ord)]
struct Reliance {
    right: Right,
    object: Object,
    /// If the object is a table. It may have another name by the commit.
    folder: Option<String>,
}

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Right {
    OneOf(Vec<Privilege>),
    Ownership,
    /// Of the role that owns the object, or is to.
    Membership(UserId),
}

impl Transaction {
    /// The catalog, for changes that the same requester makes outside any transaction.
    pub fn outside(&self) -> &Catalog {
        &self.catalog
    }

    /// The checks that were made so far have no bearing on later commits.
    pub fn forget_reliances(&self) {
        self.catalog.reliances.0.lock().clear();
    }

    /// Notes a check that has passed. A right that comes only from this transaction's own changes is left out,
    /// since those changes were checked themselves.
    pub(crate) fn rely_on(&self, right: Right, object: &Object) {
        let (Some(actor), root) = (&self.actor, self.root()) else { return };
        let entry = object.as_own_relation().and_then(|name| root.entry(&name));
        let folder = entry.and_then(Entry::pointer).map(|pointer| pointer.folder.clone());
        let is_membership = matches!(right, Right::Membership(_));
        if is_membership || root.has(object) && right.is_held(&actor.principal, object, &root) {
            self.catalog.reliances.0.lock().insert(Reliance { right, object: object.clone(), folder });
        }
    }
}

impl Catalog {
    /// A handle whose commits fail if by then the requester's login is void.
    pub fn on_behalf_of(&self, requester: Requester) -> Self {
        Self { requester: Some(requester), reliances: Reliances::default(), ..self.clone() }
    }

    /// Every commit that a user can ask for calls this first, with the root that it is about to change.
    pub(crate) fn check_requester(&self, root: &Root) -> Result<()> {
        let Some(requester) = &self.requester else { return Ok(()) };
        let principal = (requester.identify)(&root.values)?;
        if principal.is_administrator {
            return Ok(());
        }
        for reliance in self.reliances.0.lock().iter() {
            // If the object has gone, a change to it conflicts by itself.
            let Some(object) = reliance.object_in(root) else { continue };
            if !reliance.right.is_held(&principal, &object, root) {
                let message = format!("permission denied for {} {object}", object.kind());
                let hint = format!(
                    "{} has lost a right that this change needs. Nothing was changed.",
                    principal.name
                );
                return Err(ErrorKind::Forbidden.with(message).with_hint(hint));
            }
        }
        Ok(())
    }
}

impl Reliance {
    fn object_in(&self, root: &Root) -> Option<Object> {
        let is_named = |name: &TableRef, folder| root.entry(name).is_some_and(|entry| entry.is_in(folder));
        match (&self.folder, self.object.as_own_relation()) {
            _ if matches!(self.right, Right::Membership(_)) => Some(self.object.clone()),
            (Some(folder), Some(name)) if !is_named(&name, folder) => {
                root.name_of(folder).map(|name| Object::relation(&name))
            }
            _ => root.has(&self.object).then(|| self.object.clone()),
        }
    }
}

impl Right {
    fn is_held(&self, principal: &Principal, object: &Object, root: &Root) -> bool {
        let mut acls = object.lineage().map(|object| root.acls.get(&object));
        principal.is_administrator
            || match self {
                Self::OneOf(privileges) => {
                    acls.any(|acl| privileges.iter().any(|&one| acl.allows(principal, one)))
                }
                Self::Ownership => acls.any(|acl| acl.is_owned_by(principal)),
                Self::Membership(role) => principal.roles.contains(role),
            }
    }
}
