//! Rows that are deleted because their key equals one in an equality delete file. Null equals null here.
//!
//! All the keys of a list of delete files are read once, into a hash table that has the newest file of each. Row groups'
//! own keys probe it, and other tasks find it in the cache. If it would outgrow its part of the memory, each row group
//! reads only the deleted keys within its bounds instead, in as many passes as that takes.

use std::collections::HashMap;
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{Array, ArrayRef, AsArray, BooleanBufferBuilder};
use arrow::compute::{is_null, nullif};
use arrow::datatypes::{DataType, Int32Type};
use arrow::row::Rows;
use crossdock_keys::KeyEncoder;
use crossdock_plan::{
    BinaryOperator, DeleteFile, EqualityFiles, Expression, ExpressionKind, FileSplit, TableColumn,
    UnaryOperator,
};
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;

use super::Source;
use crate::Footer;
use crate::deleted_keys::DeletedKeys;
use crate::memory::Held;

/// Keeps the offsets into a set within 32 bits.
const LARGEST_SET_BYTES: usize = 1 << 30;

/// The equality deletes of one scan.
#[derive(Default)]
pub(super) struct Equalities {
    /// By the digest of their list. `None` if they do not fit.
    loaded: HashMap<u128, Option<(Arc<DeletedKeys>, Held)>>,
}

impl Equalities {
    /// Clears the flags of the row group's deleted rows.
    pub fn apply(
        &mut self,
        source: &Source,
        split: &FileSplit,
        footer: &Footer,
        group: usize,
        live: &mut BooleanBufferBuilder,
    ) -> Result<()> {
        for delete in split.deletes.iter() {
            let DeleteFile::Equality(deletes) = delete else { continue };
            let list = deletes.list();
            let rows = FileSplit {
                constants: split.constants.clone(),
                namings: split.namings.clone(),
                ..footer.split(group)
            };
            let encoder = encoder_of(&list.columns)?;
            let mut clear_matches = |deleted: &DeletedKeys| -> Result<()> {
                let mut next_row = 0;
                for batch in source.scan(&list.columns, None, vec![rows.clone()])? {
                    for key in &keys_of(batch?.columns(), &encoder)? {
                        if deleted.newest_file(key.data()).is_some_and(|file| file >= deletes.range.start) {
                            live.set_bit(next_row, false);
                        }
                        next_row += 1;
                    }
                }
                Ok(())
            };
            if let Some(deleted) = self.all_keys(list, source)? {
                clear_matches(&deleted)?;
                continue;
            }
            let filter = within_bounds(&list.columns, split, footer, group, source.files.trusts_statistics);
            read_keys(source, list, deletes.range.clone(), filter, |deleted, _| {
                if deleted.is_empty() { Ok(true) } else { clear_matches(&deleted).map(|()| true) }
            })?;
        }
        Ok(())
    }

    fn all_keys(&mut self, list: &Arc<EqualityFiles>, source: &Source) -> Result<Option<Arc<DeletedKeys>>> {
        if !self.loaded.contains_key(&list.digest) {
            let held_bytes: usize = self.loaded.values().flatten().map(|(keys, _)| keys.memory_bytes()).sum();
            if held_bytes > limit_bytes(source) {
                self.loaded.retain(|_, keys| keys.is_none());
            }
            let hold =
                |keys: Arc<DeletedKeys>| source.memory.hold(keys.memory_bytes()).map(|held| (keys, held));
            self.loaded.insert(list.digest, load(list, source)?.map(hold).transpose()?);
        }
        Ok(self.loaded[&list.digest].as_ref().map(|(keys, _)| keys.clone()))
    }
}

fn limit_bytes(source: &Source) -> usize {
    (source.resources.memory_bytes() / 8).min(LARGEST_SET_BYTES)
}

/// Returns all the keys of `list`, if they fit.
fn load(list: &Arc<EqualityFiles>, source: &Source) -> Result<Option<Arc<DeletedKeys>>> {
    let cache = &source.reader.cache.deleted_keys;
    list.files.iter().try_for_each(|file| source.reader.storage.check_access(&file.url))?;
    if let Some((_, keys)) = cache.get(&list.digest).filter(|(cached, _)| cached == list) {
        return Ok(Some(keys).filter(|keys| keys.memory_bytes() <= limit_bytes(source)));
    }
    let mut all = None;
    read_keys(source, list, 0..list.files.len(), None, |keys, is_last| {
        all = is_last.then(|| Arc::new(keys));
        Ok(false)
    })?;
    Ok(all.inspect(|keys| cache.insert(list.digest, (list.clone(), keys.clone()))))
}

/// Reads the keys of some `files` of `list` that pass `filter`. It gives them to `take` in parts that fit, and says
/// which is the last. `take` returns whether to go on.
fn read_keys(
    source: &Source,
    list: &EqualityFiles,
    files: Range<usize>,
    filter: Option<Expression>,
    mut take: impl FnMut(DeletedKeys, bool) -> Result<bool>,
) -> Result<()> {
    let columns = [&list.columns[..], &[TableColumn::split_tag("delete file")]].concat();
    let splits = files.map(|number| FileSplit::whole(list.files[number].clone(), 0).tagged(number));
    let encoder = encoder_of(&list.columns)?;
    let mut keys = DeletedKeys::default();
    let mut held = source.memory.hold(0)?;
    for batch in source.scan(&columns, filter, splits.collect())? {
        let batch = batch?;
        let (values, numbers) = batch.columns().split_at(list.columns.len());
        for (key, &file) in
            keys_of(values, &encoder)?.iter().zip(numbers[0].as_primitive::<Int32Type>().values())
        {
            keys.insert(key.data(), file as u32);
        }
        held.grow_to(keys.memory_bytes())?;
        if keys.memory_bytes() > limit_bytes(source) && !take(std::mem::take(&mut keys), false)? {
            return Ok(());
        }
    }
    take(keys, true).map(drop)
}

fn encoder_of(columns: &[TableColumn]) -> Result<KeyEncoder> {
    KeyEncoder::equality(&columns.iter().map(|column| leaf_type(&column.data_type)).collect::<Vec<_>>())
}

/// True of every key that the row group may hold.
fn within_bounds(
    columns: &[TableColumn],
    split: &FileSplit,
    footer: &Footer,
    group: usize,
    trusts_statistics: bool,
) -> Option<Expression> {
    let conditions = columns.iter().enumerate().filter_map(|(index, column)| {
        let bounds = footer.bounds(&split.in_file(column)).for_skipping(trusts_statistics);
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

fn keys_of(columns: &[ArrayRef], encoder: &KeyEncoder) -> Result<Rows> {
    encoder.encode(&columns.iter().map(leaf_values).collect::<Result<Vec<_>>>()?)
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
