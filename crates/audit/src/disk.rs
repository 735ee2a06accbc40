//! Writes the ledger's files on a thread of its own, so that a disk which hangs stops no statement.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::PathBuf;
use std::sync::mpsc::{Receiver, SyncSender, sync_channel};
use std::time::Duration;

const PATIENCE: Duration = Duration::from_millis(200);
const MAX_WAITING_APPENDS: usize = 1024;
const MAX_WAITING_STEPS: usize = 4 * MAX_WAITING_APPENDS;

pub(super) enum Step {
    Append(PathBuf, Vec<u8>),
    /// Of the file that is being appended to, if there is one.
    Rename(PathBuf, PathBuf),
    Remove(PathBuf),
}

pub(super) struct Disk {
    steps: SyncSender<Step>,
    done: Receiver<()>,
    unfinished: usize,
}

impl Disk {
    pub fn start() -> Self {
        let ((steps, inbox), (report, done)) =
            (sync_channel::<Step>(MAX_WAITING_STEPS), sync_channel(MAX_WAITING_STEPS));
        std::thread::spawn(move || {
            let (mut file, mut is_failing) = (None, false);
            for step in inbox {
                let outcome = step.take(&mut file);
                if !std::mem::replace(&mut is_failing, outcome.is_err())
                    && let Err(error) = outcome
                {
                    tracing::warn!(%error, "cannot keep the latest events of the audit trail on this disk");
                }
                report.send(()).ok();
            }
        });
        Self { steps, done, unfinished: 0 }
    }

    /// Waits briefly for the step, unless the disk is behind already.
    pub fn take(&mut self, step: Step) {
        self.unfinished -= self.done.try_iter().count();
        if self.unfinished >= MAX_WAITING_APPENDS && matches!(step, Step::Append(..)) {
            return;
        }
        if self.steps.try_send(step).is_err() {
            return;
        }
        if self.unfinished > 0 || self.done.recv_timeout(PATIENCE).is_err() {
            self.unfinished += 1;
        }
    }
}

impl Step {
    fn take(self, open: &mut Option<File>) -> io::Result<()> {
        match (self, &open) {
            (Self::Append(_, lines), Some(file)) => (&*file).write_all(&lines),
            (Self::Append(path, lines), None) => {
                path.parent().map(fs::create_dir_all).transpose()?;
                open.insert(File::options().append(true).create(true).open(path)?).write_all(&lines)
            }
            (Self::Rename(from, to), _) => open.take().map_or(Ok(()), |_| fs::rename(from, to)),
            (Self::Remove(path), _) => fs::remove_file(path),
        }
    }
}
