//! Finds the lines above a CSV file's header.
//!
//! They are passed over only if they could hardly be a part of the table, and a notice then quotes them. If a later line
//! looks like the header although those above it could be rows, that is an error.

use std::collections::HashSet;

use crossdock_plan::CsvDialect;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::header::{FirstLine, Line, first_line, first_line_by_kinds, is_declared, is_word};

/// How many of `lines` lie above the header. Without `has_likeliest_delimiter`, they may be those of a file of one column.
pub(super) fn title_length(
    lines: &[Line],
    dialect: &CsvDialect,
    has_likeliest_delimiter: bool,
) -> Result<usize> {
    for place in 1..lines.len() {
        let (above, table) = lines.split_at(place);
        let header = &table[0];
        let field_count = header.record.field_count();
        let filled = header.filled().count();
        let is_table = table.get(1).is_none_or(|row| row.record.field_count() == field_count)
            && table.iter().all(|line| width(line) <= field_count);
        let is_wider = above.iter().all(|line| line.filled().count() < filled);
        let follows_blank = header.follows_blank || width(&above[place - 1]) == 0;
        let may_begin_table = is_wider
            || header.has_only_words()
                && (follows_blank || place == 1 || above.iter().all(Line::has_only_words))
                && table.get(1).is_some_and(|row| !row.has_only_words());
        if !is_table || !may_begin_table {
            continue;
        }
        // A line of one number or date is a row if it has the table's delimiters, and the next has such values too.
        let is_caption = |line: &Line| {
            width(line) <= 1
                && (line.record.field_count() == 1 || line.has_only_words() || header.has_only_words())
        };
        let may_be_title = is_wider && above.iter().all(is_caption);
        let is_marked = follows_blank || above.iter().all(is_comment);
        // A header may lack one name, as R's and pandas' do.
        let is_set_off = filled > 2 || is_marked;
        let has_distinct_names = header.filled().collect::<HashSet<_>>().len() == filled;
        // By the likeliest delimiter these lines are one column, whose values may hold this one.
        let may_be_one_column = !has_likeliest_delimiter && lines[0].record.field_count() == 1;
        let is_long_list = may_be_one_column && place > 1 && table.len() <= place;
        let cannot_be_rows = lines[0].record.field_count() < field_count
            && (!may_be_one_column || is_marked && place == 1 || above.iter().all(is_heading));
        let is_named = header.filled().any(|field| is_declared(field, dialect));
        let found = if is_named { first_line(table, dialect) } else { first_line_by_kinds(table, dialect) };
        let has_names = has_distinct_names && (is_named || dialect.declared.is_empty());
        let is_title =
            may_be_title && has_names && (is_set_off || cannot_be_rows && found == Some(FirstLine::Header));
        let is_suspect = match found {
            Some(FirstLine::Header) if is_title && (!is_long_list || is_named || cannot_be_rows) => {
                return Ok(place);
            }
            Some(FirstLine::AssumedHeader)
                if is_title && (cannot_be_rows || follows_blank && !may_be_one_column) =>
            {
                return Ok(place);
            }
            Some(FirstLine::Header) => {
                !begins_with_header(lines, width(header), dialect) || header.follows_blank && filled > 1
            }
            Some(FirstLine::AssumedHeader) if has_likeliest_delimiter => {
                may_be_title || is_wider && follows_blank
            }
            Some(FirstLine::AssumedHeader) => may_be_title && follows_blank && table.len() > place,
            None => may_be_title && is_set_off && (has_likeliest_delimiter || follows_blank),
            Some(FirstLine::Row) => false,
        };
        if is_suspect {
            return Err(doubt_about(header));
        }
    }
    Ok(0)
}

/// The number of a line's fields, without the empty ones that a spreadsheet adds at the end.
fn width(line: &Line) -> usize {
    line.record.fields().rposition(|field| !field.trim().is_empty()).map_or(0, |last| last + 1)
}

/// Whether it is a comment, or has several words and does not begin in lower case.
fn is_heading(line: &Line) -> bool {
    is_comment(line)
        || line.filled().all(|field| field.contains(' ') && !field.starts_with(char::is_lowercase))
}

fn is_comment(line: &Line) -> bool {
    width(line) == 1 && line.record.field(0).starts_with('#')
}

/// Whether the first line would do as the header of so many columns. The first of them needs no name.
fn begins_with_header(lines: &[Line], columns: usize, dialect: &CsvDialect) -> bool {
    let first = &lines[0];
    first.record.field_count() >= columns
        && first.unquoted().all(is_word)
        && (columns == 1 || !first.record.field(0).starts_with("# "))
        && (1..columns).all(|place| !first.record.field(place).trim().is_empty())
        && first_line_by_kinds(lines, dialect) != Some(FirstLine::Row)
}

fn doubt_about(header: &Line) -> Error {
    let position = header.record.position;
    let count = position.lines.unwrap_or_default();
    let message = format!("{position} looks like the header, but the lines above it may be a title or rows");
    ErrorKind::BadFile
        .with(message)
        .with_hint(format!("Give skip => {count}, or --skip {count} for a load. To keep them, give 0."))
}
