//! Keeps values that pass the limit of a `smallint`, a `varchar(n)` or a `char(n)` out of other clients' commits.
//!
//! To those clients the columns are plain integers and strings. No statistic gives the length of a string, so the
//! limited columns of the new files are read. That is done before the commit takes the table's turn, and within the turn
//! only if a limit has changed since.

use std::collections::HashMap;

use arrow::array::ArrayRef;
use crossdock_expression::within;
use crossdock_plan::{
    Extension, FileFormat, FileSplit, Scan, SourceId, TableColumn, TableFiles, TableRef, TypeModifier,
    has_part,
};
use crossdock_protocol::{Error, ErrorKind, FileId, Result};
use crossdock_resources::{Resources, Scratch};
use futures::{StreamExt, TryStreamExt, stream};
use iceberg::spec::{Operation, TableMetadata};
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::Semaphore;

use crate::Catalog;
use crate::files::Files;
use crate::layout::columns_of;

const CONCURRENT_SCANS: usize = 4;
const SCAN_MEMORY_BYTES: usize = 128 << 20;
/// For a column whose pages are too large for that. Its scan runs alone.
const LONE_SCAN_MEMORY_BYTES: usize = 2 << 30;
/// Bounds the memory of all commits together.
static SCANS: Semaphore = Semaphore::const_new(CONCURRENT_SCANS);

/// The files of one commit that have passed, each with the columns that it was checked against.
#[derive(Default)]
pub(crate) struct FilesWithinLimits(Mutex<HashMap<FileId, Vec<TableColumn>>>);

pub(crate) fn limited_columns(table: &TableMetadata) -> Vec<TableColumn> {
    // No query reads a table that has a type which we do not know.
    let mut columns = columns_of(table, table.current_schema()).unwrap_or_default();
    columns.retain(|column| {
        matches!(column.sql_type.modifier, Some(TypeModifier::Length(_) | TypeModifier::Smallint))
    });
    columns
}

impl Catalog {
    pub(crate) async fn check_limits(
        &self,
        name: &TableRef,
        folder: &str,
        before: &TableMetadata,
        after: &TableMetadata,
        passed: &FilesWithinLimits,
    ) -> Result<()> {
        let columns = &limited_columns(after);
        if columns.is_empty() {
            return Ok(());
        }
        // A compaction's rows were in the table already.
        let is_new_compaction = |id| {
            before.snapshot_by_id(id).is_none()
                && after.snapshot_by_id(id).is_some_and(|new| new.summary().operation == Operation::Replace)
        };
        let mut gained = self.files_gained_by_branches(before, after).await?;
        gained.retain(|(file, added_by)| {
            !is_new_compaction(*added_by) && passed.0.lock().get(file) != Some(columns)
        });
        let checks = gained.into_iter().map(|(file, _)| async move {
            check_file(&self.shared.files.for_own_table(folder), name, &file, columns).await?;
            passed.0.lock().insert(file, columns.clone());
            Ok(())
        });
        stream::iter(checks.collect::<Vec<_>>()).buffer_unordered(CONCURRENT_SCANS).try_collect().await
    }
}

async fn check_file(files: &Files, name: &TableRef, file: &FileId, columns: &[TableColumn]) -> Result<()> {
    // A file outside every location cannot be read, by a query either.
    if files.admit(&file.url).is_err() {
        return Ok(());
    }
    let lacks_memory = |error: &Error| error.kind == ErrorKind::OutOfMemory;
    for column in columns {
        let mut outcome = check_column(files, name, file, column, SCAN_MEMORY_BYTES).await;
        if outcome.as_ref().is_err_and(lacks_memory) {
            outcome = check_column(files, name, file, column, LONE_SCAN_MEMORY_BYTES).await;
        }
        if outcome.as_ref().is_err_and(lacks_memory) {
            return Err(refusal(
                &file.url,
                column,
                "row groups that are too large to be checked; write smaller ones",
            ));
        }
        outcome?;
    }
    Ok(())
}

async fn check_column(
    files: &Files,
    name: &TableRef,
    file: &FileId,
    column: &TableColumn,
    memory_bytes: usize,
) -> Result<()> {
    let split = FileSplit::whole(file.clone(), files.reader.footer(file).await?.rows());
    let scan = Scan {
        source: SourceId(0),
        table: name.clone(),
        files: TableFiles {
            access: files.storage.access().clone(),
            format: FileFormat::Parquet,
            trusts_statistics: false,
            starred_names: Default::default(),
        },
        filter: None,
        output: vec![0],
        columns: vec![column.clone()],
    };
    let permit = SCANS.acquire_many((memory_bytes / SCAN_MEMORY_BYTES).min(CONCURRENT_SCANS) as u32).await;
    let no_scratch = Scratch::new(std::env::temp_dir(), 0);
    let resources = Resources::new(memory_bytes, no_scratch, Handle::current());
    let (reader, url) = (files.reader.clone(), file.url.clone());
    let check = crossdock_resources::blocking(move || {
        let (_permit, column) = (permit, &scan.columns[0]);
        for batch in reader.scan(&scan, vec![split], Vec::new(), resources)? {
            if !fits(batch?.flatten()?.column(0), column) {
                return Err(refusal(&url, column, "a value that does not fit it"));
            }
        }
        Ok(())
    });
    check.await
}

/// Our writers cut the spaces that pass a limit. In another tool's file they stay, and only a `char(n)` hides them.
fn fits(values: &ArrayRef, column: &TableColumn) -> bool {
    let is_char =
        has_part(&column.sql_type.data_type, &|part| matches!(Extension::of(part), Some(Extension::Char(_))));
    column
        .sql_type
        .modifier
        .is_none_or(|limit| within(values, limit).is_ok_and(|cut| is_char || *cut == **values))
}

fn refusal(url: &str, column: &TableColumn, fault: &str) -> Error {
    let TableColumn { name, sql_type, .. } = column;
    ErrorKind::InvalidArgument.with(format!("column \"{name}\" is {sql_type}, and {url} has {fault}"))
}
