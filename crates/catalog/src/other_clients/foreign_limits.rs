//! Keeps values that pass the limit of a `smallint`, a `varchar(n)` or a `char(n)` out of other clients' commits.
//!
//! To those clients the columns are plain integers and strings. No statistic gives the length of a string, so the
//! limited columns of the new files are read. That is done before the commit takes the table's turn, and within the turn
//! only if a limit has changed since.
//!
//! A file may have such a value without giving it to the table: its row may be deleted, or may have been copied from a
//! file that the commit removes. Earlier versions of Crossdock let such rows in.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use arrow::array::{ArrayRef, UInt64Array};
use arrow::compute::take;
use arrow::util::display::array_value_to_string;
use crossdock_expression::{within, within_part};
use crossdock_plan::{
    Extension, FileFormat, FileSplit, InnerLimit, Scan, SourceId, TableColumn, TableFiles, TableRef,
    TypeModifier, has_part,
};
use crossdock_protocol::{Error, ErrorKind, FileId, Result};
use crossdock_resources::{Resources, Scratch};
use crossdock_table_format::files::Files;
use crossdock_table_format::layout::columns_of;
use crossdock_table_format::version::Version;
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{Operation, SnapshotRef, TableMetadata};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;
use xxhash_rust::xxh3::xxh3_128;

use crate::other_clients::foreign_snapshots::{MovedBranch, moved_branches};
use crate::transactions::rollback::check_rows_still_fit;
use crate::{Catalog, Table};

const CONCURRENT_SCANS: usize = 4;
const SCAN_MEMORY_BYTES: usize = 128 << 20;
/// For a column whose pages are too large for that. Its scan runs alone.
const LONE_SCAN_MEMORY_BYTES: usize = 2 << 30;
/// Bounds the memory of all commits together.
static SCANS: Semaphore = Semaphore::const_new(CONCURRENT_SCANS);
/// So many different values that pass a column's limit can be carried over by one commit.
const MAX_MISFITS: usize = 1 << 20;

/// Hashes of values that pass their column's limit.
type Misfits = HashSet<u128>;

/// What the checks of one commit have found, each with the columns that it was checked against.
#[derive(Default)]
pub(crate) struct LimitChecks {
    passed_files: Mutex<HashMap<FileId, Vec<TableColumn>>>,
    /// By the manifest lists from and to which a branch moves, so that no long comparison is repeated within the turn.
    refusals: Mutex<HashMap<(Option<String>, String), Refusal>>,
}

type Refusal = (Vec<TableColumn>, Error);

pub(crate) fn limited_columns(table: &TableMetadata) -> Vec<TableColumn> {
    // No query reads a table that has a type which we do not know.
    let mut columns = columns_of(table, table.current_schema()).unwrap_or_default();
    columns.retain(|column| {
        matches!(column.sql_type.modifier, Some(TypeModifier::Length(_) | TypeModifier::Smallint))
            || inner_lengths(column).next().is_some()
    });
    columns
}

fn inner_lengths(column: &TableColumn) -> impl Iterator<Item = InnerLimit> {
    column.inner_limits().into_iter().filter(|(_, limit)| matches!(limit, TypeModifier::Length(_)))
}

impl Catalog {
    pub(crate) async fn check_limits(
        &self,
        name: &TableRef,
        folder: &str,
        before: &TableMetadata,
        after: &TableMetadata,
        checks: &LimitChecks,
    ) -> Result<()> {
        let columns = &limited_columns(after);
        if columns.is_empty() {
            return Ok(());
        }
        let files = &self.shared.files.for_own_table(folder);
        // A compaction's rows were in the table already.
        let is_new_compaction = |id| {
            before.snapshot_by_id(id).is_none()
                && after.snapshot_by_id(id).is_some_and(|new| new.summary().operation == Operation::Replace)
        };
        for moved in moved_branches(before, after)? {
            if was_current_under_these_limits(before, &moved) && limited_columns(before) == *columns {
                continue;
            }
            let key =
                (moved.from.map(|from| from.manifest_list().to_owned()), moved.to.manifest_list().to_owned());
            if let Some((_, refusal)) = checks.refusals.lock().get(&key).filter(|(then, _)| then == columns) {
                return Err(refusal.clone());
            }
            let mut gained = self.files_gained(after, &moved).await?;
            // A file outside every location cannot be read, by a query either.
            gained.retain(|(file, added_by)| {
                !is_new_compaction(*added_by)
                    && files.admit(&file.url).is_ok()
                    && checks.passed_files.lock().get(file) != Some(columns)
            });
            for column in columns {
                let check = ColumnCheck::new(files, name, column);
                let suspects = check.files_with_misfits(&gained).await?;
                if let Some(url) =
                    Box::pin(check.file_with_new_misfit(suspects, before, after, &moved)).await?
                {
                    let refusal = refusal(&url, column, "a value that does not fit it");
                    checks.refusals.lock().insert(key, (columns.clone(), refusal.clone()));
                    return Err(refusal);
                }
            }
            checks.passed_files.lock().extend(gained.into_iter().map(|(file, _)| (file, columns.clone())));
        }
        Ok(())
    }
}

/// Whether the move is a rollback that `rollback_to_version` would make too. A snapshot that was only staged has not been checked.
fn was_current_under_these_limits(table: &TableMetadata, moved: &MovedBranch) -> bool {
    let id = moved.to.snapshot_id();
    table.snapshot_by_id(id) == Some(moved.to)
        && table.history().iter().any(|entry| entry.snapshot_id == id)
        && check_rows_still_fit(table, moved.to).is_ok()
}

struct ColumnCheck<'a> {
    files: &'a Files,
    /// Reads the one column.
    scan: Scan,
}

impl<'a> ColumnCheck<'a> {
    fn new(files: &'a Files, name: &TableRef, column: &TableColumn) -> Self {
        let scan = Scan {
            source: SourceId(0),
            table: name.clone(),
            files: TableFiles::new(files.storage.access().clone(), FileFormat::Parquet),
            filter: None,
            output: vec![0],
            columns: vec![column.clone()],
        };
        Self { files, scan }
    }

    /// Returns their URLs. Deleted rows count too.
    async fn files_with_misfits(&self, files: &[(FileId, i64)]) -> Result<Vec<Arc<str>>> {
        let checks = files.iter().map(|(file, _)| async move {
            let split = FileSplit::whole(file.clone(), self.files.reader.footer(file).await?.rows());
            Ok(Vec::from_iter((!self.misfits_in(&split, 0).await?.is_empty()).then(|| file.url.clone())))
        });
        stream::iter(checks.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_SCANS).try_concat().await
    }

    /// Returns one of the `suspects` in which the branch would show a misfit that none of its removed files showed.
    async fn file_with_new_misfit(
        &self,
        suspects: Vec<Arc<str>>,
        before: &TableMetadata,
        after: &TableMetadata,
        moved: &MovedBranch<'_>,
    ) -> Result<Option<Arc<str>>> {
        if suspects.is_empty() {
            return Ok(None);
        }
        let new = self.table_at(after, Some(moved.to)).await?;
        let chosen = new.only_files(suspects.into_iter().map(|url| (url, Default::default())).collect());
        let mut removed = None;
        for split in chosen.splits(&self.scan, Vec::new()).await? {
            let shown = self.misfits_in(&split, MAX_MISFITS).await?;
            if !shown.is_empty() && removed.is_none() {
                removed = Some(self.removed_misfits(&self.table_at(before, moved.from).await?, &new).await?);
            }
            if shown.len() > MAX_MISFITS || removed.as_ref().is_some_and(|removed| !shown.is_subset(removed))
            {
                return Ok(Some(split.file.url));
            }
        }
        Ok(None)
    }

    async fn table_at(&self, table: &TableMetadata, snapshot: Option<&SnapshotRef>) -> Result<Table> {
        let version = Version::of_snapshot(self.files, table, snapshot, table.current_schema()).await?;
        Ok(Table::new(Arc::new(version), self.files.clone(), Arc::new(())))
    }

    async fn removed_misfits(&self, old: &Table, new: &Table) -> Result<Misfits> {
        let removed =
            old.without_files(new.data_files(None).await?.into_iter().map(|file| file.url).collect());
        let mut misfits = Misfits::new();
        for split in removed.splits(&self.scan, Vec::new()).await? {
            let Some(room) = MAX_MISFITS.checked_sub(misfits.len()) else { break };
            misfits.extend(self.misfits_in(&split, room).await?);
        }
        Ok(misfits)
    }

    /// Stops once it has found more than `most`.
    async fn misfits_in(&self, split: &FileSplit, most: usize) -> Result<Misfits> {
        for memory_bytes in [SCAN_MEMORY_BYTES, LONE_SCAN_MEMORY_BYTES] {
            match self.scan_for_misfits(split.clone(), most, memory_bytes).await {
                Err(error) if error.kind == ErrorKind::OutOfMemory => {}
                outcome => return outcome,
            }
        }
        let fault = "row groups that are too large to be checked; write smaller ones";
        Err(refusal(&split.file.url, &self.scan.columns[0], fault))
    }

    async fn scan_for_misfits(&self, split: FileSplit, most: usize, memory_bytes: usize) -> Result<Misfits> {
        let permit =
            SCANS.acquire_many((memory_bytes / SCAN_MEMORY_BYTES).min(CONCURRENT_SCANS) as u32).await;
        let no_scratch = Scratch::new(std::env::temp_dir(), 0);
        let resources = Resources::new(memory_bytes, no_scratch, Handle::current());
        let reader = self.files.reader.clone();
        let scan = self.scan.clone();
        let check = crossdock_resources::blocking(move || {
            let (_permit, column) = (permit, &scan.columns[0]);
            let mut misfits = Misfits::new();
            for batch in reader.scan(&scan, vec![split], Vec::new(), resources)? {
                let values = batch?.flatten()?.column(0).clone();
                if fits(&values, column) {
                    continue;
                }
                for row in 0..values.len() {
                    // A slice of a list would keep the other rows' elements.
                    if fits(&take(&values, &UInt64Array::from(vec![row as u64]), None)?, column) {
                        continue;
                    }
                    misfits.insert(xxh3_128(array_value_to_string(&values, row)?.as_bytes()));
                    if misfits.len() > most {
                        return Ok(misfits);
                    }
                }
            }
            Ok(misfits)
        });
        check.await
    }
}

/// Our writers cut the spaces that pass a limit. In another tool's file they stay, and only a `char(n)` hides them.
fn fits(values: &ArrayRef, column: &TableColumn) -> bool {
    let is_char =
        has_part(&column.sql_type.data_type, &|part| matches!(Extension::of(part), Some(Extension::Char(_))));
    column
        .sql_type
        .modifier
        .is_none_or(|limit| within(values, limit).is_ok_and(|cut| is_char || *cut == **values))
        && inner_lengths(column)
            .all(|(path, limit)| within_part(values, &path, limit).is_ok_and(|cut| *cut == **values))
}

fn refusal(url: &str, column: &TableColumn, fault: &str) -> Error {
    let name = &column.name;
    let sql_type = column.sql_type.declaration(&column.inner_limits());
    ErrorKind::InvalidArgument.with(format!("column \"{name}\" is {sql_type}, and {url} has {fault}"))
}
