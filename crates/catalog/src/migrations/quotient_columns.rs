//! The catalog's half of declaring the columns in which earlier builds stored quotients. `session` looks at their rows.

use crossdock_plan::{TableColumn, TableRef};
use crossdock_protocol::Result;
use crossdock_table_format::column_types::may_hold_earlier_quotients;
use crossdock_table_format::layout::columns_of;

use crate::root::Entry;
use crate::{Catalog, QUERY, Transaction};

const KEY: &str = "quotient-columns";
const DECLARED: &str = "declared";

/// The value that a new root begins with.
pub(crate) fn all_declared() -> (String, String) {
    (KEY.to_owned(), DECLARED.to_owned())
}

impl Catalog {
    pub fn are_quotient_columns_declared(&self) -> bool {
        self.value(KEY).is_some()
    }

    pub async fn set_quotient_columns_declared(&self) -> Result<()> {
        self.update_value(KEY, |_| Ok(DECLARED.to_owned())).await
    }
}

impl Transaction {
    /// The columns that an earlier build may have made from a query's quotients, unless `name` is a materialized view.
    pub async fn possible_quotient_columns(&self, name: &TableRef) -> Result<Vec<TableColumn>> {
        let Some(Entry::Table(pointer)) = self.entry(name) else { return Ok(Vec::new()) };
        let metadata = self.catalog.shared.files.metadata(&pointer.metadata).await?;
        let mut columns = columns_of(&metadata, metadata.current_schema())?;
        columns.retain(|column| {
            may_hold_earlier_quotients(column, &metadata) && !metadata.properties().contains_key(QUERY)
        });
        Ok(columns)
    }
}
