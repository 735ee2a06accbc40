//! A table's sort order, between Iceberg's form and a plan's.

use std::collections::HashSet;

use crossdock_plan::{SortKey, TableColumn};
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    NullOrder, SortDirection, SortField, SortOrder, TableMetadata, TableMetadataBuilder, Transform,
};

use crate::builder::{built, changing};
use crate::layout::columns_of;

/// The property with the id of the latest sort order that SQL has declared.
pub const OWN_ORDER: &str = "crossdock.sort-order";

/// Returns the table's keys up to the first that is not a plain column, which another tool may have declared.
pub(crate) fn keys_of(metadata: &TableMetadata, columns: &[TableColumn]) -> Vec<SortKey> {
    let keys = metadata.default_sort_order().fields.iter().map_while(|field| {
        let column =
            columns.iter().position(|column| column.field_id == field.source_id && is_sortable(column))?;
        (field.transform == Transform::Identity).then_some(SortKey {
            column,
            descending: field.direction == SortDirection::Descending,
            nulls_first: field.null_order == NullOrder::First,
        })
    });
    keys.collect()
}

/// Earlier orders and partitionings count too, since their files stay.
pub(crate) fn ordering_fields(metadata: &TableMetadata) -> HashSet<i32> {
    let sorted = metadata.sort_orders_iter().flat_map(|order| &order.fields).map(|field| field.source_id);
    let partitioned = metadata.partition_specs_iter().flat_map(|spec| spec.fields());
    let partitioned = partitioned.filter(|field| field.transform != Transform::Void);
    sorted.chain(partitioned.map(|field| field.source_id)).collect()
}

/// Whether Iceberg can name the column in a sort order.
pub fn is_sortable(column: &TableColumn) -> bool {
    column.children.is_empty()
}

pub(crate) fn with_keys(metadata: TableMetadata, keys: &[SortKey]) -> Result<TableMetadata> {
    let mut fields = Vec::new();
    for key in keys {
        let column = &metadata.current_schema().as_struct().fields()[key.column];
        if !column.field_type.is_primitive() {
            return Err(ErrorKind::Unsupported
                .with(format!("a table cannot be sorted by \"{}\", for its type", column.name)));
        }
        fields.push(SortField {
            source_id: column.id,
            transform: Transform::Identity,
            direction: if key.descending { SortDirection::Descending } else { SortDirection::Ascending },
            null_order: if key.nulls_first { NullOrder::First } else { NullOrder::Last },
        });
    }
    // The builder gives the order its real id. Zero means unsorted.
    let order = SortOrder { order_id: (!fields.is_empty()).into(), fields };
    let builder = changing(metadata, None)?.add_sort_order(order.clone());
    let with_order = built(builder)?;
    let added = with_order.sort_orders_iter().find(|other| other.fields == order.fields);
    let id = added.map_or(TableMetadataBuilder::LAST_ADDED.into(), |added| added.order_id);
    let mark = [(OWN_ORDER.to_owned(), id.to_string())].into();
    built(
        changing(with_order, None)?
            .set_default_sort_order(id)
            .and_then(|builder| builder.set_properties(mark)),
    )
}

/// Ends the order before a column that is to be dropped, unless another tool has declared that order.
pub(crate) fn without_column(metadata: TableMetadata, name: &str) -> Result<TableMetadata> {
    let is_ours = metadata.properties().get(OWN_ORDER) == Some(&metadata.default_sort_order_id().to_string());
    if !is_ours {
        return Ok(metadata);
    }
    let columns = columns_of(&metadata, metadata.current_schema())?;
    let keys = keys_of(&metadata, &columns);
    match keys.iter().position(|key| columns[key.column].name == name) {
        Some(end) => with_keys(metadata, &keys[..end]),
        None => Ok(metadata),
    }
}
