//! `crossdock load`: appends files to a table as one new version.

mod client;
mod csv;
mod csv_parts;
mod encoding;
mod hive;
mod input;
mod json;
mod parquet;
mod send;
mod store;
mod text_file;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use anyhow::{Context, Result, bail};
use clap::Args;
use crossdock_catalog::{is_hidden, refuse_table_formats};
use crossdock_plan::TableColumn;
use crossdock_protocol::Secret;
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::{HumanBytes, HumanCount};
use parking_lot::Mutex;
use tokio::task::spawn_blocking;

use self::client::Load;
use self::csv_parts::Part;
use self::hive::Folders;
use self::input::Input;
use self::send::{Sender, Upload};
pub use self::text_file::Reading;
use self::text_file::{STANDARD_INPUT, TextFile};
use crate::{local::Target, process, progress, settings};

const MAX_FILES_AT_ONCE: usize = 32;
/// Stops a loop of symbolic links.
const DEEPEST_FOLDER: usize = 32;

#[derive(Args)]
pub struct Options {
    /// The coordinator's HTTP address, such as http://10.0.0.1:8080 [default: the running local cluster]
    #[arg(long, env = settings::SERVER_VARIABLE, value_name = "URL", value_parser = parse_server)]
    server: Option<String>,
    /// Logs in with the password in CROSSDOCK_PASSWORD
    #[arg(long, env = "CROSSDOCK_USER", default_value = "admin")]
    user: String,
    /// TABLE or SCHEMA.TABLE, which is created if it does not exist
    table: String,
    /// Parquet, CSV or JSON files, folders of them, or - for standard input. Text may be compressed with gzip or zstd
    #[arg(required = true, value_name = "FILE_OR_FOLDER")]
    paths: Vec<PathBuf>,
    // Saves trying the store first, a gain that was not measured. Off because the coordinator limits such a
    // load, to 264 MB/s when last timed. Turn it on if this machine must not, or can only slowly, reach the
    // store. See journal/data-in-place.md.
    /// Send the files through the coordinator. That also happens by itself if the store cannot be reached from here
    #[arg(long)]
    through_coordinator: bool,
    #[command(flatten)]
    reading: Reading,
    #[command(flatten)]
    local: Target,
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
    pub through_coordinator: bool,
}

pub fn run(options: Options) -> Result<()> {
    let login = match options.local.unless_local(options.server, settings::SERVER_VARIABLE)? {
        Some(server) => Login {
            server,
            user: options.user,
            password: settings::required_password()?,
            through_coordinator: false,
        },
        None => options.local.access("--server")?.login(options.user),
    };
    let login = Login { through_coordinator: options.through_coordinator, ..login };
    // Each compressed file is unpacked into a temporary one, which stays open.
    process::raise_open_file_limit()?;
    let runtime = tokio::runtime::Runtime::new()?;
    let outcome = runtime.block_on(load(&login, &options.table, &options.paths, &options.reading));
    runtime.shutdown_background();
    process::say(outcome?);
    Ok(())
}

/// Returns a line that says what was loaded, once that is durable.
pub async fn load(login: &Login, table: &str, paths: &[PathBuf], reading: &Reading) -> Result<String> {
    let mut files = Vec::new();
    for path in paths {
        let before = files.len();
        collect(path, 0, &mut files).with_context(|| format!("cannot read {}", path.display()))?;
        if files.len() == before {
            bail!("{} holds no files to load", path.display());
        }
    }
    refuse_table_formats(files.iter().map(|file| file.path.as_path()))?;
    let load = Load::begin(login, table).await?;
    let (text_files, parquet_files): (Vec<_>, Vec<_>) =
        files.iter().cloned().partition(|file| reading.is_text(&file.path));
    let names: Vec<_> = load.columns.iter().flatten().map(|column| column.name.clone()).collect();
    let text_reading = reading.clone();
    let open = move |Input { path, .. }: &Input| {
        let file = TextFile::open(path, &text_reading, &names).map(Arc::new);
        file.with_context(|| format!("cannot load {}", path.display()))
    };
    let text_files = spawn_blocking(move || in_parallel(&text_files, open)).await??;
    if load.columns.is_none()
        && let Some(name) = text_files.first().and_then(|file| csv::name_like_a_value(file))
    {
        process::warn(format!(
            "a column will be called \"{name}\". If the first line is a row, use --no-header"
        ));
    }
    let text_bytes = text_files.iter().map(|file| file.bytes.end - file.bytes.start);
    let bytes = parquet_files.iter().map(|file| file.bytes).chain(text_bytes).sum();
    let bar = progress::bar("Loading", bytes);
    let parquet_paths: Vec<_> = parquet_files.into_iter().map(|file| file.path).collect();
    let csv_parts = spawn_blocking(move || csv_parts::cut(&text_files)).await??;
    let folders = Folders::below(paths);
    let (columns, folders) = match &load.columns {
        Some(columns) => (columns.clone(), folders),
        None => {
            let (paths, parts) = (parquet_paths.clone(), csv_parts.clone());
            spawn_blocking(move || infer_columns(&paths, &parts, folders)).await??
        }
    };
    // The first file defines a new table, so it must not race others that may have different columns.
    let first_goes_alone = load.columns.is_none() && !parquet_paths.is_empty();
    let mut uploads: Vec<_> = parquet_paths.into_iter().map(Upload::Parquet).collect();
    let csv_position = if reading.is_text(&files[0].path) { 0 } else { uploads.len() };
    uploads.splice(csv_position..csv_position, csv_parts.into_iter().map(Upload::Csv));

    let sender = Sender {
        load: &load,
        columns: &columns,
        folders: &folders,
        drops_nanoseconds: reading.drop_nanoseconds,
        bar: &bar,
    };
    let mut sends = uploads.iter().enumerate().map(|(number, upload)| sender.send(number, upload));
    if first_goes_alone && let Some(first) = sends.next() {
        first.await?;
    }
    let at_once = (process::cores() as usize).clamp(2, MAX_FILES_AT_ONCE);
    stream::iter(sends).buffer_unordered(at_once).try_collect::<()>().await?;
    files.iter().try_for_each(Input::check_unchanged)?;
    let rows = load.commit(uploads.len()).await?;
    let plural = if files.len() == 1 { "" } else { "s" };
    Ok(format!(
        "Loaded {} rows into {table} from {} file{plural}, {}",
        HumanCount(rows),
        files.len(),
        HumanBytes(bytes)
    ))
}

/// The columns of a new table, and those of them that folders give.
fn infer_columns(
    parquet_paths: &[PathBuf],
    csv_parts: &[Part],
    folders: Folders,
) -> Result<(Vec<TableColumn>, Folders)> {
    let paths = parquet_paths.iter().chain(csv_parts.iter().map(|part| &part.file.path));
    let folders = folders.with_columns_of(paths.map(PathBuf::as_path));
    let columns = match (parquet_paths, csv_parts) {
        ([first, ..], []) => parquet::infer_columns(first, &folders)
            .with_context(|| format!("cannot load {}", first.display()))?,
        _ => csv::infer_columns(csv_parts, &folders)?,
    };
    Ok((columns, folders))
}

/// Applies `work` to each item, on all cores. The results, or the first error, come in the items' order.
fn in_parallel<Item: Sync, T: Send>(
    items: &[Item],
    work: impl Fn(&Item) -> Result<T> + Sync,
) -> Result<Vec<T>> {
    let next = AtomicUsize::new(0);
    let results = Mutex::new(BTreeMap::new());
    std::thread::scope(|scope| {
        for _ in 0..items.len().min(process::cores() as usize) {
            scope.spawn(|| {
                loop {
                    let position = next.fetch_add(1, Relaxed);
                    let Some(item) = items.get(position) else { return };
                    let result = work(item);
                    if result.is_err() {
                        next.store(items.len(), Relaxed);
                    }
                    results.lock().insert(position, result);
                }
            });
        }
    });
    results.into_inner().into_values().collect()
}

/// Takes a folder's files in order of name, except hidden ones and markers such as `_SUCCESS`.
fn collect(path: &Path, depth: usize, files: &mut Vec<Input>) -> Result<()> {
    if path == Path::new(STANDARD_INPUT) {
        files.push(Input::new(path, None));
        return Ok(());
    }
    let metadata = std::fs::metadata(path)?;
    if !metadata.is_dir() {
        files.push(Input::new(path, Some(&metadata)));
        return Ok(());
    }
    if depth == DEEPEST_FOLDER {
        bail!("its folders are nested more than {DEEPEST_FOLDER} deep");
    }
    let mut names =
        std::fs::read_dir(path)?.map(|entry| Ok(entry?.file_name())).collect::<Result<Vec<_>>>()?;
    names.retain(|name| !is_hidden(&name.to_string_lossy(), path.join(name).is_dir()));
    names.sort();
    names.iter().try_for_each(|name| collect(&path.join(name), depth + 1, files))
}
