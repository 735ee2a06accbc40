//! Lets a query go on from a checkpoint that another scheduler made.
//!
//! A checkpoint has all of a query's stages as they were at one moment. Restoring it is like going on from that moment
//! after every running attempt, and some copies, have been lost. So `recovery` keeps the result exact by its usual
//! rules: an output that is computed again is compared with the one that adopted readers have seen.
//!
//! Outputs are sealed with their names, so the query keeps its stages' ids. New attempts and objects get numbers that
//! no earlier coordinator can have used, even one that is still running.

use std::collections::BTreeMap;

use crossdock_protocol::{Epoch, QueryId};

use crate::homes::Homes;
use crate::{Scheduler, StageImage, StageSpec};

/// Each coordinator has this many numbers for the attempts at one task.
const ATTEMPTS_PER_EPOCH: u32 = 1_000_000;
/// A query can be adopted by a coordinator that is at most this many epochs later than its first.
pub const MAX_EPOCHS_ADOPTED: u64 = (u32::MAX / ATTEMPTS_PER_EPOCH - 1) as u64;

#[derive(Clone, Debug)]
pub struct AdoptedStage {
    /// Its tasks must be exactly those of the stage that `image` was made of, and its inputs must be adopted too.
    pub spec: StageSpec,
    pub image: StageImage,
    /// See [`crate::Event::StageReleased`].
    pub is_released: bool,
}

impl Scheduler {
    /// Returns the image of each of a query's stages, by its number.
    pub fn checkpoint(&mut self, id: QueryId) -> BTreeMap<u32, StageImage> {
        let Some(query) = self.live_query(id) else { return BTreeMap::new() };
        let homes: Vec<_> = query.stages.keys().map(|&number| query.homes_of(number).to_vec()).collect();
        query
            .stages
            .iter_mut()
            .zip(homes)
            .map(|((&number, stage), homes)| (number, stage.image(homes)))
            .collect()
    }

    pub(crate) fn continue_in(&mut self, id: QueryId, epoch: Epoch) {
        let generation = epoch.0 - id.epoch.0;
        assert!((1..=MAX_EPOCHS_ADOPTED).contains(&generation), "{id} cannot go on in epoch {epoch}");
        self.last_copy_number = self.last_copy_number.max(epoch.0 << 40);
        if let Some(query) = self.live_query(id) {
            query.first_attempt = generation as u32 * ATTEMPTS_PER_EPOCH;
        }
    }

    pub(crate) fn adopt(&mut self, stages: Vec<AdoptedStage>) {
        let mut releases = Vec::new();
        for AdoptedStage { spec, image, is_released } in stages {
            let id = spec.id;
            let Some(query) = self.queries.get_mut(&id.query).filter(|query| !query.ended) else { return };
            if spec.partitions > 0 {
                let restore = || Homes::restored(&self.pool, id.query, image.ledger.layout, &image.homes);
                let homes = query.homes.entry(spec.partitions).or_insert_with(restore);
                assert_eq!(homes.layout, image.ledger.layout, "stage {id} cannot be adopted");
            }
            self.add_stage(spec);
            let query = self.queries.get_mut(&id.query).expect("adding a stage ends no query");
            query
                .stages
                .get_mut(&id.number)
                .expect("it has just been added")
                .restore(image, &self.pool, self.now);
            self.complete_if_due(id);
            releases.push((id, is_released));
        }
        for (id, is_released) in releases {
            self.change_stage(id, |stage| stage.released = is_released);
        }
    }

    /// Returns false if a stage that was not adopted has as many partitions, and groups them into other shards.
    pub fn can_adopt(&self, id: QueryId, image: &StageImage) -> bool {
        let layout = image.ledger.layout;
        let homes = self.queries.get(&id).and_then(|query| query.homes.get(&layout.partitions));
        homes.is_none_or(|homes| homes.layout == layout)
    }
}
