//! Tells whether the first line of a table in CSV is its header or a row.
//!
//! A header's field is of another kind than those below it, as `price` is above numbers. A row's is of the same kind,
//! but so are the labels of a pivot table. A mistake would lose or add a row in silence, so doubt is an error.

use std::sync::Arc;

use arrow::array::{ArrayRef, StringViewArray};
use arrow::datatypes::DataType;
use crossdock_expression::cast;
use crossdock_plan::CsvDialect;
use crossdock_protocol::{ErrorKind, Result};

use super::faults::Position;
use super::input::BYTE_ORDER_MARK;
use super::naming::{are_names, is_plainly_a_name};
use super::quoting::needs_quotes;
use super::records::Record;
use super::scalars::type_of_all;

/// So many empty lines in a row count as a file without values.
pub(super) const MARKED_LINES: usize = 64 << 10;

/// A record that is not a blank line.
pub(super) struct Line {
    pub record: Record,
    pub end: Position,
    pub follows_blank: bool,
    /// Whether it ends in a carriage return, and only more of those follow: to the file's end, or [`MARKED_LINES`].
    pub ends_in_returns: bool,
    /// Whether it ends as a spreadsheet's lines do, and an export's never.
    pub ends_in_crlf: bool,
}

impl Line {
    pub fn filled(&self) -> impl Iterator<Item = &str> {
        self.record.fields().map(str::trim).filter(|field| !field.is_empty())
    }

    pub fn unquoted(&self) -> impl Iterator<Item = &str> {
        self.record
            .fields()
            .zip(0..)
            .filter(|&(_, place)| !self.record.is_quoted(place))
            .map(|(field, _)| field)
    }

    pub fn has_needless_quotes(&self, dialect: &CsvDialect) -> bool {
        self.record
            .fields()
            .zip(0..)
            .any(|(field, place)| self.record.is_quoted(place) && !needs_quotes(field, dialect))
    }

    fn is_quoted_regardless(&self, dialect: &CsvDialect) -> bool {
        self.unquoted().next().is_none() && self.has_needless_quotes(dialect)
    }

    /// Whether it has an export's strongest mark of a header: quotes on every field, after a byte order mark.
    fn is_marked_like_an_export(&self) -> bool {
        let Position { bytes, lines: lines_above } = self.record.position;
        bytes == BYTE_ORDER_MARK.len() as u64
            && lines_above == Some(0)
            && !self.ends_in_crlf
            && self.unquoted().next().is_none()
    }

    pub fn has_only_words(&self) -> bool {
        self.filled().all(|field| Kind::of(field) == Kind::Word)
    }
}

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Verdict {
    Header,
    Row,
    /// Something suggests a row, but a header could look the same.
    Doubtful,
    /// The line has only words, and so have those below.
    NoEvidence,
}

#[derive(Clone, Copy, PartialEq)]
enum Kind {
    Word,
    Boolean,
    Number,
    /// A date in any notation, a percentage, a UUID, an email address or the like, with the sign that marks it.
    Code(char),
}

impl Kind {
    fn of(field: &str) -> Self {
        let has_only = |is_allowed: fn(char) -> bool| {
            field.contains(|it: char| it.is_ascii_digit()) && field.chars().all(is_allowed)
        };
        let sign = field.trim_start_matches('-').chars().find(|it| !matches!(it, '0'..='9' | '.' | ','));
        match type_of_all([field]) {
            DataType::Boolean => Self::Boolean,
            DataType::Timestamp(..) => Self::Code('-'),
            _ if field.parse::<f64>().is_ok() => Self::Number,
            _ if has_only(|it| !it.is_alphabetic()) => sign.map_or(Self::Number, Self::Code),
            _ if field.len() >= 32 && has_only(|it| it.is_ascii_hexdigit() || it == '-') => Self::Code('x'),
            _ if field.split_once('@').is_some_and(|(user, host)| !user.is_empty() && host.contains('.')) => {
                Self::Code('@')
            }
            _ => Self::Word,
        }
    }
}

/// A field of the first line that is not null, and the fields below it that are not.
struct Column<'a> {
    place: usize,
    first: &'a str,
    kind: Kind,
    below: Vec<(&'a str, Kind)>,
    /// Whether the field is a word that does not belong among the column's values.
    is_name: bool,
    /// Whether it is more than a word, and does belong among them.
    is_value: bool,
}

impl<'a> Column<'a> {
    fn all_of(lines: &'a [Line], dialect: &CsvDialect) -> Vec<Self> {
        (0..lines[0].record.field_count()).filter_map(|place| Self::of(lines, place, dialect)).collect()
    }

    fn of(lines: &'a [Line], place: usize, dialect: &CsvDialect) -> Option<Self> {
        let is_present = |field: &&str| *field != dialect.null && !stands_for_null(field);
        let mut fields = lines.iter().map(|line| {
            (place < line.record.field_count()).then(|| line.record.field(place).trim()).filter(is_present)
        });
        let first = fields.next()??;
        let kind = Kind::of(first);
        let below: Vec<_> = fields.flatten().map(|field| (field, Kind::of(field))).collect();
        let alike = below.iter().filter(|(_, other)| *other == kind).count();
        let mut is_name = kind == Kind::Word && 2 * alike < below.len();
        let mut is_value = kind != Kind::Word && (alike > 0 || lines.len() == 1);
        if dialect.declared.len() == lines[0].record.field_count() {
            match &dialect.declared[place].1 {
                DataType::Utf8View | DataType::BinaryView => is_name &= is_declared(first, dialect),
                declared => {
                    is_value = is_value_of(first, declared);
                    is_name = kind == Kind::Word && !is_value;
                }
            }
        }
        Some(Self { place, first, kind, below, is_name, is_value })
    }

    /// Whether the field is written as a name is, and all below it in one other way, as `land` is above `DE` and `FR`.
    fn has_own_style(&self) -> bool {
        let style = |field: &str| {
            let is_plain =
                field.len() > 1 && field.contains(char::is_lowercase) && !field.contains(char::is_numeric);
            is_plain.then(|| field.starts_with(char::is_uppercase))
        };
        let own = style(self.first);
        own.is_some() && !self.below.is_empty() && self.below.iter().all(|(field, _)| style(field) != own)
    }

    /// Whether all that is below the field is of another kind, or a number of quite another size.
    fn is_apart(&self) -> bool {
        let is_far = |field: &str| match (self.first.parse::<f64>(), field.parse::<f64>()) {
            (Ok(own), Ok(other)) => own.abs().max(other.abs()) > 3.0 * own.abs().min(other.abs()),
            _ => is_period(self.first) && !is_period(field),
        };
        !self.below.is_empty() && self.below.iter().all(|&(field, kind)| kind != self.kind || is_far(field))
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
        Verdict::NoEvidence if !dialect.declared.is_empty() => "does not name the table's columns, and ",
        Verdict::NoEvidence if dialect.guesses || reads_as_names(lines, dialect) => return Ok(true),
        Verdict::NoEvidence | Verdict::Doubtful => "",
    };
    let Record { position, .. } = lines[0].record;
    let fields = lines[0].filled().collect::<Vec<_>>().join(", ");
    let error =
        ErrorKind::BadFile.with(format!("{position} {doubt}could be a header or a row: {fields:.100}"));
    Err(error.with_hint("Give header => true or false, or --header or --no-header for a load."))
}

/// For a first line of words above words.
fn reads_as_names(lines: &[Line], dialect: &CsvDialect) -> bool {
    let columns = Column::all_of(lines, dialect).into_iter();
    let columns: Vec<_> =
        columns.map(|it| (it.first, it.below.iter().map(|(field, _)| *field).collect())).collect();
    are_names(&columns)
        || lines[0].filled().all(|field| dialect.sampled_names.iter().any(|name| name == field))
}

pub(super) fn verdict(lines: &[Line], dialect: &CsvDialect) -> Verdict {
    let declared = lines[0].filled().filter(|field| is_declared(field, dialect)).count();
    if 2 * declared > lines[0].filled().count()
        || dialect.declared.is_empty() && is_header_by_quotes(lines, dialect)
    {
        return Verdict::Header;
    }
    match verdict_by_kinds(lines, dialect, declared) {
        Verdict::Row if dialect.guesses => Verdict::Row,
        Verdict::Row if is_alone_in_quotes(lines, dialect) || may_be_an_export(lines, dialect) => {
            Verdict::Doubtful
        }
        verdict => verdict,
    }
}

/// `declared` counts the fields of the first line that name a declared column.
fn verdict_by_kinds(lines: &[Line], dialect: &CsvDialect, declared: usize) -> Verdict {
    let columns = Column::all_of(lines, dialect);
    let names = columns.iter().filter(|column| column.is_name).count();
    let values = columns.iter().filter(|column| column.is_value).count();
    let begins_with_value = columns.first().is_some_and(|column| column.place == 0 && column.is_value);
    if names > 2 * values && !begins_with_value {
        return Verdict::Header;
    }
    let is_unique_word = |column: &Column| {
        column.kind == Kind::Word && column.below.iter().all(|(field, _)| *field != column.first)
    };
    match verdict_as_pivot(&columns, dialect.guesses) {
        Some(verdict) if dialect.guesses => verdict,
        Some(_) if !dialect.declared.is_empty() && names + declared == 0 && values > 0 => Verdict::Doubtful,
        Some(verdict) => verdict,
        None if values > 0 && names + declared == 0 => Verdict::Row,
        None if values == 0 && columns.iter().all(is_unique_word) => Verdict::NoEvidence,
        None => Verdict::Doubtful,
    }
}

/// How many words of the first line do not belong among the values below them.
pub(super) fn count_names(lines: &[Line], dialect: &CsvDialect) -> usize {
    Column::all_of(lines, dialect).iter().filter(|column| column.is_name).count()
}

/// A pivot table's header has a run of labels: sorted numbers, or codes above something else. A row may have such a run
/// by chance, so it takes two more signs to make a header. Returns `None` if the line has no such run.
fn verdict_as_pivot(columns: &[Column], guesses: bool) -> Option<Verdict> {
    let labels: Vec<_> = columns.iter().filter(|column| column.kind != Kind::Word).collect();
    let (first, last) = (labels.first()?, labels.last()?);
    let numbers: Option<Vec<f64>> = labels.iter().map(|label| label.first.parse().ok()).collect();
    let numbers = numbers.unwrap_or_default();
    let steps: Vec<_> = numbers.windows(2).map(|pair| pair[1] - pair[0]).collect();
    let is_sorted = !numbers.is_empty() && steps.iter().all(|step| step * steps[0] > 0.0);
    let are_codes = numbers.is_empty() && labels.iter().all(|label| !label.is_value || label.is_apart());
    if last.place - first.place >= labels.len() || !is_sorted && !are_codes {
        return None;
    }
    let is_several = labels.len() > 1;
    let mut below = labels.iter().flat_map(|label| &label.below);
    let is_above_periods = !first.below.is_empty() && below.clone().all(|(field, _)| is_period(field));
    let are_periods = labels.iter().all(|label| is_period(label.first)) && !is_above_periods;
    // pandas gives these numbers to columns that have no name.
    let counts_from_zero = numbers.first() == Some(&0.0) && steps.iter().all(|&step| step == 1.0);
    let is_regular = counts_from_zero
        || matches!(steps[..], [1.0 | -1.0])
        || steps.len() > 1 && steps.iter().all(|&step| step == steps[0]);
    // One value alone may be an outlier.
    let are_apart = labels.iter().all(|label| label.is_apart())
        && (is_several || are_codes && below.clone().all(|(_, kind)| *kind != Kind::Word));
    let has_corner = first.place > 0;
    let is_whole_line =
        labels.len() == columns.len() && (counts_from_zero || steps.len() > 1 && is_regular && are_apart);
    if !(has_corner || is_whole_line || are_periods && is_several) {
        return None;
    }
    let corner = &columns[0];
    let is_brand = corner.first.starts_with(char::is_lowercase) && corner.first.contains(char::is_uppercase);
    // One number is too often a year or a zero for spelling alone to decide, as in `adidas,1999` above `Nike,899`.
    let may_be_value = is_brand || numbers.len() == 1 && !is_plainly_a_name(corner.first);
    let has_styled_name = corner.has_own_style() && (guesses || !may_be_value);
    // pandas leaves the corner empty. Before one number, only its name for a series is common.
    let is_blank = corner.place > 0 && (guesses || numbers.len() != 1 || counts_from_zero);
    let has_name = has_corner && (is_blank || has_styled_name || columns.iter().any(|it| it.is_name));
    let is_above_fractions = !first.below.is_empty() && below.all(|(field, _)| field.contains('.'));
    let are_typical = are_periods
        || is_several && (are_codes || first.first == "0" && counts_from_zero && is_above_fractions);
    let is_header = has_name && are_typical || (has_name || are_typical) && (is_regular || are_apart);
    Some(if is_header { Verdict::Header } else { Verdict::Doubtful })
}

/// Whether `field` may be a year, a month or a day, in any notation of digits.
fn is_period(field: &str) -> bool {
    let is_year =
        |digits: &str| matches!(digits.len(), 4 | 6 | 8) && matches!(digits[..4].parse(), Ok(1900..=2100));
    let is_fraction = field.contains('.') && field.parse::<f64>().is_ok() || field.contains(',');
    !is_fraction
        && field.starts_with(char::is_numeric)
        && field.split(|it: char| !it.is_ascii_digit()).any(is_year)
}

pub(super) fn is_value_of(field: &str, data_type: &DataType) -> bool {
    cast(&(Arc::new(StringViewArray::from_iter_values([field])) as ArrayRef), data_type).is_ok()
}

/// Whether the first line has quotes on every field, and the others only where they must.
fn is_alone_in_quotes(lines: &[Line], dialect: &CsvDialect) -> bool {
    let [first, rows @ ..] = lines else { return false };
    first.is_quoted_regardless(dialect)
        && !rows.iter().any(|row| row.has_needless_quotes(dialect))
        && rows.iter().flat_map(Line::unquoted).any(|field| !field.is_empty() && field != dialect.null)
}

/// Whether an export could have written `lines` as a header and rows, though every name may need its quotes.
fn may_be_an_export(lines: &[Line], dialect: &CsvDialect) -> bool {
    lines.len() > 1
        && lines[0].is_marked_like_an_export()
        && !lines[1..].iter().any(|row| row.has_needless_quotes(dialect))
}

/// Whether the first line alone has quotes, and they cannot be for what it holds. Some programs quote all but plain
/// words, so it takes such a word above a row without quotes, or else the byte order mark that an export adds.
/// An export without values has no row to differ from, and ends its lines in carriage returns instead.
pub(super) fn is_header_by_quotes(lines: &[Line], dialect: &CsvDialect) -> bool {
    let [first, rows @ ..] = lines else { return false };
    if dialect.guesses {
        return false;
    }
    if first.is_marked_like_an_export() {
        // No spreadsheet quotes a bar.
        let has_only_bars = |field: &str| {
            field.contains('|')
                && dialect.delimiter != b'|'
                && !needs_quotes(&field.replace('|', "-"), dialect)
        };
        return first.ends_in_returns
            || (first.has_needless_quotes(dialect) || first.record.fields().any(has_only_bars))
                && (!rows.is_empty() || first.has_only_words())
                && rows.iter().all(|row| {
                    !row.has_needless_quotes(dialect)
                        && row.record.field_count() == first.record.field_count()
                });
    }
    let is_plain_word = |field: &str| {
        !needs_quotes(field, dialect)
            && !stands_for_null(field)
            && field.chars().all(|sign| sign.is_alphanumeric() || "_-.()/?%".contains(sign))
            && Kind::of(field) == Kind::Word
    };
    is_alone_in_quotes(lines, dialect)
        && first.record.field_count() == rows[0].record.field_count()
        && first.record.fields().any(is_plain_word)
}

pub(super) fn is_declared(field: &str, dialect: &CsvDialect) -> bool {
    dialect.declared.iter().any(|(name, _)| name.trim().eq_ignore_ascii_case(field))
}

/// Such a word stays text, but it is no sign of a header.
fn stands_for_null(field: &str) -> bool {
    let words = ["", "NA", "N/A", "#N/A", "null", "none", "unknown", "\\N", "-", "?"];
    words.iter().any(|word| word.eq_ignore_ascii_case(field))
}
