//! Scouts that aggregate a row group for every value of a column, so that one scan serves `depot = 1`, `depot = 2` and so on.
//!
//! The equality leaves the scan's filter, and its column becomes one more key of the [partial
//! aggregates](crate::reuse::partials). A query then takes its *slice* of those states. Aggregating every row costs about as
//! much as three filtered scans, so a row group is aggregated only when a third value is asked of it.

use std::collections::BTreeMap;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::compute::{concat_batches, filter_record_batch};
use arrow::datatypes::DataType;
use crossdock_expression::Evaluator;
use crossdock_plan::{AggregateCall, Expression, Extension, Origin, Relation, Scan, has_part};
use crossdock_protocol::Result;

use super::partial_aggregates::{MAX_STATE_BYTES, MAX_STATE_ROWS, TooManyStates};
use super::{Scouts, table_of};
use crate::reuse::Key;
use crate::reuse::partials::{Decomposition, by_tag};
use crate::reuse::results::detached;
use crate::{CannotFail, Charge};

const MAX_SPLITS: usize = 2048;
const MAX_EQUALITIES: usize = 3;
/// A column that is expected to have more values than this would have too many states.
const MAX_VALUES: f64 = 10_000.0;
const CHANGES_BEFORE_SLICING: u32 = 2;
/// These bound one scout, and so the work that is lost if the states turn out too many.
const SPLITS_OF_A_SCOUT: usize = 128;
const MAX_SCOUTED_BYTES_PER_SPLIT: u64 = 256 << 10;

/// Stands in the cache for a split that has not been aggregated yet.
struct Demand {
    latest_equality: Key,
    changes: u32,
}

/// A way to slice an aggregate.
struct Slicing<'a> {
    equality: &'a Expression,
    decomposition: Decomposition,
    key: Key,
    split_keys: Vec<Key>,
}

impl Scouts<'_> {
    /// Returns the states of the aggregate `node`, or `None` if they are to be found in another way.
    pub(super) async fn slice_of_states(
        &mut self,
        node: &Relation,
        scan: &Scan,
        decomposition: &Decomposition,
    ) -> Result<Option<RecordBatch>> {
        let may_read_every_row = self
            .driver
            .record
            .cannot_fail
            .get()
            .is_some_and(|&cannot_fail| node.nodes().all(|node| is_harmless(node, cannot_fail)));
        if !may_read_every_row || !(1..=MAX_SPLITS).contains(&self.files[&scan.source].len()) {
            return Ok(None);
        }
        for slicing in self.slicings(scan, decomposition).await? {
            if let Some(states) = self.states_if_in_demand(&slicing)
                && (self.driver.record.may_scan_for_others() || states.iter().all(Option::is_some))
            {
                return self.slice(scan, &slicing, states).await;
            }
        }
        Ok(None)
    }

    async fn slicings<'a>(&self, scan: &'a Scan, whole: &Decomposition) -> Result<Vec<Slicing<'a>>> {
        let conditions: Vec<_> = scan.filter.iter().flat_map(Expression::conjuncts).collect();
        let suitable_column = |(place, condition): (usize, &&Expression)| {
            let (column, _) = condition.as_lookup()?;
            let estimate = self.estimates.get(&scan.table)?.columns.get(&scan.columns[column].name)?;
            (estimate.domain <= MAX_VALUES).then_some((place, column))
        };
        let equalities: Vec<_> = conditions.iter().enumerate().filter_map(suitable_column).collect();
        if equalities.is_empty() {
            return Ok(Vec::new());
        }
        let splits = &self.files[&scan.source];
        let proofs = table_of(scan, self.tables)?.proven_conditions(scan, &conditions, splits).await?;
        let digests: Option<Vec<_>> = conditions.iter().copied().map(Key::of_expression).collect();
        let slicing = |(lifted, column): (usize, usize)| {
            let digests = digests.as_ref()?;
            let others = || (0..conditions.len()).filter(move |&place| place != lifted);
            let filter = Expression::all_of(others().map(|place| conditions[place].clone()));
            let decomposition = whole.keyed_by(column, filter)?;
            let key = decomposition.key().with("slices").finish()?;
            let split_keys = splits.iter().zip(&proofs).map(|(split, proven)| {
                let unproven: Vec<_> =
                    others().filter(|&place| !proven[place]).map(|place| digests[place]).collect();
                Key::builder("slices of a split").with(&key).with(split).with(&unproven).finish()
            });
            Some(Slicing {
                equality: conditions[lifted],
                decomposition,
                key,
                split_keys: split_keys.collect::<Option<_>>()?,
            })
        };
        Ok(equalities.into_iter().take(MAX_EQUALITIES).filter_map(slicing).collect())
    }

    /// Counts this query's demand. If that of most splits is enough, it returns the states that each of them has.
    fn states_if_in_demand(&self, slicing: &Slicing) -> Option<Vec<Option<Arc<RecordBatch>>>> {
        let cache = self.driver.coordinator.cache();
        if cache.get::<TooManyStates>(&slicing.key).is_some() {
            return None;
        }
        let latest_equality = Key::of_expression(slicing.equality)?;
        let states: Vec<_> = slicing.split_keys.iter().map(|key| cache.get::<RecordBatch>(key)).collect();
        let mut unwanted = 0;
        for (key, _) in slicing.split_keys.iter().zip(&states).filter(|(_, states)| states.is_none()) {
            let before = cache.get::<Demand>(key);
            let changes = before
                .map_or(0, |before| before.changes + u32::from(before.latest_equality != latest_equality));
            cache.insert(*key, Arc::new(Demand { latest_equality, changes }), size_of::<Demand>());
            unwanted += usize::from(changes < CHANGES_BEFORE_SLICING);
        }
        (2 * unwanted < states.len()).then_some(states)
    }

    /// Takes each split's slice as soon as its states are at hand, so that only the cache keeps the states alive.
    async fn slice(
        &mut self,
        scan: &Scan,
        slicing: &Slicing<'_>,
        cached: Vec<Option<Arc<RecordBatch>>>,
    ) -> Result<Option<RecordBatch>> {
        let cache = self.driver.coordinator.cache();
        let split_count = cached.len();
        let mut slices = Slices::new(slicing.equality, self.driver.backlog.allowance.nothing())?;
        let mut missing = Vec::new();
        let mut at_hand = Vec::new();
        for (place, states) in cached.into_iter().enumerate() {
            match states {
                Some(states) => at_hand.push((place, states)),
                None => missing.push(place),
            }
        }
        let mut scouts = missing.chunks(SPLITS_OF_A_SCOUT);
        let mut state_bytes = 0;
        loop {
            for (place, states) in at_hand.drain(..) {
                state_bytes += states.get_array_memory_size();
                if !slices.add(place, &states)? {
                    return Ok(None);
                }
                // States that evict each other would be computed again by every query.
                if state_bytes > cache.most_bytes() || slices.rows > MAX_STATE_ROWS {
                    cache.insert(slicing.key, Arc::new(TooManyStates), 0);
                    return Ok(None);
                }
            }
            let Some(places) = scouts.next() else { break };
            let splits =
                places.iter().enumerate().map(|(tag, &place)| self.files[&scan.source][place].tagged(tag));
            let most_bytes = MAX_STATE_BYTES.max(places.len() as u64 * MAX_SCOUTED_BYTES_PER_SPLIT);
            let most_bytes = most_bytes.min((cache.most_bytes() - state_bytes) as u64);
            let root = slicing.decomposition.partial_phase();
            let computed = self.ask_for_states(slicing.key, most_bytes, root, scan, splits.collect()).await?;
            let Some((computed, _charge)) = computed else { return Ok(None) };
            for (&place, states) in places.iter().zip(by_tag(&computed, places.len())?) {
                let states = Arc::new(states);
                cache.insert(slicing.split_keys[place], states.clone(), states.get_array_memory_size());
                at_hand.push((place, states));
            }
        }
        let rows = slices.concatenated()?;
        if rows.get_array_memory_size() as u64 > MAX_STATE_BYTES {
            cache.insert(slicing.key, Arc::new(TooManyStates), 0);
            return Ok(None);
        }
        Ok(self.use_states(rows, split_count - missing.len(), split_count))
    }
}

/// The states whose first column passes the query's equality.
struct Slices {
    equality: Evaluator,
    by_split: BTreeMap<usize, RecordBatch>,
    rows: usize,
    charge: Charge,
}

impl Slices {
    fn new(equality: &Expression, charge: Charge) -> Result<Self> {
        let equality = Evaluator::new(&equality.with_columns_moved(&|_| 0))?;
        Ok(Self { equality, by_split: BTreeMap::new(), rows: 0, charge })
    }

    /// Returns whether the user has room for the slice, and for its copy in [`Self::concatenated`].
    fn add(&mut self, split: usize, states: &RecordBatch) -> Result<bool> {
        let slice = detached(&filter_record_batch(states, &self.equality.select(states)?)?)?;
        let bytes = self.charge.bytes() + 2 * slice.get_array_memory_size();
        self.rows += slice.num_rows();
        self.by_split.insert(split, slice);
        Ok(self.charge.resize_if_plentiful(bytes))
    }

    /// All slices in the order of their splits, without the first column.
    fn concatenated(self) -> Result<RecordBatch> {
        let all = concat_batches(self.by_split[&0].schema_ref(), self.by_split.values())?;
        let columns = &all.columns()[1..];
        let schema = crossdock_plan::schema_of(columns.iter().map(|column| column.data_type().clone()));
        detached(&crossdock_plan::batch_of(&schema, columns.to_vec(), self.rows)?)
    }
}

/// Whether the rows that the query excludes can neither make `node` fail nor multiply in it.
fn is_harmless(node: &Relation, cannot_fail: CannotFail) -> bool {
    // Only a final phase checks a sum's range.
    let is_harmless_call = |call: &AggregateCall| {
        ["count", "sum", crossdock_expression::aggregate::UNCHECKED_SUM, "avg", "min", "max"]
            .contains(&call.function.as_str())
            && call.arguments.iter().chain(&call.filter).all(cannot_fail)
    };
    match node {
        Relation::Scan(scan) => decodes_every_row(scan) && scan.filter.iter().all(cannot_fail),
        Relation::Filter { predicate, .. } => cannot_fail(predicate),
        Relation::Project { columns, .. } => columns.iter().all(cannot_fail),
        Relation::Expand { projections, .. } => projections.iter().flatten().all(cannot_fail),
        Relation::Aggregate(aggregate) => aggregate.calls.iter().all(is_harmless_call),
        _ => false,
    }
}

/// Other parties' files may hold values that do not fit their columns. In a loaded file, only these types may.
fn decodes_every_row(scan: &Scan) -> bool {
    use Extension::{Json, Jsonb, TimeTz, Uuid};
    let is_validated_on_read =
        |part: &DataType| matches!(Extension::of(part), Some(Json | Jsonb | TimeTz | Uuid));
    scan.table.origin == Origin::Cluster
        && !scan.columns.iter().any(|column| has_part(&column.sql_type.data_type, &is_validated_on_read))
}
