//! Values computed from a row, from a group of rows, or from a window of rows.
//!
//! Expressions are fully typed: every cast is explicit, and functions are named as the registry in
//! `crossdock_expression` names them.

use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::datatypes::DataType;
use datafusion_common::ScalarValue;
use serde::{Deserialize, Serialize};

use crate::{ElementQuery, Literal};

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Expression {
    pub kind: ExpressionKind,
    pub operands: Vec<Expression>,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ExpressionKind {
    Column(usize),
    Literal(Literal),
    Unary(UnaryOperator),
    Binary(BinaryOperator),
    /// Converts its operand to the expression's type.
    Cast {
        null_on_failure: bool,
    },
    /// Operands are `when, then, when, then, ..., else`. A branch runs only on the rows that reach it.
    Case,
    /// Whether the first operand equals any of the others.
    InList,
    /// Whether the operand is in a list. A long `InList` of constants is lowered to this, which takes
    /// a tenth of the memory and is shared between copies of the plan.
    InSet(Literal),
    /// Operands are the text and the pattern, whose escape character is the backslash.
    Like {
        ignore_case: bool,
    },
    /// `volatile` functions, such as `random`, may differ from call to call.
    Call {
        function: String,
        volatile: bool,
    },
    OverElements(Arc<ElementQuery>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum UnaryOperator {
    Not,
    Negate,
    IsNull,
    IsNotNull,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum BinaryOperator {
    And,
    Or,
    Equal,
    NotEqual,
    Less,
    LessOrEqual,
    Greater,
    GreaterOrEqual,
    IsDistinctFrom,
    IsNotDistinctFrom,
    Add,
    Subtract,
    Multiply,
    Divide,
    Remainder,
    Concatenate,
    BitwiseAnd,
    BitwiseOr,
    BitwiseXor,
    ShiftLeft,
    ShiftRight,
}

impl Expression {
    pub fn column(index: usize, data_type: DataType) -> Self {
        Self { kind: ExpressionKind::Column(index), operands: Vec::new(), data_type }
    }

    pub fn literal(value: ScalarValue) -> Self {
        Self {
            data_type: value.data_type(),
            kind: ExpressionKind::Literal(Literal(value)),
            operands: Vec::new(),
        }
    }

    /// A comparison, or `AND` or `OR`.
    pub fn predicate(left: Self, operator: BinaryOperator, right: Self) -> Self {
        Self {
            kind: ExpressionKind::Binary(operator),
            operands: vec![left, right],
            data_type: DataType::Boolean,
        }
    }

    /// `None` if there are no predicates.
    pub fn all_of(predicates: impl IntoIterator<Item = Self>) -> Option<Self> {
        predicates.into_iter().reduce(|left, right| Self::predicate(left, BinaryOperator::And, right))
    }

    /// The inverse of [`Self::all_of`].
    pub fn conjuncts(&self) -> Vec<&Self> {
        match self.kind {
            ExpressionKind::Binary(BinaryOperator::And) => {
                self.operands.iter().flat_map(Self::conjuncts).collect()
            }
            _ => vec![self],
        }
    }

    pub fn as_column(&self) -> Option<usize> {
        match self.kind {
            ExpressionKind::Column(index) => Some(index),
            _ => None,
        }
    }

    /// The column and the constants, if this is `column = constant` or `column IN (constants)`.
    pub fn as_lookup(&self) -> Option<(usize, Vec<&ScalarValue>)> {
        let (ExpressionKind::Binary(BinaryOperator::Equal) | ExpressionKind::InList, [column, values @ ..]) =
            (&self.kind, self.operands.as_slice())
        else {
            return None;
        };
        Some((column.as_column()?, values.iter().map(Self::as_literal).collect::<Option<_>>()?))
    }

    pub fn as_literal(&self) -> Option<&ScalarValue> {
        match &self.kind {
            ExpressionKind::Literal(Literal(value)) => Some(value),
            _ => None,
        }
    }

    pub fn is_volatile(&self) -> bool {
        matches!(self.kind, ExpressionKind::Call { volatile: true, .. })
            || self.operands.iter().any(Self::is_volatile)
    }

    /// The input columns that this reads.
    pub fn columns(&self) -> BTreeSet<usize> {
        self.as_column().into_iter().chain(self.operands.iter().flat_map(Self::columns)).collect()
    }

    /// The same expression over an input whose columns have moved.
    pub fn with_columns_moved(&self, new_index: &impl Fn(usize) -> usize) -> Self {
        self.with_columns_replaced(&|index, data_type| Self::column(new_index(index), data_type.clone()))
    }

    pub fn with_columns_replaced(&self, replacement: &impl Fn(usize, &DataType) -> Self) -> Self {
        match self.kind {
            ExpressionKind::Column(index) => replacement(index, &self.data_type),
            _ => Self {
                kind: self.kind.clone(),
                operands: self
                    .operands
                    .iter()
                    .map(|operand| operand.with_columns_replaced(replacement))
                    .collect(),
                data_type: self.data_type.clone(),
            },
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct SortKey {
    pub column: usize,
    pub descending: bool,
    pub nulls_first: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct AggregateCall {
    pub function: String,
    /// None at all for `count(*)`.
    pub arguments: Vec<Expression>,
    pub filter: Option<Expression>,
    pub distinct: bool,
    /// The order in which the function sees its rows, or its `WITHIN GROUP` order.
    pub order: Vec<SortKey>,
    pub data_type: DataType,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct WindowCall {
    pub function: WindowFunction,
    pub frame: Frame,
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum WindowFunction {
    Aggregate(AggregateCall),
    /// `row_number`, `rank`, `lag`, `first_value` and their kin.
    Positional {
        function: String,
        arguments: Vec<Expression>,
        ignore_nulls: bool,
        data_type: DataType,
    },
}

impl WindowCall {
    pub fn data_type(&self) -> &DataType {
        match &self.function {
            WindowFunction::Aggregate(call) => &call.data_type,
            WindowFunction::Positional { data_type, .. } => data_type,
        }
    }

    /// How many rows past its own a row's answer may depend on. `None` if it may be all that follow.
    pub fn rows_ahead(&self) -> Option<usize> {
        let Frame { units, start, end, exclusion } = &self.frame;
        let in_frame = match end {
            _ if *units != FrameUnits::Rows
                || exclusion.is_some_and(|rows| rows != Exclusion::CurrentRow) =>
            {
                None
            }
            FrameBound::CurrentRow | FrameBound::Preceding(_) => Some(0),
            FrameBound::Following(Literal(ScalarValue::UInt64(Some(rows)))) => usize::try_from(*rows).ok(),
            _ => None,
        };
        let WindowFunction::Positional { function, arguments, ignore_nulls, .. } = &self.function else {
            return in_frame;
        };
        let has_all_earlier_rows = *start == FrameBound::Unbounded
            && matches!(end, FrameBound::CurrentRow | FrameBound::Unbounded)
            && exclusion.is_none();
        match function.as_str() {
            "row_number" | "rank" | "dense_rank" => Some(0),
            "lag" | "lead" => {
                let distance = match arguments.get(1) {
                    Some(distance) => i64::try_from(distance.as_literal()?.clone()).ok()?,
                    None => 1,
                };
                let ahead = if function == "lag" { distance.checked_neg()? } else { distance };
                usize::try_from(ahead.max(0)).ok().filter(|&ahead| ahead == 0 || !ignore_nulls)
            }
            "first_value" if has_all_earlier_rows && !ignore_nulls => Some(0),
            "first_value" | "last_value" | "nth_value" => in_frame,
            _ => None,
        }
    }
}

#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Frame {
    pub units: FrameUnits,
    pub start: FrameBound,
    pub end: FrameBound,
    /// Only for an aggregate.
    pub exclusion: Option<Exclusion>,
}

/// Rows that are left out of a frame.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Exclusion {
    CurrentRow,
    /// The current row and its peers.
    Group,
    /// The peers, but not the row itself.
    Ties,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameUnits {
    Rows,
    Range,
    Groups,
}

/// An offset is a `UInt64` for rows and groups. For a range it can be added to the one order column.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum FrameBound {
    Unbounded,
    Preceding(Literal),
    CurrentRow,
    Following(Literal),
}
