//! Builds a small table from a list of anything, one named column at a time.

use std::sync::Arc;
use std::time::{Duration, SystemTime};

use arrow::array::{
    Array, ArrayRef, BooleanArray, Float64Array, Int64Array, ListArray, RecordBatch, StringViewArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::Int16Type;
use crossdock_protocol::Result;

pub struct TableBuilder<'a, Row> {
    rows: &'a [Row],
    columns: Vec<(&'static str, ArrayRef, bool)>,
}

impl<'a, Row> TableBuilder<'a, Row> {
    pub fn new(rows: &'a [Row]) -> Self {
        Self { rows, columns: Vec::new() }
    }

    pub fn text<T: ToString>(self, name: &'static str, value: impl Fn(&'a Row) -> T) -> Self {
        self.optional_text(name, |row| Some(value(row)))
    }

    pub fn optional_text<T: ToString>(
        self,
        name: &'static str,
        value: impl Fn(&'a Row) -> Option<T>,
    ) -> Self {
        let array: StringViewArray =
            self.rows.iter().map(|row| value(row).map(|text| text.to_string())).collect();
        self.column(name, array)
    }

    pub fn integer<T: TryInto<i64>>(self, name: &'static str, value: impl Fn(&'a Row) -> T) -> Self {
        let array: Int64Array = self.rows.iter().map(|row| value(row).try_into().ok()).collect();
        self.column(name, array)
    }

    pub fn small_integers(self, name: &'static str, value: impl Fn(&'a Row) -> Option<Vec<i16>>) -> Self {
        let lists = self.rows.iter().map(|row| value(row).map(|list| list.into_iter().map(Some)));
        self.column(name, ListArray::from_iter_primitive::<Int16Type, _, _>(lists))
    }

    pub fn boolean(self, name: &'static str, value: impl Fn(&'a Row) -> bool) -> Self {
        let array: BooleanArray = self.rows.iter().map(|row| Some(value(row))).collect();
        self.column(name, array)
    }

    pub fn float(self, name: &'static str, value: impl Fn(&'a Row) -> Option<f64>) -> Self {
        let array: Float64Array = self.rows.iter().map(value).collect();
        self.column(name, array)
    }

    pub fn seconds<T: Into<Option<Duration>>>(
        self,
        name: &'static str,
        value: impl Fn(&'a Row) -> T,
    ) -> Self {
        self.float(name, |row| value(row).into().map(|duration| duration.as_micros() as f64 / 1e6))
    }

    pub fn time<T: Into<Option<SystemTime>>>(self, name: &'static str, value: impl Fn(&'a Row) -> T) -> Self {
        let microseconds =
            |row| value(row).into()?.duration_since(SystemTime::UNIX_EPOCH).ok()?.as_micros().try_into().ok();
        let array: TimestampMicrosecondArray = self.rows.iter().map(microseconds).collect();
        self.column(name, array.with_timezone("UTC"))
    }

    fn column(mut self, name: &'static str, array: impl Array + 'static) -> Self {
        self.columns.push((name, Arc::new(array), true));
        self
    }

    pub fn finish(self) -> Result<RecordBatch> {
        Ok(RecordBatch::try_from_iter_with_nullable(self.columns)?)
    }
}
