//! Asks again, inside a commit, whether the user who wanted it still may.
//!
//! A statement is checked as it starts, and its change lands later. Users are kept in the same root, so a
//! check inside the commit is ordered with every change to them: once a new password, a demotion or a
//! drop has been acknowledged, nothing that relied on the old account can land.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result};

use crate::root::Root;
use crate::{Catalog, Principal, Transaction};

/// Says who a login is by the given values of the catalog, or fails if it is no longer valid.
pub type Identify = Arc<dyn Fn(&BTreeMap<String, String>) -> Result<Principal> + Send + Sync>;

#[derive(Clone)]
pub struct Requester {
    /// As they were when the request was checked.
    pub principal: Principal,
    pub identify: Identify,
}

impl Transaction {
    /// The catalog, for changes that the same requester makes outside any transaction.
    pub fn outside(&self) -> &Catalog {
        &self.catalog
    }
}

impl Catalog {
    /// A handle whose commits fail if by then the requester's login is void, or they have lost a role.
    pub fn on_behalf_of(&self, requester: Requester) -> Self {
        Self { requester: Some(requester), ..self.clone() }
    }

    /// Every commit that a user can ask for calls this first, with the root that it is about to change.
    pub(crate) fn check_requester(&self, root: &Root) -> Result<()> {
        let Some(Requester { principal: before, identify }) = &self.requester else { return Ok(()) };
        let now = identify(&root.values)?;
        if now.is_administrator || !before.is_administrator && before.roles.is_subset(&now.roles) {
            return Ok(());
        }
        let message = format!("permission denied: {} has lost a role since this change was begun", now.name);
        Err(ErrorKind::Forbidden.with(message).with_hint("Nothing was changed."))
    }
}
