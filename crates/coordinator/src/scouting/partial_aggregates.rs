//! Scouts that aggregate only the row groups which no earlier query has. See [`crate::reuse::partials`].
//!
//! The states of all the row groups then take the place of the aggregate's input. This comes after the other
//! scouts, which only ever rule out whole splits.

use std::sync::Arc;

use arrow::array::RecordBatch;
use crossdock_plan::cardinality::ColumnEstimate;
use crossdock_plan::{Expression, FileSplit, JoinKind, Query, Relation, Scan, SourceId};
use crossdock_protocol::Result;
use itertools::Itertools;

use super::values::replace;
use super::{Files, Scouts, table_of};
use crate::Charge;
use crate::reuse::Key;
use crate::reuse::partials::{Decomposition, States, TAG_NAME};

/// With fewer splits there is too little to save, and with more their keys would take the coordinator too long.
const SPLITS: std::ops::RangeInclusive<usize> = 4..=20_000;
/// Bounds on the states of one aggregate, which pass through the coordinator and become a part of the plan.
pub(super) const MAX_STATE_ROWS: usize = 100_000;
pub(super) const MAX_STATE_BYTES: u64 = 8 << 20;
/// Up to this many rows, a scout runs to its end even if its states turn out too many. That saves it a stage.
const SHORT_SCAN_ROWS: u64 = 100_000_000;
/// They run one after another.
const MAX_AGGREGATES: usize = 2;

/// Stands in the cache for an aggregate that was expected to have too many states. It is tried if it comes again.
struct SeenOnce;
/// Stands in the cache for an aggregate that did have too many.
pub(super) struct TooManyStates;

impl Scouts<'_> {
    /// The `counted` scans are left as they are.
    pub(super) async fn reuse_partial_aggregates(
        &mut self,
        query: &mut Query,
        counted: &[SourceId],
    ) -> Result<()> {
        if !self.driver.record.may_reuse_states() {
            return Ok(());
        }
        let mut candidates: Vec<(usize, Relation)> = Vec::new();
        for (place, node) in query.nodes().enumerate() {
            let is_inside_last =
                candidates.last().is_some_and(|(start, last)| place < start + last.nodes().count());
            if !is_inside_last
                && candidates.len() < MAX_AGGREGATES
                && self.decomposed(node).is_some()
                && !node.scans().any(|scan| counted.contains(&scan.source))
            {
                candidates.push((place, node.clone()));
            }
        }
        for (place, node) in candidates.into_iter().rev() {
            if let Some(merged) = self.merge_of_states(&node).await? {
                node.scans().for_each(|scan| _ = self.files.remove(&scan.source));
                replace(query, place, merged);
            }
        }
        Ok(())
    }

    fn decomposed<'a>(&self, node: &'a Relation) -> Option<(&'a Scan, Decomposition)> {
        let Relation::Aggregate(aggregate) = node else { return None };
        let scan = aggregate.input.scans().max_by_key(|scan| self.rows_of(scan))?;
        // A scan of no columns reads nothing anyway.
        if scan.columns.is_empty() {
            return None;
        }
        let may_be_sliced =
            || scan.filter.iter().flat_map(Expression::conjuncts).any(|test| test.as_lookup().is_some());
        if !SPLITS.contains(&self.files[&scan.source].len()) && (node.scans().count() > 1 || !may_be_sliced())
        {
            return None;
        }
        Some((scan, Decomposition::of(node, scan.source)?))
    }

    /// Returns `None` if the aggregate is to run as usual.
    async fn merge_of_states(&mut self, node: &Relation) -> Result<Option<Relation>> {
        let Some((scan, decomposition)) = self.decomposed(node) else { return Ok(None) };
        if let Some(states) = self.slice_of_states(node, scan, &decomposition).await? {
            return Ok(Some(decomposition.final_phase(states)));
        }
        if !SPLITS.contains(&self.files[&scan.source].len()) {
            return Ok(None);
        }
        let Some((key, splits)) = self.keys(node, scan, &decomposition).await? else { return Ok(None) };
        let cache = self.driver.coordinator.cache();
        let mut states = match cache.get::<States>(&key) {
            Some(states) => states,
            None if cache.get::<TooManyStates>(&key).is_some() => return Ok(None),
            None if cache.get::<SeenOnce>(&key).is_some() || self.expects_few_states(node, splits.len()) => {
                States::empty(&decomposition)
            }
            None => {
                cache.insert(key, Arc::new(SeenOnce), 0);
                return Ok(None);
            }
        };
        let missing = splits.iter().positions(|split| !states.has(split));
        let missing: Vec<_> = missing.map(|place| self.files[&scan.source][place].tagged(place)).collect();
        let reused = splits.len() - missing.len();
        if !missing.is_empty() {
            // The states may turn out too many, and then the query scans these splits again.
            if !self.driver.record.may_scan_for_others() {
                return Ok(None);
            }
            let mut root = decomposition.partial_phase();
            if missing.iter().map(|split| split.rows).sum::<u64>() > SHORT_SCAN_ROWS {
                root = Relation::Limit { input: Box::new(root), skip: 0, fetch: Some(MAX_STATE_ROWS as u64) };
            }
            let computed = self.ask_for_states(key, MAX_STATE_BYTES, root, scan, missing).await?;
            let Some((computed, _charge)) = computed else { return Ok(None) };
            if computed.num_rows() >= MAX_STATE_ROWS {
                cache.insert(key, Arc::new(TooManyStates), 0);
                return Ok(None);
            }
            states = Arc::new(states.extended(&splits, &computed, MAX_STATE_ROWS / 4)?);
            cache.insert(key, states.clone(), states.bytes());
        }
        let rows = states.rows_of(&splits)?;
        // Appends can make the states outgrow their bounds little by little.
        if rows.num_rows() > MAX_STATE_ROWS || rows.get_array_memory_size() as u64 > MAX_STATE_BYTES {
            cache.insert(key, Arc::new(TooManyStates), 0);
        }
        Ok(self.use_states(rows, reused, splits.len()).map(|rows| decomposition.final_phase(rows)))
    }

    /// Runs a partial phase over some tagged splits of `scan`, and charges the user for the states.
    ///
    /// Returns `None` if the user has no room for them now, or if they exceed `most_bytes`. Only the latter is
    /// remembered, under `key`.
    pub(super) async fn ask_for_states(
        &mut self,
        key: Key,
        most_bytes: u64,
        root: Relation,
        scan: &Scan,
        splits: Vec<FileSplit>,
    ) -> Result<Option<(RecordBatch, Charge)>> {
        if let Some(table) = Arc::make_mut(&mut self.estimates).get_mut(&scan.table) {
            let tags = ColumnEstimate { domain: splits.len() as f64, ..ColumnEstimate::unknown(table.rows) };
            table.columns.insert(TAG_NAME.to_owned(), tags);
        }
        let driver = self.driver;
        let mut charge = driver.backlog.allowance.nothing();
        let admit = |bytes| {
            if bytes > most_bytes {
                driver.coordinator.cache().insert(key, Arc::new(TooManyStates), 0);
                return false;
            }
            // Each step copies the states, and then drops the copy before.
            charge.resize_if_plentiful(2 * bytes as usize)
        };
        let states = self.ask_if(admit, root, Files::from([(scan.source, splits)])).await?;
        Ok(states.map(|states| (states, charge)))
    }

    /// Returns `states` for the plan, unless the user has no room for them.
    pub(super) fn use_states(
        &self,
        states: RecordBatch,
        reused_splits: usize,
        splits: usize,
    ) -> Option<RecordBatch> {
        if !self.driver.charge_for_plan(&states) {
            return None;
        }
        self.driver.record.note_reuse(|reuse| {
            reuse.reused_splits += reused_splits as u32;
            reuse.aggregated_splits += splits as u32;
        });
        Some(states)
    }

    /// Returns the key of the aggregate's states, and that of each split. A condition that is proven for no split is in
    /// the first. Any other is in the keys of the splits for which it is not proven.
    async fn keys(
        &self,
        node: &Relation,
        scan: &Scan,
        decomposition: &Decomposition,
    ) -> Result<Option<(Key, Vec<Key>)>> {
        let splits = &self.files[&scan.source];
        let conditions: Vec<_> = scan.filter.iter().flat_map(Expression::conjuncts).collect();
        let proofs = table_of(scan, self.tables)?.proven_conditions(scan, &conditions, splits).await?;
        let mut key = decomposition.key();
        for other in node.scans().filter(|other| other.source != scan.source) {
            key = key.with(&self.files[&other.source]);
        }
        let mut varying = Vec::new();
        for (place, condition) in conditions.iter().enumerate() {
            let Some(digest) = Key::of_expression(condition) else { return Ok(None) };
            match proofs.iter().any(|proven| proven[place]) {
                true => varying.push((place, digest)),
                false => key = key.with(&digest),
            }
        }
        let split_keys = splits.iter().zip(&proofs).map(|(split, proven)| {
            let unproven = varying.iter().filter(|(place, _)| !proven[*place]);
            unproven.fold(Key::builder("split").with(split), |key, (_, digest)| key.with(digest)).finish()
        });
        Ok(key.finish().zip(split_keys.collect()))
    }

    /// A wrong guess costs a query the scout's work, so only statistics that say so make this true.
    fn expects_few_states(&self, node: &Relation, splits: usize) -> bool {
        let Relation::Aggregate(aggregate) = node else { return false };
        let groups: Option<f64> =
            aggregate.keys.iter().map(|&key| self.distinct_values(&aggregate.input, key)).product();
        groups.is_some_and(|groups| groups * splits as f64 <= MAX_STATE_ROWS as f64 / 4.0)
    }

    /// An estimate of the most different values that a column has.
    fn distinct_values(&self, relation: &Relation, column: usize) -> Option<f64> {
        match relation {
            Relation::Scan(scan) => {
                let name = &scan.columns[scan.output[column]].name;
                Some(self.estimates.get(&scan.table)?.columns.get(name)?.domain)
            }
            Relation::Filter { input, .. } => self.distinct_values(input, column),
            Relation::Project { input, columns } => {
                columns[column].columns().into_iter().map(|read| self.distinct_values(input, read)).product()
            }
            Relation::Join(join) => match join.output[column].checked_sub(join.left.types().len()) {
                None => self.distinct_values(&join.left, join.output[column]),
                Some(_) if join.kind == JoinKind::Mark => Some(2.0),
                Some(right) => self.distinct_values(&join.right, right),
            },
            _ => None,
        }
    }
}
