//! The root document, which names everything that has been committed.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use crossdock_commit::Head;
use crossdock_plan::TableRef;
use crossdock_protocol::{ClusterId, ErrorKind, Result};
use crossdock_table_format::checksum;
use crossdock_table_format::names::{already_exists, changed_meanwhile, missing_schema};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::garbage::sweep::Chore;
use crate::replication::stores::Sequence;
use crate::rights::{Acls, Object};
use crate::sources::staging::Leftovers;
use crate::transactions::attached_views::{ATTACHED_VIEWS, key_of};
use crate::transactions::succession::Vacancies;
use crate::{DEFAULT_SCHEMA, View};

/// Members that this version does not know are refused, since writing the root again would erase them. The versions
/// that wrote format 1 passed over them instead, and the number keeps those out.
const FORMAT: u32 = 3;
/// `checksum` writes and verifies the first of these members. Earlier formats had the others.
const IGNORED_MEMBERS: [&str; 4] = ["crossdock-crc32", "commit", "has_had_no_worker", "probation"];

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Root {
    format: u32,
    /// The format that the catalog had, until [`crate::migrations::upgrade`] is complete.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub upgrade_from: Option<u32>,
    #[serde(flatten)]
    pub head: Head,
    #[serde(flatten, skip_serializing)]
    unknown_members: BTreeMap<String, IgnoredAny>,
    /// When this root was made, in milliseconds after 1970. A successor's clock starts no earlier.
    #[serde(default)]
    pub date_ms: u64,
    /// A store whose mark has reached this has all its files. Format 1 had neither this nor `location`.
    #[serde(default)]
    pub sequence: Option<Sequence>,
    /// The URL under which the tables name their files.
    #[serde(default)]
    pub location: Option<String>,
    /// The same for each store that has a URL of its own, by position. It is recorded when the cluster is founded.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_locations: Vec<(usize, String)>,
    /// What earlier versions had instead of `sequence`: every other store's mark has reached this revision.
    #[serde(default)]
    pub marked_revision: u64,
    /// Only the stored form of a large root has this. Its `schemas` and `acls` then hold only what differs from the base.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub base: Option<BaseReference>,
    pub schemas: Schemas,
    pub values: BTreeMap<String, String>,
    #[serde(default)]
    pub acls: Acls,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub vacancies: Vacancies,
    /// Where there may be files to delete, by path.
    pub chores: BTreeMap<String, Chore>,
    /// The same for writes outside the cluster, by the write's id.
    #[serde(default)]
    pub leftovers: BTreeMap<Uuid, Leftovers>,
    /// The paths of other tools' files for which a delete may be on its way. See [`crate::garbage::reused_names`].
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    pub being_deleted: BTreeSet<String>,
}

/// Roots share the entries of a schema until one of them changes, since every commit clones the root several times.
pub(crate) type Schemas = BTreeMap<String, Arc<BTreeMap<String, Entry>>>;

#[derive(Clone, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BaseReference {
    pub path: String,
    /// The base's entries that are gone from the schemas that remain.
    pub removed_entries: Vec<(String, String)>,
    pub removed_acls: Vec<Object>,
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum Entry {
    Table(Arc<Pointer>),
    View(Arc<View>),
}

/// Whoever holds one keeps the files of that version from being swept.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct Pointer {
    /// No other table ever has the same one.
    pub folder: String,
    pub metadata: String,
    /// The root's revision when this pointer was set.
    pub revision: u64,
    /// Set if only maintenance has changed the table since that write.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    maintained_since: Option<Box<LastWrite>>,
}

/// What a table's pointer was after its latest change by a user.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct LastWrite<Path = String> {
    pub metadata: Path,
    pub revision: u64,
}

impl Pointer {
    /// Stands for a table that a transaction has created, until it has metadata.
    pub fn unsaved(folder: &str) -> Self {
        Self { folder: folder.to_owned(), metadata: String::new(), revision: 0, maintained_since: None }
    }

    pub fn last_write(&self) -> LastWrite<&str> {
        match &self.maintained_since {
            Some(write) => LastWrite { metadata: &write.metadata, revision: write.revision },
            None => LastWrite { metadata: &self.metadata, revision: self.revision },
        }
    }
}

impl std::ops::Deref for Root {
    type Target = Head;

    fn deref(&self) -> &Head {
        &self.head
    }
}

impl AsRef<Head> for Root {
    fn as_ref(&self) -> &Head {
        &self.head
    }
}

impl Root {
    pub fn first(cluster: ClusterId) -> Self {
        Self {
            format: FORMAT,
            upgrade_from: None,
            head: Head::first(cluster),
            unknown_members: BTreeMap::new(),
            date_ms: 0,
            sequence: None,
            location: None,
            other_locations: Vec::new(),
            marked_revision: 0,
            base: None,
            schemas: BTreeMap::from([(DEFAULT_SCHEMA.to_owned(), Arc::default())]),
            values: crate::migrations::upgrade::no_earlier_csv_queries()
                .into_iter()
                .chain([crate::migrations::quotient_columns::all_declared()])
                .collect(),
            acls: Acls::default(),
            vacancies: Vacancies::default(),
            chores: BTreeMap::new(),
            leftovers: BTreeMap::new(),
            being_deleted: BTreeSet::new(),
        }
    }

    /// The first root of the next coordinator, whose claim has this `head`.
    pub fn taken_over(&self, head: Head) -> Self {
        Self { format: FORMAT, ..self.with_head(head) }
    }

    pub fn with_head(&self, head: Head) -> Self {
        Self { head, date_ms: crossdock_table_format::dates::now_ms() as u64, ..self.clone() }
    }

    pub fn written_in(&self, incarnation: Option<u64>) -> Self {
        let mut root = self.clone();
        root.head.incarnation = incarnation;
        root
    }

    pub fn entry(&self, name: &TableRef) -> Option<&Entry> {
        let (schema, key) = key_of(name)?;
        self.schemas.get(&schema)?.get(&key)
    }

    pub fn schema_mut(&mut self, schema: &str) -> Result<&mut BTreeMap<String, Entry>> {
        self.schemas
            .get_mut(schema)
            .filter(|_| schema != ATTACHED_VIEWS)
            .map(Arc::make_mut)
            .ok_or_else(|| missing_schema(schema))
    }

    /// Points `name` at new metadata, provided that it still has the pointer `expected`.
    pub fn swap_table(
        &mut self,
        name: &TableRef,
        expected: Option<&Pointer>,
        folder: &str,
        metadata: &str,
    ) -> Result<()> {
        match (self.entry(name), expected) {
            (None, None) => {}
            (Some(Entry::Table(current)), Some(expected)) if **current == *expected => {}
            (Some(_), None) => return Err(already_exists(name)),
            _ => return Err(changed_meanwhile(name)),
        }
        self.point(name, folder, metadata)
    }

    pub fn point(&mut self, name: &TableRef, folder: &str, metadata: &str) -> Result<()> {
        self.point_after(None, name, folder, metadata)
    }

    /// With a `last_write`, transactions take the table to be as that left it.
    pub fn point_after(
        &mut self,
        last_write: Option<LastWrite<&str>>,
        name: &TableRef,
        folder: &str,
        metadata: &str,
    ) -> Result<()> {
        let maintained_since = last_write.map(|write| {
            Box::new(LastWrite { metadata: write.metadata.to_owned(), revision: write.revision })
        });
        let pointer = Pointer {
            folder: folder.to_owned(),
            metadata: metadata.to_owned(),
            revision: self.revision,
            maintained_since,
        };
        self.schema_mut(&name.schema)?.insert(name.name.clone(), Entry::Table(Arc::new(pointer)));
        Ok(())
    }

    /// The pointer of the table in `folder`, whatever its name.
    pub fn pointer_in(&self, folder: &str) -> Option<&Arc<Pointer>> {
        self.pointers().find(|pointer| pointer.folder == folder)
    }

    pub fn name_of(&self, folder: &str) -> Option<TableRef> {
        self.schemas.iter().find_map(|(schema, entries)| {
            let (name, _) = entries.iter().find(|(_, entry)| entry.is_in(folder))?;
            Some(TableRef::current(schema, name))
        })
    }

    /// `None` unless `name` is a table.
    pub fn folder_of(&self, name: &TableRef) -> Option<&str> {
        Some(&self.entry(name)?.pointer()?.folder)
    }

    /// Whether no client could tell the two apart.
    pub fn looks_like(&self, other: &Self) -> bool {
        // An export's files can be read once its record has no destination.
        let exports = |root: &Self| -> Vec<_> {
            root.leftovers
                .iter()
                .filter_map(|(&id, record)| record.destination.as_ref().and(Some(id)))
                .collect()
        };
        self.schemas == other.schemas
            && self.values == other.values
            && self.acls == other.acls
            && self.vacancies == other.vacancies
            && exports(self) == exports(other)
    }

    pub fn pointers(&self) -> impl Iterator<Item = &Arc<Pointer>> {
        self.schemas.values().flat_map(|entries| entries.values()).filter_map(Entry::pointer)
    }

    pub fn decode(path: &str, bytes: bytes::Bytes) -> Result<Self> {
        #[derive(Deserialize)]
        struct Header {
            format: u32,
        }
        let bytes = checksum::verify(path, bytes)?;
        let damaged = |error: serde_json::Error| {
            ErrorKind::Corrupt.with(format!("{path} is damaged, or was written by a later version: {error}"))
        };
        let Header { format } = serde_json::from_slice(&bytes).map_err(damaged)?;
        if !(1..=FORMAT).contains(&format) {
            let message = format!(
                "the catalog has format {format}, and this version of Crossdock reads up to {FORMAT}"
            );
            return Err(ErrorKind::Configuration.with(message));
        }
        let mut root: Self = if format == FORMAT {
            serde_json::from_slice(&bytes).map_err(damaged)?
        } else {
            let mut root = serde_json::from_slice(&bytes).map_err(damaged)?;
            crate::migrations::upgrade::convert_root(&mut root, format);
            serde_json::from_value(root).map_err(damaged)?
        };
        root.head.predates_resignations = format < 3;
        let mut unknown = std::mem::take(&mut root.unknown_members).into_keys();
        match unknown.find(|member| !IGNORED_MEMBERS.contains(&member.as_str())) {
            Some(member) => Err(damaged(serde::de::Error::custom(format!("unknown member `{member}`")))),
            None => Ok(root),
        }
    }

    pub fn encode(&self) -> Result<bytes::Bytes> {
        let failed = |error| ErrorKind::Internal.with(format!("cannot encode the catalog: {error}"));
        serde_json::to_vec(self).map(|json| checksum::add(&json)).map_err(failed)
    }
}

impl Entry {
    pub fn view_bytes(&self) -> usize {
        match self {
            Self::Table(_) => 0,
            Self::View(view) => view.bytes(),
        }
    }

    pub fn pointer(&self) -> Option<&Arc<Pointer>> {
        match self {
            Self::Table(pointer) => Some(pointer),
            Self::View(_) => None,
        }
    }

    pub fn is_in(&self, folder: &str) -> bool {
        self.pointer().is_some_and(|pointer| pointer.folder == folder)
    }

    /// A table is the same through all its versions. A view is the same until it is changed.
    pub fn is_same_object(&self, other: &Self) -> bool {
        match self {
            Self::Table(pointer) => other.is_in(&pointer.folder),
            _ => self == other,
        }
    }
}
