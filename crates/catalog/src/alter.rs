//! Changes to a table's columns and properties, applied to its Iceberg metadata.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::DataType;
use crossdock_plan::{Extension, type_name};
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    Literal, NestedField, NestedFieldRef, PrimitiveLiteral, TableMetadata, UnboundPartitionSpec,
};

use crate::fit::widens;
use crate::layout::{
    NewColumn, built, changing, children_of, extension_of, name_mapping, schema_of, type_property_names,
    varchar_property, with_name_mapping, with_structs_marked,
};
use crate::past_types;
use crate::types::{from_iceberg, to_iceberg};

/// Properties are in the metadata, which is rewritten by each of the table's commits.
const LONGEST_TEXT_BYTES: usize = 256 << 10;

#[derive(Clone, Debug)]
pub enum TableChange {
    AddColumn(NewColumn),
    Column {
        name: String,
        change: ColumnChange,
    },
    /// `None` removes the property.
    Property {
        key: String,
        value: Option<String>,
    },
    /// Lets the table hold files whose columns have no ids.
    MapNames,
    /// Lets a partitioned table hold files that belong to no partition.
    AllowUnpartitioned,
}

#[derive(Clone, Debug)]
pub enum ColumnChange {
    Rename(String),
    Drop,
    /// Only to a type that every reader can give the existing files. The column no longer rounds times, and no
    /// longer holds JSON unless the type is that.
    Widen(DataType),
    AllowNulls,
    /// Removes the default for new rows that another engine has put into the schema.
    DropWriteDefault,
    Comment(Option<String>),
}

impl TableChange {
    pub(crate) fn apply(&self, metadata: TableMetadata) -> Result<TableMetadata> {
        let mut fields = metadata.current_schema().as_struct().fields().to_vec();
        let mut properties = HashMap::new();
        let mut removed = Vec::new();
        match self {
            Self::AddColumn(column) if column.not_null => {
                let message = "an added column is null in older rows, so it cannot be NOT NULL";
                return Err(ErrorKind::Unsupported.with(message));
            }
            Self::AddColumn(column) => {
                crate::layout::check_column_count(fields.len() + 1)?;
                let mut last_id = metadata.last_column_id() + 1;
                properties.extend(column.type_properties(last_id));
                fields.push(column.to_field(last_id, &mut last_id)?);
            }
            Self::Column { name, change: ColumnChange::Widen(wider) } => {
                let is_varchar = Extension::of(wider) == Some(Extension::Varchar);
                let stored = if is_varchar { DataType::Utf8View } else { wider.clone() };
                let keeps_extension = Extension::of(&stored).is_some();
                ColumnChange::Widen(stored).apply(name, &mut fields, &metadata)?;
                if !keeps_extension && let Some(field) = fields.iter().find(|field| field.name == *name) {
                    removed.extend(type_property_names(field.id));
                    properties.extend(past_types::record(&metadata, field.id));
                    properties.extend(is_varchar.then(|| varchar_property(field.id)));
                }
            }
            Self::Column { name, change } => change.apply(name, &mut fields, &metadata)?,
            Self::Property { key, value: Some(value) } => {
                check_length(value)?;
                let property = HashMap::from([(key.clone(), value.clone())]);
                return built(changing(metadata, None)?.set_properties(property));
            }
            Self::Property { key, value: None } => {
                return built(changing(metadata, None)?.remove_properties(std::slice::from_ref(key)));
            }
            Self::MapNames => {
                let known = name_mapping(&metadata)?;
                return with_name_mapping(metadata, known);
            }
            Self::AllowUnpartitioned => {
                let spec = UnboundPartitionSpec::builder().build();
                return built(changing(metadata, None)?.add_partition_spec(spec));
            }
        }
        let known = name_mapping(&metadata)?;
        let schema = schema_of(fields, metadata.current_schema().identifier_field_ids().collect())?;
        let builder = changing(metadata.clone(), None)?.add_current_schema(schema);
        let changed = built(
            builder.and_then(|builder| builder.remove_properties(&removed)?.set_properties(properties)),
        )?;
        let changed = with_structs_marked(Some(&metadata), changed)?;
        if known.is_some() { with_name_mapping(changed, known) } else { Ok(changed) }
    }
}

impl ColumnChange {
    fn apply(&self, name: &str, fields: &mut Vec<NestedFieldRef>, metadata: &TableMetadata) -> Result<()> {
        let unknown = || ErrorKind::UndefinedColumn.with(format!("column \"{name}\" does not exist"));
        let index = fields.iter().position(|field| field.name == name).ok_or_else(unknown)?;
        let mut field = NestedField::clone(&fields[index]);
        match self {
            Self::Rename(new_name) => field.name = new_name.clone(),
            Self::AllowNulls => {
                refuse_identifier(&field, metadata)?;
                field.required = false;
            }
            Self::DropWriteDefault => field.write_default = None,
            Self::Comment(text) => {
                text.as_deref().map_or(Ok(()), check_length)?;
                field.doc = text.clone();
            }
            Self::Widen(wider) => widen(&mut field, wider, metadata)?,
            Self::Drop => {
                refuse_partition_source(&field, metadata)?;
                refuse_identifier(&field, metadata)?;
                refuse_sort_key(&field, metadata)?;
                fields.remove(index);
                return Ok(());
            }
        }
        fields[index] = Arc::new(field);
        Ok(())
    }
}

fn widen(field: &mut NestedField, wider: &DataType, metadata: &TableMetadata) -> Result<()> {
    let stored = to_iceberg(wider, &mut 0)?;
    let new_type = from_iceberg(&stored)?;
    let old_type = match extension_of(field, metadata) {
        Some(Extension::Json | Extension::Jsonb) if new_type == DataType::Utf8View => DataType::Utf8View,
        Some(extension) => extension.data_type(),
        None => from_iceberg(&field.field_type)?,
    };
    if old_type == new_type {
        return Ok(());
    }
    if !widens(&old_type, &new_type) {
        let (from, to) = (type_name(&old_type), type_name(wider));
        let message = format!("column \"{}\" cannot be changed from {from} to {to}", field.name);
        let hint = "A column can only be widened: integer to bigint, real to double precision, or numeric to \
                    more digits of the same scale. For anything else, use CREATE OR REPLACE TABLE ... AS.";
        return Err(ErrorKind::Unsupported.with(message).with_hint(hint));
    }
    refuse_partition_source(field, metadata)?;
    *field.field_type = stored;
    for default in [&mut field.initial_default, &mut field.write_default].into_iter().flatten() {
        match *default {
            Literal::Primitive(PrimitiveLiteral::Int(narrow)) => *default = Literal::long(narrow),
            Literal::Primitive(PrimitiveLiteral::Float(narrow)) => *default = Literal::double(narrow.0),
            _ => {}
        }
    }
    Ok(())
}

fn refuse_partition_source(field: &NestedField, metadata: &TableMetadata) -> Result<()> {
    let mut keys = metadata.partition_specs_iter().flat_map(|spec| spec.fields());
    if keys.any(|key| holds(field, key.source_id)) {
        let message = format!("the table is partitioned by column \"{}\"", field.name);
        return Err(ErrorKind::HasDependents.with(message));
    }
    Ok(())
}

/// Other engines upsert by the identifier fields.
fn refuse_identifier(field: &NestedField, metadata: &TableMetadata) -> Result<()> {
    if metadata.current_schema().identifier_field_ids().any(|id| holds(field, id)) {
        let message = format!("column \"{}\" is one of the table's identifier fields", field.name);
        return Err(ErrorKind::HasDependents.with(message));
    }
    Ok(())
}

/// Other engines cannot open a table whose sort order names a column that is gone.
fn refuse_sort_key(field: &NestedField, metadata: &TableMetadata) -> Result<()> {
    if metadata.default_sort_order().fields.iter().any(|key| holds(field, key.source_id)) {
        return Err(
            ErrorKind::HasDependents.with(format!("the table is sorted by column \"{}\"", field.name))
        );
    }
    Ok(())
}

/// Whether `field`, or a field inside it, has this id.
fn holds(field: &NestedField, id: i32) -> bool {
    field.id == id || children_of(field).iter().any(|child| holds(child, id))
}

fn check_length(text: &str) -> Result<()> {
    if text.len() > LONGEST_TEXT_BYTES {
        let message = format!("a comment or a setting may have at most {LONGEST_TEXT_BYTES} bytes");
        return Err(ErrorKind::TooComplex.with(message));
    }
    Ok(())
}
