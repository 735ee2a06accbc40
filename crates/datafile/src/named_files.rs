//! Finds out which data files a position delete file names, from its rows and not from anyone's statistics.

use std::sync::Arc;

use arrow::array::AsArray;
use arrow::compute::{cast, max_string_view, min_string_view};
use arrow::datatypes::DataType;
use bytes::Bytes;
use crossdock_plan::DeleteFile;
use crossdock_protocol::{ErrorKind, Result};
use parquet::arrow::ProjectionMask;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;

use crate::Footer;

impl Footer {
    /// The least and the greatest URL in a position delete file, which is given `whole`. `None` if it has no rows.
    pub fn range_of_named_files(&self, whole: Bytes) -> Result<Option<(Arc<str>, Arc<str>)>> {
        let damaged = || ErrorKind::Corrupt.with("a position delete file has no readable paths");
        let field = self.locate(&DeleteFile::position_columns()[0]).ok_or_else(damaged)?;
        let paths = ProjectionMask::roots(self.arrow.parquet_schema(), [field]);
        let builder = ParquetRecordBatchReaderBuilder::new_with_metadata(whole, self.arrow.clone());
        let mut range: Option<(Arc<str>, Arc<str>)> = None;
        for batch in builder.with_projection(paths).build().map_err(|_| damaged())? {
            let urls = cast(batch?.column(0), &DataType::Utf8View)?;
            let urls = urls.as_string_view();
            if let Some((least, greatest)) = min_string_view(urls).zip(max_string_view(urls)) {
                let (first, last) = range.as_ref().map_or((least, greatest), |(first, last)| (first, last));
                range = Some((first.min(least).into(), last.max(greatest).into()));
            }
        }
        Ok(range)
    }
}
