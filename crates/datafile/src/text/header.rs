//! Tells a CSV file's title, header and rows apart.
//!
//! A header's field is of another kind than all those below it, as `price` is above numbers. A row's is of the same
//! kind. A mistake either way would lose or add a row without a word, so a line that could be either is an error.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_plan::CsvDialect;
use crossdock_protocol::{ErrorKind, Result};

use super::faults::Position;
use super::records::Record;
use super::scalars::type_of_all;

/// A record that is not a blank line.
pub(super) struct Line {
    pub record: Record,
    pub end: Position,
    pub follows_blank: bool,
}

impl Line {
    fn filled(&self) -> impl Iterator<Item = &str> {
        self.record.fields().map(str::trim).filter(|field| !field.is_empty())
    }

    fn may_be_title(&self) -> bool {
        self.filled().count() <= 1 && self.filled().all(|field| Kind::of(field) != Kind::Number)
    }

    /// The number of its fields, without the empty ones that a spreadsheet adds at the end.
    fn width(&self) -> usize {
        self.record.fields().rposition(|field| !field.trim().is_empty()).map_or(0, |last| last + 1)
    }
}

#[derive(Clone, Copy, PartialEq)]
enum Verdict {
    Header,
    Row,
    /// Something suggests a row, but a header could look the same.
    Doubtful,
    /// The line and those below it have only words.
    NoEvidence,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Word,
    Boolean,
    Number,
    /// A date in any notation, a telephone number, a UUID, an email address or the like.
    Code,
}

impl Kind {
    fn of(field: &str) -> Self {
        let has_only = |is_allowed: fn(char) -> bool| {
            field.contains(|it: char| it.is_ascii_digit()) && field.chars().all(is_allowed)
        };
        match type_of_all([field]) {
            DataType::Boolean => Self::Boolean,
            _ if field.parse::<f64>().is_ok() => Self::Number,
            _ if has_only(|it| it.is_ascii_digit() || matches!(it, '.' | ',' | '-'))
                && field.rfind('-').is_none_or(|sign| sign == 0) =>
            {
                Self::Number
            }
            DataType::Timestamp(..) => Self::Code,
            _ if has_only(|it| !it.is_alphabetic()) => Self::Code,
            _ if field.len() >= 32 && has_only(|it| it.is_ascii_hexdigit() || it == '-') => Self::Code,
            _ if field.split_once('@').is_some_and(|(user, host)| !user.is_empty() && host.contains('.')) => {
                Self::Code
            }
            _ => Self::Word,
        }
    }
}

/// Whether the first of `lines` names the columns.
pub(super) fn has_header(lines: &[Line], dialect: &CsvDialect) -> Result<bool> {
    if let Some(has_header) = dialect.has_header {
        return Ok(has_header);
    }
    let doubt = match verdict(lines, dialect) {
        Verdict::Header => return Ok(true),
        Verdict::Row => return Ok(false),
        // The names of the result show such a guess. Declared names would hide it.
        Verdict::NoEvidence if dialect.declared.is_empty() => return Ok(true),
        Verdict::NoEvidence => "names none of the table's columns, and ",
        Verdict::Doubtful => "",
    };
    let Record { position, .. } = lines[0].record;
    let fields = lines[0].filled().collect::<Vec<_>>().join(", ");
    let error =
        ErrorKind::BadFile.with(format!("{position} {doubt}could be a header or a row: {fields:.100}"));
    Err(error.with_hint("Give header => true or false, or --header or --no-header for a load."))
}

fn verdict(lines: &[Line], dialect: &CsvDialect) -> Verdict {
    if lines[0].width() > 0 && lines[0].filled().all(|field| is_declared(field, dialect)) {
        return Verdict::Header;
    }
    let verdicts: Vec<_> =
        (0..lines[0].record.field_count()).map(|place| verdict_of_column(lines, place, dialect)).collect();
    match [Verdict::Header, Verdict::Row, Verdict::Doubtful].map(|verdict| verdicts.contains(&verdict)) {
        // It may be a row with one bad value.
        [true, true, _] if !dialect.declared.is_empty() => Verdict::Doubtful,
        [true, ..] => Verdict::Header,
        [_, true, _] => verdict_of_numbers(lines),
        [_, _, true] => Verdict::Doubtful,
        _ => Verdict::NoEvidence,
    }
}

fn is_declared(field: &str, dialect: &CsvDialect) -> bool {
    dialect.declared.iter().any(|(name, _)| name.trim().eq_ignore_ascii_case(field))
}

fn verdict_of_column(lines: &[Line], place: usize, dialect: &CsvDialect) -> Verdict {
    let is_value = |field: &&str| !field.is_empty() && *field != dialect.null && !is_word_for_null(field);
    let mut column = lines.iter().map(|line| {
        (place < line.record.field_count()).then(|| line.record.field(place).trim()).filter(is_value)
    });
    let Some(first) = column.next().flatten() else { return Verdict::NoEvidence };
    if is_declared(first, dialect) {
        return Verdict::Header;
    }
    if let Some((_, declared)) = dialect.declared.get(place).filter(|(_, declared)| !holds_any_text(declared))
    {
        let text: ArrayRef = Arc::new(StringViewArray::from_iter_values([first]));
        match cast(&text, declared) {
            Err(_) if Kind::of(first) == Kind::Word => return Verdict::Header,
            Err(_) => {}
            Ok(_) => return Verdict::Row,
        }
    }
    let kind = Kind::of(first);
    let below: Vec<_> = column.clone().flatten().map(Kind::of).collect();
    let count_below = |wanted| below.iter().filter(|&&other| other == wanted).count();
    match kind {
        Kind::Word if 2 * count_below(Kind::Word) < below.len() => Verdict::Header,
        Kind::Word if column.any(|field| field == Some(first)) => Verdict::Doubtful,
        Kind::Word => Verdict::NoEvidence,
        _ if below.is_empty() || below.contains(&kind) => Verdict::Row,
        // A pivot table has months or ranges above its numbers.
        _ if count_below(Kind::Number) == below.len() && dialect.declared.is_empty() => Verdict::Header,
        _ => Verdict::Doubtful,
    }
}

/// Such a word stays text, but it is no sign of a header.
fn is_word_for_null(field: &str) -> bool {
    ["NA", "N/A", "n/a", "#N/A", "NULL", "null", "None", "\\N", "-", "?"].contains(&field)
}

fn holds_any_text(data_type: &DataType) -> bool {
    matches!(data_type, DataType::Utf8View | DataType::BinaryView)
}

/// A line of numbers above numbers is a row, unless they may be the years of a pivot table or the numbers of columns.
fn verdict_of_numbers(lines: &[Line]) -> Verdict {
    let numbers_of = |line: &Line| -> Vec<Option<i64>> {
        line.filled().filter(|field| Kind::of(field) != Kind::Word).map(|field| field.parse().ok()).collect()
    };
    let are_years = |numbers: &[Option<i64>]| {
        !numbers.is_empty() && numbers.iter().all(|number| matches!(number, Some(1900..=2100)))
    };
    let numbers = numbers_of(&lines[0]);
    if are_years(&numbers) && lines.len() > 1 && !lines[1..].iter().any(|line| are_years(&numbers_of(line))) {
        let steps: Vec<_> = numbers.windows(2).filter_map(|pair| Some(pair[1]? - pair[0]?)).collect();
        let is_series =
            matches!(steps[..], [-1 | 1]) || steps.len() > 1 && steps.iter().all(|step| step * steps[0] > 0);
        return if is_series { Verdict::Header } else { Verdict::Doubtful };
    }
    let counts_from = |first| numbers.iter().zip(first..).all(|(&number, place)| number == Some(place));
    let has_label = numbers.len() < lines[0].width();
    let counts_columns =
        numbers.len() > 1 && counts_from(0) || numbers.len() > 2 && has_label && counts_from(1);
    if counts_columns { Verdict::Doubtful } else { Verdict::Row }
}

/// How many of `lines` lie above the header. Only lines of one field are passed over, since others may be rows.
/// Without `has_likeliest_delimiter`, the lines may be those of a file of one column.
pub(super) fn title_length(
    lines: &[Line],
    dialect: &CsvDialect,
    has_likeliest_delimiter: bool,
) -> Result<usize> {
    if dialect.has_header == Some(false) {
        return Ok(0);
    }
    for place in 1..lines.len() {
        let (above, table) = lines.split_at(place);
        let header = &table[0];
        let is_wider = above.iter().all(|line| line.width() < header.width());
        let follows_blank = header.follows_blank || above[place - 1].width() == 0;
        let is_table = table.len() > 1
            && table[1].record.field_count() == header.record.field_count()
            && table.iter().all(|line| line.width() <= header.width());
        if !is_table || !is_wider && !follows_blank {
            continue;
        }
        let is_named =
            dialect.declared.is_empty() || header.filled().any(|field| is_declared(field, dialect));
        let is_title = is_wider && is_named && above.iter().all(Line::may_be_title);
        let has_only_words = header.filled().all(|field| Kind::of(field) == Kind::Word);
        let is_suspect = match verdict(table, dialect) {
            Verdict::Header if is_title => return Ok(place),
            Verdict::NoEvidence if is_title && follows_blank => return Ok(place),
            Verdict::Header => has_only_words && (is_wider || header.width() > 1 || place == 1),
            Verdict::NoEvidence => has_likeliest_delimiter && is_wider && (is_title || follows_blank),
            Verdict::Row | Verdict::Doubtful => false,
        };
        if is_suspect {
            let position = header.record.position;
            let count = position.lines.unwrap_or_default();
            let message =
                format!("{position} looks like the header, but the lines above it may be a title or rows");
            let hint = format!("Give skip => {count}, or --skip {count} for a load. To keep them, give 0.");
            return Err(ErrorKind::BadFile.with(message).with_hint(hint));
        }
    }
    Ok(0)
}
