//! What a table's files need to know of the places outside the cluster in which they may lie.

use crossdock_protocol::Grant;

/// The locations as they are now. An administrator may change them at any time.
pub trait Locations: Send + Sync {
    /// The grant of the location that holds `url`, if every user may read that location.
    fn grant_for_reading(&self, url: &str) -> Option<Grant>;

    /// The same, if the location is writable too.
    fn grant_for_writing(&self, url: &str) -> Option<Grant>;

    /// Grows with every change of the locations.
    fn serial(&self) -> u64;
    /// Equal in all processes for as long as the locations stay the same.
    fn digest(&self) -> u128;
}

/// Allows nothing outside the cluster.
pub(crate) struct NoLocations;

impl Locations for NoLocations {
    fn grant_for_reading(&self, _: &str) -> Option<Grant> {
        None
    }

    fn grant_for_writing(&self, _: &str) -> Option<Grant> {
        None
    }

    fn digest(&self) -> u128 {
        0
    }

    fn serial(&self) -> u64 {
        0
    }
}
