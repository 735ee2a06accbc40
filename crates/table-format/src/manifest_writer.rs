//! Writes manifests, of new files or of entries that other manifests had.
//!
//! An entry that moves to another manifest is never decoded and encoded again. The bytes that describe its
//! file are copied, under the Avro schema that they were written with. So whatever another engine recorded
//! there comes out as it went in, whether or not we understand it.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use crossdock_plan::DeleteFile;
use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{
    DataFile, Datum, FieldSummary, FormatVersion, ManifestContentType, ManifestFile, ManifestStatus,
    PartitionField, PartitionSpec, PrimitiveLiteral, PrimitiveType, Schema, Type, UNASSIGNED_SEQUENCE_NUMBER,
};
use serde_json::{Value, json};

use crate::avro::{Container, Input, Output, Shape, damaged};
use crate::entry::{RawEntry, entries, first_row_ids, partition_places};
use crate::errors::refused;
use crate::file_changes::PositionDeletes;
use crate::manifest_fields::{avro_type, field, file_fields, name_for_avro, optional};
use crate::manifest_list;
use crate::provenance::CHECKED_PROPERTY;

/// How a manifest describes its files. Entries can share a manifest only if their headers agree.
#[derive(Clone)]
pub struct Header {
    /// The Avro schema of the `data_file` record.
    file_schema: Value,
    /// Whatever the writer noted. The schema and the partition spec are written anew.
    properties: BTreeMap<String, Vec<u8>>,
    schema: Schema,
    spec: Vec<PartitionField>,
    spec_id: i32,
    content: ManifestContentType,
}

#[derive(Clone)]
pub struct Entry {
    pub status: ManifestStatus,
    pub url: String,
    pub rows: u64,
    /// The snapshot that added the file. `None` for a new one, as are the sequence numbers.
    snapshot_id: Option<i64>,
    sequence: Option<i64>,
    file_sequence: Option<i64>,
    /// The encoded `data_file` record.
    file: Vec<u8>,
    /// The encoded `partition` record, which `file` holds too.
    partition: Vec<u8>,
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
    let mut live = entries(&container, &[])?;
    live.retain(|raw| !raw.is(ManifestStatus::Deleted));
    // An entry that moves can no longer inherit the id of its first row, and must state it.
    let has_row_ids = listed.content == ManifestContentType::Data && listed.first_row_id.is_some();
    let row_id_branch = if has_row_ids { row_id_branch(fields) } else { None };
    let live = live.iter().zip(first_row_ids(&live)).map(|(raw, first_row_id)| {
        let mut file = raw.encoded.to_vec();
        if let Some(branch) = row_id_branch {
            let id = first_row_id.resolve(listed.first_row_id).ok_or_else(damaged)?;
            state_first_row_id(&mut file, raw.first_row_id_range.clone(), branch, id);
        }
        if lacks_content {
            file.insert(0, 0);
        }
        let inherits = raw.is(ManifestStatus::Added) || listed.sequence_number == 0;
        Ok(Entry {
            status: ManifestStatus::Existing,
            url: raw.url.and_then(|url| str::from_utf8(url).ok()).ok_or_else(damaged)?.to_owned(),
            rows: raw.rows.ok_or_else(damaged)?,
            snapshot_id: raw.snapshot_id.or(Some(listed.added_snapshot_id)),
            sequence: raw.sequence.or(Some(listed.sequence_number)),
            file_sequence: raw.file_sequence.or(inherits.then_some(listed.sequence_number)),
            file,
            partition: raw.encoded[raw.partition_range.clone()].to_vec(),
        })
    });
    let live = live.collect::<Result<_>>()?;
    let mut properties: BTreeMap<_, _> = container.properties.into_iter().collect();
    // These describe the old file's own bytes.
    properties.retain(|name, _| {
        !name.starts_with("avro.") && !matches!(&**name, "iceberg.schema" | "crossdock.crc32")
    });
    let ManifestFile { partition_spec_id: spec_id, content, .. } = *listed;
    Ok((Header { file_schema, properties, schema: schema.clone(), spec, spec_id, content }, live))
}

/// Adds `first_row_id` to the `fields` of a file if they lack it. Returns the branch of its union that is a number,
/// or `None` if it is no union, so that every entry has one already.
fn row_id_branch(fields: &mut Vec<Value>) -> Option<usize> {
    let is_row_id = |field: &&Value| field["name"] == "first_row_id";
    if !fields.iter().any(|field| is_row_id(&field)) {
        fields.push(optional("first_row_id", 142, json!("long")));
    }
    fields.iter().find(is_row_id)?["type"].as_array()?.iter().position(|branch| branch != "null")
}

/// `place` is where the encoded `file` has that field. Without one it goes last.
fn state_first_row_id(file: &mut Vec<u8>, place: Option<Range<usize>>, branch: usize, id: i64) {
    let mut encoded = Output::default();
    encoded.long(branch as i64);
    encoded.long(id);
    file.splice(place.unwrap_or(file.len()..file.len()), encoded.0);
}

/// Entries for files of ours, which take their sequence number from whichever snapshot adds the manifest.
pub fn added_entries<'a>(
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
    let header = Header {
        file_schema: json!({"type": "record", "name": "r2", "fields": file_fields(format, partition)}),
        properties: [(CHECKED_PROPERTY.into(), "true".into())].into(),
        schema: schema.clone(),
        spec: spec.fields().to_vec(),
        spec_id: spec.spec_id(),
        content: ManifestContentType::Data,
    };
    let entries = files.into_iter().map(|file| {
        let partition = encode_partition(file, &partition_shape)?;
        Ok(Entry::added(file.file_path(), file.record_count(), encode_file(file, &partition)?, partition))
    });
    Ok((header, entries.collect::<Result<_>>()?))
}

/// Returns entries for the `deletes`, by their data files' URLs, of those data files that are among `data`.
pub(crate) fn delete_entries(
    (data_header, data): &(Header, Vec<Entry>),
    deletes: &HashMap<&str, &PositionDeletes>,
    format: FormatVersion,
) -> Result<(Header, Vec<Entry>)> {
    let mut data_fields = data_header.file_schema["fields"].as_array().into_iter().flatten();
    let partition = data_fields.find(|field| field["name"] == "partition").ok_or_else(damaged)?;
    let mut fields = file_fields(format, partition["type"].clone());
    fields.push(optional("referenced_data_file", 143, json!("string")));
    if format >= FormatVersion::V3 {
        fields.push(optional("content_offset", 144, json!("long")));
        fields.push(optional("content_size_in_bytes", 145, json!("long")));
    }
    let header = Header {
        file_schema: json!({"type": "record", "name": "r2", "fields": fields}),
        properties: [(CHECKED_PROPERTY.into(), "true".into())].into(),
        content: ManifestContentType::Deletes,
        ..data_header.clone()
    };
    let mut entries = Vec::new();
    for entry in data {
        if let Some(deletes) = deletes.get(entry.url.as_str()) {
            let file = encode_deletes(deletes, &entry.partition)?;
            entries.push(Entry::added(&deletes.url, deletes.rows, file, entry.partition.clone()));
        }
    }
    Ok((header, entries))
}

/// Follows the order of the fields in [`delete_entries`].
fn encode_deletes(deletes: &PositionDeletes, partition: &[u8]) -> Result<Vec<u8>> {
    const POSITION_DELETES: i64 = 1;
    const NULL_BRANCH: i64 = 0;
    const VALUE_BRANCH: i64 = 1;
    let mut output = Output::default();
    output.long(POSITION_DELETES);
    output.bytes(deletes.url.as_bytes());
    output.bytes(if deletes.vector.is_some() { b"PUFFIN" } else { b"PARQUET" });
    output.0.extend(partition);
    output.long(deletes.rows as i64);
    output.long(deletes.bytes as i64);
    // The four maps of counts are left out.
    (0..4).for_each(|_| output.long(NULL_BRANCH));
    // Older readers find the data file by the two bounds of its URL.
    let bound = HashMap::from([(DeleteFile::PATH_FIELD_ID, deletes.data_file.as_bytes())]);
    for _ in 0..2 {
        encode_map(&bound, &mut output, |url, output| {
            output.bytes(url);
            Ok(())
        })?;
    }
    output.long(VALUE_BRANCH);
    output.bytes(deletes.data_file.as_bytes());
    for number in deletes.vector.iter().flat_map(|range| [range.start, range.end - range.start]) {
        output.long(VALUE_BRANCH);
        output.long(number as i64);
    }
    Ok(output.0)
}

fn encode_partition(file: &DataFile, shape: &Shape) -> Result<Vec<u8>> {
    let mut output = Output::default();
    let fields = shape.fields()?;
    if fields.len() != file.partition().iter().len() {
        return Err(ErrorKind::Internal.with("a file's partition is not of its manifest's spec"));
    }
    for (value, (_, shape)) in file.partition().iter().zip(fields) {
        let value = value.and_then(|value| value.as_primitive_literal());
        output.long(value.is_some().into());
        value.map_or(Ok(()), |value| encode_partition_value(value, shape, &mut output))?;
    }
    Ok(output.0)
}

/// Follows the order of [`file_fields`].
fn encode_file(file: &DataFile, partition: &[u8]) -> Result<Vec<u8>> {
    let mut output = Output::default();
    output.long(0);
    output.bytes(file.file_path().as_bytes());
    output.bytes(b"PARQUET");
    output.0.extend(partition);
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
    fn added(url: &str, rows: u64, file: Vec<u8>, partition: Vec<u8>) -> Self {
        let status = ManifestStatus::Added;
        Self {
            status,
            url: url.to_owned(),
            rows,
            snapshot_id: None,
            sequence: None,
            file_sequence: None,
            file,
            partition,
        }
    }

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
        self.content == other.content
            && self.spec_id == other.spec_id
            && self.file_schema == other.file_schema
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
            properties.insert("content".into(), self.content.to_string().into());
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
        let partitions = self.summaries_of(&container, &written)?;
        Ok((ManifestFile { partitions, ..self.describe(&written, url, snapshot_id) }, bytes))
    }

    /// The summary of each partition field of the manifest in `bytes`, which has this header.
    pub fn summaries(&self, bytes: &[u8]) -> Result<Option<Vec<FieldSummary>>> {
        let container = Container::decode(bytes)?;
        self.summaries_of(&container, &entries(&container, &[])?)
    }

    fn summaries_of(&self, container: &Container, entries: &[RawEntry]) -> Result<Option<Vec<FieldSummary>>> {
        let fields = self.spec.iter().zip(partition_places(container, &self.spec)?);
        // Readers take a summary without bounds to mean that all values are null, so it is all or none.
        Ok(fields.map(|(field, place)| self.summarize(entries, field, place)).collect())
    }

    fn describe(&self, entries: &[RawEntry], url: String, snapshot_id: i64) -> ManifestFile {
        let existing = entries.iter().filter(|entry| entry.is(ManifestStatus::Existing));
        let oldest = existing.filter_map(|entry| entry.sequence).min();
        let mut listed = ManifestFile {
            manifest_path: url,
            partition_spec_id: self.spec_id,
            content: self.content,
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
