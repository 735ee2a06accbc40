//! Finds out whether the kernel killed the worker's previous process for want of memory.
//!
//! A process that is killed can report nothing. So each keeps the kernel's count of such kills in a file while it
//! lives, and the next one sees whether the count has risen since. Another process may have been the victim, so the
//! scheduler acts only on repeated reports.

use std::path::{Path, PathBuf};
use std::time::Duration;

use crossdock_resources::AbortOnDropHandle;
use tokio::runtime::Handle;

const FILE_NAME: &str = "crossdock-oom-kills";
const CHECK_INTERVAL: Duration = Duration::from_secs(1);

pub(crate) struct OomKills {
    /// The incarnation of the previous process, if the kernel seems to have killed it.
    pub(crate) victim: Option<u64>,
    path: PathBuf,
    recording: AbortOnDropHandle<()>,
}

impl OomKills {
    pub(crate) fn open(folder: &Path, incarnation: u64, io: &Handle) -> Self {
        let path = folder.join(FILE_NAME);
        let boot = std::fs::read_to_string("/proc/sys/kernel/random/boot_id").unwrap_or_default();
        let mut count = count_kills();
        let stored = std::fs::read_to_string(&path).unwrap_or_default();
        let victim = count.and_then(|count| victim_in(&stored, boot.trim(), count));
        let file = path.clone();
        let record = move |count: Option<u64>| {
            let line = count.map(|count| format!("{} {incarnation} {count}", boot.trim()));
            std::fs::write(&file, line.unwrap_or_default()).ok();
        };
        // The first task may be fatal.
        record(count);
        let recording = io.spawn(async move {
            loop {
                tokio::time::sleep(CHECK_INTERVAL).await;
                let latest = count_kills();
                if std::mem::replace(&mut count, latest) != latest {
                    let record = record.clone();
                    tokio::task::spawn_blocking(move || record(latest)).await.ok();
                }
            }
        });
        Self { victim, path, recording: AbortOnDropHandle::new(recording) }
    }

    /// The file goes in the background, since a disk that hangs must not keep the process from ending.
    pub(crate) fn note_orderly_end(&self, io: &Handle) {
        self.recording.abort();
        let path = self.path.clone();
        let removal = io.spawn_blocking(move || std::fs::remove_file(path));
        io.block_on(async { tokio::time::timeout(CHECK_INTERVAL, removal).await }).ok();
    }
}

/// The count is the machine's, and includes the kills within control groups.
fn count_kills() -> Option<u64> {
    let counters = std::fs::read_to_string("/proc/vmstat").ok()?;
    counters.lines().find_map(|line| line.strip_prefix("oom_kill "))?.parse().ok()
}

fn victim_in(stored: &str, boot: &str, count: u64) -> Option<u64> {
    let (incarnation, earlier_count) = stored.strip_prefix(boot)?.trim().split_once(' ')?;
    (count > earlier_count.parse().ok()?).then_some(incarnation.parse().ok()?)
}
