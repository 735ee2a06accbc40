//! Tells the user what has become of first lines that the files left open.

use std::fmt::Display;

use crossdock_plan::CsvDialect;
use crossdock_protocol::{ErrorKind, Result};

use super::header::FirstLine;
use super::layout::Layout;

/// Further files with a title are only counted.
const MAX_QUOTED_TITLES: usize = 16;

/// Gathers the notices for the files of one query or load.
#[derive(Default)]
pub struct Notices {
    titles: Vec<String>,
    unquoted_titles: usize,
    unseen_files: usize,
    assumption: Option<String>,
    /// One file that shows its header to be one vouches for the others, which must have the same.
    has_certain_header: bool,
}

impl Notices {
    pub fn see(&mut self, file: impl Display, layout: &Layout) {
        match &layout.title[..] {
            [] => {}
            _ if self.titles.len() == MAX_QUOTED_TITLES => self.unquoted_titles += 1,
            lines => self.titles.push(format!(
                "{file} begins with \"{}\", which is passed over as a title. To choose, give skip => N, or --skip N for a load",
                lines.join("\", \"")
            )),
        }
        self.has_certain_header |= layout.first_line == FirstLine::Header;
        if layout.first_line == FirstLine::AssumedHeader && self.assumption.is_none() {
            self.assumption = Some(format!(
                "\"{:.100}\" in {file} is taken for the header. If it is a row, give header => false, or --no-header for a load",
                layout.names.join(", ")
            ));
        }
    }

    /// Counts files that will be read though their first lines are not seen here.
    pub fn leave_out(&mut self, files: usize) {
        self.unseen_files += files;
    }

    pub fn has_title(&self) -> bool {
        !self.titles.is_empty()
    }

    pub fn into_messages(self) -> Vec<String> {
        let more = self.unquoted_titles;
        let more = (more > 0).then(|| format!("the titles of {more} more files are passed over too"));
        let unseen = (self.has_title() && self.unseen_files > 0).then(|| {
            format!("any titles of the {} files outside the sample are passed over too", self.unseen_files)
        });
        self.titles
            .into_iter()
            .chain(more)
            .chain(unseen)
            .chain(self.assumption.filter(|_| !self.has_certain_header))
            .collect()
    }
}

/// Notices come from a query's sample, so a title that only another file has would be dropped unseen.
pub(super) fn check_title_is_announced(layout: &Layout, dialect: &CsvDialect) -> Result<()> {
    match layout.title.first() {
        Some(line) if !dialect.has_sampled_title => Err(ErrorKind::BadFile
            .with(format!("it begins with \"{line}\", which may be a title, but no sampled file has one"))
            .with_hint("To pass over it, give union_by_name => true, which samples every file.")),
        _ => Ok(()),
    }
}
