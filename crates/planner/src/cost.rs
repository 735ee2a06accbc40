//! Guesses at the CPU time that operators add to that of reading their input.
//!
//! Reading a decoded byte takes about a nanosecond, so these are in the unit of a flow's `work_bytes`.
//! They only make a small stage spread over idle cores, so being wrong by half does little harm.

use arrow::datatypes::DataType;
use crossdock_plan::{Aggregate, AggregatePhase, Expression, ExpressionKind, Join, Relation, Side};

use crate::StageGraph;

const SORT_PER_ROW: f64 = 60.0;
const WINDOW_CALL_PER_ROW: f64 = 30.0;
const FIXED_KEY_PER_ROW: f64 = 8.0;
const TEXT_KEY_PER_ROW: f64 = 20.0;
/// Most keys of a final phase are new, and must be stored and emitted as well.
const NEW_KEY_FACTOR: f64 = 3.0;
const GATHER_PER_ROW: f64 = 2.0;
const AGGREGATE_CALL_PER_ROW: f64 = 1.0;
/// To decode and merge one state that is not a plain number, such as an exact sum of doubles.
const ENCODED_STATE_PER_ROW: f64 = 35.0;

/// An operator that is cheaper than this is not worth an estimate of its rows.
const LEAST_PER_ROW: f64 = 8.0;

impl StageGraph {
    /// What the top operator of `relation` costs, in nanoseconds.
    pub(crate) fn own_cost(&self, relation: &Relation) -> u64 {
        let per_row = match relation {
            Relation::Scan(scan) => {
                let per_row: f64 = scan.filter.iter().map(expression_cost).sum();
                return (per_row * self.leaf_size(scan.source).rows) as u64;
            }
            Relation::Filter { predicate, .. } => expression_cost(predicate),
            Relation::Project { columns, .. } => columns.iter().map(expression_cost).sum(),
            Relation::Window(window) => WINDOW_CALL_PER_ROW * window.calls.len() as f64,
            _ => 0.0,
        };
        self.cost_for_each_row(relation, per_row)
    }

    /// What `aggregate` costs, without its input.
    pub(crate) fn grouping_cost(&self, Aggregate { input, keys, calls, phase }: &Aggregate) -> u64 {
        let types = input.types();
        let of_keys: f64 = keys.iter().map(|&key| key_cost(&types[key])).sum();
        let per_row = if *phase == AggregatePhase::Final {
            let encoded_states = types[keys.len()..].iter().filter(|state| !state.is_primitive()).count();
            NEW_KEY_FACTOR * of_keys + ENCODED_STATE_PER_ROW * encoded_states as f64
        } else {
            let values = calls.iter().flat_map(|call| call.arguments.iter().chain(&call.filter));
            of_keys + values.map(expression_cost).sum::<f64>()
        };
        self.cost_for_each_row(input, per_row + AGGREGATE_CALL_PER_ROW * calls.len() as f64)
    }

    /// What looking up each row of the `probe` side costs.
    pub(crate) fn probing_cost(&self, join: &Join, probe: Side) -> u64 {
        let types = join.side(probe).types();
        let of_keys: f64 = join.key_columns(probe).into_iter().map(|key| key_cost(&types[key])).sum();
        let of_residual: f64 = join.residual.iter().map(expression_cost).sum();
        self.cost_for_each_row(
            join.side(probe),
            of_keys + of_residual + GATHER_PER_ROW * join.output.len() as f64,
        )
    }

    pub(crate) fn sorting_cost(&self, input: &Relation) -> u64 {
        self.cost_for_each_row(input, SORT_PER_ROW)
    }

    fn cost_for_each_row(&self, relation: &Relation, per_row: f64) -> u64 {
        if per_row < LEAST_PER_ROW { 0 } else { (per_row * self.estimate(relation).rows) as u64 }
    }
}

/// For each row.
fn key_cost(data_type: &DataType) -> f64 {
    if data_type.is_primitive() { FIXED_KEY_PER_ROW } else { TEXT_KEY_PER_ROW }
}

/// For each row.
fn expression_cost(expression: &Expression) -> f64 {
    let has_text = || expression.operands.iter().chain([expression]).any(|value| value.data_type.is_string());
    let own = match &expression.kind {
        ExpressionKind::Column(_) | ExpressionKind::Literal(_) => 0.0,
        ExpressionKind::Call { function, .. }
            if ["regexp", "md5", "sha", "json."].iter().any(|name| function.starts_with(name)) =>
        {
            150.0
        }
        ExpressionKind::Call { .. } | ExpressionKind::Cast { .. } | ExpressionKind::Like { .. }
            if has_text() =>
        {
            25.0
        }
        ExpressionKind::Call { .. } => 5.0,
        ExpressionKind::OverElements(_) => 50.0,
        _ => 0.5,
    };
    own + expression.operands.iter().map(expression_cost).sum::<f64>()
}
