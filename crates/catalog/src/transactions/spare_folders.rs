//! Folders that a shared commit opens for its table's next appends.
//!
//! An append must note its folder in the root before it writes there. On a busy table that is a write of the root to wait
//! for, and one more in the way of every commit. So a shared commit opens a folder for each that it closes.

use std::collections::HashMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use uuid::Uuid;

/// A folder that nobody has taken for this long is closed again.
const LIFETIME: Duration = Duration::from_secs(5);

/// By their table's folder, oldest first. Those of a commit that has not landed are here too.
#[derive(Default)]
pub(crate) struct SpareFolders(Mutex<HashMap<String, Vec<(Uuid, Instant)>>>);

impl SpareFolders {
    pub fn add(&self, table_folder: &str, ids: &[Uuid]) {
        let now = Instant::now();
        self.0.lock().entry(table_folder.to_owned()).or_default().extend(ids.iter().map(|&id| (id, now)));
    }

    pub fn take(&self, table_folder: &str, is_open: impl Fn(Uuid) -> bool) -> Option<Uuid> {
        let mut tables = self.0.lock();
        let (id, _) = tables.get_mut(table_folder)?.extract_if(.., |(id, _)| is_open(*id)).next()?;
        Some(id)
    }

    /// Returns each with its table's folder.
    pub fn take_stale(&self) -> Vec<(String, Uuid)> {
        let mut stale = Vec::new();
        self.0.lock().retain(|table_folder, spares| {
            let old = spares.extract_if(.., |(_, since)| since.elapsed() > LIFETIME);
            stale.extend(old.map(|(id, _)| (table_folder.clone(), id)));
            !spares.is_empty()
        });
        stale
    }
}
