//! Keeps views from being turned against those who own or read them.
//!
//! A view finds what it reads by name, with its owner's grants but with the system tables and locations of the
//! session's user. So whoever may give something a name could otherwise choose what another's view shows,
//! or what another's job stores.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use crossdock_catalog::{Object, Principal, Privilege};
use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result, UserId};
use crossdock_sql::Context;
use futures::future::BoxFuture;

use crate::pg_catalog::Facts;
use crate::tables::declarations::quoted;
use crate::{Session, Statement, audit, pg_catalog, system};

/// A view, or with `None` the statement itself, and a relation that it names.
pub(crate) type Read = (Option<TableRef>, TableRef);

/// See [`crossdock_catalog::QueryEnvironment::trusted`].
pub(crate) type Trusted = BTreeMap<String, BTreeSet<UserId>>;

/// The tables behind `pg_catalog` that list only the relations on which the session's user has a right.
const LISTINGS: [&str; 4] = ["_relations", "_columns", "_keys", "_key_columns"];

impl Session {
    /// For a view that is being written: who can already choose the rows of each relation that it names.
    pub(crate) fn trusted_with(&self, named: &[TableRef]) -> Trusted {
        let users_of = |name: &TableRef| {
            let acl = self.catalog.acl(&Object::relation(name));
            (name.to_string(), acl.owner.into_iter().chain(acl.placed_by).collect())
        };
        named.iter().filter(|name| self.catalog.contains(name)).map(users_of).collect()
    }

    /// Fails if a relation has been replaced by a user who could then choose which hidden rows a view shows,
    /// as by replacing a list of the permitted ones.
    pub(crate) fn check_replaced_sources(&self, statement: &Statement, context: &Context) -> Result<()> {
        let Some(rights) = &context.rights else { return Ok(()) };
        // Anyone may come to read what a materialized view stores.
        let is_refresh = statement.trusted.is_some();
        if rights.guarded_views.is_empty() && !is_refresh {
            return Ok(());
        }
        let reads = reads_of(context);
        let mut replaced: HashMap<UserId, Vec<&TableRef>> = HashMap::new();
        for (view, name) in &reads {
            if let Some(user) = self.untrusted_placer(statement, view.as_ref(), name) {
                replaced.entry(user).or_default().push(name);
            }
        }
        for (user, names) in replaced {
            let Some(user) = self.database.users().principal(user) else { continue };
            let upwards = reads.iter().filter_map(|(view, name)| Some((name, view.as_ref()?)));
            let steered = reachable(names.iter().copied(), upwards);
            let hides_rows = |view: &Option<TableRef>| match view {
                Some(view) => steered.contains(view) && (is_refresh || rights.guarded_views.contains(view)),
                None => is_refresh,
            };
            let is_exposed = |(view, name): &Read| {
                hides_rows(view) && !steered.contains(name) && !self.may_read(&user, name)
            };
            if reads.iter().copied().any(is_exposed) {
                let message = format!(
                    "permission denied: {} has been replaced by {}, who may not read all that a view combines it with",
                    names[0], user.name
                );
                return Err(ErrorKind::Forbidden.with(message).with_hint(
                    "To accept that, the owner of the view that names it can create that again.",
                ));
            }
        }
        Ok(())
    }

    /// Who put `name` in its place, if that let them choose rows which they could not when `view` was written.
    fn untrusted_placer(
        &self,
        statement: &Statement,
        view: Option<&TableRef>,
        name: &TableRef,
    ) -> Option<UserId> {
        let placer = self.catalog.acl(&Object::relation(name)).placed_by?;
        // A view that an earlier version wrote trusts nobody.
        let trusted = match view {
            Some(view) => self.catalog.view(view)?.environment.trusted.get(&name.to_string()).cloned(),
            None => statement.trusted.as_ref()?.get(&name.to_string()).cloned(),
        };
        let roles = self.database.users().principal(placer)?.roles;
        trusted.is_none_or(|trusted| roles.is_disjoint(&trusted)).then_some(placer)
    }

    /// Fails if another user's view would copy what only this one may see into the table that is being written.
    pub(crate) async fn check_reads_of_others_views(&self, context: &Context) -> Result<()> {
        let reads = reads_of(context);
        let downwards = || reads.iter().filter_map(|(view, name)| Some((view.as_ref()?, name)));
        let mut views_by_owner: HashMap<UserId, (Principal, HashSet<&TableRef>)> = HashMap::new();
        for (view, _) in downwards() {
            if let Some(owner) = self.reader_for(Some(view))
                && owner.id != self.user.id
                && !owner.is_administrator
            {
                views_by_owner.entry(owner.id).or_insert((owner, HashSet::new())).1.insert(view);
            }
        }
        for (owner, views) in views_by_owner.into_values() {
            for name in reachable(views, downwards()) {
                if self.shows_others_more_than(&owner, name) {
                    let message = format!(
                        "permission denied: a view of {}'s would store your part of {name}",
                        owner.name
                    );
                    return Err(ErrorKind::Forbidden.with(message));
                }
                if matches!(name.origin, Origin::Files(_)) && self.is_administrator() {
                    self.open_as_anyone(name).await?;
                }
            }
        }
        Ok(())
    }

    /// Whether `name` is a system table in which another user may see what `user` may not.
    fn shows_others_more_than(&self, user: &Principal, name: &TableRef) -> bool {
        match (&name.origin, name.schema.as_str(), name.name.as_str()) {
            (Origin::Cluster, system::SCHEMA, table) => table != "workers" && !audit::TABLES.contains(&table),
            (Origin::Cluster, schema, table) if pg_catalog::SCHEMAS.contains(&schema) => {
                matches!(table, "_sessions" | "_users")
                    || LISTINGS.contains(&table)
                        && !self.catalog.allows(user, Privilege::Select, &Object::own_catalog())
            }
            _ => false,
        }
    }

    /// Not in the session's transaction, which has pinned the files with an administrator's locations.
    fn open_as_anyone<'a>(&self, files: &'a TableRef) -> BoxFuture<'a, Result<()>> {
        let transaction = self.catalog.outside().transaction();
        Box::pin(async move { transaction.pin_anywhere(files, false, None).await.map(drop) })
    }

    /// Another's view keeps its owner under a new name, where it may feed a job. So the user must be able
    /// to read it, and it must give that job nothing more than it gives them.
    pub(crate) async fn check_view_may_be_renamed(&self, name: &TableRef) -> Result<()> {
        let Some(actor) = self.catalog.actor().filter(|_| self.catalog.view(name).is_some()) else {
            return Ok(());
        };
        let (user, owner) = (&actor.principal, self.catalog.acl(&Object::relation(name)).owner);
        if user.is_administrator || owner.is_some_and(|owner| user.roles.contains(&owner)) {
            return Ok(());
        }
        let query = self.parse(format!("TABLE {}.{}", quoted(&name.schema), quoted(&name.name))).await?;
        let found = self.pin_tables(&query[0], Vec::new(), Facts::without_relations()).await;
        let (context, ..) = found.map_err(|error| Error { position: None, ..error })?;
        match context.tables.keys().find(|read| self.shows_others_more_than(user, read)) {
            Some(read) => {
                Err(ErrorKind::Forbidden.with(format!("must be owner of view {name}, since it reads {read}")))
            }
            None => Ok(()),
        }
    }
}

/// The reads that are allowed, of relations that exist.
pub(crate) fn reads_of(context: &Context) -> Vec<&Read> {
    let reads = context.rights.iter().flat_map(|rights| &rights.may_read);
    let reads = reads.filter(|((_, name), is_allowed)| **is_allowed && context.tables.contains_key(name));
    reads.map(|(read, _)| read).collect()
}

/// `starts`, and all that `edges` lead to from them.
fn reachable<'a>(
    starts: impl IntoIterator<Item = &'a TableRef>,
    edges: impl Iterator<Item = (&'a TableRef, &'a TableRef)>,
) -> HashSet<&'a TableRef> {
    let mut successors: HashMap<_, Vec<_>> = HashMap::new();
    edges.for_each(|(from, to)| successors.entry(from).or_default().push(to));
    let mut pending: Vec<_> = starts.into_iter().collect();
    let mut found = HashSet::new();
    while let Some(name) = pending.pop() {
        found.insert(name);
        pending.extend(successors.remove(name).unwrap_or_default());
    }
    found
}
