//! Reads the entries of a manifest from its Avro, borrowing their values instead of building them.

use std::borrow::Cow;
use std::ops::Range;

use crossdock_protocol::{ErrorKind, Result};
use crossdock_resources::check_blocking_room;
use iceberg::spec::{ManifestStatus, PartitionField};
use serde_json::Value;

use crate::avro::{Container, Input, Shape, damaged};
use crate::lineage::FirstRowId;

/// One file's entry, with its values still in Iceberg's binary form.
#[derive(Default)]
pub(crate) struct RawEntry<'a> {
    /// One of the values of [`ManifestStatus`].
    status: i64,
    /// `None` if it is that of the manifest. So with the sequence numbers.
    pub snapshot_id: Option<i64>,
    pub sequence: Option<i64>,
    pub file_sequence: Option<i64>,
    /// The whole `data_file` record, from which the fields below come.
    pub encoded: &'a [u8],
    pub content: i64,
    pub url: Option<&'a [u8]>,
    pub format: &'a [u8],
    pub bytes: Option<u64>,
    pub rows: Option<u64>,
    pub partition: Vec<Option<Cow<'a, [u8]>>>,
    /// In the order of the field ids that were asked for.
    pub columns: Vec<Metrics<'a>>,
    pub equality_ids: Vec<i32>,
    pub referenced_data_file: Option<&'a [u8]>,
    /// Where a deletion vector is in its file.
    pub content_offset: Option<u64>,
    pub content_bytes: Option<u64>,
    pub first_row_id: Option<i64>,
    /// Where these fields lie in `encoded`.
    pub partition_range: Range<usize>,
    pub first_row_id_range: Option<Range<usize>>,
}

#[derive(Clone, Copy, Default)]
pub(crate) struct Metrics<'a> {
    pub min: Option<&'a [u8]>,
    pub max: Option<&'a [u8]>,
    pub nulls: Option<u64>,
    pub nans: Option<u64>,
    pub bytes: Option<u64>,
}

/// Those of deleted files too. `ids` are sorted.
pub(crate) fn entries<'a>(container: &'a Container, ids: &[i64]) -> Result<Vec<RawEntry<'a>>> {
    let mut input = Input(&container.content);
    // What the callers build from the entries takes about twice as much as these, and copies their values.
    let entry_bytes = 3 * size_of::<RawEntry>() + ids.len() * size_of::<Metrics>();
    let content_bytes = container.content.capacity() + container.content.len();
    check_blocking_room(container.count.saturating_mul(entry_bytes).saturating_add(content_bytes))?;
    let mut entries = Vec::new();
    // Some writers put -1 where they mean that the manifest's number is inherited.
    let own = |number: i64| (number != -1).then_some(number);
    for _ in 0..container.count {
        let (mut status, mut snapshot_id, mut sequence, mut file_sequence) = (None, None, None, None);
        let mut entry = None;
        for (name, shape) in container.shape.fields()? {
            match (name.as_str(), input.branch(shape)?) {
                ("status", Shape::Int) => status = Some(input.long()?),
                ("snapshot_id", Shape::Long) => snapshot_id = own(input.long()?),
                ("sequence_number", Shape::Long) => sequence = own(input.long()?),
                ("file_sequence_number", Shape::Long) => file_sequence = own(input.long()?),
                ("data_file", shape) => entry = Some(RawEntry::read(&mut input, shape, ids)?),
                (_, shape) => input.skip(shape)?,
            }
        }
        let (status, entry) =
            status.filter(|status| (0..=2).contains(status)).zip(entry).ok_or_else(damaged)?;
        entries.push(RawEntry { status, snapshot_id, sequence, file_sequence, ..entry });
    }
    if input.0.is_empty() { Ok(entries) } else { Err(damaged()) }
}

/// Returns one for each of a manifest's `live` entries.
pub(crate) fn first_row_ids(live: &[RawEntry]) -> Vec<FirstRowId> {
    let mut next = 0u64;
    let ids = live.iter().map(|entry| {
        if let Some(id) = entry.first_row_id {
            return FirstRowId::Stated(id);
        }
        let offset = next;
        next = next.saturating_add(entry.rows.unwrap_or(0));
        FirstRowId::Inherited(offset)
    });
    ids.collect()
}

/// Where each field of `spec` is among an entry's partition values. They go by their ids, if the writer gave those.
pub(crate) fn partition_places(container: &Container, spec: &[PartitionField]) -> Result<Vec<usize>> {
    fn members_of<'a>(fields: &'a Value, name: &str) -> Option<&'a Value> {
        fields.as_array()?.iter().find(|field| field["name"] == name)?.pointer("/type/fields")
    }
    let schema: Value = container.property("avro.schema")?;
    let partition = members_of(&schema["fields"], "data_file").and_then(|file| members_of(file, "partition"));
    let in_order = || (0..spec.len()).collect();
    let Some(stored) = partition.and_then(Value::as_array) else { return Ok(in_order()) };
    if stored.len() < spec.len() {
        return Err(ErrorKind::Corrupt.with("its files lack values for fields of their partition spec"));
    }
    let by_id =
        spec.iter().map(|field| stored.iter().position(|member| member["field-id"] == field.field_id));
    Ok(by_id.collect::<Option<_>>().unwrap_or_else(in_order))
}

impl<'a> RawEntry<'a> {
    pub fn is(&self, status: ManifestStatus) -> bool {
        self.status == status as i64
    }

    fn read(input: &mut Input<'a>, shape: &Shape, ids: &[i64]) -> Result<Self> {
        let mut entry = Self { columns: vec![Metrics::default(); ids.len()], ..Self::default() };
        let start = input.0;
        for (name, shape) in shape.fields()? {
            let offset = start.len() - input.0.len();
            match (name.as_str(), input.branch(shape)?) {
                ("first_row_id", Shape::Long) => entry.first_row_id = Some(input.long()?),
                ("file_path", Shape::Bytes) => entry.url = Some(input.bytes()?),
                ("content", Shape::Int) => entry.content = input.long()?,
                ("referenced_data_file", Shape::Bytes) => entry.referenced_data_file = Some(input.bytes()?),
                ("content_offset", Shape::Long) => entry.content_offset = input.long()?.try_into().ok(),
                ("content_size_in_bytes", Shape::Long) => entry.content_bytes = input.long()?.try_into().ok(),
                ("equality_ids", Shape::Array(_)) => input.items(|input| {
                    entry.equality_ids.push(input.long()?.try_into().map_err(|_| damaged())?);
                    Ok(())
                })?,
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
            match name.as_str() {
                "partition" => entry.partition_range = offset..start.len() - input.0.len(),
                "first_row_id" => entry.first_row_id_range = Some(offset..start.len() - input.0.len()),
                _ => {}
            }
        }
        entry.encoded = &start[..start.len() - input.0.len()];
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
