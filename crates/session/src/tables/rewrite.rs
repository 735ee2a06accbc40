//! Writes the files that take the place of a table's old ones: their remaining rows, or the positions that they lose.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_catalog::{Append, DataFile, Lineage, RowsToSkip, Table};
use crossdock_coordinator::Tuning;
use crossdock_datafile::WrittenFile;
use crossdock_plan::{DeleteFile, Query, Relation, SortKey, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast;

use super::declarations::{COPY_ON_WRITE, DELETE_MODE, MERGE_MODE, MERGE_ON_READ, UPDATE_MODE, quoted};
use super::write::{run_for_files, writing};
use crate::statement::PrivateTable;
use crate::statement::text::{parse_query, quoted_list};
use crate::{Session, Statement};

/// This is also the default of Iceberg's own compaction.
const REWRITTEN_SHARE: f64 = 0.3;

/// What becomes of a file that loses some of its rows.
#[derive(Clone, Copy)]
pub(super) enum Mode {
    CopyOnWrite,
    MergeOnRead,
    /// The file gets a delete file until it has lost [`REWRITTEN_SHARE`] of its rows.
    Automatic,
}

impl Mode {
    pub fn of(statement: &Statement, table: &Table) -> Result<Self> {
        let property = match statement.syntax() {
            Some(ast::Statement::Delete(_)) => DELETE_MODE,
            Some(ast::Statement::Merge(_)) => MERGE_MODE,
            _ => UPDATE_MODE,
        };
        match table.properties().get(property).map(|mode| mode.to_ascii_lowercase()).as_deref() {
            None => Ok(Self::Automatic),
            Some(COPY_ON_WRITE) => Ok(Self::CopyOnWrite),
            Some(MERGE_ON_READ) => Ok(Self::MergeOnRead),
            Some(other) => Err(ErrorKind::InvalidArgument.with(format!(
                "the table's {property} is \"{other}\", not {COPY_ON_WRITE} or {MERGE_ON_READ}"
            ))),
        }
    }

    /// Whether `file` is written anew when it loses `count` more rows.
    pub fn rewrites(self, file: &DataFile, count: u64) -> bool {
        let share = match self {
            Self::CopyOnWrite => 0.0,
            Self::Automatic => REWRITTEN_SHARE,
            Self::MergeOnRead => 1.0,
        };
        !file.may_get_deletes || (file.deleted.by_position + count) as f64 >= share * file.rows as f64
    }
}

/// The rows of new data files.
pub(super) struct Rows {
    /// The part of the table whose rows move.
    pub moved: Arc<Table>,
    /// A table of new rows, and the query that gives them the table's columns.
    pub new: Option<(PrivateTable, String)>,
    pub order: Vec<SortKey>,
    pub task_bytes: Option<u64>,
}

impl Session {
    pub(super) async fn write_rows(
        &self,
        statement: &Statement,
        rows: Rows,
        append: &mut Append,
    ) -> Result<()> {
        let mut target = append.target()?;
        // New values have been checked. Old ones may be another program's, and must stay as they are.
        target.columns = target.columns.iter().map(taking_any_value).collect();
        let mut moved = PrivateTable::target(rows.moved.clone());
        moved.columns = moved.columns.iter().map(verbatim).collect();
        let mut values = quoted_list(moved.columns.iter().map(|column| &column.name));
        let mut new_values = "*";
        if let Some(lineage) = rows.moved.lineage() {
            target.columns.extend([lineage.row_id.clone(), lineage.last_updated.clone()]);
            values += &lineage_values(lineage, &mut moved.columns);
            new_values = "*, NULL::bigint, NULL::bigint";
        }
        let mut text = format!("SELECT {values} FROM {}", PrivateTable::sql_name(moved.name));
        let mut tables = vec![moved];
        if let Some((table, query)) = rows.new {
            text += &format!(" UNION ALL SELECT {new_values} FROM ({query}) AS new_rows");
            tables.push(table);
        }
        let columns = target.columns.clone();
        let write = |input| writing(input, target, rows.order);
        let written = self.write_private(statement, &text, tables, &columns, rows.task_bytes, write).await?;
        append.add_written_files(written).await
    }

    /// Writes a delete file for each of `files`, with the rows that it has lost before and those that are to be skipped.
    pub(super) async fn write_deletes(
        &self,
        statement: &Statement,
        table: &Table,
        files: HashMap<Arc<str>, RowsToSkip>,
        append: &mut Append,
    ) -> Result<()> {
        let file_count = files.len();
        let least_rows: u64 = files.values().map(|skipped| skipped.count).sum();
        let columns = DeleteFile::position_columns();
        let positions = PrivateTable {
            columns: columns.clone(),
            ..PrivateTable::target(table.deleted_positions(files).await?)
        };
        let text = format!("SELECT * FROM {}", PrivateTable::sql_name(positions.name));
        let target = append.target_of_deletes()?;
        let write = |input| Relation::Write { input: Box::new(input), target };
        let written = self.write_private(statement, &text, vec![positions], &columns, None, write).await?;
        if written.len() != file_count || written.iter().map(|file| file.rows).sum::<u64>() < least_rows {
            return Err(ErrorKind::Internal.with("the delete files do not match the rows that were changed"));
        }
        append.add_deletes(&written).await
    }

    /// Runs a `query` of private `tables`, with the types of `columns`, below the plan that `write` puts on top.
    async fn write_private(
        &self,
        statement: &Statement,
        query: &str,
        tables: Vec<PrivateTable>,
        columns: &[TableColumn],
        task_bytes: Option<u64>,
        write: impl FnOnce(Relation) -> Relation,
    ) -> Result<Vec<WrittenFile>> {
        let mut statement = statement.with_query(parse_query(query)?)?;
        statement.private_tables = tables;
        let (mut handle, _deadline) = self.begin_query(&statement)?;
        let tuning = self.settings.tuning();
        handle.tune(Tuning { task_bytes: tuning.task_bytes.or(task_bytes), ..tuning });
        let types = columns.iter().map(TableColumn::assignment).collect();
        let (bound, pinned) = handle.attend(self.bind(&handle, &statement, Vec::new(), Some(types))).await?;
        run_for_files(handle, Query { root: write(bound.query.root), ..bound.query }, pinned).await
    }
}

/// Returns SQL for the two values that a moved row keeps, each after a comma. It adds the `columns` that those read.
fn lineage_values(lineage: Lineage, columns: &mut Vec<TableColumn>) -> String {
    let Lineage { row_id, last_updated, file_first_row_id, file_sequence } = lineage;
    let read = [row_id, file_first_row_id, TableColumn::row_position(), last_updated, file_sequence];
    let [row_id, first_row_id, position, last_updated, sequence] =
        read.each_ref().map(|column| quoted(&column.name));
    columns.extend(read);
    format!(", coalesce({row_id}, {first_row_id} + {position}), coalesce({last_updated}, {sequence})")
}

/// The same column, whose writer neither checks, rounds nor normalizes a value.
pub(super) fn taking_any_value(column: &TableColumn) -> TableColumn {
    let column = verbatim(column);
    without_modifiers(column)
}

fn without_modifiers(column: TableColumn) -> TableColumn {
    let children = column.children.into_iter().map(without_modifiers).collect();
    TableColumn { sql_type: column.sql_type.data_type.into(), children, ..column }
}

fn verbatim(column: &TableColumn) -> TableColumn {
    column.verbatim().unwrap_or_else(|| column.clone())
}

/// SQL that is true where a `char(n)`, `jsonb` or `timetz` is stored in another spelling than Crossdock's.
/// The table must have the column's [`TableColumn::verbatim_copy`].
pub(super) fn is_foreign_text(column: &TableColumn) -> Option<String> {
    let copy = column.verbatim_copy()?;
    Some(format!("{} IS DISTINCT FROM {}::{}", quoted(&copy.name), quoted(&column.name), copy.sql_type))
}

impl PrivateTable {
    pub(super) fn with_verbatim_copies(table: Arc<Table>) -> Self {
        let mut target = Self::target(table);
        target.columns.extend(target.table.columns().iter().filter_map(TableColumn::verbatim_copy));
        target
    }

    /// Has a copy of every column, which no mask or grant covers.
    pub(super) fn with_stored_copies(table: Arc<Table>) -> Self {
        let mut target = Self::target(table);
        target.columns.extend(target.table.columns().iter().map(stored_copy));
        target
    }
}

/// The column under the hidden name that a [`TableColumn::verbatim_copy`] has.
pub(super) fn stored_copy(column: &TableColumn) -> TableColumn {
    let name = format!("crossdock stored {}", column.field_id);
    assert!(TableColumn::is_hidden_name(&name));
    TableColumn { name, ..verbatim(column) }
}
