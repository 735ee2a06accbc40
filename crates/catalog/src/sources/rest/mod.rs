//! Tables in another party's Iceberg REST catalog.
//!
//! Every query asks the catalog for the table's current metadata, so it sees what others have committed.
//! All that lies behind that answer never changes, and is cached as for the cluster's own tables.

mod client;
mod vending;
mod write;

use std::sync::Arc;

pub(crate) use client::Client;
use client::escaped;
use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, FileVersion, Result};
use futures::future::BoxFuture;
use iceberg::spec::TableMetadata;
use reqwest::Method;
use serde::Deserialize;
use serde_json::{Value, json};
use uuid::Uuid;
use vending::{Renewal, Vended, Vendor};
pub use write::AttachedAppend;
use xxhash_rust::xxh3::xxh3_128;

use super::TableSource;
use crate::files::{Files, parse_metadata};
use crate::names::{missing, quoted};
use crate::version::Version;
use crate::{Catalog, Table};

/// Namespaces and tables together, in one listing.
const MAX_LISTED: usize = 100_000;

#[derive(Clone)]
pub struct AttachedCatalog {
    catalog: Catalog,
    client: Arc<Client>,
}

/// A catalog's answer about one table.
#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
struct Loaded {
    /// `None` while the table is only staged.
    metadata_location: Option<String>,
    metadata: Value,
    #[serde(flatten)]
    vended: Vended,
}

impl TableSource for AttachedCatalog {
    fn pin<'a>(&'a self, name: &'a TableRef) -> BoxFuture<'a, Result<Option<Arc<Table>>>> {
        Box::pin(async move {
            let Some(mut loaded) = self.load(name).await? else { return Ok(None) };
            let (files, renewal) = self.files_of(name, &mut loaded).await?;
            let load = async {
                let metadata = parse_metadata(&loaded.metadata)?;
                Version::load(&files, &metadata, name.version.as_ref()).await.map(Arc::new)
            };
            let version = match &loaded.metadata_location {
                Some(location) => {
                    let key = (format!("{} {location}", self.client.url), name.version.clone());
                    self.catalog.shared.versions.get_or_load(key, load).await
                }
                None => load.await,
            };
            let version = version.map_err(|error| error.context(format_args!("table {}", quoted(name))))?;
            Ok(Some(Arc::new(Table::new(version, files, Arc::new(renewal)))))
        })
    }
}

impl AttachedCatalog {
    pub(crate) fn new(catalog: Catalog, client: Arc<Client>) -> Self {
        Self { catalog, client }
    }

    /// The namespace and the name of each table.
    pub async fn tables(&self) -> Result<Vec<(String, String)>> {
        let namespace_of = |levels: &Value| {
            Some(levels.as_array()?.iter().map(Value::as_str).collect::<Option<Vec<_>>>()?.join("."))
        };
        let mut namespaces: Vec<_> =
            self.list("namespaces?", "namespaces").await?.iter().filter_map(namespace_of).collect();
        let mut tables = Vec::new();
        let mut visited = 0;
        while let Some(namespace) = namespaces.pop() {
            let route = self.client.route_of(&namespace).await?;
            let found = self.list(&format!("namespaces/{route}/tables?"), "identifiers").await?;
            tables.extend(
                found
                    .iter()
                    .filter_map(|table| Some((namespace.clone(), table["name"].as_str()?.to_owned()))),
            );
            // A catalog whose namespaces have one level may refuse this, or answer as if it had not been asked.
            let inner =
                self.list(&format!("namespaces?parent={route}&"), "namespaces").await.unwrap_or_default();
            namespaces.extend(
                inner
                    .iter()
                    .filter_map(namespace_of)
                    .filter(|inner| inner.starts_with(&format!("{namespace}."))),
            );
            visited += 1;
            if visited + namespaces.len() + tables.len() > MAX_LISTED {
                return Err(self.too_many());
            }
        }
        tables.sort();
        Ok(tables)
    }

    pub async fn create_namespace(&self, namespace: &str) -> Result<()> {
        let body = json!({"namespace": namespace.split('.').collect::<Vec<_>>(), "properties": {}});
        self.client
            .change::<Value>(Method::POST, "namespaces", Some(&body))
            .await
            .map(drop)
            .map_err(as_existing)
    }

    /// Whether its files are deleted too is up to the catalog. We never ask for that.
    pub async fn drop_table(&self, name: &TableRef) -> Result<()> {
        match self.client.change::<Value>(Method::DELETE, &self.route_of(name).await?, None).await {
            Err(error) if is_missing(&error) => Err(missing(name)),
            outcome => outcome.map(drop),
        }
    }

    /// `route` ends where a parameter can follow.
    async fn list(&self, route: &str, key: &str) -> Result<Vec<Value>> {
        let mut items = Vec::new();
        let mut next = route.trim_end_matches(['?', '&']).to_owned();
        for _ in 0..MAX_LISTED {
            let page: Value = self.client.get(&next).await?;
            items.extend(page[key].as_array().into_iter().flatten().cloned());
            match page["next-page-token"].as_str().filter(|token| !token.is_empty()) {
                None => return Ok(items),
                Some(_) if items.len() > MAX_LISTED => break,
                Some(token) => next = format!("{route}pageToken={}", escaped(token)),
            }
        }
        Err(self.too_many())
    }

    fn too_many(&self) -> crossdock_protocol::Error {
        ErrorKind::TooComplex
            .with(format!("catalog \"{}\" has more than {MAX_LISTED} tables", self.client.name))
    }

    async fn route_of(&self, name: &TableRef) -> Result<String> {
        // A client library would take these for steps in the URL's path.
        if matches!(name.name.as_str(), "" | "." | "..") || name.schema.split('.').any(str::is_empty) {
            return Err(missing(name));
        }
        Ok(format!("namespaces/{}/tables/{}", self.client.route_of(&name.schema).await?, escaped(&name.name)))
    }

    async fn load(&self, name: &TableRef) -> Result<Option<Loaded>> {
        match self.client.get(&self.route_of(name).await?).await {
            Err(error) if is_missing(&error) => Ok(None),
            loaded => loaded.map(Some),
        }
    }

    async fn current_metadata(&self, name: &TableRef) -> Result<Option<TableMetadata>> {
        self.load(name).await?.map(|loaded| parse_metadata(&loaded.metadata)).transpose()
    }

    /// The way to the table's files. It works for as long as the second value is held.
    async fn files_of(&self, name: &TableRef, loaded: &mut Loaded) -> Result<(Files, Renewal)> {
        let text = |key: &str| loaded.metadata[key].as_str().unwrap_or_default();
        let vendor = Vendor {
            client: self.client.clone(),
            connections: self.catalog.connections(),
            route: self.route_of(name).await?,
            location: text("location").to_owned(),
        };
        // The catalog's URL goes into the identity, so that no table can pass for one in another catalog's cache.
        let identity =
            Uuid::from_u128(xxh3_128(format!("{} {}", self.client.url, text("table-uuid")).as_bytes()));
        let (access, renewal) = vendor.open(std::mem::take(&mut loaded.vended)).await?;
        Ok((self.catalog.shared.files.with_access(&access, FileVersion::OfTable(identity)), renewal))
    }
}

fn is_missing(error: &crossdock_protocol::Error) -> bool {
    matches!(error.kind, ErrorKind::UndefinedTable | ErrorKind::UndefinedObject)
}

/// For a request that creates something, whatever the catalog calls the conflict.
fn as_existing(mut error: crossdock_protocol::Error) -> crossdock_protocol::Error {
    if error.kind == ErrorKind::Conflict {
        error.kind = ErrorKind::AlreadyExists;
    }
    error
}
