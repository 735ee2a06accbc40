//! Sends one file of a load, as Parquet.
//!
//! Every Parquet file is read to its end here before it is sent. The coordinator looks only at footers,
//! and a damaged page that got into a table would fail its queries from then on.

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::Path;
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use crossdock_plan::TableColumn;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaData;
use reqwest::Body;
use tokio::sync::mpsc;
use tokio::task::spawn_blocking;
use tokio_util::io::ReaderStream;

use super::client::Load;
use super::{csv, hive};

const CHUNK_BYTES: usize = 1 << 20;

pub struct Sender<'a> {
    pub load: &'a Load<'a>,
    /// Those of the table, as far as they are known before the first file has been sent.
    pub columns: &'a [TableColumn],
    pub bar: &'a ProgressBar,
}

impl Sender<'_> {
    pub async fn send(&self, number: usize, path: &Path) -> Result<()> {
        let sent = match csv::is_csv(path) {
            true => self.send_csv(number, path).await,
            false => self.send_parquet(number, path).await,
        };
        sent.with_context(|| format!("cannot load {}", path.display()))
    }

    async fn send_csv(&self, number: usize, path: &Path) -> Result<()> {
        let (path, columns, bar) = (path.to_owned(), self.columns.to_vec(), self.bar.clone());
        self.send_converted(number, move |output| csv::convert(&path, &columns, output, &bar)).await
    }

    async fn send_parquet(&self, number: usize, path: &Path) -> Result<()> {
        let (checked, bar) = (path.to_owned(), self.bar.clone());
        let footer = spawn_blocking(move || check_parquet(&checked)).await.context("it is damaged")??;
        if let Some(values) = hive::missing_values(path, &footer, self.columns)? {
            let file = File::open(path)?;
            let widen = move |output| hive::widen(&file, &footer, &values, bar.wrap_write(output));
            return self.send_converted(number, widen).await;
        }
        let chunks = ReaderStream::with_capacity(tokio::fs::File::open(path).await?, CHUNK_BYTES);
        let chunks = chunks.inspect_ok(move |chunk| bar.inc(chunk.len() as u64));
        self.load.upload(number, Body::wrap_stream(chunks)).await
    }

    /// Uploads what `convert` writes, while it writes.
    async fn send_converted(
        &self,
        number: usize,
        convert: impl FnOnce(BufWriter<Pipe>) -> Result<()> + Send + 'static,
    ) -> Result<()> {
        let (output, mut input) = mpsc::channel(2);
        let conversion = spawn_blocking(|| convert(BufWriter::with_capacity(CHUNK_BYTES, Pipe(output))));
        let chunks = stream::poll_fn(move |context| input.poll_recv(context)).map(anyhow::Ok);
        let sent = self.load.upload(number, Body::wrap_stream(chunks)).await;
        // Each side's failure breaks the other, so report the cause and not its echo.
        match conversion.await? {
            Err(error) if !error.is::<ParquetError>() => Err(error),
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
            .map_err(|_| std::io::ErrorKind::BrokenPipe.into())
    }

    fn flush(&mut self) -> std::io::Result<()> {
        Ok(())
    }
}

fn check_parquet(path: &Path) -> Result<Arc<ParquetMetaData>> {
    let builder = ParquetRecordBatchReaderBuilder::try_new(File::open(path)?);
    let builder = builder.context("it is not a Parquet file, or its footer is damaged")?;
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
