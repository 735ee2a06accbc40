//! How much CPU each role that has a daily budget has spent today.
//!
//! The sums are kept in the catalog, so a successor goes on from them. A crash forgives the last few seconds' use.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use crossdock_catalog::Catalog;
use crossdock_protocol::{ErrorKind, Result, UserId};
use crossdock_storage::clock;
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::Notify;

const KEY: &str = "cpu-budgets";
const SECONDS_PER_DAY: u64 = 24 * 60 * 60;

/// Each save is a commit. A budget that runs out is saved at once.
const SAVE_INTERVAL: Duration = Duration::from_secs(5);

/// What the queries of a role's members may use together in a day.
#[derive(Clone)]
pub struct Budget {
    pub role: UserId,
    pub role_name: Arc<str>,
    pub cpu: Duration,
}

pub(crate) struct Budgets {
    catalog: Catalog,
    spent: Mutex<Spent>,
    /// What the catalog is known to have. It is locked during each save.
    saved: tokio::sync::Mutex<Spent>,
    has_changed: Notify,
    has_run_out: Notify,
}

/// Later builds must still read this form.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
struct Spent {
    /// Since 1970, in UTC.
    day: u64,
    microseconds_by_role: BTreeMap<u32, u64>,
}

impl Budgets {
    pub(crate) fn load(catalog: Catalog) -> Result<Self> {
        let stored = catalog.value(KEY).map(|text| serde_json::from_str::<Spent>(&text)).transpose();
        let damaged = |error| ErrorKind::Corrupt.with(format!("cannot read the roles' use of CPU: {error}"));
        let spent = stored.map_err(damaged)?.unwrap_or_default();
        let (has_changed, has_run_out) = Default::default();
        Ok(Self { catalog, saved: spent.clone().into(), spent: spent.into(), has_changed, has_run_out })
    }

    pub(crate) fn spent_today(&self, role: UserId) -> Duration {
        self.spent.lock().of(role, today())
    }

    pub(crate) fn charge(&self, budgets: &[Budget], cpu: Duration) {
        for budget in budgets {
            let total = self.spent.lock().add(budget.role, cpu, today());
            self.has_changed.notify_one();
            if total >= budget.cpu && total.saturating_sub(cpu) < budget.cpu {
                self.has_run_out.notify_one();
            }
        }
    }

    pub(crate) fn check(&self, budgets: &[Budget]) -> Result<()> {
        let Some(spent) = budgets.iter().find(|budget| self.spent_today(budget.role) >= budget.cpu) else {
            return Ok(());
        };
        let message = format!(
            "role \"{}\" has spent its daily budget of {} CPU seconds",
            spent.role_name,
            spent.cpu.as_secs()
        );
        let hint = "The budget is renewed at midnight UTC. An administrator can raise max_daily_cpu_seconds.";
        Err(ErrorKind::TooComplex.with(message).with_hint(hint))
    }

    /// It makes no request while no budget is being spent.
    pub(crate) async fn keep_saving(self: Arc<Self>) {
        loop {
            self.has_changed.notified().await;
            tokio::time::timeout(SAVE_INTERVAL, self.has_run_out.notified()).await.ok();
            if let Err(error) = self.save().await {
                tracing::warn!(%error, "cannot save the roles' use of CPU");
                self.has_changed.notify_one();
            }
        }
    }

    pub(crate) async fn save(&self) -> Result<()> {
        let mut saved = self.saved.lock().await;
        let spent = self.spent.lock().clone();
        if spent != *saved {
            let text = serde_json::to_string(&spent).expect("numbers can be written as JSON");
            Box::pin(self.catalog.update_value(KEY, |_| Ok(text.clone()))).await?;
            *saved = spent;
        }
        Ok(())
    }
}

impl Spent {
    fn of(&self, role: UserId, day: u64) -> Duration {
        let microseconds = self.microseconds_by_role.get(&role.0).filter(|_| day == self.day);
        Duration::from_micros(microseconds.copied().unwrap_or(0))
    }

    /// Returns the role's new sum.
    fn add(&mut self, role: UserId, cpu: Duration, day: u64) -> Duration {
        if day != self.day {
            *self = Self { day, ..Self::default() };
        }
        *self.microseconds_by_role.entry(role.0).or_default() += cpu.as_micros() as u64;
        self.of(role, day)
    }
}

fn today() -> u64 {
    clock::now().duration_since(UNIX_EPOCH).unwrap_or_default().as_secs() / SECONDS_PER_DAY
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_day_starts_every_role_from_nothing() {
        let mut spent: Spent =
            serde_json::from_str(r#"{"day":20000,"microseconds_by_role":{"7":3000000,"8":1000000}}"#)
                .unwrap();
        let second = Duration::from_secs(1);
        assert_eq!(spent.add(UserId(7), second, 20000), 4 * second);
        assert_eq!(spent.of(UserId(7), 20001), Duration::ZERO);
        assert_eq!(spent.add(UserId(7), second, 20001), second);
        assert_eq!(spent.of(UserId(8), 20001), Duration::ZERO);
    }
}
