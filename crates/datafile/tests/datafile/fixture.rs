//! Random tables, and the plumbing to store and scan them.

use std::sync::Arc;

use arrow::array::*;
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::{DataType, Int32Type};
use crossdock_batch::{BatchStream, flattened};
use crossdock_datafile::Reader;
use crossdock_expression::{Evaluator, canonical_type, cast};
use crossdock_plan::*;
use crossdock_protocol::Result;
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use datafusion_common::ScalarValue;
use parquet::arrow::ArrowWriter;
use parquet::file::properties::WriterPropertiesBuilder;
use rand::prelude::*;

pub const ROOMY: usize = 400 << 20;

/// One column of each kind that a decoder treats differently, with runs, nulls and long values.
pub fn random_rows(seed: u64, rows: usize) -> RecordBatch {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut draw = |spread: i64, null_share: f64| -> Vec<Option<i64>> {
        let mut last = None;
        let mut next = |_| {
            if random.random_bool(0.6) {
                last = (!random.random_bool(null_share)).then(|| random.random_range(-spread..=spread));
            }
            last
        };
        (0..rows).map(&mut next).collect()
    };
    fn column<T, A: FromIterator<Option<T>> + Array + 'static>(
        values: Vec<Option<i64>>,
        make: impl Fn(i64) -> T,
    ) -> ArrayRef {
        Arc::new(values.into_iter().map(|value| value.map(&make)).collect::<A>())
    }
    let decimals = |values: Vec<Option<i64>>, precision| -> ArrayRef {
        let values: Decimal128Array = values.into_iter().map(|value| value.map(i128::from)).collect();
        Arc::new(values.with_precision_and_scale(precision, 2).unwrap())
    };
    let float = |value: i64| match value {
        7 => f64::NAN,
        8 => -0.0,
        _ => value as f64 / 4.0,
    };
    let lists = draw(5, 0.2).into_iter().map(|length| length.map(|length| (0..length as i32).map(Some)));
    let columns: Vec<(&str, ArrayRef)> = vec![
        ("id", Arc::new(Int64Array::from_iter_values(0..rows as i64))),
        ("small", column::<_, Int32Array>(draw(20, 0.1), |value| value as i32)),
        ("wide", column::<_, Int64Array>(draw(i64::MAX / 2, 0.0), |value| value)),
        ("rare", column::<_, Int64Array>(draw(3000, 0.97), |value| value)),
        ("nothing", column::<_, Int32Array>(draw(1, 1.0), |value| value as i32)),
        ("tiny", column::<_, Int8Array>(draw(100, 0.1), |value| value as i8)),
        ("unsigned", column::<_, UInt32Array>(draw(1 << 31, 0.1), |value| value as u32)),
        ("float", column::<_, Float64Array>(draw(300, 0.1), float)),
        ("flag", column::<_, BooleanArray>(draw(1, 0.1), |value| value > 0)),
        ("day", column::<_, Date32Array>(draw(500, 0.0), |value| value as i32)),
        (
            "time",
            Arc::new(TimestampMillisecondArray::from_iter_values(
                (0..rows as i64).map(|row| (row - 900) * 1_700_000),
            )),
        ),
        ("price", decimals(draw(9_999_999, 0.3), 9)),
        ("amount", decimals(draw(1 << 50, 0.3), 18)),
        ("total", decimals(draw(1 << 62, 0.3), 30)),
        ("code", column::<_, StringArray>(draw(1 << 40, 0.0), |value| format!("{value:018x}"))),
        ("word", column::<_, StringArray>(draw(30, 0.2), |value| "é".repeat(value.unsigned_abs() as usize))),
        (
            "text",
            column::<_, StringArray>(draw(2000, 0.2), |value| {
                value.to_string().repeat(value.unsigned_abs() as usize % 60)
            }),
        ),
        ("bytes", column::<_, BinaryArray>(draw(1 << 60, 0.2), |value| value.to_le_bytes())),
        ("list", Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

pub fn encode(rows: &RecordBatch, properties: WriterPropertiesBuilder) -> Vec<u8> {
    let mut writer = ArrowWriter::try_new(Vec::new(), rows.schema(), Some(properties.build())).unwrap();
    writer.write(rows).unwrap();
    writer.into_inner().unwrap()
}

pub fn columns_of(rows: &RecordBatch) -> Vec<TableColumn> {
    let fields = (1..).zip(rows.schema_ref().fields());
    fields.map(|(id, field)| TableColumn::new(id, field.name(), canonical_type(field.data_type()))).collect()
}

pub fn scan_of(columns: Vec<TableColumn>, filter: Option<Expression>) -> Scan {
    let table = TableRef::current("public", "t");
    Scan {
        source: SourceId(0),
        table,
        files: TableFiles { trusts_statistics: true, ..TableFiles::default() },
        output: (0..columns.len()).collect(),
        columns,
        filter,
    }
}

pub const PATH: &str = "tables/file";

/// A stored file, and the rows that it was made from.
pub struct File {
    pub rows: RecordBatch,
    pub storage: Storage,
    pub reader: Reader,
    pub whole: FileSplit,
}

impl File {
    pub fn new(rows: &RecordBatch, bytes: Vec<u8>) -> Self {
        let (storage, file_bytes) = (Storage::in_memory(), bytes.len() as u64);
        Resources::standalone(0).wait(storage.put(PATH, bytes.into())).unwrap();
        let whole = FileSplit::whole(crossdock_protocol::FileId::unique(storage.url_of(PATH), file_bytes), 0);
        Self { rows: rows.clone(), reader: Reader::new(storage.clone(), 32 << 20), storage, whole }
    }

    pub fn scan(&self, filter: Option<Expression>) -> Scan {
        scan_of(columns_of(&self.rows), filter)
    }

    pub fn column(&self, name: &str) -> Expression {
        let (index, field) = self.rows.schema_ref().fields().find(name).unwrap();
        Expression::column(index, canonical_type(field.data_type()))
    }

    pub fn read(&self, scan: &Scan, resources: &Resources) -> Result<RecordBatch> {
        gather(scan, self.reader.scan(scan, vec![self.whole.clone()], Vec::new(), resources.clone())?)
    }

    pub fn expected(&self, scan: &Scan) -> RecordBatch {
        let schema = schema_of(scan.columns.iter().map(|column| column.data_type.clone()));
        let columns = self
            .rows
            .columns()
            .iter()
            .zip(&scan.columns)
            .map(|(values, column)| cast(values, &column.data_type).unwrap());
        let mut rows = batch_of(&schema, columns.collect(), self.rows.num_rows()).unwrap();
        if let Some(filter) = &scan.filter {
            rows =
                filter_record_batch(&rows, &Evaluator::new(filter).unwrap().select(&rows).unwrap()).unwrap();
        }
        rows.project(&scan.output).unwrap()
    }

    /// Asserts that the scan is exact, and returns how many rows it looked at.
    pub fn check(&self, scan: &Scan) -> u64 {
        let resources = Resources::standalone(ROOMY);
        let (found, expected) = (self.read(scan, &resources).unwrap(), self.expected(scan));
        assert_eq!(found.num_rows(), expected.num_rows(), "{:?}", scan.filter);
        for (index, (found, expected)) in found.columns().iter().zip(expected.columns()).enumerate() {
            found.to_data().validate_full().unwrap();
            assert!(
                found == expected,
                "{} differs under {:?}",
                scan.columns[scan.output[index]].name,
                scan.filter
            );
        }
        resources.usage().input_rows
    }
}

pub fn gather(scan: &Scan, batches: BatchStream) -> Result<RecordBatch> {
    let schema = schema_of(scan.output.iter().map(|&column| scan.columns[column].data_type.clone()));
    Ok(concat_batches(&schema, &flattened(batches).collect::<Result<Vec<_>>>()?)?)
}

/// `value` is converted to the type of `left`.
pub fn compare(left: Expression, operator: BinaryOperator, value: impl Into<ScalarValue>) -> Expression {
    let value = value.into().cast_to(&left.data_type).unwrap();
    Expression::predicate(left, operator, Expression::literal(value))
}

pub fn apply(kind: ExpressionKind, operands: Vec<Expression>, data_type: DataType) -> Expression {
    Expression { kind, operands, data_type }
}

pub fn text(value: &str) -> Expression {
    Expression::literal(ScalarValue::Utf8View(Some(value.into())))
}
