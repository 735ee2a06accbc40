//! What `pg_catalog` and `information_schema` show to one session: the tables of [`facts`] under their views.
//!
//! The views themselves, and the restating of queries that read them, are in [`crossdock_pg_catalog`].

mod facts;
mod keys;
mod oids;
pub(crate) mod relations;
mod relevance;
mod roles;
mod sending;

pub(crate) use crossdock_pg_catalog::{
    CatalogQuery, SCHEMAS, is_activity, restate, shows_sessions, view, without_incidentals,
};
pub(crate) use facts::Facts;
pub(crate) use sending::{describe_signals, send_signals};
