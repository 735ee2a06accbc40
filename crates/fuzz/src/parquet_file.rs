//! Another program's Parquet file: its footer, its statistics and indexes, and every column.

use arrow::array::RecordBatch;
use crossdock_batch::flattened;
use crossdock_datafile::Reader;
use crossdock_expression::canonical_type;
use crossdock_plan::{BinaryOperator, Expression, FileSplit, Scan, SourceId, TableColumn, TableRef};
use crossdock_protocol::{FileId, Result};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use parquet::arrow::ArrowWriter;
use parquet::arrow::arrow_writer::ArrowWriterOptions;
use parquet::basic::Compression;
use parquet::file::properties::{WriterProperties, WriterVersion};

use crate::rows;

const PATH: &str = "tables/file";
const MEMORY_BYTES: usize = 64 << 20;
/// A few bytes may rightly stand for billions of rows.
const MAX_BATCHES: usize = 4;

pub fn seeds() -> Vec<Vec<u8>> {
    let styles = [
        (Compression::UNCOMPRESSED, WriterVersion::PARQUET_1_0, true),
        (Compression::UNCOMPRESSED, WriterVersion::PARQUET_1_0, false),
        (Compression::UNCOMPRESSED, WriterVersion::PARQUET_2_0, false),
        (Compression::SNAPPY, WriterVersion::PARQUET_2_0, true),
        (Compression::ZSTD(Default::default()), WriterVersion::PARQUET_1_0, true),
    ];
    let mut seeds = Vec::new();
    for column in rows::columns() {
        let batch = RecordBatch::try_from_iter([("c", column)]).unwrap();
        for (codec, version, has_dictionary) in styles {
            let properties = WriterProperties::builder()
                .set_compression(codec)
                .set_writer_version(version)
                .set_dictionary_enabled(has_dictionary)
                .set_bloom_filter_max_ndv(8)
                .set_write_batch_size(40)
                .set_data_page_row_count_limit(40);
            let options =
                ArrowWriterOptions::new().with_properties(properties.build()).with_skip_arrow_metadata(true);
            let mut writer = ArrowWriter::try_new_with_options(Vec::new(), batch.schema(), options).unwrap();
            writer.write(&batch).unwrap();
            seeds.push(writer.into_inner().unwrap());
        }
    }
    seeds
}

pub fn run(input: &[u8]) -> bool {
    read(input).is_ok()
}

pub fn scan_of(columns: Vec<TableColumn>) -> Scan {
    let table = TableRef::current("public", "t");
    Scan {
        source: SourceId(0),
        table,
        files: Default::default(),
        output: (0..columns.len()).collect(),
        columns,
        filter: None,
    }
}

fn read(input: &[u8]) -> Result<()> {
    let resources = Resources::standalone(MEMORY_BYTES);
    let storage = Storage::in_memory();
    resources.wait(storage.put(PATH, input.to_vec().into()))?;
    let file = FileId::unique(storage.url_of(PATH), input.len() as u64);
    let reader = Reader::new(storage, 1 << 20);
    let footer = resources.wait(reader.footer(&file))?;
    let columns = (1..)
        .zip(footer.fields())
        .map(|(id, field)| TableColumn::new(id, field.name(), canonical_type(field.data_type())));
    let mut scan = scan_of(columns.collect());
    scan.columns.iter().for_each(|column| _ = footer.bounds(column));

    let read = |scan: &Scan| {
        let batches =
            reader.scan(scan, vec![FileSplit::whole(file.clone(), 0)], Vec::new(), resources.clone())?;
        flattened(batches)
            .take(MAX_BATCHES)
            .map(|batch| batch.inspect(rows::check_valid))
            .collect::<Result<Vec<_>>>()
    };
    let batches = read(&scan)?;
    // A filter brings in the page indexes, the Bloom filters, and the decoding of only some rows.
    if let Some(values) = batches.first().and_then(|batch| batch.columns().first())
        && !values.data_type().is_nested()
        && footer.rows() < 1 << 16
    {
        let last = datafusion_common::ScalarValue::try_from_array(values, values.len() - 1)?;
        let column = Expression::column(0, values.data_type().clone());
        scan.filter = Some(Expression::predicate(column, BinaryOperator::Equal, Expression::literal(last)));
        read(&scan)?;
    }
    Ok(())
}
