//! Reads `CREATE TABLE`. Whatever a table here could not honour, such as a key, is refused.

use crossdock_catalog::{NewColumn, TableDefinition};
use crossdock_plan::{PartitionKey, Transform};
use crossdock_protocol::{ErrorKind, Result};
use crossdock_sql::ast::helpers::stmt_create_table::CreateTableBuilder;
use crossdock_sql::{ast, data_type, identifier};

use super::unsupported;

/// The columns that `create` declares, which are none if its query is to give them.
pub(super) fn declared_columns(create: &ast::CreateTable) -> Result<Vec<NewColumn>> {
    if let Some(constraint) = create.constraints.first() {
        return Err(unsupported(format_args!("the constraint {constraint}")));
    }
    // The parser knows dozens of other systems' clauses. Any of them makes the two differ.
    let understood = CreateTableBuilder::new(create.name.clone())
        .if_not_exists(create.if_not_exists)
        .columns(create.columns.clone())
        .partition_by(create.partition_by.clone())
        .query(create.query.clone());
    if understood.build().to_string() != create.to_string() {
        let hint = "The forms are CREATE TABLE [IF NOT EXISTS] name (columns) [PARTITION BY (keys)], and ... AS query.";
        return Err(unsupported("this form of CREATE TABLE").with_hint(hint));
    }
    create.columns.iter().map(column).collect()
}

pub(super) fn column(column: &ast::ColumnDef) -> Result<NewColumn> {
    let mut not_null = false;
    for option in &column.options {
        match &option.option {
            ast::ColumnOption::NotNull => not_null = true,
            ast::ColumnOption::Null => {}
            other => return Err(unsupported(format_args!("{other} on a column"))),
        }
    }
    Ok(NewColumn { name: identifier(&column.name), data_type: data_type(&column.data_type)?, not_null })
}

pub(super) fn partitioned(
    columns: Vec<NewColumn>,
    partition_by: Option<&ast::Expr>,
) -> Result<TableDefinition> {
    let keys = match partition_by {
        None => &[],
        Some(ast::Expr::Tuple(keys)) => keys.as_slice(),
        Some(ast::Expr::Nested(key)) => std::slice::from_ref(&**key),
        Some(key) => std::slice::from_ref(key),
    };
    let partitioning = keys.iter().map(|key| {
        let Some((ast::Expr::Identifier(name), transform)) = transform_of(key) else {
            let hint =
                "A key is a column c, year(c), month(c), day(c), hour(c), bucket(N, c) or truncate(N, c).";
            return Err(unsupported(format_args!("PARTITION BY {key}")).with_hint(hint));
        };
        let name = identifier(name);
        let column = columns.iter().position(|column| column.name == name);
        let column = column
            .ok_or_else(|| ErrorKind::UndefinedColumn.with(format!("column \"{name}\" does not exist")))?;
        Ok(PartitionKey { column, transform })
    });
    Ok(TableDefinition { partitioning: partitioning.collect::<Result<_>>()?, columns })
}

fn transform_of(key: &ast::Expr) -> Option<(&ast::Expr, Transform)> {
    let ast::Expr::Function(call) = key else { return Some((key, Transform::Identity)) };
    Some(match (call.name.to_string().to_ascii_lowercase().as_str(), arguments(call)?.as_slice()) {
        ("year", &[column]) => (column, Transform::Year),
        ("month", &[column]) => (column, Transform::Month),
        ("day", &[column]) => (column, Transform::Day),
        ("hour", &[column]) => (column, Transform::Hour),
        ("bucket", &[count, column]) => (column, Transform::Bucket(positive_number(count)?)),
        ("truncate", &[width, column]) => (column, Transform::Truncate(positive_number(width)?)),
        _ => return None,
    })
}

pub(super) fn arguments(call: &ast::Function) -> Option<Vec<&ast::Expr>> {
    let ast::FunctionArguments::List(list) = &call.args else { return None };
    let plain = list.args.iter().map(|argument| match argument {
        ast::FunctionArg::Unnamed(ast::FunctionArgExpr::Expr(argument)) => Some(argument),
        _ => None,
    });
    plain.collect()
}

pub(super) fn positive_number(argument: &ast::Expr) -> Option<u32> {
    argument.to_string().parse::<i32>().ok().filter(|&number| number > 0).map(i32::unsigned_abs)
}
