//! The disk of the average worker, which fills and evicts by the rules of the exchange's `copies`.
//!
//! Every home gets about the same share of a shuffle, so one disk stands for all. Backups of what is saved are the first
//! to be evicted, and are left out.

pub struct Disk {
    limit_bytes: f64,
    stages: [Stage; 3],
}

#[derive(Clone, Copy, Default)]
struct Stage {
    /// One copy of what is not in the store. The disk has two: as a producer and as a home.
    unsaved_bytes: f64,
    saved_bytes: f64,
    /// What of that was evicted before it was read.
    evicted_bytes: f64,
    /// The share of the partitions that have been read.
    finished: f64,
}

impl Stage {
    fn wanted_bytes(&self) -> f64 {
        (self.saved_bytes - self.evicted_bytes) * (1.0 - self.finished).max(0.0)
    }

    fn headroom_bytes(&self) -> f64 {
        let share = match (self.finished > 0.0, self.evicted_bytes > 0.0) {
            (true, _) => 0.125,
            (false, true) => 2.0,
            (false, false) => 0.5,
        };
        2.0 * self.unsaved_bytes * share
    }
}

impl Disk {
    pub fn new(limit_bytes: f64) -> Self {
        Self { limit_bytes, stages: Default::default() }
    }

    fn pinned_bytes(&self) -> f64 {
        self.stages.iter().map(|stage| 2.0 * stage.unsaved_bytes).sum()
    }

    pub fn is_full(&self) -> bool {
        self.pinned_bytes() > self.limit_bytes * if self.is_crowded() { 0.5 } else { 15.0 / 16.0 }
    }

    fn is_crowded(&self) -> bool {
        self.stages.iter().any(|stage| stage.evicted_bytes > 0.0 && stage.finished == 0.0)
    }

    pub fn room_bytes(&self) -> u64 {
        let saved_bytes: f64 = self.stages.iter().map(|stage| stage.saved_bytes - stage.evicted_bytes).sum();
        let room_bytes = self.limit_bytes * 14.0 / 16.0 - self.pinned_bytes() - saved_bytes;
        if self.is_crowded() { 0 } else { room_bytes as u64 }
    }

    pub fn is_short_of_room(&self) -> bool {
        self.pinned_bytes() + self.stages.iter().map(Stage::headroom_bytes).sum::<f64>()
            > self.limit_bytes / 2.0
    }

    pub fn add(&mut self, stage: u32, bytes: f64) {
        self.stages[stage as usize].unsaved_bytes += bytes;
        let wanted_bytes: f64 = self.stages.iter().map(Stage::wanted_bytes).sum();
        let excess_bytes = self.pinned_bytes() + wanted_bytes - self.limit_bytes;
        let largest =
            self.stages.iter_mut().max_by(|one, other| one.wanted_bytes().total_cmp(&other.wanted_bytes()));
        if let Some(largest) = largest.filter(|largest| excess_bytes > 0.0 && largest.wanted_bytes() > 0.0) {
            largest.evicted_bytes += excess_bytes.min(largest.wanted_bytes()) / (1.0 - largest.finished);
        }
    }

    pub fn remove_unsaved(&mut self, stage: u32, bytes: f64) {
        self.stages[stage as usize].unsaved_bytes -= bytes;
    }

    pub fn mark_saved(&mut self, stage: u32, bytes: f64) {
        self.remove_unsaved(stage, bytes);
        self.stages[stage as usize].saved_bytes += bytes;
    }

    pub fn mark_finished(&mut self, stage: u32, share: f64) {
        self.stages[stage as usize].finished += share;
    }

    pub fn discard(&mut self, stage: u32) {
        self.stages[stage as usize] = Stage::default();
    }

    /// Tasks start in the order of their sizes, so evicted partitions come at random among the others.
    pub fn has_evicted(&self, stage: u32, partition: u32) -> bool {
        let Stage { saved_bytes, evicted_bytes, .. } = self.stages[stage as usize];
        let place = f64::from(partition.wrapping_mul(0x9e37_79b9)) / f64::from(u32::MAX);
        place * saved_bytes < evicted_bytes
    }
}
