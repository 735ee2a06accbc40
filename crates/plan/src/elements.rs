//! A subquery or a lambda over the elements of a row's own lists, which is computed within that row.

use serde::{Deserialize, Serialize};

use crate::{AggregateCall, Expression, SortKey};

/// The query has a row for each element. It reads no column of the enclosing plan, only its expression's operands,
/// which are its first columns. So rewrites treat it as they do any function of those operands.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct ElementQuery {
    /// So many of the first operands are lists, which are unnested side by side. The others are repeated.
    pub lists: usize,
    pub steps: Vec<ElementStep>,
    pub result: ElementResult,
}

/// A step works on the elements of each enclosing row separately. All but `Sort` keep their order.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ElementStep {
    /// Adds a column that counts from 1.
    Number,
    /// Adds a column.
    Compute(Expression),
    Filter(Expression),
    Sort(Vec<SortKey>),
    /// Keeps the first of the elements that are equal in these columns.
    Distinct(Vec<usize>),
    Limit {
        skip: u64,
        fetch: Option<u64>,
    },
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ElementResult {
    Aggregate(Box<AggregateCall>),
    /// A column of the one element that is left. It is null if there is none, and an error if there are two.
    Only(usize),
    /// A column of the elements that are left, as a list. A row in which any list is null has no elements, and gives a null.
    List(usize),
    /// The state that is left once this has been computed for each element in turn, or null if the list is. The query has
    /// one list and no steps. Its second column is the state, whose first value is the second operand.
    Fold(Expression),
}
