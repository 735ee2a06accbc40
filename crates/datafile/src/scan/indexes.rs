//! Narrows a row group by its Bloom filters and page indexes, before any of its data is fetched.
//!
//! Both are optional and only advice: one that does not parse is ignored.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use bytes::Bytes;
use crossdock_expression::cast;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::basic::Type as PhysicalType;
use parquet::bloom_filter::Sbbf;
use parquet::file::metadata::ColumnChunkMetaData;
use parquet::file::metadata::page_index::PageIndexProvider;
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::page_index::offset_index::OffsetIndexMetaData;

use super::group::Selected;
use super::{Job, TestKind};
use crate::prune::{Bounds, Outcomes};

const LARGEST_INDEX_BYTES: u64 = 2 << 20;

/// A predicate over one column that is not nested.
struct Probe<'a> {
    job: &'a Job,
    selected: &'a Selected,
    predicate: &'a Expression,
    column: usize,
    field: usize,
    leaf: usize,
    chunk: &'a ColumnChunkMetaData,
}

/// Which of the group's batches may hold a row that passes.
pub(super) fn batches_worth_reading(selected: &Selected, job: &Job) -> Result<BooleanBuffer> {
    let batch_rows = selected.batch_rows(job);
    let count = selected.rows().div_ceil(batch_rows);
    let mut wanted = BooleanBuffer::new_set(count);
    for probe in selected.tests.iter().filter_map(|&test| Probe::of(test, selected, job)) {
        if probe.bloom_filter_rules_out()? {
            return Ok(BooleanBuffer::new_unset(count));
        }
        if let Some(pages) = probe.pages_that_may_match()? {
            let mut touched = vec![false; count];
            pages
                .iter()
                .for_each(|rows| touched[rows.start / batch_rows..rows.end.div_ceil(batch_rows)].fill(true));
            wanted = &wanted & &BooleanBuffer::from(touched);
        }
    }
    Ok(wanted)
}

impl<'a> Probe<'a> {
    fn of(test: usize, selected: &'a Selected, job: &'a Job) -> Option<Self> {
        let (TestKind::Predicate { predicate, .. }, &[column]) =
            (&job.tests[test].kind, &job.tests[test].columns[..])
        else {
            return None;
        };
        let field = selected.footer.locate(&job.columns[column])?;
        let (leaf, chunk) =
            (selected.footer.plain_leaf(field)?, &selected.footer.chunks(selected.group, field)[0]);
        Some(Self { job, selected, predicate, column, field, leaf, chunk })
    }

    fn bloom_filter_rules_out(&self) -> Result<bool> {
        let values = match (&self.predicate.kind, self.predicate.operands.as_slice()) {
            (
                ExpressionKind::Binary(BinaryOperator::Equal) | ExpressionKind::InList,
                [column, values @ ..],
            ) if column.as_column().is_some() => values,
            _ => return Ok(false),
        };
        let values: Option<Vec<_>> = values.iter().map(|value| self.as_stored(value.as_literal()?)).collect();
        let (Some(values), Some(start), Some(length)) =
            (values, self.chunk.bloom_filter_offset(), self.chunk.bloom_filter_length())
        else {
            return Ok(false);
        };
        let bytes = self.fetch(Some(start as u64..(start as u64).saturating_add(length as u64)))?;
        let filter =
            bytes.and_then(|bytes| Sbbf::from_bytes(&bytes).ok()).filter(|filter| filter.num_blocks() > 0);
        Ok(filter.is_some_and(|filter| !values.iter().any(|value| filter.check(value.as_slice()))))
    }

    /// The bytes that the writer hashed. Floats are left out, since equal ones may differ in bits.
    fn as_stored(&self, value: &ScalarValue) -> Option<Vec<u8>> {
        use ScalarValue::*;
        let footer = &self.selected.footer;
        let is_rebased = value.data_type().is_temporal() && footer.legacy_calendar(self.field).is_some();
        if is_rebased || *footer.fields()[self.field].data_type() != value.data_type() {
            return None;
        }
        match (self.chunk.column_type(), value) {
            (PhysicalType::INT32, Int32(value) | Date32(value)) => Some((*value)?.to_le_bytes().into()),
            (PhysicalType::INT64, Int64(value) | TimestampMicrosecond(value, _)) => {
                Some((*value)?.to_le_bytes().into())
            }
            (PhysicalType::BYTE_ARRAY, Utf8View(value)) => value.clone().map(String::into_bytes),
            (PhysicalType::BYTE_ARRAY, BinaryView(value)) => value.clone(),
            _ => None,
        }
    }

    /// `None` if there is no index to tell.
    fn pages_that_may_match(&self) -> Result<Option<Vec<Range<usize>>>> {
        let Some(values) = self.fetch(self.chunk.column_index_range())? else { return Ok(None) };
        let Some(places) = self.fetch(self.chunk.offset_index_range())? else { return Ok(None) };
        let pages = || {
            let values = decode_column_index(&values, self.chunk.column_type()).ok()?;
            let index = PageIndex { values, places: decode_offset_index(&places).ok()? };
            let mut starts: Vec<_> =
                index.places.page_locations().iter().map(|page| page.first_row_index as usize).collect();
            starts.push(self.selected.rows());
            let bounds = self.page_bounds(&index).filter(|bounds| bounds.min.len() + 1 == starts.len())?;
            let wanted =
                Outcomes::of_filter(Some(self.predicate), starts.len() - 1, &|_| bounds.clone()).may_be_true;
            (starts[0] == 0 && starts.is_sorted())
                .then(|| wanted.set_indices().map(|page| starts[page]..starts[page + 1]).collect())
        };
        Ok(pages())
    }

    fn page_bounds(&self, index: &PageIndex) -> Option<Bounds> {
        let footer = &self.selected.footer;
        let converter = StatisticsConverter::from_column_index(
            self.leaf,
            &footer.fields()[self.field],
            footer.arrow.parquet_schema(),
        )
        .ok()?;
        let count = index.values.num_pages() as usize;
        let convert = |values: ArrayRef| {
            let values = cast(&values, &self.job.columns[self.column].data_type).ok()?;
            footer.rebased(self.field, values).ok().filter(|values| values.len() == count)
        };
        let bounds = Bounds {
            min: convert(converter.data_page_mins(index, &[0]).ok()?)?,
            max: convert(converter.data_page_maxes(index, &[0]).ok()?)?,
            // Some writers' null counts, and their flags for pages of nulls, are known to be wrong.
            may_have_nulls: BooleanBuffer::new_set(count),
            may_have_values: BooleanBuffer::new_set(count),
        };
        Some(bounds.allowing_for_nans(&BooleanBuffer::new_set(count)))
    }

    fn fetch(&self, range: Option<Range<u64>>) -> Result<Option<Bytes>> {
        let (reader, footer) = (&self.job.reader, &self.selected.footer);
        let is_sound = |range: &Range<u64>| {
            !range.is_empty()
                && range.end <= footer.file.bytes
                && range.end - range.start <= LARGEST_INDEX_BYTES
        };
        let Some(range) = range.filter(is_sound) else { return Ok(None) };
        let read = footer.read_range(&reader.storage, range.clone());
        self.job.resources.wait(reader.windows.get_or_load((footer.file.clone(), range), read)).map(Some)
    }
}

/// The index of a single chunk, in the form that the `parquet` crate converts.
#[derive(Debug)]
struct PageIndex {
    values: ColumnIndexMetaData,
    places: OffsetIndexMetaData,
}

impl PageIndexProvider for PageIndex {
    fn has_offset_indexes(&self) -> bool {
        true
    }

    fn has_column_indexes(&self) -> bool {
        true
    }

    fn column_index(&self, _: usize, _: usize) -> Option<&ColumnIndexMetaData> {
        Some(&self.values)
    }

    fn offset_index(&self, _: usize, _: usize) -> Option<&OffsetIndexMetaData> {
        Some(&self.places)
    }

    fn as_any(&self) -> &dyn std::any::Any {
        self
    }
}
