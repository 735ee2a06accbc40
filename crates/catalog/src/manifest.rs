//! A manifest's live files, held column by column so that all of them are pruned at once.

use std::borrow::Cow;
use std::collections::HashMap;
use std::sync::Arc;

use crossdock_datafile::prune::{Bounds, Outcomes};
use crossdock_plan::{Scan, TableColumn, Transform};
use crossdock_protocol::{ErrorKind, FileId, Result};
use crossdock_storage::Storage;
use iceberg::spec::{ManifestMetadata, NestedField, PrimitiveType, Type};

use crate::avro::{Container, Input, Shape, damaged};
use crate::files::path_of;
use crate::layout::from_iceberg_transform;
use crate::partitions::PartitionValues;
use crate::types::{decode_values, from_iceberg};

/// The status of an entry whose file has left the table.
const DELETED: i64 = 2;

pub(crate) struct Manifest {
    pub files: Vec<File>,
    /// By field id.
    pub columns: HashMap<i32, ManifestColumn>,
    pub partitions: Vec<PartitionValues>,
}

pub(crate) struct File {
    pub url: Arc<str>,
    pub bytes: u64,
    pub rows: u64,
}

impl File {
    pub fn id(&self) -> FileId {
        FileId::unique(self.url.clone(), self.bytes)
    }
}

pub(crate) struct ManifestColumn {
    /// For each file.
    pub bounds: Bounds,
    pub nulls: Option<u64>,
    pub bytes: u64,
}

/// One file's entry, with its values still in Iceberg's binary form.
#[derive(Default)]
struct Entry<'a> {
    url: Option<&'a [u8]>,
    format: &'a [u8],
    bytes: Option<u64>,
    rows: Option<u64>,
    partition: Vec<Option<Cow<'a, [u8]>>>,
    /// In the order of the field ids that were asked for.
    columns: Vec<Metrics<'a>>,
}

#[derive(Clone, Copy, Default)]
struct Metrics<'a> {
    min: Option<&'a [u8]>,
    max: Option<&'a [u8]>,
    nulls: Option<u64>,
    nans: Option<u64>,
    bytes: Option<u64>,
}

impl Manifest {
    pub fn decode(bytes: &[u8], storage: &Storage) -> Result<Self> {
        let container = Container::decode(bytes)?;
        let metadata = ManifestMetadata::parse(&container.properties)
            .map_err(|error| ErrorKind::Corrupt.with(error.to_string()))?;
        let mut fields: Vec<_> =
            metadata.schema().as_struct().fields().iter().filter(|field| is_ordered(field)).collect();
        fields.sort_by_key(|field| field.id);
        let entries =
            live_entries(&container, &fields.iter().map(|field| field.id.into()).collect::<Vec<_>>())?;
        let files = entries.iter().map(|entry| entry.file(storage)).collect::<Result<_>>()?;
        let columns = fields
            .iter()
            .enumerate()
            .filter_map(|(index, field)| Some((field.id, column_of(&entries, index, field)?)));
        let partition_fields = 0..metadata.partition_spec().fields().len();
        let partitions: Vec<_> =
            partition_fields.filter_map(|index| partition_of(&entries, index, &metadata)).collect();
        for field in partitions.iter().filter(|field| field.transform == Transform::Identity) {
            check_stored(&entries, fields.partition_point(|other| other.id < field.source_id), field)?;
        }
        Ok(Self { files, columns: columns.collect(), partitions })
    }

    /// Which of `files` may hold rows for `scan`.
    pub fn files_for(&self, scan: &Scan) -> Vec<usize> {
        let bounds = |column: usize| self.bounds(&scan.columns[column]);
        let wanted = Outcomes::of_filter(scan.filter.as_ref(), self.files.len(), &bounds).may_be_true;
        let wanted = self.partitions.iter().fold(wanted, |wanted, field| &wanted & &field.may_match(scan));
        wanted.set_indices().filter(|&index| self.files[index].rows > 0).collect()
    }

    /// For each file.
    pub fn bounds(&self, column: &TableColumn) -> Bounds {
        match self.columns.get(&column.field_id) {
            Some(found) => found.bounds.widened_to(&column.data_type),
            None => Bounds::unknown(&column.data_type, self.files.len()),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let files = self.files.iter().map(|file| size_of::<File>() + file.url.len() + 16);
        let partitions = self.partitions.iter().map(|field| field.values.get_array_memory_size());
        files.chain(partitions).chain(self.columns.values().map(|column| column.bounds.memory_bytes())).sum()
    }
}

/// Writers disagree on how UUIDs are ordered and spelled.
fn is_ordered(field: &NestedField) -> bool {
    matches!(&*field.field_type, Type::Primitive(primitive) if *primitive != PrimitiveType::Uuid)
}

/// Files that came from Hive leave out the columns that their partition gives, which a scan would read as null.
fn check_stored(entries: &[Entry], index: usize, partition: &PartitionValues) -> Result<()> {
    let lacks_it = |entry: &Entry| {
        entry.columns[index].bytes.is_none() && entry.columns.iter().any(|other| other.bytes.is_some())
    };
    if entries.iter().enumerate().any(|(file, entry)| lacks_it(entry) && partition.values.is_valid(file)) {
        return Err(
            ErrorKind::Unsupported.with("data files that leave out their partition columns cannot be read")
        );
    }
    Ok(())
}

fn column_of(entries: &[Entry], index: usize, field: &NestedField) -> Option<ManifestColumn> {
    let data_type = from_iceberg(&field.field_type).ok()?;
    let each = || entries.iter().map(|entry| &entry.columns[index]);
    let bounds = Bounds {
        min: decode_values(each().map(|metrics| metrics.min), &data_type),
        max: decode_values(each().map(|metrics| metrics.max), &data_type),
        may_have_nulls: each().map(|metrics| metrics.nulls != Some(0)).collect(),
        may_have_values: entries.iter().map(|entry| entry.columns[index].nulls != entry.rows).collect(),
    };
    Some(ManifestColumn {
        bounds: bounds.allowing_for_nans(&each().map(|metrics| metrics.nans != Some(0)).collect()),
        nulls: each().try_fold(0u64, |sum, metrics| sum.checked_add(metrics.nulls?)),
        bytes: each().filter_map(|metrics| metrics.bytes).fold(0, u64::saturating_add),
    })
}

/// The values of the partition field at `index`. `None` if they cannot be trusted to prune.
fn partition_of(entries: &[Entry], index: usize, metadata: &ManifestMetadata) -> Option<PartitionValues> {
    let field = &metadata.partition_spec().fields()[index];
    let source = metadata.schema().field_by_id(field.source_id).filter(|source| is_ordered(source))?;
    let data_type = from_iceberg(&field.transform.result_type(&source.field_type).ok()?).ok()?;
    let encoded = entries.iter().map(|entry| entry.partition.get(index).map(Option::as_deref));
    let encoded: Vec<_> = encoded.collect::<Option<_>>()?;
    let values = decode_values(encoded.iter().copied(), &data_type);
    // A value that does not parse must not pass for a null.
    let all_parsed = values.null_count() == encoded.iter().filter(|value| value.is_none()).count();
    let transform = from_iceberg_transform(field.transform)?;
    all_parsed.then_some(PartitionValues { source_id: source.id, transform, values })
}

/// `ids` are sorted.
fn live_entries<'a>(container: &'a Container, ids: &[i64]) -> Result<Vec<Entry<'a>>> {
    let (mut input, mut entries) = (Input(&container.content), Vec::new());
    for _ in 0..container.count {
        let (mut status, mut entry) = (None, None);
        for (name, shape) in container.shape.fields()? {
            match (name.as_str(), shape) {
                ("status", Shape::Int) => status = Some(input.long()?),
                ("data_file", _) => entry = Some(Entry::read(&mut input, shape, ids)?),
                _ => input.skip(shape)?,
            }
        }
        let (status, entry) = status.zip(entry).ok_or_else(damaged)?;
        entries.extend((status != DELETED).then_some(entry));
    }
    if input.0.is_empty() { Ok(entries) } else { Err(damaged()) }
}

impl<'a> Entry<'a> {
    fn read(input: &mut Input<'a>, shape: &Shape, ids: &[i64]) -> Result<Self> {
        let mut entry = Self { columns: vec![Metrics::default(); ids.len()], ..Self::default() };
        for (name, shape) in shape.fields()? {
            match (name.as_str(), input.branch(shape)?) {
                ("file_path", Shape::Bytes) => entry.url = Some(input.bytes()?),
                ("file_format", Shape::Bytes) => entry.format = input.bytes()?,
                ("record_count", Shape::Long) => entry.rows = input.long()?.try_into().ok(),
                ("file_size_in_bytes", Shape::Long) => entry.bytes = input.long()?.try_into().ok(),
                ("partition", Shape::Record(fields)) => {
                    entry.partition = fields
                        .iter()
                        .map(|(_, shape)| partition_value(input, shape))
                        .collect::<Result<_>>()?;
                }
                ("lower_bounds", shape) => {
                    entry.read_bounds(input, shape, ids, |metrics| &mut metrics.min)?
                }
                ("upper_bounds", shape) => {
                    entry.read_bounds(input, shape, ids, |metrics| &mut metrics.max)?
                }
                ("null_value_counts", shape) => {
                    entry.read_counts(input, shape, ids, |metrics| &mut metrics.nulls)?
                }
                ("nan_value_counts", shape) => {
                    entry.read_counts(input, shape, ids, |metrics| &mut metrics.nans)?
                }
                ("column_sizes", shape) => {
                    entry.read_counts(input, shape, ids, |metrics| &mut metrics.bytes)?
                }
                (_, shape) => input.skip(shape)?,
            }
        }
        Ok(entry)
    }

    fn read_bounds(
        &mut self,
        input: &mut Input<'a>,
        shape: &Shape,
        ids: &[i64],
        slot: impl for<'m> Fn(&'m mut Metrics<'a>) -> &'m mut Option<&'a [u8]>,
    ) -> Result<()> {
        let Some(Shape::Bytes) = map_values(shape) else { return input.skip(shape) };
        input.items(|input| {
            if let (Ok(index), value) = (ids.binary_search(&input.long()?), input.bytes()?) {
                *slot(&mut self.columns[index]) = Some(value);
            }
            Ok(())
        })
    }

    fn read_counts(
        &mut self,
        input: &mut Input<'a>,
        shape: &Shape,
        ids: &[i64],
        slot: impl for<'m> Fn(&'m mut Metrics<'a>) -> &'m mut Option<u64>,
    ) -> Result<()> {
        let Some(Shape::Long) = map_values(shape) else { return input.skip(shape) };
        input.items(|input| {
            if let (Ok(index), value) = (ids.binary_search(&input.long()?), input.long()?) {
                *slot(&mut self.columns[index]) = value.try_into().ok();
            }
            Ok(())
        })
    }

    fn file(&self, storage: &Storage) -> Result<File> {
        if !self.format.eq_ignore_ascii_case(b"parquet") {
            return Err(ErrorKind::Unsupported
                .with(format!("{} data files cannot be read", self.format.escape_ascii())));
        }
        let url = self.url.and_then(|url| str::from_utf8(url).ok()).ok_or_else(damaged)?;
        let (bytes, rows) = self.bytes.zip(self.rows).ok_or_else(damaged)?;
        path_of(storage, url)?;
        Ok(File { url: url.into(), bytes, rows })
    }
}

/// Iceberg writes a map by field id as an array of pairs.
fn map_values(shape: &Shape) -> Option<&Shape> {
    let Shape::Array(pair) = shape else { return None };
    if let Ok([(_, Shape::Int), (_, value)]) = pair.fields() { Some(value) } else { None }
}

fn partition_value<'a>(input: &mut Input<'a>, shape: &Shape) -> Result<Option<Cow<'a, [u8]>>> {
    Ok(Some(match input.branch(shape)? {
        Shape::Null => return Ok(None),
        Shape::Int => (input.long()? as i32).to_le_bytes().to_vec().into(),
        Shape::Long => input.long()?.to_le_bytes().to_vec().into(),
        Shape::Bytes => input.bytes()?.into(),
        Shape::Fixed(size) => input.take(*size)?.into(),
        _ => return Err(damaged()),
    }))
}
