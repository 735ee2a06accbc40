//! The data set as Parquet files, one folder for each table.

use std::fs::{self, File};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::str::FromStr;

use anyhow::{Context, Result, ensure};
use parquet::arrow::ArrowWriter;
use parquet::basic::{Compression, ZstdLevel};
use parquet::file::properties::WriterProperties;

use crate::parallel::{for_each, ranges};
use crate::{DataSet, Table};

/// Says which data set a folder holds. It is written last.
const DESCRIPTION_FILE: &str = "scale.json";

const ROW_GROUP_ROWS: usize = 500_000;
const BATCH_ROWS: i64 = 16_384;

/// Columns in which nearly every value differs.
const WITHOUT_DICTIONARY: [&str; 6] =
    ["event_id", "order_id", "tracking_ref", "scanned_ref", "consignee_address", "promised_at"];

/// Every `count`th file, from the `index`th.
#[derive(Clone, Copy, Debug)]
pub struct Share {
    index: usize,
    count: usize,
}

impl Share {
    pub const ALL: Self = Self { index: 0, count: 1 };
}

impl FromStr for Share {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let parse = |(index, count): (&str, &str)| {
            Some(Self { index: index.parse().ok()?, count: count.parse().ok()? })
        };
        let share = text.split_once('/').and_then(parse).filter(|share| share.index < share.count);
        share.ok_or("expected I/N with I less than N, such as 0/4")
    }
}

#[derive(Clone, Debug)]
pub struct DataFile {
    table: Table,
    number: usize,
    pub rows: Range<i64>,
}

impl DataSet {
    pub fn files(self, share: Share) -> Vec<DataFile> {
        let files = Table::ALL.into_iter().flat_map(|table| {
            let rows = ranges(0..table.rows(self), self.rows_in_a_file(table));
            rows.enumerate().map(move |(number, rows)| DataFile { table, number, rows })
        });
        files.skip(share.index).step_by(share.count).collect()
    }

    /// Small data sets keep about 30 files in each large table, so that their queries still spread.
    fn rows_in_a_file(self, table: Table) -> i64 {
        let shrink = (30_000_000 / self.orders).clamp(1, 1000);
        match table {
            Table::Orders => 1_000_000 / shrink,
            Table::Events | Table::SensorReadings => 4_000_000 / shrink,
            Table::Customers | Table::Depots => 1_000_000,
        }
    }

    /// Writes `files` under `folder`, which must be empty. `progress` hears of rows as they are written.
    pub fn write(self, folder: &Path, files: &[DataFile], progress: impl Fn(u64) + Sync) -> Result<()> {
        fs::create_dir_all(folder).with_context(|| format!("cannot create {}", folder.display()))?;
        ensure!(fs::read_dir(folder)?.next().is_none(), "{} is not empty", folder.display());
        for_each(files.iter(), |file| {
            let path = file.path(folder);
            self.write_file(file, &path, &progress)
                .with_context(|| format!("cannot write {}", path.display()))
        })?;
        Ok(fs::write(folder.join(DESCRIPTION_FILE), serde_json::to_vec(&self)?)?)
    }

    /// The data set that was written to `folder`.
    pub fn of_folder(folder: &Path) -> Result<Self> {
        let path = folder.join(DESCRIPTION_FILE);
        let read = || anyhow::Ok(serde_json::from_slice(&fs::read(&path)?)?);
        read().with_context(|| format!("cannot read {}", path.display()))
    }

    fn write_file(self, file: &DataFile, path: &Path, progress: impl Fn(u64)) -> Result<()> {
        let mut properties = WriterProperties::builder()
            .set_compression(Compression::ZSTD(ZstdLevel::try_new(1)?))
            .set_max_row_group_row_count(Some(ROW_GROUP_ROWS));
        for column in WITHOUT_DICTIONARY {
            properties = properties.set_column_dictionary_enabled(column.into(), false);
        }
        fs::create_dir_all(path.parent().unwrap_or(path))?;
        let schema = file.table.batch(self, 0..0).schema();
        let mut writer = ArrowWriter::try_new(File::create(path)?, schema, Some(properties.build()))?;
        for rows in ranges(file.rows.clone(), BATCH_ROWS) {
            let batch = file.table.batch(self, rows);
            writer.write(&batch)?;
            progress(batch.num_rows() as u64);
        }
        writer.close()?;
        Ok(())
    }
}

impl DataFile {
    fn path(&self, folder: &Path) -> PathBuf {
        folder.join(self.table.name()).join(format!("part-{:05}.parquet", self.number))
    }
}
