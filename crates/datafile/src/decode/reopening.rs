//! Reads a column of a row group that is too wide for all its decoders to be open at once.
//!
//! A decoder holds a dictionary and a page, which is megabytes. So this opens one, decodes a run of rows, and
//! closes it again. Each run pays for the dictionary anew, which makes it a last resort.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray};
use arrow::compute::{concat, filter};
use crossdock_exchange::block::own_strings;
use crossdock_expression::unshared_bytes;
use crossdock_plan::TableColumn;
use crossdock_protocol::Result;

use super::{ColumnDecoder, Rows};
use crate::Footer;
use crate::fetch::{Blocks, Fetcher, ReadAhead};
use crate::memory::{Held, Memory};

pub(crate) struct Decoder {
    blocks: Blocks,
    memory: Memory,
    footer: Arc<Footer>,
    group: usize,
    ahead: ReadAhead,
    field: Option<usize>,
    column: TableColumn,
    piece_rows: usize,
    run_bytes: usize,
    run: Option<Run>,
}

struct Run {
    first_row: usize,
    values: ArrayRef,
    _held: Held,
}

impl Decoder {
    pub fn new(
        fetcher: &Fetcher,
        field: Option<usize>,
        column: &TableColumn,
        piece_rows: usize,
        run_bytes: usize,
    ) -> Self {
        Self {
            blocks: fetcher.blocks.clone(),
            memory: fetcher.memory.clone(),
            footer: fetcher.footer.clone(),
            group: fetcher.group,
            ahead: fetcher.ahead,
            field,
            column: column.clone(),
            piece_rows,
            run_bytes,
            run: None,
        }
    }

    /// How many rows from `first` on are in the run that has it. No more may be read at once.
    pub fn rows_in_run(&mut self, first: usize) -> Result<usize> {
        let run = self.run_with(first)?;
        Ok(run.first_row + run.values.len() - first)
    }

    pub fn read(&mut self, rows: &Rows) -> Result<ArrayRef> {
        let run = self.run_with(rows.first)?;
        let values = run.values.slice(rows.first - run.first_row, rows.count);
        match rows.wanted() {
            Some(wanted) => Ok(filter(&values, &BooleanArray::from(wanted.clone()))?),
            None => Ok(values),
        }
    }

    fn run_with(&mut self, row: usize) -> Result<&Run> {
        let run = match self.run.take().filter(|run| row < run.first_row + run.values.len()) {
            Some(run) => run,
            None => self.decode_run(row)?,
        };
        Ok(self.run.insert(run))
    }

    fn decode_run(&self, first_row: usize) -> Result<Run> {
        let fetcher = Fetcher::new(&self.blocks, &self.memory, &self.footer, self.group, self.ahead);
        let mut column = ColumnDecoder::open(&fetcher, self.field, &self.column, self.piece_rows)?;
        let group_rows = self.footer.row_groups()[self.group].num_rows() as usize;
        let mut held = self.memory.hold(0)?;
        let mut pieces = Vec::new();
        let mut bytes = 0;
        let mut first = first_row;
        while first < group_rows && (pieces.is_empty() || bytes < self.run_bytes) {
            self.blocks.resources().check()?;
            let count = column.rows_within(first, self.piece_rows.min(group_rows - first), self.run_bytes)?;
            let piece = column.read(&Rows::new(first, count, None))?.flatten()?;
            bytes += unshared_bytes(&piece);
            held.grow_to(bytes)?;
            pieces.push(piece);
            first += count;
        }
        // Strings would keep their pages and their dictionary alive.
        let values = own_strings(concat(&pieces.iter().map(AsRef::as_ref).collect::<Vec<_>>())?)?;
        Ok(Run { first_row, values, _held: held })
    }
}
