//! A leaf column's statistics as its writer stated them, whether or not they are true.

use std::ops::Range;

use arrow::array::ArrayRef;
use arrow::datatypes::Field;
use crossdock_expression::{canonical_type, cast};
use parquet::arrow::arrow_reader::statistics::StatisticsConverter;
use parquet::file::metadata::page_index::PageIndexProvider;
use parquet::file::metadata::{ColumnChunkMetaData, RowGroupMetaData};
use parquet::file::page_index::column_index::ColumnIndexMetaData;
use parquet::file::page_index::index_reader::{decode_column_index, decode_offset_index};
use parquet::file::page_index::offset_index::OffsetIndexMetaData;
use parquet::schema::types::SchemaDescriptor;

/// Each member has one entry for each row group, or for each page. A bound that is not stated is null.
pub(super) struct Stated {
    pub min: ArrayRef,
    pub max: ArrayRef,
    pub counts: Vec<Counts>,
}

#[derive(Clone, Copy, Default)]
pub(super) struct Counts {
    pub nulls: Option<u64>,
    pub nans: Option<u64>,
    pub is_all_null: bool,
}

impl Stated {
    /// `field` describes the leaf itself.
    pub fn of_groups(groups: &[RowGroupMetaData], leaf: usize, field: &Field) -> Option<Self> {
        let converter =
            StatisticsConverter::from_column_index(leaf, field, groups.first()?.schema_descr()).ok()?;
        let counts = groups.iter().map(|group| group.column(leaf)).map(|chunk| Counts {
            nulls: null_count(chunk),
            nans: chunk.statistics().and_then(|found| found.nan_count_opt()),
            is_all_null: null_count(chunk) == Some(chunk.num_values() as u64),
        });
        let min = converter.row_group_mins(groups).ok()?;
        let max = converter.row_group_maxes(groups).ok()?;
        Self::new(&min, &max, counts.collect())
    }

    pub fn of_pages(
        index: &PageIndex,
        schema: &SchemaDescriptor,
        leaf: usize,
        field: &Field,
    ) -> Option<Self> {
        let converter = StatisticsConverter::from_column_index(leaf, field, schema).ok()?;
        let count = |counts: Option<&Vec<i64>>, page: usize| u64::try_from(*counts?.get(page)?).ok();
        let counts = (0..index.rows.len()).map(|page| Counts {
            nulls: count(index.values.null_counts(), page),
            nans: count(index.values.nan_counts(), page),
            is_all_null: index.values.is_null_page(page),
        });
        let min = converter.data_page_mins(index, &[0]).ok()?;
        let max = converter.data_page_maxes(index, &[0]).ok()?;
        Self::new(&min, &max, counts.collect())
    }

    fn new(min: &ArrayRef, max: &ArrayRef, counts: Vec<Counts>) -> Option<Self> {
        let canonical = |bounds: &ArrayRef| {
            cast(bounds, &canonical_type(bounds.data_type()))
                .ok()
                .filter(|bounds| bounds.len() == counts.len())
                .map(|bounds| crate::with_compact_strings(&bounds))
        };
        Some(Self { min: canonical(min)?, max: canonical(max)?, counts })
    }

    pub fn without_counts(self) -> Self {
        Self { counts: vec![Counts::default(); self.counts.len()], ..self }
    }
}

pub(super) fn null_count(chunk: &ColumnChunkMetaData) -> Option<u64> {
    if chunk.column_descr().max_def_level() == 0 { Some(0) } else { chunk.statistics()?.null_count_opt() }
}

pub(crate) fn bloom_filter_range(chunk: &ColumnChunkMetaData) -> Option<Range<u64>> {
    let start = chunk.bloom_filter_offset()? as u64;
    Some(start..start.saturating_add(chunk.bloom_filter_length()? as u64))
}

/// The index of a single chunk, in the form that the `parquet` crate converts.
#[derive(Debug)]
pub(crate) struct PageIndex {
    values: ColumnIndexMetaData,
    places: OffsetIndexMetaData,
    /// The rows of each page, counted from the start of the row group.
    pub rows: Vec<Range<usize>>,
}

impl PageIndex {
    /// Returns `None` if the index does not make sense.
    pub fn decode(
        values: &[u8],
        places: &[u8],
        chunk: &ColumnChunkMetaData,
        group_rows: usize,
    ) -> Option<Self> {
        let values = decode_column_index(values, chunk.column_type()).ok()?;
        let places = decode_offset_index(places).ok()?;
        let starts = places.page_locations().iter().map(|page| page.first_row_index as usize);
        let edges: Vec<_> = starts.chain([group_rows]).collect();
        let rows: Vec<_> = edges.windows(2).map(|pair| pair[0]..pair[1]).collect();
        let is_sound = edges[0] == 0 && edges.is_sorted() && values.num_pages() == rows.len() as u64;
        is_sound.then_some(Self { values, places, rows })
    }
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
