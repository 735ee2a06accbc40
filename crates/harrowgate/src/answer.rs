//! The main job's answer, straight from the definition of the rows: no files, no join and no SQL.

use std::cmp::Reverse;
use std::str::Lines;

use anyhow::{Result, ensure};
use chrono::DateTime;
use hashbrown::HashMap;
use parking_lot::Mutex;

use crate::DataSet;
use crate::parallel::{for_each, ranges};
use crate::rows::{Event, Order};

const EVENTS_IN_A_JOB: i64 = 500_000;

/// At full size there are 22 million groups, and one lock would have every thread waiting.
const SHARDS: usize = 64;

/// A customer and a service level.
type Group = (i64, &'static str);

/// The rows that [`crate::RECONCILIATION`] must return, in order, one on each line.
pub struct Answer(String);

#[derive(Clone, Copy)]
struct Totals {
    first_ordered_at: i64,
    events: i64,
    charged: Option<i64>,
    quoted_on_delivery: i64,
    late: i64,
    misrouted: i64,
    mislabelled: i64,
    excess_weight: i64,
}

impl Answer {
    /// `progress` hears of events as they are counted.
    pub fn compute(data: DataSet, progress: impl Fn(u64) + Sync) -> Result<Self> {
        let shards: [_; SHARDS] = std::array::from_fn(|_| Mutex::new(HashMap::new()));
        for_each(ranges(0..data.events(), EVENTS_IN_A_JOB), |numbers| {
            let mut groups: [_; SHARDS] = std::array::from_fn(|_| HashMap::new());
            for event in numbers.clone().map(|number| Event::new(data.row(number))) {
                if let Some(order) = event.order.filter(|order| order.exists()) {
                    let group = (order.customer(), order.service_level());
                    add(&mut groups[group.0 as usize % SHARDS], group, Totals::of(event, order));
                }
            }
            for (shard, groups) in shards.iter().zip(groups) {
                let mut shard = shard.lock();
                groups.into_iter().for_each(|(group, totals)| add(&mut shard, group, totals));
            }
            progress((numbers.end - numbers.start) as u64);
            Ok(())
        })?;
        let mut rows: Vec<_> = shards.into_iter().flat_map(Mutex::into_inner).collect();
        rows.sort_unstable_by_key(|&(group, totals)| (Reverse(totals.charged), group));
        Ok(Self(rows.into_iter().map(|(group, totals)| totals.line(group)).collect()))
    }

    pub fn text(&self) -> &str {
        &self.0
    }

    pub fn check(&self) -> Check<'_> {
        Check { expected: self.0.lines(), rows: 0, line: String::new() }
    }
}

/// Compares a result with the answer as its rows arrive, so that none of them need be kept.
pub struct Check<'a> {
    expected: Lines<'a>,
    rows: usize,
    line: String,
}

impl Check<'_> {
    /// Takes PostgreSQL's text for each value of the next row.
    pub fn row<'a>(&mut self, values: impl Iterator<Item = Option<&'a str>>) -> Result<()> {
        self.rows += 1;
        self.line.clear();
        self.line.extend(values.flat_map(|value| [", ", value.unwrap_or("NULL")]).skip(1));
        let (got, expected) = (&self.line, self.expected.next().unwrap_or("the end of the result"));
        ensure!(got == expected, "WRONG ANSWER: row {} is ({got}), and should be ({expected})", self.rows);
        Ok(())
    }

    /// Returns the number of rows, if none is missing.
    pub fn end(self) -> Result<usize> {
        let missing = self.expected.count();
        ensure!(missing == 0, "WRONG ANSWER: the last {missing} rows are missing");
        Ok(self.rows)
    }
}

fn add(groups: &mut HashMap<Group, Totals>, group: Group, more: Totals) {
    groups.entry(group).and_modify(|totals| totals.add(more)).or_insert(more);
}

impl Totals {
    fn of(event: Event, order: Order) -> Self {
        let delivered = event.kind() == "delivered";
        Self {
            first_ordered_at: order.ordered_at(),
            events: 1,
            charged: event.charged(),
            quoted_on_delivery: if delivered { order.quoted() } else { 0 },
            late: (delivered && event.occurred_at() > order.promised_at()).into(),
            misrouted: (delivered && event.depot() != order.destination()).into(),
            mislabelled: (event.scanned_tracking() != order.tracking()).into(),
            excess_weight: event.excess_weight(),
        }
    }

    fn add(&mut self, more: Self) {
        self.first_ordered_at = self.first_ordered_at.min(more.first_ordered_at);
        self.events += more.events;
        self.charged = self.charged.into_iter().chain(more.charged).reduce(|left, right| left + right);
        self.quoted_on_delivery += more.quoted_on_delivery;
        self.late += more.late;
        self.misrouted += more.misrouted;
        self.mislabelled += more.mislabelled;
        self.excess_weight += more.excess_weight;
    }

    fn line(&self, (customer, service_level): Group) -> String {
        let Self { events, late, misrouted, mislabelled, .. } = self;
        let first = DateTime::from_timestamp(self.first_ordered_at, 0).unwrap_or_default().naive_utc();
        let money = |hundredths: i64| format!("{}.{:02}", hundredths / 100, hundredths % 100);
        let (charged, quoted) = (self.charged.map_or("NULL".into(), money), money(self.quoted_on_delivery));
        let excess = format!("{}.{:03}", self.excess_weight / 1000, self.excess_weight % 1000);
        format!(
            "{customer}, {service_level}, {first}, {events}, {charged}, {quoted}, {late}, {misrouted}, \
             {mislabelled}, {excess}\n"
        )
    }
}
