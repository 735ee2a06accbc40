//! Deletes the files that no version needs, and takes them out of the caches.

pub(crate) mod deleted_files;
pub(crate) mod expiry;
pub(crate) mod given_up;
pub(crate) mod late_files;
pub(crate) mod reused_names;
pub(crate) mod stale_entries;
pub(crate) mod sweep;
pub(crate) mod tombstones;
pub(crate) mod uploads;
