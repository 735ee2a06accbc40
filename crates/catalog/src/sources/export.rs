//! `COPY (query) TO 'url'`: workers write the files, and this makes the winners' files appear.
//!
//! A task may be attempted several times, and readers of a plain folder take every file in it. So attempts
//! write to a hidden folder, and once the query has succeeded the store is asked to copy the winners' files out.

use crossdock_datafile::WrittenFile;
use crossdock_plan::{FileFormat, PartitionKey, TableColumn, TableFiles, Transform, WriteTarget};
use crossdock_protocol::{Access, ErrorKind, Result};
use futures::{StreamExt, TryStreamExt, stream};
use uuid::Uuid;

use super::Staging;
use super::connections::Options;
use super::folder::options::{Given, format_of_name};
use super::folder::{absolute_url, hive, is_hidden};
use crate::Catalog;
use crate::version::CONCURRENT_READS;

const OPTIONS: &[&str] =
    &["format", "header", "delimiter", "quote", "escape", "null", "compression", "partition_by", "append"];

pub struct Export {
    destination: String,
    /// Sets this export's files apart from any others in the same folder.
    id: Uuid,
    target: WriteTarget,
    staging: Staging,
}

impl Catalog {
    /// A URL that ends as a file's name does, such as in `.parquet` or `.csv.gz`, gets one file. Any other is a folder.
    pub async fn begin_export(
        &self,
        url: &str,
        options: &Options,
        columns: Vec<TableColumn>,
        is_administrator: bool,
    ) -> Result<Export> {
        let destination = absolute_url(url)?;
        let grant = self.connections().grant_for(&destination, is_administrator, true).ok_or_else(|| {
            let error = ErrorKind::Forbidden
                .with(format!("{destination} lies outside the locations that may be written to"));
            error.with_hint("An administrator can add one with CREATE LOCATION ... WITH (writable = true).")
        })?;
        let access = Access::to(vec![grant]);
        let storage = self.shared.files.storage.with_access(&access);
        storage.check_access(&destination)?;

        let given = Given::check(options, OPTIONS)?;
        let is_one_file = format_of_name(&destination).is_some() && !url.ends_with('/');
        let mut format = given.format(format_of_name(&destination).unwrap_or("parquet"), &destination)?;
        if let FileFormat::Text(text) = &mut format {
            text.codec = Some(text.codec_of(&destination));
        }
        let partitioning = partition_keys(given.text("partition_by"), &columns)?;
        if !partitioning.is_empty() && (is_one_file || format != FileFormat::Parquet) {
            return Err(ErrorKind::Unsupported.with("partition_by needs a folder, and the Parquet format"));
        }
        if !is_one_file && !given.flag("append", false)? {
            let listing = storage.list_folder(&destination).await?;
            let files = listing.files.iter().map(|file| (&*file.id.url, false));
            let mut urls = files.chain(listing.folders.iter().map(|folder| (folder.as_str(), true)));
            if urls.any(|(url, is_folder)| {
                url.rsplit('/').next().is_some_and(|name| !is_hidden(name, is_folder))
            }) {
                let error = ErrorKind::AlreadyExists.with(format!("the folder {destination} is not empty"));
                return Err(error.with_hint("To add to its files, give the option APPEND."));
            }
        }

        let id = Uuid::new_v4();
        let parent =
            destination.rsplit_once('/').filter(|_| is_one_file).map_or(&*destination, |(parent, _)| parent);
        let folder = format!("{parent}/_temporary-{id}");
        Ok(Export {
            target: WriteTarget {
                folder: folder.clone(),
                files: TableFiles { access, format },
                is_one_file,
                columns,
                partitioning,
            },
            staging: Staging { storage, url: folder, other_files: Vec::new(), is_kept: false },
            destination,
            id,
        })
    }
}

fn partition_keys(names: Option<&str>, columns: &[TableColumn]) -> Result<Vec<PartitionKey>> {
    let keys = names.into_iter().flat_map(|names| names.split(',')).map(|name| {
        let column = columns.iter().position(|column| column.name == name.trim());
        let column = column.ok_or_else(|| {
            ErrorKind::UndefinedColumn.with(format!("column \"{}\" does not exist", name.trim()))
        })?;
        Ok(PartitionKey { column, transform: Transform::Identity })
    });
    keys.collect()
}

impl Export {
    pub fn target(&self) -> WriteTarget {
        self.target.clone()
    }

    /// `files` are the winners', in the order of the result. A folder gets a `_SUCCESS` file once it is complete.
    pub async fn finish(mut self, files: Vec<WrittenFile>) -> Result<()> {
        if self.target.is_one_file && files.len() != 1 {
            return Err(
                ErrorKind::OutOfMemory.with("a task has too little memory to write these rows as one file")
            );
        }
        let names = files.iter().enumerate().map(|(number, file)| self.name_of(number, file));
        let names = names.collect::<Result<Vec<_>>>()?;
        // One file may replace another, which is not ours to delete if the copy fails.
        if !self.target.is_one_file {
            self.staging.other_files = names.clone();
        }
        let storage = &self.staging.storage;
        let copies: Vec<_> =
            files.iter().zip(&names).map(|(file, name)| storage.copy_file(&file.url, name)).collect();
        stream::iter(copies).buffer_unordered(CONCURRENT_READS).try_collect::<()>().await?;
        if !self.target.is_one_file {
            let marker = format!("{}/_SUCCESS", self.destination);
            let (store, path) = storage.resolve(&marker)?;
            store.put(path, Default::default()).await?;
        }
        self.staging.other_files.clear();
        // If this fails, dropping the export tries again.
        storage.delete_folder(&self.staging.url).await.ok();
        Ok(())
    }

    fn name_of(&self, number: usize, file: &WrittenFile) -> Result<String> {
        let mut url = self.destination.clone();
        if self.target.is_one_file {
            return Ok(url);
        }
        for (key, value) in self.target.partitioning.iter().zip(&file.partition) {
            url = format!("{url}/{}", hive::folder_name(&self.target.columns[key.column].name, &value.0)?);
        }
        Ok(format!("{url}/part-{number:05}-{}{}", self.id, self.target.files.format.extension()))
    }
}
