//! A stage as a checkpoint holds it: its winners, where their output is, and what its readers may have seen.

use std::time::{Duration, Instant};

use crossdock_protocol::{Fingerprint, WorkerId};
use serde::{Deserialize, Serialize};

use super::{Stage, Winner};
use crate::ledger::image::LedgerImage;
use crate::pool::Pool;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct StageImage {
    pub(crate) ledger: LedgerImage,
    pub(crate) homes: Vec<WorkerId>,
    winners: Vec<WinnerImage>,
    /// By task. These and `output_tasks` decide whether readers start over when a task is computed again.
    fingerprints: Vec<Option<Fingerprint>>,
    output_tasks: Option<u32>,
    commits: u32,
    cpu: Duration,
    elapsed: Duration,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct WinnerImage {
    task: u32,
    attempt: u32,
    position: u32,
    rows: u64,
    granted_bytes: u64,
}

impl StageImage {
    /// Gives the workers the ids that they have now. One that no longer has its copies must get an id that is not in use.
    pub fn rename_workers(&mut self, rename: &impl Fn(WorkerId) -> WorkerId) {
        self.ledger.rename_workers(rename);
        self.homes.iter_mut().for_each(|home| *home = rename(*home));
    }

    /// Gives up the winners of the tasks that are not `kept`.
    pub fn retain_winners(&mut self, kept: impl Fn(u32) -> bool) {
        self.winners.retain(|winner| kept(winner.task));
    }
}

impl Stage {
    pub(crate) fn image(&mut self, homes: Vec<WorkerId>) -> StageImage {
        let image_of = |(&task, winner): (&u32, &Winner)| WinnerImage {
            task,
            attempt: winner.attempt.number,
            position: winner.position,
            rows: winner.rows,
            granted_bytes: self.histories[task as usize].winning_bytes,
        };
        StageImage {
            winners: self.winners.by_task.iter().map(image_of).collect(),
            ledger: self.ledger.image(),
            homes,
            fingerprints: self.histories.iter().map(|history| history.fingerprint).collect(),
            output_tasks: self.output_tasks,
            commits: self.winners.commits,
            cpu: self.winners.cpu,
            elapsed: self.winners.elapsed,
        }
    }

    /// No task of this stage may have begun.
    pub(crate) fn restore(&mut self, image: StageImage, pool: &Pool, now: Instant) {
        assert!(!self.has_output(), "stage {} is restored after it has begun", self.spec.id);
        self.ledger = image.ledger.restore(pool);
        self.ledger.unstored &=
            roaring::RoaringBitmap::from_iter(image.winners.iter().map(|winner| winner.position));
        for (history, fingerprint) in self.histories.iter_mut().zip(image.fingerprints) {
            history.fingerprint = fingerprint;
        }
        for WinnerImage { task, attempt, position, rows, granted_bytes } in image.winners {
            let stored_at = (!self.ledger.unstored.contains(position)).then_some(now);
            self.newly_saved.extend(stored_at.and(Some(position)));
            self.take_from_line(task);
            self.begun = self.begun.max(task + 1);
            self.history(task).attempts = 1;
            self.history(task).winning_bytes = granted_bytes;
            self.winners.add(Winner {
                attempt: self.spec.id.task(task).attempt(attempt),
                position,
                rows,
                stored_at,
            });
        }
        self.output_tasks = image.output_tasks;
        self.winners.commits = image.commits;
        self.winners.cpu = image.cpu;
        self.winners.elapsed = image.elapsed;
    }
}
