//! Decides who copies which cells of one band.
//!
//! A worker that holds cells by shard saves them itself, since that moves nothing between workers and makes one
//! large object. Cells that only their producers hold are gathered by the shard's new home, whose readers need
//! them there anyway. Nothing is moved to a worker that is leaving, because such a worker is no home.

use std::cmp::Reverse;

use crossdock_protocol::{CopyTarget, WorkerId};
use itertools::Itertools;
use roaring::RoaringBitmap;

use crate::ledger::{Ledger, Span};
use crate::pool::Pool;
use crate::transfer::{Transfer, Urgency};
use crate::worker::{Reach, Worker};

/// A reader pays one request for each object, so objects are large: this part of their writer's memory, up to
/// the most that is worth writing again after a failure.
const OBJECT_MEMORY_DIVISOR: u64 = 4;
pub(crate) const MAX_OBJECT_BYTES: u64 = 256 << 20;

/// A holder is given this many objects of one band at a time.
const OBJECTS_AT_ONCE: usize = 2;

/// A new home first gathers this part of what it lacks, and then twice as much as it has each time. Little is then
/// wasted if the shard moves again, as it does when the lost home's replacement joins.
const FIRST_GATHER_DIVISOR: u64 = 8;
const MIN_GATHER_BYTES: u64 = 512 << 10;

pub(crate) struct Repair<'a> {
    ledger: &'a Ledger,
    span: &'a Span,
    pool: &'a Pool,
    plan: Plan,
}

#[derive(Default)]
pub(crate) struct Plan {
    pub(crate) transfers: Vec<Transfer>,
    /// These winners have a cell without any copy.
    pub(crate) lost: RoaringBitmap,
    /// These have too, but nobody is going to read that cell.
    pub(crate) incomplete: RoaringBitmap,
    /// These have a cell that only an isolated worker holds.
    pub(crate) unreadable: RoaringBitmap,
    /// These need a copy that no home can make.
    pub(crate) doubted: RoaringBitmap,
    /// These lack a copy, which a save that is planned already will give them.
    pub(crate) in_saves: RoaringBitmap,
}

impl<'a> Repair<'a> {
    pub(crate) fn new(ledger: &'a Ledger, span: &'a Span, pool: &'a Pool) -> Self {
        Self { ledger, span, pool, plan: Plan::default() }
    }

    /// `home` is that of the band's shards. Winners that are due in the store get the urgency `when_due`.
    pub(crate) fn plan(mut self, home: Option<WorkerId>, when_due: Urgency) -> Plan {
        let ledger = self.ledger;
        let band = ledger.band(self.span);
        let is_finished = ledger.is_finished(self.span);
        let mut unsaved = ledger.unsaved(self.span);
        if is_finished {
            unsaved &= &*ledger.due;
        }
        let unharmed = band.unharmed(&unsaved, &ledger.rows, self.pool);
        let harmed = &unsaved - unharmed;
        let cover = band.cover(&harmed, &ledger.rows, self.pool);
        self.plan.lost = &harmed - &cover.present;
        self.plan.unreadable = &cover.present - &cover.served;
        self.plan.in_saves = (&cover.present - &cover.twice) & &band.saving;
        let open = unsaved - &self.plan.lost - &band.saving - &ledger.doubted;
        // A checkpoint waits for the one before it, and is then all the larger.
        let may_save = band.saving.is_empty() || when_due == Urgency::Awaited;
        let due = if may_save { &open & &*ledger.due } else { RoaringBitmap::new() };
        let exposed = (open & harmed) - &cover.twice;
        let last_copies = &exposed - &cover.once;
        let wants = [
            (&exposed - &last_copies, Urgency::Repair),
            (last_copies.clone(), Urgency::LastCopy),
            (&due - &exposed, when_due),
        ];
        let mut at_producers = RoaringBitmap::new();
        for (mut winners, urgency) in wants.into_iter().filter(|(winners, _)| !winners.is_empty()) {
            if *self.span == Span::Whole {
                self.save_whole(winners, urgency);
            } else {
                self.save_at_holders(&mut winners, urgency);
                at_producers |= winners;
            }
        }
        if *self.span == Span::Whole {
            let doubted = (&ledger.doubted & &ledger.unstored) - &band.saving - &self.plan.lost;
            self.save_at_producers(doubted, Urgency::Awaited);
        } else {
            let fetchable = home.map_or_else(RoaringBitmap::new, |_| &at_producers - &self.plan.unreadable);
            self.plan.doubted = at_producers - &fetchable;
            // A home that has failed is replaced by the next tick, and the band is then surveyed again.
            let home = home.and_then(|home| self.pool.get(home));
            if let Some(home) = home.filter(|home| home.can_be_home() && !band.is_gathering) {
                self.gather(home, fetchable, &last_copies);
            }
        }
        if is_finished {
            self.plan.incomplete = std::mem::take(&mut self.plan.lost);
        }
        self.plan
    }

    /// Has the band's holders save what they have of `winners`, and leaves the others in the set.
    fn save_at_holders(&mut self, winners: &mut RoaringBitmap, urgency: Urgency) {
        let held = self.ledger.band(self.span).held.iter();
        let holders = held.filter_map(|(&id, held)| Some((self.pool.get(id)?, &*held.winners)));
        // A failing worker has little time, and spends it on what no other has.
        let is_fit = |holder: &Worker| {
            holder.can_upload() && (holder.reach == Reach::Full || urgency == Urgency::LastCopy)
        };
        let fit = holders.filter(|(holder, _)| is_fit(holder));
        for (holder, held) in fit.sorted_by_key(|(holder, held)| (holder.reach, Reverse(held.len()))) {
            let mut share = held & &*winners;
            if share.is_empty() {
                continue;
            }
            // The cells that a home lacks because they were produced on its own machine are at hand too.
            if holder.reach == Reach::Full && *self.span != Span::Whole {
                share |= self.ledger.rows.on_machine(holder.spec.machine) & &*winners;
            }
            *winners -= &share;
            self.save(Some(holder), share, urgency);
        }
    }

    /// Small rows of many producers lie together at one holder, which can make one object of them.
    fn save_whole(&mut self, mut winners: RoaringBitmap, urgency: Urgency) {
        self.save_at_holders(&mut winners, urgency);
        self.save_at_producers(winners, urgency);
    }

    fn save_at_producers(&mut self, winners: RoaringBitmap, urgency: Urgency) {
        let by_producer = winners.iter().into_group_map_by(|&position| self.ledger.producer(position));
        for (producer, positions) in by_producer.into_iter().sorted() {
            self.save(
                producer.and_then(|id| self.pool.get(id)),
                RoaringBitmap::from_iter(positions),
                urgency,
            );
        }
    }

    fn save(&mut self, saver: Option<&Worker>, mut winners: RoaringBitmap, urgency: Urgency) {
        let object_bytes = object_bytes(saver, self.pool);
        for _ in 0..OBJECTS_AT_ONCE {
            self.order(CopyTarget::Store, saver, &mut winners, object_bytes, urgency);
        }
    }

    /// What has no copy on a worker that stays is gathered first, and without a slow start.
    fn gather(&mut self, home: &Worker, mut winners: RoaringBitmap, last_copies: &RoaringBitmap) {
        let mut last_copies = &winners & last_copies;
        if !last_copies.is_empty() {
            return self.order(
                CopyTarget::Keep,
                Some(home),
                &mut last_copies,
                MAX_OBJECT_BYTES,
                Urgency::LastCopy,
            );
        }
        let held = self.ledger.band(self.span).held.get(&home.spec.id).map_or(0, |held| held.winners.len());
        let count = (2 * held).max(winners.len() / FIRST_GATHER_DIVISOR);
        let bytes =
            (count * self.ledger.bytes_per_winner(self.span)).clamp(MIN_GATHER_BYTES, MAX_OBJECT_BYTES);
        self.order(CopyTarget::Keep, Some(home), &mut winners, bytes, Urgency::Repair);
    }

    /// Takes the first of `winners`, up to about `most_bytes`, and plans a transfer of them.
    fn order(
        &mut self,
        target: CopyTarget,
        worker: Option<&Worker>,
        winners: &mut RoaringBitmap,
        most_bytes: u64,
        urgency: Urgency,
    ) {
        if winners.is_empty() {
            return;
        }
        let bytes_per_winner = self.ledger.bytes_per_winner(self.span);
        let count = (most_bytes / bytes_per_winner).clamp(1, winners.len());
        let mut taken = winners.clone();
        taken.remove_biggest(winners.len() - count);
        taken.optimize();
        *winners -= &taken;
        self.plan.transfers.push(Transfer {
            span: self.span.clone(),
            winners: taken.into(),
            bytes: count * bytes_per_winner,
            target,
            urgency,
            first_choice: worker.map(|worker| worker.spec.id),
        });
    }
}

fn object_bytes(saver: Option<&Worker>, pool: &Pool) -> u64 {
    let memory_bytes = saver.map_or(pool.capacity().share_bytes, |saver| saver.spec.grantable_bytes);
    (memory_bytes / OBJECT_MEMORY_DIVISOR).min(MAX_OBJECT_BYTES)
}

/// Faults cut bands ever finer, though neighbours mostly end up at one home again. This joins the transfers that
/// one worker is to make of the same winners in neighbouring bands.
pub(crate) fn join_neighbours(mut transfers: Vec<Transfer>, pool: &Pool) -> Vec<Transfer> {
    let kind = |transfer: &Transfer| {
        (transfer.first_choice, transfer.urgency, transfer.target == CopyTarget::Keep, transfer.winners.min())
    };
    transfers.sort_by_cached_key(kind);
    let join = |left: Transfer, right: Transfer| {
        let bytes = left.bytes + right.bytes;
        let fits = bytes <= object_bytes(left.first_choice.and_then(|id| pool.get(id)), pool);
        match left.span.followed_by(&right.span) {
            Some(span) if fits && kind(&left) == kind(&right) && left.winners == right.winners => {
                Ok(Transfer { span, bytes, ..left })
            }
            _ => Err((left, right)),
        }
    };
    transfers.into_iter().coalesce(join).collect()
}
