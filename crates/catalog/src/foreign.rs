//! Tables as other Iceberg clients see them. They write their own data files and manifests, and ask
//! us to apply their changes to the metadata. The types are the bodies of Iceberg's REST protocol.

use std::collections::HashMap;
use std::io::Read;
use std::time::Duration;

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    FormatVersion, Schema, SortOrder, TableMetadata, TableMetadataBuilder, UnboundPartitionSpec,
};
use iceberg::{TableRequirement, TableUpdate};
use serde::{Deserialize, Serialize};

use crate::append::new_table_folder;
use crate::files::parse_metadata;
use crate::layout::{built, changing};
use crate::names::check_name;
use crate::root::Root;
use crate::version::Version;
use crate::{Acl, Catalog, Object};

/// Spark reads the versions that it has expired after its commit, to find their files. So we leave them for a while.
const EXPIRY_GRACE: Duration = Duration::from_secs(60 * 60);
const GZIP_MAGIC: [u8; 2] = [0x1f, 0x8b];
const LARGEST_METADATA_BYTES: u64 = 256 << 20;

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
    /// `None` for a table that is only staged.
    metadata_location: Option<String>,
    metadata: TableMetadata,
    /// Whether its files lie in the cluster's own tables, as they do unless it was registered.
    #[serde(skip)]
    pub is_stored_here: bool,
}

impl Catalog {
    pub async fn load_foreign(&self, name: &TableRef) -> Result<ForeignTable> {
        let pointer = self.pointer(name)?;
        Ok(self.foreign_table(&pointer.metadata, self.shared.files.metadata(&pointer.metadata).await?))
    }

    pub async fn create_foreign(&self, schema: &str, mut creation: ForeignCreation) -> Result<ForeignTable> {
        check_name(&creation.name)?;
        if creation.location.is_some() {
            return Err(ErrorKind::Unsupported.with("a table cannot be given a location of its own"));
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
        if creation.stage_create == Some(true) {
            // Nothing is remembered. The commit that creates the table repeats all of this.
            claim(&mut Root::clone(&self.shared.ledger.root()), &name, &folder, "")?;
            return Ok(ForeignTable { metadata_location: None, metadata, is_stored_here: true });
        }
        self.add_foreign(&name, &folder, metadata).await
    }

    /// Takes over a table whose metadata is at `url`, in some location. Its files stay where they are, and are
    /// never deleted from there.
    pub async fn register_foreign(&self, name: &TableRef, url: &str) -> Result<ForeignTable> {
        check_name(&name.name)?;
        let files = &self.shared.files;
        let mut bytes = files.read(url).await?.to_vec();
        if bytes.starts_with(&GZIP_MAGIC) {
            let compressed = std::mem::take(&mut bytes);
            flate2::read::GzDecoder::new(&compressed[..])
                .take(LARGEST_METADATA_BYTES)
                .read_to_end(&mut bytes)?;
        }
        let json = serde_json::from_slice(&bytes);
        let metadata = parse_metadata(&json.map_err(|_| {
            ErrorKind::BadFile.with(format!("{url} is not the metadata of an Iceberg table"))
        })?)?;
        let lists = metadata.snapshots().map(|snapshot| snapshot.manifest_list());
        if lists.chain([url, metadata.location()]).any(|url| files.own_path(url).is_some()) {
            return Err(ErrorKind::Unsupported
                .with("a table whose files belong to another of the cluster's cannot be registered"));
        }
        Version::load(files, &metadata, None).await?;
        self.add_foreign(name, &new_table_folder(), metadata).await
    }

    async fn add_foreign(
        &self,
        name: &TableRef,
        folder: &str,
        metadata: TableMetadata,
    ) -> Result<ForeignTable> {
        // A dry run, so that the usual refusals leave no file behind.
        claim(&mut Root::clone(&self.shared.ledger.root()), name, folder, "")?;
        let path = self.shared.files.write_loose_metadata(folder, &metadata).await?;
        let owner = self.requester.as_ref().map(|requester| requester.principal.id);
        let commit = self.shared.ledger.commit(|root| {
            self.check_requester(root)?;
            root.acls.set(&Object::relation(name), Acl { owner, ..Acl::default() });
            claim(root, name, folder, &path)
        });
        commit.await?;
        Ok(self.foreign_table(&path, metadata))
    }

    /// The commit of a staged table has every update that builds it from nothing.
    async fn create_staged(&self, name: &TableRef, updates: Vec<TableUpdate>) -> Result<ForeignTable> {
        check_name(&name.name)?;
        let mut schema = None;
        let mut spec = None;
        let mut format = FormatVersion::V2;
        for update in &updates {
            match update {
                TableUpdate::AddSchema { schema: added } if schema.is_none() => schema = Some(added.clone()),
                TableUpdate::AddSpec { spec: added } if spec.is_none() => spec = Some(added.clone()),
                TableUpdate::UpgradeFormatVersion { format_version } => format = *format_version,
                _ => {}
            }
        }
        let schema = schema.ok_or_else(|| ErrorKind::InvalidArgument.with("a new table needs a schema"))?;
        let files = &self.shared.files;
        let location = files.storage.url_of(&new_table_folder());
        let empty = TableMetadataBuilder::new(
            schema,
            spec.unwrap_or_default(),
            SortOrder::unsorted_order(),
            location,
            format,
            HashMap::new(),
        );
        let metadata =
            built(empty.and_then(|empty| {
                updates.into_iter().try_fold(empty, |builder, update| update.apply(builder))
            }))?;
        self.check_manifest_lists(&metadata)?;
        let is_folder = |path: &&str| {
            path.split_once('/').is_some_and(|(_, id)| id.len() == 32 && uuid::Uuid::parse_str(id).is_ok())
        };
        let folder = files.own_path(metadata.location()).filter(is_folder).map(str::to_owned);
        let folder = folder
            .ok_or_else(|| ErrorKind::Unsupported.with("a table cannot be given a location of its own"))?;
        self.add_foreign(name, &folder, metadata).await
    }

    fn check_manifest_lists(&self, metadata: &TableMetadata) -> Result<()> {
        metadata
            .snapshots()
            .try_for_each(|snapshot| self.shared.files.resolve(snapshot.manifest_list()).map(drop))
    }

    /// Fails with `Conflict` if the table is no longer as the client requires.
    pub async fn commit_foreign(&self, name: &TableRef, commit: ForeignCommit) -> Result<ForeignTable> {
        if commit.requirements.contains(&TableRequirement::NotExist) {
            return self.create_staged(name, commit.updates).await;
        }
        let update = self.update_table(name, EXPIRY_GRACE, |before, previous| {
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
            self.check_manifest_lists(&after)?;
            Ok(after)
        });
        let (path, metadata) = update.await?;
        Ok(self.foreign_table(&path, metadata))
    }

    fn foreign_table(&self, path: &str, metadata: TableMetadata) -> ForeignTable {
        let files = &self.shared.files;
        let is_stored_here = files.own_path(metadata.location()).is_some();
        ForeignTable { metadata_location: Some(files.storage.url_of(path)), metadata, is_stored_here }
    }
}

/// Adds a table in `folder`, which nothing else may be using. The sweeper would delete the files of a shared one.
fn claim(root: &mut Root, name: &TableRef, folder: &str, metadata: &str) -> Result<()> {
    if root.entry(name).is_none()
        && (root.pointer_in(folder).is_some() || root.chores.keys().any(|path| path.starts_with(folder)))
    {
        return Err(ErrorKind::InvalidArgument.with("that location belongs to another table"));
    }
    root.swap_table(name, None, folder, metadata)
}
