//! Chooses among the workers in the directory.

use std::sync::atomic::Ordering::Relaxed;

use crossdock_protocol::messages::PeerStatus;
use crossdock_protocol::{SegmentId, WorkerId};
use xxhash_rust::xxh3::xxh3_64_with_seed;

use super::Peers;
use crate::block::frame::Place;

impl Peers {
    /// Tells whether a copy on a given worker would outlast this worker's machine.
    pub(crate) fn second_copy_test(&self) -> impl Fn(WorkerId) -> bool + use<> {
        let directory = self.directory();
        let own = self.own_id.and_then(|id| directory.get(id)).filter(|_| self.are_reachable());
        let own_machine = own.map(|own| own.peer.machine);
        move |worker| match (own_machine, directory.get(worker)) {
            (Some(machine), Some(contact)) => contact.peer.machine != machine && contact.takes_copies(),
            _ => false,
        }
    }

    /// A worker for a second copy that has no home, or cannot go there.
    pub(crate) fn next_spare(&self) -> Option<WorkerId> {
        let is_suitable = self.second_copy_test();
        let directory = self.directory();
        let mut in_turn =
            directory.after(WorkerId(self.last_spare.load(Relaxed))).map(|contact| contact.peer.id);
        let spare = in_turn.find(|&worker| is_suitable(worker))?;
        self.last_spare.store(spare.0, Relaxed);
        Some(spare)
    }

    /// The worker that every reader asks to restore this segment, chosen by rendezvous hashing.
    pub(crate) fn restorer_of(&self, segment: SegmentId) -> Option<WorkerId> {
        let seed = Place::start_of(segment).as_number();
        self.well_workers().into_iter().max_by_key(|id| xxh3_64_with_seed(&id.0.to_le_bytes(), seed))
    }

    pub(crate) fn well_workers(&self) -> Vec<WorkerId> {
        let directory = self.directory();
        let well = directory.iter().filter(|contact| contact.peer.status == PeerStatus::Well);
        well.map(|contact| contact.peer.id).collect()
    }
}
