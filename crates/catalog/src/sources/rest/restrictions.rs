//! Refuses what another party's catalog has, and this engine cannot honour: restricted tables, and other engines' views.

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_table_format::names::quoted;
use serde_json::Value;

use super::client::LOAD_VIEW;
use super::{AttachedCatalog, Loaded, is_missing};
use crate::TrinoView;

const PLANNING_MODE: &str = "scan-planning-mode";

impl AttachedCatalog {
    /// Comes before any of a table's files is read or written. A change would read the hidden rows, or overwrite them.
    pub(super) async fn check_unrestricted(&self, name: &TableRef, loaded: &Loaded) -> Result<()> {
        let Some(restriction) = self.restriction_of(loaded).await? else { return Ok(()) };
        Err(ErrorKind::Unsupported
            .with(format!("table {} has {restriction}, which is not supported", quoted(name)))
            .with_hint("Attach the catalog with a login that may read all of the table's files."))
    }

    pub(super) async fn restriction_of(&self, loaded: &Loaded) -> Result<Option<&'static str>> {
        if restricts(&loaded.read_restrictions) {
            return Ok(Some("read-restrictions"));
        }
        let of_catalog = self.client.configuration().await?.get(PLANNING_MODE);
        let mode = loaded.vended.setting(PLANNING_MODE).or(of_catalog);
        Ok(mode
            .is_some_and(|mode| mode.eq_ignore_ascii_case("server"))
            .then_some("scan-planning-mode = server"))
    }

    /// The metadata of another engine's view.
    pub(super) async fn foreign_view(&self, name: &TableRef) -> Result<Option<Value>> {
        use ErrorKind::{Forbidden, InvalidArgument, Unsupported};
        let load = async {
            self.client.require_route(LOAD_VIEW).await?;
            self.client.get::<Value>(&self.route_among("views", name).await?).await
        };
        match load.await {
            Ok(view) => Ok(view.get("metadata").filter(|metadata| metadata.is_object()).cloned()),
            // The catalog has no views, or none that our login may know of.
            Err(error)
                if is_missing(&error) || matches!(error.kind, Unsupported | InvalidArgument | Forbidden) =>
            {
                Ok(None)
            }
            Err(error) => Err(error),
        }
    }
}

pub(super) fn in_trinos_dialect(view: &Value) -> Option<TrinoView> {
    let version =
        view["versions"].as_array()?.iter().find(|it| it["version-id"] == view["current-version-id"])?;
    let is_trinos =
        |it: &&Value| it["dialect"].as_str().is_some_and(|name| name.eq_ignore_ascii_case("trino"));
    let text = version["representations"].as_array()?.iter().find(is_trinos)?;
    let levels = version["default-namespace"].as_array().into_iter().flatten().filter_map(Value::as_str);
    Some(TrinoView {
        query: text["sql"].as_str()?.to_owned(),
        catalog: version["default-catalog"].as_str().map(str::to_owned),
        schema: levels.collect::<Vec<_>>().join("."),
    })
}

/// An empty object or list restricts nothing. Anything else does, whether we know it or not.
fn restricts(restrictions: &Value) -> bool {
    match restrictions {
        Value::Null => false,
        Value::Array(items) => !items.is_empty(),
        Value::Object(members) => members.values().any(restricts),
        _ => true,
    }
}
