//! Notices when other programs keep the worker from its cores.
//!
//! A heavy attempt lowers its priority for the sake of this worker's short queries. But niceness counts against every
//! program on the machine, so among busy neighbours it would get a tenth of their share. Attempts then keep their
//! priority. See journal/busy-neighbours.md.

use std::collections::HashMap;
use std::time::{Duration, Instant};

const WINDOW: Duration = Duration::from_secs(2);

/// Attempts are starved if they wait for a core this many times as long as the whole worker computes.
const STARVED_FACTOR: u32 = 3;

/// This is long because only a privileged worker can raise a priority that it has lowered.
const MEMORY: Duration = Duration::from_secs(600);

pub(crate) struct Contention {
    cores: u32,
    /// When the current window began, and the process's CPU time then.
    window_start: (Instant, Duration),
    /// How long all attempts have waited for a core in the current window.
    waited: Duration,
    /// How long each attempt had waited in all at the last sample, by the id of its thread.
    waits: HashMap<i32, Duration>,
    last_starved: Option<Instant>,
    /// Of the last window, if the worker was busy in it.
    slowdown: Option<f32>,
}

impl Contention {
    pub(crate) fn new(cores: u32, now: Instant, process_cpu: Duration) -> Self {
        let window_start = (now, process_cpu);
        Self {
            cores,
            window_start,
            waited: Duration::ZERO,
            waits: HashMap::new(),
            last_starved: None,
            slowdown: None,
        }
    }

    /// Takes the totals so far. Returns whether other programs have lately starved the attempts.
    pub(crate) fn sample(
        &mut self,
        now: Instant,
        process_cpu: Duration,
        waits: HashMap<i32, Duration>,
    ) -> bool {
        for (id, total) in &waits {
            self.waited += total.saturating_sub(self.waits.get(id).copied().unwrap_or_default());
        }
        self.waits = waits;
        let (since, cpu_then) = self.window_start;
        let elapsed = now - since;
        if elapsed >= WINDOW {
            let used = process_cpu.saturating_sub(cpu_then);
            let is_starved = self.waited >= (STARVED_FACTOR * used).max(elapsed / 2);
            // Attempts that wait while the worker has its cores are yielding to its own threads, as they should.
            if is_starved && used < self.cores * elapsed / 2 {
                if !self.is_contended(now) {
                    tracing::info!("other programs take this worker's cores, so heavy tasks no longer yield");
                }
                self.last_starved = Some(now);
            }
            let wanted = (used + self.waited).min(self.cores * elapsed);
            let slowdown = wanted.div_duration_f32(used.max(Duration::from_millis(1))).max(1.0);
            self.slowdown = (wanted >= elapsed / 2).then_some(slowdown);
            self.window_start = (now, process_cpu);
            self.waited = Duration::ZERO;
        }
        self.is_contended(now)
    }

    /// See [`crossdock_protocol::messages::Pace::slowdown`]. Each window's is given once.
    pub(crate) fn take_slowdown(&mut self) -> Option<f32> {
        self.slowdown.take()
    }

    fn is_contended(&self, now: Instant) -> bool {
        self.last_starved.is_some_and(|at| now - at < MEMORY)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each phase has its seconds, the cores that a worker of four uses, and how many of its attempts wait.
    fn is_contended_after(phases: &[(u32, f64, f64)]) -> bool {
        let (mut now, mut cpu, mut waited) = (Instant::now(), Duration::ZERO, Duration::ZERO);
        let mut contention = Contention::new(4, now, cpu);
        let mut verdict = false;
        for &(seconds, cores, waiting) in phases {
            for _ in 0..seconds {
                now += Duration::from_secs(1);
                cpu += Duration::from_secs_f64(cores);
                waited += Duration::from_secs_f64(waiting);
                verdict = contention.sample(now, cpu, HashMap::from([(1, waited)]));
            }
        }
        verdict
    }

    #[test]
    fn only_waiting_for_other_programs_is_contention() {
        assert!(is_contended_after(&[(2, 0.5, 4.5)]));
        assert!(!is_contended_after(&[(60, 0.0, 0.0)]), "it is idle");
        assert!(!is_contended_after(&[(60, 0.5, 0.1)]), "it waits for the store");
        assert!(!is_contended_after(&[(60, 3.5, 16.0)]), "its own queries have the cores");
    }

    #[test]
    fn contention_is_remembered_for_ten_minutes() {
        assert!(is_contended_after(&[(2, 0.5, 4.5), (599, 4.0, 1.0)]));
        assert!(!is_contended_after(&[(2, 0.5, 4.5), (600, 4.0, 1.0)]));
    }
}
