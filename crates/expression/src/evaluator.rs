//! Compiled expressions.
use arrow::array::{ArrayRef, BooleanArray, RecordBatch};
use crossdock_plan::Expression;
use crossdock_protocol::{ErrorKind, Result};

/// One expression, ready to run. It may be shared between threads.
pub struct Evaluator;

impl Evaluator {
    pub fn new(_expression: &Expression) -> Result<Self> {
        Ok(Self)
    }
    pub fn evaluate(&self, _batch: &RecordBatch) -> Result<ArrayRef> {
        Err(ErrorKind::Unsupported.with("expressions"))
    }
    /// Which rows make a predicate true. Never null.
    pub fn select(&self, _batch: &RecordBatch) -> Result<BooleanArray> {
        Err(ErrorKind::Unsupported.with("expressions"))
    }
}

/// Replaces constant parts by their values. A part that fails is left to fail if a row reaches it.
pub fn fold(expression: &Expression) -> Expression {
    expression.clone()
}
