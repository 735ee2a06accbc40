//! Takes back a transaction's deletions from an attached table, by moving its main branch to an earlier snapshot.

use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use iceberg::TableUpdate;
use iceberg::spec::MAIN_BRANCH;
use reqwest::Method;
use serde_json::{Value, json};
use uuid::Uuid;

use super::AttachedCatalog;
use super::create::unconfirmed;
use super::updates::requirements_of;
use crate::metadata::main_branch;
use crate::names::quoted;

pub(crate) struct Undo {
    pub uuid: Uuid,
    /// The schema that the deleted rows are known to fit.
    pub schema_id: i32,
    /// The snapshot of the last deletion.
    pub from: i64,
    /// The snapshot before the first.
    pub to: i64,
}

impl AttachedCatalog {
    /// Returns false if the table has changed since the deletions. The request requires that it has not, so it takes no
    /// other write with it, however late it lands.
    pub(crate) async fn undo(&self, name: &TableRef, undo: &Undo) -> Result<bool> {
        let Some(table) = self.current_metadata(name).await? else { return Ok(false) };
        let is_unchanged = table.uuid() == undo.uuid
            && table.current_schema_id() == undo.schema_id
            && table.current_snapshot_id() == Some(undo.from);
        if !is_unchanged || table.snapshot_by_id(undo.to).is_none() {
            return Ok(false);
        }
        let update = TableUpdate::SetSnapshotRef {
            ref_name: MAIN_BRANCH.into(),
            reference: main_branch(&table, undo.to)?,
        };
        let identifier = self.identifier(name).await?;
        let request =
            json!({"identifier": identifier, "requirements": requirements_of(&table), "updates": [update]});
        let route = self.route_of(name).await?;
        self.confirm_epoch().await?;
        let answer: Value = self.client.change(Method::POST, &route, Some(&request)).await?;
        if answer["metadata"]["current-snapshot-id"] == undo.to {
            Ok(true)
        } else {
            Err(unconfirmed(&quoted(name)))
        }
    }
}
