//! An Iceberg REST catalog as a source of tables.

use std::sync::Arc;

use async_trait::async_trait;
use crossdock_plan::TableRef;
use crossdock_protocol::{Error, Result};
use uuid::Uuid;

use super::AttachedCatalog;
use crate::Table;
use crate::sources::source::{AttachedSource, Namespace, Reading, TableSource};

#[async_trait]
impl TableSource for AttachedCatalog {
    async fn pin(&self, name: &TableRef, reading: Reading<'_>) -> Result<Option<Arc<Table>>> {
        self.pin(name, reading).await
    }
}

#[async_trait]
impl AttachedSource for AttachedCatalog {
    async fn namespaces(&self) -> Result<Vec<Namespace>> {
        self.namespaces().await
    }

    async fn tables_in(&self, namespaces: &[Namespace]) -> Result<Vec<(String, String)>> {
        self.tables_in(namespaces).await
    }

    async fn settled_tables_of(&self, namespace: &str) -> Result<Vec<String>> {
        self.settled_tables_of(namespace).await
    }

    async fn describe(&self, name: &TableRef) -> Result<Option<Arc<Table>>> {
        self.describe(name).await
    }

    async fn uuid_of(&self, name: &TableRef) -> Result<Option<Uuid>> {
        self.uuid_of(name).await
    }

    async fn uuid_of_namespace(&self, namespace: &str) -> Result<Option<Uuid>> {
        self.uuid_of_namespace(namespace).await
    }

    async fn has_foreign_view(&self, name: &TableRef) -> Result<bool> {
        Ok(self.foreign_view(name).await?.is_some())
    }

    async fn trino_view(&self, name: &TableRef) -> Result<Option<crate::TrinoView>> {
        Ok(self.foreign_view(name).await?.as_ref().and_then(super::restrictions::in_trinos_dialect))
    }

    fn is_unloadable(&self, error: &Error) -> bool {
        self.is_unloadable(error)
    }

    async fn settle_renames_to(&self, name: &TableRef) -> Result<()> {
        self.settle_renames_to(name).await
    }
}
