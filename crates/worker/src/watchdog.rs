//! Deals with attempts that do not keep to the rules by themselves.
//!
//! - One that has used much CPU yields cores to those that have not, unless other programs would get them.
//! - When the process nears its ceiling, and has given up its column cache and the copies in its memory, the one
//!   furthest over its share is stopped.
//! - One that is stopped but does not end is abandoned, and the worker drains and restarts: a thread
//!   cannot be killed, and an allocation cannot be refused without aborting the process.
//! - So is one whose thread has crashed, and the coordinator is told that the task is to blame.
//!
//! An attempt may wait for memory under any lock, so the watchdog must never wait for good on one
//! that attempts hold while they allocate.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossdock_datafile::ColumnCache;
use crossdock_protocol::{AttemptId, ErrorKind, Result, Weight};
use tokio_util::sync::{CancellationToken, DropGuard};

use crate::attempts::{Attempt, Attempts};
use crate::contention::Contention;
use crate::copy_memory::CopyMemory;
use crate::{Worker, crashes, memory, threads};

const PATROL_INTERVAL: Duration = Duration::from_millis(100);

/// What a stopped attempt may still use. CPU time is the test, since on a busy machine an obedient
/// thread can wait long for a core.
const STOPPED_CPU: Duration = Duration::from_millis(1500);
const STOPPED_WAITING_FOR_MEMORY: Duration = Duration::from_millis(500);
const STOPPED_AT_ALL: Duration = Duration::from_secs(30);

/// The watchdog ends when the guard is dropped.
pub(crate) fn start(worker: &Worker) -> Result<DropGuard> {
    let (attempts, columns, drain) =
        (worker.attempts.clone(), worker.column_cache.clone(), worker.drain.clone());
    let ended = CancellationToken::new();
    let guard = ended.clone().drop_guard();
    let copies = CopyMemory::start(worker)?;
    let contention = Contention::new(worker.config.cores, Instant::now(), threads::process_cpu_time());
    let mut watchdog = Watchdog { attempts, columns, contention, copies, drain, stopped: HashMap::new() };
    let thread = std::thread::Builder::new().name("watchdog".into()).spawn(move || {
        memory::exempt_this_thread();
        while !ended.is_cancelled() {
            std::thread::park_timeout(PATROL_INTERVAL);
            watchdog.patrol();
        }
    })?;
    memory::release_code();
    memory::enforce(&worker.budget, thread.thread().clone());
    Ok(guard)
}

struct Watchdog {
    attempts: Arc<Attempts>,
    columns: Arc<ColumnCache>,
    contention: Contention,
    copies: CopyMemory,
    drain: CancellationToken,
    /// When each stopped attempt was first seen so, and its CPU time then.
    stopped: HashMap<AttemptId, (Instant, Duration)>,
}

impl Watchdog {
    fn patrol(&mut self) {
        let attempts = self.attempts.snapshot();
        self.stopped.retain(|id, _| attempts.iter().any(|attempt| attempt.id == *id));
        let wanted = attempts.iter().map(|attempt| attempt.account.wanted_bytes());
        let computing = || attempts.iter().filter(|attempt| attempt.account.is_open()).count();
        let were_computing = computing();
        if self.stays_short(wanted.fold(0, u64::saturating_add)) {
            if self.attempts.any_abandoned() {
                // The culprit's memory will not come back, and the others must not take the blame.
                self.attempts.stop_all("the worker is restarting");
            } else if computing() >= were_computing {
                // One that has ended since the measurement may have been the cause, so the next patrol measures again.
                stop_the_greediest(&attempts);
            }
        }
        let is_contended = self.sample_contention(&attempts);
        self.attempts.set_contended(is_contended);
        if let Some(slowdown) = self.contention.take_slowdown() {
            self.attempts.set_slowdown(slowdown);
        }
        for attempt in &attempts {
            let Some(thread) = attempt.thread.get() else { continue };
            if let Some(error) = crashes::of_thread(*thread) {
                tracing::error!(attempt = %attempt.id, %error, "an attempt has crashed: restarting");
                self.attempts.abandon(attempt.id, error);
                self.attempts.stop_all("the worker is restarting");
                self.drain.cancel();
                continue;
            }
            let cpu = thread.cpu_time();
            match attempt.resources.check() {
                // Its query may have been misjudged when it began.
                Ok(()) => self.attempts.set_priority(*thread, attempt.weight.lower_to(Weight::after(cpu))),
                Err(reason) if self.will_not_end(attempt, cpu) => {
                    tracing::error!(attempt = %attempt.id, "an attempt cannot be stopped: restarting");
                    self.attempts.abandon(attempt.id, reason);
                    self.drain.cancel();
                }
                Err(_) => {}
            }
        }
    }

    fn sample_contention(&mut self, attempts: &[Arc<Attempt>]) -> bool {
        let running = attempts.iter().filter_map(|attempt| attempt.thread.get());
        let waits = running.map(|thread| (thread.id(), thread.run_queue_time())).collect();
        self.contention.sample(Instant::now(), threads::process_cpu_time(), waits)
    }

    /// Whether memory is short even without the column cache, the copies and the code that is not in use.
    fn stays_short(&mut self, wanted_bytes: u64) -> bool {
        while memory::is_short(wanted_bytes) {
            if !self.columns.shed() {
                if self.copies.give_way() {
                    return false;
                }
                memory::release_code();
                return memory::is_short(wanted_bytes);
            }
            tracing::info!("gave up cached columns to make room for tasks");
        }
        self.copies.note_shortage_is_over();
        false
    }

    fn will_not_end(&mut self, attempt: &Attempt, cpu: Duration) -> bool {
        let (since, cpu_then) = *self.stopped.entry(attempt.id).or_insert((Instant::now(), cpu));
        let is_waiting = attempt.account.wanted_bytes() > 0;
        let limit = if is_waiting { STOPPED_WAITING_FOR_MEMORY } else { STOPPED_AT_ALL };
        since.elapsed() >= limit || cpu.saturating_sub(cpu_then) >= STOPPED_CPU
    }
}

fn stop_the_greediest(attempts: &[Arc<Attempt>]) {
    let needs = attempts.iter().map(|attempt| (attempt, attempt.account.needed_bytes()));
    let excess = |&(attempt, needed): &(&Arc<Attempt>, u64)| {
        (needed.saturating_sub(attempt.resources.memory_bytes() as u64), needed)
    };
    // If it is already stopped this does nothing, and rightly: its memory is on the way back.
    if let Some((attempt, needed)) = needs.max_by_key(excess) {
        // While all keep to their shares and none waits, the wait line holds the ceiling without a victim.
        let is_any_waiting = attempts.iter().any(|attempt| attempt.account.wanted_bytes() > 0);
        if needed <= attempt.resources.memory_bytes() as u64 && !is_any_waiting {
            return;
        }
        let (needed, share) = (needed.div_ceil(1 << 20), attempt.resources.memory_bytes() >> 20);
        let activity = attempt.resources.activity();
        let message = format!(
            "out of memory in {activity}: the task needs {needed} MiB or more, and can have {share} MiB"
        );
        let hint = "Make single values and groups smaller, or give workers more --memory.";
        attempt.resources.stop(ErrorKind::OutOfMemory.with(message).with_hint(hint));
    }
}
