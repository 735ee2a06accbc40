//! Finds the options under which CSV is read as earlier builds read it. The upgrade writes them into stored queries.
//!
//! - Catalog formats 1 and 2 had a header unless an option denied it, and kept the spaces after a delimiter.
//! - Format 3 at first took any words above words for a header, and passed over padding even after a given delimiter.

use std::sync::Arc;

use crossdock_datafile::text::Sample;
use crossdock_plan::{CsvDialect, FileFormat, FileSet, TextFormat};
use crossdock_protocol::Result;
use crossdock_storage::ListedFile;

use super::options::{Given, format_to_read};
use super::shape::sampled_files;
use super::{Folder, OPTIONS};
use crate::Transaction;
use crate::files::Files;

impl Transaction {
    /// Gives `set` the options that keep format 2's reading.
    pub async fn with_format_2_csv(&self, mut set: FileSet) -> Result<FileSet> {
        let Some((files, sampled, mut format)) = self.sampled_csv(&set).await? else { return Ok(set) };
        let Some(dialect) = &mut format.csv else { return Ok(set) };
        set.options.entry("header".to_owned()).or_insert_with(|| "true".to_owned());
        // Without a header, uneven padding would be refused and not shown.
        dialect.has_header = Some(true);
        for file in &sampled {
            let layout = Sample::read(&files.storage, &file.id, &format).await?.layout(&format);
            if let Some(padded) = layout.filter(|layout| layout.syntax.skips_spaces) {
                set.options.insert("delimiter".to_owned(), char::from(padded.syntax.delimiter).into());
                break;
            }
        }
        Ok(set)
    }

    /// Gives `set` the options that keep format 3's first reading, if it differs and they suit all sampled files.
    pub async fn with_format_3_csv(&self, mut set: FileSet) -> Result<FileSet> {
        let Some((files, sampled, format)) = self.sampled_csv(&set).await? else { return Ok(set) };
        let Some(dialect) = &format.csv else { return Ok(set) };
        let (mut needs_header, mut allows_header) = (false, dialect.has_header.is_none());
        let (mut needs_detection, mut allows_detection) = (false, !dialect.detects_delimiter);
        for file in &sampled {
            let sample = Sample::read(&files.storage, &file.id, &format).await?;
            let layout_by = |dialect| sample.layout(&TextFormat { csv: Some(dialect), ..format.clone() });
            let with_header = CsvDialect { has_header: Some(true), ..dialect.clone() };
            let Some(headed) = layout_by(with_header.clone()).filter(|it| !it.names.is_empty()) else {
                continue;
            };
            // Words above words are still a header if those names are known.
            let then = layout_by(CsvDialect { sampled_names: headed.names.clone(), ..dialect.clone() });
            allows_header &= then.is_some_and(|then| then.first_row.bytes == headed.first_row.bytes);
            needs_header |= set.columns.is_empty() && layout_by(dialect.clone()).is_none();
            let detected =
                layout_by(CsvDialect { detects_delimiter: true, ..with_header }).map(|it| it.syntax);
            allows_detection &= detected.is_some_and(|syntax| syntax.delimiter == dialect.delimiter);
            needs_detection |= detected.is_some_and(|syntax| syntax.skips_spaces);
            // Without a header, detection refuses uneven padding.
            let has_header = dialect.has_header.or(needs_header.then_some(true));
            allows_detection &=
                layout_by(CsvDialect { detects_delimiter: true, has_header, ..dialect.clone() }).is_some();
        }
        if needs_header && allows_header {
            set.options.insert("header".to_owned(), "true".to_owned());
        }
        if needs_detection && allows_detection {
            set.options.retain(|name, _| super::options::own_name(name) != "delimiter");
        }
        Ok(set)
    }

    async fn sampled_csv(&self, set: &FileSet) -> Result<Option<(Files, Vec<ListedFile>, TextFormat)>> {
        let given = Given::check(&set.options, OPTIONS)?;
        if given.text("format").is_some_and(|format| !format.eq_ignore_ascii_case("csv")) {
            return Ok(None);
        }
        let folder = Folder::new(&self.catalog, Arc::new(set.clone()), true, None);
        let (files, listed) = folder.list(None, &self.observations()).await?;
        let first = &listed[0].id.url;
        let format = given.format(format_to_read(first).unwrap_or("parquet"), first)?;
        let sampled = sampled_files(&listed, &format, &given)?.into_iter().cloned().collect();
        Ok(match format {
            FileFormat::Text(text) if text.csv.is_some() => Some((files, sampled, text)),
            _ => None,
        })
    }
}
