//! Makes an added column conflict with a concurrent view that may see it, whichever of the two commits second.
//!
//! A new column can change which rows a view hides, so a user who does not control a table's rows may add one only
//! after a search of the views. That search misses a view that is not yet committed, and the author of such a view
//! misses the column. A table that is renamed meanwhile comes before other views than those that were searched.
//!
//! No transaction outlives its coordinator, so the record of these commits is kept in memory.

use std::collections::{HashMap, HashSet};

use crossdock_plan::TableRef;
use crossdock_protocol::{ErrorKind, Result};
use parking_lot::Mutex;

use crate::names::quoted;
use crate::root::Root;
use crate::{TEMPORARY_SCHEMA, Transaction};

/// A change to a table that conflicts with one of the other kind, if that was committed after the revision `since`.
#[derive(Clone)]
pub(crate) struct ColumnRace {
    name: TableRef,
    side: Side,
    since: u64,
}

#[derive(Clone)]
enum Side {
    /// A column is added to the table in this folder.
    Addition(String),
    /// A view may now see the columns that are added to whichever table has the name, but for the one in `except`.
    Exposure { except: Option<String> },
}

/// By a table's folder, the revisions at which each side last committed.
#[derive(Default)]
pub(crate) struct ColumnRaces(Mutex<HashMap<String, Revisions>>);

#[derive(Clone, Copy, Default)]
struct Revisions {
    added: u64,
    exposed: u64,
}

impl Transaction {
    /// For a column that is being added to `table`, and that no view of this snapshot sees.
    pub fn note_unseen_column(&mut self, table: &TableRef) -> Result<()> {
        let (folder, _) = self.locate(table)?;
        self.enter_race(table, Side::Addition(folder))
    }

    /// For a name that a new view reads, or that a table is given. With `hides_later_columns`, the view can see
    /// added columns only once another table has taken the name.
    pub fn note_exposure(&mut self, name: &TableRef, hides_later_columns: bool) -> Result<()> {
        let except = self.folder_of(name).filter(|_| hides_later_columns);
        self.enter_race(name, Side::Exposure { except })
    }

    fn enter_race(&mut self, name: &TableRef, side: Side) -> Result<()> {
        if name.schema != TEMPORARY_SCHEMA {
            let race = ColumnRace { name: name.clone(), side, since: self.root().revision };
            self.changes_mut()?.column_races.push(race);
        }
        Ok(())
    }
}

impl ColumnRaces {
    /// The last step of a commit, which `root` already holds. It records the commit, unless that has lost a race.
    pub fn settle(&self, root: &Root, races: &[ColumnRace]) -> Result<()> {
        let races: Vec<_> = races.iter().filter_map(|race| Some((race, race.folder_in(root)?))).collect();
        if races.is_empty() {
            return Ok(());
        }
        let mut tables = self.0.lock();
        for (race, folder) in &races {
            race.check(tables.get(*folder).copied().unwrap_or_default())?;
        }
        for (race, folder) in races {
            let latest = tables.entry(folder.to_owned()).or_default();
            match race.side {
                Side::Addition(_) => latest.added = root.revision,
                Side::Exposure { .. } => latest.exposed = root.revision,
            }
        }
        let existing: HashSet<_> = root.pointers().map(|pointer| &pointer.folder).collect();
        tables.retain(|folder, _| existing.contains(folder));
        Ok(())
    }
}

impl ColumnRace {
    fn folder_in<'a>(&'a self, root: &'a Root) -> Option<&'a str> {
        match &self.side {
            Side::Addition(folder) => Some(folder),
            Side::Exposure { except } => {
                root.folder_of(&self.name).filter(|&folder| Some(folder) != except.as_deref())
            }
        }
    }

    /// The error names no view, since that may be hidden from its user.
    fn check(&self, latest: Revisions) -> Result<()> {
        let (rival, event) = match self.side {
            Side::Addition(_) => (latest.exposed, "has been renamed, or a view of it has been created,"),
            Side::Exposure { .. } => (latest.added, "has gained a column"),
        };
        if rival > self.since {
            return Err(ErrorKind::Conflict.with(format!("table {} {event} meanwhile", quoted(&self.name))));
        }
        Ok(())
    }
}
