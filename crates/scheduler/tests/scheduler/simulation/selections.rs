//! Which parts of an input each task of a stage reads.
//!
//! As in the planner, the selections are fixed when the stage is added, from the input as it is then. They must still
//! cover the input after it has been computed again, with other segments or, under a `LIMIT`, with other tasks.

use std::ops::Range;

use crossdock_protocol::{Producers, Selection};
use crossdock_scheduler::StageSpec;

use super::rows::hash;

/// How the tasks of one stage read one of its inputs.
pub struct Division {
    /// By task.
    pub selections: Vec<Selection>,
    /// How many of the tasks read each row.
    pub readers_per_row: u32,
}

impl Division {
    /// The output of `input` has `input_tasks` tasks at present.
    pub fn new(reader: &StageSpec, input: &StageSpec, input_tasks: u32) -> Self {
        let partitions = input.partitions.max(1);
        let choice = hash((reader.id, input.id)) % 4;
        if choice == 0 || input.enough_rows.is_some() {
            let all =
                Selection { stage: input.id, partitions: 0..partitions, producers: vec![Producers::EVERY] };
            return Self { selections: vec![all; reader.tasks as usize], readers_per_row: reader.tasks };
        }
        // The tasks of a group read the same partitions, as those of a hot key do, and share out the producers.
        let groups = if choice == 1 { 1 } else { partitions.min(reader.tasks) };
        let mut selections = Vec::new();
        for group in 0..groups {
            let sharers = part(reader.tasks, group, groups).len() as u32;
            selections.extend((0..sharers).map(|sharer| Selection {
                stage: input.id,
                partitions: part(partitions, group, groups),
                producers: match sharers {
                    1 => vec![Producers::EVERY],
                    _ if reader.splits_input_tasks => by_segments(input_tasks, sharer, sharers),
                    _ => vec![Producers::whole(part(input_tasks, sharer, sharers))],
                },
            }));
        }
        Self { selections, readers_per_row: 1 }
    }

    pub fn partitions(&self) -> Vec<Range<u32>> {
        self.selections.iter().map(|selection| selection.partitions.clone()).collect()
    }
}

/// The first segments of some tasks, and the later segments of others.
fn by_segments(input_tasks: u32, sharer: u32, sharers: u32) -> Vec<Producers> {
    vec![
        Producers { tasks: part(input_tasks, sharer, sharers), segments: 0..1 },
        Producers { tasks: part(input_tasks, (sharer + 1) % sharers, sharers), segments: 1..u32::MAX },
    ]
}

/// One of `parts` nearly equal parts of `0..count`.
fn part(count: u32, number: u32, parts: u32) -> Range<u32> {
    count * number / parts..count * (number + 1) / parts
}
