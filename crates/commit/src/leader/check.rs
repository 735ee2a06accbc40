//! Confirms that no successor has acknowledged a write.
//!
//! The first store must still show our root. That is proof if the second store, where there is one, shows no successor's
//! either, and one of them has run without a restart. Otherwise a quorum of the workers must answer too.
//!
//! All evidence must be younger than the stores' present lives. So a check that meets a new incarnation starts again.

use std::sync::Arc;

use crossdock_protocol::{ErrorKind, Result};

use super::{Command, Leader, Read};
use crate::errors::{self, Obstacle};
use crate::head::{Head, Roster};
use crate::stored::{Layout, Slot, Stored};

/// A check fails after this many timers, so that whoever waits for it gets an error. It never succeeds for that.
const MAX_RETRIES: u32 = 1200;
/// A check that waits reads the stores again after this many timers.
const RETRIES_BETWEEN_READS: u32 = 5;

pub(super) struct Checks<R, V> {
    current: Option<Check<R, V>>,
    /// How many checks have begun.
    pub begun: u64,
    /// The latest ticket that has asked for one.
    ticket: u64,
    /// Whether a check's read of each slot is under way. A store that is away is sent only one.
    is_reading: [bool; 2],
    /// Each store's incarnation when it last answered.
    seen: [Option<u64>; 2],
    /// Each store's incarnation when a check last succeeded.
    pub trusted: [Option<u64>; 2],
    /// The incarnation of the first store that an operator has vouched for.
    pub recovered: Option<u64>,
    pub is_challenged: bool,
}

struct Check<R, V> {
    number: u64,
    ticket: u64,
    /// The root that was durable when the check began.
    known: Arc<R>,
    found: [Option<Stored<R, V>>; 2],
    /// The round in which the workers were asked.
    round: Option<u64>,
    retries: u32,
}

impl<R, V> Checks<R, V> {
    pub fn new(trusted: [Option<u64>; 2]) -> Self {
        Self {
            current: None,
            begun: 0,
            ticket: 0,
            is_reading: [false; 2],
            seen: trusted,
            trusted,
            recovered: None,
            is_challenged: false,
        }
    }
}

impl<R: AsRef<Head>, V> Check<R, V> {
    /// Whether the second store has this leader's copy, and has not restarted since that was written.
    fn has_continuous_copy(&self) -> bool {
        let ours = R::as_ref(&self.known).coordinator;
        let copy = self.found[1].as_ref().filter(|copy| copy.is_continuous());
        copy.and_then(Stored::head).is_some_and(|copy| copy.coordinator == ours)
    }
}

impl<R: AsRef<Head>, V: Clone + PartialEq> Leader<R, V> {
    /// Those who ask during a check share the next.
    pub(super) fn ask_for_check(&mut self, ticket: u64) {
        self.checks.ticket = ticket;
        if self.checks.current.is_none() {
            self.begin_check();
        }
    }

    pub(super) fn challenge(&mut self) {
        self.checks.is_challenged = true;
        self.begin_check();
    }

    /// A check that is under way is dropped, and this one answers its tickets.
    pub(super) fn begin_check(&mut self) {
        let is_second_overdue = self.checks.is_reading[1];
        self.checks.begun += 1;
        self.checks.current = Some(Check {
            number: self.checks.begun,
            ticket: self.checks.ticket,
            known: self.known.clone(),
            found: [None, None],
            round: None,
            retries: 0,
        });
        self.read_stores();
        if is_second_overdue {
            self.ask_workers();
        }
    }

    pub(super) fn retry_check(&mut self, number: u64) {
        let Some(check) = self.checks.current.as_mut().filter(|check| check.number == number) else { return };
        check.retries += 1;
        if check.retries > MAX_RETRIES {
            let silence =
                || ErrorKind::StoreUnavailable.with("the stores that hold the catalog do not answer");
            let error = self.obstacle_to_check().map_or_else(silence, |obstacle| obstacle.to_error());
            return self.finish_check(Err(error));
        }
        if check.retries % RETRIES_BETWEEN_READS == 0 {
            self.read_stores();
        }
        self.ask_workers();
        self.commands.push(Command::SetTimer { check: number });
    }

    pub(super) fn note_read(&mut self, slot: Slot, number: u64, found: Result<Stored<R, V>>) {
        let position = slot as usize;
        self.checks.is_reading[position] = false;
        let Some(check) = &mut self.checks.current else { return };
        if check.number != number {
            return self.read(slot);
        }
        let known = R::as_ref(&check.known);
        let found = match found.and_then(|found| check_slot(slot, known, &found).map(|()| found)) {
            Ok(found) => found,
            // The workers can stand in for the second store.
            Err(error) if slot == Slot::Second && !errors::is_fatal(&error) => return self.ask_workers(),
            Err(error) => return self.finish_check(Err(error)),
        };
        if std::mem::replace(&mut self.checks.seen[position], found.incarnation) != found.incarnation {
            return self.begin_check();
        }
        let is_first_answer = check.found[position].replace(found).is_none();
        if slot == Slot::First && is_first_answer && !self.is_proved_by_stores() {
            self.commands.push(Command::SetTimer { check: number });
        }
    }

    pub(super) fn advance_check(&mut self) {
        let Some(check) = self.checks.current.as_ref().filter(|check| check.found[0].is_some()) else {
            return;
        };
        if let Some(error) = self.deposed.clone() {
            return self.finish_check(Err(error));
        }
        if !self.is_proved_by_stores() && !check.round.is_some_and(|round| self.has_quorum(round)) {
            return;
        }
        if check.found[0].as_ref().is_some_and(|first| first.version.as_ref() == Some(&self.version)) {
            // A takeover that found the first store empty could not learn this.
            self.incarnation = self.checks.seen[0];
        }
        // A commit tells a successor that the stores have come back with the right disks.
        let is_copy_outdated = check.found[1].as_ref().is_some_and(|copy| {
            let is_behind = copy.head().is_none_or(|copy| copy.revision < R::as_ref(&check.known).revision);
            is_behind || !check.has_continuous_copy()
        });
        let head = self.head();
        let is_head_outdated = head.incarnation != self.checks.seen[0]
            || head.workers != self.members.roster
            || head.predecessors != self.fence.open;
        if self.write.is_none() && (is_head_outdated || is_copy_outdated) {
            self.commands.push(Command::Refresh);
        }
        self.checks.trusted = self.checks.seen;
        self.checks.is_challenged = false;
        self.finish_check(Ok(()));
    }

    pub(super) fn obstacle_to_check(&self) -> Option<Obstacle> {
        let check = self.checks.current.as_ref().filter(|check| check.found[0].is_some())?;
        let round = check.round?;
        let roster = self.rosters().find(|roster| !self.is_quorum(roster, round))?;
        let absent = self.members.absent(roster, round);
        let lacks_second = self.layout == Layout::Mirrored && check.found[1].is_none();
        Some(if lacks_second { Obstacle::SecondStore(absent) } else { Obstacle::Restart(absent) })
    }

    /// Whether an operator has vouched for the first store's present life.
    pub(super) fn is_recovered(&self) -> bool {
        self.checks.recovered.is_some() && self.checks.seen[0] == self.checks.recovered
    }

    fn is_proved_by_stores(&self) -> bool {
        let Checks { current: Some(check), seen, trusted, .. } = &self.checks else {
            return false;
        };
        let has_every_answer = self.layout != Layout::Mirrored || check.found[1].is_some();
        has_every_answer && (seen[0] == trusted[0] || self.is_recovered() || check.has_continuous_copy())
    }

    pub(super) fn has_quorum(&self, round: u64) -> bool {
        !self.checks.is_challenged
            && !self.has_resigned
            && self.rosters().all(|roster| self.is_quorum(roster, round))
    }

    /// A successor fences us by the list in the root that it took over, which may be one that we only proposed.
    fn rosters(&self) -> impl Iterator<Item = &Arc<Roster>> {
        std::iter::once(&self.head().workers).chain(&self.doubt.rosters)
    }

    /// Half of the workers rule out a successor. Only all of them rule out a predecessor that has carried on.
    fn is_quorum(&self, roster: &Roster, round: u64) -> bool {
        match self.head().predecessors.is_empty() {
            true => self.members.is_quorum(roster, round),
            false => self.members.absent(roster, round).is_empty(),
        }
    }

    fn finish_check(&mut self, outcome: Result<()>) {
        let Some(Check { ticket, found: [first, _], .. }) = self.checks.current.take() else { return };
        if let Some(error) = outcome.as_ref().err().filter(|error| errors::is_fatal(error)) {
            self.deposed = Some(error.clone());
        }
        self.commands.push(Command::Confirmed { ticket, outcome: outcome.clone() });
        self.resume_write(outcome.map(|()| first.unwrap_or_default()));
        if self.checks.ticket > ticket {
            self.begin_check();
        }
    }

    fn ask_workers(&mut self) {
        let Some(mut check) = self.checks.current.take() else { return };
        check.round.get_or_insert_with(|| self.notify(self.notice.checkpoint, true));
        self.checks.current = Some(check);
    }

    fn read_stores(&mut self) {
        self.read(Slot::First);
        if self.layout == Layout::Mirrored {
            self.read(Slot::Second);
        }
    }

    fn read(&mut self, slot: Slot) {
        if !std::mem::replace(&mut self.checks.is_reading[slot as usize], true) {
            self.commands.push(Command::Read(Read { slot, check: Some(self.checks.begun) }));
        }
    }
}

/// Fails if the slot holds what `known` cannot explain. The copy may be missing or old, since a commit mends that.
fn check_slot<R: AsRef<Head>, V>(slot: Slot, known: &Head, found: &Stored<R, V>) -> Result<()> {
    match (slot, found.head()) {
        (Slot::First, head) => known.check_still_stored(head),
        (Slot::Second, Some(copy))
            if copy.coordinator != known.coordinator && !known.includes(copy.checkpoint()) =>
        {
            Err(known.divergence(1, copy))
        }
        (Slot::Second, _) => Ok(()),
    }
}
