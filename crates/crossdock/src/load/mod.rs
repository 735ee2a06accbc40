//! `crossdock load`: appends files to a table as one new version.
//!
//! Every Parquet file is read to its end here before it is sent. The coordinator looks only at footers,
//! and a damaged page that got into a table would fail its queries from then on.

mod client;
mod csv;
mod hive;
mod infer;

use std::fs::File;
use std::io::{BufWriter, Write};
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail};
use clap::Args;
use client::Load;
use crossdock_plan::TableColumn;
use crossdock_protocol::Secret;
use futures::{FutureExt, StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, HumanCount, ProgressBar};
use parquet::arrow::arrow_reader::ParquetRecordBatchReaderBuilder;
use parquet::errors::ParquetError;
use parquet::file::metadata::ParquetMetaData;
use tokio::sync::mpsc;
use tokio_util::io::ReaderStream;

use crate::{local::Home, progress, settings};

const CHUNK_BYTES: usize = 1 << 20;
const MOST_FILES_AT_ONCE: usize = 16;
/// Stops a loop of symbolic links.
const DEEPEST_FOLDER: usize = 32;

#[derive(Args)]
pub struct Options {
    /// The coordinator's HTTP address, such as http://10.0.0.1:8080 [default: the running local cluster]
    #[arg(long, env = "CROSSDOCK_SERVER", value_name = "URL", value_parser = parse_server)]
    server: Option<String>,
    /// Logs in with the password in CROSSDOCK_PASSWORD
    #[arg(long, env = "CROSSDOCK_USER", default_value = "admin")]
    user: String,
    /// TABLE or SCHEMA.TABLE, which is created if it does not exist
    table: String,
    /// Parquet or CSV files, or folders of them. A CSV file ends in .csv or .tsv, and its first line names its columns
    #[arg(required = true, value_name = "FILE_OR_FOLDER")]
    paths: Vec<PathBuf>,
    #[command(flatten)]
    home: Home,
}

fn parse_server(text: &str) -> Result<String> {
    if !text.starts_with("http://") && !text.starts_with("https://") {
        bail!("it must begin with http:// or https://");
    }
    Ok(text.into())
}

/// A coordinator, and who we are to it.
pub struct Login {
    pub server: String,
    pub user: String,
    pub password: Secret,
}

pub fn run(options: Options) -> Result<()> {
    let login = match options.server {
        Some(server) => Login { server, user: options.user, password: settings::required_password()? },
        None => options.home.running_cluster("--server")?.login(options.user),
    };
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(load(&login, &options.table, &options.paths));
    runtime.shutdown_background();
    println!("{}", outcome?);
    Ok(())
}

/// Returns a line that says what was loaded, once that is durable.
pub async fn load(login: &Login, table: &str, paths: &[PathBuf]) -> Result<String> {
    let mut files = Vec::new();
    for path in paths {
        let before = files.len();
        collect(path, 0, &mut files).with_context(|| format!("cannot read {}", path.display()))?;
        if files.len() == before {
            bail!("{} holds no files to load", path.display());
        }
    }
    let bytes = files.iter().map(|(_, bytes)| bytes).sum();
    let bar = progress::bar("Loading", bytes);
    let load = Load::begin(login, table).await?;
    let columns = match &load.columns {
        Some(columns) => columns.clone(),
        None => {
            let paths = files.iter().map(|(path, _)| path.clone()).collect();
            tokio::task::spawn_blocking(|| infer_columns(paths)).await??
        }
    };
    let mut sends = files.iter().enumerate().map(|(number, (path, _))| {
        let sent = match csv::is_csv(path) {
            true => send_csv(&load, number, path, &columns, &bar).left_future(),
            false => send_parquet(&load, number, path, &columns, &bar).right_future(),
        };
        async move { sent.await.with_context(|| format!("cannot load {}", path.display())) }
    });
    // The first file defines a new table, so it must not race the others.
    if load.columns.is_none()
        && let Some(first) = sends.next()
    {
        first.await?;
    }
    let at_once = std::thread::available_parallelism().map_or(2, usize::from).clamp(2, MOST_FILES_AT_ONCE);
    stream::iter(sends).buffer_unordered(at_once).try_collect::<()>().await?;
    let rows = load.commit(files.len()).await?;
    let plural = if files.len() == 1 { "" } else { "s" };
    Ok(format!(
        "Loaded {} rows into {table} from {} file{plural}, {}",
        HumanCount(rows),
        files.len(),
        HumanBytes(bytes)
    ))
}

/// Those of a new table that no Parquet footer gives.
fn infer_columns(mut paths: Vec<PathBuf>) -> Result<Vec<TableColumn>> {
    if !paths.iter().any(|path| csv::is_csv(path)) {
        return Ok(hive::infer_columns(&paths));
    }
    paths.retain(|path| csv::is_csv(path));
    csv::infer_columns(&paths)
}

/// Takes a folder's files in order of name, except hidden ones and markers such as `_SUCCESS`.
fn collect(path: &Path, depth: usize, files: &mut Vec<(PathBuf, u64)>) -> Result<()> {
    let metadata = std::fs::metadata(path)?;
    if !metadata.is_dir() {
        files.push((path.to_owned(), metadata.len()));
        return Ok(());
    }
    if depth == DEEPEST_FOLDER {
        bail!("its folders are nested more than {DEEPEST_FOLDER} deep");
    }
    let mut names =
        std::fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.retain(|name| !name.to_string_lossy().starts_with(['.', '_']));
    names.sort();
    names.iter().try_for_each(|name| collect(&path.join(name), depth + 1, files))
}

async fn send_csv(
    load: &Load<'_>,
    number: usize,
    path: &Path,
    columns: &[TableColumn],
    bar: &ProgressBar,
) -> Result<()> {
    let (path, columns, bar) = (path.to_owned(), columns.to_vec(), bar.clone());
    send_converted(load, number, move |output| csv::convert(&path, &columns, output, &bar)).await
}

async fn send_converted(
    load: &Load<'_>,
    number: usize,
    convert: impl FnOnce(BufWriter<Pipe>) -> Result<()> + Send + 'static,
) -> Result<()> {
    let (output, mut input) = mpsc::channel(2);
    let conversion =
        tokio::task::spawn_blocking(|| convert(BufWriter::with_capacity(CHUNK_BYTES, Pipe(output))));
    let chunks = stream::poll_fn(move |context| input.poll_recv(context)).map(anyhow::Ok);
    let sent = load.upload(number, reqwest::Body::wrap_stream(chunks)).await;
    // Each side's failure breaks the other, so report the cause and not its echo.
    match conversion.await? {
        Err(error) if !error.is::<ParquetError>() => Err(error),
        converted => sent.and(converted),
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

async fn send_parquet(
    load: &Load<'_>,
    number: usize,
    path: &Path,
    columns: &[TableColumn],
    bar: &ProgressBar,
) -> Result<()> {
    let checked = path.to_owned();
    let footer =
        tokio::task::spawn_blocking(move || check_parquet(&checked)).await.context("it is damaged")??;
    if let Some(values) = hive::missing_values(path, &footer, columns)? {
        let (file, bar) = (File::open(path)?, bar.clone());
        let widen = move |output| hive::widen(&file, &footer, &values, bar.wrap_write(output));
        return send_converted(load, number, widen).await;
    }
    let bar = bar.clone();
    let chunks = ReaderStream::with_capacity(tokio::fs::File::open(path).await?, CHUNK_BYTES);
    load.upload(
        number,
        reqwest::Body::wrap_stream(chunks.inspect_ok(move |chunk| bar.inc(chunk.len() as u64))),
    )
    .await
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
