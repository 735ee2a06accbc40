//! Decides whether a starting coordinator may take over the root that the stores show.
//!
//! Its driver reads the stores into a [`Survey`], passes on each worker that calls, and asks for a [`Decision`] until
//! that is no longer a wait. It then writes the claim to the first store by compare-and-swap, and copies it to the
//! second. If either fails, it surveys again.

use std::collections::BTreeMap;
use std::sync::Arc;

use crossdock_protocol::{Checkpoint, Error};
use uuid::Uuid;

use crate::branch::is_of_a_later_copy;
use crate::errors::{self, Obstacle};
use crate::head::{Head, Predecessor, Recovery};
use crate::lineage::Lineage;
use crate::stored::{Layout, Stored};

/// Each successor tells this many of the latest coordinators that they have been replaced.
const MAX_ADDRESSES: usize = 8;

/// What the stores hold. The members must be read in their order, so that a commit in between shows no contradiction.
pub struct Survey<R, V> {
    /// The commits that the stores remember beside the root.
    pub marks: Vec<Checkpoint>,
    pub second: Stored<R, V>,
    pub first: Stored<R, V>,
    pub recovery: Option<Recovery>,
}

impl<R: AsRef<Head>, V> Survey<R, V> {
    /// The latest root that either store holds.
    pub fn latest(&self) -> Option<&Arc<R>> {
        if self.is_first_behind() { &self.second } else { &self.first }.root.as_ref()
    }

    /// Whether the stores alone prove that no later root has been lost.
    pub fn is_certain(&self) -> bool {
        self.first.is_continuous() && !self.is_first_behind() || self.second.is_continuous()
    }

    /// What an operator says by accepting the stores as they are now.
    pub fn accepted(&self) -> Option<Recovery> {
        let head = R::as_ref(self.latest()?);
        let stopped = head.predecessors.iter().map(|predecessor| predecessor.coordinator).collect();
        Some(Recovery {
            incarnation: self.first.incarnation.or(self.second.incarnation),
            stopped,
            possible_backup: Some(head.revision),
        })
    }

    fn is_recovered(&self) -> bool {
        let pair = self.recovery.as_ref().zip(self.accepted());
        !self.is_certain() && pair.is_some_and(|(given, now)| given.incarnation == now.incarnation)
    }

    fn is_first_behind(&self) -> bool {
        match (self.first.head(), self.second.head()) {
            (Some(root), Some(copy)) => copy.cluster == root.cluster && !root.includes(copy.checkpoint()),
            (root, _) => root.is_none(),
        }
    }

    fn incarnations(&self) -> [Option<u64>; 2] {
        [self.first.incarnation, self.second.incarnation]
    }
}

/// An operator's word that the stores were put back to a backup on purpose.
#[derive(Clone, Copy, Debug)]
pub struct Restore {
    /// It holds only if the latest commit that is remembered and lost has exactly this revision.
    pub given_up: u64,
    /// A revision above any that an absent node could remember.
    pub fresh_revision: u64,
}

#[derive(Debug)]
pub enum Decision {
    Wait(Obstacle),
    Refuse(Error),
    /// The second store must vouch for the first, and can do so only if it is read after that one's restart.
    SurveyAgain,
    /// The stores have restarted since the workers were heard, so a new candidate must hear them again.
    StartOver,
    Claim(Box<Claim>),
}

#[derive(Debug)]
pub struct Claim {
    /// It takes the place of the latest root's head.
    pub head: Head,
    /// Whether remembered commits are given up.
    pub is_restore: bool,
    /// Whether the driver is to begin a new [`crate::Branch`].
    pub forks: bool,
    /// Whether there is a sign that another cluster may have gone on from this root. A mere failover gives none.
    pub is_from_backup: bool,
}

pub struct Candidate {
    layout: Layout,
    address: Option<String>,
    /// What this node's own folder remembers.
    own: Option<Checkpoint>,
    restore: Option<Restore>,
    workers: BTreeMap<String, Testimony>,
    /// The stores' incarnations at the first survey, before any worker was heard.
    surveyed: Option<[Option<u64>; 2]>,
    /// The first store's incarnation at the latest survey.
    first_incarnation: Option<u64>,
    awaits_unlisted_workers: bool,
}

struct Testimony {
    remembered: Option<Checkpoint>,
    has_copied_folder: bool,
}

impl Candidate {
    /// `address` is where successors can reach this coordinator.
    pub fn new(
        layout: Layout,
        address: Option<String>,
        own: Option<Checkpoint>,
        restore: Option<Restore>,
    ) -> Self {
        Self {
            layout,
            address,
            own,
            restore,
            workers: BTreeMap::new(),
            surveyed: None,
            first_incarnation: None,
            awaits_unlisted_workers: true,
        }
    }

    /// A worker that speaks before the first [`Self::decide`] is ignored, since it may yet witness what the stores lose.
    pub fn hear(&mut self, name: String, remembered: Option<Checkpoint>, has_copied_folder: bool) {
        if self.surveyed.is_some() {
            self.workers.insert(name, Testimony { remembered, has_copied_folder });
        }
    }

    /// Whether a worker that remembers anything has been heard.
    pub fn has_witness(&self) -> bool {
        self.workers.values().any(|worker| worker.remembered.is_some())
    }

    /// Ends [`Obstacle::NoWitness`]. A timer may call this, since no guarantee rests on that wait.
    pub fn stop_awaiting_unlisted_workers(&mut self) {
        self.awaits_unlisted_workers = false;
    }

    /// `id` names the new term, and must be fresh.
    pub fn decide<R: AsRef<Head>, V>(&mut self, survey: &Survey<R, V>, id: Uuid) -> Decision {
        let surveyed = *self.surveyed.get_or_insert(survey.incarnations());
        let is_first_new = std::mem::replace(&mut self.first_incarnation, survey.first.incarnation)
            != survey.first.incarnation;
        if is_first_new && !survey.first.is_continuous() && survey.second.is_continuous() {
            return Decision::SurveyAgain;
        }
        let Some(head) = survey.latest().map(|root| R::as_ref(root)) else {
            return match self.memories(survey).next() {
                Some(memory) => Decision::Refuse(errors::lost(0, memory.cluster)),
                None => Decision::Wait(Obstacle::NoCluster),
            };
        };
        // A worker of another cluster is only a stray, and is refused when it registers.
        if let Some(other) =
            self.own.iter().chain(&survey.marks).find(|memory| memory.cluster != head.cluster)
        {
            return Decision::Refuse(errors::foreign(0, head.cluster, other.cluster));
        }
        let is_lost = |memory: &Checkpoint| memory.cluster == head.cluster && !head.includes(*memory);
        let lost = self.memories(survey).filter(is_lost).map(|memory| memory.revision).max();
        let needs_workers = !survey.is_certain() && !survey.is_recovered() && head.revision > 0;
        let obstacle = self.obstacle(survey, head).filter(|_| needs_workers);
        match (lost, self.restore, obstacle) {
            (Some(lost), Some(restore), _) if lost == restore.given_up => {
                self.claim(survey, head, id, Some(restore))
            }
            // The node that remembers the operator's revision may not have been heard yet.
            (Some(lost), Some(restore), Some(obstacle)) if lost < restore.given_up => {
                Decision::Wait(obstacle)
            }
            (Some(lost), ..) => Decision::Refuse(errors::rolled_back(head.revision, lost)),
            (None, ..) if needs_workers && surveyed != survey.incarnations() => Decision::StartOver,
            (None, _, Some(obstacle)) => Decision::Wait(obstacle),
            (None, _, None) => self.claim(survey, head, id, None),
        }
    }

    fn memories<'a, R: AsRef<Head>, V>(
        &'a self,
        survey: &'a Survey<R, V>,
    ) -> impl Iterator<Item = Checkpoint> {
        // A worker that has served a drill is only a stray, and is refused when it registers.
        let original = survey
            .latest()
            .map(|root| R::as_ref(root))
            .filter(|_| self.restore.is_none() && !survey.is_recovered());
        let of_workers = self.workers.iter().filter_map(move |(name, worker)| {
            let memory = worker.remembered?;
            let is_stray = |head: &Head| {
                !head.workers.contains_key(name) && is_of_a_later_copy(memory, head.checkpoint())
            };
            (!original.is_some_and(is_stray)).then_some(memory)
        });
        self.own.iter().chain(&survey.marks).copied().chain(of_workers)
    }

    fn obstacle<R, V>(&self, survey: &Survey<R, V>, head: &Head) -> Option<Obstacle> {
        let absent: Vec<_> =
            head.workers.keys().filter(|name| !self.workers.contains_key(*name)).cloned().collect();
        if !absent.is_empty() {
            return Some(Obstacle::Restart(absent));
        }
        let has_only_copies = self.workers.values().all(|worker| worker.has_copied_folder);
        if survey.first.is_moved && !head.workers.is_empty() && has_only_copies {
            return Some(Obstacle::OnlyCopies);
        }
        (self.awaits_unlisted_workers && !self.has_witness()).then_some(Obstacle::NoWitness)
    }

    fn claim<R: AsRef<Head>, V>(
        &self,
        survey: &Survey<R, V>,
        last: &Head,
        id: Uuid,
        restore: Option<Restore>,
    ) -> Decision {
        let mut head = Head {
            coordinator: id,
            has_resigned: false,
            incarnation: survey.first.incarnation,
            ..last.clone()
        };
        let lineage = head.lineage.get_or_insert_with(|| Lineage::starting_at(last.revision).into());
        Arc::make_mut(lineage).end_term(last.checkpoint());
        if let Some(restore) = restore {
            let ours = self.memories(survey).filter(|memory| memory.cluster == last.cluster);
            head.epoch = ours.map(|memory| memory.epoch).fold(last.epoch, Ord::max);
            head.revision = last.revision.max(restore.given_up).max(restore.fresh_revision);
            head.lineage = Some(Lineage::starting_at(head.revision).into());
        }
        head.epoch.0 += 1;
        head.revision += 1;

        head.predecessors.extend(self.predecessor(survey, last));
        for predecessor in &mut head.predecessors {
            // A worker that calls us need not be called. If the root is a copy, its address is the original's worker's.
            let callers = Arc::make_mut(&mut predecessor.workers)
                .iter_mut()
                .filter(|(name, _)| self.workers.contains_key(*name));
            callers.for_each(|(_, member)| member.address = None);
        }
        if restore.is_some() || survey.is_recovered() {
            head.predecessors.clear();
            Arc::make_mut(&mut head.workers).retain(|name, _| self.workers.contains_key(name));
        }
        if self.layout == Layout::Bucket {
            head.workers = Arc::default();
        }
        if let Some(address) = &self.address {
            // Whoever listened at our own address has ended.
            head.predecessors.retain(|predecessor| predecessor.address != *address);
            head.addresses.retain(|earlier| earlier != address);
            head.addresses.push(address.clone());
            head.addresses.drain(..head.addresses.len().saturating_sub(MAX_ADDRESSES));
        }
        let forks = (restore.is_some() || survey.is_recovered()) && !self.has_original_witness();
        let is_from_backup = restore.is_some() || self.suspects_backup(survey, last);
        Decision::Claim(Box::new(Claim { head, is_restore: restore.is_some(), forks, is_from_backup }))
    }

    fn has_original_witness(&self) -> bool {
        self.workers.values().any(|worker| worker.remembered.is_some() && !worker.has_copied_folder)
    }

    /// Whether only an operator vouches for the `last` root, or it is in a copied folder for which nobody does.
    fn suspects_backup<R: AsRef<Head>, V>(&self, survey: &Survey<R, V>, last: &Head) -> bool {
        let is_accepted =
            survey.recovery.as_ref().is_some_and(|given| given.possible_backup == Some(last.revision));
        let is_lone_copy = survey.first.is_moved && !self.has_original_witness();
        match self.layout {
            Layout::Bucket => is_accepted,
            _ => !survey.is_certain() && (is_accepted || is_lone_copy),
        }
    }

    /// The writer of the `last` root, unless the compare-and-swap is all the fencing that it can be given.
    fn predecessor<R: AsRef<Head>, V>(&self, survey: &Survey<R, V>, last: &Head) -> Option<Predecessor> {
        // A first store that was replaced may still be running with that root.
        let has_own_store = survey.is_first_behind() || survey.first.is_moved;
        if self.layout == Layout::Bucket || last.has_resigned || last.workers.is_empty() && !has_own_store {
            return None;
        }
        let address = last.addresses.last()?.clone();
        Some(Predecessor { coordinator: last.coordinator, address, workers: last.workers.clone() })
    }
}
