//! What a statement has read, and by which rights.

use crossdock_plan::TableRef;
use crossdock_protocol::UserId;

/// A relation that a query reads, and with whose rights.
pub(crate) struct RightUsed {
    /// The owner of the view that names it, or else the session's user.
    pub(super) reader: UserId,
    pub(super) name: TableRef,
    /// Identifies a table that has been renamed since.
    pub(super) folder: Option<String>,
    /// The restriction digests of the session's user and of the reader.
    pub(super) digests: [Option<u64>; 2],
}

/// A view, or with `None` the statement itself, and a relation that it names.
pub(crate) type Read = (Option<TableRef>, TableRef);
