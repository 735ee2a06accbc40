//! Joins, and the facts about each kind that decide how it may be distributed.

use arrow::datatypes::DataType;
use serde::{Deserialize, Serialize};

use crate::{Expression, Relation};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub left: Relation,
    pub right: Relation,
    pub kind: JoinKind,
    /// With none, every pair of rows is a candidate.
    pub keys: Vec<JoinKey>,
    /// Must also hold for a pair to match. It sees the left columns, then the right.
    pub residual: Option<Expression>,
    /// The side that is held in memory. Either is correct for every kind.
    pub build: Side,
    /// The columns to emit, from [`Join::joined_types`].
    pub output: Vec<usize>,
}

/// Two columns of exactly the same type. Each is numbered within its own side.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinKey {
    pub left: usize,
    pub right: usize,
    pub nulls_match: bool,
}

/// No kind needs to know anything about a side as a whole. `NOT IN`, which does, is spelled out as
/// an ordinary join beside a count of the subquery's rows and nulls.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum JoinKind {
    Inner,
    Left,
    Right,
    Full,
    /// Left rows that have a match.
    Semi,
    /// Left rows that have none.
    Anti,
    /// Every left row, and a boolean, never null, that says whether it has a match.
    Mark,
    /// Like `Left`, but a second match is an error. This is a scalar subquery.
    Single,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Side {
    Left,
    Right,
}

impl Side {
    pub fn other(self) -> Self {
        match self {
            Self::Left => Self::Right,
            Self::Right => Self::Left,
        }
    }
}

impl JoinKey {
    pub fn column(&self, side: Side) -> usize {
        match side {
            Side::Left => self.left,
            Side::Right => self.right,
        }
    }
}

impl JoinKind {
    /// Whether several tasks may each see all of `side` and a part of the other. That is wrong when
    /// a row of `side` is judged by *all* its matches, since each task would judge it anew.
    pub fn may_replicate(self, side: Side) -> bool {
        match self {
            Self::Inner => true,
            Self::Left | Self::Semi | Self::Anti | Self::Mark | Self::Single => side == Side::Right,
            Self::Right => side == Side::Left,
            Self::Full => false,
        }
    }

    /// Whether a row of `side` that matches nothing still reaches the output.
    pub fn keeps_unmatched(self, side: Side) -> bool {
        match self {
            Self::Inner | Self::Semi => false,
            Self::Left | Self::Anti | Self::Mark | Self::Single => side == Side::Left,
            Self::Right => side == Side::Right,
            Self::Full => true,
        }
    }
}

impl Join {
    pub fn side(&self, side: Side) -> &Relation {
        match side {
            Side::Left => &self.left,
            Side::Right => &self.right,
        }
    }

    pub fn side_mut(&mut self, side: Side) -> &mut Relation {
        match side {
            Side::Left => &mut self.left,
            Side::Right => &mut self.right,
        }
    }

    pub fn key_columns(&self, side: Side) -> Vec<usize> {
        self.keys.iter().map(|key| key.column(side)).collect()
    }

    /// The left columns, then the right ones or the mark if this kind has them.
    pub fn joined_types(&self) -> Vec<DataType> {
        let mut types = self.left.types();
        match self.kind {
            JoinKind::Semi | JoinKind::Anti => {}
            JoinKind::Mark => types.push(DataType::Boolean),
            _ => types.extend(self.right.types()),
        }
        types
    }
}
