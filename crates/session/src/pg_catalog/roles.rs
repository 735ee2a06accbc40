//! The facts about roles. Those who are no administrators learn of the roles that they are in, and who owns what they see.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::RecordBatch;
use crossdock_catalog::{Object, Privilege};
use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use crossdock_sql::DATABASE_NAME;

use crate::groups::RoleRow;
use crate::table_builder::TableBuilder;
use crate::{Relation, Session};

#[derive(PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Owner {
    pub oid: u32,
    pub name: Arc<str>,
}

impl Owner {
    pub fn of_schema(name: &str, session: &Session) -> Self {
        Self::of(&Object::relation(&session.in_database(name, "")).parent(), session)
    }

    pub fn of_relation(name: &TableRef, session: &Session) -> Self {
        Self::of(&Object::relation(name), session)
    }

    fn of(object: &Object, session: &Session) -> Self {
        let owner = session.catalog.acl(object).owner.and_then(|id| session.database.users().principal(id));
        owner.map_or_else(Self::database, |owner| Self { oid: owner.id.0, name: owner.name })
    }

    /// Stands for the owner of what is built in, and of what has none.
    fn database() -> Self {
        Self { oid: 0, name: DATABASE_NAME.into() }
    }
}

fn visible_roles(session: &Session) -> Vec<RoleRow> {
    session.database.users().roles_visible_to(&session.user)
}

pub(super) fn users(session: &Session) -> Result<RecordBatch> {
    let may = |role: &RoleRow, privilege| {
        session.catalog.allows(&role.principal, privilege, &Object::catalog(session.database_name()))
    };
    TableBuilder::new(&visible_roles(session))
        .integer("_oid", |role| role.principal.id.0)
        .text("_name", |role| &role.principal.name)
        .boolean("_is_administrator", |role| role.principal.is_administrator)
        .boolean("_can_log_in", |role| role.can_log_in)
        .boolean("_may_create", |role| may(role, Privilege::Create))
        .boolean("_may_make_temporaries", |role| may(role, Privilege::Temporary))
        .finish()
}

pub(super) fn memberships(session: &Session) -> Result<RecordBatch> {
    let members = visible_roles(session);
    let pairs =
        members.iter().flat_map(|member| member.member_of.iter().map(|role| (role.id, member.principal.id)));
    TableBuilder::new(&pairs.collect::<Vec<_>>())
        .integer("_role", |(role, _)| role.0)
        .integer("_member", |(_, member)| member.0)
        .finish()
}

/// Every role whose number the user can find in the catalog.
pub(super) fn names(
    schemas: &[String],
    relations: &[(u64, Relation)],
    session: &Session,
) -> Result<RecordBatch> {
    let mut known = BTreeSet::from([Owner::database()]);
    let roles = visible_roles(session).into_iter().map(|role| role.principal);
    known.extend(roles.map(|role| Owner { oid: role.id.0, name: role.name }));
    known.extend(schemas.iter().map(|name| Owner::of_schema(name, session)));
    known.extend(relations.iter().map(|(_, relation)| Owner::of_relation(&relation.reference(), session)));
    TableBuilder::new(&Vec::from_iter(known))
        .integer("_oid", |role| role.oid)
        .text("_name", |role| &role.name)
        .finish()
}
