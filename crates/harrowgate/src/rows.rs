//! The rows, value by value. Names and salts follow `tables.sql`.
//!
//! Times are seconds since 1970, money is in hundredths, and weights are in grams.

use crate::DataSet;

pub(crate) const FIRST_SECOND: i64 = 1_767_225_600; // 2026-01-01
const SECONDS_A_YEAR: i128 = 31_536_000;
pub(crate) const DEPOTS: i64 = 400;
/// Stands for a row number that is null, which has a hash too.
const NULL: i64 = -1;

impl DataSet {
    pub fn events(self) -> i64 {
        self.orders * 20 / 3
    }

    pub(crate) fn readings(self) -> i64 {
        self.orders * 2
    }

    pub(crate) fn customers(self) -> i64 {
        (self.orders / 100).max(100)
    }

    pub(crate) fn row(self, number: i64) -> Row {
        Row { data: self, number }
    }

    pub(crate) fn order(self, number: i64) -> Order {
        Order(self.row(number))
    }

    /// An order placed in the week before order `number`.
    pub(crate) fn order_near(self, number: i64, row: Row, salt: i64) -> Order {
        self.order((number - row.pick(salt, (self.orders / 60).max(1))).abs())
    }
}

/// A row's number, as a source of repeatable randomness.
#[derive(Clone, Copy)]
pub(crate) struct Row {
    pub(crate) data: DataSet,
    pub(crate) number: i64,
}

impl Row {
    /// The 64-bit mixer that DuckDB's `hash` applies to an integer.
    fn bits(self, salt: i64) -> u64 {
        if self.number == NULL {
            return 0xbf58_476d_1ce4_e5b9;
        }
        let mix = |bits: u64| (bits ^ (bits >> 32)).wrapping_mul(0xd6e8_feb8_6659_fd93);
        let bits = mix(mix((self.number * 64 + salt + (self.data.seed << 44)) as u64));
        bits ^ (bits >> 32)
    }

    /// Uniform in `0..count`.
    pub(crate) fn pick(self, salt: i64, count: i64) -> i64 {
        (self.bits(salt) % count as u64) as i64
    }

    pub(crate) fn unit(self, salt: i64) -> f64 {
        (self.bits(salt) >> 11) as f64 / (1u64 << 53) as f64
    }

    pub(crate) fn zipf(self, salt: i64, count: i64) -> i64 {
        zipf(self.unit(salt), count)
    }

    pub(crate) fn uniform_of(self, salt: i64, words: &[&'static str]) -> &'static str {
        words[self.pick(salt, words.len() as i64) as usize]
    }

    pub(crate) fn zipf_of(self, salt: i64, words: &[&'static str]) -> &'static str {
        words[self.zipf(salt, words.len() as i64) as usize - 1]
    }

    /// A table's rows arrive in order through one year.
    pub(crate) fn arrival(self, rows: i64) -> i64 {
        FIRST_SECOND + (i128::from(self.number) * SECONDS_A_YEAR / i128::from(rows)) as i64
    }
}

/// Log-uniform in `1..=count`: a few values are far busier than the rest.
pub(crate) fn zipf(unit: f64, count: i64) -> i64 {
    (((count + 1) as f64).powf(unit) as i64).min(count)
}

#[derive(Clone, Copy)]
pub(crate) struct Order(pub(crate) Row);

impl Order {
    /// Some events name an order beyond the last.
    pub(crate) fn exists(self) -> bool {
        self.0.number < self.0.data.orders
    }

    /// Opaque, so that no table is clustered by it.
    pub(crate) fn id(self) -> i64 {
        // Only the low 40 bits are kept, so wrapping changes nothing.
        let spread = self.0.number.wrapping_mul(2_654_435_761);
        spread.wrapping_add(self.0.data.seed * 7_919_023_757).rem_euclid(1 << 40)
    }

    pub(crate) fn tracking(self) -> u64 {
        self.0.bits(1)
    }

    pub(crate) fn destination(self) -> i64 {
        self.0.zipf(2, DEPOTS)
    }

    pub(crate) fn weight(self) -> i64 {
        50 + self.0.zipf(3, 900_000)
    }

    pub(crate) fn customer(self) -> i64 {
        self.0.zipf(4, self.0.data.customers())
    }

    pub(crate) fn service_level(self) -> &'static str {
        self.0.zipf_of(7, &["standard", "express", "economy", "refrigerated"])
    }

    pub(crate) fn ordered_at(self) -> i64 {
        self.0.arrival(self.0.data.orders)
    }

    pub(crate) fn promised_at(self) -> i64 {
        self.ordered_at() + 3600 * (24 + self.0.pick(9, 144))
    }

    pub(crate) fn quoted(self) -> i64 {
        400 + self.0.zipf(10, 250_000)
    }

    pub(crate) fn address(self) -> String {
        let road = self.0.uniform_of(12, &["Mill", "Station", "Harbour", "Église", "Königs", "Canal"]);
        format!("{} {road} Road, unit {}", 1 + self.0.pick(11, 240), self.0.pick(13, 9000))
    }
}

#[derive(Clone, Copy)]
pub(crate) struct Event {
    pub(crate) row: Row,
    pub(crate) order: Option<Order>,
}

impl Event {
    /// 15% of events belong to one blanket order, 2% to a second, and a third takes 10% of
    /// November's. 1% have no order, and 0.5% name one that does not exist.
    pub(crate) fn new(row: Row) -> Self {
        let Row { data, number } = row;
        let blanket = |which| data.order(data.row(which).pick(19, (data.orders / 365).max(1)));
        let ordinary = || data.order_near(number * 3 / 20, row, 21);
        let order = match row.pick(20, 1000) {
            150..160 => None,
            160..165 => Some(data.order(data.orders + row.pick(21, data.orders))),
            _ if data.without_hot_keys => Some(ordinary()),
            0..150 => Some(blanket(0)),
            165..185 => Some(blanket(1)),
            185..285 if number * 12 / data.events() == 10 => Some(blanket(2)),
            _ => Some(ordinary()),
        };
        Self { row, order }
    }

    /// What was scanned: even freight with no order has a label and a weight.
    pub(crate) fn freight(self) -> Order {
        self.order.unwrap_or(self.row.data.order(NULL))
    }

    pub(crate) fn scanned_tracking(self) -> u64 {
        if self.row.pick(22, 500) == 0 { Order(self.row) } else { self.freight() }.tracking()
    }

    pub(crate) fn kind(self) -> &'static str {
        self.row.zipf_of(23, &["scanned", "loaded", "unloaded", "delivered", "surcharge", "damaged"])
    }

    pub(crate) fn depot(self) -> i64 {
        match self.order {
            Some(order) if self.row.pick(24, 3) != 0 => order.destination(),
            _ => self.row.zipf(25, DEPOTS),
        }
    }

    pub(crate) fn occurred_at(self) -> i64 {
        self.row.arrival(self.row.data.events())
    }

    pub(crate) fn charged(self) -> Option<i64> {
        (self.row.pick(26, 10) > 0).then(|| self.row.zipf(27, 40_000))
    }

    /// What the scales showed beyond the order's weight.
    pub(crate) fn excess_weight(self) -> i64 {
        if self.row.pick(28, 25) == 0 { self.row.pick(29, 5000) } else { 0 }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{MAX_ORDERS, MAX_SEED};

    #[test]
    fn ids_follow_the_definition_in_the_largest_data_set() {
        let data = DataSet { orders: MAX_ORDERS, seed: MAX_SEED, without_hot_keys: false };
        for number in [0, 3_500_000_000, MAX_ORDERS, 2 * MAX_ORDERS] {
            let wide = i128::from(number) * 2_654_435_761 + i128::from(MAX_SEED) * 7_919_023_757;
            assert_eq!(i128::from(data.order(number).id()), wide % (1 << 40));
        }
    }
}
