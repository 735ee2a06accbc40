//! Bounds on a statement's plan, so that none can exhaust a stack or the coordinator's memory.
//!
//! Views, common table expressions and correlated subqueries can each double a plan at every
//! level, so a bound on the text is not enough.

use crossdock_protocol::{Error, ErrorKind, Result};

use crate::tree::{Columns, Tree};

/// Expressions and queries inside each other.
pub const MAX_NESTING: usize = 300;
/// The operators and operands of one expression.
pub const MAX_EXPRESSION_SIZE: usize = 300_000;
/// Selects, joins and subqueries, counting a view each time that it is read.
pub const MAX_CLAUSES: usize = 4000;
pub const MAX_GROUPING_SETS: usize = 4096;
/// As in PostgreSQL.
pub const MAX_SELECTED_COLUMNS: usize = 1664;
/// Operators on top of each other. Every later step walks a plan by recursion.
const MAX_HEIGHT: usize = 250;
const MAX_COLUMNS: usize = 200_000;
/// Only the pages that are touched cost anything.
const STACK_BYTES: usize = 64 << 20;

pub fn with_deep_stack<T>(work: impl FnOnce() -> T) -> T {
    stacker::grow(STACK_BYTES, work)
}

pub fn too_deep() -> Error {
    ErrorKind::TooComplex.with("statement is nested too deeply")
}

pub fn too_large() -> Error {
    ErrorKind::TooComplex.with("statement is too large once its views and subqueries are expanded")
}

/// Whatever copies parts of a plan asks this, so it is also where a stop is noticed.
pub fn check_width(columns: &Columns) -> Result<()> {
    crossdock_expression::check_for_stop()?;
    if columns.count() > MAX_COLUMNS { Err(too_large()) } else { Ok(()) }
}

pub fn check_height(tree: &Tree) -> Result<()> {
    let mut level: Vec<_> = tree.outputs().map(|output| &output.node).collect();
    for _ in 0..MAX_HEIGHT {
        level = level.into_iter().flat_map(|node| &node.inputs).collect();
    }
    if level.is_empty() { Ok(()) } else { Err(too_deep()) }
}
