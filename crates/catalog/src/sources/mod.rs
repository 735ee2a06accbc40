//! The places where tables are defined, behind one interface.
//!
//! The cluster's own catalog, another party's catalog (`rest`) and a set of files (`folder`) all give a
//! [`Table`]: columns, statistics, and the files that a scan must read. Nothing above this module knows
//! which it came from. `connections` holds what an administrator has allowed the cluster to reach, and
//! `export` writes a query's result to such a place.

pub(crate) mod connections;
pub(crate) mod export;
pub(crate) mod folder;
pub(crate) mod rest;

use std::sync::Arc;
use std::time::Duration;

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::Result;
use crossdock_storage::Storage;
use futures::future::BoxFuture;

use crate::{Table, Transaction};

/// An attempt may finish a file for this long after its query was cancelled.
const STOPPING_TIME: Duration = Duration::from_secs(6);

pub trait TableSource: Send + Sync {
    /// One version of a table, or `None` if there is no such table.
    fn pin<'a>(&'a self, name: &'a TableRef) -> BoxFuture<'a, Result<Option<Arc<Table>>>>;
}

impl TableSource for Transaction {
    fn pin<'a>(&'a self, name: &'a TableRef) -> BoxFuture<'a, Result<Option<Arc<Table>>>> {
        Transaction::pin(self, name)
    }
}

impl Transaction {
    /// Some locations are for administrators only.
    pub fn source(&self, origin: &Origin, is_administrator: bool) -> Result<Box<dyn TableSource>> {
        Ok(match origin {
            Origin::Cluster => Box::new(self.clone()),
            Origin::Catalog(name) => Box::new(self.catalog.attached(name)?),
            Origin::Files(set) => Box::new(folder::Folder::new(&self.catalog, set.clone(), is_administrator)),
        })
    }
}

/// A folder outside the cluster, with a fresh name, to which only one of our writes adds files.
/// Dropping this deletes those files, unless it has been told to keep them.
pub(crate) struct Staging {
    pub storage: Storage,
    pub url: String,
    /// What the same write put elsewhere.
    pub other_files: Vec<String>,
    pub is_kept: bool,
}

impl Drop for Staging {
    fn drop(&mut self) {
        if self.is_kept {
            return;
        }
        let storage = self.storage.clone();
        let folder = std::mem::take(&mut self.url);
        let other_files = std::mem::take(&mut self.other_files);
        let delete = async move {
            for url in &other_files {
                let (store, path) = storage.resolve(url)?;
                store.delete(path).await?;
            }
            storage.delete_folder(&folder).await?;
            tokio::time::sleep(STOPPING_TIME).await;
            storage.delete_folder(&folder).await
        };
        let logged = async move {
            if let Err(error) = delete.await {
                tracing::warn!(%error, "cannot delete the files of a write that did not finish");
            }
        };
        crossdock_resources::spawn(logged).detach();
    }
}
