//! A ledger as a checkpoint holds it: where every cell is, without the copies that were under way.

use std::ops::Range;

use crossdock_protocol::{Layout, WinnerSet, WorkerId};
use serde::{Deserialize, Serialize};

use super::Ledger;
use crate::band::Band;
use crate::pool::Pool;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct LedgerImage {
    pub(crate) layout: Layout,
    log: Vec<(u32, Option<WorkerId>)>,
    unstored: WinnerSet,
    whole_rows: WinnerSet,
    scattered_rows: WinnerSet,
    whole: BandImage,
    bands: Vec<BandImage>,
    bytes: u64,
    outputs: u64,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
struct BandImage {
    shards: Range<u32>,
    /// Each holder, its winners, and whether readers are told of it.
    held: Vec<(WorkerId, WinnerSet, bool)>,
    strayed: WinnerSet,
    objects: Vec<(u64, WinnerSet)>,
    saved: WinnerSet,
}

impl Ledger {
    pub(crate) fn image(&mut self) -> LedgerImage {
        self.post();
        LedgerImage {
            layout: self.layout,
            log: self.log.clone(),
            unstored: self.unstored.clone().into(),
            whole_rows: self.whole_rows.clone().into(),
            scattered_rows: self.scattered_rows.clone().into(),
            whole: BandImage::of(&self.whole),
            bands: self.bands.values().map(BandImage::of).collect(),
            bytes: self.bytes,
            outputs: self.outputs,
        }
    }
}

impl LedgerImage {
    pub(crate) fn rename_workers(&mut self, rename: &impl Fn(WorkerId) -> WorkerId) {
        let producers = self.log.iter_mut().flat_map(|(_, producer)| producer);
        let held = self.bands.iter_mut().chain([&mut self.whole]).flat_map(|band| &mut band.held);
        for worker in producers.chain(held.map(|(holder, ..)| holder)) {
            *worker = rename(*worker);
        }
    }

    /// The next survey finds out what has been lost with the workers that are not in `pool`.
    pub(crate) fn restore(self, pool: &Pool) -> Ledger {
        let mut ledger = Ledger {
            log: self.log,
            unstored: (*self.unstored).clone(),
            whole_rows: (*self.whole_rows).clone(),
            scattered_rows: (*self.scattered_rows).clone(),
            whole: self.whole.restore(),
            bands: self.bands.into_iter().map(|band| (band.shards.start, band.restore())).collect(),
            bytes: self.bytes,
            outputs: self.outputs,
            ..Ledger::new(self.layout)
        };
        for position in self.unstored.iter() {
            if let Some(producer) = ledger.producer(position).and_then(|id| pool.get(id)) {
                ledger.rows.add(position, &producer.spec);
            }
        }
        ledger.backlog.everything = true;
        ledger.backlog.has_saves = true;
        ledger
    }
}

impl BandImage {
    fn of(band: &Band) -> Self {
        Self {
            shards: band.shards.clone(),
            held: band
                .held
                .iter()
                .map(|(&holder, held)| (holder, held.winners.clone(), held.is_listed))
                .collect(),
            strayed: band.strayed.clone().into(),
            objects: band.objects.clone(),
            saved: band.saved.clone().into(),
        }
    }

    fn restore(self) -> Band {
        let mut band = Band {
            strayed: (*self.strayed).clone(),
            objects: self.objects,
            saved: (*self.saved).clone(),
            ..Band::new(self.shards)
        };
        // All the workers that are gone have the same name.
        for (holder, winners, is_listed) in self.held {
            let held = band.held.entry(holder).or_default();
            *held.winners |= &*winners;
            held.is_listed |= is_listed;
        }
        band
    }
}
