//! Estimates how likely an output is to lose both of its copies, from the losses that the cluster has had.
//!
//! Every producer pushes to every home, so any two machines share the only copies of something. When several are
//! lost before a repair is done, about their share of the cluster has to be computed again.

use std::collections::{BTreeSet, VecDeque};
use std::time::{Duration, Instant};

/// Machines that are lost within this time of the first count as one incident. So does a second that is lost
/// later, while the first one's copies are still being replaced.
const INCIDENT_LENGTH: Duration = Duration::from_secs(5);

/// A cluster that has lost nothing is taken to lose a quarter of its machines once a day.
const CALM: Hazard = Hazard { incidents_per_second: 1.0 / 86_400.0, share_per_second: 0.25 / 86_400.0 };

/// Just after a first incident, the next is expected in this time. The longer it then stays calm, the later.
const FIRST_INTERVAL: Duration = Duration::from_secs(30);
const REMEMBERED_INCIDENTS: usize = 16;

#[derive(Clone, Copy)]
pub(crate) struct Hazard {
    /// How often two or more machines are lost together.
    pub(crate) incidents_per_second: f64,
    /// The share of the cluster that such incidents take.
    pub(crate) share_per_second: f64,
}

#[derive(Default)]
pub(crate) struct Losses {
    /// The latest is last. Only that one may be of a single machine.
    incidents: VecDeque<Incident>,
}

struct Incident {
    began: Instant,
    machines: BTreeSet<u64>,
    lost_workers: u32,
    all_workers: u32,
}

impl Losses {
    /// A worker on `machine` has gone without notice, and was one of `all_workers`.
    pub(crate) fn note(&mut self, machine: u64, all_workers: u32, is_repairing: bool, now: Instant) {
        let goes_on = |latest: &Incident| {
            now - latest.began <= INCIDENT_LENGTH || (is_repairing && latest.machines.len() < 2)
        };
        if !self.incidents.back().is_some_and(goes_on) {
            self.incidents.pop_back_if(|latest| latest.machines.len() < 2);
            if self.incidents.len() == REMEMBERED_INCIDENTS {
                self.incidents.pop_front();
            }
            self.incidents.push_back(Incident {
                began: now,
                machines: BTreeSet::new(),
                lost_workers: 0,
                all_workers,
            });
        }
        let incident = self.incidents.back_mut().expect("there is one by now");
        incident.machines.insert(machine);
        incident.lost_workers += 1;
    }

    /// Takes the highest rate over any period that ends now, so it rises at once and falls slowly.
    pub(crate) fn hazard(&self, now: Instant) -> Hazard {
        let mut hazard = CALM;
        let mut incidents = 0.0;
        let mut share = 0.0;
        for incident in self.incidents.iter().rev().filter(|incident| incident.machines.len() >= 2) {
            incidents += 1.0;
            share += (f64::from(incident.lost_workers) / f64::from(incident.all_workers)).min(1.0);
            let seconds = (now - incident.began + FIRST_INTERVAL).as_secs_f64();
            hazard.incidents_per_second = hazard.incidents_per_second.max(incidents / seconds);
            hazard.share_per_second = hazard.share_per_second.max(share / seconds);
        }
        hazard
    }
}
