//! Opens the folder of each write in the root, and tells [the sweeper](crate::garbage::sweep) which of them are still in use.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use crossdock_plan::TableRef;
use crossdock_protocol::Result;
use parking_lot::Mutex;
use tokio::sync::Notify;
use uuid::Uuid;

use crate::Shared;
use crate::garbage::sweep::Chore;
use crate::paths::is_in;
use crate::root::Root;
use crate::transactions::spare_folders::SpareFolders;

const MAX_UNLISTED: usize = 10_000;

/// The appends of this process.
#[derive(Default)]
pub(crate) struct Writers {
    /// Includes the ids of the `spares`.
    live: Mutex<HashSet<Uuid>>,
    /// Those that ended because the coordinator is closing. Their folders stay open.
    pub left_to_successor: Mutex<HashSet<Uuid>>,
    spares: SpareFolders,
    /// Their folders, each with the revision after which it may have been committed, if it may. A cursor over a transaction's own rows holds
    /// its writers, and reads their files, even after the transaction has ended.
    folders: Mutex<HashMap<String, Option<u64>>>,
    /// Folders of appends that never tried to commit. These are deleted without a word to the root,
    /// which a full store could not save.
    pub discarded: Mutex<Vec<String>>,
    /// Tables' folders, and the URLs of metadata files that those tables no longer list.
    pub unlisted: Mutex<Vec<(String, String)>>,
    pub ended: Notify,
    /// Whether one has ended since the sweeper last looked for uploads.
    pub has_any_ended: AtomicBool,
}

impl Writers {
    /// Returns the ids of new spare folders. Each can be taken once [`Root::open_folder`] has been committed for it.
    pub fn add_spares(&self, table_folder: &str, count: usize) -> Vec<Uuid> {
        let ids: Vec<_> = std::iter::repeat_with(Uuid::new_v4).take(count).collect();
        self.live.lock().extend(&ids);
        self.spares.add(table_folder, &ids);
        ids
    }

    /// Returns the spare folders that nobody will take any more.
    pub fn give_up_spares(&self) -> Vec<String> {
        let stale = self.spares.take_stale();
        stale.iter().for_each(|(_, id)| _ = self.live.lock().remove(id));
        stale.iter().map(|(table_folder, id)| folder_of(table_folder, *id)).collect()
    }

    /// Whether `folder`, or one inside it, has a writer.
    pub fn is_using(&self, folder: &str) -> bool {
        self.folders.lock().keys().any(|held| held == folder || is_in(held, folder))
    }

    pub fn has_committed_before(&self, table_folder: &str, revision: u64) -> bool {
        let is_earlier = |after: &Option<u64>| after.is_some_and(|after| after < revision);
        self.folders.lock().iter().any(|(held, after)| is_earlier(after) && is_in(held, table_folder))
    }

    /// Each metadata file repeats the table's whole history, so keeping them all would take space that
    /// grows with the square of it. One that is missed here goes when its version expires.
    pub fn forget_metadata(&self, table_folder: &str, urls: Vec<String>) {
        let mut unlisted = self.unlisted.lock();
        let room = MAX_UNLISTED.saturating_sub(unlisted.len());
        unlisted.extend(urls.into_iter().take(room).map(|url| (table_folder.to_owned(), url)));
    }
}

impl Shared {
    pub(crate) fn is_orphan(&self, chore: &Chore) -> bool {
        let Chore::Open { writer, .. } = chore else { return false };
        let is_live = self.writers.live.lock().contains(writer);
        self.may_clean.initialized() && !is_live && !self.writers.left_to_successor.lock().contains(writer)
    }

    /// Every commit of a transaction does this too. Otherwise a statement could commit at its second try, while the
    /// open folder of its first seemed to prove that it had not.
    pub(crate) fn abandon_orphans_in(&self, root: &mut Root) {
        root.chores.values_mut().filter(|chore| self.is_orphan(chore)).for_each(Chore::abandon_if_open);
    }
}

/// Keeps the sweeper away from an open folder.
pub(crate) struct Writer {
    shared: Arc<Shared>,
    pub id: Uuid,
    folder: String,
    discards_on_drop: AtomicBool,
    /// Whether a successor may learn of the folder, and inherit it.
    is_shared: AtomicBool,
    /// Whether an earlier coordinator opened the folder.
    pub is_inherited: bool,
}

impl Writer {
    /// Notes a new folder of a table in the root, so that nothing that is written there can be forgotten.
    pub async fn open(shared: &Arc<Shared>, table_folder: &str) -> Result<Arc<Self>> {
        match Self::of_spare_folder(shared, table_folder) {
            Some(writer) => Ok(writer),
            None => Self::open_where(shared, |_| Ok((table_folder.to_owned(), None))).await,
        }
    }

    pub fn of_spare_folder(shared: &Arc<Shared>, table_folder: &str) -> Option<Arc<Self>> {
        let root = shared.ledger.root();
        let id = shared.writers.spares.take(table_folder, |id| root.is_open(&folder_of(table_folder, id)))?;
        Some(Self::new(shared, id).begin_in(folder_of(table_folder, id)))
    }

    /// `choose` returns the table's folder, and its name if the writer may create it.
    pub async fn open_where(
        shared: &Arc<Shared>,
        choose: impl Fn(&Root) -> Result<(String, Option<TableRef>)>,
    ) -> Result<Arc<Self>> {
        let writer = Self::new(shared, Uuid::new_v4());
        let commit = shared.ledger.commit(|root| {
            let (table_folder, table) = choose(root)?;
            Ok(root.open_folder(table_folder, table, writer.id))
        });
        let folder = commit.await?;
        Ok(writer.begin_in(folder))
    }

    fn new(shared: &Arc<Shared>, id: Uuid) -> Self {
        shared.writers.live.lock().insert(id);
        Self {
            shared: shared.clone(),
            id,
            folder: String::new(),
            discards_on_drop: false.into(),
            is_shared: false.into(),
            is_inherited: false,
        }
    }

    /// The root has the `folder` as open.
    fn begin_in(mut self, folder: String) -> Arc<Self> {
        self.shared.writers.folders.lock().insert(folder.clone(), None);
        self.folder = folder;
        self.discards_on_drop = true.into();
        Arc::new(self)
    }

    /// Takes over the folder that an earlier coordinator's writer has left, if it is still open.
    pub fn inherit(shared: &Arc<Shared>, id: Uuid) -> Option<Arc<Self>> {
        let root = shared.ledger.root();
        let is_its = |chore: &Chore| matches!(chore, Chore::Open { writer, .. } if *writer == id);
        let folder = root.chores.iter().find(|(_, chore)| is_its(chore))?.0.clone();
        if !shared.writers.live.lock().insert(id) {
            return None;
        }
        shared.writers.folders.lock().insert(folder.clone(), None);
        Some(Arc::new(Self {
            shared: shared.clone(),
            id,
            folder,
            discards_on_drop: false.into(),
            is_shared: true.into(),
            is_inherited: true,
        }))
    }

    /// Returns the id by which a successor may inherit the folder. From now on only the root can say that it is waste.
    pub fn share(&self) -> Uuid {
        self.discards_on_drop.store(false, Ordering::Relaxed);
        self.is_shared.store(true, Ordering::Relaxed);
        self.id
    }

    pub fn is_open(&self) -> bool {
        self.is_open_in(&self.shared.ledger.root())
    }

    pub fn folder(&self) -> &str {
        &self.folder
    }

    pub fn table_folder(&self) -> &str {
        self.folder.rsplit_once('/').map_or("", |(table_folder, _)| table_folder)
    }

    pub fn is_open_in(&self, root: &Root) -> bool {
        root.is_open(&self.folder)
    }

    /// Call it before trying to commit the folder.
    pub fn leave_to_root(&self) {
        self.discards_on_drop.store(false, Ordering::Relaxed);
        let revision = self.shared.ledger.root().revision;
        self.shared.writers.folders.lock().insert(self.folder.clone(), Some(revision));
    }
}

impl Drop for Writer {
    fn drop(&mut self) {
        let writers = &self.shared.writers;
        if *self.is_shared.get_mut() && self.shared.is_closing.load(Ordering::SeqCst) {
            writers.left_to_successor.lock().insert(self.id);
        }
        writers.live.lock().remove(&self.id);
        writers.folders.lock().remove(&self.folder);
        if *self.discards_on_drop.get_mut() {
            writers.discarded.lock().push(std::mem::take(&mut self.folder));
        }
        writers.has_any_ended.store(true, Ordering::Relaxed);
        writers.ended.notify_one();
    }
}

fn folder_of(table_folder: &str, writer: Uuid) -> String {
    format!("{table_folder}/{}", writer.simple())
}

impl Root {
    /// Returns the new folder. `table` is as in [`Chore::Open`].
    pub fn open_folder(&mut self, table_folder: String, table: Option<TableRef>, writer: Uuid) -> String {
        let folder = folder_of(&table_folder, writer);
        self.chores.insert(folder.clone(), Chore::Open { table, table_folder, writer });
        folder
    }

    fn is_open(&self, folder: &str) -> bool {
        matches!(self.chores.get(folder), Some(Chore::Open { .. }))
    }
}
