//! Rows that are deleted because their key equals one in an equality delete file. Null equals null here.
//!
//! Only the deleted keys within the row group's bounds are read. They go into a hash set, which the row group's
//! own keys then probe. If the set would outgrow its part of the memory, it is used and begun again, so any
//! number of deletes can be applied, at the cost of decoding the row group's keys more than once.

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder, RecordBatch};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::DataType;
use arrow::row::Rows;
use crossdock_keys::KeyEncoder;
use crossdock_plan::{
    BinaryOperator, DeleteFile, Expression, ExpressionKind, FileSplit, TableColumn, UnaryOperator,
};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;
use hashbrown::HashTable;
use xxhash_rust::xxh3::xxh3_64;

use super::Source;
use crate::Footer;

/// Keeps the offsets into a set within 32 bits.
const LARGEST_SET_BYTES: usize = 1 << 30;

/// Clears the flags of the row group's deleted rows.
pub(super) fn apply(
    source: &Source,
    split: &FileSplit,
    footer: &Footer,
    group: usize,
    live: &mut BooleanBufferBuilder,
) -> Result<()> {
    let rows = FileSplit { constants: split.constants.clone(), ..footer.split(group) };
    let limit_bytes = (source.resources.memory_bytes() / 8).min(LARGEST_SET_BYTES);
    for (columns, files) in by_key(&split.deletes) {
        let types: Vec<_> = columns.iter().map(|column| leaf_type(&column.data_type)).collect();
        let encoder = KeyEncoder::equality(&types)?;
        let mut clear_matches = |deleted: &KeySet| -> Result<()> {
            let mut next_row = 0;
            for batch in source.scan(columns, None, vec![rows.clone()])? {
                for key in &keys_of(&batch?, &encoder)? {
                    if deleted.contains(key.data()) {
                        live.set_bit(next_row, false);
                    }
                    next_row += 1;
                }
            }
            Ok(())
        };

        let mut deleted = KeySet::default();
        let mut held = source.memory.hold(0)?;
        for batch in source.scan(columns, within_bounds(columns, split, footer, group), files)? {
            keys_of(&batch?, &encoder)?.iter().for_each(|key| deleted.insert(key.data()));
            held.grow_to(deleted.memory_bytes())?;
            if deleted.memory_bytes() > limit_bytes {
                clear_matches(&std::mem::take(&mut deleted))?;
            }
        }
        if !deleted.ranges.is_empty() {
            clear_matches(&deleted)?;
        }
    }
    Ok(())
}

/// The equality delete files, grouped by the columns that they compare.
fn by_key(deletes: &[DeleteFile]) -> Vec<(&[TableColumn], Vec<FileSplit>)> {
    let mut groups: Vec<(&[TableColumn], Vec<FileSplit>)> = Vec::new();
    for delete in deletes {
        let DeleteFile::Equality { file, columns } = delete else { continue };
        let split = FileSplit::whole(file.clone(), 0);
        match groups.iter_mut().find(|(key, _)| *key == &**columns) {
            Some((_, files)) => files.push(split),
            None => groups.push((columns, vec![split])),
        }
    }
    groups
}

/// True of every key that the row group may hold.
fn within_bounds(
    columns: &[TableColumn],
    split: &FileSplit,
    footer: &Footer,
    group: usize,
) -> Option<Expression> {
    let conditions = columns.iter().enumerate().filter_map(|(index, column)| {
        let bounds = footer.bounds(&split.in_file(column));
        let key = Expression::column(index, column.data_type.clone());
        let compare = |operator, bounds: &ArrayRef| {
            let bound = ScalarValue::try_from_array(bounds, group).ok().filter(|bound| !bound.is_null())?;
            Some(Expression::predicate(key.clone(), operator, Expression::literal(bound)))
        };
        let ends = [
            compare(BinaryOperator::GreaterOrEqual, &bounds.min),
            compare(BinaryOperator::LessOrEqual, &bounds.max),
        ];
        let within = Expression::all_of(ends.into_iter().flatten())?;
        if !bounds.may_have_nulls.value(group) {
            return Some(within);
        }
        let kind = ExpressionKind::Unary(UnaryOperator::IsNull);
        let is_null = Expression { kind, operands: vec![key], data_type: DataType::Boolean };
        Some(Expression::predicate(within, BinaryOperator::Or, is_null))
    });
    Expression::all_of(conditions)
}

fn keys_of(batch: &RecordBatch, encoder: &KeyEncoder) -> Result<Rows> {
    encoder.encode(&batch.columns().iter().map(leaf_values).collect::<Result<Vec<_>>>()?)
}

/// A key inside a struct is read as a struct with that one member.
fn leaf_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Struct(members) => leaf_type(members[0].data_type()),
        leaf => leaf.clone(),
    }
}

fn leaf_values(values: &ArrayRef) -> Result<ArrayRef> {
    match values.as_struct_opt() {
        Some(parents) => leaf_values(&nullif(parents.column(0), &is_null(parents as &dyn Array)?)?),
        None => Ok(values.clone()),
    }
}

/// Encoded keys, one after another, and a hash table of where each begins and ends.
#[derive(Default)]
struct KeySet {
    bytes: Vec<u8>,
    ranges: HashTable<(u32, u32)>,
}

impl KeySet {
    fn insert(&mut self, key: &[u8]) {
        if self.contains(key) {
            return;
        }
        let start = self.bytes.len() as u32;
        self.bytes.extend_from_slice(key);
        let rehash = |&(start, end): &(u32, u32)| xxh3_64(&self.bytes[start as usize..end as usize]);
        self.ranges.insert_unique(xxh3_64(key), (start, self.bytes.len() as u32), rehash);
    }

    fn contains(&self, key: &[u8]) -> bool {
        self.ranges
            .find(xxh3_64(key), |&(start, end)| self.bytes[start as usize..end as usize] == *key)
            .is_some()
    }

    fn memory_bytes(&self) -> usize {
        self.bytes.capacity() + self.ranges.allocation_size()
    }
}
