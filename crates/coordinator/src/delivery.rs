//! Reads a query's result from the winners of its last stage, in task order, as soon as each is known.
//!
//! Rows are sent only from committed output, and only once the scheduler has said that no loss of workers
//! could call for it to be computed again. The store may still lose it. Then a task of which the client has
//! no row simply runs again, and one of which it has some goes on only if it begins with those very rows.
//! So no retry can repeat or withdraw a row.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::DataType;
use crossdock_planner::Stage;
use crossdock_protocol::{Error, ErrorKind, Manifest, Result, StageId};
use crossdock_resources::Resources;
use tokio::runtime::Handle;

use crate::admission::Turn;
use crate::control::Control;
use crate::driver::Driver;
use crate::limits::Permits;
use crate::prefix::Prefix;
use crate::rows::Rows;
use crate::run::{Delivery, Run};
use crate::{Coordinator, Pinned};

/// For reading one client's result. Only a huge row needs it all, and gets more if `--client-memory` is large.
const READER_MEMORY_BYTES: usize = 48 << 20;
const FETCH_BYTES: usize = 1 << 20;

/// Result tasks that are read together, so that the reads overlap.
const TASKS_AT_ONCE: u32 = 8;

/// A query whose result stage is under way.
pub(crate) struct Delivering {
    driver: Driver,
    stage: StageId,
    types: Vec<DataType>,
    tasks: u32,
    enough_rows: Option<u64>,
    /// How often the result has started over.
    restarts: u32,
    has_sent_rows: bool,
    /// The first task that is not being read, and has not been.
    next_task: u32,
    /// Set if the client has some rows of that task, from an output that was then lost.
    partly_sent: Option<Prefix>,
    read_bytes: u64,
    reading: Option<Reading>,
    /// It ends at the first rows. From then on the client sets the pace, and must not keep others waiting.
    turn: Option<Turn>,
    /// Keeps the files of the pinned versions from being deleted.
    _tables: Pinned,
    _permits: Option<Permits>,
}

/// Some result tasks' output.
struct Reading {
    outputs: Vec<Arc<Manifest>>,
    rows: Rows,
    /// How many of `outputs` have been read in full, and what has been read of the next.
    done: usize,
    read: Prefix,
    /// What an earlier reading has sent of the first output, until this one has got as far.
    sent: Option<Prefix>,
}

impl Delivering {
    pub(crate) fn new(
        driver: Driver,
        result: &Stage,
        turn: Option<Turn>,
        tables: Pinned,
        permits: Option<Permits>,
    ) -> Self {
        Self {
            driver,
            stage: result.id,
            types: result.fragment.types(),
            tasks: result.task_count(),
            enough_rows: result.enough_rows,
            restarts: 0,
            has_sent_rows: false,
            next_task: 0,
            partly_sent: None,
            read_bytes: 0,
            reading: None,
            turn,
            _tables: tables,
            _permits: permits,
        }
    }

    pub(crate) async fn next(&mut self) -> Result<Option<RecordBatch>> {
        loop {
            if let Some(mut reading) = self.reading.take() {
                match reading.rows.next().await {
                    Ok(Some(batch)) if self.may_send() => {
                        let unsent = reading.take_unsent(&batch)?;
                        self.reading = Some(reading);
                        if unsent.num_rows() > 0 {
                            return Ok(Some(unsent));
                        }
                        continue;
                    }
                    Ok(Some(_)) => {}
                    Ok(None) => self.finish(&reading),
                    Err(error) => self.have_recomputed(&reading, error)?,
                }
            }
            let results =
                |run: &mut Run| run.results(self.stage, self.restarts, self.next_task, TASKS_AT_ONCE);
            match self.driver.until(results).await? {
                Delivery::Outputs(outputs) => self.begin(outputs).await?,
                Delivery::End => return Ok(None),
                Delivery::StartOver { restarts } => {
                    assert!(!self.has_sent_rows, "the result started over after its client got rows");
                    self.restarts = restarts;
                    self.next_task = 0;
                }
            }
        }
    }

    /// False if the result has started over, which it does not do once this has been true.
    fn may_send(&mut self) -> bool {
        if !self.has_sent_rows {
            self.has_sent_rows = self.control().begin_sending(self.stage.query, self.restarts);
        }
        self.has_sent_rows
    }

    async fn begin(&mut self, outputs: Vec<Arc<Manifest>>) -> Result<()> {
        let sent = self.partly_sent.take();
        if sent.is_some_and(|sent| sent.rows > outputs[0].rows()) {
            return Err(contradiction());
        }
        self.turn = None;
        self.next_task += outputs.len() as u32;
        self.charge_for(&outputs).await?;
        let rows = read(&self.driver, &outputs, &self.types);
        self.reading = Some(Reading { outputs, rows, done: 0, read: Prefix::default(), sent });
        Ok(())
    }

    fn finish(&mut self, reading: &Reading) {
        self.read_bytes += reading.outputs.iter().map(|output| output.decoded_bytes).sum::<u64>();
        let lookahead = self.driver.lookahead(self.read_bytes / u64::from(self.next_task));
        self.control().consume(self.stage, self.restarts, self.next_task, self.next_task + lookahead);
    }

    /// Asks for an unreadable output to be made again, and goes back to the first row that was not sent.
    fn have_recomputed(&mut self, reading: &Reading, error: Error) -> Result<()> {
        let Some(unreadable) = reading.rows.unreadable_input() else { return Err(error) };
        self.control().report_unreadable_result(unreadable, error);
        self.next_task -= (reading.outputs.len() - reading.done) as u32;
        self.partly_sent = reading.sent.or(Some(reading.read).filter(|read| read.rows > 0));
        Ok(())
    }

    fn control(&self) -> &Control {
        &self.driver.coordinator.0.control
    }

    /// The tasks still to come are taken to be like these.
    async fn charge_for(&self, outputs: &[Arc<Manifest>]) -> Result<()> {
        let rows = outputs.iter().map(|output| output.rows() as usize).sum::<usize>();
        let bytes = outputs.iter().map(|output| output.decoded_bytes as usize).sum::<usize>();
        let to_come = self.tasks.saturating_sub(self.next_task) as usize;
        let most_rows = self.enough_rows.map_or(usize::MAX, |rows| rows as usize);
        let rows_in_all = most_rows.min(rows + rows * to_come / outputs.len());
        self.driver.backlog.make_room(rows_in_all, self.types.len(), bytes / rows.max(1)).await?;
        self.driver.backlog.fetch(bytes)
    }
}

impl Reading {
    /// The rows of the next batch that have not been sent. They count as sent from now on.
    fn take_unsent(&mut self, batch: &RecordBatch) -> Result<RecordBatch> {
        let Some(sent) = self.sent else {
            self.note_sent(batch.clone())?;
            return Ok(batch.clone());
        };
        let repeated = batch.num_rows().min((sent.rows - self.read.rows) as usize);
        self.read.extend(&batch.slice(0, repeated))?;
        let rest = batch.slice(repeated, batch.num_rows() - repeated);
        if self.read.rows < sent.rows {
            return Ok(rest);
        }
        if self.read != sent {
            return Err(contradiction());
        }
        self.sent = None;
        self.take_unsent(&rest)
    }

    /// Only a task that is left partly sent needs its rows remembered.
    fn note_sent(&mut self, mut batch: RecordBatch) -> Result<()> {
        while let Some(output) = self.outputs.get(self.done) {
            let unread = (output.rows() - self.read.rows) as usize;
            if batch.num_rows() < unread {
                return self.read.extend(&batch);
            }
            batch = batch.slice(unread, batch.num_rows() - unread);
            self.done += 1;
            self.read = Prefix::default();
        }
        Ok(())
    }
}

fn contradiction() -> Error {
    let message =
        "a part of the result is damaged in the store, and cannot be computed again with the same rows";
    ErrorKind::Corrupt.with(message).with_hint("Send the query again.")
}

pub(crate) fn read(driver: &Driver, outputs: &[Arc<Manifest>], types: &[DataType]) -> Rows {
    let Coordinator(parts) = &driver.coordinator;
    let memory_bytes = READER_MEMORY_BYTES.max(driver.backlog.allowance.most_in_turn());
    let resources = Resources::new(memory_bytes, parts.scratch.clone(), Handle::current());
    let pieces = outputs.iter().flat_map(|manifest| manifest.pieces()).collect();
    let batches = crossdock_exchange::read(
        pieces,
        None,
        types,
        parts.exchange.with_fetch_bytes(FETCH_BYTES),
        resources.clone(),
    );
    Rows::new(resources, &driver.backlog, || Ok(batches))
}
