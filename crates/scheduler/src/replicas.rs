//! The other way to protect a long query: a third copy on workers, and nothing in the store.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crossdock_protocol::WorkerId;
use roaring::RoaringBitmap;

use crate::ledger::{Ledger, Span};
use crate::pool::Pool;
use crate::worker::{Reach, Worker};

/// With `CROSSDOCK_PROTECT_ON_WORKERS` set, checkpoints and repairs are copies on workers. That spares the store, but
/// takes the workers' inbound links and outlasts only two losses. It exists to be measured: journal/saving-by-risk.md.
pub(crate) static IS_ON: LazyLock<bool> =
    LazyLock::new(|| std::env::var_os("CROSSDOCK_PROTECT_ON_WORKERS").is_some());

/// The next worker that should gather some of `winners`, and which. Those that are due want three machines, and others two.
pub(crate) fn next_replica<'a>(
    ledger: &Ledger,
    span: &Span,
    winners: &RoaringBitmap,
    home: Option<WorkerId>,
    pool: &'a Pool,
) -> Option<(&'a Worker, RoaringBitmap)> {
    let band = ledger.band(span);
    let mut by_machine = BTreeMap::<u64, RoaringBitmap>::new();
    for worker in pool.iter().filter(|worker| worker.reach == Reach::Full) {
        let there = by_machine
            .entry(worker.spec.machine)
            .or_insert_with(|| ledger.rows.on_machine(worker.spec.machine));
        if let Some(held) = band.held.get(&worker.spec.id) {
            *there |= &*held.winners;
        }
    }
    let [mut once, mut twice, mut thrice] = std::array::from_fn(|_| RoaringBitmap::new());
    for there in by_machine.values() {
        thrice |= &twice & there;
        twice |= &once & there;
        once |= there;
    }
    let lacking = (winners - twice) | ((winners & &ledger.due) - thrice);
    // The workers after the home take the further copies, so that they stay together.
    let first = home.unwrap_or(WorkerId(u64::from(lacking.min()?) % 16));
    let later = pool.iter().filter(|worker| worker.spec.id >= first);
    let earlier = pool.iter().filter(|worker| worker.spec.id < first);
    later
        .chain(earlier)
        .filter(|worker| worker.can_be_home())
        .map(|worker| (worker, &lacking - &by_machine[&worker.spec.machine]))
        .find(|(_, lacking)| !lacking.is_empty())
}
