//! Prunes files by their partition values, which bound a bucket, and files that have no statistics.
//!
//! A filter on columns is turned into a weaker one on partitions: `time < x` implies
//! `day(time) <= day(x)`, and `id = 7` implies `bucket(id) = bucket(7)`.

use arrow::array::{Array, ArrayRef};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::DataType;
use crossdock_datafile::prune::{Bounds, Outcomes};
use crossdock_datafile::transform;
use crossdock_plan::{BinaryOperator, Expression, ExpressionKind, Scan, Transform};
use datafusion_common::ScalarValue;
use iceberg::spec::{ManifestFile, Schema, TableMetadata};

use crate::layout::from_iceberg_transform;
use crate::manifest_fields::avro_name;
use crate::manifest_schema::partition_type;
use crate::provenance::allowing_for_truncation;
use crate::types::{decode_values, from_iceberg};

/// One field of a partition spec.
pub struct PartitionBounds {
    pub source_id: i32,
    pub transform: Transform,
    /// For each file of a manifest, or for each manifest of a list.
    pub bounds: Bounds,
}

/// What a manifest list says of the partitions in each manifest. A field has no bounds in a manifest of another spec.
/// `schema` is the one that is read. A table that has been replaced may give its fields other types now.
pub(crate) fn of_manifests(
    manifests: &[ManifestFile],
    metadata: &TableMetadata,
    schema: &Schema,
) -> Vec<PartitionBounds> {
    let fields = metadata
        .partition_specs_iter()
        .flat_map(|spec| spec.fields().iter().enumerate().map(move |field| (spec, field)));
    let bounded = fields.filter_map(|(spec, (index, field))| {
        let data_type = from_iceberg(&partition_type(field, schema)?).ok()?;
        let transform = from_iceberg_transform(field.transform)?;
        // A summary does not say how wide the column was then, and so not where truncation wrapped around.
        if matches!(transform, Transform::Truncate(_)) && data_type.is_integer() {
            return None;
        }
        // Where values may have been erased, a null could stand for one outside the bounds. See `Erasure`.
        let may_be_erased = avro_name(&field.name) != field.name;
        let summaries = || {
            manifests.iter().map(|manifest| {
                manifest
                    .partitions
                    .as_ref()
                    .filter(|_| manifest.partition_spec_id == spec.spec_id())?
                    .get(index)
                    .filter(|summary| !(may_be_erased && summary.contains_null))
            })
        };
        let bounds = Bounds {
            min: decode_values(
                summaries().map(|summary| Some(summary?.lower_bound.as_ref()?.as_slice())),
                &data_type,
            ),
            max: allowing_for_truncation(decode_values(
                summaries().map(|summary| Some(summary?.upper_bound.as_ref()?.as_slice())),
                &data_type,
            )),
            may_have_nulls: summaries()
                .map(|summary| summary.is_none_or(|summary| summary.contains_null))
                .collect(),
            may_have_values: BooleanBuffer::new_set(manifests.len()),
            is_checked: BooleanBuffer::new_unset(manifests.len()),
        };
        let may_have_nans =
            summaries().map(|summary| summary.is_none_or(|summary| summary.contains_nan != Some(false)));
        let bounds = bounds.believable(&may_have_nans.collect());
        Some(PartitionBounds { source_id: field.source_id, transform, bounds })
    });
    bounded.collect()
}

/// The column of a scan that a partition field is computed from.
struct Subject<'a> {
    column: usize,
    partition_type: &'a DataType,
    /// The one partition that is out of order, if there is one.
    wrapped: Option<Expression>,
}

impl PartitionBounds {
    /// `column_bounds` gives what is known of a column of the scan, in the same files or manifests.
    pub fn may_match(&self, scan: &Scan, column_bounds: impl Fn(usize) -> Bounds) -> BooleanBuffer {
        let count = self.bounds.min.len();
        let column = scan.columns.iter().position(|column| column.field_id == self.source_id);
        let column = column.filter(|&column| !scan.columns[column].is_normalized_when_read());
        let Some((filter, column)) = scan.filter.as_ref().zip(column) else {
            return BooleanBuffer::new_set(count);
        };
        // The column may have been widened since, and these two transforms keep its type.
        let bounds = match self.transform {
            Transform::Identity | Transform::Truncate(_) => {
                self.bounds.widened_to(&scan.columns[column].data_type)
            }
            _ => self.bounds.clone(),
        };
        let wrapped = self.wrapped_partition(bounds.min.data_type());
        let implied =
            self.implied(filter, &Subject { column, partition_type: bounds.min.data_type(), wrapped });
        let wanted = Outcomes::of_filter(implied.as_ref(), count, &|_| bounds.clone()).may_be_true;
        match self.transform {
            Transform::Hour => &wanted | &has_wrapped_hours(&column_bounds(column)),
            _ => wanted,
        }
    }

    /// The bounds of all these files together. `None` if their partitions are out of order.
    pub(crate) fn merged(&self, column_bounds: Option<&Bounds>) -> Option<Self> {
        let has_wrapped = self.transform == Transform::Hour
            && column_bounds.is_some_and(|column| has_wrapped_hours(column).count_set_bits() > 0);
        let merged = self.bounds.merged();
        // A slice would keep every file's value alive.
        let own = |bound: &ArrayRef| ScalarValue::try_from_array(bound, 0).ok()?.to_array().ok();
        let bounds = Bounds { min: own(&merged.min)?, max: own(&merged.max)?, ..merged };
        (!has_wrapped).then_some(Self { bounds, ..*self })
    }

    /// For bounds that have been [merged](Self::merged).
    pub(crate) fn may_match_as_a_whole(&self, scan: &Scan) -> bool {
        self.may_match(scan, |column| Bounds::unknown(&scan.columns[column].data_type, 1)).value(0)
    }

    /// `None` if `predicate` says nothing about the partition.
    fn implied(&self, predicate: &Expression, about: &Subject) -> Option<Expression> {
        use BinaryOperator::*;
        let column = about.column;
        let implied = |operand| self.implied(operand, about);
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
                let partition = Expression::column(column, about.partition_type.clone());
                let operands = [Some(partition.clone())].into_iter().chain(values.iter().map(partition_of));
                let implied = Expression {
                    kind,
                    operands: operands.collect::<Option<_>>()?,
                    data_type: predicate.data_type.clone(),
                };
                match about.wrapped.clone() {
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
    fn wrapped_partition(&self, partition_type: &DataType) -> Option<Expression> {
        let written_type = self.bounds.min.data_type();
        let may_wrap = matches!(self.transform, Transform::Truncate(_)) && written_type.is_integer();
        let least = ScalarValue::min(written_type).filter(|_| may_wrap)?;
        let wrapped = self.partition_of(&least)?.as_literal()?.cast_to(partition_type).ok()?;
        Some(Expression::literal(wrapped))
    }
}

/// Other writers cut a far timestamp's hour to 32 bits, which puts its partition out of order.
fn has_wrapped_hours(column: &Bounds) -> BooleanBuffer {
    let is_far = |ends: &ArrayRef, index| {
        ends.is_valid(index) && transform(&ends.slice(index, 1), Transform::Hour).is_err()
    };
    if [&column.min, &column.max].iter().all(|ends| transform(ends, Transform::Hour).is_ok()) {
        return BooleanBuffer::new_unset(column.min.len());
    }
    (0..column.min.len()).map(|index| is_far(&column.min, index) || is_far(&column.max, index)).collect()
}
