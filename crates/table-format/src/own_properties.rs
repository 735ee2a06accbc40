//! Which of Crossdock's own table properties a client of the Iceberg catalog may change.
//!
//! SQL checks these properties before it sets them, and some hold SQL that runs with another user's rights. But the
//! client may be another Crossdock, whose statements have no other way to set them.

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::TableMetadata;

const PREFIX: &str = "crossdock.";

pub fn check_own_properties(
    before: &TableMetadata,
    after: &TableMetadata,
    is_administrator: bool,
) -> Result<()> {
    let keys = before.properties().keys().chain(after.properties().keys());
    for key in keys.filter(|&key| before.properties().get(key) != after.properties().get(key)) {
        let Some(name) = key.strip_prefix(PREFIX) else { continue };
        let mut parts = name.split('.');
        let kind = parts.next().unwrap_or_default();
        let field_id = parts.next().and_then(|id| id.parse().ok());
        // A property must not lie in wait for a column that is added later.
        let field_id = field_id.filter(|&id| id <= after.last_column_id());
        let is_removed = !after.properties().contains_key(key);
        let is_of_new_column = field_id.is_some_and(|id| id > before.last_column_id());
        let is_of_dropped_column =
            field_id.is_some_and(|id| after.current_schema().field_by_id(id).is_none());
        let is_allowed = match kind {
            // These change no row and no query's answer.
            "keep-versions" | "keep-seconds" | "maintenance" | "sort-order" | "key" | "commit" => true,
            "type" | "char-length" | "limit" | "second-digits" | "derived-scale" | "past-type" => {
                is_administrator || is_of_new_column || is_of_dropped_column
            }
            "default" | "default-zone" => is_administrator || is_removed,
            "untrusted-column" => !is_removed,
            _ => false,
        };
        if !is_allowed {
            return Err(ErrorKind::Forbidden.with(format!(
                "the property {key} can be changed only by SQL, in the cluster that has the table"
            )));
        }
    }
    Ok(())
}
