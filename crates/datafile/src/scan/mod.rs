//! Turns splits into batches: one row group is decoded while later ones' bytes arrive.

mod conditions;
mod group;
mod indexes;
mod measuring;
mod prefetch;
mod remnants;
mod summary;

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::buffer::BooleanBuffer;
use arrow::datatypes::SchemaRef;
use conditions::{RuntimeFilter, Test, TestKind};
use crossdock_batch::Batch;
use crossdock_plan::{FileSplit, KeyFilter, Scan, TableColumn, schema_of};
use crossdock_protocol::{Error, ErrorKind, Result};
use crossdock_resources::Resources;
use group::{Group, Selected};
pub use indexes::RARE_VALUE_BYTES;
use prefetch::Prefetcher;
use remnants::Remnants;

use crate::cache::ScanKind;
use crate::deletes::Deletes;
use crate::fetch::Blocks;
use crate::measure::ScanCollector;
use crate::memory::{Held, Memory};
use crate::prune::{BoundsOf, Outcomes};
use crate::{Footer, Reader};

/// What is the same for every row group of a scan.
struct Job {
    blocks: Blocks,
    resources: Resources,
    memory: Memory,
    columns: Vec<TableColumn>,
    tests: Vec<Test>,
    output: Vec<usize>,
    schema: SchemaRef,
    trusts_statistics: bool,
    whole_star: Option<Vec<String>>,
    collector: Option<ScanCollector>,
}

pub(crate) struct Scanner {
    job: Job,
    deletes: Deletes,
    prefetcher: Prefetcher,
    current: Option<Group>,
    remnants: Remnants,
}

impl Scanner {
    pub fn new(
        reader: Reader,
        scan: &Scan,
        splits: Vec<FileSplit>,
        key_filters: Vec<(usize, Arc<dyn KeyFilter>)>,
        resources: Resources,
    ) -> Result<Self> {
        let mut tests = Test::all_of(scan, &resources)?;
        tests.extend(key_filters.into_iter().map(|(output, keys)| Test::of_keys(output, keys, scan)));
        let schema = schema_of(scan.output.iter().map(|&column| scan.columns[column].data_type.clone()));
        let remnants = Remnants::new(schema.clone());
        let memory = Memory::new(resources.reservation("a scan"));
        let deletes = Deletes::new(&reader, scan, &splits, &resources, &memory);
        let (columns, output) = (scan.columns.clone(), scan.output.clone());
        let kind = match reader.is_for_short_queries {
            true => ScanKind::Short,
            false if scan.filter.is_some() => ScanKind::Filtered,
            false => ScanKind::Full,
        };
        let collector = reader.collector.as_ref().and_then(|collector| collector.for_scan(scan));
        let blocks = Blocks::new(reader, resources.clone(), kind);
        let trusts_statistics = scan.files.trusts_statistics;
        let job = Job {
            blocks,
            resources,
            memory,
            columns,
            tests,
            output,
            schema,
            trusts_statistics,
            whole_star: scan.whole_star().map(Vec::from),
            collector,
        };
        Ok(Self { job, deletes, prefetcher: Prefetcher::new(splits), current: None, remnants })
    }

    fn next_batch(&mut self) -> Result<Option<Batch>> {
        loop {
            self.job.resources.check()?;
            if let Some(batch) = self.remnants.next_finished() {
                return Ok(Some(batch));
            }
            let Some(group) = &mut self.current else {
                self.current = self.prefetcher.next_group(&self.job)?;
                if self.current.is_none() {
                    return Ok(None);
                }
                continue;
            };
            self.prefetcher.advance(&self.job)?;
            match group.read(&self.job, &mut self.deletes)? {
                Some(batch) if batch.rows() == 0 => {}
                Some(batch) => self.remnants.push(batch, group.latest_rows())?,
                None => self.finish_group()?,
            }
        }
    }

    fn finish_group(&mut self) -> Result<()> {
        if let Some(group) = self.current.take() {
            self.prefetcher.note_finished(&group);
            group.finish(&self.job);
        }
        self.remnants.finish()
    }
}

impl Iterator for Scanner {
    type Item = Result<Batch>;

    fn next(&mut self) -> Option<Self::Item> {
        self.next_batch().transpose()
    }
}

impl Job {
    /// Whether a failure is for lack of memory that the task would lack in any other try too.
    fn needs_last_resort(&self, error: &Error) -> bool {
        error.kind == ErrorKind::OutOfMemory
            && self.resources.memory_bytes() > self.blocks.reader().largest_share_bytes / 4 * 3
    }

    /// Whether the file's statistics and indexes may rule rows out.
    fn may_skip_by(&self, footer: &Footer) -> bool {
        self.trusts_statistics || footer.has_checked_statistics()
    }

    /// The compressed size of this scan's columns in one row group.
    fn stored_bytes(&self, footer: &Footer, group: usize) -> u64 {
        let chunks = self
            .columns
            .iter()
            .filter_map(|column| Some(footer.chunks_for(group, footer.locate(column)?, column)));
        chunks.flatten().map(|chunk| chunk.compressed_size() as u64).sum()
    }

    /// Which of `count` row groups may hold a row that passes, and the outcomes of each test that is a predicate.
    fn judge(&self, count: usize, bounds: BoundsOf) -> (BooleanBuffer, Vec<Option<Outcomes>>) {
        let mut wanted = BooleanBuffer::new_set(count);
        let mut verdicts = Vec::new();
        for test in &self.tests {
            verdicts.push(match &test.kind {
                TestKind::Predicate { predicate, .. } => {
                    let outcomes = Outcomes::of_filter(Some(predicate), count, bounds);
                    wanted = &wanted & &outcomes.may_be_true;
                    Some(outcomes)
                }
                TestKind::Keys(RuntimeFilter { keys, .. }) => {
                    let column = bounds(test.columns[0]);
                    // A join may match nulls, of which its bounds say nothing.
                    let null_may_match =
                        || keys.may_match(&arrow::array::new_null_array(column.min.data_type(), 1));
                    if let Some((least, greatest)) = keys.bounds() {
                        let mut overlaps = column.may_overlap(&least, &greatest);
                        if null_may_match().map_or(true, |verdict| verdict.value(0)) {
                            overlaps = &overlaps | &column.may_have_nulls;
                        }
                        wanted = &wanted & &overlaps;
                    }
                    None
                }
            });
        }
        (wanted, verdicts)
    }

    /// The row groups of `split` that may hold a row that passes, each with the tests that its
    /// statistics leave open.
    fn select(&self, footer: &Arc<Footer>, held: &Arc<Held>, split: &FileSplit) -> VecDeque<Selected> {
        if let Some(collector) = &self.collector {
            measuring::report_rows(collector, footer, split, &self.columns);
        }
        let count = footer.row_groups().len();
        let stated = |column: usize| footer.bounds(&split.in_file(&self.columns[column]));
        let (wanted, verdicts) =
            self.judge(count, &|column| stated(column).for_skipping(self.trusts_statistics));
        let likely = if self.may_skip_by(footer) { wanted.clone() } else { self.judge(count, &stated).0 };
        let is_settled =
            |test: usize, group| verdicts[test].as_ref().is_some_and(|known| known.is_always_true(group));
        let skipped = footer.row_groups_in(&split.range).filter(|&group| !wanted.value(group));
        self.resources.record_skipped(skipped.map(|group| self.stored_bytes(footer, group)).sum());
        let groups = footer.row_groups_in(&split.range).filter(|&group| wanted.value(group));
        groups
            .map(|group| {
                let tests = (0..self.tests.len()).filter(|&test| !is_settled(test, group)).collect();
                Selected {
                    split: split.clone(),
                    footer: footer.clone(),
                    _footer_memory: held.clone(),
                    group,
                    tests,
                    is_said_to_be_empty: !likely.value(group),
                }
            })
            .collect()
    }
}
