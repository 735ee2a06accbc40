//! Window functions against their definitions, in memory and spilled.

use std::cmp::Ordering;
use std::ops::Range;

use arrow::datatypes::DataType::{self, Float64, Int32, Int64};
use crossdock_plan::{
    AggregateCall, Expression, Frame, FrameBound, FrameUnits, Literal, Relation, SortKey, Window, WindowCall,
    WindowFunction,
};
use datafusion_common::ScalarValue;
use rand::{Rng, SeedableRng, rngs::StdRng, seq::IndexedRandom};

use crate::inputs::{Inputs, PLENTY, assert_same, scan};
use crate::table::{Cell, Domain, Float, Row, Table, compare, draw_table};

// The columns of the input.
const PARTITION: usize = 0;
const ORDER: usize = 1;
const VALUE: usize = 2;
const FLAG: usize = 3;

const FUNCTIONS: [&str; 16] = [
    "row_number",
    "rank",
    "dense_rank",
    "percent_rank",
    "cume_dist",
    "ntile",
    "lag",
    "lead",
    "first_value",
    "last_value",
    "nth_value",
    "sum",
    "sum",
    "min",
    "count",
    "array_agg",
];

#[derive(Debug)]
struct Call {
    function: &'static str,
    /// The second argument, or that of `ntile`.
    number: usize,
    /// `IGNORE NULLS`, or for an aggregate a `FILTER`.
    selective: bool,
    units: FrameUnits,
    /// Negative for preceding, and `None` for unbounded.
    start: Option<i64>,
    end: Option<i64>,
}

impl Call {
    fn any(random: &mut StdRng) -> Self {
        let function = *FUNCTIONS.choose(random).unwrap();
        let far = if function == "array_agg" { 12 } else { 400 };
        let offsets = [-far, -9, -1, 0, 0, 0, 2, 11, far];
        let mut bound =
            || (function == "array_agg" || random.random_bool(0.7)).then(|| *offsets.choose(random).unwrap());
        let (start, end) = (bound(), bound());
        let units = *[FrameUnits::Rows, FrameUnits::Range, FrameUnits::Groups].choose(random).unwrap();
        let units = if function == "array_agg" { FrameUnits::Rows } else { units };
        Self {
            function,
            number: *[1, 2, 7, 300].choose(random).unwrap(),
            selective: random.random(),
            units,
            start,
            end,
        }
    }

    fn plan(&self, order_type: &DataType) -> WindowCall {
        let value = Expression::column(VALUE, Int32);
        let number = Expression::literal(ScalarValue::Int64(Some(self.number as i64)));
        let positional = |arguments, data_type| WindowFunction::Positional {
            function: self.function.into(),
            arguments,
            ignore_nulls: self.selective,
            data_type,
        };
        let aggregate = |data_type| {
            let filter = self.selective.then(|| Expression::column(FLAG, DataType::Boolean));
            let (function, arguments) = (self.function.into(), vec![value.clone()]);
            WindowFunction::Aggregate(AggregateCall {
                function,
                arguments,
                filter,
                distinct: false,
                order: vec![],
                data_type,
            })
        };
        let function = match self.function {
            "row_number" | "rank" | "dense_rank" => positional(vec![], Int64),
            "percent_rank" | "cume_dist" => positional(vec![], Float64),
            "ntile" => positional(vec![number], Int64),
            "lag" | "lead" => {
                positional(vec![value, number, Expression::literal(ScalarValue::Int32(Some(-99)))], Int32)
            }
            "first_value" | "last_value" => positional(vec![value], Int32),
            "nth_value" => positional(vec![value, number], Int32),
            "sum" | "count" => aggregate(Int64),
            "min" => aggregate(Int32),
            _ => aggregate(DataType::new_list(Int32, true)),
        };
        let offset = |distance: i64| {
            let count = ScalarValue::UInt64(Some(distance.unsigned_abs()));
            Literal(if self.units == FrameUnits::Range { count.cast_to(order_type).unwrap() } else { count })
        };
        let bound = |distance| match distance {
            None => FrameBound::Unbounded,
            Some(0) => FrameBound::CurrentRow,
            Some(distance @ ..0) => FrameBound::Preceding(offset(distance)),
            Some(distance) => FrameBound::Following(offset(distance)),
        };
        WindowCall {
            function,
            frame: Frame {
                units: self.units,
                start: bound(self.start),
                end: bound(self.end),
                exclusion: None,
            },
        }
    }
}

/// One partition, in order.
struct Oracle<'a> {
    rows: &'a [Row],
    order: SortKey,
    groups: Vec<i64>,
}

impl<'a> Oracle<'a> {
    fn new(rows: &'a [Row], order: SortKey) -> Self {
        let peers = rows.chunk_by(|left, right| left[ORDER] == right[ORDER]);
        Self {
            rows,
            order,
            groups: peers.zip(0..).flat_map(|(peers, group)| vec![group; peers.len()]).collect(),
        }
    }

    /// The rows from `start` to `end` away from `row`.
    fn frame(&self, row: usize, units: FrameUnits, start: Option<i64>, end: Option<i64>) -> Range<usize> {
        let count_while = |distance: i64, test: fn(Ordering) -> bool| match units {
            FrameUnits::Rows => (0..self.rows.len() as i64)
                .take_while(|other| test(other.cmp(&(row as i64 + distance))))
                .count(),
            FrameUnits::Groups => {
                self.groups.partition_point(|group| test(group.cmp(&(self.groups[row] + distance))))
            }
            FrameUnits::Range => {
                let distance = if self.order.descending { -distance } else { distance };
                let mut target = self.rows[row].clone();
                match &mut target[ORDER] {
                    Cell::Integer(value) => *value += i128::from(distance),
                    Cell::Float(value) => value.0 += distance as f64,
                    _ => {}
                }
                self.rows.partition_point(|other| test(compare(other, &target, &[self.order])))
            }
        };
        let start = start.map_or(0, |distance| count_while(distance, Ordering::is_lt));
        start..end.map_or(self.rows.len(), |distance| count_while(distance, Ordering::is_le)).max(start)
    }

    fn answer(&self, row: usize, call: &Call) -> Cell {
        let (count, peers) = (self.rows.len(), self.frame(row, FrameUnits::Groups, Some(0), Some(0)));
        let frame = self.frame(row, call.units, call.start, call.end);
        let counted = |rows: Range<usize>| {
            self.rows[rows]
                .iter()
                .map(|row| &row[VALUE])
                .filter(|value| !call.selective || **value != Cell::Null)
        };
        let passing =
            self.rows[frame.clone()].iter().filter(|row| !call.selective || row[FLAG] == Cell::Boolean(true));
        let values = passing.map(|row| &row[VALUE]);
        let or_null = |cell: Option<&Cell>| cell.cloned().unwrap_or(Cell::Null);
        match call.function {
            "row_number" => Cell::of(row + 1),
            "rank" => Cell::of(peers.start + 1),
            "dense_rank" => Cell::of(self.groups[row] as usize + 1),
            "percent_rank" => Cell::Float(Float(peers.start as f64 / (count - 1).max(1) as f64)),
            "cume_dist" => Cell::Float(Float(peers.end as f64 / count as f64)),
            "ntile" => {
                let size = |tile| count / call.number + usize::from(tile <= count % call.number);
                Cell::of((1..).flat_map(|tile| std::iter::repeat_n(tile, size(tile))).nth(row).unwrap())
            }
            "lag" => counted(0..row).nth_back(call.number - 1).cloned().unwrap_or(Cell::Integer(-99)),
            "lead" => counted(row + 1..count).nth(call.number - 1).cloned().unwrap_or(Cell::Integer(-99)),
            "first_value" => or_null(counted(frame).next()),
            "last_value" => or_null(counted(frame).next_back()),
            "nth_value" => or_null(counted(frame).nth(call.number - 1)),
            "sum" => values
                .filter_map(Cell::integer)
                .reduce(|sum, value| sum + value)
                .map_or(Cell::Null, Cell::Integer),
            "min" => values.filter_map(Cell::integer).min().map_or(Cell::Null, Cell::Integer),
            "count" => Cell::of(values.filter_map(Cell::integer).count()),
            _ => Some(values.cloned().collect::<Vec<_>>())
                .filter(|list| !list.is_empty())
                .map_or(Cell::Null, Cell::List),
        }
    }
}

fn check_random_windows(seeds: Range<u64>) {
    let mut spills = 0;
    for seed in seeds.clone() {
        let random = &mut StdRng::seed_from_u64(seed);
        let order_type = [Int32, Int64, Float64].choose(random).unwrap().clone();
        let partitions =
            Domain { distinct: *[2, 3, 3, 30, 2000].choose(random).unwrap(), ..Domain::any(3, random) };
        let domains = [
            partitions,
            Domain::of(order_type.clone(), 2000, random),
            Domain::of(Int32, 1000, random),
            Domain::of(DataType::Boolean, 2, random),
        ];
        let mut table = draw_table(&domains, *[0, 1, 40, 3000, 3000, 3000].choose(random).unwrap(), random);
        let keys = [PARTITION, ORDER].map(|column| SortKey {
            column,
            descending: random.random(),
            nulls_first: random.random(),
        });
        let is_partitioned = random.random_bool(0.8);
        table.rows.sort_by(|left, right| compare(left, right, &keys[usize::from(!is_partitioned)..]));
        let calls: Vec<_> = (0..4).map(|_| Call::any(random)).collect();
        let plan = Relation::Window(Box::new(Window {
            input: scan(0, &table.types),
            partition: if is_partitioned { vec![PARTITION] } else { vec![] },
            order: vec![keys[1]],
            calls: calls.iter().map(|call| call.plan(&order_type)).collect(),
        }));
        let mut expected = Vec::new();
        for rows in table.rows.chunk_by(|left, right| !is_partitioned || left[PARTITION] == right[PARTITION])
        {
            let oracle = Oracle::new(rows, keys[1]);
            let answered = |row: usize| {
                rows[row].iter().cloned().chain(calls.iter().map(|call| oracle.answer(row, call))).collect()
            };
            expected.extend((0..rows.len()).map(answered));
        }
        let inputs = Inputs::new(vec![table.batches(500, random)]);
        for memory_bytes in [PLENTY, 100 << 10] {
            let case = format!("seed {seed} in {memory_bytes} bytes, {calls:?}");
            let outcome = inputs.run(&plan, memory_bytes).unwrap_or_else(|error| panic!("{case}: {error}"));
            assert!(memory_bytes < PLENTY || outcome.spilled_bytes == 0);
            spills += u64::from(outcome.spilled_bytes > 0);
            assert_same(&outcome.rows, &expected, &case);
        }
    }
    assert!(spills > (seeds.end - seeds.start) / 8, "only {spills} runs spilled");
}

#[test]
fn random_windows_equal_their_definitions() {
    std::thread::scope(|scope| {
        (0..4).for_each(|part| drop(scope.spawn(move || check_random_windows(part * 150..part * 150 + 150))))
    });
}

fn running_sum_and_total(table: &Table) -> Relation {
    let sum = |end| Call {
        function: "sum",
        number: 1,
        selective: false,
        units: FrameUnits::Range,
        start: None,
        end,
    };
    Relation::Window(Box::new(Window {
        input: scan(0, &table.types),
        partition: vec![PARTITION],
        order: vec![SortKey { column: ORDER, descending: false, nulls_first: false }],
        calls: vec![sum(Some(0)).plan(&Int64), sum(None).plan(&Int64)],
    }))
}

#[test]
fn only_a_partition_larger_than_the_share_goes_to_disk() {
    for (partition_rows, spills) in [(10, false), (150_000, true)] {
        let row = |row| vec![Cell::of(row / partition_rows), Cell::of(row), Cell::of(1)];
        let table = Table { types: vec![Int64, Int64, Int32], rows: (0..300_000).map(row).collect() };
        let inputs = Inputs::new(vec![table.batches(8192, &mut StdRng::seed_from_u64(1))]);
        let outcome = inputs.run(&running_sum_and_total(&table), 2 << 20).unwrap();
        assert_eq!((outcome.spilled_bytes > 0, outcome.rows.len()), (spills, 300_000));
        for (number, row) in outcome.rows.iter().enumerate() {
            assert_eq!(row[3..], [Cell::of(number % partition_rows + 1), Cell::of(partition_rows)]);
        }
    }
}
