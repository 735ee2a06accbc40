//! Orders the messages to the coordinator, so that a heartbeat never waits for more than a part of a report.
//!
//! A report may carry a megabyte of rows, and all workers' reports share the coordinator's link. A worker whose
//! heartbeats waited behind them would lose its lease, and then be asked for the same rows again.

use std::collections::VecDeque;

use bytes::Bytes;
use crossdock_protocol::Result;
use crossdock_protocol::messages::ToCoordinator;

const PART_BYTES: usize = 32 << 10;

#[derive(Default)]
pub(crate) struct SendQueue {
    heartbeats: Vec<ToCoordinator>,
    in_order: VecDeque<ToCoordinator>,
}

impl SendQueue {
    pub(crate) fn is_empty(&self) -> bool {
        self.heartbeats.is_empty() && self.in_order.is_empty()
    }

    pub(crate) fn push(&mut self, message: ToCoordinator) -> Result<()> {
        match &message {
            // A draining worker leaves once a heartbeat is answered, so then its reports must have gone before.
            ToCoordinator::Heartbeat(heartbeat) if !heartbeat.draining => self.heartbeats.push(message),
            _ if crossdock_link::encoded_bytes(&message) <= PART_BYTES => self.in_order.push_back(message),
            _ => {
                let mut rest = Bytes::from(crossdock_link::encode(&message)?);
                while !rest.is_empty() {
                    let bytes = rest.split_to(PART_BYTES.min(rest.len()));
                    self.in_order.push_back(ToCoordinator::Part { bytes, is_last: rest.is_empty() });
                }
            }
        }
        Ok(())
    }

    /// The heartbeats, and about a part's worth of the rest.
    pub(crate) fn take_batch(&mut self) -> Vec<ToCoordinator> {
        let mut batch = std::mem::take(&mut self.heartbeats);
        let mut bytes = 0;
        while bytes < PART_BYTES
            && let Some(message) = self.in_order.pop_front()
        {
            bytes += crossdock_link::encoded_bytes(&message);
            batch.push(message);
        }
        batch
    }
}
