//! Functions that draw random values.
//!
//! The generator belongs to the thread. An attempt runs on one, and seeds it, so that a task can be run again with
//! the same draws. It is a cryptographic one, since the values may serve as secrets.

use std::cell::RefCell;
use std::sync::Arc;

use arrow::array::{ArrayRef, BinaryViewArray, Float64Array};
use arrow::datatypes::DataType;
use crossdock_plan::Extension;
use crossdock_protocol::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::arguments::Arguments;
use super::signature::{Function, Returns, builtin, overload};
use crate::cast::wrapped;

thread_local!(static GENERATOR: RefCell<StdRng> = RefCell::new(StdRng::from_os_rng()));

/// Decides what this thread draws from now on.
pub fn seed_draws(seed: u128) {
    let mut key = [0; 32];
    key[..16].copy_from_slice(&seed.to_le_bytes());
    GENERATOR.set(StdRng::from_seed(key));
}

pub(super) fn all() -> Vec<Function> {
    let uuid = Returns::Always(Extension::Uuid.data_type());
    vec![
        builtin("random", [overload(&[], Returns::Always(DataType::Float64), fractions)]).volatile(),
        builtin("gen_random_uuid uuid uuidv4", [overload(&[], uuid, uuids)]).volatile(),
    ]
}

fn fractions(arguments: &Arguments) -> Result<ArrayRef> {
    GENERATOR.with_borrow_mut(|generator| {
        let fractions = (0..arguments.rows).map(|_| generator.random::<f64>());
        Ok(Arc::new(Float64Array::from_iter_values(fractions)) as ArrayRef)
    })
}

fn uuids(arguments: &Arguments) -> Result<ArrayRef> {
    GENERATOR.with_borrow_mut(|generator| {
        let draw = |_| {
            uuid::Builder::from_random_bytes(generator.random::<u128>().to_le_bytes())
                .into_uuid()
                .into_bytes()
        };
        wrapped(Arc::new(BinaryViewArray::from_iter_values((0..arguments.rows).map(draw))), Extension::Uuid)
    })
}
