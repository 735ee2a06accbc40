//! Works out which rows of a row group Iceberg's delete files have removed.
//!
//! Whatever the kind of delete file, the answer is one flag for each row. The scan treats the flags as a filter
//! that runs before all others, so a deleted row is never decoded or evaluated. The catalog has already decided
//! which delete files apply to which data file. Delete files are read by scans of their own, within the same memory.

mod equality;
mod positions;
pub(crate) mod vector;

use arrow::array::BooleanBufferBuilder;
use arrow::buffer::BooleanBuffer;
use crossdock_batch::flattened;
use crossdock_plan::{
    Batches, Expression, FileFormat, FileSplit, Scan, SourceId, TableColumn, TableFiles, TableRef,
};
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use equality::Equalities;
use positions::Positions;

use crate::memory::Memory;
use crate::{Footer, Reader};

/// The deletes of one scan.
pub(crate) struct Deletes {
    source: Source,
    positions: Positions,
    equalities: Equalities,
}

/// Where delete files are read from, and whose memory they take.
struct Source {
    reader: Reader,
    files: TableFiles,
    resources: Resources,
    memory: Memory,
}

impl Deletes {
    pub fn new(
        reader: &Reader,
        scan: &Scan,
        splits: &[FileSplit],
        resources: &Resources,
        memory: &Memory,
    ) -> Self {
        let source = Source {
            reader: reader.clone(),
            files: TableFiles { format: FileFormat::Parquet, measuring: None, ..scan.files.clone() },
            resources: resources.clone(),
            memory: memory.clone(),
        };
        Self { source, positions: Positions::new(splits), equalities: Equalities::default() }
    }

    /// See [`crossdock_plan::FileFormat::DeletedPositions`].
    pub fn scan_positions(
        reader: &Reader,
        scan: &Scan,
        splits: &[FileSplit],
        resources: &Resources,
    ) -> Batches {
        assert!(scan.output == [0, 1] && scan.filter.is_none(), "deleted positions are only read whole");
        let memory = Memory::new(resources.reservation("reading delete files"));
        positions::scan(Self::new(reader, scan, &[], resources, &memory).source, splits)
    }

    /// A flag for each row of the row group, which is set unless the row is deleted. `None` if none is.
    pub fn live_rows(
        &mut self,
        split: &FileSplit,
        footer: &Footer,
        group: usize,
    ) -> Result<Option<BooleanBuffer>> {
        if split.deletes.is_empty() {
            return Ok(None);
        }
        let group_rows = footer.group_rows();
        let first_row: u64 = group_rows[..group].iter().sum();
        let row_count = group_rows[group] as usize;
        let mut live = BooleanBufferBuilder::new(row_count);
        live.append_n(row_count, true);

        if let Some(deleted) = self.positions.of(split, &self.source)? {
            let mut rows = deleted.iter();
            rows.advance_to(first_row);
            for row in rows.take_while(|&row| row < first_row + row_count as u64) {
                live.set_bit((row - first_row) as usize, false);
            }
        }
        self.equalities.apply(&self.source, split, footer, group, &mut live)?;

        let live = live.finish();
        Ok((live.count_set_bits() < row_count).then_some(live))
    }
}

impl Source {
    fn scan(
        &self,
        columns: &[TableColumn],
        filter: Option<Expression>,
        splits: Vec<FileSplit>,
    ) -> Result<Batches> {
        let scan = Scan {
            source: SourceId(0),
            table: TableRef::current("", "deletes"),
            files: self.files.clone(),
            columns: columns.to_vec(),
            filter,
            output: (0..columns.len()).collect(),
        };
        self.reader.scan(&scan, splits, Vec::new(), self.resources.clone()).map(flattened)
    }
}
