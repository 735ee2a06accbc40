//! Finds the options under which CSV is read as earlier builds read it. The upgrade writes them into stored queries.
//!
//! - Catalog formats 1 and 2 had a header unless an option denied it, and kept the spaces after a delimiter. All files had
//!   the delimiter that the first line of the first had most of.
//! - Format 3 at first [guessed](CsvDialect::guesses) each file's layout, so no one header or delimiter suits all.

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
    /// Gives `set` the options that keep the reading of `catalog_format` 1 or 2.
    pub async fn with_early_csv(&self, mut set: FileSet, catalog_format: u32) -> Result<FileSet> {
        let Some((files, sampled, mut format)) = self.sampled_csv(&set).await? else { return Ok(set) };
        let Some(dialect) = &mut format.csv else { return Ok(set) };
        set.options.entry("header".to_owned()).or_insert_with(|| "true".to_owned());
        // Without a header, uneven padding would be refused and not shown.
        dialect.has_header = Some(true);
        let dialect = dialect.clone();
        if !dialect.detects_delimiter {
            return Ok(set);
        }
        let mut chosen = (catalog_format == 2 && dialect.delimiter == b'\t').then_some(b'\t');
        for file in &sampled {
            let sample = Sample::read(&files.storage, &file.id, &format).await?;
            let delimiter = *chosen.get_or_insert_with(|| most_frequent_delimiter(&sample, &dialect));
            let (syntax, has_rival) = sample.likeliest_syntax(&dialect);
            if has_rival || syntax.skips_spaces || syntax.delimiter != delimiter {
                set.options.insert("delimiter".to_owned(), char::from(delimiter).into());
                break;
            }
        }
        Ok(set)
    }

    /// Gives `set` the option that keeps format 3's first reading, if its files are CSV.
    pub async fn with_format_3_csv(&self, mut set: FileSet) -> Result<FileSet> {
        if self.sampled_csv(&set).await?.is_some() {
            set.options.insert("guess_layout".to_owned(), "true".to_owned());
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

/// Of two that are as frequent in the first line, the later in the list wins.
fn most_frequent_delimiter(sample: &Sample, dialect: &CsvDialect) -> u8 {
    let field_count = |&delimiter: &u8| {
        let csv = CsvDialect { delimiter, detects_delimiter: false, ..dialect.clone() };
        sample
            .layout(&TextFormat { csv: Some(csv), ..TextFormat::default() })
            .map(|layout| layout.names.len())
    };
    b"|\t;,".iter().copied().max_by_key(field_count).unwrap_or(b',')
}
