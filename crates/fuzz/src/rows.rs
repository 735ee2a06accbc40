//! A few rows of each kind of column that some decoder treats in its own way.

use std::sync::Arc;

use arrow::array::*;
use arrow::datatypes::Int32Type;

const ROWS: i64 = 70;

pub fn columns() -> Vec<ArrayRef> {
    let numbers = || (0..ROWS).map(|row| (row % 5 != 3).then_some(row * row % 41));
    let texts = |text: fn(i64) -> String| -> ArrayRef {
        Arc::new(numbers().map(|number| number.map(text)).collect::<StringViewArray>())
    };
    let decimals: Decimal128Array = numbers().map(|number| number.map(i128::from)).collect();
    let lists = numbers().map(|length| length.map(|length| (0..length as i32 % 4).map(Some)));
    vec![
        Arc::new(Int64Array::from_iter_values(0..ROWS)),
        Arc::new(Int64Array::from_iter_values((0..ROWS).map(|row| row / 30))),
        Arc::new(numbers().map(|number| number.map(|number| 1 << number)).collect::<Int64Array>()),
        Arc::new(numbers().map(|number| number.map(|number| number as i32)).collect::<Date32Array>()),
        Arc::new(
            numbers().map(|number| number.map(|number| number as f64 / 100.0)).collect::<Float64Array>(),
        ),
        Arc::new(numbers().map(|number| number.map(|number| number > 9)).collect::<BooleanArray>()),
        Arc::new(decimals.with_precision_and_scale(30, 2).expect("the precision is allowed")),
        texts(|number| "é".repeat(number as usize % 3)),
        texts(|number| format!("SHIP-{number:06}")),
        texts(|number| format!("{:016x}", number * 0x0123_4567_89ab_cdef)),
        texts(|number| format!("parcel {number} was left at the door").repeat(number as usize % 3)),
        Arc::new(ListArray::from_iter_primitive::<Int32Type, _, _>(lists)),
    ]
}

pub fn check_valid(batch: &RecordBatch) {
    for column in batch.columns() {
        column.to_data().validate_full().expect("a decoder makes only valid arrays");
    }
}
