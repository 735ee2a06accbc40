//! How far a cluster's catalog had got, as remembered by nodes other than the store that holds it.

use std::fmt;

use serde::{Deserialize, Serialize};
use uuid::Uuid;

use crate::{ClusterId, Epoch, Timeline};

/// A state of the catalog that was durable. A store that shows an earlier one has lost writes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Checkpoint {
    pub cluster: ClusterId,
    #[serde(default)]
    pub timeline: Timeline,
    pub epoch: Epoch,
    /// Rises with every commit.
    pub revision: u64,
    /// Who made the commit. After a rollback, two coordinators may have had the same epoch.
    pub coordinator: Uuid,
}

impl Checkpoint {
    /// Reads what [`fmt::Display`] wrote. Only the cluster's id is required.
    pub fn parse(text: &str) -> Option<Self> {
        let mut words = text.split_whitespace();
        let cluster = ClusterId(words.next()?.parse().ok()?);
        let mut number = || words.next().and_then(|word| word.parse().ok()).unwrap_or(0);
        let epoch = Epoch(number());
        let revision = number();
        let coordinator = words.next().and_then(|word| word.parse().ok()).unwrap_or_default();
        let timeline = Timeline(words.next().and_then(|word| word.parse().ok()).unwrap_or_default());
        Some(Self { cluster, timeline, epoch, revision, coordinator })
    }

    pub fn shares_timeline_with(self, other: Self) -> bool {
        (self.cluster, self.timeline) == (other.cluster, other.timeline)
    }
}

/// Always of the same length on one timeline, so that one can be written over another. Earlier versions hashed this text,
/// so the first timeline is left out.
impl fmt::Display for Checkpoint {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "{} {:020} {:020} {}",
            self.cluster, self.epoch.0, self.revision, self.coordinator
        )?;
        if self.timeline.is_first() { Ok(()) } else { write!(formatter, " {}", self.timeline) }
    }
}
