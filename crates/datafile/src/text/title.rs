//! Finds the lines above a CSV file's header.
//!
//! They are passed over only if they could hardly be a part of the table. If a later line looks like the header
//! although those above it could be, that is an error.

use std::collections::HashSet;

use crossdock_plan::CsvDialect;
use crossdock_protocol::{Error, ErrorKind, Result};

use super::header::{Line, Verdict, count_names, is_declared, verdict};
use super::naming::has_usual_word;

/// More values than these are hardly ever one list of words, and then only equally long lists of numbers.
const MAX_DOUBTFUL_LINES: usize = 3;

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
                && (follows_blank || place == 1 || above.iter().all(Line::has_only_words));
        if !is_table || !may_begin_table || !is_wider && table.get(1).is_none_or(Line::has_only_words) {
            continue;
        }
        let may_be_title = is_wider && above.iter().all(is_caption);
        // A header may lack one name, as R's and pandas' do.
        let is_set_off =
            filled > 2 || has_likeliest_delimiter && follows_blank || above.iter().all(is_comment);
        let has_distinct_names = header.filled().collect::<HashSet<_>>().len() == filled;
        let is_named =
            dialect.declared.is_empty() || header.filled().any(|field| is_declared(field, dialect));
        // By the likeliest delimiter these lines are one column, which may well begin with a name or a value.
        let may_be_one_column = !dialect.guesses
            && !has_likeliest_delimiter
            && !lines[1..=place].iter().any(|line| line.follows_blank || width(line) == 0)
            && dialect.declared.len() < 2
            && lines[0].record.field_count() == 1
            && !above.iter().all(is_comment)
            && (!is_heading(&lines[0]) || table.len() <= place || !is_plainly_a_table(table));
        let is_title = may_be_title && is_set_off && !may_be_one_column && has_distinct_names && is_named;
        let cannot_be_rows = has_likeliest_delimiter && lines[0].record.field_count() < field_count;
        let is_suspect = match verdict(table, dialect) {
            Verdict::Header if is_title => return Ok(place),
            Verdict::NoEvidence if is_title && follows_blank && cannot_be_rows => return Ok(place),
            Verdict::Header => {
                !begins_with_header(lines, width(header), dialect)
                    || has_distinct_names && count_names(table, dialect) > 1
            }
            Verdict::NoEvidence if has_likeliest_delimiter => may_be_title || is_wider && follows_blank,
            Verdict::NoEvidence => may_be_title && follows_blank && table.len() > place,
            Verdict::Doubtful => may_be_title && is_set_off && (has_likeliest_delimiter || follows_blank),
            Verdict::Row => false,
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

fn is_caption(line: &Line) -> bool {
    width(line) <= 1 && line.has_only_words()
}

/// Whether it has several words, and does not begin in lower case.
fn is_heading(line: &Line) -> bool {
    line.filled().all(|field| field.contains(' ') && !field.starts_with(char::is_lowercase))
}

/// A few lines such as `S|M|L` and `38|40|42` could be values, unless the first has a usual name.
fn is_plainly_a_table(lines: &[Line]) -> bool {
    lines.len() > MAX_DOUBTFUL_LINES || lines[0].filled().any(has_usual_word)
}

fn is_comment(line: &Line) -> bool {
    line.record.field_count() == 1 && line.record.field(0).starts_with('#')
}

/// Whether the first line would do as the header of so many columns. The first of them needs no name.
fn begins_with_header(lines: &[Line], columns: usize, dialect: &CsvDialect) -> bool {
    let first = &lines[0].record;
    first.field_count() >= columns
        && lines[0].has_only_words()
        && (1..columns).all(|place| !first.field(place).trim().is_empty())
        && matches!(verdict(lines, dialect), Verdict::Header | Verdict::NoEvidence)
}

fn doubt_about(header: &Line) -> Error {
    let position = header.record.position;
    let count = position.lines.unwrap_or_default();
    let message = format!("{position} looks like the header, but the lines above it may be a title or rows");
    ErrorKind::BadFile
        .with(message)
        .with_hint(format!("Give skip => {count}, or --skip {count} for a load. To keep them, give 0."))
}
