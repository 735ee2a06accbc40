//! What a client is told of its transaction.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum TransactionState {
    #[default]
    Idle,
    Open,
    /// Only the end of the block, or a return to a savepoint, is accepted.
    Failed,
}

/// Orders cursors and portals among a session's blocks and savepoints. A rollback closes those that came later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Moment(pub(super) u64);
