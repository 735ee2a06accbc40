//! Puts the values of an inequality on one line of floats, whatever their type.
//!
//! Values that differ may share a place, but their order is never turned round. So comparing places
//! lets some pairs through that do not match, which the residual then drops, and loses none that do.

use std::collections::BTreeSet;

use arrow::array::{Array, ArrayRef};
use crossdock_batch::Batch;
use crossdock_expression::{Evaluator, places};
use crossdock_plan::{Inequality, Margin, Side};
use crossdock_protocol::Result;

/// The place of a build row that can match nothing. Its negation is that of such a probe row.
pub(super) const NOWHERE: f64 = f64::INFINITY;

/// A larger one could move the place of an infinite value, so it is taken to rule nothing out.
const MAX_MARGIN: f64 = 1e200;
/// Covers the rounding of a `real` difference.
const MARGIN_ERROR: f64 = 1e-6;
/// Covers the rounding of two places and of their sum with a margin.
const PLACE_ERROR: f64 = 16.0 * f64::EPSILON;

/// An inequality, restated so that a pair can match only if the build row's place is at most the probe row's.
pub(super) struct Line {
    lesser: Side,
    left: Evaluator,
    right: Evaluator,
    margin: Option<f64>,
    left_columns: BTreeSet<usize>,
    right_columns: BTreeSet<usize>,
}

impl Line {
    pub fn new(inequality: &Inequality) -> Result<Self> {
        let measure = |value: ArrayRef| places(&value).map_or(f64::MAX, |places| places[0]);
        let margin = match &inequality.margin {
            Margin::None => None,
            Margin::Plus(value) => Some(measure(value.to_array()?)),
            Margin::Minus(value) => Some(-measure(value.to_array()?)),
        };
        Ok(Self {
            lesser: inequality.lesser,
            left: Evaluator::new(inequality.value(Side::Left))?,
            right: Evaluator::new(inequality.value(Side::Right))?,
            left_columns: inequality.value(Side::Left).columns(),
            right_columns: inequality.value(Side::Right).columns(),
            margin: margin.map(|margin| if margin.abs() <= MAX_MARGIN { margin } else { f64::INFINITY }),
        })
    }

    /// The columns that the places of `side` are computed from.
    pub fn columns(&self, side: Side) -> &BTreeSet<usize> {
        if side == Side::Left { &self.left_columns } else { &self.right_columns }
    }

    pub fn of_build_rows(&self, side: Side, rows: &Batch) -> Vec<f64> {
        self.of_rows(side, rows, if side == self.lesser { 1.0 } else { -1.0 }, NOWHERE)
    }

    pub fn of_probe_rows(&self, side: Side, rows: &Batch) -> Vec<f64> {
        self.of_rows(side, rows, if side == self.lesser { -1.0 } else { 1.0 }, -NOWHERE)
    }

    fn of_rows(&self, side: Side, rows: &Batch, sign: f64, of_null: f64) -> Vec<f64> {
        // A value that fails is an error only in a pair that gets as far as the residual.
        let values = if side == Side::Left { &self.left } else { &self.right }.evaluate_batch(rows);
        let values = values.and_then(|values| values.flatten());
        let Some((mut places, values)) = values.ok().and_then(|values| Some((places(&values)?, values)))
        else {
            return vec![-of_null.clamp(f64::MIN, f64::MAX); rows.rows()];
        };
        if let Some(margin) = self.margin.filter(|_| side != self.lesser) {
            for place in &mut places {
                let error = margin.abs() * MARGIN_ERROR + place.abs() * PLACE_ERROR;
                let moved = *place + margin + error;
                *place = if moved.is_nan() { f64::MAX } else { moved.clamp(f64::MIN, f64::MAX) };
            }
        }
        places.iter_mut().for_each(|place| *place *= sign);
        if let Some(nulls) = values.logical_nulls() {
            (!nulls.inner()).set_indices().for_each(|row| places[row] = of_null);
        }
        places
    }
}
