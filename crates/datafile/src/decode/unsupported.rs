//! Types whose stored values mean something else than they show, and so are not inferred.
//!
//! A duration is stored as a bare integer, and only the writer's own schema has its unit. A variant is stored as a
//! struct of bytes. A query that declares such a column's type gets what is stored, and so does a load
//! into a table that exists.

use std::collections::HashMap;

use arrow::datatypes::{DataType, Field, TimeUnit};
use crossdock_plan::{TableColumn, has_part, map_parts, type_name};
use crossdock_protocol::{ErrorKind, Result};
use parquet::arrow::parquet_to_arrow_schema;
use parquet::basic::{LogicalType, Type as PhysicalType};
use parquet::schema::types::Type;
use serde_json::Value;

use super::evolution::{all_leaves, fits_by, place_of};
use crate::Footer;

const SPARK_SCHEMA: &str = "org.apache.spark.sql.parquet.row.metadata";

impl Footer {
    pub fn refuse_unsupported_type(&self, field: usize, column: &TableColumn) -> Result<()> {
        let Some(name) = self.unsupported_type(field, column) else { return Ok(()) };
        let message = format!("column \"{}\" holds {name}, which is not supported", column.name);
        let stored = type_name(&column.data_type);
        let hint = format!(
            "Leave it out. To have it as it is stored, declare it as {stored} in `columns` or in CREATE TABLE."
        );
        Err(ErrorKind::Unsupported.with(message).with_hint(hint))
    }

    /// Whether an inferred `column` gives the same values as one that is declared with the stored type, in any file
    /// of this schema. Only the declared one accepts a time that has nanoseconds.
    pub fn is_inferred_as_stored(&self, column: &TableColumn) -> bool {
        let is_fine = |part: &DataType| {
            matches!(
                part,
                DataType::Timestamp(TimeUnit::Nanosecond, _) | DataType::Time64(TimeUnit::Nanosecond)
            )
        };
        column.input_type() == column.data_type
            && self.locate(column).is_none_or(|field| {
                !self.has_int96(field)
                    && !has_part(self.fields()[field].data_type(), &is_fine)
                    && self.unsupported_type(field, &column.clone().inferred()).is_none()
            })
    }

    /// Names such a type, if the part of `field` that an inferred `column` reads has one.
    pub(super) fn unsupported_type(&self, field: usize, column: &TableColumn) -> Option<&'static str> {
        if !column.scan.is_inferred {
            return None;
        }
        let needs_no_zone = |from: &DataType, to: &DataType| {
            !matches!((from, to), (DataType::Timestamp(_, None), DataType::Timestamp(_, Some(_))))
        };
        if self.has_local_times(field)
            && !self.has_only_nulls(field)
            && !fits_by(needs_no_zone, self.fields()[field].data_type(), column)
        {
            return Some("times without a zone beside other files' times with one");
        }
        let schema = self.arrow.parquet_schema();
        let first = self.leaves[field].start;
        leaves_read(self.fields()[field].data_type(), column, first).into_iter().find_map(|leaf| {
            let stored = schema.column(leaf);
            if is_in_variant(schema.get_column_root(leaf), &stored.path().parts()[1..]) {
                return Some("a variant");
            }
            let is_bare = matches!(stored.physical_type(), PhysicalType::INT32 | PhysicalType::INT64)
                && stored.logical_type_ref().is_none();
            (is_bare && self.durations().binary_search(&leaf).is_ok()).then_some("a duration")
        })
    }

    /// The leaves that Arrow's or Spark's schema calls durations. Either schema may be missing.
    fn durations(&self) -> &[usize] {
        self.durations.get_or_init(|| {
            let notes = self.arrow.metadata().file_metadata().key_value_metadata();
            let arrows = parquet_to_arrow_schema(self.arrow.parquet_schema(), notes);
            let arrows = arrows.iter().flat_map(|schema| schema.fields());
            let by_arrow: Vec<_> = arrows.flat_map(|field| durations_of_arrow(field)).collect();
            let sparks = notes.into_iter().flatten().find(|note| note.key == SPARK_SCHEMA);
            let sparks = sparks.and_then(|note| serde_json::from_str(note.value.as_ref()?).ok());
            let by_spark =
                intervals_of_spark(&DataType::Struct(self.fields().clone()), &sparks.unwrap_or_default());
            (0..by_spark.len()).filter(|&leaf| by_spark[leaf] || by_arrow.get(leaf) == Some(&true)).collect()
        })
    }
}

/// For each leaf of `field`. A period of pandas is the duration since 1970.
fn durations_of_arrow(field: &Field) -> Vec<bool> {
    let is_period = field.extension_type_name() == Some("pandas.period");
    let mut are_durations = Vec::new();
    for leaf in leaf_types(field.data_type()) {
        are_durations.push(is_period || matches!(leaf, DataType::Duration(_)));
    }
    are_durations
}

/// For each leaf of `stored`, given its type in Spark's JSON. PyArrow keeps that note as it adds, drops or moves
/// columns, so members are matched by name.
fn intervals_of_spark(stored: &DataType, noted: &Value) -> Vec<bool> {
    let noted = noted.get("sqlType").unwrap_or(noted);
    match stored {
        DataType::Struct(members) => {
            let fields = noted["fields"].as_array().into_iter().flatten();
            let types: HashMap<_, _> = fields.map(|field| (field["name"].as_str(), &field["type"])).collect();
            let type_of = |member: &Field| *types.get(&Some(member.name().as_str())).unwrap_or(&&Value::Null);
            members
                .iter()
                .flat_map(|member| intervals_of_spark(member.data_type(), type_of(member)))
                .collect()
        }
        DataType::List(element) => intervals_of_spark(element.data_type(), &noted["elementType"]),
        _ if let Some([key, value]) = map_parts(stored) => {
            [intervals_of_spark(key, &noted["keyType"]), intervals_of_spark(value, &noted["valueType"])]
                .concat()
        }
        _ => vec![noted.as_str().is_some_and(|name| name.starts_with("interval ")); leaf_types(stored).len()],
    }
}

/// The numbers of the leaves that give `column` its values, if those of `stored` count from `first`.
fn leaves_read(stored: &DataType, column: &TableColumn, first: usize) -> Vec<usize> {
    match (stored, &column.children[..]) {
        (DataType::List(element), [child]) => leaves_read(element.data_type(), child, first),
        (DataType::Struct(fields), members @ [_, ..]) => {
            let mut starts = vec![first];
            fields
                .iter()
                .for_each(|field| starts.push(starts[starts.len() - 1] + all_leaves(field.data_type())));
            let found = members.iter().filter_map(|member| Some((member, place_of(member, fields)?)));
            found
                .flat_map(|(member, place)| leaves_read(fields[place].data_type(), member, starts[place]))
                .collect()
        }
        _ => (first..first + all_leaves(stored)).collect(),
    }
}

/// Whether `node` is a variant, or any group on the `path` below it.
fn is_in_variant(node: &Type, path: &[String]) -> bool {
    let Some((name, rest)) = path.split_first() else { return false };
    matches!(node.get_basic_info().logical_type_ref(), Some(LogicalType::Variant(_)))
        || node.get_fields().iter().any(|part| part.name() == name && is_in_variant(part, rest))
}

/// In the order of Parquet's leaves.
fn leaf_types(data_type: &DataType) -> Vec<&DataType> {
    use DataType::*;
    match data_type {
        Struct(members) => members.iter().flat_map(|member| leaf_types(member.data_type())).collect(),
        List(inner)
        | LargeList(inner)
        | ListView(inner)
        | LargeListView(inner)
        | FixedSizeList(inner, _)
        | Map(inner, _) => leaf_types(inner.data_type()),
        Dictionary(_, values) => leaf_types(values),
        _ => vec![data_type],
    }
}
