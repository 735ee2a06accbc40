//! The five tables, as Arrow columns.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, Decimal128Array, Float64Array, Int32Array, Int64Array, RecordBatch, StringArray,
    TimestampMicrosecondArray,
};
use arrow::datatypes::DataType;

use crate::DataSet;
use crate::rows::{DEPOTS, Event, Order, Row};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Table {
    Events,
    Orders,
    SensorReadings,
    Customers,
    Depots,
}

type Columns = Vec<(&'static str, ArrayRef)>;

impl Table {
    pub const ALL: [Self; 5] =
        [Self::Events, Self::Orders, Self::SensorReadings, Self::Customers, Self::Depots];

    pub fn name(self) -> &'static str {
        match self {
            Self::Events => "events",
            Self::Orders => "orders",
            Self::SensorReadings => "sensor_readings",
            Self::Customers => "customers",
            Self::Depots => "depots",
        }
    }

    pub fn rows(self, data: DataSet) -> i64 {
        match self {
            Self::Events => data.events(),
            Self::Orders => data.orders,
            Self::SensorReadings => data.readings(),
            Self::Customers => data.customers(),
            Self::Depots => DEPOTS,
        }
    }

    pub(crate) fn batch(self, data: DataSet, numbers: Range<i64>) -> RecordBatch {
        let rows: Vec<Row> = numbers.map(|number| data.row(number)).collect();
        let columns = match self {
            Self::Events => events(&rows.into_iter().map(Event::new).collect::<Vec<_>>()),
            Self::Orders => orders(&rows.into_iter().map(Order).collect::<Vec<_>>()),
            Self::SensorReadings => sensor_readings(&rows),
            Self::Customers => customers(&rows),
            Self::Depots => depots(&rows),
        };
        let nullable = columns.into_iter().map(|(name, column)| (name, column, true));
        RecordBatch::try_from_iter_with_nullable(nullable).expect("every column has a value for each row")
    }
}

fn orders(rows: &[Order]) -> Columns {
    let statuses = ["closed", "invoiced", "open", "disputed", "cancelled"];
    vec![
        ("order_id", bigints(rows, |order| Some(order.id()))),
        ("tracking_ref", texts(rows, |order| Some(tracking_text(order.tracking())))),
        ("customer_id", bigints(rows, |order| Some(order.customer()))),
        ("carrier_id", integers(rows, |order| order.0.zipf(5, 60))),
        ("origin_depot_id", integers(rows, |order| order.0.zipf(6, DEPOTS))),
        ("dest_depot_id", integers(rows, Order::destination)),
        ("service_level", texts(rows, |order| Some(order.service_level()))),
        ("status", texts(rows, |order| Some(order.0.zipf_of(8, &statuses)))),
        ("ordered_at", timestamps(rows, Order::ordered_at)),
        ("promised_at", timestamps(rows, Order::promised_at)),
        ("weight_kg", decimals(rows, KILOGRAMS, |order| Some(order.weight()))),
        ("quoted_amount", decimals(rows, MONEY, |order| Some(order.quoted()))),
        ("consignee_address", texts(rows, |order| Some(order.address()))),
    ]
}

fn events(rows: &[Event]) -> Columns {
    vec![
        ("event_id", bigints(rows, |event| Some(event.row.number))),
        ("order_id", bigints(rows, |event| event.order.map(Order::id))),
        ("scanned_ref", texts(rows, |event| Some(tracking_text(event.scanned_tracking())))),
        ("event_type", texts(rows, |event| Some(event.kind()))),
        ("depot_id", integers(rows, Event::depot)),
        ("occurred_at", timestamps(rows, Event::occurred_at)),
        ("charged_amount", decimals(rows, MONEY, Event::charged)),
        (
            "scanned_weight_kg",
            decimals(rows, KILOGRAMS, |event| Some(event.freight().weight() + event.excess_weight())),
        ),
    ]
}

fn sensor_readings(rows: &[Row]) -> Columns {
    let temperature = |row: Row| -5.0 + 12.0 * (row.unit(44) + row.unit(45));
    vec![
        ("sensor_id", integers(rows, |row| row.zipf(40, 200_000))),
        ("order_id", bigints(rows, |row| Some(row.data.order_near(row.number / 2, row, 41).id()))),
        ("depot_id", integers(rows, |row| row.zipf(42, DEPOTS))),
        ("read_at", timestamps(rows, |row| row.arrival(row.data.readings()))),
        ("temperature_c", rounded(rows, 100.0, |row| (row.pick(43, 200) > 0).then(|| temperature(row)))),
        ("humidity_pct", rounded(rows, 10.0, |row| Some(100.0 * row.unit(46)))),
        ("shock_g", rounded(rows, 1000.0, |row| Some(row.unit(47).powf(20.0) * 40.0))),
    ]
}

pub(crate) const SEGMENTS: [&str; 5] = ["retail", "grocery", "pharma", "industrial", "public"];

fn customers(rows: &[Row]) -> Columns {
    let countries = ["GB", "DE", "FR", "NL", "PL", "ES", "IE", "IT"];
    vec![
        ("customer_id", bigints(rows, |row| Some(row.number + 1))),
        ("name", texts(rows, |row| Some(format!("Customer {:08}", row.number + 1)))),
        ("segment", texts(rows, |row| Some(row.uniform_of(50, &SEGMENTS)))),
        ("country", texts(rows, |row| Some(row.zipf_of(51, &countries)))),
    ]
}

fn depots(rows: &[Row]) -> Columns {
    let regions = ["north", "south", "east", "west", "central", "overseas"];
    vec![
        ("depot_id", integers(rows, |row| row.number + 1)),
        ("name", texts(rows, |row| Some(format!("Depot {:03}", row.number + 1)))),
        ("region", texts(rows, |row| Some(row.uniform_of(55, &regions)))),
    ]
}

pub(crate) fn tracking_text(tracking: u64) -> String {
    format!("HG{tracking:016X}")
}

const KILOGRAMS: DataType = DataType::Decimal128(9, 3);
const MONEY: DataType = DataType::Decimal128(12, 2);

fn integers<R: Copy>(rows: &[R], value: impl Fn(R) -> i64) -> ArrayRef {
    Arc::new(Int32Array::from_iter_values(rows.iter().map(|&row| value(row) as i32)))
}

fn bigints<R: Copy>(rows: &[R], value: impl Fn(R) -> Option<i64>) -> ArrayRef {
    Arc::new(rows.iter().copied().map(value).collect::<Int64Array>())
}

fn decimals<R: Copy>(rows: &[R], data_type: DataType, value: impl Fn(R) -> Option<i64>) -> ArrayRef {
    let values: Decimal128Array = rows.iter().map(|&row| value(row).map(i128::from)).collect();
    Arc::new(values.with_data_type(data_type))
}

fn rounded<R: Copy>(rows: &[R], steps: f64, value: impl Fn(R) -> Option<f64>) -> ArrayRef {
    Arc::new(rows.iter().map(|&row| Some((value(row)? * steps).round() / steps)).collect::<Float64Array>())
}

fn timestamps<R: Copy>(rows: &[R], seconds: impl Fn(R) -> i64) -> ArrayRef {
    Arc::new(TimestampMicrosecondArray::from_iter_values(rows.iter().map(|&row| seconds(row) * 1_000_000)))
}

fn texts<R: Copy, T: AsRef<str>>(rows: &[R], value: impl Fn(R) -> Option<T>) -> ArrayRef {
    Arc::new(rows.iter().copied().map(value).collect::<StringArray>())
}
