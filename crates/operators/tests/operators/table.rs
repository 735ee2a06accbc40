//! Rows as plain values, for oracles that share no code with the engine, and awkward data to fill them.

use std::cmp::Ordering;
use std::sync::Arc;

use arrow::array::{
    Array, ArrayRef, AsArray, BooleanArray, Decimal128Array, Float64Array, Int32Array, Int64Array, ListArray,
    RecordBatch, StringViewArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Decimal128Type, Float64Type, Int32Type, Int64Type};
use crossdock_plan::{SortKey, batch_of, schema_of};
use rand::{Rng, rngs::StdRng, seq::IndexedRandom};

/// It compares as SQL does for sorting, except that null comes first.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Cell {
    Null,
    Boolean(bool),
    Integer(i128),
    Float(Float),
    Text(Arc<str>),
    List(Vec<Cell>),
}

#[derive(Clone, Copy, Debug)]
pub struct Float(pub f64);

impl Ord for Float {
    fn cmp(&self, other: &Self) -> Ordering {
        self.0.partial_cmp(&other.0).unwrap_or_else(|| self.0.is_nan().cmp(&other.0.is_nan()))
    }
}

impl PartialOrd for Float {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

impl PartialEq for Float {
    fn eq(&self, other: &Self) -> bool {
        self.cmp(other).is_eq()
    }
}

impl Eq for Float {}

impl Cell {
    pub fn of(number: usize) -> Self {
        Self::Integer(number as i128)
    }

    pub fn integer(&self) -> Option<i128> {
        if let Self::Integer(value) = self { Some(*value) } else { None }
    }
}

pub type Row = Vec<Cell>;

pub fn compare(left: &Row, right: &Row, keys: &[SortKey]) -> Ordering {
    let by_key = |key: &SortKey| {
        let (left, right) = (&left[key.column], &right[key.column]);
        let has_null = *left == Cell::Null || *right == Cell::Null;
        let reversed = if has_null { !key.nulls_first } else { key.descending };
        if reversed { right.cmp(left) } else { left.cmp(right) }
    };
    keys.iter().map(by_key).find(|order| order.is_ne()).unwrap_or(Ordering::Equal)
}

#[derive(Clone)]
pub struct Table {
    pub types: Vec<DataType>,
    pub rows: Vec<Row>,
}

impl Table {
    pub fn batch(&self) -> RecordBatch {
        let column = |(index, data_type)| {
            array(data_type, &self.rows.iter().map(|row: &Row| &row[index]).collect::<Vec<_>>())
        };
        let columns = self.types.iter().enumerate().map(column).collect();
        batch_of(&schema_of(self.types.clone()), columns, self.rows.len()).unwrap()
    }

    /// Slices, of random lengths up to `most_rows`, of one large batch.
    pub fn batches(&self, most_rows: usize, random: &mut StdRng) -> Vec<RecordBatch> {
        let all = self.batch();
        let (mut batches, mut start) = (Vec::new(), 0);
        while start < all.num_rows() {
            let rows = random.random_range(0..=most_rows).min(all.num_rows() - start);
            batches.push(all.slice(start, rows));
            start += rows;
        }
        batches
    }
}

fn array(data_type: &DataType, cells: &[&Cell]) -> ArrayRef {
    let integers = cells.iter().map(|cell| cell.integer());
    macro_rules! values {
        ($pattern:pat => $value:expr) => {
            cells.iter().map(|cell| if let $pattern = cell { Some($value) } else { None })
        };
    }
    match data_type {
        DataType::Int32 => Arc::new(Int32Array::from_iter(integers.map(|value| Some(value? as i32)))),
        DataType::Int64 => Arc::new(Int64Array::from_iter(integers.map(|value| Some(value? as i64)))),
        DataType::Decimal128(..) => {
            Arc::new(Decimal128Array::from_iter(integers).with_data_type(data_type.clone()))
        }
        DataType::Boolean => Arc::new(BooleanArray::from_iter(values!(Cell::Boolean(value) => *value))),
        DataType::Float64 => Arc::new(Float64Array::from_iter(values!(Cell::Float(value) => value.0))),
        DataType::Utf8View => Arc::new(StringViewArray::from_iter(values!(Cell::Text(value) => &**value))),
        DataType::List(field) => {
            let lists: Vec<_> = values!(Cell::List(list) => list).collect();
            let offsets = OffsetBuffer::from_lengths(lists.iter().map(|list| list.map_or(0, Vec::len)));
            let elements =
                array(field.data_type(), &lists.iter().copied().flatten().flatten().collect::<Vec<_>>());
            Arc::new(ListArray::new(
                field.clone(),
                offsets,
                elements,
                Some(lists.iter().map(Option::is_some).collect()),
            ))
        }
        other => panic!("no test data for {other}"),
    }
}

pub fn rows_of(batch: &RecordBatch) -> impl Iterator<Item = Row> {
    (0..batch.num_rows()).map(|row| batch.columns().iter().map(|column| cell(column, row)).collect())
}

fn cell(column: &dyn Array, row: usize) -> Cell {
    match column.data_type() {
        _ if column.is_null(row) => Cell::Null,
        DataType::Int32 => Cell::Integer(column.as_primitive::<Int32Type>().value(row).into()),
        DataType::Int64 => Cell::Integer(column.as_primitive::<Int64Type>().value(row).into()),
        DataType::Decimal128(..) => Cell::Integer(column.as_primitive::<Decimal128Type>().value(row)),
        DataType::Boolean => Cell::Boolean(column.as_boolean().value(row)),
        DataType::Float64 => Cell::Float(Float(column.as_primitive::<Float64Type>().value(row))),
        DataType::Utf8View => Cell::Text(column.as_string_view().value(row).into()),
        DataType::List(_) => {
            let list = column.as_list::<i32>().value(row);
            Cell::List((0..list.len()).map(|element| cell(&list, element)).collect())
        }
        other => panic!("no test data for {other}"),
    }
}

/// A way to make the values of one column.
#[derive(Clone, Debug)]
pub struct Domain {
    pub data_type: DataType,
    pub distinct: u64,
    /// Whether integers reach both ends of their type, and strings share a long prefix.
    pub wide: bool,
    pub null_share: f64,
    pub hot_share: f64,
}

impl Domain {
    pub fn any(most_distinct: u64, random: &mut StdRng) -> Self {
        use DataType::*;
        let types = [
            Int32,
            Int64,
            Int64,
            Decimal128(30, 2),
            Float64,
            Utf8View,
            Boolean,
            DataType::new_list(Float64, true),
        ];
        Self::of(types.choose(random).unwrap().clone(), most_distinct, random)
    }

    pub fn of(data_type: DataType, most_distinct: u64, random: &mut StdRng) -> Self {
        Self {
            data_type,
            distinct: *[3, 40, most_distinct, most_distinct].choose(random).unwrap(),
            wide: random.random(),
            null_share: *[0.0, 0.0, 0.05, 0.5].choose(random).unwrap(),
            hot_share: *[0.0, 0.0, 0.3].choose(random).unwrap(),
        }
    }

    pub fn draw(&self, random: &mut StdRng) -> Cell {
        if random.random_bool(self.null_share) {
            return Cell::Null;
        }
        let number =
            if random.random_bool(self.hot_share) { 1 } else { random.random_range(0..self.distinct) };
        self.value(&self.data_type, number)
    }

    fn value(&self, data_type: &DataType, number: u64) -> Cell {
        let scattered = number.wrapping_mul(0x9e37_79b9_7f4a_7c15) as i64;
        match (data_type, self.wide) {
            (DataType::Int32, true) => Cell::Integer((scattered >> 32).into()),
            (DataType::Int64, true) if self.distinct == 3 => {
                Cell::Integer([i64::MIN, i64::MAX, 0][number as usize].into())
            }
            (DataType::Int64, true) => Cell::Integer((scattered >> 2).into()),
            (DataType::Decimal128(..), true) => Cell::Integer(i128::from(scattered) << 20),
            (DataType::Boolean, _) => Cell::Boolean(number.is_multiple_of(2)),
            (DataType::Float64, _) => {
                let special = [0.0, -0.0, f64::NAN, -f64::NAN, f64::INFINITY, f64::NEG_INFINITY];
                Cell::Float(Float(special.get(number as usize).copied().unwrap_or(number as f64 / 4.0 - 5.0)))
            }
            (DataType::Utf8View, true) => {
                Cell::Text(format!("{}{scattered}", "é".repeat(30 + number as usize % 3 * 40)).into())
            }
            (DataType::Utf8View, false) => Cell::Text(number.to_string().repeat(number as usize % 7).into()),
            (DataType::List(field), _) => Cell::List(
                (0..number % 3).map(|index| self.value(field.data_type(), number / 3 + index)).collect(),
            ),
            _ => Cell::Integer(i128::from(number) - 20),
        }
    }
}

/// A column for each domain, and then the row's number.
pub fn draw_table(domains: &[Domain], rows: usize, random: &mut StdRng) -> Table {
    let types = domains.iter().map(|domain| domain.data_type.clone()).chain([DataType::Int64]).collect();
    let row = |number| domains.iter().map(|domain| domain.draw(random)).chain([Cell::of(number)]).collect();
    Table { types, rows: (0..rows).map(row).collect() }
}
