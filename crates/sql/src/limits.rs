//! Bounds on a statement's plan, so that none can exhaust a stack or the coordinator's memory.
//!
//! Views, common table expressions and correlated subqueries can each double a plan at every
//! level, so a bound on the text is not enough.

use arrow::datatypes::DataType;
use crossdock_plan::Expression;
use crossdock_protocol::{Error, ErrorKind, Result};

use crate::tree::{Columns, Scalar, Tree};

/// Expressions and queries inside each other.
pub const MAX_NESTING: usize = 300;
/// The operators and operands of one expression.
pub const MAX_EXPRESSION_SIZE: usize = 300_000;
/// Operators on top of each other in one expression. Aliases, subscripts and casts add to it without any nesting in the text.
/// One operator of the text may become five, and [`MAX_NESTING`] of those must fit.
pub const MAX_EXPRESSION_HEIGHT: usize = 1600;
/// The members and elements of one type, at every level. `{'l': x, 'r': x}` doubles them.
const MAX_TYPE_SIZE: usize = 20_000;
/// The same, summed over the types of all the columns of a plan.
const MAX_SIZE_OF_ALL_TYPES: usize = 2_000_000;
/// Arrow's reader refuses a schema that is nested about 60 deep, and aggregates wrap their arguments' types.
const MAX_TYPE_DEPTH: usize = 50;
/// A member's name counts as one more member for each so many bytes.
const NAME_BYTES_PER_MEMBER: usize = 64;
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
    let is_too_wide = columns.count() > MAX_COLUMNS || columns.size_of_types() > MAX_SIZE_OF_ALL_TYPES;
    if is_too_wide { Err(too_large()) } else { Ok(()) }
}

/// Whatever builds an expression from others asks this, so it is also where a stop is noticed.
pub fn check_expression(value: &Expression) -> Result<()> {
    crossdock_expression::check_for_stop()?;
    if value.size() > MAX_EXPRESSION_SIZE {
        return Err(too_large());
    }
    if value.height() > MAX_EXPRESSION_HEIGHT {
        return Err(too_deep());
    }
    check_types([&value.data_type])
}

/// Whether these types may be the members of one.
pub fn check_types<'a>(types: impl IntoIterator<Item = &'a DataType>) -> Result<()> {
    let mut size = 0;
    if types.into_iter().all(|data_type| measure(data_type, 0, &mut size)) {
        return Ok(());
    }
    Err(ErrorKind::TooComplex.with(format!(
        "a type may be nested at most {MAX_TYPE_DEPTH} deep, and have at most {MAX_TYPE_SIZE} members in all"
    )))
}

/// It stops counting just beyond the limit.
pub fn size_of_type(data_type: &DataType) -> usize {
    let mut size = 0;
    measure(data_type, 0, &mut size);
    size
}

/// Adds the type's members to `size`. Returns false as soon as a limit is passed.
fn measure(data_type: &DataType, depth: usize, size: &mut usize) -> bool {
    let members = match data_type {
        DataType::Struct(members) => &members[..],
        DataType::List(element) | DataType::Map(element, _) => std::slice::from_ref(element),
        _ => &[],
    };
    members.iter().all(|member| {
        *size += 1 + member.name().len() / NAME_BYTES_PER_MEMBER;
        depth < MAX_TYPE_DEPTH && *size <= MAX_TYPE_SIZE && measure(member.data_type(), depth + 1, size)
    })
}

pub fn check_height(tree: &Tree) -> Result<()> {
    let mut level: Vec<_> = tree.outputs().map(|output| &output.node).collect();
    for _ in 0..MAX_HEIGHT {
        level = level.into_iter().flat_map(|node| &node.inputs).collect();
    }
    if !level.is_empty() {
        return Err(too_deep());
    }
    let nodes = tree.outputs().flat_map(|output| output.node.nodes());
    let mut values = nodes.flat_map(|node| node.operator.expressions());
    if values.any(|value| value.height() > MAX_EXPRESSION_HEIGHT) { Err(too_deep()) } else { Ok(()) }
}
