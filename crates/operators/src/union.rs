//! One input after another.

use crossdock_plan::Batches;
use crossdock_protocol::Result;

pub(crate) fn open(inputs: Vec<Batches>) -> Result<Batches> {
    Ok(Box::new(inputs.into_iter().flatten()))
}
