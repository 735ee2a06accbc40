//! Scouts that try a join or a `DISTINCT` on a few splits of its largest scan.
//!
//! If those give all the rows that a `LIMIT` wants, the others need not be read. Under an `ORDER BY`
//! the splits that come first are tried, and then all that may hold a row as early as theirs are read.

use crossdock_catalog::Top;
use crossdock_plan::{AggregatePhase, FileSplit, Query, Relation, Scan, Side, SortKey};
use crossdock_planner::is_repeatable;
use crossdock_protocol::Result;

use super::{Files, Scouts, table_of};

/// A trial can fail. Those for one limit together read at most one row for this many of the scan's.
const ROWS_FOR_EACH_TRIED: u64 = 4;

/// Each trial reads this many times the splits of the one before.
const GROWTH: usize = 16;

/// The scout brings back a row, with no columns, for each that is wanted.
const MAX_ROWS: u64 = 100_000;

const MAX_LIMITS: usize = 4;

/// Only `rows` of `input` are wanted, and fewer rows of `scan` would make only fewer of them.
struct Wanted<'a> {
    input: &'a Relation,
    rows: u64,
    scan: &'a Scan,
    /// The first key of the order, if there is one, over the scan's `columns`.
    key: Option<SortKey>,
}

impl Scouts<'_> {
    pub(super) async fn try_few_splits(&mut self, query: &Query) -> Result<()> {
        let all: Vec<_> = query.nodes().filter_map(|node| self.wanted(node)).take(MAX_LIMITS).collect();
        for wanted in all {
            if let Some(splits) = self.enough_splits(&wanted).await? {
                self.files.insert(wanted.scan.source, splits);
            }
        }
        Ok(())
    }

    fn wanted<'a>(&self, node: &'a Relation) -> Option<Wanted<'a>> {
        let (input, rows, key) = match node {
            Relation::Sort { input, keys, limit } => (input, (*limit)?, Some(*keys.first()?)),
            Relation::Limit { input, skip, fetch } => (input, skip.saturating_add((*fetch)?), None),
            _ => return None,
        };
        // A mere scan stops by itself, and so does an unordered join in which nothing is exchanged.
        let reads_all = |node: &Relation| match node {
            Relation::Join(_) => key.is_some() || self.has_two_large_scans(node),
            other => matches!(other, Relation::Aggregate(_)),
        };
        if !(1..=MAX_ROWS).contains(&rows) || !input.nodes().any(reads_all) || !is_repeatable(input) {
            return None;
        }
        let scan = input.scans().max_by_key(|scan| self.rows_of(scan))?;
        let column = origin(input, scan, key.map(|key| key.column))?;
        Some(Wanted {
            input,
            rows,
            scan,
            key: key.zip(column).map(|(key, column)| SortKey { column, ..key }),
        })
    }

    fn has_two_large_scans(&self, join: &Relation) -> bool {
        join.scans().filter(|scan| self.files[&scan.source].len() > 1).count() > 1
    }

    pub(super) fn rows_of(&self, scan: &Scan) -> u64 {
        rows_in(&self.files[&scan.source])
    }

    async fn enough_splits(&mut self, wanted: &Wanted<'_>) -> Result<Option<Vec<FileSplit>>> {
        let scan = self.narrowed.get(&wanted.scan.source).unwrap_or(wanted.scan).clone();
        let Some(key) = wanted.key else {
            let splits = self.files[&scan.source].clone();
            return Ok(self.count_enough(wanted, &splits).await?.map(|count| splits[..count].to_vec()));
        };
        if self.files[&scan.source].len() < ROWS_FOR_EACH_TRIED as usize {
            return Ok(None);
        }
        // No number of the scan's own rows is sure to be enough.
        let top = Top { key, rows: u64::MAX, last: None };
        let (ranked, lasts) = self.rank(&scan, &top).await?;
        let Some(count) = self.count_enough(wanted, &ranked).await? else { return Ok(None) };
        let top = Top { last: Some(lasts[count - 1].clone()), ..top };
        table_of(&scan, self.tables)?.splits(&scan, vec![top]).await.map(Some)
    }

    /// How many of `splits`, from the first, are enough.
    async fn count_enough(&mut self, wanted: &Wanted<'_>, splits: &[FileSplit]) -> Result<Option<usize>> {
        let own_rows = self.rows_of(wanted.scan);
        let other_rows = wanted.input.scans().map(|scan| self.rows_of(scan)).sum::<u64>() - own_rows;
        let (mut count, mut tried_rows) = (1, 0);
        while let Some(leading) = splits.get(..count) {
            tried_rows += other_rows + rows_in(leading).max(1);
            if tried_rows > own_rows / ROWS_FOR_EACH_TRIED {
                break;
            }
            let blank = Relation::Project { input: Box::new(wanted.input.clone()), columns: Vec::new() };
            let root = Relation::Limit { input: Box::new(blank), skip: 0, fetch: Some(wanted.rows) };
            let found = self.ask(root, Files::from([(wanted.scan.source, leading.to_vec())])).await?;
            if found.is_some_and(|found| found.num_rows() as u64 == wanted.rows) {
                return Ok(Some(count));
            }
            count *= GROWTH;
        }
        Ok(None)
    }
}

fn rows_in(splits: &[FileSplit]) -> u64 {
    splits.iter().map(|split| split.rows).sum()
}

/// `None` unless every row that `relation` makes from a part of `scan` is also made from the whole, and
/// `column` is a copy of one of the scan's. That one is returned.
fn origin(relation: &Relation, scan: &Scan, column: Option<usize>) -> Option<Option<usize>> {
    let moved =
        |to: &dyn Fn(usize) -> Option<usize>| column.map_or(Some(None), |column| to(column).map(Some));
    match relation {
        Relation::Scan(found) if found.source == scan.source => moved(&|column| Some(scan.output[column])),
        Relation::Filter { input, .. } => origin(input, scan, column),
        Relation::Project { input, columns } => {
            origin(input, scan, moved(&|column| columns[column].as_column())?)
        }
        Relation::Aggregate(aggregate)
            if aggregate.calls.is_empty()
                && !aggregate.keys.is_empty()
                && aggregate.phase == AggregatePhase::Complete =>
        {
            origin(&aggregate.input, scan, moved(&|column| Some(aggregate.keys[column]))?)
        }
        Relation::Join(join) => {
            let is_left = join.left.scans().any(|found| found.source == scan.source);
            let (side, left_width) =
                (if is_left { Side::Left } else { Side::Right }, join.left.types().len());
            let within = |column: usize| match side {
                Side::Left => Some(join.output[column]).filter(|&joined| joined < left_width),
                Side::Right => join.output[column].checked_sub(left_width),
            };
            let treats_rows_alone = join.kind.may_replicate(side.other());
            origin(join.side(side), scan, moved(&within)?).filter(|_| treats_rows_alone)
        }
        _ => None,
    }
}
