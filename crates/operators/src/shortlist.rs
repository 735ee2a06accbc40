//! Drops rows that cannot be among the first few of their group, before they are exchanged and sorted.
//!
//! It holds a few batches at a time, and drops a row if enough others among those come strictly before
//! it by the order's first key. It never needs to: short of memory, or dropping little, it lets rows pass.

use std::collections::VecDeque;

use arrow::array::{Array, BooleanArray, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::compute::{concat, filter_record_batch};
use crossdock_expression::places;
use crossdock_plan::{BATCH_ROWS, Batches, Shortlist, SortKey};
use crossdock_protocol::Result;
use crossdock_resources::{Reservation, Resources};

use crate::batch;
use crate::join::Index;
use crate::pipeline::stream;

/// The rows that are compared with each other. More would not stay in the cache.
const ROUND_ROWS: usize = 16 * BATCH_ROWS;

/// With less than one row in this many dropped, a round costs more than it saves the sort.
const ROWS_FOR_EACH_DROPPED: usize = 8;

/// After such a round, this many times its rows pass untried.
const ROWS_FOR_EACH_TRIED: usize = 15;

/// The index, and a row's place twice over.
const BYTES_PER_ROW: usize = Index::MAX_BYTES_PER_ROW + 2 * size_of::<f64>() + size_of::<bool>();

pub(crate) fn open(input: Batches, plan: &Shortlist, resources: &Resources) -> Result<Batches> {
    let mut shortlisting = Shortlisting {
        input,
        partition: plan.partition.clone(),
        key: plan.key,
        rows: plan.rows.max(1) as usize,
        memory: resources.reservation("shortlist"),
        resources: resources.clone(),
        ready: VecDeque::new(),
        rows_to_pass: 0,
    };
    Ok(stream(move || shortlisting.next()))
}

struct Shortlisting {
    input: Batches,
    partition: Vec<usize>,
    key: SortKey,
    rows: usize,
    memory: Reservation,
    resources: Resources,
    ready: VecDeque<RecordBatch>,
    rows_to_pass: usize,
}

impl Shortlisting {
    fn next(&mut self) -> Result<Option<RecordBatch>> {
        if self.ready.is_empty() {
            self.memory.release();
            if self.rows_to_pass == 0 {
                self.round()?;
            } else if let Some(batch) = self.input.next().transpose()? {
                self.rows_to_pass = self.rows_to_pass.saturating_sub(batch.num_rows());
                return Ok(Some(batch));
            }
        }
        Ok(self.ready.pop_front())
    }

    fn round(&mut self) -> Result<()> {
        let (mut held, mut rows, mut without_room) = (Vec::new(), 0, None);
        // The sort that may follow in the same task needs the memory more.
        let most_bytes = self.resources.memory_bytes() / 4;
        while rows < ROUND_ROWS
            && let Some(batch) = self.input.next().transpose()?
        {
            let bytes = self.memory.bytes() + 2 * batch::bytes_of(&batch) + batch.num_rows() * BYTES_PER_ROW;
            if bytes > most_bytes || !self.memory.try_resize(bytes) {
                without_room = Some(batch);
                break;
            }
            rows += batch.num_rows();
            held.push(batch::detach(&batch)?);
        }
        let (kept, mut start) = (self.contenders(&held, rows)?, 0);
        if (rows - kept.count_set_bits()) * ROWS_FOR_EACH_DROPPED < rows {
            self.rows_to_pass = rows * ROWS_FOR_EACH_TRIED;
        }
        for batch in held {
            let kept = BooleanArray::new(kept.slice(start, batch.num_rows()), None);
            start += batch.num_rows();
            self.ready.push_back(filter_record_batch(&batch, &kept)?);
        }
        self.ready.extend(without_room);
        Ok(())
    }

    /// Which of the `rows` in `batches` may be among the first of their group.
    fn contenders(&self, batches: &[RecordBatch], rows: usize) -> Result<BooleanBuffer> {
        let places: Option<Vec<_>> = batches.iter().map(|batch| self.places_in_order(batch)).collect();
        let Some(places) = places.filter(|_| rows > 0).map(|places| places.concat()) else {
            return Ok(BooleanBuffer::new_set(rows));
        };
        let whole = |&column: &usize| {
            concat(&batches.iter().map(|batch| &**batch.column(column)).collect::<Vec<_>>())
        };
        let keys = self.partition.iter().map(whole).collect::<Result<Vec<_>, _>>()?;
        let index = Index::new(
            &keys.iter().cloned().map(Into::into).collect::<Vec<_>>(),
            &vec![true; keys.len()],
            rows,
            &self.resources,
        )?;
        let (mut kept, mut own) = (vec![true; rows], Vec::new());
        for members in index.repeated_keys().filter(|members| members.len() > self.rows) {
            own.clear();
            own.extend(members.iter().map(|&row| places[row as usize]));
            let last = *own.select_nth_unstable_by(self.rows - 1, f64::total_cmp).1;
            members.iter().for_each(|&row| kept[row as usize] = places[row as usize] <= last);
        }
        Ok(BooleanBuffer::collect_bool(rows, |row| kept[row]))
    }

    /// A row with a lower place comes earlier. `None` if the key's type has no places.
    fn places_in_order(&self, batch: &RecordBatch) -> Option<Vec<f64>> {
        let values = batch.column(self.key.column);
        let mut places = places(values)?;
        if self.key.descending {
            places.iter_mut().for_each(|place| *place = -*place);
        }
        if let Some(nulls) = values.logical_nulls() {
            let place = if self.key.nulls_first { f64::NEG_INFINITY } else { f64::INFINITY };
            (!nulls.inner()).set_indices().for_each(|row| places[row] = place);
        }
        Some(places)
    }
}
