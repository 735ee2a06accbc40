//! Decides whether files that were written for earlier columns may become a part of a table.

use std::mem::discriminant;

use iceberg::spec::{NestedFieldRef, Schema, TableMetadata};

use crate::fit;
use crate::replaced_columns::replacements;
use crate::types::{children_of, from_iceberg};

/// Files are matched by field id, so most changes of schema do them no harm. But a table that is replaced
/// keeps its UUID, and may give an id another type.
pub fn still_fits(written: &Schema, current: &TableMetadata) -> bool {
    let [from, to] =
        [written, current.current_schema()].map(|schema| Vec::from_iter(schema.as_struct().fields()));
    can_be_read_as(&from, &to)
        && replacements(current).iter().all(|replaced| written.field_by_id(replaced.old_id).is_none())
}

/// Whether files with the `written` fields are valid in a table, or a nested type, with the `wanted` ones.
fn can_be_read_as(written: &[&NestedFieldRef], wanted: &[&NestedFieldRef]) -> bool {
    wanted.iter().all(|wanted| {
        let Some(written) = written.iter().find(|written| written.id == wanted.id) else {
            return !wanted.required;
        };
        let (from, to) = (&*written.field_type, &*wanted.field_type);
        let is_promoted = || match (from_iceberg(from), from_iceberg(to)) {
            (Ok(narrow), Ok(wide)) => narrow != wide && fit::widens(&narrow, &wide),
            _ => false,
        };
        let has_fitting_type = match from.is_primitive() {
            true => from == to || is_promoted(),
            false => {
                discriminant(from) == discriminant(to)
                    && can_be_read_as(&children_of(written), &children_of(wanted))
            }
        };
        has_fitting_type && (written.required || !wanted.required)
    })
}
