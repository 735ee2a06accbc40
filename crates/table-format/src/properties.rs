//! The names of table properties and of entries in a snapshot's summary that several modules share.

/// Gets a new value whenever the main branch is rolled back, or forward again.
/// The snapshots' parents cannot tell that later, since those in between may have expired.
pub const LAST_ROLLBACK: &str = "crossdock.last-rollback";

/// In the summary of a snapshot that an earlier build made while its clock may have been well behind: the latest
/// that the time may have been, in milliseconds after 1970.
pub(crate) const STORE_TIME: &str = "crossdock.store-time";

/// The property that turns maintenance of a table `on` or `off`.
pub const MAINTENANCE: &str = "crossdock.maintenance";

/// A table with this property forgets its older versions as it is written to, down to about this many.
pub const KEEP_VERSIONS: &str = "crossdock.keep-versions";

pub(crate) const USUAL_VERSIONS_KEPT: usize = 100;

/// The property that gives field ids to the columns of files that have none.
pub(crate) const NAME_MAPPING: &str = "schema.name-mapping.default";
