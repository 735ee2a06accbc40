//! A table's shape as Iceberg metadata: its columns, its partitioning and its name mapping.

use std::collections::HashMap;
use std::sync::Arc;

use arrow::datatypes::{DataType, Field};
use crossdock_plan::{
    Extension, Literal, PartitionKey, SortKey, SqlType, TableColumn, Transform, has_part, is_marked_as_uuid,
    is_numbered_struct,
};
use crossdock_protocol::{Error, ErrorKind, Result};
use iceberg::TableUpdate;
use iceberg::spec::{
    FormatVersion, MappedField, NameMapping, NestedField, NestedFieldRef, PartitionSpec, PrimitiveType,
    Schema, Snapshot, SortOrder, TableMetadata, TableMetadataBuilder, Transform as IcebergTransform, Type,
    UnboundPartitionSpec,
};

use crate::builder::dated;
use crate::builder::{built, changing};
use crate::column_types::{self, NUMBERED_STRUCT};
use crate::dates::now_ms;
use crate::errors::refused;
use crate::properties::{KEEP_VERSIONS, NAME_MAPPING, USUAL_VERSIONS_KEPT};
use crate::types::{children_of, from_iceberg, from_literal, refuse_nested_time_tz, to_iceberg};

#[derive(Clone, Debug, Default)]
pub struct TableDefinition {
    pub columns: Vec<NewColumn>,
    pub partitioning: Vec<PartitionKey>,
    pub sort_order: Vec<SortKey>,
    pub properties: HashMap<String, String>,
}

#[derive(Clone, Debug)]
pub struct NewColumn {
    pub name: String,
    pub sql_type: SqlType,
    pub inner_limits: Vec<crossdock_plan::InnerLimit>,
    pub not_null: bool,
    pub comment: Option<String>,
}

impl NewColumn {
    pub fn new(name: impl Into<String>, sql_type: impl Into<SqlType>) -> Self {
        Self {
            name: name.into(),
            sql_type: sql_type.into().for_column(),
            inner_limits: Vec::new(),
            not_null: false,
            comment: None,
        }
    }

    /// For a field of a file, or of a client's rows.
    pub fn of_field(field: &Field) -> Self {
        let data_type =
            if is_marked_as_uuid(field) { Extension::Uuid.data_type() } else { field.data_type().clone() };
        Self {
            name: field.name().clone(),
            sql_type: SqlType::of_stored(data_type),
            inner_limits: Vec::new(),
            not_null: false,
            comment: None,
        }
    }

    /// Fields inside it get ids after `last_id`.
    pub(crate) fn to_field(&self, id: i32, last_id: &mut i32) -> Result<NestedFieldRef> {
        refuse_nested_time_tz(&self.name, &self.sql_type.stored())?;
        let stored = match Extension::of(&self.sql_type.data_type) {
            Some(Extension::Uuid) => Ok(Type::Primitive(PrimitiveType::Uuid)),
            _ => to_iceberg(&self.sql_type.stored(), last_id),
        };
        let stored = stored.map_err(|error| error.context(format_args!("column \"{}\"", self.name)))?;
        self.comment.as_deref().map_or(Ok(()), check_length)?;
        Ok(Arc::new(NestedField {
            doc: self.comment.clone(),
            ..NestedField::new(id, &self.name, stored, self.not_null)
        }))
    }
}

/// Properties are in the metadata, which is rewritten by each of the table's commits.
const LONGEST_TEXT_BYTES: usize = 256 << 10;

pub(crate) fn check_length(text: &str) -> Result<()> {
    if text.len() > LONGEST_TEXT_BYTES {
        let message = format!("a comment or a setting may have at most {LONGEST_TEXT_BYTES} bytes");
        return Err(ErrorKind::TooComplex.with(message));
    }
    Ok(())
}

fn has_numbered_struct(field: &NestedField) -> bool {
    from_iceberg(&field.field_type).is_ok_and(|data_type| has_part(&data_type, &is_numbered_struct))
}

/// Gives [`NUMBERED_STRUCT`] to each column that has come to hold such a struct. `before` is `None` for a new table.
pub fn with_structs_marked(before: Option<&TableMetadata>, after: TableMetadata) -> Result<TableMetadata> {
    let had_one = |id: i32| {
        let mut schemas = before.into_iter().flat_map(TableMetadata::schemas_iter);
        schemas.any(|schema| schema.field_by_id(id).is_some_and(|field| has_numbered_struct(field)))
    };
    let fields = after.current_schema().as_struct().fields().iter();
    let marks: HashMap<_, _> = fields
        .filter(|field| has_numbered_struct(field) && !had_one(field.id))
        .map(|field| (format!("{NUMBERED_STRUCT}{}", field.id), "true".to_owned()))
        .collect();
    if marks.is_empty() { Ok(after) } else { built(changing(after, None)?.set_properties(marks)) }
}

impl TableDefinition {
    /// Its columns with the types that they would be stored as.
    pub fn stored_columns(&self) -> Result<Vec<TableColumn>> {
        let metadata = self.to_metadata(String::new())?;
        columns_of(&metadata, metadata.current_schema())
    }

    /// `schema` is that of the table that was made from this.
    pub fn inner_limit_properties(&self, schema: &Schema) -> HashMap<String, String> {
        let encoded = self.columns.iter().filter_map(|column| {
            Some(column_types::encode_inner(
                schema.as_struct().field_by_name(&column.name)?,
                &column.inner_limits,
            ))
        });
        encoded.flatten().collect()
    }

    pub fn to_metadata(&self, location: String) -> Result<TableMetadata> {
        check_column_count(self.columns.len())?;
        let mut last_id = self.columns.len() as i32;
        let fields = (1..).zip(&self.columns).map(|(id, column)| column.to_field(id, &mut last_id));
        let schema = schema_of(fields.collect::<Result<_>>()?, Vec::new())?;
        let spec = partition_spec(&self.partitioning, &schema, &self.columns)?;
        let order = SortOrder::unsorted_order();
        let mut properties = self.properties.clone();
        properties.extend(
            (1..).zip(&self.columns).flat_map(|(id, column)| column_types::encode(id, &column.sql_type)),
        );
        properties.entry(KEEP_VERSIONS.to_owned()).or_insert_with(|| USUAL_VERSIONS_KEPT.to_string());
        let builder = TableMetadataBuilder::new(schema, spec, order, location, FormatVersion::V2, properties);
        let mut metadata = with_structs_marked(None, built(Ok(creating(builder)?))?)?;
        // The builder has given the inner fields other ids.
        let inner_limits = self.inner_limit_properties(metadata.current_schema());
        if !inner_limits.is_empty() {
            metadata = built(changing(metadata, None)?.set_properties(inner_limits))?;
        }
        if self.sort_order.is_empty() {
            Ok(metadata)
        } else {
            crate::sort_order::with_keys(metadata, &self.sort_order)
        }
    }
}

fn partition_spec(
    keys: &[PartitionKey],
    schema: &Schema,
    columns: &[NewColumn],
) -> Result<UnboundPartitionSpec> {
    partition_spec_by_ids(keys, schema, |place| {
        (place as i32 + 1, &columns[place].name, &columns[place].sql_type)
    })
}

/// `column_at` gives the field id, the name and the type of a key's column.
pub(crate) fn partition_spec_by_ids<'a>(
    keys: &[PartitionKey],
    schema: &Schema,
    column_at: impl Fn(usize) -> (i32, &'a str, &'a SqlType),
) -> Result<UnboundPartitionSpec> {
    let mut spec = UnboundPartitionSpec::builder();
    for key in keys {
        let (field_id, column, sql_type) = column_at(key.column);
        if Extension::of(&sql_type.lowered()).is_some() {
            return Err(ErrorKind::Unsupported
                .with(format!("a table cannot be partitioned by \"{column}\", for its type")));
        }
        let transform = to_iceberg_transform(key.transform);
        let name = match key.transform {
            Transform::Identity => column.to_owned(),
            _ => {
                let usual = format!("{column}_{}", transform.to_string().replace(['[', ']'], ""));
                crate::partition_names::unused(usual, |name| schema.field_id_by_name(name).is_some())
            }
        };
        spec = spec.add_partition_field(field_id, name, transform).map_err(refused)?;
    }
    Ok(spec.build())
}

/// Dates a new table's first metadata.
pub fn creating(builder: iceberg::Result<TableMetadataBuilder>) -> Result<TableMetadataBuilder> {
    dated(builder.map_err(refused)?, now_ms(), 0, 0)
}

/// Applies another client's updates to a `builder` from [`changing_at`] or [`creating`]. Like our own snapshots, the
/// client's get the commit's `date_ms`, whatever its own clock has shown.
pub fn with_updates(
    mut builder: TableMetadataBuilder,
    date_ms: i64,
    updates: Vec<TableUpdate>,
) -> Result<TableMetadata> {
    for mut update in updates {
        if let TableUpdate::AddSnapshot { snapshot } = &mut update {
            *snapshot = with_date(snapshot, date_ms);
        }
        builder = update.apply(builder).map_err(refused)?;
    }
    built(Ok(builder))
}

fn with_date(snapshot: &Snapshot, date_ms: i64) -> Snapshot {
    let copy = Snapshot::builder()
        .with_snapshot_id(snapshot.snapshot_id())
        .with_parent_snapshot_id(snapshot.parent_snapshot_id())
        .with_sequence_number(snapshot.sequence_number())
        .with_timestamp_ms(date_ms)
        .with_manifest_list(snapshot.manifest_list())
        .with_summary(snapshot.summary().clone())
        .schema_id_opt(snapshot.schema_id())
        .with_encryption_key_id(snapshot.encryption_key_id().map(str::to_owned));
    match snapshot.row_range() {
        Some((first_row_id, rows)) => copy.with_row_range(first_row_id, rows).build(),
        None => copy.build(),
    }
}

/// A table with more could not be selected from whole.
pub fn check_column_count(count: usize) -> Result<()> {
    const MAX_COLUMNS: usize = 1664;
    if count > MAX_COLUMNS {
        return Err(ErrorKind::TooComplex.with(format!("a table can have at most {MAX_COLUMNS} columns")));
    }
    Ok(())
}

pub(crate) fn schema_of(fields: Vec<NestedFieldRef>, identifier_ids: Vec<i32>) -> Result<Schema> {
    let mut names = std::collections::HashSet::new();
    if let Some(field) = fields.iter().find(|field| !names.insert(&field.name)) {
        return Err(ErrorKind::DuplicateColumn.with(format!("column \"{}\" is named twice", field.name)));
    }
    if fields.is_empty() {
        return Err(ErrorKind::InvalidArgument.with("a table needs at least one column"));
    }
    Schema::builder().with_fields(fields).with_identifier_field_ids(identifier_ids).build().map_err(refused)
}

pub fn columns_of(metadata: &TableMetadata, schema: &Schema) -> Result<Vec<TableColumn>> {
    let mapping = match schema.schema_id() == metadata.current_schema_id() {
        true => name_mapping(metadata)?,
        false => mapping_with_dropped_fields(metadata)?,
    };
    let mapped: Option<Vec<_>> = mapping.as_ref().map(|mapping| mapping.fields().iter().collect());
    let columns = schema.as_struct().fields().iter().map(|field| {
        column_of(field, mapped.as_deref())
            .map(|column| TableColumn { sql_type: column_types::decode(&column, metadata), ..column })
            .map_err(|error| error.context(format_args!("column \"{}\"", field.name)))
    });
    let mut columns = columns.collect::<Result<Vec<_>>>()?;
    columns.iter_mut().for_each(|column| column_types::decode_inner(column, metadata));
    let has_members = columns.iter().any(|column| !column.children.is_empty());
    if has_members && crate::origin::is_created_here(metadata) {
        let is_complete = !has_lost_a_schema(metadata);
        columns.iter_mut().for_each(|column| mark_lasting_names(column, metadata, is_complete));
    }
    Ok(columns)
}

/// Whether the ids of its schemas, or of their fields, have a gap. A removed schema's id may be used again, but no field's.
fn has_lost_a_schema(metadata: &TableMetadata) -> bool {
    let is_kept = |id| metadata.schemas_iter().any(|schema| schema.field_by_id(id).is_some());
    metadata.schemas_iter().any(|schema| schema.schema_id() as usize >= metadata.schemas_iter().len())
        || !(1..=metadata.last_column_id()).all(is_kept)
}

/// No name is known to have lasted unless the list of schemas `is_complete`.
fn mark_lasting_names(column: &mut TableColumn, metadata: &TableMetadata, is_complete: bool) {
    column.children.iter_mut().for_each(|member| mark_lasting_names(member, metadata, is_complete));
    if !matches!(column.data_type, DataType::Struct(_)) {
        return;
    }
    let versions = metadata.schemas_iter().filter_map(|schema| schema.field_by_id(column.field_id));
    let members =
        versions.flat_map(|field| children_of(field)).map(|member| (member.id, member.name.clone()));
    let members: std::collections::BTreeSet<_> = members.collect();
    for member in &mut column.children {
        member.has_lasting_name = is_complete
            && members.iter().all(|(id, name)| (*id == member.field_id) == (*name == member.name));
    }
    if !column.children.iter().all(|member| member.has_lasting_name) {
        column.scan.past_members = members.into_iter().collect();
    }
}

/// For each field that an equality delete may compare, a column that reads it and nothing else. That includes
/// the fields that have been dropped, and those inside structs. `read` is the schema that the rows are read in.
pub fn key_columns(
    metadata: &TableMetadata,
    read: &Schema,
    mapping: Option<NameMapping>,
) -> Result<HashMap<i32, TableColumn>> {
    fn leaves(column: TableColumn) -> Vec<(i32, TableColumn)> {
        let DataType::Struct(members) = &column.data_type else { return vec![(column.field_id, column)] };
        let mut found = Vec::new();
        for (member, child) in members.iter().zip(&column.children) {
            for (id, child) in leaves(child.clone()) {
                let member = member.as_ref().clone().with_data_type(child.data_type.clone());
                let data_type = DataType::Struct(vec![member].into());
                found.push((id, TableColumn { data_type, children: vec![child], ..column.clone() }));
            }
        }
        found
    }
    let mapped: Option<Vec<_>> = mapping.as_ref().map(|mapping| mapping.fields().iter().collect());
    // Later schemas have the wider types, and so replace what earlier ones say.
    let mut schemas: Vec<_> = metadata.schemas_iter().collect();
    schemas.sort_by_key(|schema| (schema.schema_id() == read.schema_id(), schema.schema_id()));
    let fields = schemas.iter().flat_map(|schema| schema.as_struct().fields());
    Ok(fields.filter_map(|field| column_of(field, mapped.as_deref()).ok()).flat_map(leaves).collect())
}

/// `siblings` is the part of the table's name mapping, if it has one, in which to look for `field`.
fn column_of(field: &NestedField, siblings: Option<&[&MappedField]>) -> Result<TableColumn> {
    let mut column = TableColumn::new(field.id, &field.name, from_iceberg(&field.field_type)?);
    column.is_required = field.required;
    column.fixed_bytes = match field.field_type.as_primitive_type() {
        Some(PrimitiveType::Uuid) => Some(16),
        Some(&PrimitiveType::Fixed(length)) => length.try_into().ok(),
        _ => None,
    };
    let mut members = None;
    if let Some(siblings) = siblings {
        let own = || siblings.iter().filter(|mapped| mapped.field_id() == Some(field.id));
        column.stored_names = own().flat_map(|mapped| mapped.names().to_vec()).collect();
        members = Some(own().flat_map(|mapped| mapped.fields()).map(AsRef::as_ref).collect::<Vec<_>>());
    }
    let children = children_of(field).into_iter().map(|child| column_of(child, members.as_deref()));
    column.children = children.collect::<Result<_>>()?;
    column.sql_type.data_type = match field.field_type.as_primitive_type() {
        Some(PrimitiveType::Uuid) => Extension::Uuid.data_type(),
        _ => column.input_type(),
    };
    let default = field.initial_default.as_ref().map(|value| from_literal(value, &column.data_type));
    column.initial_default = default.transpose()?.map(Literal);
    Ok(column)
}

pub(crate) fn partitioning_of(spec: &PartitionSpec, columns: &[TableColumn]) -> Result<Vec<PartitionKey>> {
    let keys = spec.fields().iter().map(|field| {
        if field.transform == IcebergTransform::Void {
            // Its own column may have been dropped, and any other gives the same nulls.
            return Ok(PartitionKey { column: 0, transform: Transform::Void });
        }
        let column = columns.iter().position(|column| column.field_id == field.source_id);
        let key = column
            .zip(from_iceberg_transform(field.transform))
            .map(|(column, transform)| PartitionKey { column, transform });
        key.ok_or_else(|| {
            ErrorKind::Unsupported.with(format!("the partition field \"{}\" cannot be written", field.name))
        })
    });
    keys.collect()
}

fn to_iceberg_transform(transform: Transform) -> IcebergTransform {
    match transform {
        Transform::Identity => IcebergTransform::Identity,
        Transform::Year => IcebergTransform::Year,
        Transform::Month => IcebergTransform::Month,
        Transform::Day => IcebergTransform::Day,
        Transform::Hour => IcebergTransform::Hour,
        Transform::Void => IcebergTransform::Void,
        Transform::Bucket(count) => IcebergTransform::Bucket(count),
        Transform::Truncate(width) => IcebergTransform::Truncate(width),
    }
}

pub(crate) fn from_iceberg_transform(transform: IcebergTransform) -> Option<Transform> {
    Some(match transform {
        IcebergTransform::Identity => Transform::Identity,
        IcebergTransform::Year => Transform::Year,
        IcebergTransform::Month => Transform::Month,
        IcebergTransform::Day => Transform::Day,
        IcebergTransform::Hour => Transform::Hour,
        IcebergTransform::Bucket(count) => Transform::Bucket(count),
        IcebergTransform::Truncate(width) => Transform::Truncate(width),
        IcebergTransform::Void | IcebergTransform::Unknown => return None,
    })
}

pub fn name_mapping(metadata: &TableMetadata) -> Result<Option<NameMapping>> {
    let mapping = metadata.properties().get(NAME_MAPPING).map(|json| serde_json::from_str(json));
    mapping
        .transpose()
        .map_err(|error| ErrorKind::Corrupt.with(format!("its name mapping is damaged: {error}")))
}

/// For reading only. Some catalogs take a dropped field out of the mapping, though earlier versions and equality deletes
/// still read it. Here it has the names that the schemas gave it. [`crate::contested_names`] settles those that another
/// field has had too.
pub(crate) fn mapping_with_dropped_fields(metadata: &TableMetadata) -> Result<Option<NameMapping>> {
    fn lost(field: &NestedField, siblings: &[&MappedField], current: &Schema) -> Option<MappedField> {
        let is_dropped = current.field_by_id(field.id).is_none();
        if !is_dropped && field.field_type.is_primitive() {
            return None;
        }
        let own = siblings.iter().find(|mapped| mapped.field_id() == Some(field.id));
        let members: Vec<_> = own.iter().flat_map(|own| own.fields()).map(AsRef::as_ref).collect();
        let parts: Vec<_> =
            children_of(field).iter().filter_map(|part| lost(part, &members, current)).collect();
        let is_lost = is_dropped && own.is_none_or(|own| own.names().is_empty());
        let names = Vec::from_iter(is_lost.then(|| field.name.clone()));
        (is_lost || !parts.is_empty()).then(|| MappedField::new(Some(field.id), names, parts))
    }
    let Some(mapping) = name_mapping(metadata)? else { return Ok(None) };
    let mapped: Vec<_> = mapping.fields().iter().collect();
    let fields = metadata.schemas_iter().flat_map(|schema| schema.as_struct().fields());
    let mut found: Vec<_> =
        fields.filter_map(|field| lost(field, &mapped, metadata.current_schema())).collect();
    // The schemas come in no fixed order.
    found.sort_by_cached_key(|field| serde_json::json!(field).to_string());
    found.dedup();
    Ok(Some(NameMapping::new([mapping.fields(), &found].concat())))
}

/// Adds to `known` the current columns' names, and any that another client has put into the mapping of `metadata`. The
/// result is the table's name mapping.
///
/// Files without ids know a column by whatever name it had when they were added. So a name stays
/// with its column for good: given to another, it would hand that one the old column's values.
pub fn with_name_mapping(metadata: TableMetadata, known: Option<NameMapping>) -> Result<TableMetadata> {
    let given = name_mapping(&metadata)?;
    let current: Vec<_> = metadata.current_schema().as_struct().fields().iter().map(mapped_by_name).collect();
    let added = given.iter().flat_map(NameMapping::fields).chain(&current);
    let mapped = with_names(known.map_or_else(Vec::new, |known| known.fields().to_vec()), added.collect())?;
    with_mapped_fields(metadata, mapped)
}

pub(crate) fn without_mapped_name(metadata: TableMetadata, name: &str) -> Result<TableMetadata> {
    let Some(mapping) = name_mapping(&metadata)? else { return Ok(metadata) };
    let fields = mapping.fields().iter().map(|field| {
        let names = field.names().iter().filter(|other| *other != name).cloned().collect();
        let members = field.fields().iter().map(|member| MappedField::clone(member)).collect();
        MappedField::new(field.field_id(), names, members)
    });
    with_mapped_fields(metadata, fields.filter(|field| !field.names().is_empty()).collect())
}

fn with_mapped_fields(metadata: TableMetadata, mapped: Vec<MappedField>) -> Result<TableMetadata> {
    let property = (NAME_MAPPING.to_owned(), serde_json::json!(NameMapping::new(mapped)).to_string());
    built(changing(metadata, None)?.set_properties(HashMap::from([property])))
}

fn mapped_by_name(field: &NestedFieldRef) -> MappedField {
    let members = children_of(field).into_iter().map(mapped_by_name).collect();
    MappedField::new(Some(field.id), vec![field.name.clone()], members)
}

fn with_names(mut mapped: Vec<MappedField>, added: Vec<&MappedField>) -> Result<Vec<MappedField>> {
    for field in added.into_iter().filter(|field| field.field_id().is_some()) {
        let is_own = |mapped: &MappedField| mapped.field_id() == field.field_id();
        let index = mapped.iter().position(is_own).unwrap_or(mapped.len());
        if index == mapped.len() {
            mapped.push(MappedField::new(field.field_id(), Vec::new(), Vec::new()));
        }
        let mut names = mapped[index].names().to_vec();
        for name in field.names() {
            if mapped.iter().any(|mapped| !is_own(mapped) && mapped.names().contains(name)) {
                return Err(name_is_taken(name));
            }
            if !names.contains(name) {
                names.push(name.clone());
            }
        }
        let members = mapped[index].fields().iter().map(|member| MappedField::clone(member)).collect();
        let members = with_names(members, field.fields().iter().map(AsRef::as_ref).collect())?;
        mapped[index] = MappedField::new(field.field_id(), names, members);
    }
    Ok(mapped)
}

pub fn name_is_taken(name: &str) -> Error {
    let message = format!("the name \"{name}\" still means an earlier column in files that were loaded");
    ErrorKind::DuplicateColumn
        .with(message)
        .with_hint("Choose another name, or copy the table with CREATE TABLE AS.")
}
