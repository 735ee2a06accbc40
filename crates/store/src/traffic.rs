//! Counts what passes over bulk connections, for the log: stores are sized by their traffic.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;

const REPORT_INTERVAL: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(crate) struct Traffic(Mutex<Totals>);

#[derive(Default)]
struct Totals {
    reads: u64,
    ranges: u64,
    read_bytes: u64,
    writes: u64,
    written_bytes: u64,
}

impl Traffic {
    pub fn count_read(&self, ranges: usize, bytes: u64) {
        let mut totals = self.0.lock();
        totals.reads += 1;
        totals.ranges += ranges as u64;
        totals.read_bytes += bytes;
    }

    pub fn count_write(&self, bytes: u64) {
        let mut totals = self.0.lock();
        totals.writes += 1;
        totals.written_bytes += bytes;
    }

    /// Says nothing of a minute in which no data moved.
    pub async fn report(self: Arc<Self>) {
        loop {
            tokio::time::sleep(REPORT_INTERVAL).await;
            let Totals { reads, ranges, read_bytes, writes, written_bytes } =
                std::mem::take(&mut *self.0.lock());
            if read_bytes + written_bytes > 0 {
                tracing::info!(reads, ranges, read_bytes, writes, written_bytes, "the last minute's traffic");
            }
        }
    }
}
