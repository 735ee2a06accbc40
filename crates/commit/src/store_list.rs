//! Judges a list of stores by their addresses. A drill and a move leave the same bytes, so the operator says which it is.
//!
//! Each store tells its own address, whatever name the list gives it, and every mark records those of the whole list.
//! No coordinator uses a list in which one has changed. `crossdock recover` then records the new addresses. If it is not
//! told that the stores have moved, it first gives their marks a new [`Timeline`], which the next takeover adopts.

use crossdock_protocol::{Error, ErrorKind, Result, Timeline};

use crate::errors::Obstacle;
use crate::head::Head;

/// The stores of a coordinator or of an operator's command, in their order.
pub struct StoreList(pub Vec<ListedStore>);

pub struct ListedStore {
    pub address: StoreAddress,
    /// An empty store has no mark.
    pub mark: Option<(Timeline, Record)>,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreAddress {
    /// The store's `--host` and port.
    Own(String),
    /// The store runs an earlier version, which does not tell.
    Untold,
    /// Another party's service has no address of its own.
    Service,
}

/// What a mark knows of where the stores were.
#[derive(Clone, Debug)]
pub enum Record {
    /// The address of each store that told it, by position.
    Addresses(Vec<Option<String>>),
    /// An earlier version wrote the mark. There may be a sign of whether its store is a copy.
    Earlier { looks_copied: Option<bool> },
}

/// What the operator says of the stores.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Relocation {
    /// They are a copy if all have new addresses.
    Unsaid,
    Moved,
    Copied,
}

/// What `crossdock recover` is to do.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RecoveryPlan {
    /// Write a [`crate::Recovery`], and change no mark.
    Accept,
    /// Record the addresses, and give up no witness.
    Move,
    /// Give every mark a new timeline, and only then go on as for [`Self::FinishFork`]. A run that is cut short thus
    /// leaves either every address new or every mark forked, and can be repeated.
    Fork,
    /// Write a [`crate::Recovery`], and record the addresses.
    FinishFork,
}

/// How a store's address compares with what its own mark records, or for an empty store, another's.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Place {
    Same,
    New,
    Unrecorded,
    Untold,
    Service,
}

impl StoreList {
    /// Says what a coordinator must wait for, if anything. It fails if no word of an operator could make the list right.
    pub fn check(&self) -> Result<Option<Obstacle>> {
        let change = match self.timeline() {
            Ok(_) => self.change(),
            Err(error) if self.places().contains(&Place::Same) => return Err(error),
            Err(_) => Some("only some of the stores have been given a new timeline".into()),
        };
        Ok(change.map(Obstacle::Relocated))
    }

    /// The marks' timeline, unless there are no marks. It fails if they differ.
    fn timeline(&self) -> Result<Option<Timeline>> {
        let mut marks =
            self.0.iter().enumerate().filter_map(|(at, store)| Some((at, store.mark.as_ref()?.0)));
        let Some((first, timeline)) = marks.next() else { return Ok(None) };
        match marks.find(|(_, other)| *other != timeline) {
            None => Ok(Some(timeline)),
            Some((position, other)) => Err(mixed(&format!(
                "store {} is of timeline {timeline}, and store {} of timeline {other}",
                first + 1,
                position + 1
            ))
            .with_hint(
                "A drill must list only its own stores. If one has an old disk from before a restore, empty its folder.",
            )),
        }
    }

    /// Why no coordinator may use these stores until the operator has spoken.
    fn change(&self) -> Option<String> {
        self.changed_address().or_else(|| self.conflicting_signs())
    }

    /// `root` is the head of the stores' latest root.
    pub fn plan_recovery(&self, relocation: Relocation, root: &Head) -> Result<RecoveryPlan> {
        let places = self.places();
        let is_forked = matches!(self.timeline(), Ok(Some(timeline)) if !root.descends_from(timeline));
        match relocation {
            Relocation::Moved => self.timeline().map(|_| RecoveryPlan::Move),
            _ if places.iter().all(|place| *place == Place::New) => Ok(RecoveryPlan::Fork),
            _ if is_forked => Ok(RecoveryPlan::FinishFork),
            Relocation::Copied => self.check_none_is_original(&places).map(|()| RecoveryPlan::Fork),
            Relocation::Unsaid => self.check_all_are_in_place(&places).map(|()| RecoveryPlan::Accept),
        }
    }

    /// A mistyped list must not give a live store a new timeline.
    fn check_none_is_original(&self, places: &[Place]) -> Result<()> {
        let find = |place| places.iter().position(|found| *found == place).map(|position| position + 1);
        let same = find(Place::Same).map(|number| format!("store {number} is at the address that it had"));
        let untold = find(Place::Untold).map(|number| format!("store {number} runs an earlier version"));
        let Some(reason) = same.or(untold).or_else(|| self.conflicting_signs()) else { return Ok(()) };
        Err(ErrorKind::Configuration
            .with(format!("the list of stores may name one of the original's: {reason}"))
            .with_hint(
                "Start every store of a copy with this version, on a copied folder, at a new address.",
            ))
    }

    fn check_all_are_in_place(&self, places: &[Place]) -> Result<()> {
        self.timeline()?;
        if let Some(reason) = self.change() {
            return Err(mixed(&reason).with_hint(
                "A drill must list only its own stores. If a store has moved, stop it at its old address, \
                 and run crossdock recover --moved.",
            ));
        }
        if places.contains(&Place::Unrecorded) && self.records().next().is_some() {
            return Err(ErrorKind::Configuration
                .with("an earlier version recorded no addresses, so the stores may be a cluster's own or a copy")
                .with_hint(
                    "For a drill, or a backup on new machines, add --copy. For the cluster's own stores, \
                     run crossdock recover --moved first.",
                ));
        }
        Ok(())
    }

    fn records(&self) -> impl Iterator<Item = &Record> {
        self.0.iter().filter_map(|store| Some(&store.mark.as_ref()?.1))
    }

    fn places(&self) -> Vec<Place> {
        (0..self.0.len()).map(|position| self.place(position)).collect()
    }

    fn place(&self, position: usize) -> Place {
        let store = &self.0[position];
        let recorded = match &store.mark {
            Some((_, own)) => own.address_at(position),
            None => self.records().find_map(|record| record.address_at(position)),
        };
        match (&store.address, recorded) {
            (StoreAddress::Own(now), Some(earlier)) if now == earlier => Place::Same,
            (StoreAddress::Own(_), Some(_)) => Place::New,
            (StoreAddress::Own(_), None) => Place::Unrecorded,
            (StoreAddress::Untold, _) => Place::Untold,
            (StoreAddress::Service, _) => Place::Service,
        }
    }

    /// Every mark counts, so that a store which was left running at its old address is not taken back.
    fn changed_address(&self) -> Option<String> {
        self.0.iter().enumerate().find_map(|(position, store)| {
            let StoreAddress::Own(now) = &store.address else { return None };
            let mut recorded = self.records().filter_map(|record| record.address_at(position));
            let earlier = recorded.find(|earlier| earlier != now)?;
            Some(format!("store {} was at {earlier}, and is now at {now}", position + 1))
        })
    }

    /// An upgrade in place needs no command. So marks without addresses pass, unless only some look like copies.
    fn conflicting_signs(&self) -> Option<String> {
        let looks_copied = |position: usize| match &self.0[position].mark {
            Some((_, Record::Earlier { looks_copied })) => *looks_copied,
            _ => (self.place(position) == Place::Same).then_some(false),
        };
        let find = |sign| (0..self.0.len()).find(|&position| looks_copied(position) == Some(sign));
        let (copy, original) = find(true).zip(find(false))?;
        Some(format!("store {} has been copied or moved, and store {} has not", copy + 1, original + 1))
    }
}

impl Record {
    fn address_at(&self, position: usize) -> Option<&str> {
        match self {
            Self::Addresses(addresses) => addresses.get(position)?.as_deref(),
            Self::Earlier { .. } => None,
        }
    }
}

fn mixed(reason: &str) -> Error {
    ErrorKind::Configuration.with(format!("the list of stores mixes a cluster with a copy of it: {reason}"))
}
