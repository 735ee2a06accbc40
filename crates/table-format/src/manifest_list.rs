//! Reads a snapshot's manifest list, in any format version.
//!
//! A list keeps the form in which it was written when its table is upgraded, so what it holds is decided by
//! its own Avro schema and not by the table's version.

use crossdock_protocol::{ErrorKind, Result};
use iceberg::spec::{FieldSummary, ManifestContentType, ManifestFile, Snapshot};

use crate::avro::{Container, Input, Shape, damaged};

const MAX_MANIFESTS: usize = 1 << 20;

pub(crate) fn decode(bytes: &[u8]) -> Result<Vec<ManifestFile>> {
    let container = Container::decode(bytes)?;
    if container.count > MAX_MANIFESTS {
        return Err(damaged());
    }
    let mut input = Input(&container.content);
    let manifests = (0..container.count).map(|_| read_manifest(&mut input, &container.shape));
    let manifests = manifests.collect::<Result<_>>()?;
    if input.0.is_empty() { Ok(manifests) } else { Err(damaged()) }
}

/// What a list says of the live files in one of its manifests.
#[derive(Clone, Copy, Default)]
pub struct LiveCounts {
    pub files: Option<u64>,
    pub rows: Option<u64>,
}

impl LiveCounts {
    pub fn of(listed: &ManifestFile) -> Self {
        let files = listed.added_files_count.zip(listed.existing_files_count);
        let rows = listed.added_rows_count.zip(listed.existing_rows_count);
        Self {
            files: files.map(|(added, existing)| u64::from(added) + u64::from(existing)),
            rows: rows.map(|(added, existing)| added.saturating_add(existing)),
        }
    }

    /// Fails unless the manifest at `url` agrees. Avro that is cut at the end of a block is still Avro, and would
    /// look like a smaller table. A false count of rows would end a `LIMIT` early.
    pub fn check(self, url: &str, files: u64, rows: u64) -> Result<()> {
        // A writer that does not count rows leaves zero, on which nothing relies.
        let counted_rows = self.rows.filter(|&rows| rows > 0);
        for (what, listed, found) in [("files", self.files, files), ("rows", counted_rows, rows)] {
            if let Some(listed) = listed.filter(|&listed| listed != found) {
                let message = format!("{url} is damaged: it should name {listed} {what}, and names {found}");
                return Err(ErrorKind::Corrupt.with(message));
            }
        }
        Ok(())
    }
}

/// An entry with the values that version 1 implies for the fields that it lacks.
pub(crate) fn blank() -> ManifestFile {
    ManifestFile {
        manifest_path: String::new(),
        manifest_length: 0,
        partition_spec_id: 0,
        content: ManifestContentType::Data,
        sequence_number: 0,
        min_sequence_number: 0,
        added_snapshot_id: 0,
        added_files_count: None,
        existing_files_count: None,
        deleted_files_count: None,
        added_rows_count: None,
        existing_rows_count: None,
        deleted_rows_count: None,
        partitions: None,
        key_metadata: None,
        first_row_id: None,
    }
}

fn read_manifest(input: &mut Input, shape: &Shape) -> Result<ManifestFile> {
    let (mut path, mut length, mut spec_id) = (None, None, None);
    let mut listed = blank();
    for (name, shape) in shape.fields()? {
        match (name.as_str(), input.branch(shape)?) {
            ("manifest_path", Shape::Bytes) => path = str::from_utf8(input.bytes()?).ok(),
            ("manifest_length", Shape::Long) => length = Some(input.long()?),
            ("partition_spec_id", Shape::Int) => spec_id = Some(input.number()?),
            ("content", Shape::Int) => {
                listed.content = input.number::<i32>()?.try_into().map_err(|_| damaged())?
            }
            ("sequence_number", Shape::Long) => listed.sequence_number = input.long()?,
            ("min_sequence_number", Shape::Long) => listed.min_sequence_number = input.long()?,
            ("added_snapshot_id", Shape::Long) => listed.added_snapshot_id = input.long()?,
            // The specification renamed these three fields, and both names are in use.
            ("added_files_count" | "added_data_files_count", Shape::Int) => {
                listed.added_files_count = Some(input.number()?)
            }
            ("existing_files_count" | "existing_data_files_count", Shape::Int) => {
                listed.existing_files_count = Some(input.number()?)
            }
            ("deleted_files_count" | "deleted_data_files_count", Shape::Int) => {
                listed.deleted_files_count = Some(input.number()?)
            }
            ("added_rows_count", Shape::Long) => listed.added_rows_count = Some(input.number()?),
            ("existing_rows_count", Shape::Long) => listed.existing_rows_count = Some(input.number()?),
            ("deleted_rows_count", Shape::Long) => listed.deleted_rows_count = Some(input.number()?),
            ("partitions", Shape::Array(summary)) => {
                let summaries = listed.partitions.insert(Vec::new());
                input.items(|input| read_summary(input, summary).map(|summary| summaries.push(summary)))?
            }
            ("key_metadata", Shape::Bytes) => listed.key_metadata = Some(input.bytes()?.to_vec()),
            ("first_row_id", Shape::Long) => listed.first_row_id = Some(input.number()?),
            (_, shape) => input.skip(shape)?,
        }
    }
    Ok(ManifestFile {
        manifest_path: path.ok_or_else(damaged)?.to_owned(),
        manifest_length: length.ok_or_else(damaged)?,
        partition_spec_id: spec_id.ok_or_else(damaged)?,
        ..listed
    })
}

fn read_summary(input: &mut Input, shape: &Shape) -> Result<FieldSummary> {
    let mut contains_null = None;
    let mut summary = FieldSummary::default();
    for (name, shape) in shape.fields()? {
        match (name.as_str(), input.branch(shape)?) {
            ("contains_null", Shape::Fixed(1)) => contains_null = Some(input.take(1)? != [0]),
            ("contains_nan", Shape::Fixed(1)) => summary.contains_nan = Some(input.take(1)? != [0]),
            ("lower_bound", Shape::Bytes) => summary.lower_bound = Some(input.bytes()?.to_vec().into()),
            ("upper_bound", Shape::Bytes) => summary.upper_bound = Some(input.bytes()?.to_vec().into()),
            (_, shape) => input.skip(shape)?,
        }
    }
    Ok(FieldSummary { contains_null: contains_null.ok_or_else(damaged)?, ..summary })
}

/// Avro that is cut at the end of a block is still Avro, and would look like a smaller table. Some writers count
/// their totals loosely, so both the files and their rows must fall short.
pub(crate) fn is_cut_short(manifests: &[ManifestFile], snapshot: &Snapshot) -> bool {
    let total = |name: &str| snapshot.summary().additional_properties.get(name)?.parse::<u64>().ok();
    let falls_short = |content, files: u64, rows: u64| {
        let mut listed = manifests.iter().filter(|manifest| manifest.content == content);
        let counts = listed.try_fold((0u64, 0u64), |(files, rows), manifest| {
            let more = LiveCounts::of(manifest);
            Some((files + more.files?, rows.saturating_add(more.rows?)))
        });
        counts.is_some_and(|(listed_files, listed_rows)| listed_files < files && listed_rows < rows)
    };
    let [files, rows, delete_files, positions, equalities] = [
        "total-data-files",
        "total-records",
        "total-delete-files",
        "total-position-deletes",
        "total-equality-deletes",
    ]
    .map(|name| total(name).unwrap_or(0));
    falls_short(ManifestContentType::Data, files, rows)
        || falls_short(ManifestContentType::Deletes, delete_files, positions.saturating_add(equalities))
}
