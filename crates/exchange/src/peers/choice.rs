//! Chooses among the workers in the directory.

use crossdock_protocol::messages::PeerStatus;
use crossdock_protocol::{StageId, WorkerId};

use super::Peers;

/// More producers than this would swamp the link of the collector that they share.
const MAX_SHARERS: usize = 32;
const LARGE_GROUP: usize = 4;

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

    /// A worker for second copies that have no home, or cannot go there. It stays the same for a stage while it is
    /// well. About as many neighbouring workers as there are `sharers` choose the same one.
    pub(crate) fn spare_for(&self, stage: StageId, sharers: usize) -> Option<WorkerId> {
        self.spares_for(stage, sharers).next()
    }

    /// Every worker that could be that spare, best first.
    pub(crate) fn spares_for(
        &self,
        stage: StageId,
        sharers: usize,
    ) -> impl Iterator<Item = WorkerId> + use<> {
        let mut workers = self.well_workers();
        // Groups have a power of two of members, so that producers which disagree on the size still agree on some spares.
        let group = 1 << sharers.min(MAX_SHARERS).min(workers.len().isqrt()).max(1).ilog2();
        // Collectors that take several workers' outputs should be spread evenly over the machines.
        let directory = self.directory();
        let place = |worker: WorkerId| {
            let machine =
                directory.get(worker).filter(|_| group >= LARGE_GROUP).map(|contact| contact.peer.machine);
            (machine, worker)
        };
        workers.sort_by_cached_key(|&worker| place(worker));
        let own = workers.partition_point(|&worker| Some(place(worker)) < self.own_id.map(place));
        let turn = stage.query.number as usize + stage.number as usize;
        let first = ((own / group + 1) * group + turn).checked_rem(workers.len()).unwrap_or(0);
        workers.rotate_left(first);
        // Weak ones go last only now, so that no other group's choice moves.
        let is_weak = self.weak_link_test();
        workers.sort_by_cached_key(|&worker| is_weak(worker));
        let is_suitable = self.second_copy_test();
        workers.into_iter().filter(move |&worker| is_suitable(worker))
    }

    /// Tells whether a worker has one of the cluster's slowest links.
    pub(crate) fn weak_link_test(&self) -> impl Fn(WorkerId) -> bool + use<> {
        let directory = self.directory();
        move |worker| directory.get(worker).is_some_and(|contact| contact.peer.status == PeerStatus::Weak)
    }

    pub(crate) fn is_slow(&self, worker: WorkerId) -> bool {
        self.directory.borrow().get(worker).is_some_and(|contact| contact.is_slow())
    }

    /// Those other than this one.
    pub(crate) fn slow_workers(&self) -> Vec<WorkerId> {
        let directory = self.directory();
        let slow = directory.iter().filter(|contact| contact.is_slow()).map(|contact| contact.peer.id);
        slow.filter(|&worker| Some(worker) != self.own_id).collect()
    }

    pub(crate) fn well_workers(&self) -> Vec<WorkerId> {
        let directory = self.directory();
        let well = directory.iter().filter(|contact| contact.peer.status.is_well());
        well.map(|contact| contact.peer.id).collect()
    }
}
