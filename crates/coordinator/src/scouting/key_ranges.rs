//! Scouts for the range of a join's keys, as in `sales JOIN calendar USING (day_id) WHERE calendar.month = 3`.
//!
//! The join's runtime filter would skip the same row groups, but only inside tasks that were cut before it was
//! known. Most of those would find nothing to do, and a few would get all the work. So the smallest and the
//! largest key of the small side are found first, and the large side's tasks are cut from the files that are left.

use arrow::datatypes::DataType;
use crossdock_plan::BinaryOperator::{Equal, GreaterOrEqual, LessOrEqual};
use crossdock_plan::{
    Aggregate, AggregateCall, AggregatePhase, BinaryOperator, Expression, ExpressionKind, FileSplit, JoinKey,
    JoinKind, Query, Relation, Scan, Side,
};
use crossdock_planner::is_repeatable;
use crossdock_protocol::Result;
use datafusion_common::ScalarValue;

use super::descent::scanned_columns;
use super::{Files, Scouts, table_of};

/// With fewer there is too little to rule out.
const MIN_SPLITS: usize = 8;

/// The small side is computed twice, so it must be this many times smaller than the scan that it prunes.
const MIN_SIZE_RATIO: u64 = 16;

/// Scouts run one after another.
const MAX_SCOUTS: usize = 4;

/// Each costs a look at the large table's statistics.
const MAX_CONSIDERED: usize = 16;

/// One key of a join that drops the rows of `large` that have no match in `small`.
struct Candidate<'a> {
    small: &'a Relation,
    small_column: usize,
    /// A scan that the other side's key comes from, and its column there.
    large: Scan,
    large_column: usize,
}

impl Scouts<'_> {
    pub(super) async fn find_key_ranges(&mut self, query: &Query) -> Result<()> {
        let mut scouts = 0;
        for candidate in self.candidates(query) {
            if let Some(range) = range_of_constants(candidate.small, candidate.small_column) {
                self.prune(candidate, range).await?;
            } else if scouts < MAX_SCOUTS
                && is_repeatable(candidate.small)
                && self.is_clustered(&candidate).await?
            {
                scouts += 1;
                if let Some(range) = self.ask(least_and_greatest(&candidate), Files::new()).await? {
                    let [least, greatest] =
                        [0, 1].map(|end| ScalarValue::try_from_array(range.column(end), 0));
                    self.prune(candidate, (least?, greatest?)).await?;
                }
            }
        }
        Ok(())
    }

    fn candidates<'a>(&self, query: &'a Query) -> Vec<Candidate<'a>> {
        let mut candidates = Vec::new();
        for node in query.nodes() {
            let Relation::Join(join) = node else { continue };
            if !matches!(join.kind, JoinKind::Inner | JoinKind::Semi) {
                continue;
            }
            for side in [Side::Left, Side::Right] {
                let small = join.side(side);
                let Some(small_rows) = self.rows_read_by_filtered(small) else { continue };
                for key in join.keys.iter().filter(|key| !key.nulls_match) {
                    let scans = scanned_columns(query, join.side(side.other()), key.column(side.other()));
                    let is_large = |(scan, _): &(Scan, usize)| {
                        let splits = &self.files[&scan.source];
                        splits.len() >= MIN_SPLITS && rows_in(splits) / MIN_SIZE_RATIO >= small_rows
                    };
                    candidates.extend(scans.into_iter().filter(is_large).map(|(large, large_column)| {
                        Candidate { small, small_column: JoinKey::column(key, side), large, large_column }
                    }));
                }
            }
            if candidates.len() >= MAX_CONSIDERED {
                break;
            }
        }
        candidates
    }

    /// `None` unless `relation` only filters one table, or is a series or a list.
    fn rows_read_by_filtered(&self, relation: &Relation) -> Option<u64> {
        let mut below = relation;
        let mut has_filter = false;
        while let Relation::Filter { input, .. } | Relation::Project { input, .. } = below {
            has_filter |= matches!(below, Relation::Filter { .. });
            below = input;
        }
        match below {
            Relation::Scan(scan) if has_filter || scan.filter.is_some() => {
                Some(rows_in(&self.files[&scan.source]))
            }
            Relation::Series { count, .. } => Some(*count),
            Relation::Values(rows) => Some(rows.0.num_rows() as u64),
            _ => None,
        }
    }

    /// Whether a value from the middle of the key's range rules out most of what is left of the scan.
    async fn is_clustered(&self, candidate: &Candidate<'_>) -> Result<bool> {
        let table = table_of(&candidate.large, self.tables)?;
        let statistics = table.statistics_of(&candidate.large.columns[candidate.large_column]);
        let Some(middle) = statistics.and_then(|found| middle_of(found.min.as_ref()?, found.max.as_ref()?))
        else {
            return Ok(false);
        };
        let splits = &self.files[&candidate.large.source];
        let kept = table.splits(&self.narrowed_by(candidate, [(Equal, middle)]), Vec::new()).await?;
        Ok(splits.len() >= MIN_SPLITS && rows_in(&kept) < rows_in(splits) / 2)
    }

    async fn prune(
        &mut self,
        candidate: Candidate<'_>,
        (least, greatest): (ScalarValue, ScalarValue),
    ) -> Result<()> {
        let scan = self.narrowed_by(&candidate, [(GreaterOrEqual, least), (LessOrEqual, greatest)]);
        let splits = table_of(&scan, self.tables)?.splits(&scan, Vec::new()).await?;
        // An earlier scout may have ruled out more.
        if rows_in(&splits) < rows_in(&self.files[&scan.source]) {
            self.files.insert(scan.source, splits);
            self.narrowed.insert(scan.source, scan);
        }
        Ok(())
    }

    /// The large scan, with these comparisons of its key added to all that is known of it.
    fn narrowed_by<const N: usize>(
        &self,
        candidate: &Candidate,
        comparisons: [(BinaryOperator, ScalarValue); N],
    ) -> Scan {
        let scan = self.narrowed.get(&candidate.large.source).unwrap_or(&candidate.large);
        let key = Expression::column(
            candidate.large_column,
            scan.columns[candidate.large_column].data_type.clone(),
        );
        let tests = comparisons.map(|(operator, value)| {
            Expression::predicate(key.clone(), operator, Expression::literal(value))
        });
        Scan { filter: Expression::all_of(scan.filter.clone().into_iter().chain(tests)), ..scan.clone() }
    }
}

/// The least and the greatest value of a column, if the plan itself shows them.
fn range_of_constants(relation: &Relation, column: usize) -> Option<(ScalarValue, ScalarValue)> {
    match relation {
        &Relation::Series { start, step, count } => {
            let last = start.checked_add(step.checked_mul(i64::try_from(count.checked_sub(1)?).ok()?)?)?;
            Some((start.min(last).into(), start.max(last).into()))
        }
        Relation::Project { input, columns } => range_of_integers(&columns[column], input),
        _ => None,
    }
}

/// Follows a column of `input` through casts between integers, which keep the order.
fn range_of_integers(value: &Expression, input: &Relation) -> Option<(ScalarValue, ScalarValue)> {
    match (&value.kind, &value.operands[..]) {
        (ExpressionKind::Cast { .. }, [operand]) if value.data_type.is_integer() => {
            let (least, greatest) = range_of_integers(operand, input)?;
            least.cast_to(&value.data_type).ok().zip(greatest.cast_to(&value.data_type).ok())
        }
        _ => range_of_constants(input, value.as_column()?),
    }
}

fn rows_in(splits: &[FileSplit]) -> u64 {
    splits.iter().map(|split| split.rows).sum()
}

/// `None` unless the values are integers, dates or times.
fn middle_of(least: &ScalarValue, greatest: &ScalarValue) -> Option<ScalarValue> {
    let data_type = least.data_type();
    if !data_type.is_integer() && !matches!(data_type, DataType::Date32 | DataType::Timestamp(..)) {
        return None;
    }
    let number = |value: &ScalarValue| i64::try_from(value.cast_to(&DataType::Int64).ok()?).ok();
    ScalarValue::from(number(least)?.midpoint(number(greatest)?)).cast_to(&data_type).ok()
}

fn least_and_greatest(candidate: &Candidate) -> Relation {
    let data_type = candidate.small.types().swap_remove(candidate.small_column);
    let call = |function: &str| AggregateCall {
        function: function.into(),
        arguments: vec![Expression::column(candidate.small_column, data_type.clone())],
        filter: None,
        distinct: false,
        order: Vec::new(),
        data_type: data_type.clone(),
    };
    Relation::Aggregate(Box::new(Aggregate {
        input: candidate.small.clone(),
        keys: Vec::new(),
        calls: vec![call("min"), call("max")],
        phase: AggregatePhase::Complete,
    }))
}
