//! The tables `system.grants` and `system.policies`.

use arrow::array::RecordBatch;
use crossdock_catalog::Object;
use crossdock_protocol::Result;
use crossdock_table_builder::TableBuilder;

pub(crate) fn grants_table(rows: &[[String; 4]]) -> Result<RecordBatch> {
    TableBuilder::new(rows)
        .text("object_kind", |[kind, ..]| kind)
        .text("object_name", |[_, name, ..]| name)
        .text("role_name", |[.., role, _]| role)
        .text("privilege", |[.., privilege]| privilege)
        .finish()
}

#[derive(Default)]
pub(crate) struct PolicyRow {
    pub table: String,
    pub kind: &'static str,
    /// Of a policy or a column, or the state of row security.
    pub name: Option<String>,
    pub command: Option<String>,
    pub roles: Option<String>,
    pub expression: Option<String>,
    pub with_check: Option<String>,
}

impl PolicyRow {
    pub fn new(table: &Object, kind: &'static str) -> Self {
        Self { table: table.to_string(), kind, ..Self::default() }
    }
}

pub(crate) fn policies_table(rows: &[PolicyRow]) -> Result<RecordBatch> {
    TableBuilder::new(rows)
        .text("table_name", |row| &row.table)
        .text("kind", |row| row.kind)
        .optional_text("name", |row| row.name.as_ref())
        .optional_text("command", |row| row.command.as_ref())
        .optional_text("roles", |row| row.roles.as_ref())
        .optional_text("expression", |row| row.expression.as_ref())
        .optional_text("with_check", |row| row.with_check.as_ref())
        .finish()
}
