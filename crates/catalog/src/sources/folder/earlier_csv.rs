//! Finds the options under which CSV is read as earlier builds read it. The upgrade writes them into stored queries.
//!
//! - Catalog formats 1 and 2 had a header unless an option denied it, and kept the spaces after a delimiter. All files had
//!   the delimiter that the first line of the first had most of.
//! - Format 3 at first took any words above words for a header, and passed over padding even after a given delimiter.
//!   Of two delimiters that gave a table, it took the likelier.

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

    /// Gives `set` the options that keep format 3's first reading, if it differs and they suit all sampled files.
    pub async fn with_format_3_csv(&self, set: FileSet) -> Result<FileSet> {
        self.with_format_3_header(self.with_format_3_delimiter(set).await?).await
    }

    async fn with_format_3_delimiter(&self, mut set: FileSet) -> Result<FileSet> {
        let Some((files, sampled, format)) = self.sampled_csv(&set).await? else { return Ok(set) };
        let Some(given) = &format.csv else { return Ok(set) };
        let dialect = CsvDialect { detects_padding: true, ..given.clone() };
        let mut delimiters = Vec::new();
        let mut is_padded = false;
        let mut is_needed = false;
        for file in &sampled {
            let (syntax, has_rival) =
                Sample::read(&files.storage, &file.id, &format).await?.likeliest_syntax(&dialect);
            delimiters.push(char::from(syntax.delimiter));
            is_padded |= syntax.skips_spaces;
            is_needed |= has_rival || syntax.skips_spaces && !given.detects_padding;
        }
        delimiters.dedup();
        if is_needed && let [delimiter] = delimiters[..] {
            set.options.retain(|name, _| super::options::own_name(name) != "delimiter");
            set.options
                .insert("delimiter".to_owned(), format!("{delimiter}{}", if is_padded { " " } else { "" }));
        }
        Ok(set)
    }

    async fn with_format_3_header(&self, mut set: FileSet) -> Result<FileSet> {
        let Some((files, sampled, format)) = self.sampled_csv(&set).await? else { return Ok(set) };
        let Some(dialect) = &format.csv else { return Ok(set) };
        let (mut needs_header, mut allows_header) = (false, dialect.has_header.is_none());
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
        }
        if needs_header && allows_header {
            set.options.insert("header".to_owned(), "true".to_owned());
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
