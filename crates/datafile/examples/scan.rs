//! Times a scan of Parquet files on one thread, from memory, so that only decoding is measured.
//!
//!     cargo run --release -p crossdock-datafile --example scan -- COLUMN[=VALUE],... FILE...
//!
//! A column with a value is a filter. The others are read.

use std::time::Instant;

use crossdock_datafile::Reader;
use crossdock_expression::canonical_type;
use crossdock_plan::{BinaryOperator, Expression, Scan, SourceId, TableColumn, TableRef};
use crossdock_resources::Resources;
use crossdock_storage::Storage;
use datafusion_common::ScalarValue;

#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

type Result<T> = std::result::Result<T, Box<dyn std::error::Error>>;

fn main() -> Result<()> {
    let mut arguments = std::env::args().skip(1);
    let wanted = arguments.next().ok_or("usage: scan COLUMN[=VALUE],... FILE...")?;
    let (storage, resources) = (Storage::in_memory(), Resources::standalone(400 << 20));
    let reader = Reader::new(storage.clone(), 64 << 20);
    let (mut rows, mut seconds) = (0, 0.0);
    for (number, file) in arguments.enumerate() {
        let (path, bytes) = (format!("tables/{number}"), std::fs::read(file)?);
        let file = crossdock_protocol::FileId::unique(storage.url_of(&path), bytes.len() as u64);
        resources.wait(storage.put(&path, bytes.into()))?;
        let footer = resources.wait(reader.footer(&file))?;
        let scan = scan_of(&wanted, footer.fields())?;
        let start = Instant::now();
        for batch in reader.scan(
            &scan,
            vec![crossdock_plan::FileSplit::whole(file, 0)],
            Vec::new(),
            resources.clone(),
        )? {
            rows += batch?.rows();
        }
        seconds += start.elapsed().as_secs_f64();
        resources.wait(storage.delete(&path))?;
    }
    let usage = resources.usage();
    println!(
        "{rows} of {} rows in {seconds:.3} s, {} MiB reserved",
        usage.input_rows,
        usage.peak_memory_bytes >> 20
    );
    Ok(())
}

fn scan_of(wanted: &str, fields: &arrow::datatypes::Fields) -> Result<Scan> {
    let (mut columns, mut predicates, mut output) = (Vec::new(), Vec::new(), Vec::new());
    for (index, part) in wanted.split(',').enumerate() {
        let (name, value) = part.split_once('=').map_or((part, None), |(name, value)| (name, Some(value)));
        let (position, field) = fields.find(name).ok_or(format!("there is no column {name}"))?;
        let data_type = canonical_type(field.data_type());
        columns.push(TableColumn::new(position as i32 + 1, name, data_type.clone()));
        let Some(value) = value else {
            output.push(index);
            continue;
        };
        let value = Expression::literal(ScalarValue::from(value).cast_to(&data_type)?);
        predicates.push(Expression::predicate(
            Expression::column(index, data_type),
            BinaryOperator::Equal,
            value,
        ));
    }
    let table = TableRef::current("", "");
    Ok(Scan {
        source: SourceId(0),
        table,
        files: Default::default(),
        columns,
        filter: Expression::all_of(predicates),
        output,
    })
}
