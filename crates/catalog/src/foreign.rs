//! Tables as other Iceberg clients see them. They write their own data files and manifests, and ask
//! us to apply their changes to the metadata. The types are the bodies of Iceberg's REST protocol.

use std::collections::HashMap;

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    FormatVersion, Schema, SortOrder, TableMetadata, TableMetadataBuilder, UnboundPartitionSpec,
};
use iceberg::{TableRequirement, TableUpdate};
use serde::{Deserialize, Serialize};

use crate::Catalog;
use crate::append::new_table_folder;
use crate::files::path_of;
use crate::layout::{built, changing};
use crate::names::check_name;

#[derive(Deserialize)]
#[serde(rename_all = "kebab-case")]
pub struct ForeignCreation {
    pub name: String,
    location: Option<String>,
    schema: Schema,
    partition_spec: Option<UnboundPartitionSpec>,
    write_order: Option<SortOrder>,
    stage_create: Option<bool>,
    properties: Option<HashMap<String, String>>,
}

#[derive(Deserialize)]
pub struct ForeignCommit {
    requirements: Vec<TableRequirement>,
    updates: Vec<TableUpdate>,
}

#[derive(Serialize)]
#[serde(rename_all = "kebab-case")]
pub struct ForeignTable {
    metadata_location: String,
    metadata: TableMetadata,
}

impl Catalog {
    pub async fn load_foreign(&self, name: &TableRef) -> Result<ForeignTable> {
        let pointer = self.pointer(name)?;
        Ok(self.foreign_table(&pointer.metadata, self.shared.files.metadata(&pointer.metadata).await?))
    }

    pub async fn create_foreign(&self, schema: &str, mut creation: ForeignCreation) -> Result<ForeignTable> {
        check_name(&creation.name)?;
        if creation.location.is_some() || creation.stage_create == Some(true) {
            return Err(
                ErrorKind::Unsupported.with("a table cannot be staged, or given a location of its own")
            );
        }
        let name = TableRef::current(schema, creation.name);
        let (files, folder) = (&self.shared.files, new_table_folder());
        let mut properties = creation.properties.take().unwrap_or_default();
        let format = match properties.remove("format-version").as_deref() {
            Some("1") => FormatVersion::V1,
            Some("2") | None => FormatVersion::V2,
            Some("3") => FormatVersion::V3,
            Some(other) => {
                return Err(ErrorKind::Unsupported.with(format!("format version {other} is not supported")));
            }
        };
        let spec = creation.partition_spec.unwrap_or_default();
        let order = creation.write_order.unwrap_or_else(SortOrder::unsorted_order);
        let metadata = built(TableMetadataBuilder::new(
            creation.schema,
            spec,
            order,
            files.storage.url_of(&folder),
            format,
            properties,
        ))?;
        // A dry run, so that the usual refusals leave no file behind.
        crate::root::Root::clone(&self.shared.ledger.root()).swap_table(&name, None, &folder, "")?;
        let path = files.write_loose_metadata(&folder, &metadata).await?;
        self.shared.ledger.commit(|root| root.swap_table(&name, None, &folder, &path)).await?;
        Ok(self.foreign_table(&path, metadata))
    }

    /// Fails with `Conflict` if the table is no longer as the client requires.
    pub async fn commit_foreign(&self, name: &TableRef, commit: ForeignCommit) -> Result<ForeignTable> {
        let update = self.update_table(name, |before, previous| {
            for requirement in &commit.requirements {
                requirement
                    .check(Some(&before))
                    .map_err(|error| ErrorKind::Conflict.with(error.message()))?;
            }
            let location = before.location().to_owned();
            let after = built(
                commit
                    .updates
                    .into_iter()
                    .try_fold(changing(before, Some(previous))?, |builder, update| update.apply(builder)),
            )?;
            if after.location() != location {
                return Err(ErrorKind::Unsupported.with("a table cannot be moved"));
            }
            after.snapshots().try_for_each(|snapshot| {
                path_of(&self.shared.files.storage, snapshot.manifest_list()).map(drop)
            })?;
            Ok(after)
        });
        let (path, metadata) = update.await?;
        Ok(self.foreign_table(&path, metadata))
    }

    fn foreign_table(&self, path: &str, metadata: TableMetadata) -> ForeignTable {
        ForeignTable { metadata_location: self.shared.files.storage.url_of(path), metadata }
    }
}
