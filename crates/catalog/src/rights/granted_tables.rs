//! Ties a grant that waits for its commit to the attached table that it was made on.
//!
//! Rights there are kept by name. A drop ends those that are committed, and the others must not reach the next table.

use crossdock_protocol::{Error, ErrorKind, Result};
use futures::{StreamExt, TryStreamExt, stream};
use uuid::Uuid;

use super::acl::Object;
use crate::Transaction;
use crate::root::Root;
use crate::transactions::transaction::Changes;

const CONCURRENT_LOOKUPS: usize = 16;

#[derive(Clone)]
pub(crate) struct GrantedTable {
    uuid: Uuid,
    /// The records of those drops and renames of its name that had ended before the grant.
    earlier_records: Vec<Uuid>,
}

impl Transaction {
    /// Call it after giving rights on `objects`. The commit then fails with `Conflict` if one has lost its name.
    pub async fn tie_grants(&mut self, objects: &[Object]) -> Result<()> {
        let root = self.catalog.shared.ledger.root();
        let has_ended = |id: &Uuid| !self.catalog.shared.stagings.is_live(*id);
        let records: Vec<Vec<_>> =
            objects.iter().map(|object| records_of(&root, object).filter(has_ended).collect()).collect();
        let uuids = self.uuids_of(objects.iter()).await?;
        for (object, uuid, earlier_records) in itertools::izip!(objects, uuids, records) {
            // Rights may be granted ahead of a table.
            let Some(uuid) = uuid else { continue };
            let table = GrantedTable { uuid, earlier_records };
            self.changes_mut()?.granted_on.entry(object.clone()).or_insert(table);
        }
        Ok(())
    }

    /// Asks the other catalogs, just before the commit.
    pub(crate) async fn check_granted_tables(&self) -> Result<()> {
        let granted = &self.changes.granted_on;
        let found = self.uuids_of(granted.keys()).await?;
        let replaced = granted.iter().zip(found).find(|((_, table), found)| *found != Some(table.uuid));
        replaced.map_or(Ok(()), |((object, _), _)| Err(lost_its_name(object)))
    }

    /// Gives `None` for all but the attached tables that can be loaded, since only those can be dropped or renamed here.
    async fn uuids_of(&self, objects: impl Iterator<Item = &Object>) -> Result<Vec<Option<Uuid>>> {
        let lookups: Vec<_> = objects.map(|object| self.uuid_of_granted(object)).collect();
        stream::iter(lookups).buffered(CONCURRENT_LOOKUPS).try_collect().await
    }

    async fn uuid_of_granted(&self, object: &Object) -> Result<Option<Uuid>> {
        let table = object.as_relation().filter(|name| object.is_attached() && !self.has_attached_view(name));
        let Some(name) = table else { return Ok(None) };
        let catalog = self.catalog.attached_source_of(&name)?;
        match self.uuid_of_attached(&name).await {
            Err(error) if catalog.is_unloadable(&error) => Ok(None),
            found => found,
        }
    }
}

impl Changes {
    /// Catches a drop or a rename by this cluster that comes after [`Transaction::check_granted_tables`].
    pub(crate) fn check_granted_names(&self, root: &Root) -> Result<()> {
        let has_gone = |(object, table): &(&Object, &GrantedTable)| {
            records_of(root, object).any(|id| !table.earlier_records.contains(&id))
        };
        self.granted_on.iter().find(has_gone).map_or(Ok(()), |(object, _)| Err(lost_its_name(object)))
    }

    pub(crate) fn discard_rights_on(&mut self, relation: &Object) {
        self.acls.remove(relation);
        self.granted_on.remove(relation);
    }
}

/// Every drop and rename is recorded before it sends anything, and its record outlasts it.
fn records_of<'a>(root: &'a Root, table: &'a Object) -> impl Iterator<Item = Uuid> + 'a {
    root.leftovers.iter().filter_map(move |(id, record)| {
        (Object::relation(record.true_name.as_ref()?) == *table).then_some(*id)
    })
}

fn lost_its_name(table: &Object) -> Error {
    ErrorKind::Conflict
        .with(format!("{table} was dropped, renamed or replaced after rights were granted on it"))
}
