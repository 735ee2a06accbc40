//! Machines that keep going away for as long as any query runs, and are replaced.

use std::time::Duration;

use rand::Rng;
use rand::seq::IteratorRandom;

use super::{Happening, Harm, World};
use crate::simulation::Churn;

/// There is time for every repair between two strikes, but not for a long query.
pub(super) const CHURN_INTERVAL: Duration = Duration::from_secs(8);

impl World {
    pub(super) fn churn(&mut self, churn: Churn) {
        self.after(CHURN_INTERVAL, Happening::Churn(churn));
        let sites = self.site(self.machines.len() - 1) + 1;
        let (count, harm) = match churn {
            Churn::None => return,
            Churn::SingleCrashes => (1, Harm::Crashed),
            Churn::Reclaims => (self.random.random_range(1..=sites / 2), Harm::Draining),
            Churn::MassCrashes => (self.random.random_range(2..=sites / 2), Harm::Crashed),
        };
        let struck = (0..sites).choose_multiple(&mut self.random, count);
        for index in 0..self.machines.len() {
            if struck.contains(&self.site(index)) {
                self.harm(index, harm);
                self.after(CHURN_INTERVAL / 2, Happening::Heal(index));
            }
        }
    }
}
