//! Sends one file of a load, as Parquet.
//!
//! Every Parquet file is read to its end here before it is sent. The coordinator looks only at footers,
//! and a damaged page that got into a table would fail its queries from then on. The file is then
//! sent with checksums added, which guard it from there on.

use std::fs::File;
use std::io::{BufReader, BufWriter, Write};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use crossdock_datafile::{ChecksumWriter, check_footer_limits};
use crossdock_plan::TableColumn;
use futures::stream;
use indicatif::ProgressBar;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::file::FOOTER_SIZE;
use parquet::file::metadata::{FooterTail, ParquetMetaData};
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;

use super::client::Load;
use super::csv_parts::Part;
use super::{csv, hive, text_file};

const CHUNK_BYTES: usize = 1 << 20;
/// Encoders pass errors on as text, so this one is known by its words.
const UPLOAD_ENDED: &str = "the upload has ended";

pub struct Sender<'a> {
    pub load: &'a Load<'a>,
    /// Those of the table, as far as they are known before the first file has been sent.
    pub columns: &'a [TableColumn],
    pub bar: &'a ProgressBar,
}

/// What becomes one file of the table.
pub enum Upload {
    Parquet(PathBuf),
    Csv(Part),
}

impl Sender<'_> {
    pub async fn send(&self, number: usize, upload: &Upload) -> Result<()> {
        let (path, sent) = match upload {
            Upload::Csv(part) => (&part.file.path, self.send_csv(number, part.clone()).await),
            Upload::Parquet(path) => (path, self.send_parquet(number, path).await),
        };
        sent.with_context(|| format!("cannot load {}", path.display()))
    }

    async fn send_csv(&self, number: usize, part: Part) -> Result<()> {
        let columns = self.columns.to_vec();
        let bar = self.bar.clone();
        self.send_converted(number, move |output| csv::convert(&part, &columns, output, &bar)).await
    }

    async fn send_parquet(&self, number: usize, path: &Path) -> Result<()> {
        let (checked, bar) = (path.to_owned(), self.bar.clone());
        let footer = spawn_blocking(move || check_parquet(&checked)).await.context("it is damaged")??;
        if let Some(values) = hive::missing_values(path, &footer, self.columns)? {
            let file = File::open(path)?;
            let widen = move |output| hive::widen(&file, &footer, &values, bar.wrap_write(output));
            return self.send_converted(number, widen).await;
        }
        let file = File::open(path)?;
        let copy = move |output| {
            let mut output = ChecksumWriter::new(output);
            std::io::copy(&mut BufReader::with_capacity(CHUNK_BYTES, bar.wrap_read(file)), &mut output)?;
            Ok(output.finish()?)
        };
        self.send_converted(number, copy).await
    }

    /// Uploads what `convert` writes, while it writes.
    async fn send_converted(
        &self,
        number: usize,
        convert: impl FnOnce(BufWriter<Pipe>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (output, mut input) = mpsc::channel(2);
        let conversion = spawn_blocking(|| convert(BufWriter::with_capacity(CHUNK_BYTES, Pipe(output))));
        let chunks = stream::poll_fn(move |context| input.poll_recv(context));
        let sent = self.load.upload(number, chunks).await;
        // Each side's failure breaks the other, so report the cause and not its echo.
        match conversion.await? {
            Err(error) if !format!("{error:#}").contains(UPLOAD_ENDED) => Err(error),
            converted => sent.and(converted),
        }
    }
}

/// From a thread that encodes to the task that uploads.
struct Pipe(mpsc::Sender<Vec<u8>>);

impl Write for Pipe {
    fn write(&mut self, bytes: &[u8]) -> std::io::Result<usize> {
        self.0
            .blocking_send(bytes.to_vec())
            .map(|()| bytes.len())
            .map_err(|_| std::io::Error::other(UPLOAD_ENDED))
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn check_parquet(path: &Path) -> Result<Arc<ParquetMetaData>> {
    const NOT_PARQUET: &str =
        "it is not a Parquet file, or its footer is damaged; --format says what else it is";
    let file = File::open(path)?;
    let mut start = [0; 4];
    if file.read_exact_at(&mut start, 0).is_ok()
        && let Some(kind) = text_file::unreadable_kind(&start)
    {
        bail!("it is {kind}");
    }
    check_footer_limits(&encoded_footer(&file).context(NOT_PARQUET)?)?;
    let builder = ParquetRecordBatchReaderBuilder::try_new(file).context(NOT_PARQUET)?;
    let footer = builder.metadata().clone();
    let promised = footer.file_metadata().num_rows();
    let batches = builder.with_batch_size(4096).build().context("it is damaged")?;
    let rows: usize =
        batches.map(|batch| Ok(batch?.num_rows())).sum::<Result<_>>().context("it is damaged")?;
    if rows as i64 != promised {
        bail!("it is damaged: its footer promises {promised} rows, and it holds {rows}");
    }
    Ok(footer)
}

fn encoded_footer(file: &File) -> Result<Vec<u8>> {
    let end = file.metadata()?.len().checked_sub(FOOTER_SIZE as u64).context("it is too short")?;
    let mut ending = [0; FOOTER_SIZE];
    file.read_exact_at(&mut ending, end)?;
    let length = FooterTail::try_new(&ending)?.metadata_length();
    let start = end.checked_sub(length as u64).context("it is shorter than its footer")?;
    let mut footer = vec![0; length];
    file.read_exact_at(&mut footer, start)?;
    Ok(footer)
}
