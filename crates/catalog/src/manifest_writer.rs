//! Writes manifests, of new files or of entries that other manifests had.
//!
//! An entry that moves to another manifest is never decoded and encoded again. The bytes that describe its
//! file are copied, under the Avro schema that they were written with. So whatever another engine recorded
//! there comes out as it went in, whether or not we understand it.

use std::collections::{BTreeMap, HashMap, HashSet};

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    DataFile, Datum, FieldSummary, FormatVersion, ManifestFile, ManifestStatus, PartitionField,
    PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema, Type, UNASSIGNED_SEQUENCE_NUMBER,
};
use serde_json::{Value, json};

use crate::avro::{Container, Input, Output, Shape, damaged};
use crate::entry::{RawEntry, entries, partition_places};
use crate::files::refused;
use crate::manifest_list;
use crate::provenance::CHECKED_PROPERTY;

/// How a manifest describes its files. Entries can share a manifest only if their headers agree.
#[derive(Clone)]
pub(crate) struct Header {
    /// The Avro schema of the `data_file` record.
    file_schema: Value,
    /// Whatever the writer noted. The schema and the partition spec are written anew.
    properties: BTreeMap<String, Vec<u8>>,
    schema: Schema,
    spec: Vec<PartitionField>,
    spec_id: i32,
}

#[derive(Clone)]
pub(crate) struct Entry {
    pub status: ManifestStatus,
    pub url: String,
    pub rows: u64,
    /// The snapshot that added the file. `None` for a new one, as are the sequence numbers.
    snapshot_id: Option<i64>,
    sequence: Option<i64>,
    file_sequence: Option<i64>,
    /// The encoded `data_file` record.
    file: Vec<u8>,
}

/// The live entries of a stored manifest, with what they inherit from `listed` filled in. `schema` and `spec`
/// are the table's.
pub(crate) fn existing_entries(
    bytes: &[u8],
    listed: &ManifestFile,
    schema: &Schema,
    spec: Vec<PartitionField>,
) -> Result<(Header, Vec<Entry>)> {
    let container = Container::decode(bytes)?;
    let avro_schema: Value = container.property("avro.schema")?;
    let fields = avro_schema["fields"].as_array().ok_or_else(damaged)?;
    let mut file_schema =
        fields.iter().find(|field| field["name"] == "data_file").ok_or_else(damaged)?["type"].clone();
    let fields = file_schema.get_mut("fields").and_then(Value::as_array_mut).ok_or_else(damaged)?;
    // Version 1 has no `content`. Zero means data, and is encoded as one zero byte.
    let lacks_content = !fields.iter().any(|field| field["name"] == "content");
    if lacks_content {
        fields.insert(0, field("content", 134, json!("int")));
    }
    for partition in fields.iter_mut().filter(|field| field["name"] == "partition") {
        if let Some(Value::Array(members)) = partition.pointer_mut("/type/fields") {
            name_for_avro(members);
        }
    }
    let live = entries(&container, &[])?.into_iter().filter(|raw| !raw.is(ManifestStatus::Deleted));
    let live = live.map(|raw| {
        let inherits = raw.is(ManifestStatus::Added) || listed.sequence_number == 0;
        Ok(Entry {
            status: ManifestStatus::Existing,
            url: raw.url.and_then(|url| str::from_utf8(url).ok()).ok_or_else(damaged)?.to_owned(),
            rows: raw.rows.ok_or_else(damaged)?,
            snapshot_id: raw.snapshot_id.or(Some(listed.added_snapshot_id)),
            sequence: raw.sequence.or(Some(listed.sequence_number)),
            file_sequence: raw.file_sequence.or(inherits.then_some(listed.sequence_number)),
            file: [if lacks_content { &[0][..] } else { &[] }, raw.encoded].concat(),
        })
    });
    let live = live.collect::<Result<_>>()?;
    let mut properties: BTreeMap<_, _> = container.properties.into_iter().collect();
    // These describe the old file's own bytes.
    properties.retain(|name, _| {
        !name.starts_with("avro.") && !matches!(&**name, "iceberg.schema" | "crossdock.crc32")
    });
    Ok((
        Header { file_schema, properties, schema: schema.clone(), spec, spec_id: listed.partition_spec_id },
        live,
    ))
}

/// Entries for files of ours, which take their sequence number from whichever snapshot adds the manifest.
pub(crate) fn added_entries<'a>(
    files: impl IntoIterator<Item = &'a DataFile>,
    format: FormatVersion,
    schema: &Schema,
    spec: &PartitionSpec,
) -> Result<(Header, Vec<Entry>)> {
    let partition_type = spec.partition_type(schema).map_err(refused)?;
    let mut partition = Vec::new();
    for member in partition_type.fields() {
        partition.push(optional(&member.name, member.id, avro_type(&member.field_type, member.id)?));
    }
    name_for_avro(&mut partition);
    let partition = json!({"type": "record", "name": "r102", "fields": partition});
    let partition_shape = Shape::of(&partition).ok_or_else(damaged)?;
    let fields = [
        match format {
            FormatVersion::V1 => field("block_size_in_bytes", 105, json!("long")),
            _ => field("content", 134, json!("int")),
        },
        field("file_path", 100, json!("string")),
        field("file_format", 101, json!("string")),
        field("partition", 102, partition),
        field("record_count", 103, json!("long")),
        field("file_size_in_bytes", 104, json!("long")),
        map("column_sizes", 108, 117, "long"),
        map("value_counts", 109, 119, "long"),
        map("null_value_counts", 110, 121, "long"),
        map("nan_value_counts", 137, 138, "long"),
        map("lower_bounds", 125, 126, "bytes"),
        map("upper_bounds", 128, 129, "bytes"),
    ];
    let header = Header {
        file_schema: json!({"type": "record", "name": "r2", "fields": fields}),
        properties: [(CHECKED_PROPERTY.into(), "true".into())].into(),
        schema: schema.clone(),
        spec: spec.fields().to_vec(),
        spec_id: spec.spec_id(),
    };
    let entries = files.into_iter().map(|file| {
        Ok(Entry {
            status: ManifestStatus::Added,
            url: file.file_path().to_owned(),
            rows: file.record_count(),
            snapshot_id: None,
            sequence: None,
            file_sequence: None,
            file: encode_file(file, &partition_shape)?,
        })
    });
    Ok((header, entries.collect::<Result<_>>()?))
}

/// In the order of the fields in [`added_entries`].
fn encode_file(file: &DataFile, partition: &Shape) -> Result<Vec<u8>> {
    let mut output = Output::default();
    output.long(0);
    output.bytes(file.file_path().as_bytes());
    output.bytes(b"PARQUET");
    let fields = partition.fields()?;
    if fields.len() != file.partition().iter().len() {
        return Err(ErrorKind::Internal.with("a file's partition is not of its manifest's spec"));
    }
    for (value, (_, shape)) in file.partition().iter().zip(fields) {
        let value = value.and_then(|value| value.as_primitive_literal());
        output.long(value.is_some().into());
        value.map_or(Ok(()), |value| encode_partition_value(value, shape, &mut output))?;
    }
    output.long(file.record_count() as i64);
    output.long(file.file_size_in_bytes() as i64);
    for counts in
        [file.column_sizes(), file.value_counts(), file.null_value_counts(), file.nan_value_counts()]
    {
        encode_map(counts, &mut output, |&count, output| {
            output.long(count as i64);
            Ok(())
        })?;
    }
    for bounds in [file.lower_bounds(), file.upper_bounds()] {
        encode_map(bounds, &mut output, |bound, output| {
            bound.to_bytes().map(|bytes| output.bytes(&bytes)).map_err(refused)
        })?;
    }
    Ok(output.0)
}

/// `shape` is a union of null and the value's type.
fn encode_partition_value(value: PrimitiveLiteral, shape: &Shape, output: &mut Output) -> Result<()> {
    match (value, Input(&[2]).branch(shape)?) {
        (PrimitiveLiteral::Int(value), Shape::Int) => output.long(value.into()),
        (PrimitiveLiteral::Long(value), Shape::Long) => output.long(value),
        (PrimitiveLiteral::Boolean(value), Shape::Fixed(1)) => output.0.push(value.into()),
        (PrimitiveLiteral::Float(value), Shape::Fixed(4)) => output.0.extend(value.to_le_bytes()),
        (PrimitiveLiteral::Double(value), Shape::Fixed(8)) => output.0.extend(value.to_le_bytes()),
        (PrimitiveLiteral::String(value), Shape::Bytes) => output.bytes(value.as_bytes()),
        (PrimitiveLiteral::Binary(value), Shape::Bytes) => output.bytes(&value),
        (PrimitiveLiteral::Binary(value), &Shape::Fixed(size)) if value.len() == size => {
            output.0.extend(value)
        }
        (PrimitiveLiteral::UInt128(value), Shape::Fixed(16)) => output.0.extend(value.to_be_bytes()),
        (PrimitiveLiteral::Int128(value), &Shape::Fixed(size @ 1..=16))
            if matches!(value >> (8 * size - 1), 0 | -1) =>
        {
            output.0.extend(&value.to_be_bytes()[16 - size..])
        }
        _ => return Err(ErrorKind::OutOfRange.with("a partition's value does not fit its type")),
    }
    Ok(())
}

fn encode_map<T>(
    map: &HashMap<i32, T>,
    output: &mut Output,
    encode: impl Fn(&T, &mut Output) -> Result<()>,
) -> Result<()> {
    // The union's branch that is not null, and then at most one block of pairs.
    output.long(1);
    if !map.is_empty() {
        output.long(map.len() as i64);
    }
    for (&id, value) in map.iter().collect::<BTreeMap<_, _>>() {
        output.long(id.into());
        encode(value, output)?;
    }
    output.long(0);
    Ok(())
}

impl Entry {
    /// In the order of the fields in [`Header::encode`].
    fn encode(&self, format: FormatVersion, snapshot_id: i64) -> Output {
        let mut record = Output::default();
        record.long(self.status as i64);
        let changed_by =
            self.snapshot_id.filter(|_| self.status == ManifestStatus::Existing).unwrap_or(snapshot_id);
        if format == FormatVersion::V1 {
            record.long(changed_by);
        } else {
            for number in [Some(changed_by), self.sequence, self.file_sequence] {
                record.long(number.is_some().into());
                number.into_iter().for_each(|number| record.long(number));
            }
        }
        record.0.extend(&self.file);
        record
    }
}

impl Header {
    pub fn agrees_with(&self, other: &Self) -> bool {
        self.file_schema == other.file_schema
            && self.properties.get(CHECKED_PROPERTY) == other.properties.get(CHECKED_PROPERTY)
    }

    /// The manifest that `snapshot_id` adds at `url`, and its entry in a manifest list.
    pub fn encode(
        &self,
        entries: &[Entry],
        url: String,
        format: FormatVersion,
        snapshot_id: i64,
    ) -> Result<(ManifestFile, Vec<u8>)> {
        let records: Vec<_> = entries.iter().map(|entry| entry.encode(format, snapshot_id)).collect();
        let mut fields = vec![field("status", 0, json!("int"))];
        let mut properties = self.properties.clone();
        if format == FormatVersion::V1 {
            fields.push(field("snapshot_id", 1, json!("long")));
        } else {
            let numbers = [("snapshot_id", 1), ("sequence_number", 3), ("file_sequence_number", 4)];
            fields.extend(numbers.map(|(name, id)| optional(name, id, json!("long"))));
            properties.insert("content".into(), "data".into());
        }
        fields.push(field("data_file", 2, self.file_schema.clone()));
        let schema = json!({"type": "record", "name": "manifest_entry", "fields": fields});
        let described = [
            ("avro.schema", schema),
            ("schema", json!(self.schema)),
            ("schema-id", json!(self.schema.schema_id())),
            ("partition-spec", json!(self.spec)),
            ("partition-spec-id", json!(self.spec_id)),
            ("format-version", json!(format as u8)),
        ];
        properties.extend(described.map(|(name, value)| (name.into(), value.to_string().into())));
        // PyIceberg does not take a missing codec for this one, as Avro says it should.
        properties.insert("avro.codec".into(), "null".into());
        let bytes = Container::encode(&properties, &records);
        // Describing what a reader finds in the bytes also proves that they can be read.
        let container = Container::decode(&bytes)?;
        let written = crate::entry::entries(&container, &[])?;
        let fields = self.spec.iter().zip(partition_places(&container, &self.spec)?);
        // Readers take a summary without bounds to mean that all values are null, so it is all or none.
        let partitions = fields.map(|(field, place)| self.summarize(&written, field, place)).collect();
        Ok((ManifestFile { partitions, ..self.describe(&written, url, snapshot_id) }, bytes))
    }

    fn describe(&self, entries: &[RawEntry], url: String, snapshot_id: i64) -> ManifestFile {
        let existing = entries.iter().filter(|entry| entry.is(ManifestStatus::Existing));
        let oldest = existing.filter_map(|entry| entry.sequence).min();
        let mut listed = ManifestFile {
            manifest_path: url,
            partition_spec_id: self.spec_id,
            sequence_number: UNASSIGNED_SEQUENCE_NUMBER,
            min_sequence_number: oldest.unwrap_or(UNASSIGNED_SEQUENCE_NUMBER),
            added_snapshot_id: snapshot_id,
            ..manifest_list::blank()
        };
        count(entries, &mut listed);
        listed
    }

    /// `None` if the values of that partition field have no order on which all engines agree.
    fn summarize(&self, entries: &[RawEntry], field: &PartitionField, place: usize) -> Option<FieldSummary> {
        let source = self.schema.field_by_id(field.source_id);
        let kind = source.and_then(|source| field.transform.result_type(&source.field_type).ok());
        let kind =
            kind.as_ref().and_then(Type::as_primitive_type).filter(|&kind| *kind != PrimitiveType::Uuid);
        let mut summary = FieldSummary { contains_nan: Some(false), ..FieldSummary::default() };
        let mut values = Vec::new();
        for entry in entries {
            match entry.partition.get(place)? {
                None => summary.contains_null = true,
                Some(bytes) => match Datum::try_from_bytes(bytes, kind?.clone()).ok()? {
                    value if value.is_nan() => summary.contains_nan = Some(true),
                    value => values.push(value),
                },
            }
        }
        let least = values.iter().reduce(|least, other| if other < least { other } else { least });
        let greatest = values.iter().reduce(|most, other| if other > most { other } else { most });
        summary.lower_bound = least.map(Datum::to_bytes).transpose().ok()?;
        summary.upper_bound = greatest.map(Datum::to_bytes).transpose().ok()?;
        Some(summary)
    }
}

/// Sets the numbers of files and rows by which a list describes the manifest of `entries`.
pub(crate) fn count(entries: &[RawEntry], listed: &mut ManifestFile) {
    let totals = |status| {
        let mut with_status = entries.iter().filter(|entry| entry.is(status));
        (
            Some(with_status.clone().count() as u32),
            with_status.try_fold(0u64, |sum, entry| sum.checked_add(entry.rows?)),
        )
    };
    (listed.added_files_count, listed.added_rows_count) = totals(ManifestStatus::Added);
    (listed.existing_files_count, listed.existing_rows_count) = totals(ManifestStatus::Existing);
    (listed.deleted_files_count, listed.deleted_rows_count) = totals(ManifestStatus::Deleted);
}

fn field(name: &str, id: i32, kind: Value) -> Value {
    json!({"name": name, "type": kind, "field-id": id})
}

fn optional(name: &str, id: i32, kind: Value) -> Value {
    json!({"name": name, "type": ["null", kind], "default": null, "field-id": id})
}

/// Iceberg writes a map by field id as an array of pairs. The value's id follows the key's.
fn map(name: &str, id: i32, key_id: i32, value: &str) -> Value {
    let fields = [field("key", key_id, json!("int")), field("value", key_id + 1, json!(value))];
    let pair = json!({"type": "record", "name": format!("k{key_id}_v{}", key_id + 1), "fields": fields});
    optional(name, id, json!({"type": "array", "items": pair, "logicalType": "map"}))
}

/// Avro lets a name be defined only once, so each fixed type is named after its field's `id`.
fn avro_type(kind: &Type, id: i32) -> Result<Value> {
    let fixed = |size: u64| json!({"type": "fixed", "name": format!("fixed_{id}"), "size": size});
    let timestamp = |has_zone: bool| json!({"type": "long", "logicalType": "timestamp-micros", "adjust-to-utc": has_zone});
    Ok(match kind.as_primitive_type() {
        Some(PrimitiveType::Boolean) => json!("boolean"),
        Some(PrimitiveType::Int) => json!("int"),
        Some(PrimitiveType::Long) => json!("long"),
        Some(PrimitiveType::Float) => json!("float"),
        Some(PrimitiveType::Double) => json!("double"),
        Some(PrimitiveType::String) => json!("string"),
        Some(PrimitiveType::Binary) => json!("bytes"),
        Some(PrimitiveType::Date) => json!({"type": "int", "logicalType": "date"}),
        Some(PrimitiveType::Time) => json!({"type": "long", "logicalType": "time-micros"}),
        Some(PrimitiveType::Timestamp) => timestamp(false),
        Some(PrimitiveType::Timestamptz) => timestamp(true),
        Some(&PrimitiveType::Fixed(size)) => fixed(size),
        Some(PrimitiveType::Uuid) => {
            let mut uuid = fixed(16);
            uuid["logicalType"] = "uuid".into();
            uuid
        }
        Some(&PrimitiveType::Decimal { precision, scale }) => {
            let mut decimal = fixed(Type::decimal_required_bytes(precision).map_err(refused)?.into());
            decimal["logicalType"] = "decimal".into();
            decimal["precision"] = precision.into();
            decimal["scale"] = scale.into();
            decimal
        }
        _ => return Err(ErrorKind::Unsupported.with(format!("a partition of type {kind} cannot be written"))),
    })
}

/// Avro's names have only letters, digits and underscores. Other characters are spelled as Iceberg's own
/// writers spell them.
pub(crate) fn avro_name(name: &str) -> String {
    let spelled = name.char_indices().map(|(place, letter)| match letter {
        '0'..='9' if place == 0 => format!("_{letter}"),
        _ if letter.is_ascii_alphanumeric() || letter == '_' => letter.to_string(),
        _ => format!("_x{:X}", u32::from(letter)),
    });
    spelled.collect()
}

/// Readers find the fields by their ids, so any distinct names will do.
fn name_for_avro(fields: &mut [Value]) {
    let mut taken = HashSet::new();
    for field in fields {
        let Some(Value::String(name)) = field.get_mut("name") else { continue };
        *name = avro_name(name);
        while !taken.insert(name.clone()) {
            name.push('_');
        }
    }
}
