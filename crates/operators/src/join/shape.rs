//! What a join's plan says, worked out once, in a form that treats both sides alike.

use arrow::buffer::NullBuffer;
use arrow::datatypes::{DataType, FieldRef, SchemaRef};
use crossdock_batch::{Batch, Column};
use crossdock_expression::Evaluator;
use crossdock_plan::{BATCH_ROWS, Expression, Join, JoinKind, Side, schema_of};
use crossdock_protocol::Result;
use crossdock_resources::Resources;

use super::places::Line;

pub(super) struct Shape {
    pub kind: JoinKind,
    /// One for each key.
    pub nulls_match: Vec<bool>,
    pub residual: Option<Residual>,
    /// One for each of the residual's inequalities that a search can use.
    pub lines: Vec<Line>,
    pub output: Vec<Source>,
    pub schema: SchemaRef,
    left: SideShape,
    right: SideShape,
}

pub(super) struct SideShape {
    pub schema: SchemaRef,
    pub keys: Vec<usize>,
    /// The columns that the output or the residual reads.
    pub gathered: Vec<usize>,
}

/// The test for a pair, over only the columns that it reads.
pub(super) struct Residual {
    pub evaluator: Evaluator,
    pub columns: Vec<Source>,
    pub schema: SchemaRef,
}

#[derive(Clone, Copy)]
pub(super) enum Source {
    Column(Side, usize),
    /// Whether the left row has a match.
    Mark,
    BuildRowNumber,
}

impl Source {
    pub fn column_of(self, side: Side) -> Option<usize> {
        match self {
            Self::Column(from, index) if from == side => Some(index),
            _ => None,
        }
    }
}

/// Which rows of a side are emitted by themselves, once all their matches are known.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Alone {
    None,
    Matched,
    Unmatched,
    All,
}

impl Shape {
    pub fn new(plan: &Join, number_build_rows: bool, resources: &Resources) -> Result<Self> {
        let left_width = plan.left.types().len();
        let in_residual = plan.residual.as_ref().map(Expression::columns).unwrap_or_default();
        let side = |side, first_column: usize| {
            let schema = plan.side(side).schema();
            let is_read = |column: usize| {
                in_residual.contains(&column)
                    || (plan.output.contains(&column) && (side == Side::Left || emits_pairs(plan.kind)))
            };
            let gathered = (0..schema.fields().len()).filter(|index| is_read(first_column + index)).collect();
            SideShape { schema, keys: plan.key_columns(side), gathered }
        };
        let left = side(Side::Left, 0);
        let right = side(Side::Right, left_width);
        let source = |column: usize| match column.checked_sub(left_width) {
            None => Source::Column(Side::Left, column),
            Some(index) => Source::Column(Side::Right, index),
        };
        let output = plan.output.iter().map(|&column| {
            if plan.kind == JoinKind::Mark && column == left_width { Source::Mark } else { source(column) }
        });
        let residual = plan.residual.as_ref().map(|residual| -> Result<_> {
            let read: Vec<usize> = residual.columns().into_iter().collect();
            let fields: Vec<_> = left.schema.fields().iter().chain(right.schema.fields()).collect();
            let narrowed =
                residual.with_columns_moved(&|column| read.partition_point(|&other| other < column));
            Ok(Residual {
                evaluator: Evaluator::new(&narrowed)?.with_resources(resources),
                columns: read.iter().map(|&column| source(column)).collect(),
                schema: schema_of(read.iter().map(|&column| fields[column].data_type().clone())),
            })
        });
        let joined_types = plan.joined_types();
        let types = plan.output.iter().map(|&column| joined_types[column].clone());
        Ok(Self {
            kind: plan.kind,
            nulls_match: plan.keys.iter().map(|key| key.nulls_match).collect(),
            residual: residual.transpose()?,
            lines: plan.inequalities().iter().map(Line::new).collect::<Result<_>>()?,
            output: output.chain(number_build_rows.then_some(Source::BuildRowNumber)).collect(),
            schema: schema_of(types.chain(number_build_rows.then_some(DataType::UInt32))),
            left,
            right,
        })
    }

    pub fn side(&self, side: Side) -> &SideShape {
        match side {
            Side::Left => &self.left,
            Side::Right => &self.right,
        }
    }

    pub fn keys(&self, side: Side, rows: &Batch) -> Result<Vec<Column>> {
        self.side(side).keys.iter().map(|&key| rows.column(key)).collect()
    }

    /// An output batch's size if every string in it were short.
    pub fn usual_output_bytes(&self) -> usize {
        let width = |field: &FieldRef| field.data_type().primitive_width().unwrap_or(size_of::<u128>());
        BATCH_ROWS * self.schema.fields().iter().map(width).sum::<usize>()
    }

    pub fn alone(&self, side: Side) -> Alone {
        match (self.kind, side) {
            (JoinKind::Semi, Side::Left) => Alone::Matched,
            (JoinKind::Mark, Side::Left) => Alone::All,
            (kind, side) if kind.keeps_unmatched(side) => Alone::Unmatched,
            _ => Alone::None,
        }
    }
}

/// Otherwise only the existence of a match matters.
pub(super) fn emits_pairs(kind: JoinKind) -> bool {
    !matches!(kind, JoinKind::Semi | JoinKind::Anti | JoinKind::Mark)
}

/// Null for the rows that can match nothing because a key is null. `None` if there are none.
pub(super) fn matchable(keys: &[Column], nulls_match: &[bool]) -> Option<NullBuffer> {
    let strict = keys.iter().zip(nulls_match).filter(|(_, nulls_match)| !**nulls_match);
    let nulls = strict.fold(None, |nulls, (key, _)| NullBuffer::union(nulls.as_ref(), key.nulls().as_ref()));
    nulls.filter(|nulls| nulls.null_count() > 0)
}
