//! The phase that emits results, and so must see each group whole.
//!
//! Whenever the table is full, its states are spilled to partitions by the hash of their keys.
//! Each partition is then aggregated in the same way, and divided again, by a different hash, if it
//! is still too large. That ends with partitions that fit, or with one group that never can.

use arrow::datatypes::SchemaRef;
use crossdock_batch::Batch;
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use super::groups::{Form, Groups};
use super::input::Input;
use crate::batch::BATCH_BYTES;
use crate::cutoff::SharedCutoff;
use crate::spill::{Partitions, Spill};

const FAN_OUT: usize = 32;

/// Two different keys share a partition at every level down to here once in 2^60 times.
const DEEPEST_LEVEL: u32 = 12;

pub(super) struct Complete {
    first_input: Option<Input>,
    groups: Groups,
    cutoff: SharedCutoff,
    schema: SchemaRef,
    resources: Resources,
    /// Partitions yet to be aggregated, each with the number of times that its rows were divided.
    spilled: Vec<(Spill, u32)>,
    /// How many of the table's groups have been emitted, once they are whole.
    emitted: Option<usize>,
}

impl Complete {
    pub fn new(
        input: Input,
        groups: Groups,
        cutoff: SharedCutoff,
        schema: SchemaRef,
        resources: &Resources,
    ) -> Self {
        let resources = resources.clone();
        Self {
            first_input: Some(input),
            groups,
            cutoff,
            schema,
            resources,
            spilled: Vec::new(),
            emitted: None,
        }
    }

    pub fn next(&mut self) -> Result<Option<Batch>> {
        loop {
            if let Some(position) = &mut self.emitted {
                let batch = match self.cutoff.get() {
                    Some(cutoff) => self.groups.emit_before(position, &cutoff, &self.schema)?,
                    None => self.groups.emit(position, Form::Results, &self.schema)?,
                };
                match batch {
                    Some(batch) => return Ok(Some(batch)),
                    None => self.emitted = None,
                }
            }
            if let Some(input) = self.first_input.take() {
                self.aggregate(input, 0)?;
            } else if let Some((spill, level)) = self.spilled.pop() {
                let keys = (0..self.key_count()).collect();
                self.aggregate(
                    Input::states(spill.read_encoded(), keys, self.groups.state_widths(), &self.resources),
                    level,
                )?;
            } else {
                return Ok(None);
            }
        }
    }

    fn key_count(&self) -> usize {
        self.schema.fields().len() - self.groups.state_widths().len()
    }

    /// Leaves all of `input` either in the table, ready to be emitted, or in new partitions.
    fn aggregate(&mut self, mut input: Input, level: u32) -> Result<()> {
        let mut overflow = None;
        while let Some(chunk) = input.next()? {
            let added = self.groups.add_what_fits(&chunk)?;
            input.put_back(&chunk, added);
            if added > 0 && self.groups.fit() {
                continue;
            }
            if added > 0 && (self.groups.len() == 1 || level >= DEEPEST_LEVEL) {
                self.groups.insist_on_memory()?;
            } else {
                let (partitions, _) = overflow.get_or_insert_with(|| self.partitions(level));
                self.spill(partitions)?;
            }
        }
        let Some((mut partitions, _buffer)) = overflow else {
            self.emitted = Some(0);
            return Ok(());
        };
        self.spill(&mut partitions)?;
        let spills = partitions.finish()?.into_iter().filter(|spill| spill.rows() > 0);
        self.spilled.extend(spills.map(|spill| (spill, level + 1)));
        Ok(())
    }

    /// The buffer takes from the part of its memory that a full table leaves free, if it can.
    fn partitions(&self, level: u32) -> (Partitions, Reservation) {
        let mut buffer = self.resources.reservation("aggregation's spill buffer");
        let wanted = (self.resources.memory_bytes() / 16).min(4 * BATCH_BYTES).min(buffer.available());
        let buffer_bytes = if buffer.try_resize(wanted) { wanted } else { 0 };
        let schema = self.groups.state_schema().clone();
        (Partitions::new(schema, FAN_OUT, level, buffer_bytes, &self.resources), buffer)
    }

    fn spill(&mut self, partitions: &mut Partitions) -> Result<()> {
        self.groups.insist_on_largest_group()?;
        let (schema, mut position) = (self.groups.state_schema().clone(), 0);
        while let Some(states) = self.groups.emit(&mut position, Form::States, &schema)? {
            partitions.push_encoded(&states, &states.columns()?[..self.key_count()])?;
        }
        Ok(())
    }
}
