//! A manifest's live files, held column by column so that all of them are pruned at once.

use std::collections::HashMap;
use std::sync::Arc;

use crossdock_datafile::prune::Bounds;
use crossdock_plan::TableColumn;
use crossdock_protocol::{ErrorKind, Result};
use crossdock_storage::Storage;
use iceberg::spec::{DataFile, DataFileFormat, Datum};

use crate::files::path_of;
use crate::layout::from_iceberg_transform;
use crate::partitions::PartitionValues;
use crate::types::{decode_values, encode_literal, from_iceberg};

pub(crate) struct Manifest {
    pub files: Vec<File>,
    /// By field id.
    pub columns: HashMap<i32, ManifestColumn>,
    pub partitions: Vec<PartitionValues>,
}

pub(crate) struct File {
    pub path: Arc<str>,
    pub bytes: u64,
    pub rows: u64,
}

pub(crate) struct ManifestColumn {
    /// For each file.
    pub bounds: Bounds,
    pub nulls: Option<u64>,
    pub bytes: u64,
}

impl Manifest {
    pub fn decode(bytes: &[u8], storage: &Storage) -> Result<Self> {
        let manifest = iceberg::spec::Manifest::parse_avro(bytes)
            .map_err(|error| ErrorKind::Corrupt.with(error.to_string()))?;
        let live: Vec<_> = manifest
            .entries()
            .iter()
            .filter(|entry| entry.is_alive())
            .map(|entry| entry.data_file())
            .collect();
        let files = live.iter().map(|file| {
            if file.file_format() != DataFileFormat::Parquet {
                return Err(
                    ErrorKind::Unsupported.with(format!("{} data files cannot be read", file.file_format()))
                );
            }
            let path = path_of(storage, file.file_path())?.into();
            Ok(File { path, bytes: file.file_size_in_bytes(), rows: file.record_count() })
        });
        let fields = manifest
            .metadata()
            .schema()
            .as_struct()
            .fields()
            .iter()
            .filter(|field| field.field_type.is_primitive());
        let columns = fields.filter_map(|field| {
            let (id, data_type) = (field.id, from_iceberg(&field.field_type).ok()?);
            let side = |bounds: fn(&DataFile) -> &HashMap<i32, Datum>| {
                let values: Vec<_> = live.iter().map(|file| bounds(file).get(&id)?.to_bytes().ok()).collect();
                decode_values(
                    values.iter().map(|bytes| bytes.as_ref().map(|bytes| bytes.as_slice())),
                    &data_type,
                )
            };
            let nulls = |file: &DataFile| file.null_value_counts().get(&id).copied();
            let bounds = Bounds {
                min: side(DataFile::lower_bounds),
                max: side(DataFile::upper_bounds),
                may_have_nulls: live.iter().map(|file| nulls(file) != Some(0)).collect(),
                may_have_values: live.iter().map(|file| nulls(file) != Some(file.record_count())).collect(),
            };
            let may_have_nans =
                live.iter().map(|file| file.nan_value_counts().get(&id) != Some(&0)).collect();
            let bytes = live.iter().filter_map(|file| file.column_sizes().get(&id)).sum();
            let nulls = live.iter().map(|file| nulls(file)).sum();
            Some((id, ManifestColumn { bounds: bounds.allowing_for_nans(&may_have_nans), nulls, bytes }))
        });
        let (spec, schema) = (manifest.metadata().partition_spec(), manifest.metadata().schema());
        let partitions = spec.fields().iter().enumerate().filter_map(|(index, field)| {
            let result_type =
                field.transform.result_type(&schema.field_by_id(field.source_id)?.field_type).ok()?;
            let encode = |file: &&DataFile| {
                Some(match file.partition().fields().get(index)? {
                    None => None,
                    Some(value) => Some(encode_literal(&value.as_primitive_literal()?)?),
                })
            };
            let encoded: Vec<_> = live.iter().map(encode).collect::<Option<_>>()?;
            let values =
                decode_values(encoded.iter().map(Option::as_deref), &from_iceberg(&result_type).ok()?);
            let (source_id, transform) = (field.source_id, from_iceberg_transform(field.transform)?);
            (values.null_count() == encoded.iter().filter(|value| value.is_none()).count())
                .then_some(PartitionValues { source_id, transform, values })
        });
        Ok(Self {
            files: files.collect::<Result<_>>()?,
            columns: columns.collect(),
            partitions: partitions.collect(),
        })
    }

    /// For each file.
    pub fn bounds(&self, column: &TableColumn) -> Bounds {
        match self.columns.get(&column.field_id) {
            Some(found) => found.bounds.widened_to(&column.data_type),
            None => Bounds::unknown(&column.data_type, self.files.len()),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        let files = self.files.iter().map(|file| size_of::<File>() + file.path.len() + 16);
        files.chain(self.columns.values().map(|column| column.bounds.memory_bytes())).sum()
    }
}
