//! Answers, plans, errors and limits, all in one process.

mod comparison;
mod describe;
mod engine;
mod errors;
mod grammar;
mod groupings;
mod logic;
mod plans;
mod reference;
mod shortcuts;

use std::sync::Arc;

use arrow::datatypes::{DataType, TimeUnit};
use crossdock_plan::{TableColumn, TableRef};
use crossdock_protocol::Result;
use crossdock_sql::{Bound, ColumnStatistics, Context, Table, TableStatistics, bind, parse};
use datafusion_common::ScalarValue;

/// A shop: `sales` refers to `items` and `stores`, and those to `regions`.
fn context() -> Context {
    let mut context = Context::default();
    let mut add = |name: &str, rows: u64, keys: &[(&str, i64)]| {
        let others = [
            ("name", DataType::Utf8View),
            ("price", DataType::Decimal128(12, 2)),
            ("at", DataType::Timestamp(TimeUnit::Microsecond, None)),
        ];
        let columns = keys.iter().map(|(name, _)| (*name, DataType::Int64)).chain(others).zip(1..);
        let columns: Vec<_> =
            columns.map(|((name, data_type), id)| TableColumn::new(id, name, data_type)).collect();
        let range = |&(_, max): &(&str, i64)| ColumnStatistics {
            min: Some(ScalarValue::Int64(Some(1))),
            max: Some(ScalarValue::Int64(Some(max))),
            ..Default::default()
        };
        let statistics = keys
            .iter()
            .map(range)
            .chain(std::iter::repeat_with(Default::default))
            .take(columns.len())
            .collect();
        let table = Table::Stored {
            columns,
            statistics: Arc::new(TableStatistics { rows, columns: statistics }),
            files: Default::default(),
        };
        context.tables.insert(public(name), table);
    };
    add("sales", 10_000_000, &[("id", 10_000_000), ("item", 100_000), ("store", 1000)]);
    add("items", 100_000, &[("id", 100_000), ("region", 10)]);
    add("stores", 1000, &[("id", 1000), ("region", 10)]);
    add("regions", 10, &[("id", 10)]);
    context
}

fn public(name: &str) -> TableRef {
    TableRef::current("public", name)
}

fn try_plan(sql: &str) -> Result<Bound> {
    bind(&parse(sql)?[0], &context())
}

fn plan(sql: &str) -> crossdock_plan::Query {
    try_plan(sql).unwrap_or_else(|error| panic!("{sql}: {error}")).query
}
