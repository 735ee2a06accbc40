//! A result whose rows go from workers to the client, and of which the coordinator only names the parts.
//!
//! A part is a run of result tasks. Each is named once, by the winners that it then has, and is kept until it has been
//! taken. It is not computed again, since nobody here knows which of its rows the client has.

use arrow::datatypes::DataType;
use crossdock_protocol::{Error, ErrorKind, QueryId, Result, ResultPart, Winner};
use tokio::sync::oneshot;

use crate::delivery::Delivering;
use crate::run::{Delivery, Run};
use crate::stage_run::Committed;

/// A smaller result has gone through the coordinator before the client has connected to a worker.
const MIN_BYTES: u64 = 16 << 20;
/// A worker sets aside a fixed memory for sending, in which huge rows would not fit.
const MAX_ROW_BYTES: u64 = 256 << 10;

/// A client's wish to take its result from workers.
pub struct HandoutRequest {
    pub most_workers: usize,
    pub most_parts_each: u32,
    pub needs_tls: bool,
    /// If the wish is granted, this is sent before the result's only batch, which is empty.
    pub answer: oneshot::Sender<Handout>,
}

pub struct Handout {
    delivering: Delivering,
    locations: Vec<String>,
    tasks_each: u32,
    named_parts: u32,
    taken_parts: u32,
    /// Of the parts that have been named.
    rows: u64,
    bytes: u64,
    ending: oneshot::Sender<u64>,
}

/// What became of a [`HandoutRequest`].
pub(crate) enum Granted {
    No(Box<Delivering>),
    /// Gives the number of rows, once they have all been taken.
    Yes(oneshot::Receiver<u64>),
}

impl HandoutRequest {
    pub(crate) async fn consider(self, mut delivering: Delivering) -> Result<Granted> {
        let tasks = delivering.task_count();
        let first = delivering.peek().await?;
        let (rows, bytes) = size_of_all(&first);
        let is_large = bytes * u64::from(tasks) >= MIN_BYTES * first.len().max(1) as u64;
        let wanted = self.most_workers.min(tasks as usize);
        let locations = match is_large && tasks > 1 && bytes <= rows * MAX_ROW_BYTES && delivering.may_send()
        {
            true => delivering.control().lend_result_ports(delivering.stage().query, wanted, self.needs_tls),
            false => Vec::new(),
        };
        if locations.is_empty() {
            return Ok(Granted::No(Box::new(delivering)));
        }
        let tasks_each = tasks.div_ceil(locations.len() as u32 * self.most_parts_each);
        let (ending, ended) = oneshot::channel();
        let mut handout = Handout {
            delivering,
            locations,
            tasks_each,
            named_parts: 0,
            taken_parts: 0,
            rows: 0,
            bytes: 0,
            ending,
        };
        handout.move_horizon(bytes / first.len() as u64);
        self.answer.send(handout).map_err(|_| abandoned())?;
        Ok(Granted::Yes(ended))
    }
}

impl Handout {
    pub fn query(&self) -> QueryId {
        self.delivering.driver().record.id
    }

    /// Those of the workers that serve the parts, in turn. No other result has them meanwhile.
    pub fn locations(&self) -> &[String] {
        &self.locations
    }

    pub fn types(&self) -> &[DataType] {
        self.delivering.types()
    }

    pub fn part_count(&self) -> usize {
        self.delivering.task_count().div_ceil(self.tasks_each) as usize
    }

    /// Waits until all of its tasks have winners. It is safe to cancel.
    pub async fn name_next_part(&mut self) -> Result<ResultPart> {
        let (stage, restarts) = (self.delivering.stage(), self.delivering.restarts());
        let (first, count) = (self.named_parts * self.tasks_each, self.tasks_each);
        let whole_part = |run: &mut Run| {
            // A stage that has enough rows ends before its last task.
            let count = run.final_task_count(stage).map_or(count, |all| count.min(all.saturating_sub(first)));
            let count = count.min(self.delivering.task_count() - first);
            match run.results(stage, restarts, first, count) {
                _ if count == 0 => Some(Vec::new()),
                Some(Delivery::Outputs(outputs)) if outputs.len() == count as usize => Some(outputs),
                _ => None,
            }
        };
        let outputs = self.delivering.driver().until(whole_part).await?;
        let (rows, bytes) = size_of_all(&outputs);
        self.named_parts += 1;
        self.rows += rows;
        self.bytes += bytes;
        let winner = |output: &Committed| Winner::new(output.attempt, output.manifest.location.clone());
        Ok(ResultPart { stage, winners: outputs.iter().map(winner).collect(), rows })
    }

    /// The oldest part that was named has been taken whole, so it may be deleted, and more may be made.
    pub fn note_part_taken(&mut self) {
        self.taken_parts += 1;
        self.move_horizon(self.bytes / u64::from(self.named_parts * self.tasks_each));
    }

    /// Lets the query succeed. Every part must have been taken.
    pub fn finish(self) {
        assert_eq!(
            self.taken_parts as usize,
            self.part_count(),
            "a result ended before its last part was taken"
        );
        _ = self.ending.send(self.rows);
    }

    fn move_horizon(&mut self, task_bytes: u64) {
        let delivering = &self.delivering;
        let next_task = delivering.task_count().min(self.taken_parts * self.tasks_each);
        let horizon = next_task + self.tasks_each.max(delivering.driver().lookahead(task_bytes));
        delivering.control().consume(delivering.stage(), delivering.restarts(), next_task, horizon);
    }
}

pub(crate) fn abandoned() -> Error {
    ErrorKind::Cancelled.with("a part of the result was abandoned")
}

/// Rows and bytes.
fn size_of_all(outputs: &[Committed]) -> (u64, u64) {
    let manifests = || outputs.iter().map(|output| &output.manifest);
    (
        manifests().map(|manifest| manifest.rows).sum(),
        manifests().map(|manifest| manifest.decoded_bytes).sum(),
    )
}
