//! How much memory a stage's tasks are expected to want. It sizes their grants in a worker's reserve, so that tiny
//! tasks leave room for many others, and a join does not spill for want of it. See journal/one-rule-for-sharing.md.

/// For a task's buffers, however little it reads.
const BASE_BYTES: u64 = 16 << 20;

/// An operator can count on only half of a grant, since the others have floors in it.
const GRANT_PER_BYTE: u64 = 2;

#[derive(Clone, Copy, Debug)]
pub struct TaskMemory {
    /// A task would spill in less.
    pub least_bytes: u64,
    /// It has no use for more.
    pub most_bytes: u64,
}

impl TaskMemory {
    pub const UNKNOWN: Self = Self { least_bytes: 0, most_bytes: u64::MAX };

    /// For a task that streams `read_bytes` past hash tables or sorts of `held_bytes`.
    pub fn expected(read_bytes: u64, held_bytes: u64) -> Self {
        let grant = |bytes: u64| bytes.saturating_mul(GRANT_PER_BYTE).saturating_add(BASE_BYTES);
        Self { least_bytes: grant(held_bytes), most_bytes: grant(held_bytes.saturating_add(read_bytes)) }
    }
}
