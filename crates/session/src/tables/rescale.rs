//! `ALTER COLUMN .. TYPE numeric` for a decimal column of another scale.
//!
//! Iceberg cannot change a column's scale. So the values are copied to a new column, which then takes the old one's place.
//! All of that is one transaction.

use std::collections::HashMap;

use crossdock_catalog::{ColumnChange, NewColumn, RESCALED_COPY, Table, TableChange};
use crossdock_plan::{NUMERIC, Origin, SqlType, TableColumn, TableRef};
use crossdock_protocol::{ErrorKind, Result};

use super::declarations::{quoted, with_field_ids};
use crate::views::column_names::{FIRST_FIELD_ID, first_field_id};
use crate::{Session, Statement};

pub(super) fn needs_rescaling(column: &TableColumn, new_type: &SqlType) -> bool {
    *new_type == SqlType::from(NUMERIC) && column.data_type.is_decimal() && column.data_type != NUMERIC
}

impl Session {
    pub(super) async fn rescale(
        &mut self,
        statement: &Statement,
        name: &TableRef,
        table: &Table,
        column: &TableColumn,
    ) -> Result<()> {
        // Another party's catalog would take a file with the old column from a writer that had begun before.
        // Other tools know a column by its field id, and loaded files by its name, so neither would follow the copy.
        if name.origin != Origin::Cluster || table.is_loaded_or_foreign() {
            let message = format!(
                "the scale of column \"{}\" cannot be changed in a table that is attached, was loaded, or that another tool made",
                column.name
            );
            return Err(ErrorKind::Unsupported.with(message).with_hint(
                "Stop the table's writers. Then add a column, fill it by UPDATE, and drop the old one. \
                 Or copy the table with CREATE TABLE AS.",
            ));
        }
        let copy = NewColumn {
            name: RESCALED_COPY.to_owned(),
            sql_type: NUMERIC.into(),
            inner_limits: Vec::new(),
            not_null: false,
            comment: None,
        };
        // A row that is added meanwhile would have no value in the copy.
        self.catalog.note_read(name);
        self.catalog.alter_table(name, vec![TableChange::AddColumn(copy)]).await?;
        self.guard_new_column_names(name, table).await?;
        self.update_rows(statement, name, &format!("{} = {}", quoted(RESCALED_COPY), quoted(&column.name)))
            .await?;
        let mut changes = moved_declarations(&*self.table(name).await?, column.field_id);
        changes
            .push(TableChange::Column { name: column.name.clone(), change: ColumnChange::ReplaceWithLast });
        self.catalog.alter_table(name, changes).await
    }

    /// Puts empty columns of the `new` types in the place of those with these field ids, for a refresh to fill.
    pub(super) async fn replace_columns_of_view(
        &mut self,
        name: &TableRef,
        new: Vec<(i32, SqlType)>,
    ) -> Result<()> {
        let table = self.table(name).await?;
        for (field_id, sql_type) in new {
            let Some(old) = table.columns().iter().find(|old| old.field_id == field_id) else { continue };
            let copy = NewColumn {
                name: RESCALED_COPY.to_owned(),
                sql_type,
                inner_limits: Vec::new(),
                not_null: false,
                comment: None,
            };
            self.catalog.alter_table(name, vec![TableChange::AddColumn(copy)]).await?;
            let with_copy = self.table(name).await?;
            let mut changes = moved_declarations(&with_copy, field_id);
            changes.extend(with_copy.columns().last().map(|copy| TableChange::Property {
                key: format!("{FIRST_FIELD_ID}{}", copy.field_id),
                value: Some(first_field_id(&table, field_id).to_string()),
            }));
            changes
                .push(TableChange::Column { name: old.name.clone(), change: ColumnChange::ReplaceWithLast });
            self.catalog.alter_table(name, changes).await?;
        }
        Ok(())
    }
}

/// Gives the table's last column the default and the keys of the column `old_id`.
fn moved_declarations(table: &Table, old_id: i32) -> Vec<TableChange> {
    let new_id = table.columns().last().map_or(old_id, |copy| copy.field_id);
    let before = table.properties();
    let after: HashMap<_, _> = with_field_ids(before, |id| if id == old_id { new_id } else { id });
    let changed = before.keys().chain(after.keys()).filter(|key| before.get(*key) != after.get(*key));
    changed.map(|key| TableChange::Property { key: key.clone(), value: after.get(key).cloned() }).collect()
}
