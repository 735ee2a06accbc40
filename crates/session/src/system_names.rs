//! What is known of the `system` schema from names alone.

use crossdock_plan::TableRef;

pub(crate) const SCHEMA: &str = "system";

pub(crate) fn shows_cluster_state(table: &TableRef) -> bool {
    table.origin == crossdock_plan::Origin::Cluster
        && table.schema == SCHEMA
        && ["operators", "queries", "stages", "tasks", "workers"].contains(&&*table.name)
}
