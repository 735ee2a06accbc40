//! What one snapshot has read outside the cluster.
//!
//! The root cannot say what an attached table or a folder was when the snapshot was taken. So each is
//! remembered as it was first read, and is the same for as long as the snapshot lasts.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{AsOf, Origin, TableRef};
use crossdock_protocol::{ErrorKind, Result};
use parking_lot::Mutex;

use super::connections::Connections;
use super::folder::Folder;
use crate::manifest::{File, Manifest};
use crate::names::changed_meanwhile;
use crate::{AttachedAppend, Table, Transaction};

/// Each may hold the listing of a folder.
const MAX_PINS: usize = 2000;

#[derive(Default)]
pub(crate) struct Pins(Mutex<HashMap<TableRef, Pin>>);

#[derive(Clone)]
enum Pin {
    Read {
        table: Arc<Table>,
        connections: Arc<Connections>,
        is_administrator: bool,
        time_zone: Option<String>,
    },
    /// The transaction's own insert has made this Iceberg snapshot from the one that it had read.
    Written(i64),
    /// Its insert came after another writer's commit. No version has its own rows and lacks the other's.
    Overtaken,
}

impl Transaction {
    /// One version of a table, wherever it is defined. Some locations are for administrators only. `time_zone` is the
    /// session's, for times in the names of folders.
    pub async fn pin_anywhere(
        &self,
        name: &TableRef,
        is_administrator: bool,
        time_zone: Option<String>,
    ) -> Result<Option<Arc<Table>>> {
        let connections = self.catalog.connections();
        let known = self.pins.as_ref().and_then(|pins| pins.0.lock().get(name).cloned());
        let version = match known {
            None => name.version.clone(),
            Some(Pin::Written(snapshot_id)) => Some(AsOf::Number(snapshot_id)),
            // A table holds the credentials that it was read with, which must not outlast their location.
            Some(Pin::Read { table, connections: then, is_administrator: was, time_zone: zone })
                if Arc::ptr_eq(&then, &connections)
                    && was == is_administrator
                    && (zone == time_zone || !has_instants_from_folders(&table)) =>
            {
                return Ok(Some(table));
            }
            Some(Pin::Read { .. } | Pin::Overtaken) => return Err(changed_meanwhile(name)),
        };
        let table = match &name.origin {
            Origin::Cluster => return self.pin(name).await,
            Origin::Catalog(catalog) => {
                self.catalog.attached(catalog)?.pin(&TableRef { version, ..name.clone() }).await?
            }
            Origin::Files(set) => Some(
                Folder::new(&self.catalog, set.clone(), is_administrator, time_zone.clone()).pin().await?,
            ),
        };
        if let Some((pins, table)) = self.pins.as_ref().zip(table.clone()) {
            let mut pins = pins.0.lock();
            if pins.len() >= MAX_PINS {
                let message =
                    format!("a transaction may read at most {MAX_PINS} folders and attached tables");
                return Err(ErrorKind::TooComplex.with(message));
            }
            check_one_version_of_each_file(&table, pins.values())?;
            pins.insert(name.clone(), Pin::Read { table, connections, is_administrator, time_zone });
        }
        Ok(table)
    }

    /// Lets later statements see an insert into an attached table, which has committed by itself.
    pub fn note_insert(&self, name: &TableRef, append: &AttachedAppend) {
        let Some((pins, snapshot_id)) = self.pins.as_ref().zip(append.committed_snapshot()) else { return };
        if let Some(pin) = pins.0.lock().get_mut(name) {
            let follows = match pin {
                Pin::Read { table, .. } => append.follows(table.version.snapshot_id),
                Pin::Written(previous) => append.follows(Some(*previous)),
                Pin::Overtaken => false,
            };
            *pin = if follows { Pin::Written(snapshot_id) } else { Pin::Overtaken };
        }
    }

    /// For an attached table that this transaction has dropped or created.
    pub fn unpin(&self, name: &TableRef) {
        let is_other = |other: &TableRef| TableRef { version: None, ..other.clone() } != *name;
        self.pins.iter().for_each(|pins| pins.0.lock().retain(|other, _| is_other(other)));
    }

    /// For the folders that this transaction's export to `destination` may have changed.
    pub(super) fn unpin_folders_around(&self, destination: &str) {
        let is_affected = |name: &TableRef| matches!(&name.origin, Origin::Files(set) if Folder::overlaps(set, destination));
        self.pins.iter().for_each(|pins| pins.0.lock().retain(|name, _| !is_affected(name)));
    }
}

/// Patterns are listed one by one, and the caches may still answer for a file's old version.
fn check_one_version_of_each_file<'a>(
    table: &'a Table,
    earlier: impl Iterator<Item = &'a Pin>,
) -> Result<()> {
    let earlier =
        earlier.filter_map(|pin| if let Pin::Read { table, .. } = pin { Some(table) } else { None });
    let versions: HashMap<_, _> = listed_files(table).map(|file| (&file.url, &file.version)).collect();
    let mut files = listed_files(table).chain(earlier.flat_map(|table| listed_files(table)));
    match files.find(|file| versions.get(&file.url).is_some_and(|&version| *version != file.version)) {
        Some(file) => {
            Err(ErrorKind::Corrupt.with(format!("{} was replaced while it was being read", file.url)))
        }
        None => Ok(()),
    }
}

fn listed_files(table: &Table) -> impl Iterator<Item = &File> {
    listings(table).flat_map(|manifest| &manifest.files)
}

fn has_instants_from_folders(table: &Table) -> bool {
    let mut constants = listings(table).flat_map(|manifest| &manifest.constants);
    constants.any(|column| matches!(column.values.data_type(), DataType::Timestamp(_, Some(_))))
}

fn listings(table: &Table) -> impl Iterator<Item = &Arc<Manifest>> {
    table.version.data.manifests.iter().flat_map(|listed| &listed.in_memory)
}
