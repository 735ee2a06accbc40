//! `INSERT` and `CREATE TABLE`: a query whose result is a list of files, and then one commit.
//!
//! The result holds only the files of winning attempts, and ends only if the whole query succeeded.
//! Until it has ended, a cancel stops the write. After that the commit is seen through.

use arrow::array::AsArray;
use arrow::datatypes::DataType;
use crossdock_catalog::{Append, Destination, NewColumn};
use crossdock_coordinator::{Pinned, QueryHandle};
use crossdock_datafile::WrittenFile;
use crossdock_plan::{
    Expression, ExpressionKind, Query, Relation, SortKey, TableColumn, TableRef, Transform, WriteTarget,
};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::{Bound, ast, table_name};
use datafusion_common::ScalarValue;
use futures::TryStreamExt;

use super::{definition, simple_name, unsupported};
use crate::{Session, Statement};

/// A write that is ready to run.
struct PlannedWrite {
    append: Append,
    query: Query,
    pinned: Pinned,
}

impl Session {
    /// Returns the number of rows written.
    pub(super) async fn insert(
        &self,
        statement: &Statement,
        insert: &ast::Insert,
        parameters: Vec<ScalarValue>,
    ) -> Result<u64> {
        let (handle, _deadline) = self.begin_query(statement)?;
        let plan = handle.attend(async {
            let append = self.catalog().begin_append(&table_of(insert)?, Destination::Existing).await?;
            let target = append.target()?;
            let given = given_columns(insert, &target.columns)?;
            let types = given.iter().map(|&column| target.columns[column].data_type.clone()).collect();
            let (bound, pinned) = self.bind(&handle, statement, parameters, Some(types)).await?;
            Ok(PlannedWrite { query: writing(bound.query, &given, target)?, append, pinned })
        });
        plan.await?.run(handle).await
    }

    pub(super) async fn create_table(
        &self,
        statement: &Statement,
        create: &ast::CreateTable,
        parameters: Vec<ScalarValue>,
    ) -> Result<u64> {
        let (name, mut columns) = (table_name(&create.name)?, definition::declared_columns(create)?);
        if create.query.is_none() {
            let definition = definition::partitioned(columns, create.partition_by.as_deref())?;
            return self.catalog().begin_append(&name, Destination::New(&definition)).await?.commit().await;
        }
        let (handle, _deadline) = self.begin_query(statement)?;
        let plan = handle.attend(async {
            let declared = (!columns.is_empty())
                .then(|| columns.iter().map(|column| column.data_type.clone()).collect());
            let (Bound { query, column_names }, pinned) =
                self.bind(&handle, statement, parameters, declared).await?;
            if columns.is_empty() {
                let found = column_names.into_iter().zip(query.root.types());
                columns =
                    found.map(|(name, data_type)| NewColumn { name, data_type, not_null: false }).collect();
            }
            let given: Vec<_> = (0..columns.len()).collect();
            let definition = definition::partitioned(columns, create.partition_by.as_deref())?;
            let append = self.catalog().begin_append(&name, Destination::New(&definition)).await?;
            Ok(PlannedWrite { query: writing(query, &given, append.target()?)?, append, pinned })
        });
        plan.await?.run(handle).await
    }

    /// The types that an `INSERT` expects of its query, from which its parameters get theirs.
    pub(crate) async fn inserted_types(&self, statement: &Statement) -> Result<Option<Vec<DataType>>> {
        let Some(ast::Statement::Insert(insert)) = statement.syntax() else { return Ok(None) };
        let Some(table) = self.catalog().pin(&table_of(insert)?).await? else { return Ok(None) };
        let given = given_columns(insert, table.columns())?;
        Ok(Some(given.into_iter().map(|column| table.columns()[column].data_type.clone()).collect()))
    }
}

impl PlannedWrite {
    async fn run(self, handle: QueryHandle) -> Result<u64> {
        let Self { mut append, query, pinned } = self;
        let (control, coordinator) = (handle.control(), handle.coordinator().clone());
        let mut results = handle.run(query, pinned);
        while let Some(batch) = results.try_next().await? {
            let accept = async {
                let descriptions = batch.column(0).as_binary_view().iter().flatten();
                append.add_written_files(descriptions.map(WrittenFile::decode).collect::<Result<_>>()?).await
            };
            if let Err(error) = accept.await {
                control.cancel(error.clone());
                return Err(coordinator.diagnose(error).await);
            }
        }
        append.commit().await
    }
}

fn table_of(insert: &ast::Insert) -> Result<TableRef> {
    let is_plain = insert.on.is_none()
        && insert.or.is_none()
        && insert.returning.is_none()
        && insert.output.is_none()
        && insert.partitioned.is_none()
        && insert.source.is_some()
        && !(insert.overwrite || insert.ignore || insert.replace_into);
    match &insert.table {
        ast::TableObject::TableName(name) if is_plain => table_name(name),
        _ => {
            Err(unsupported("this form of INSERT")
                .with_hint("The form is INSERT INTO name [(columns)] query."))
        }
    }
}

/// Which of the table's columns each of the query's goes to.
fn given_columns(insert: &ast::Insert, columns: &[TableColumn]) -> Result<Vec<usize>> {
    let mut given = Vec::new();
    for name in &insert.columns {
        let name = simple_name(name)?;
        match columns.iter().position(|column| column.name == name) {
            None => return Err(ErrorKind::UndefinedColumn.with(format!("column \"{name}\" does not exist"))),
            Some(column) if given.contains(&column) => {
                return Err(ErrorKind::DuplicateColumn.with(format!("column \"{name}\" is named twice")));
            }
            Some(column) => given.push(column),
        }
    }
    Ok(if given.is_empty() { (0..columns.len()).collect() } else { given })
}

/// Puts the query's columns in the table's order and types, with nulls for the rest, and writes them.
fn writing(query: Query, given: &[usize], target: WriteTarget) -> Result<Query> {
    let types = query.root.types();
    if types.len() != given.len() {
        return Err(ErrorKind::Syntax.with(format!(
            "the query has {} columns, and {} are expected",
            types.len(),
            given.len()
        )));
    }
    let columns = target.columns.iter().enumerate().map(|(index, column)| {
        let Some(position) = given.iter().position(|&given| given == index) else {
            return Ok(Expression::literal(ScalarValue::try_new_null(&column.data_type)?));
        };
        let value = Expression::column(position, types[position].clone());
        Ok(match value.data_type == column.data_type {
            true => value,
            false => Expression {
                kind: ExpressionKind::Cast { null_on_failure: false },
                operands: vec![value],
                data_type: column.data_type.clone(),
            },
        })
    });
    let mut rows =
        Relation::Project { columns: columns.collect::<Result<_>>()?, input: Box::new(query.root) };
    // Unsorted, every task would write a sliver of every partition. No order of values gathers a bucket.
    let mut ordered: Vec<_> =
        target.partitioning.iter().filter(|key| !matches!(key.transform, Transform::Bucket(_))).collect();
    ordered.sort_by_key(|key| key.transform != Transform::Identity);
    if !ordered.is_empty() {
        let keys = ordered
            .iter()
            .map(|key| SortKey { column: key.column, descending: false, nulls_first: true })
            .collect();
        rows = Relation::Sort { input: Box::new(rows), keys, limit: None };
    }
    Ok(Query { root: Relation::Write { input: Box::new(rows), target }, ..query })
}
