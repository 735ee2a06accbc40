//! Probes a join while its large side is still being scanned.
//!
//! The scan is cut into two stages, or waves. The first wave is joined and partly aggregated while the second is
//! scanned, on cores that would otherwise wait for the store. Only the small second wave is left to join afterwards.
//!
//! ```text
//! Final(Union(Partial(Join(first wave, build side)), Partial(Join(second wave, build side))))
//! ```
//!
//! Every stage still reads only complete inputs, so faults are handled as ever, and no hash table outlives its task.
//! The price is that each hash table is built twice (`journal/probing-during-the-scan.md`).

use crossdock_expression::aggregate::state_types;
use crossdock_plan::{Aggregate, AggregatePhase, Join, Partitioning, Relation, Side};

use super::grouping::split_into_phases;
use super::{is_partial_aggregate, is_repeatable, side_by_side, take};
use crate::StageGraph;
use crate::flow::{Flow, Spread};

/// The second wave has one part in this many of the scan. It must last as long as the join of the first.
const LAST_WAVE_DIVISOR: usize = 5;

/// With fewer rounds of tasks, the second wave would begin before the first has ended.
const MIN_TASKS_PER_CORE: u64 = 8;

/// The stage that scans the rest of a join's large side.
pub(super) struct SecondWave {
    side: Side,
    exchange: Relation,
}

impl StageGraph {
    /// Places an aggregate's input. If that is a join which starts in waves, each wave gets a partial aggregate.
    pub(super) fn place_input_in_waves(&mut self, aggregate: &mut Aggregate) -> Option<Flow> {
        self.start_ready_waves(aggregate)?;
        let has_phases = aggregate.phase == AggregatePhase::Complete && !aggregate.keys.is_empty();
        let states = aggregate.calls.iter().map(state_types).collect::<Option<Vec<_>>>();
        let Some(states) = states.filter(|_| has_phases && self.shape.probes_during_scans) else {
            return self.place(&mut aggregate.input);
        };
        let earlier_stages = self.stage_count();
        let flow = self.place(&mut aggregate.input);
        let join = join_under(&mut aggregate.input).filter(|_| self.stage_count() > earlier_stages);
        let Some(SecondWave { side, exchange }) = join.and_then(|join| self.start_second_wave(join)) else {
            return flow;
        };
        split_into_phases(aggregate, states.concat());
        let mut second = aggregate.input.clone();
        let join = join_under(second.inputs_mut().remove(0)).expect("it is a copy of the first wave");
        *join.side_mut(side) = exchange;
        *join.side_mut(side.other()) = self.reopen(join.side(side.other())).expect("that side has started");
        aggregate.input = Relation::Union(vec![take(&mut aggregate.input), second]);
        None
    }

    /// Splits the newest stage, if that is a long scan of one side of `join` and the other side has started too.
    fn start_second_wave(&mut self, join: &Join) -> Option<SecondWave> {
        let (stage, flow) = self.newest_cut.take()?;
        let is_its_side = |side: &Side| self.producer_of(join.side(*side)) == Some(stage.id);
        let side = [Side::Left, Side::Right].into_iter().find(is_its_side)?;
        self.hash_partitioning_of(&join.left).and(self.hash_partitioning_of(&join.right))?;
        let Spread::Scattered(leaves) = &flow.spread else { return None };
        let [(source, leaf)] = &leaves[..] else { return None };
        let is_long = u64::from(stage.task_count()) >= MIN_TASKS_PER_CORE * u64::from(self.shape.cores);
        let is_plain_scan = stage.leaves.len() == 1 && is_repeatable(&stage.fragment);
        if !is_long || !is_plain_scan || !join.kind.may_replicate(side.other()) {
            return None;
        }
        let (first, second) =
            leaf.split_files_at(leaf.unit_count() - leaf.unit_count() / LAST_WAVE_DIVISOR)?;
        self.leaves.insert(*source, first);
        let flow = self.place(&mut stage.fragment.clone())?;
        self.divide_newest_stage_again(flow);

        let mut exchange = stage.fragment.clone();
        let mut node = &mut exchange;
        while !matches!(node, Relation::Scan(_)) {
            node = node
                .inputs_mut()
                .into_iter()
                .find(|input| input.nodes().any(is_scan))
                .expect("it has a scan");
        }
        if let Relation::Scan(scan) = node {
            scan.source = self.add_leaf(second);
        }
        let flow = self.place(&mut exchange)?;
        self.cut(&mut exchange, flow, stage.output.clone());
        Some(SecondWave { side, exchange })
    }

    /// Starts the partial aggregate of each wave whose inputs are complete. All get the same partitions.
    fn start_ready_waves(&mut self, aggregate: &mut Aggregate) -> Option<()> {
        let Relation::Union(waves) = &mut aggregate.input else { return Some(()) };
        let is_wave =
            |wave: &Relation| is_partial_aggregate(wave) || self.hash_partitioning_of(wave).is_some();
        if !waves.iter().all(is_wave) {
            return Some(());
        }
        for number in 0..waves.len() {
            let known = waves.iter().find_map(|wave| self.hash_partitioning_of(wave));
            let wave = &mut waves[number];
            let Some(flow) = is_partial_aggregate(wave).then(|| self.place(wave)).flatten() else { continue };
            match known {
                Some(output) => self.cut(wave, flow, output),
                None => self.cut_by_keys(wave, flow, &aggregate.keys),
            }
        }
        (!waves.iter().any(is_partial_aggregate)).then_some(())
    }

    fn hash_partitioning_of(&self, exchange: &Relation) -> Option<Partitioning> {
        let partitioning = self.partitioning_of(self.producer_of(exchange)?);
        partitioning.filter(|partitioning| matches!(partitioning, Partitioning::Hash { .. })).cloned()
    }

    /// The flow of a union of stages that all have the same hash partitions. Each task reads its own of each.
    pub(super) fn union_of_partitions(&self, inputs: &[Relation], flows: &[Flow]) -> Option<Flow> {
        let common = self.hash_partitioning_of(inputs.first()?)?;
        if inputs.iter().any(|input| self.hash_partitioning_of(input).as_ref() != Some(&common)) {
            return None;
        }
        let mut all = flows[0].hashed()?.clone();
        for flow in &flows[1..] {
            all.inputs.extend_from_slice(&flow.hashed()?.inputs);
        }
        // Each part of a split partition would read the other inputs whole, and so repeat their rows.
        all.forbid_splitting();
        Some(Flow { spread: Spread::Hashed(all), ..side_by_side(flows) })
    }
}

fn is_scan(node: &Relation) -> bool {
    matches!(node, Relation::Scan(_))
}

/// The join beneath any operators that take one row at a time.
fn join_under(relation: &mut Relation) -> Option<&mut Join> {
    match relation {
        Relation::Project { input, .. } | Relation::Filter { input, .. } => join_under(input),
        Relation::Join(join) => Some(&mut **join).filter(|join| !join.keys.is_empty()),
        _ => None,
    }
}
