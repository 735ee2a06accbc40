//! Roles as groups: who is in which, and the limits that a group sets for its members.
//!
//! As in PostgreSQL, a role and a user are one kind of thing. A role is usually an account with no password.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use crossdock_catalog::{PUBLIC, Principal, READERS, WRITERS};
use crossdock_coordinator::{Floor, Limits, Seat};
use crossdock_protocol::{ErrorKind, Result, UserId};
use crossdock_table_builder::TableBuilder;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Semaphore;

use crate::{Account, Edit, Role, User, Users, no_user};

const BUILT_IN: [(&str, UserId); 3] = [("public", PUBLIC), ("read", READERS), ("write", WRITERS)];
/// The scheduler never forgets a floor, so it must not know a group by an id that is also a user's.
const AS_A_GROUP: u32 = 1 << 31;
/// The rest is for those who have no floor.
const MAX_PERCENT_IN_FLOORS: u32 = 90;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Limit {
    /// Of all members together. The next two are for each query.
    MaxQueries,
    MaxSeconds,
    MaxScannedMib,
    FloorPercent,
}

/// What an account has by itself and through all its roles.
pub(crate) struct Standing {
    pub principal: Principal,
    /// With the role that sets each, in the order of those.
    limits: Vec<(UserId, Limit, u32)>,
}

/// By the role, with the number of queries that it was made for.
pub(crate) type Gates = Mutex<HashMap<UserId, (u32, Arc<Semaphore>)>>;

pub struct RoleRow {
    pub principal: Principal,
    pub can_log_in: bool,
    /// The roles that it is in directly.
    pub member_of: Vec<Principal>,
    limits: BTreeMap<Limit, u32>,
}

pub(crate) fn standings_of(accounts: &BTreeMap<String, Account>) -> HashMap<UserId, Standing> {
    let by_id: HashMap<_, _> = accounts.values().map(|account| (account.id, account)).collect();
    let standing = |(name, account): (&String, &Account)| {
        let mut roles = BTreeSet::from([PUBLIC]);
        let mut pending = vec![account.id];
        while let Some(id) = pending.pop() {
            let is_new = roles.insert(id);
            if let Some(role) = by_id.get(&id).filter(|_| is_new) {
                pending.extend(&role.member_of);
                pending.extend((role.role >= Role::Read).then_some(READERS));
                pending.extend((role.role >= Role::Write).then_some(WRITERS));
            }
        }
        let setters = roles.iter().filter_map(|id| by_id.get(id));
        let limits = setters
            .flat_map(|role| role.limits.iter().map(|(&limit, &value)| (role.id, limit, value)))
            .collect();
        let is_administrator = account.role == Role::Administer;
        let administers = |id: &UserId| by_id.get(id).is_some_and(|role| role.role == Role::Administer);
        let principal = Principal {
            id: account.id,
            name: name.as_str().into(),
            administrator_roles: Arc::new(roles.iter().copied().filter(administers).collect()),
            roles: Arc::new(roles),
            is_administrator,
        };
        (account.id, Standing { principal, limits })
    };
    accounts.iter().map(standing).collect()
}

impl Users {
    /// `None` if they have been dropped.
    pub fn principal(&self, id: UserId) -> Option<Principal> {
        self.directory().standings.get(&id).map(|standing| standing.principal.clone())
    }

    pub fn role_id(&self, name: &str) -> Result<UserId> {
        let built_in = BUILT_IN.iter().find(|(known, _)| *known == name).map(|(_, id)| *id);
        let found = built_in.or_else(|| self.directory().accounts.get(name).map(|account| account.id));
        found.ok_or_else(|| ErrorKind::UndefinedObject.with(format!("role \"{name}\" does not exist")))
    }

    pub fn role_name(&self, id: UserId) -> Option<String> {
        let built_in = BUILT_IN.iter().find(|(_, known)| *known == id).map(|(name, _)| name.to_string());
        built_in.or_else(|| self.principal(id).map(|principal| principal.name.to_string()))
    }

    pub fn membership_edit(&self, roles: &[String], members: &[String], are_members: bool) -> Result<Edit> {
        let roles = roles.iter().map(|name| self.role_id(name)).collect::<Result<BTreeSet<_>>>()?;
        if BUILT_IN.iter().any(|(_, id)| roles.contains(id)) {
            let error = ErrorKind::InvalidArgument.with("a built-in role is not granted or revoked");
            return Err(error.with_hint("Use ALTER USER name ROLE none, read, write or administer."));
        }
        let members = members.to_vec();
        Ok(Arc::new(move |accounts| {
            for name in &members {
                let member_of = &mut accounts.get_mut(name).ok_or_else(|| no_user(name))?.member_of;
                *member_of = if are_members { &*member_of | &roles } else { &*member_of - &roles };
            }
            Ok(())
        }))
    }

    /// The strictest limits of all the user's roles, with the highest floor.
    pub fn limits_of(&self, user: &User, seat: &Seat) -> Limits {
        let directory = self.directory();
        let all = directory.standings.get(&user.id).map_or(&[][..], |standing| &standing.limits);
        let of_kind = |kind| {
            all.iter().filter(move |(_, limit, _)| *limit == kind).map(|&(role, _, value)| (value, role))
        };
        let least = |kind| of_kind(kind).min().map(|(value, _)| u64::from(value));
        Limits {
            waits_for_queue: false,
            time_left: least(Limit::MaxSeconds).map(Duration::from_secs),
            max_scanned_bytes: least(Limit::MaxScannedMib).map(|mib| mib << 20),
            floor: of_kind(Limit::FloorPercent)
                .max()
                .map(|(percent, role)| Floor { group: UserId(role.0 | AS_A_GROUP), percent }),
            gates: of_kind(Limit::MaxQueries).map(|(count, role)| self.gate_of(role, count)).collect(),
            seat: seat.clone(),
        }
    }

    /// When the limit changes, queries that are in flight go on under the old one.
    fn gate_of(&self, role: UserId, count: u32) -> Arc<Semaphore> {
        let mut gates = self.gates.lock();
        if gates.get(&role).is_none_or(|(known, _)| *known != count) {
            gates.insert(role, (count, Arc::new(Semaphore::new(count as usize))));
        }
        gates[&role].1.clone()
    }

    /// Administrators see all. Others see themselves and the roles that they are in.
    pub fn roles_visible_to(&self, user: &User) -> Vec<RoleRow> {
        let directory = self.directory();
        let Some(Standing { principal, .. }) = directory.standings.get(&user.id) else { return Vec::new() };
        let principal_of = |id: &UserId| directory.standings.get(id).map(|role| role.principal.clone());
        let visible = directory
            .accounts
            .values()
            .filter(|account| principal.is_administrator || principal.roles.contains(&account.id));
        let row = |account: &Account| RoleRow {
            principal: directory.standings[&account.id].principal.clone(),
            can_log_in: account.verifier.is_some(),
            member_of: account.member_of.iter().filter_map(principal_of).collect(),
            limits: account.limits.clone(),
        };
        visible.map(row).collect()
    }
}

pub fn limit_edit(role: &str, name: &str, value: Option<u64>) -> Result<Edit> {
    let limit: Limit = serde_json::from_value(name.into()).map_err(|_| {
        let error = ErrorKind::UndefinedObject.with(format!("there is no limit \"{name}\""));
        error.with_hint("The limits are max_queries, max_seconds, max_scanned_mib and floor_percent.")
    })?;
    if value.is_some_and(|value| !(1..1 << 28).contains(&value)) {
        return Err(
            ErrorKind::InvalidArgument.with(format!("{name} must be at least 1, and less than {}", 1 << 28))
        );
    }
    let role = role.to_owned();
    Ok(Arc::new(move |accounts| {
        let limits = &mut accounts.get_mut(&role).ok_or_else(|| no_user(&role))?.limits;
        limits.remove(&limit);
        limits.extend(value.map(|value| (limit, value as u32)));
        let floors = accounts.values().filter_map(|account| account.limits.get(&Limit::FloorPercent));
        if floors.sum::<u32>() > MAX_PERCENT_IN_FLOORS {
            return Err(ErrorKind::InvalidArgument
                .with(format!("all floors together may be at most {MAX_PERCENT_IN_FLOORS} percent")));
        }
        Ok(())
    }))
}

pub fn roles_table(rows: &[RoleRow]) -> Result<RecordBatch> {
    // What does not fit a bigint shows as null.
    let limit =
        |limit| move |row: &RoleRow| row.limits.get(&limit).map_or(u64::MAX, |&value| u64::from(value));
    TableBuilder::new(rows)
        .text("role_name", |row| &row.principal.name)
        .text("member_of", |row| Vec::from_iter(row.member_of.iter().map(|role| &*role.name)).join(", "))
        .integer("max_queries", limit(Limit::MaxQueries))
        .integer("max_seconds", limit(Limit::MaxSeconds))
        .integer("max_scanned_mib", limit(Limit::MaxScannedMib))
        .integer("floor_percent", limit(Limit::FloorPercent))
        .finish()
}
