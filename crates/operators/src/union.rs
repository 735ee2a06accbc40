//! One input after another.

use crossdock_plan::Batches;
use crossdock_protocol::{ErrorKind, Result};

pub(crate) fn open(_inputs: Vec<Batches>) -> Result<Batches> {
    Err(ErrorKind::Unsupported.with("union"))
}
