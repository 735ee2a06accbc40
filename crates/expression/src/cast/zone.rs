//! Time zones, by the names that PostgreSQL knows them by.

use std::sync::atomic::{AtomicU64, Ordering};

use arrow::buffer::ScalarBuffer;
use arrow::datatypes::DataType;
use chrono::{DateTime, Datelike, NaiveDateTime, Offset, TimeDelta, TimeZone, Utc};
use chrono_tz::{TZ_VARIANTS, Tz};
use crossdock_batch::{Bounds, map_values};

use crate::kernels::temporal::DAY_MICROSECONDS;

/// The commonest, by their minutes east of Greenwich. None of them moves in summer.
const ABBREVIATIONS: [(i64, &str); 23] = [
    (-600, "hst"),
    (-540, "akst"),
    (-480, "pst akdt"),
    (-420, "mst pdt"),
    (-360, "cst mdt"),
    (-300, "est cdt"),
    (-240, "ast edt"),
    (-210, "nst"),
    (-180, "adt brt"),
    (0, "z zulu ut utc gmt wet"),
    (60, "cet met bst wat"),
    (120, "cest mest eet sast ist"),
    (180, "eest eat"),
    (300, "pkt"),
    (420, "ict"),
    (480, "hkt awst pht"),
    (540, "jst kst"),
    (570, "acst"),
    (600, "aest"),
    (630, "acdt"),
    (660, "aedt"),
    (720, "nzst"),
    (780, "nzdt"),
];
/// The others that PostgreSQL knows. Many have meant different offsets in different years.
const REFUSED_ABBREVIATIONS: &str = "\
    acsst act acwst aesst aft almst almt amst amt anast anat arst art awsst azost azot azst azt bdst bdt \
    bnt bort bot bra brst btt cadt cast cct cetdst chadt chast chut ckt clst clt cot cxt davt ddut easst \
    east eetdst egst egt fet fjst fjt fkst fkt fnst fnt galt gamt gest get gft gilt gyt idt iot irkst \
    irkt irt jayt kdt kgst kgt kost krast krat lhdt lhst ligt lint lkt magst magt mart mawt mesz metdst \
    mez mht mmt mpt msd msk must mut mvt myt ndt nft novst novt npt nut nzt omsst omst pet petst pett \
    pgt pkst pmdt pmst pont pwt pyst pyt ret sadt sct sgt taht tft tjt tkt tmt tot trut tvt ulast ulat \
    uyst uyt uzst uzt vet vlast vlat volt vut wadt wakt wast wdt wetdst wft wgst wgt xjt yakst yakt yapt \
    yekst yekt";
/// In a [dated label](dated_zone_label), the days since 1970 follow it.
const DAY_MARK: char = '@';
/// The library's tables of summer time end soon after this year.
const MAX_TABULATED_YEAR: i32 = 2095;

/// The offsets of days on which a place's clocks did not change. The library searches the place's rules for each value.
/// An entry has its [`Clock`], place and day above the offset, so threads may replace each other's at any moment.
static STEADY_DAYS: [AtomicU64; 1 << 16] = [const { AtomicU64::new(0) }; _];
/// The bits of an entry that hold an offset, in seconds and with a sign.
const OFFSET_BITS: u32 = 20;

/// The clock that a time was read from. Neither is zero, which marks an empty entry.
#[derive(Clone, Copy)]
enum Clock {
    Universal = 1,
    Local = 2,
}

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Zone {
    /// Seconds east of Greenwich.
    Fixed(i64),
    Place(Tz),
}

/// The spelling of a zone in a timestamp's type, which is Arrow's: a place, or an offset east of Greenwich.
///
/// `name` is that of a session's zone, which is never an abbreviation. So `CET` is the place, and has summer time.
pub fn zone_label(name: &str) -> Option<String> {
    Some(match Zone::place_or_offset(name)? {
        Zone::Fixed(0) | Zone::Place(Tz::UTC | Tz::GMT | Tz::Zulu | Tz::Etc__UTC | Tz::Etc__GMT) => {
            "UTC".to_owned()
        }
        Zone::Fixed(seconds) if seconds.abs() >= 24 * 3600 => return None,
        Zone::Fixed(seconds) => {
            let minutes = seconds.abs() / 60;
            format!("{}{:02}:{:02}", if seconds < 0 { '-' } else { '+' }, minutes / 60, minutes % 60)
        }
        Zone::Place(place) => place.name().to_owned(),
    })
}

/// A [label](zone_label) that also says which day it is in that zone at the instant `now`. `None` stands for UTC.
///
/// A place's offset at a time of day depends on the date, and no kernel reads a clock. So a cast to `timetz` goes through
/// a type with such a label.
pub fn dated_zone_label(label: Option<&str>, now: DateTime<Utc>) -> String {
    let label = label.unwrap_or("UTC");
    let day = Zone::labelled(label).local(now.timestamp_micros()).div_euclid(DAY_MICROSECONDS);
    format!("{label}{DAY_MARK}{day}")
}

/// The start of the day that a timestamp's type names, if it has a [dated label](dated_zone_label).
pub(super) fn midnight_of(data_type: &DataType) -> Option<NaiveDateTime> {
    let DataType::Timestamp(_, Some(label)) = data_type else { return None };
    let days = TimeDelta::try_days(label.split_once(DAY_MARK)?.1.parse().ok()?)?;
    DateTime::UNIX_EPOCH.naive_utc().checked_add_signed(days)
}

/// How `SHOW` spells a session's zone. `None` if there is no such zone.
pub fn zone_spelling(name: &str) -> Option<String> {
    zone_label(name)?;
    Some(match Zone::place_or_offset(name)? {
        Zone::Place(place) => place.name().to_owned(),
        Zone::Fixed(_) => name.to_uppercase(),
    })
}

/// What `TZ` gives in a session's zone, if its [label](zone_label) does not tell.
pub fn zone_abbreviation(name: &str) -> Option<String> {
    match Zone::place_or_offset(name)? {
        Zone::Place(Tz::GMT | Tz::Etc__GMT) => Some("GMT".to_owned()),
        Zone::Place(_) => None,
        Zone::Fixed(_) => Some(abbreviation_and_offset(name).0.to_uppercase()),
    }
}

/// The two parts of a POSIX zone, such as `UTC+2` or `<+03>-03`.
fn abbreviation_and_offset(name: &str) -> (&str, &str) {
    let letters = name.bytes().take_while(u8::is_ascii_alphabetic).count();
    name.strip_prefix('<').and_then(|rest| rest.split_once('>')).unwrap_or(name.split_at(letters))
}

impl Zone {
    pub const UTC: Self = Self::Fixed(0);

    /// The zone in which values of a type are read, shown and taken apart. It is UTC if the type has none.
    pub fn of(data_type: &DataType) -> Self {
        match data_type {
            DataType::Timestamp(_, Some(label)) => Self::labelled(label),
            _ => Self::UTC,
        }
    }

    fn labelled(label: &str) -> Self {
        let label = label.split_once(DAY_MARK).map_or(label, |(label, _)| label);
        if label == "UTC" {
            return Self::UTC;
        }
        match Self::place_or_offset(label) {
            Some(Self::Fixed(seconds)) if label.starts_with(['+', '-']) => Self::Fixed(-seconds),
            zone => zone.unwrap_or(Self::UTC),
        }
    }

    /// What clocks here show at an instant. Both are in microseconds.
    #[inline]
    pub fn local(self, instant: i64) -> i64 {
        instant.saturating_add(self.offset(instant, Clock::Universal) * 1_000_000)
    }

    /// [`Self::local`] for many instants, which mostly share one offset.
    pub fn all_local(self, instants: ScalarBuffer<i64>) -> ScalarBuffer<i64> {
        if self == Self::UTC {
            return instants;
        }
        match self.only_offset(Bounds::of(&instants), instants.len()) {
            Some(seconds) => map_values(&instants, move |instant| instant + seconds * 1_000_000).into(),
            None => instants.iter().map(|&instant| self.local(instant)).collect(),
        }
    }

    /// The offset of all instants within `bounds`. `None` if it changes, or if `count` instants are too few to ask.
    fn only_offset(self, bounds: Bounds, count: usize) -> Option<i64> {
        if bounds.magnitude() >= 1 << 62 || (bounds.max - bounds.min) / DAY_MICROSECONDS > count as i64 / 4 {
            return None;
        }
        let offset = self.offset(bounds.max, Clock::Universal);
        let mut daily = (bounds.min..bounds.max).step_by(DAY_MICROSECONDS as usize);
        daily.all(|instant| self.offset(instant, Clock::Universal) == offset).then_some(offset)
    }

    /// The instant at which clocks here show a time.
    #[inline]
    pub fn instant(self, local: i64) -> i64 {
        local.saturating_sub(self.offset(local, Clock::Local) * 1_000_000)
    }

    #[inline]
    fn offset(self, microseconds: i64, clock: Clock) -> i64 {
        let place = match self {
            _ if super::is_infinite_timestamp(microseconds) => return 0,
            Self::Fixed(seconds) => return seconds,
            Self::Place(place) => (place as u64) << 2 | clock as u64,
        };
        let day = microseconds.div_euclid(DAY_MICROSECONDS) as u32;
        let key = place << 32 | u64::from(day);
        let slot = &STEADY_DAYS[(day as usize + place as usize * 40_503) % STEADY_DAYS.len()];
        let entry = slot.load(Ordering::Relaxed);
        if entry >> OFFSET_BITS == key {
            return (entry << (64 - OFFSET_BITS)) as i64 >> (64 - OFFSET_BITS);
        }
        self.offset_to_remember(microseconds, clock, slot, key)
    }

    /// No place has changed its clocks and changed them back within a day.
    #[cold]
    fn offset_to_remember(self, microseconds: i64, clock: Clock, slot: &AtomicU64, key: u64) -> i64 {
        let first = microseconds.saturating_sub(microseconds.rem_euclid(DAY_MICROSECONDS));
        let offset = self.offset_by_rules(first, clock);
        if offset != self.offset_by_rules(first.saturating_add(DAY_MICROSECONDS - 1), clock) {
            return self.offset_by_rules(microseconds, clock);
        }
        slot.store(key << OFFSET_BITS | offset as u64 & ((1 << OFFSET_BITS) - 1), Ordering::Relaxed);
        offset
    }

    fn offset_by_rules(self, microseconds: i64, clock: Clock) -> i64 {
        DateTime::from_timestamp_micros(microseconds).map_or(0, |moment| match clock {
            Clock::Universal => self.offset_at(moment.naive_utc()),
            Clock::Local => self.offset_of_local_time(moment.naive_utc()),
        })
    }

    /// Such as `CEST`.
    pub fn abbreviation(self, instant: i64) -> String {
        match (self, DateTime::from_timestamp_micros(instant)) {
            (Self::Place(place), Some(moment)) => {
                place.offset_from_utc_datetime(&tabulated(moment.naive_utc())).to_string()
            }
            (Self::Fixed(seconds), _) if seconds != 0 => offset_text(seconds),
            _ => "UTC".to_owned(),
        }
    }

    /// The zone in a timestamp's text or after `AT TIME ZONE`, where `CET` is a fixed offset.
    pub fn named(name: &str) -> Option<Self> {
        let is_named = |names: &str| names.split(' ').any(|known| known.eq_ignore_ascii_case(name));
        match ABBREVIATIONS.iter().find(|(_, names)| is_named(names)) {
            Some((minutes, _)) => Some(Self::Fixed(minutes * 60)),
            None => Self::place_or_offset(name),
        }
    }

    /// As in POSIX, `UTC+2` and `+02` are two hours west of Greenwich.
    fn place_or_offset(name: &str) -> Option<Self> {
        let in_any_case =
            || TZ_VARIANTS.iter().copied().find(|place| place.name().eq_ignore_ascii_case(name));
        if let Some(place) = name.parse().ok().or_else(in_any_case) {
            return Some(Self::Place(place));
        }
        let (_, offset) = abbreviation_and_offset(name);
        let (hours, minutes) = offset.split_once(':').unwrap_or((offset, "0"));
        let minutes = minutes.parse::<u8>().ok().filter(|&minutes| minutes < 60)?;
        let minutes = i64::from(hours.parse::<i8>().ok()?).abs() * 60 + i64::from(minutes);
        Some(Self::Fixed(minutes * if hours.starts_with('-') { 60 } else { -60 }))
    }

    /// Whether it is a rare abbreviation, or a POSIX rule for summer time such as `FOO8BAR`.
    pub fn is_refused(name: &str) -> bool {
        let is_word = |part: &str| part.starts_with(|first: char| first.is_ascii_alphabetic());
        let offset = name.trim_start_matches(|letter: char| letter.is_ascii_alphabetic());
        let summer =
            offset.trim_start_matches(|letter: char| letter.is_ascii_digit() || "+-:".contains(letter));
        is_word(name) && is_word(summer)
            || REFUSED_ABBREVIATIONS.split(' ').any(|known| known.eq_ignore_ascii_case(name))
    }

    /// In seconds, at a moment in UTC.
    pub fn offset_at(self, moment: NaiveDateTime) -> i64 {
        match self {
            Self::Fixed(seconds) => seconds,
            Self::Place(place) => {
                place.offset_from_utc_datetime(&tabulated(moment)).fix().local_minus_utc().into()
            }
        }
    }

    /// A time that happens twice is the later. One that is skipped has the offset from before.
    pub fn offset_of_local_time(self, local: NaiveDateTime) -> i64 {
        match self {
            Self::Place(place)
                if let Some(offset) = place.offset_from_local_datetime(&tabulated(local)).latest() =>
            {
                offset.fix().local_minus_utc().into()
            }
            _ => self.offset_at(local.checked_sub_signed(TimeDelta::days(1)).unwrap_or(local)),
        }
    }
}

/// The same day and time in a year with the same calendar, for which the rules are known.
fn tabulated(moment: NaiveDateTime) -> NaiveDateTime {
    if moment.year() <= MAX_TABULATED_YEAR {
        return moment;
    }
    let mut earlier = (1970..=MAX_TABULATED_YEAR).rev().filter_map(|year| moment.with_year(year));
    earlier.find(|other| other.weekday() == moment.weekday()).unwrap_or(moment)
}

/// Such as `+02` or `-03:30`.
pub(crate) fn offset_text(seconds: i64) -> String {
    let parts = [seconds.abs() / 3600, seconds.abs() / 60 % 60, seconds.abs() % 60];
    let shown = parts.iter().rposition(|&part| part != 0).unwrap_or(0);
    let mut text = String::from(if seconds < 0 { "-" } else { "+" });
    for (index, &part) in parts[..=shown].iter().enumerate() {
        text.extend((index > 0).then_some(':'));
        super::write_padded(part, 2, &mut text);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn remembered_offsets_are_those_of_the_rules() {
        // Apia skipped a day, Sao Paulo changed at midnight, and Cairo changed twice within three weeks.
        let places = [
            Tz::Europe__Berlin,
            Tz::Pacific__Apia,
            Tz::America__Sao_Paulo,
            Tz::Africa__Cairo,
            Tz::Australia__Lord_Howe,
        ];
        let moments = (-30_000 * DAY_MICROSECONDS..48_000 * DAY_MICROSECONDS)
            .step_by(DAY_MICROSECONDS as usize / 97 * 20);
        for moment in moments.chain([i64::MIN + 2, i64::MAX - 1, -1, 0]) {
            for zone in places.map(Zone::Place) {
                for clock in [Clock::Universal, Clock::Local] {
                    assert_eq!(
                        zone.offset(moment, clock),
                        zone.offset_by_rules(moment, clock),
                        "at {moment}"
                    );
                }
            }
        }
    }
}
