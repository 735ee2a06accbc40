//! Reads dates, times and intervals from text, in the spellings that PostgreSQL is usually given.

use arrow::datatypes::IntervalMonthDayNano;
use chrono::{NaiveDate, NaiveDateTime, TimeDelta};
use crossdock_plan::Interval;
use itertools::Itertools;

use super::Zone;
use crate::kernels::temporal::DAY_MICROSECONDS;

const SECOND: i64 = 1_000_000;
/// Fractions are read to 15 digits, so that one of a year is right to the microsecond.
const ONE: i128 = 10_i128.pow(15);
/// The calendar's library ends a little later.
const MAX_YEAR: u32 = 250_000;
const MAX_YEAR_BC: u32 = 4714;
/// Of a timestamp, as in PostgreSQL.
const MAX_WORDS: usize = 25;
/// Each may also be cut to its first three letters.
const MONTHS: [&str; 12] = [
    "january",
    "february",
    "march",
    "april",
    "may",
    "june",
    "july",
    "august",
    "september sept",
    "october",
    "november",
    "december",
];
const WEEKDAYS: [&str; 7] = [
    "sunday",
    "monday",
    "tuesday tues",
    "wednesday wednes weds",
    "thursday thur thurs",
    "friday",
    "saturday",
];

#[derive(Clone, Copy, PartialEq)]
pub(super) enum Failure {
    Malformed,
    /// It is well formed, like the 30th of February.
    OutOfRange,
    /// PostgreSQL may well read it.
    Unsupported,
}

use Failure::{Malformed, OutOfRange, Unsupported};

struct Scanner<'a>(&'a str);

impl<'a> Scanner<'a> {
    fn take(&mut self, wanted: impl Fn(u8) -> bool) -> &'a str {
        let (taken, rest) = self.0.split_at(self.0.bytes().take_while(|&byte| wanted(byte)).count());
        self.0 = rest;
        taken
    }

    fn digits(&mut self) -> &'a str {
        self.take(|byte| byte.is_ascii_digit())
    }

    fn number(&mut self) -> Result<i64, Failure> {
        self.digits().parse::<u32>().map(i64::from).map_err(|_| Malformed)
    }

    fn skip_spaces(&mut self) {
        self.0 = self.0.trim_ascii_start();
    }

    #[inline(always)]
    fn eat(&mut self, word: &str) -> bool {
        let found = self.0.get(..word.len()).is_some_and(|start| start.eq_ignore_ascii_case(word));
        self.0 = &self.0[if found { word.len() } else { 0 }..];
        found
    }

    /// Takes the next word if it is one of `names`, and gives its place among them.
    fn name(&mut self, names: &[&str]) -> Option<usize> {
        let word = Scanner(self.0).take(|byte| byte.is_ascii_alphabetic());
        let is_spelt =
            |name: &&str| name.split(' ').chain([&name[..3]]).any(|name| name.eq_ignore_ascii_case(word));
        let place = names.iter().position(is_spelt)?;
        self.0 = &self.0[word.len()..];
        Some(place)
    }

    fn sign(&mut self) -> Option<i64> {
        if self.eat("-") { Some(-1) } else { self.eat("+").then_some(1) }
    }

    /// Perhaps a point and digits, in parts of [`ONE`].
    fn fine_fraction(&mut self) -> i64 {
        if !self.eat(".") {
            return 0;
        }
        let digits = self.digits().bytes().take(15);
        let missing = 15 - digits.len() as u32;
        digits.fold(0, |sum, digit| sum * 10 + i64::from(digit - b'0')) * 10_i64.pow(missing)
    }

    /// The same in millionths, rounded by way of a double as in PostgreSQL.
    fn fraction(&mut self) -> i64 {
        (self.fine_fraction() as f64 / ONE as f64 * SECOND as f64).round_ties_even() as i64
    }

    /// What follows the hours: `:05`, `:05:06` or `:05:06.7`.
    fn within_the_hour(&mut self) -> Result<i64, Failure> {
        let minutes = if self.eat(":") { self.number()? } else { return Err(Malformed) };
        // PostgreSQL reads `1:02.5` as minutes and seconds, which is seldom what was meant.
        let seconds = match self.eat(":") {
            true => self.number()?,
            false if self.0.starts_with('.') => return Err(Malformed),
            false => 0,
        };
        if minutes > 59 || seconds > 60 {
            Err(OutOfRange)
        } else {
            Ok((minutes * 60 + seconds) * SECOND + self.fraction())
        }
    }

    fn time(&mut self) -> Result<i64, Failure> {
        let (mut hours, rest) = match (self.0.bytes().take_while(u8::is_ascii_digit).count(), self.number()?)
        {
            (6, packed) if packed / 100 % 100 < 60 && packed % 100 <= 60 => {
                (packed / 10_000, (packed / 100 % 100 * 60 + packed % 100) * SECOND + self.fraction())
            }
            (_, hours) => (hours, self.within_the_hour()?),
        };
        self.skip_spaces();
        // "America" also begins with "am".
        if let Some(half) = ["am", "pm"].into_iter().position(|word| {
            !self.0.get(2..).unwrap_or("").starts_with(char::is_alphabetic) && self.eat(word)
        }) {
            hours = if hours > 12 { return Err(OutOfRange) } else { hours % 12 + 12 * half as i64 };
        }
        (hours.min(25) * 3600 * SECOND)
            .checked_add(rest)
            .filter(|&time| time <= DAY_MICROSECONDS)
            .ok_or(OutOfRange)
    }

    /// Whether hours and a colon come next.
    fn is_at_time(&self) -> bool {
        self.0.trim_start_matches(|letter: char| letter.is_ascii_digit()).starts_with(':')
    }

    /// The year comes first if it is written in full, and otherwise last. A time may come before it.
    fn date(&mut self, time: &mut Option<i64>, is_bc: bool) -> Result<NaiveDate, Failure> {
        if self.0.starts_with(char::is_alphabetic) && self.name(&WEEKDAYS).is_some() {
            self.take(|byte| b", ".contains(&byte));
        }
        let (mut numbers, mut count, mut named_month) = ([""; 3], 0, None);
        while count + usize::from(named_month.is_some()) < 3 {
            self.take(|byte| count + usize::from(named_month.is_some()) > 0 && b"-/., ".contains(&byte));
            if named_month.is_some() && time.is_none() && self.is_at_time() {
                *time = Some(self.time()?);
                continue;
            }
            match self.digits() {
                "" if named_month.is_none() => {
                    named_month = Some(self.name(&MONTHS).ok_or(Malformed)? as u32 + 1)
                }
                packed if count == 0 && packed.len() == 8 => {
                    (numbers, count) = ([&packed[..4], &packed[4..6], &packed[6..]], 3)
                }
                packed if count == 0 && packed.len() == 6 && !self.0.starts_with('-') => {
                    (numbers, count) = ([&packed[2..4], &packed[4..], &packed[..2]], 3)
                }
                digits => (numbers[count], count) = (digits, count + 1),
            }
        }
        let [year, month, day] = match (named_month, numbers[0].len() > 2) {
            (None, true) => numbers,
            (None, false) => [numbers[2], numbers[0], numbers[1]],
            (Some(_), true) => [numbers[0], "", numbers[1]],
            (Some(_), false) => [numbers[1], "", numbers[0]],
        };
        let parse = |digits: &str| digits.parse::<i32>().map(i32::unsigned_abs).map_err(|_| Malformed);
        let century = if year.len() > 2 || is_bc {
            0
        } else if parse(year)? < 70 {
            2000
        } else {
            1900
        };
        let (year, month) = (parse(year)? + century, named_month.map_or_else(|| parse(month), Ok)?);
        let (signed_year, last) =
            if is_bc { (1 - year as i32, MAX_YEAR_BC) } else { (year as i32, MAX_YEAR) };
        NaiveDate::from_ymd_opt(signed_year, month, parse(day)?)
            .filter(|_| (1..=last).contains(&year))
            .ok_or(OutOfRange)
    }

    /// The zone that the rest of the text names. If there is none, the time is in the `usual` zone.
    fn zone(mut self, usual: Zone) -> Result<Zone, Failure> {
        self.skip_spaces();
        if self.0.is_empty() {
            return Ok(usual);
        }
        let Some(sign) = self.sign() else {
            let unknown = || if Zone::is_refused(self.0) { Unsupported } else { Malformed };
            let zone = Zone::named(self.0).filter(|_| self.0.starts_with(char::is_alphabetic));
            return zone.ok_or_else(unknown);
        };
        let is_packed = Scanner(self.0).digits().len() > 2;
        let seconds = match self.number()? {
            packed if is_packed && packed % 100 > 59 => return Err(OutOfRange),
            packed if is_packed => packed / 100 * 3600 + packed % 100 * 60,
            hours if self.0.is_empty() => hours * 3600,
            _ if self.0.ends_with(':') => return Err(Unsupported),
            hours => hours * 3600 + self.within_the_hour()? / SECOND,
        };
        if self.0.is_empty() && seconds < 16 * 3600 {
            Ok(Zone::Fixed(sign * seconds))
        } else {
            Err(Malformed)
        }
    }
}

/// Which parts of a timestamp's text count. The others are still checked.
#[derive(Clone, Copy)]
pub(super) enum Reading {
    Date,
    /// Counted from midnight, so it may be 24:00.
    Time,
    Local,
    /// With the zone of a text that names none.
    Instant(Zone),
}

/// Microseconds since 1970.
pub(super) fn parse_timestamp(text: &str, reading: Reading) -> Result<i64, Failure> {
    if let Some((midnight, time)) = iso_timestamp(text.as_bytes()) {
        return Ok(match reading {
            Reading::Date => midnight,
            Reading::Time => time,
            Reading::Local => midnight + time,
            Reading::Instant(zone) => zone.instant(midnight + time),
        });
    }
    match usual_timestamp(text, reading, false) {
        Err(Malformed | OutOfRange) if let Some(outcome) = unusual_timestamp(text, reading) => outcome,
        outcome => outcome,
    }
}

/// The midnight and the time of `2024-01-31`, or of `2024-01-31 23:59:59` with up to six more digits. Nearly all text
/// in tables has this form, whose fields are in fixed places.
#[inline]
pub fn iso_timestamp(text: &[u8]) -> Option<(i64, i64)> {
    let number = |digits: &[u8]| {
        let add = |sum: u32, digit: &u8| digit.is_ascii_digit().then(|| sum * 10 + u32::from(digit - b'0'));
        digits.iter().try_fold(0, add)
    };
    let (day @ [_, _, _, _, b'-', _, _, b'-', _, _], rest) = text.split_first_chunk()? else { return None };
    let year = number(&day[..4]).filter(|&year| year > 0)?;
    let date = NaiveDate::from_ymd_opt(year as i32, number(&day[5..7])?, number(&day[8..])?)?;
    let midnight = i64::from(date.to_epoch_days()) * DAY_MICROSECONDS;
    if rest.is_empty() {
        return Some((midnight, 0));
    }
    let (clock @ [b' ' | b'T', _, _, b':', _, _, b':', _, _], rest) = rest.split_first_chunk()? else {
        return None;
    };
    let [hours @ ..24, minutes @ ..60, seconds @ ..60] =
        [number(&clock[1..3])?, number(&clock[4..6])?, number(&clock[7..])?]
    else {
        return None;
    };
    let fraction = match rest {
        [] => 0,
        [b'.', digits @ ..] if digits.len() <= 6 => number(digits)? * 10_u32.pow(6 - digits.len() as u32),
        _ => return None,
    };
    Some((midnight, i64::from((hours * 60 + minutes) * 60 + seconds) * SECOND + i64::from(fraction)))
}

/// `None` if the text is in none of the rarer spellings.
fn unusual_timestamp(text: &str, reading: Reading) -> Option<Result<i64, Failure>> {
    if text.split_ascii_whitespace().nth(MAX_WORDS).is_some() {
        return None;
    }
    let text = text.to_ascii_lowercase();
    let mut words: Vec<_> = text.split_ascii_whitespace().collect();
    let is_number = |word: &str| !word.is_empty() && word.bytes().all(|byte| byte.is_ascii_digit());
    let is_labelled = text
        .strip_prefix(['j', 'y'])
        .is_some_and(|rest| rest.starts_with(|first: char| first.is_ascii_digit()));
    let has_day_of_year = words
        .first()?
        .split_once(['.', '-'])
        .is_some_and(|(year, day)| is_number(year) && is_number(day) && day.len() == 3);
    Some(match words[..] {
        ["epoch"] => Ok(0),
        _ if is_labelled || has_day_of_year => Err(Unsupported),
        _ if ["infinity", "now", "today", "tomorrow", "yesterday"].iter().any(|word| text.contains(word)) => {
            Err(Unsupported)
        }
        _ if let Some(era) = words.iter().position(|word| matches!(*word, "ad" | "bc")) => {
            let is_bc = words.remove(era) == "bc";
            usual_timestamp(&words.join(" "), reading, is_bc)
        }
        // As the `date` command writes it.
        [ref day @ .., time, zone, year] if time.contains(':') && is_number(year) => {
            usual_timestamp(&format!("{} {year} {time} {zone}", day.join(" ")), reading, false)
        }
        _ => return None,
    })
}

fn usual_timestamp(text: &str, reading: Reading, is_bc: bool) -> Result<i64, Failure> {
    let mut scanner = Scanner(text);
    let mut time = None;
    let midnight = NaiveDateTime::from(scanner.date(&mut time, is_bc)?);
    // The end of `2024-01-01-05` or `2024-01-01-05:30` is more likely a time than a zone. The day is the same for both.
    let is_xml_date = matches!(reading, Reading::Date) && text.contains(':');
    if scanner.0.starts_with('-') && time.is_none() && !text.contains('/') && !is_xml_date {
        return Err(Malformed);
    }
    scanner.take(|byte| b" ,".contains(&byte));
    if time.is_none()
        && scanner.0.trim_start_matches(['T', 't']).starts_with(|first: char| first.is_ascii_digit())
    {
        scanner.eat("T");
        time = Some(scanner.time()?);
    }
    let local = midnight + TimeDelta::microseconds(time.unwrap_or(0));
    let microseconds = |moment: NaiveDateTime| moment.and_utc().timestamp_micros();
    match reading {
        Reading::Date => scanner.zone(Zone::UTC).map(|_| microseconds(midnight)),
        Reading::Time => scanner.zone(Zone::UTC).map(|_| time.unwrap_or(0)),
        Reading::Local => scanner.zone(Zone::UTC).map(|_| microseconds(local)),
        Reading::Instant(zone) => {
            scanner.zone(zone).map(|zone| microseconds(local) - zone.offset_of_local_time(local) * SECOND)
        }
    }
}

pub(super) fn parse_time(text: &str) -> Result<i64, Failure> {
    let mut scanner = Scanner(text.strip_prefix('T').unwrap_or(text));
    match scanner.time() {
        Err(Malformed) if text.contains(':') => parse_timestamp(text, Reading::Time),
        time => time.and_then(|time| scanner.zone(Zone::UTC).map(|_| time)),
    }
}

/// The zone of a time of day's text. If the text has a date, that is the offset which it has then.
pub(super) fn parse_zone(text: &str, usual: Zone) -> Result<Zone, Failure> {
    let mut scanner = Scanner(text.strip_prefix('T').unwrap_or(text));
    if scanner.time().is_ok() {
        return scanner.zone(usual);
    }
    let offset = parse_timestamp(text, Reading::Local)? - parse_timestamp(text, Reading::Instant(usual))?;
    Ok(Zone::Fixed(offset / SECOND))
}

#[derive(Default)]
struct Span {
    /// Months, days and microseconds, each in parts of [`ONE`].
    parts: [i128; 3],
    /// The units that have been given, by their parts and their sizes in them.
    units: Vec<(usize, i64)>,
}

impl Span {
    const MONTHS: usize = 0;
    const DAYS: usize = 1;
    const TIME: usize = 2;

    /// A fraction of a year becomes whole months, of a month days, and of a day time.
    fn add(&mut self, count: i128, unit: &str) -> Result<(), Failure> {
        let unit = unit.to_ascii_lowercase();
        let (part, size) = match unit.strip_suffix('s').filter(|singular| singular.len() > 1).unwrap_or(&unit)
        {
            "millennium" | "millennia" => (Self::MONTHS, 12_000),
            "century" | "centurie" => (Self::MONTHS, 1200),
            "decade" => (Self::MONTHS, 120),
            "year" | "yr" | "y" => (Self::MONTHS, 12),
            "quarter" => (Self::MONTHS, 3),
            "month" | "mon" => (Self::MONTHS, 1),
            "week" | "w" => (Self::DAYS, 7),
            "day" | "d" => (Self::DAYS, 1),
            "hour" | "hr" | "h" => (Self::TIME, 3600 * SECOND),
            "minute" | "min" | "m" => (Self::TIME, 60 * SECOND),
            "second" | "sec" | "s" | "" => (Self::TIME, SECOND),
            "millisecond" | "msec" | "ms" => (Self::TIME, 1000),
            "microsecond" | "usec" | "us" => (Self::TIME, 1),
            _ => return Err(Malformed),
        };
        self.units.push((part, size));
        let mut amount =
            count.checked_mul(size.into()).filter(|amount| amount.abs() < ONE << 64).ok_or(OutOfRange)?;
        if part == Self::MONTHS && size > 1 {
            amount = (amount + amount.signum() * ONE / 2) / ONE * ONE;
        }
        for (part, smaller_units) in [30, i128::from(DAY_MICROSECONDS)].into_iter().enumerate().skip(part) {
            self.parts[part] += amount - amount % ONE;
            amount = amount % ONE * smaller_units;
        }
        self.parts[Self::TIME] += amount;
        Ok(())
    }

    /// A time such as `04:05:06` gives every unit from hours down.
    fn add_time(&mut self, microseconds: i128) -> Result<(), Failure> {
        self.units.extend([3600 * SECOND, 60 * SECOND, SECOND, 1000].map(|size| (Self::TIME, size)));
        self.add(microseconds, "microseconds")
    }

    fn finish(self, sign: i128) -> Result<IntervalMonthDayNano, Failure> {
        // Exactly half a microsecond is dropped.
        let [months, days, microseconds] =
            self.parts.map(|part| sign * (part + part.signum() * (ONE / 2 - 1)) / ONE);
        Interval::new(months, days, microseconds).and_then(Interval::packed).ok_or(OutOfRange)
    }
}

/// `1 year 2.5 days 04:05:06 ago`, `1-2`, `3 04:05` or `P1Y2M3DT4H5M`.
pub(super) fn parse_interval(text: &str) -> Result<IntervalMonthDayNano, Failure> {
    let (text, direction) = text.strip_suffix("ago").map_or((text, 1), |text| (text, -1));
    let (mut scanner, mut span) = (Scanner(text.trim_start_matches('@').trim_ascii()), Span::default());
    let is_iso = scanner.eat("P");
    let mut in_iso_date = is_iso;
    loop {
        in_iso_date &= !scanner.eat("T");
        let sign = i128::from(scanner.sign().unwrap_or(1));
        scanner.skip_spaces();
        let whole = if scanner.0.starts_with('.') {
            0
        } else {
            scanner.digits().parse::<u64>().map_err(|_| Malformed)?
        };
        let amount = sign * (i128::from(whole) * ONE + i128::from(scanner.fine_fraction()));
        if is_iso && (scanner.0.starts_with(['-', ':', 'e', 'T']) || scanner.0.is_empty()) {
            // Fields that have no letters after them, or an exponent.
            return Err(Unsupported);
        } else if let Some((seconds, _)) = scanner.0.strip_prefix(':').and_then(|rest| rest.split_once('.'))
            && seconds.bytes().all(|byte| byte.is_ascii_digit())
        {
            // With a fraction, `1:02.5` is minutes and seconds.
            scanner.eat(":");
            let seconds =
                Some(scanner.number()?).filter(|&seconds| seconds <= 60 && whole < 60).ok_or(OutOfRange)?;
            let seconds =
                amount * 60 + sign * (i128::from(seconds) * ONE + i128::from(scanner.fine_fraction()));
            span.add_time(seconds * i128::from(SECOND))?;
        } else if scanner.0.starts_with(':') {
            let hours = amount.checked_mul((3600 * SECOND).into()).ok_or(OutOfRange)?;
            span.add_time(hours.saturating_add(sign * i128::from(scanner.within_the_hour()?) * ONE))?;
        } else if scanner.eat("-") {
            let months = Some(scanner.number()?).filter(|&months| months < 12).ok_or(OutOfRange)?;
            if !scanner.0.is_empty() && !scanner.0.starts_with([' ', ',']) {
                return Err(Malformed);
            }
            span.add(amount * 12 + sign * i128::from(months) * ONE, "months")?;
        } else if is_iso {
            let units: &[_] = if in_iso_date { &["Y", "M", "W", "D"] } else { &["H", "M", "S"] };
            let unit = *units.iter().find(|unit| scanner.eat(unit)).ok_or(Malformed)?;
            span.add(amount, if unit == "M" && in_iso_date { "months" } else { unit })?;
        } else {
            scanner.skip_spaces();
            let unit = scanner.take(|byte| byte.is_ascii_alphabetic());
            // A bare number is of seconds if it comes last, and of days if hours follow it.
            let is_days = unit.is_empty() && !scanner.0.is_empty();
            if is_days && !scanner.0.contains([':', 'h', 'H']) {
                return Err(Malformed);
            }
            span.add(amount, if is_days { "days" } else { unit })?;
        }
        if !is_iso && span.units.iter().tuple_combinations().any(|(one, other)| one == other) {
            return Err(Malformed);
        }
        scanner.take(|byte| b" ,@".contains(&byte));
        if scanner.0.is_empty() {
            return span.finish(direction);
        }
    }
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

    use super::*;

    #[test]
    fn fixed_places_are_read_as_the_general_code_reads_them() {
        let random = &mut StdRng::seed_from_u64(1);
        let zone = Zone::named("Europe/Berlin").unwrap();
        let samples = ["2024-03-31 02:30:00.123456", "2024-10-27T02:00:59.9999995", "0001-02-28 23:59:50"];
        let mut answered = 0;
        for _ in 0..100_000 {
            let mut text = samples.choose(random).unwrap().as_bytes().to_vec();
            text.truncate(*[10, 16, 19, 20, 21, 23, 26, 27].choose(random).unwrap());
            let place = random.random_range(0..text.len());
            text[place] = *b"01234567890123456789 -:.T".choose(random).unwrap();
            if iso_timestamp(&text).is_none() {
                continue;
            }
            answered += 1;
            let text = str::from_utf8(&text).unwrap();
            for reading in [Reading::Date, Reading::Time, Reading::Local, Reading::Instant(zone)] {
                assert_eq!(
                    parse_timestamp(text, reading).ok(),
                    usual_timestamp(text, reading, false).ok(),
                    "{text}"
                );
            }
        }
        assert!(answered > 20_000, "{answered}");
    }
}
