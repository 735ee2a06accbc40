//! One input after another.

use crossdock_batch::BatchStream;
use crossdock_protocol::Result;

pub(crate) fn open(inputs: Vec<BatchStream>) -> Result<BatchStream> {
    Ok(Box::new(inputs.into_iter().flatten()))
}
