//! The winners of a stage that should go to the store, however many copies they have, and why.

use std::ops::Deref;

use roaring::RoaringBitmap;

#[derive(Clone, Copy)]
pub(crate) enum Reason {
    /// A reader or a client waits for it. This one is never called off.
    Awaited,
    /// The risk of losing both copies pays for it.
    Risk,
    /// A worker is short of room.
    Room,
}

/// It dereferences to the winners that are due for any reason.
#[derive(Default)]
pub(crate) struct Due {
    by_reason: [RoaringBitmap; 3],
    all: RoaringBitmap,
}

impl Due {
    pub(crate) fn add(&mut self, reason: Reason, winners: &RoaringBitmap) {
        self.by_reason[reason as usize] |= winners;
        self.all |= winners;
    }

    /// Copies that have been planned already are still made.
    pub(crate) fn call_off(&mut self, reason: Reason) {
        if !std::mem::take(&mut self.by_reason[reason as usize]).is_empty() {
            self.all = self.by_reason.iter().fold(RoaringBitmap::new(), |all, winners| all | winners);
        }
    }
}

impl Deref for Due {
    type Target = RoaringBitmap;

    fn deref(&self) -> &RoaringBitmap {
        &self.all
    }
}
