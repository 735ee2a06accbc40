//! What cannot be seen from SQL on a few rows. Functions and casts are checked against PostgreSQL
//! by `tests/test_expressions.py`.

mod branches;
mod decimals;
mod encodings;
mod long_calls;
mod numerics;
mod sketches;
mod sums;

use arrow::array::{ArrayRef, RecordBatch};
use crossdock_expression::Evaluator;
use crossdock_plan::{Expression, batch_of, schema_of};
use crossdock_protocol::Result;

fn batch(columns: &[ArrayRef]) -> RecordBatch {
    let schema = schema_of(columns.iter().map(|column| column.data_type().clone()));
    batch_of(&schema, columns.to_vec(), columns[0].len()).unwrap()
}

fn evaluate(expression: &Expression, columns: &[ArrayRef]) -> Result<ArrayRef> {
    let result = Evaluator::new(expression)?.evaluate(&batch(columns))?;
    assert_eq!((result.data_type(), result.len()), (&expression.data_type, columns[0].len()));
    Ok(result)
}
