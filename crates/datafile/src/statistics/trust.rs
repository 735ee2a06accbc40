//! Decides how far a file's statistics are believed, by who wrote them.
//!
//! Nearly every writer of Parquet has at some time ordered decimals, unsigned integers or strings wrongly, or
//! miscounted nulls. So the writers that are believed are listed, and not those that are known to fail.
//! `journal/trusting-other-programs.md` has the reports behind each version.

use parquet::basic::{ConvertedType, SortOrder, Type as PhysicalType};
use parquet::file::metadata::{ColumnChunkMetaData, ParquetMetaData};

/// Each writer's name, and its first major and minor version of which no fault is known.
const RELIABLE_WRITERS: [(&str, [u32; 2]); 6] = [
    ("parquet-mr", [1, 10]),
    ("parquet-mr-trino", [0, 0]),
    ("parquet-cpp-arrow", [12, 0]),
    ("DuckDB", [1, 0]),
    ("parquet-rs", [54, 0]),
    ("datafusion", [45, 0]),
];
/// Polars once wrote through this library, which got even the bounds of integers wrong.
const UNRELIABLE_WRITER: &str = "Arrow2";
/// The library that the versions of Crossdock wrote with whose loads did not check statistics.
const EARLIER_OWN_WRITER: &str = "parquet-rs version 60.";

#[derive(Clone, Copy, Debug, PartialEq, PartialOrd)]
pub(crate) enum Trust {
    Nothing,
    /// Only the bounds of signed integers, dates and times are believed.
    SignedIntegers,
    /// The writer has no known fault.
    Reliable,
    /// Crossdock has computed the statistics, or compared them with the values.
    Checked,
}

impl Trust {
    /// For a file that has not passed through Crossdock.
    pub fn in_writer_of(metadata: &ParquetMetaData) -> Self {
        Self::in_writer(metadata.file_metadata().created_by().unwrap_or_default())
    }

    /// `created_by` is such as `DuckDB version v1.4.3 (build d1dc88f950)`.
    fn in_writer(created_by: &str) -> Self {
        if created_by.starts_with(UNRELIABLE_WRITER) {
            return Self::Nothing;
        }
        let Some((name, version)) = created_by.split_once(" version ") else { return Self::SignedIntegers };
        let numbers = version.trim_start_matches('v').split(|letter: char| !letter.is_ascii_digit());
        let numbers: Vec<u32> = numbers.map_while(|number| number.parse().ok()).collect();
        let is_reliable =
            RELIABLE_WRITERS.iter().any(|(known, first)| *known == name && numbers[..] >= first[..]);
        if is_reliable { Self::Reliable } else { Self::SignedIntegers }
    }

    /// For a file that an earlier version of Crossdock either wrote, or copied without a check. A load that added
    /// columns to a file signed it too, but left the copied chunks without an offset index.
    pub fn in_earlier_file(metadata: &ParquetMetaData) -> Self {
        let writer = metadata.file_metadata().created_by().unwrap_or_default();
        let mut chunks = metadata.row_groups().iter().flat_map(|group| group.columns());
        let is_ours = writer.starts_with(EARLIER_OWN_WRITER)
            && chunks.all(|chunk| chunk.offset_index_offset().is_some());
        if is_ours { Self::Checked } else { Self::Nothing }
    }

    /// Whether counts of nulls and NaNs, and Bloom filters, are believed.
    pub fn covers_counts_and_filters(self) -> bool {
        self >= Self::Reliable
    }

    pub fn covers_bounds_of(self, chunk: &ColumnChunkMetaData) -> bool {
        use PhysicalType::*;
        let is_decimal = chunk.column_descr().converted_type() == ConvertedType::DECIMAL;
        let is_unsigned = chunk.column_descr().sort_order() == SortOrder::UNSIGNED;
        // The first fields for bounds compared everything as signed, bytes included.
        let is_deprecated = chunk.statistics().is_some_and(|found| {
            found.is_min_max_deprecated() && found.min_bytes_opt().or(found.max_bytes_opt()).is_some()
        });
        match (self, chunk.column_type()) {
            (Self::Checked, _) => true,
            (Self::Reliable, BYTE_ARRAY) => !is_decimal && !is_deprecated,
            (Self::Reliable, FIXED_LEN_BYTE_ARRAY) => !is_deprecated,
            (Self::Reliable, _) => !(is_unsigned && is_deprecated),
            (Self::SignedIntegers, INT32 | INT64) => !is_decimal && !is_unsigned,
            (Self::SignedIntegers | Self::Nothing, _) => false,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_is_known_by_its_name_and_version() {
        for (created_by, expected) in [
            ("parquet-mr version 1.15.2 (build 859eac165b)", Trust::Reliable),
            ("parquet-mr version 1.9.0-cdh6 (build x)", Trust::SignedIntegers),
            ("parquet-mr-trino version 476 (build n/a)", Trust::Reliable),
            ("parquet-cpp-arrow version 21.0.0", Trust::Reliable),
            ("parquet-cpp-arrow version 9.0.0", Trust::SignedIntegers),
            ("parquet-cpp version 1.5.1-SNAPSHOT", Trust::SignedIntegers),
            ("DuckDB version v1.4.3 (build d1dc88f950)", Trust::Reliable),
            ("DuckDB", Trust::SignedIntegers),
            ("Polars", Trust::SignedIntegers),
            ("", Trust::SignedIntegers),
            ("Arrow2 - Native Rust implementation of Arrow", Trust::Nothing),
        ] {
            assert_eq!(Trust::in_writer(created_by), expected, "{created_by}");
        }
    }
}
