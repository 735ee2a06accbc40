//! What maintenance last did to each table.

use std::collections::HashMap;
use std::time::SystemTime;

use crossdock_catalog::Table;
use parking_lot::Mutex;
use uuid::Uuid;

/// What maintenance has done to a table since the coordinator started.
#[derive(Clone, Debug, Default)]
pub struct MaintenanceStatus {
    /// It is `off`, `on`, `compacting`, `waiting` or `failed`.
    pub state: &'static str,
    pub last_compaction: Option<SystemTime>,
    pub rewritten_files: usize,
    /// Whether nothing more can be done for [`Aim::IcebergEncoding`].
    pub(super) is_encoding_settled: bool,
}

/// By the table's UUID.
#[derive(Default)]
pub(crate) struct Statuses(Mutex<HashMap<Uuid, MaintenanceStatus>>);

impl Statuses {
    pub fn of(&self, table: &Table) -> MaintenanceStatus {
        let status = self.0.lock().get(&table.uuid()).cloned();
        let state =
            if table.is_maintained() { status.as_ref().map_or("on", |status| status.state) } else { "off" };
        MaintenanceStatus { state, ..status.unwrap_or_default() }
    }

    pub(super) fn update(&self, table: &Table, change: impl FnOnce(&mut MaintenanceStatus)) {
        /// Tables that were dropped would otherwise stay for ever.
        const MAX_TABLES: usize = 100_000;
        let mut statuses = self.0.lock();
        if statuses.len() > MAX_TABLES {
            statuses.clear();
        }
        change(statuses.entry(table.uuid()).or_default());
    }
}
