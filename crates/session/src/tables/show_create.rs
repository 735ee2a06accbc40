//! `SHOW CREATE TABLE` and `SHOW CREATE VIEW`: the statements that would make the same object again.

use arrow::array::RecordBatch;
use arrow::datatypes::{DECIMAL128_MAX_PRECISION, DataType};
use crossdock_catalog::{TEMPORARY_SCHEMA, Table, View};
use crossdock_plan::{
    Origin, PLAIN_SCALE, PartitionKey, SqlType, TableColumn, TableRef, Transform, TypeModifier, has_part,
    has_plain_numeric,
};
use crossdock_protocol::Result;
use crossdock_sql::ast;
use crossdock_table_builder::TableBuilder;

use super::declarations::{
    COMMENT, Key, KeyKind, OPTIONS, REFUSE_ROUNDING, default_to_show, query_to_show, quoted,
};
use super::layout::{SORTED_BY, sorted_by};
use crate::Session;
use crate::statement::text::literal;

impl Session {
    /// One row, whose statements end in semicolons.
    pub(crate) async fn show_create(&self, name: &ast::ObjectName) -> Result<RecordBatch> {
        let name = self.resolve(name);
        let (mut statements, dialect) = match self.catalog.view(&name) {
            Some(view) => {
                self.catalog.require_sight(&name)?;
                (view_statements(&name, &view)?, crate::views::sources::dialect_of(&view.environment)?)
            }
            None => {
                let table = self.table(&name).await?;
                (table_statements(&name, &table), super::declarations::dialect_of_table(&table))
            }
        };
        if dialect != self.settings.dialect() {
            let [before, after] =
                [dialect, self.settings.dialect()].map(|it| format!("SET dialect = '{}'", it.name()));
            statements = [vec![before], statements, vec![after]].concat();
        }
        let statements: Vec<_> = statements.into_iter().map(with_semicolon).collect();
        TableBuilder::new(&[statements.join("\n")]).text("create_statement", String::clone).finish()
    }
}

/// A view's query may end in a comment, which would swallow a semicolon on the same line.
fn with_semicolon(statement: String) -> String {
    let may_end_in_comment = statement.lines().next_back().is_some_and(|line| line.contains("--"));
    statement + if may_end_in_comment { "\n;" } else { ";" }
}

fn full_name(name: &TableRef) -> String {
    match name.origin {
        Origin::Cluster => format!("{}.{}", quoted(&name.schema), quoted(&name.name)),
        _ => crate::statement::text::full_name(name),
    }
}

fn view_statements(name: &TableRef, view: &View) -> Result<Vec<String>> {
    let name = full_name(name);
    let (kind, create) = match view.is_external_table {
        true => ("TABLE", format!("CREATE EXTERNAL TABLE {name} {}", external_clauses(&view.query)?)),
        false => ("VIEW", format!("CREATE VIEW {name} AS\n{}", view.query)),
    };
    let comments = view.comments.iter().map(|(column, text)| match column.as_str() {
        "" => format!("COMMENT ON {kind} {name} IS {}", literal(text)),
        _ => format!("COMMENT ON COLUMN {name}.{} IS {}", quoted(column), literal(text)),
    });
    Ok(std::iter::once(create).chain(comments).collect())
}

/// The clauses that gave the arguments of an external table's query. Its columns are among the options.
fn external_clauses(query: &str) -> Result<String> {
    let (url, options) = crossdock_sql::arguments_of_stored_call(query)?;
    let options: Vec<_> =
        options.iter().map(|(name, value)| format!("{} = {}", quoted(name), literal(value))).collect();
    let with = if options.is_empty() { String::new() } else { format!(" WITH ({})", options.join(", ")) };
    Ok(format!("LOCATION {}{with}", literal(&url)))
}

fn declared_type(column: &TableColumn) -> String {
    let digits = needs_refuse_rounding(column).then_some(TypeModifier::Scale);
    SqlType { modifier: column.sql_type.modifier.or(digits), ..column.sql_type.clone() }
        .declaration(&column.inner_limits())
}

/// Whether a column is shown with digits that nobody declared: a file's, or those of a computed column whose values a
/// plain `numeric` could not all hold.
fn needs_refuse_rounding(column: &TableColumn) -> bool {
    const PLAIN_WHOLE_DIGITS: i8 = DECIMAL128_MAX_PRECISION as i8 - PLAIN_SCALE;
    let exceeds_plain = |part: &DataType| {
        matches!(*part, DataType::Decimal128(precision, scale)
            if scale > PLAIN_SCALE || precision as i8 - scale > PLAIN_WHOLE_DIGITS)
    };
    matches!(column.sql_type.modifier, Some(TypeModifier::InferredScale | TypeModifier::UnknownScale))
        || column.sql_type.has_derived_scale()
            && !has_plain_numeric(&column.data_type)
            && has_part(&column.data_type, &exceeds_plain)
}

fn table_statements(name: &TableRef, table: &Table) -> Vec<String> {
    let temporary = if name.schema == TEMPORARY_SCHEMA { "TEMPORARY " } else { "" };
    let name = full_name(name);
    if let Some(query) = query_to_show(table) {
        return vec![format!("CREATE MATERIALIZED VIEW {name} AS\n{query}")];
    }
    let mut members = Vec::new();
    let mut later = Vec::new();
    later.extend(
        table.properties().get(COMMENT).map(|text| format!("COMMENT ON TABLE {name} IS {}", literal(text))),
    );
    for column in table.columns() {
        let column_name = quoted(&column.name);
        let not_null = if table.is_not_null(column) { " NOT NULL" } else { "" };
        let default =
            default_to_show(table, column).map_or_else(String::new, |text| format!(" DEFAULT {text}"));
        members.push(format!("{column_name} {}{not_null}{default}", declared_type(column)));
        later.extend(
            table
                .comment_on(column)
                .map(|text| format!("COMMENT ON COLUMN {name}.{column_name} IS {}", literal(text))),
        );
    }
    for key in Key::all_of(table) {
        let (key_name, definition) = (quoted(&key.name), key.definition(table.columns()));
        match key.kind {
            KeyKind::Index { is_unique: true } => {
                later.push(format!("CREATE UNIQUE INDEX {key_name} ON {name} {definition}"))
            }
            KeyKind::Index { is_unique: false } => {
                later.push(format!("CREATE INDEX {key_name} ON {name} {definition}"))
            }
            _ => members.push(format!("CONSTRAINT {key_name} {definition}")),
        }
    }
    let mut create = format!("CREATE {temporary}TABLE {name} (\n    {}\n)", members.join(",\n    "));
    let keys: Vec<_> = table.partitioning().iter().filter_map(|key| partition_key(key, table)).collect();
    if !keys.is_empty() {
        create += &format!(" PARTITION BY ({})", keys.join(", "));
    }
    let options = OPTIONS.iter().filter_map(|(option, property, values)| {
        Some(format!("{option} = {}", values.to_sql(table.properties().get(*property)?)?))
    });
    let computed = table.columns().iter().filter(|column| needs_refuse_rounding(column));
    let refusals = computed.map(|column| format!("{REFUSE_ROUNDING} = {}", literal(&column.name)));
    let order = sorted_by(table).map(|keys| format!("{SORTED_BY} = {}", literal(&keys)));
    let options: Vec<_> = options.chain(order).chain(refusals).collect();
    if !options.is_empty() {
        create += &format!(" WITH ({})", options.join(", "));
    }
    std::iter::once(create).chain(later).collect()
}

fn partition_key(key: &PartitionKey, table: &Table) -> Option<String> {
    let column = quoted(&table.columns()[key.column].name);
    Some(match key.transform {
        Transform::Void => return None,
        Transform::Identity => column,
        Transform::Year => format!("year({column})"),
        Transform::Month => format!("month({column})"),
        Transform::Day => format!("day({column})"),
        Transform::Hour => format!("hour({column})"),
        Transform::Bucket(count) => format!("bucket({count}, {column})"),
        Transform::Truncate(width) => format!("truncate({width}, {column})"),
    })
}
