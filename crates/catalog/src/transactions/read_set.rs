//! Makes a statement that goes on after a failure read one state: exactly the one that it read before.
//!
//! The statement's text is bound again, so its names could lead anywhere. Two checks rule that out.
//! [`Transaction::return_to`] requires that all that was read can be read again under the same name, and
//! [`Transaction::confirm_read_set`] requires that the new binding has reached nothing else. Either raises a conflict.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossdock_plan::{Origin, TableRef};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_table_format::version::Version;
use serde::{Deserialize, Serialize};
use serde_json::json;
use uuid::Uuid;
use xxhash_rust::xxh3::xxh3_64;

use crate::root::{Entry, Pointer, Root};
use crate::sources::source::AttachedVersion;
use crate::{Milestone, StatementScope, Table, Transaction, View};

/// The relations that a statement has read in one snapshot. It is stored, so later versions must go on reading this form.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct ReadSet {
    pub(crate) tables: Vec<Arc<Pointer>>,
    /// The name under which the statement first found each of `tables`, and the target of its `INSERT`, by its folder.
    names: BTreeMap<String, TableRef>,
    /// Each with a digest of its definition.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    views: Vec<(TableRef, u64)>,
    #[serde(skip_serializing_if = "Vec::is_empty")]
    attached_tables: Vec<(TableRef, AttachedVersion)>,
    /// Any other write reads its target, and so has it among the tables above.
    #[serde(rename = "attached_target", skip_serializing_if = "Option::is_none")]
    insert_target: Option<InsertTarget>,
    /// Earlier versions stored only the snapshot's id of an attached table, which is too little to return to.
    #[serde(skip_serializing)]
    attached: Vec<(TableRef, i64)>,
}

/// Where an `INSERT` puts its values. The table's rows are free to change, and its versions to expire.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct InsertTarget {
    uuid: Uuid,
    /// In the order of the values.
    field_ids: Vec<i32>,
}

/// The read set of a running statement.
#[derive(Default)]
pub(crate) struct ReadTracker {
    pub read_set: ReadSet,
    /// Whether the snapshot was put back to an earlier read set. Anything else in it belongs to another moment.
    has_returned: bool,
    /// Whether the set has gained a relation since it was inherited or last saved.
    has_grown: bool,
}

impl ReadTracker {
    pub fn has_left_earlier_state(&self) -> bool {
        self.has_returned && self.has_grown
    }
}

fn digest_of_view(view: &View) -> u64 {
    xxh3_64(json!([view.query, view.environment]).to_string().as_bytes())
}

/// Notes that the current statement cannot read what it read before, and returns the error that says so.
pub(crate) fn earlier_state_is_gone() -> Error {
    if let Some(scope) = StatementScope::current() {
        scope.reads.lock().has_grown = true;
    }
    ErrorKind::Conflict
        .with("a table or view that the statement was reading has been dropped, renamed, replaced or hidden by another")
        .with_hint("Nothing was changed. Send the statement again.")
}

/// Keeps the relations that `listing` looks at out of the current statement's read set. The statement reads none of their rows.
pub async fn outside_read_set<T>(listing: impl Future<Output = T>) -> T {
    LISTING.scope((), Arc::new(StatementScope::default()).run(listing)).await
}

tokio::task_local! {
    static LISTING: ();
}

/// Whether this runs within [`outside_read_set`].
pub(crate) fn is_listing() -> bool {
    LISTING.try_with(|()| ()).is_ok()
}

impl ReadSet {
    /// A value of the catalog whose key begins with this is a read set in JSON. Its versions last as long as it does.
    pub const KEY_PREFIX: &str = "pins/";

    /// Returns the versions that are pinned by `values`, leaving out the value whose key is `except`.
    pub(crate) fn pinned_by(
        values: &BTreeMap<String, String>,
        except: Option<&str>,
    ) -> impl Iterator<Item = Arc<Pointer>> {
        let stored = values
            .range(Self::KEY_PREFIX.to_owned()..)
            .take_while(|(key, _)| key.starts_with(Self::KEY_PREFIX));
        stored
            .filter(move |(key, _)| Some(key.as_str()) != except)
            .filter_map(|(_, json)| serde_json::from_str::<Self>(json).ok())
            .flat_map(|read_set| read_set.tables)
    }

    /// Returns a copy that keeps no files from being deleted, so that it may outlast its statement.
    fn without_holds(&self) -> Self {
        let tables = self.tables.iter().map(|pointer| Arc::new(Pointer::clone(pointer))).collect();
        Self { tables, ..self.clone() }
    }
}

/// Returns whether `entry` is new.
fn add<T: PartialEq>(entries: &mut Vec<(TableRef, T)>, entry: (TableRef, T)) -> bool {
    let is_new = !entries.iter().any(|(name, _)| *name == entry.0);
    entries.extend(is_new.then_some(entry));
    is_new
}

impl Transaction {
    /// Call it when the statement in `scope` has taken a snapshot. Puts the tables back to what it has read `earlier`.
    /// If that is nothing, it reads the present. Rights always stay as they are now.
    pub fn return_to(&mut self, earlier: &ReadSet, scope: &StatementScope) -> Result<()> {
        let has_returned = *earlier != ReadSet::default();
        *scope.reads.lock() =
            ReadTracker { read_set: earlier.without_holds(), has_returned, has_grown: false };
        if !has_returned {
            return Ok(());
        }
        self.catalog.shared.ledger.watch_pins(&earlier.tables);
        // An old definition is never put back, because a view also decides which rows its readers may see.
        let is_unchanged = |(name, digest): &(TableRef, u64)| {
            self.stored_sql(name).is_some_and(|view| digest_of_view(&view) == *digest)
        };
        if !earlier.views.iter().all(is_unchanged) || !earlier.attached.is_empty() {
            return Err(earlier_state_is_gone());
        }
        let mut root = Root::clone(&self.root());
        if earlier.names.iter().any(|(folder, name)| root.folder_of(name) != Some(folder.as_str())) {
            return Err(earlier_state_is_gone());
        }
        for pointer in &earlier.tables {
            let name = earlier.names.get(&pointer.folder).ok_or_else(earlier_state_is_gone)?;
            root.schema_mut(&name.schema)?.insert(name.name.clone(), Entry::Table(pointer.clone()));
        }
        self.snapshot = Some(Arc::new(root));
        for (name, version) in &earlier.attached_tables {
            self.pin_earlier(name, *version);
        }
        Ok(())
    }

    /// Call it between pinning a query's relations and running it. A job's read set then outlasts this coordinator.
    pub async fn confirm_read_set(&self) -> Result<()> {
        let Some(scope) = StatementScope::current() else { return Ok(()) };
        if scope.has_left_earlier_state() {
            return Err(earlier_state_is_gone());
        }
        let Some(hook) = scope.hook.as_ref().filter(|_| scope.reads.lock().has_grown) else { return Ok(()) };
        let pinned = Milestone::Pinned(scope.reads.lock().read_set.clone());
        Box::pin(self.catalog.shared.ledger.commit(|root| hook(&pinned, &mut root.values))).await?;
        scope.reads.lock().has_grown = false;
        Ok(())
    }

    pub(crate) fn track_table(&self, name: &TableRef, pointer: &Pointer) {
        self.track(|ReadSet { tables, names, .. }| {
            let is_new = tables.iter().all(|known| known.folder != pointer.folder);
            if is_new {
                names.insert(pointer.folder.clone(), TableRef::current(&name.schema, &name.name));
                tables.push(Arc::new(pointer.clone()));
            }
            is_new
        });
    }

    pub(crate) fn track_view(&self, name: &TableRef, view: &View) {
        self.track(|read_set| add(&mut read_set.views, (name.clone(), digest_of_view(view))));
    }

    pub(crate) fn track_attached_table(&self, name: &TableRef, version: &Version) {
        self.track(|read_set| {
            add(&mut read_set.attached_tables, (name.clone(), AttachedVersion::of(version)))
        });
    }

    /// Call it before binding an `INSERT` into `table`. `given` has the position of each value's column.
    pub fn track_insert_target(&self, name: &TableRef, table: &Table, given: &[usize]) {
        let field_ids = given.iter().map(|&position| table.columns()[position].field_id).collect();
        let target = InsertTarget { uuid: table.uuid(), field_ids };
        let folder =
            self.root().folder_of(name).filter(|_| name.origin == Origin::Cluster).map(str::to_owned);
        self.track(|read_set| match &read_set.insert_target {
            // A column that has been added at the end gets no value.
            Some(known) => target.uuid != known.uuid || !target.field_ids.starts_with(&known.field_ids),
            // A version of the table fixes its columns too.
            None if read_set.tables.iter().any(|read| Some(&read.folder) == folder.as_ref()) => false,
            None => {
                read_set
                    .names
                    .extend(folder.map(|folder| (folder, TableRef::current(&name.schema, &name.name))));
                read_set.insert_target = Some(target);
                true
            }
        });
    }

    /// `add` returns whether it has met anything new. What is read outside a snapshot is no part of a statement's state.
    fn track(&self, add: impl FnOnce(&mut ReadSet) -> bool) {
        if let Some(scope) = StatementScope::current().filter(|_| self.has_snapshot()) {
            let mut reads = scope.reads.lock();
            reads.has_grown |= add(&mut reads.read_set);
        }
    }
}
