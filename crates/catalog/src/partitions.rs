//! Prunes files by their partition values, which bound a bucket, and files that have no statistics.
//!
//! A filter on columns is turned into a weaker one on partitions: `time < x` implies
//! `day(time) <= day(x)`, and `id = 7` implies `bucket(id) = bucket(7)`.

use arrow::array::ArrayRef;
use arrow::buffer::BooleanBuffer;
use crossdock_datafile::prune::{Bounds, Outcomes};
use crossdock_datafile::transform;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, Scan, Transform};
use datafusion_common::ScalarValue;

/// One field of a manifest's partition spec.
pub(crate) struct PartitionValues {
    pub source_id: i32,
    pub transform: Transform,
    /// For each file.
    pub values: ArrayRef,
}

impl PartitionValues {
    pub fn may_match(&self, scan: &Scan) -> BooleanBuffer {
        let column = scan.columns.iter().position(|column| column.field_id == self.source_id);
        let implied =
            scan.filter.as_ref().zip(column).and_then(|(filter, column)| self.implied(filter, column));
        Outcomes::of_filter(implied.as_ref(), self.values.len(), &|_| Bounds::exactly(self.values.clone()))
            .may_be_true
    }

    /// `None` if `predicate` says nothing about the partition.
    fn implied(&self, predicate: &Expression, column: usize) -> Option<Expression> {
        use BinaryOperator::*;
        let implied = |operand| self.implied(operand, column);
        match (&predicate.kind, predicate.operands.as_slice()) {
            (ExpressionKind::Binary(And), operands) => {
                Expression::all_of(operands.iter().filter_map(implied))
            }
            (ExpressionKind::Binary(Or), [left, right]) => {
                Some(Expression::predicate(implied(left)?, Or, implied(right)?))
            }
            _ if self.transform == Transform::Identity => {
                predicate.columns().into_iter().eq([column]).then(|| predicate.clone())
            }
            (kind, [subject, values @ ..]) if subject.as_column() == Some(column) => {
                let keeps_order = !matches!(self.transform, Transform::Bucket(_));
                let kind = match kind {
                    ExpressionKind::InList | ExpressionKind::Binary(Equal) => kind.clone(),
                    ExpressionKind::Binary(Less | LessOrEqual) if keeps_order => {
                        ExpressionKind::Binary(LessOrEqual)
                    }
                    ExpressionKind::Binary(Greater | GreaterOrEqual) if keeps_order => {
                        ExpressionKind::Binary(GreaterOrEqual)
                    }
                    _ => return None,
                };
                let partition_of = |value: &Expression| {
                    self.partition_of(value.as_literal().filter(|_| value.data_type == subject.data_type)?)
                };
                let partition = Expression::column(column, self.values.data_type().clone());
                let operands = [Some(partition.clone())].into_iter().chain(values.iter().map(partition_of));
                let implied = Expression {
                    kind,
                    operands: operands.collect::<Option<_>>()?,
                    data_type: predicate.data_type.clone(),
                };
                match self.wrapped_partition() {
                    Some(wrapped) if implied.operands.contains(&wrapped) => None,
                    Some(wrapped) => Some(Expression::predicate(
                        implied,
                        Or,
                        Expression::predicate(partition, Equal, wrapped),
                    )),
                    None => Some(implied),
                }
            }
            _ => None,
        }
    }

    fn partition_of(&self, value: &ScalarValue) -> Option<Expression> {
        let partitions = transform(&value.to_array().ok()?, self.transform).ok()?;
        ScalarValue::try_from_array(&partitions, 0).ok().map(Expression::literal)
    }

    /// Truncating the least integers wraps around, so their partition is out of order.
    fn wrapped_partition(&self) -> Option<Expression> {
        let data_type = self.values.data_type();
        let may_wrap = matches!(self.transform, Transform::Truncate(_)) && data_type.is_integer();
        self.partition_of(&ScalarValue::min(data_type).filter(|_| may_wrap)?)
    }
}
