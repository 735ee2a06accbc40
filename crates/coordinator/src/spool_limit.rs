//! Decides how much one query may have in the exchange.
//!
//! Unless an operator sets a limit, the only aim is to stop a join that has lost its condition before it fills every
//! disk. So the limit grows with what the query reads and with the cluster, and mere size never reaches it.

use crossdock_protocol::{ErrorKind, Result};

const MIN_BYTES: u64 = 64 << 30;
const BYTES_PER_CORE: u64 = 4 << 30;
/// Tables are counted once decoded, and the exchange packs its rows to about a quarter of that.
const BYTES_PER_TABLE_BYTE: u64 = 32;

pub(crate) struct SpoolLimit {
    configured_bytes: Option<u64>,
    most_cores: u32,
    table_bytes: u64,
}

impl SpoolLimit {
    pub(crate) fn new(configured_bytes: Option<u64>) -> Self {
        Self { configured_bytes, most_cores: 0, table_bytes: 0 }
    }

    /// Allows for a stage that reads `table_bytes`, and starts on a cluster of `cores`.
    pub(crate) fn add_stage(&mut self, table_bytes: u64, cores: u32) {
        self.table_bytes = self.table_bytes.saturating_add(table_bytes);
        self.most_cores = self.most_cores.max(cores);
    }

    pub(crate) fn check(&self, spooled_bytes: u64) -> Result<()> {
        let for_cluster = (u64::from(self.most_cores) * BYTES_PER_CORE).max(MIN_BYTES);
        let for_tables = self.table_bytes.saturating_mul(BYTES_PER_TABLE_BYTE);
        let limit = self.configured_bytes.unwrap_or(for_cluster.max(for_tables));
        if spooled_bytes <= limit {
            return Ok(());
        }
        Err(ErrorKind::DiskFull
            .with(format!("the query has spooled more than its limit of {} MiB", limit >> 20))
            .with_hint("Check that every join has its condition, or raise the coordinator's --spool-limit."))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TIB: u64 = 1 << 40;

    fn allows(configured_bytes: Option<u64>, table_bytes: u64, spooled_bytes: u64) -> bool {
        let mut limit = SpoolLimit::new(configured_bytes);
        limit.add_stage(table_bytes, 8);
        limit.check(spooled_bytes).is_ok()
    }

    #[test]
    fn only_an_operator_limits_the_shuffle_of_a_large_table() {
        assert!(allows(None, 100 * TIB, 300 * TIB));
        assert!(!allows(Some(TIB), 100 * TIB, 2 * TIB));
    }

    #[test]
    fn a_join_that_multiplies_small_tables_is_stopped() {
        assert!(!allows(None, 1 << 30, TIB));
    }
}
