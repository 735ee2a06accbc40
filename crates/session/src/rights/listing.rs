//! The table `system.grants`.

use arrow::array::RecordBatch;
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
