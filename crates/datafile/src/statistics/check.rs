//! Compares all that a file says about its values with the values themselves, while a load decodes them.

use std::collections::VecDeque;
use std::fs::File;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, Scalar};
use arrow::compute::kernels::cmp;
use arrow::compute::{filter, is_not_null};
use arrow::datatypes::{DataType, Field};
use crossdock_expression::cast;
use crossdock_keys::normalize;
use crossdock_protocol::Result;
use parquet::basic::Type as PhysicalType;
use parquet::bloom_filter::Sbbf;
use parquet::file::metadata::RowGroupMetaData;

use super::stated::{PageIndex, Stated, bloom_filter_range};
use crate::footer::{Footer, map_leaves};
use crate::prune::nans_among;
use crate::values::{for_each_value, is_hashed_as_stored};

/// A file with a larger index is not kept as it is.
const LARGEST_INDEX_BYTES: u64 = 128 << 20;

pub struct StatisticsCheck<'a> {
    file: &'a File,
    footer: &'a Footer,
    /// The fields of the leaf columns, in Parquet's order.
    leaves: Vec<Field>,
    /// The row groups that have rows still to come.
    groups: VecDeque<&'a RowGroupMetaData>,
    /// What the first of those says of each leaf.
    claims: Vec<ChunkClaims>,
    /// How many of its rows have been seen.
    seen_rows: usize,
    has_failed: bool,
}

/// What a file says of one leaf column in one row group.
struct ChunkClaims {
    whole: Stated,
    /// The statistics of the pages come with the rows of each.
    pages: Option<(Stated, Vec<Range<usize>>)>,
    bloom_filter: Option<Sbbf>,
    physical_type: PhysicalType,
}

impl<'a> StatisticsCheck<'a> {
    pub fn new(file: &'a File, footer: &'a Footer) -> Self {
        let mut leaves = Vec::new();
        map_leaves(footer.fields(), &mut |leaf| {
            leaves.push(leaf.clone());
            leaf
        });
        let groups = footer.row_groups().iter().filter(|group| group.num_rows() > 0).collect();
        Self { file, footer, leaves, groups, claims: Vec::new(), seen_rows: 0, has_failed: false }
    }

    /// Whether every row has been added, and none contradicts a bound, a count or a Bloom filter.
    pub fn passed(&self) -> bool {
        !self.has_failed && self.groups.is_empty()
    }

    /// Takes the file's next rows, as one array for each of its top-level columns.
    pub fn add(&mut self, columns: &[ArrayRef]) -> Result<()> {
        let batch_rows = columns.first().map_or(0, |column| column.len());
        let mut start = 0;
        while start < batch_rows && !self.has_failed {
            let Some(group_rows) = self.enter_group() else {
                self.has_failed = true;
                break;
            };
            let count = (batch_rows - start).min(group_rows - self.seen_rows);
            for (field, column) in columns.iter().enumerate() {
                self.has_failed |= !self.holds_for(field, &column.slice(start, count))?;
            }
            start += count;
            self.seen_rows += count;
            if self.seen_rows == group_rows {
                self.has_failed |= !self.claims.iter().all(ChunkClaims::has_counted_down);
                self.groups.pop_front();
                self.seen_rows = 0;
            }
        }
        Ok(())
    }

    /// Reads the claims of the next row's group, and returns its number of rows. Returns `None` if they make no sense.
    fn enter_group(&mut self) -> Option<usize> {
        let group = *self.groups.front()?;
        if self.seen_rows == 0 {
            self.claims =
                (0..self.leaves.len()).map(|leaf| self.claims_of(group, leaf)).collect::<Option<_>>()?;
        }
        Some(group.num_rows() as usize)
    }

    fn claims_of(&self, group: &RowGroupMetaData, leaf: usize) -> Option<ChunkClaims> {
        let chunk = group.column(leaf);
        let field = &self.leaves[leaf];
        // Writers disagree on what counts as a null inside a list or a struct, so no reader can rely on those counts.
        let is_nested = chunk.column_path().parts().len() > 1;
        let meaningful = |stated: Stated| if is_nested { stated.without_counts() } else { stated };
        let whole = meaningful(Stated::of_groups(std::slice::from_ref(group), leaf, field)?);
        let mut claims =
            ChunkClaims { whole, pages: None, bloom_filter: None, physical_type: chunk.column_type() };
        if let Some((values, places)) = chunk.column_index_range().zip(chunk.offset_index_range()) {
            let index = PageIndex::decode(
                &self.read(values)?,
                &self.read(places)?,
                chunk,
                group.num_rows() as usize,
            )?;
            let pages = Stated::of_pages(&index, group.schema_descr(), leaf, field)?;
            claims.pages = Some((meaningful(pages), index.rows));
        }
        let is_looked_up = is_hashed_as_stored(chunk.column_type(), field.data_type());
        if let Some(range) = bloom_filter_range(chunk).filter(|_| is_looked_up) {
            let filter = Sbbf::from_bytes(&self.read(range)?).ok();
            claims.bloom_filter = Some(filter.filter(|filter| filter.num_blocks() > 0)?);
        }
        Some(claims)
    }

    fn read(&self, range: Range<u64>) -> Option<Vec<u8>> {
        let length = range.end.checked_sub(range.start).filter(|&length| length <= LARGEST_INDEX_BYTES)?;
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, range.start).ok()?;
        Some(bytes)
    }

    /// `column` has the next rows of the current row group.
    fn holds_for(&mut self, field: usize, column: &ArrayRef) -> Result<bool> {
        let rows = self.seen_rows..self.seen_rows + column.len();
        let claims = &mut self.claims[self.footer.leaves[field].clone()];
        let leaves = leaves_of(column)?;
        let mut holds = leaves.len() == claims.len();
        for (place, (values, claims)) in leaves.iter().zip(claims).enumerate() {
            holds &= claims.whole.take(0, values)? && claims.filter_admits(values)?;
            let Some((pages, page_rows)) = &mut claims.pages else { continue };
            let first_page = page_rows.partition_point(|page| page.end <= rows.start);
            let later_pages = (first_page..).zip(&page_rows[first_page..]);
            for (page, in_page) in later_pages.take_while(|(_, in_page)| in_page.start < rows.end) {
                let shared = in_page.start.max(rows.start)..in_page.end.min(rows.end);
                let part = column.slice(shared.start - rows.start, shared.len());
                holds &= pages.take(page, &leaves_of(&part)?[place])?;
            }
        }
        Ok(holds)
    }
}

impl ChunkClaims {
    /// Only the types are tested that a scan looks up in a filter.
    fn filter_admits(&self, values: &ArrayRef) -> Result<bool> {
        let Some(bloom_filter) = &self.bloom_filter else { return Ok(true) };
        let mut admits = true;
        if is_hashed_as_stored(self.physical_type, values.data_type()) {
            for_each_value(&without_nulls(values)?, |value| admits &= bloom_filter.check(value));
        }
        Ok(admits)
    }

    /// Whether the row group has had as many nulls and NaNs as were stated.
    fn has_counted_down(&self) -> bool {
        let of_pages = self.pages.iter().flat_map(|(pages, _)| &pages.counts);
        let all = self.whole.counts.iter().chain(of_pages);
        all.flat_map(|counts| [counts.nulls, counts.nans]).flatten().all(|left| left == 0)
    }
}

impl Stated {
    /// Subtracts the nulls and NaNs among `values` from the counts of one row group or page. Returns whether its
    /// statistics allow for those values.
    fn take(&mut self, container: usize, values: &ArrayRef) -> Result<bool> {
        let count_nans = |values: &ArrayRef| nans_among(values).map_or(0, |nans| nans.true_count());
        let values = normalize(values);
        let nulls = values.logical_null_count();
        let nans = count_nans(&values);
        let counts = &mut self.counts[container];
        // A count that was too low wraps around, and so does not end at zero.
        counts.nulls = counts.nulls.map(|left| left.wrapping_sub(nulls as u64));
        counts.nans = counts.nans.map(|left| left.wrapping_sub(nans as u64));
        if counts.is_all_null || nulls == values.len() {
            return Ok(nulls == values.len());
        }
        let bound = |bounds: &ArrayRef| cast(&bounds.slice(container, 1), values.data_type()).ok();
        let Some((min, max)) = bound(&self.min).zip(bound(&self.max)) else { return Ok(false) };
        // Every reader ignores bounds of which one is NaN.
        if count_nans(&min) + count_nans(&max) > 0 {
            return Ok(true);
        }
        let below = cmp::lt(&values, &Scalar::new(normalize(&min)))?.true_count();
        let above = cmp::gt(&values, &Scalar::new(normalize(&max)))?.true_count();
        // Bounds leave NaN out, and it compares as the greatest number.
        Ok(below == 0 && above <= nans)
    }
}

/// The values of each leaf of `column`, in Parquet's order.
fn leaves_of(column: &ArrayRef) -> Result<Vec<ArrayRef>> {
    if !column.data_type().is_nested() {
        return Ok(vec![column.clone()]);
    }
    let column = without_nulls(column)?;
    let within = |values: ArrayRef, offsets: &[i32]| {
        let first = offsets[0] as usize;
        vec![values.slice(first, offsets[offsets.len() - 1] as usize - first)]
    };
    let parts = match column.data_type() {
        DataType::Struct(_) => column.as_struct().columns().to_vec(),
        DataType::List(_) => {
            within(column.as_list::<i32>().values().clone(), column.as_list::<i32>().offsets())
        }
        DataType::Map(..) => within(Arc::new(column.as_map().entries().clone()), column.as_map().offsets()),
        _ => Vec::new(),
    };
    Ok(parts.iter().map(leaves_of).collect::<Result<Vec<_>>>()?.concat())
}

fn without_nulls(values: &ArrayRef) -> Result<ArrayRef> {
    Ok(filter(values, &is_not_null(values)?)?)
}
