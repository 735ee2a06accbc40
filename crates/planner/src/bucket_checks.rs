//! Checks the buckets that another program's manifests give its files, before a plan relies on them.
//!
//! A row in the wrong bucket would silently miss its matches. So a stage first reads the key column of the files that
//! nobody has checked, and looks for such a row. If there is one, the table is shuffled like any other.

use std::collections::HashSet;
use std::hash::Hash;

use arrow::datatypes::DataType;
use crossdock_expression::table_bucket_of;
use crossdock_plan::{BinaryOperator, Expression, FileSplit, Relation, Scan, SourceId, TableColumn};
use parking_lot::Mutex;
use xxhash_rust::xxh3::Xxh3;

use crate::buckets::bucket_of;

/// They take up to 34 MiB.
const MAX_REMEMBERED_SPLITS: usize = 1 << 20;

/// The splits whose rows have been seen to lie in their buckets. Files never change, so all queries share this.
#[derive(Default)]
pub struct CheckedBuckets(Mutex<HashSet<u128>>);

/// What one stage checks of a scan.
pub(crate) struct BucketCheck {
    pub scan: SourceId,
    pub field_id: i32,
    pub count: u32,
    digests: Vec<u128>,
}

impl CheckedBuckets {
    /// Returns the check that `splits` need, and what it reads: the splits, each tagged with its bucket.
    pub(crate) fn missing(
        &self,
        (scan, splits): (SourceId, &[FileSplit]),
        key: &TableColumn,
        count: u32,
    ) -> Option<(BucketCheck, Vec<FileSplit>)> {
        let mut check = BucketCheck { scan, field_id: key.field_id, count, digests: Vec::new() };
        let mut unchecked = Vec::new();
        for split in splits {
            let Some(bucket) = bucket_of(split, key.field_id, count).filter(|it| !it.is_proven) else {
                continue;
            };
            let (column, mut digest) = (split.in_file(key), Xxh3::new());
            (&split.file, &split.range, count, bucket.number).hash(&mut digest);
            (column.field_id, &column.data_type, &column.stored_names).hash(&mut digest);
            column.initial_default.as_ref().map(|value| &value.0).hash(&mut digest);
            if !self.0.lock().contains(&digest.digest128()) {
                check.digests.push(digest.digest128());
                // Other versions of the table have other delete files, so deleted rows are checked too.
                let constants =
                    split.constants.iter().filter(|(id, _)| *id == key.field_id).cloned().collect();
                let plain = FileSplit { constants, deletes: Default::default(), ..split.clone() };
                unchecked.push(plain.tagged(bucket.number as usize));
            }
        }
        (!unchecked.is_empty()).then_some((check, unchecked))
    }

    pub(crate) fn add(&self, passed: &BucketCheck) {
        let mut digests = self.0.lock();
        if digests.len() + passed.digests.len() > MAX_REMEMBERED_SPLITS {
            digests.clear();
        }
        digests.extend(passed.digests.iter().take(MAX_REMEMBERED_SPLITS));
    }
}

/// One of the rows of `source`, a leaf of tagged splits of `scan`, whose `key` is not in its tag's bucket.
pub(crate) fn misplaced_row(
    scan: &Scan,
    source: SourceId,
    key: &TableColumn,
    count: u32,
) -> Option<Relation> {
    let columns = vec![key.clone(), TableColumn::split_tag("stated bucket")];
    let mut keys = Scan { source, columns, filter: None, output: vec![0, 1], ..scan.clone() };
    keys.files.starred_names = None;
    let bucket = table_bucket_of(Expression::column(0, key.data_type.clone()), count)?;
    let predicate =
        Expression::predicate(bucket, BinaryOperator::NotEqual, Expression::column(1, DataType::Int32));
    let misplaced = Relation::Filter { input: Box::new(Relation::Scan(keys)), predicate };
    Some(Relation::Limit { input: Box::new(misplaced), skip: 0, fetch: Some(1) })
}
