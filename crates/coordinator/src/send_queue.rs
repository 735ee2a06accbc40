//! Orders the messages to one worker, so that a lease or a stop never waits for more than a part of a large one.
//!
//! A plan or a log may take megabytes, and all workers' messages share the coordinator's link. A worker whose lease
//! waited behind them would give up all of its work, and then be sent the same again. The messages of one query
//! keep their order, except that a stop passes all but its own start.

use std::collections::VecDeque;

use bytes::Bytes;
use crossdock_link::{PART_BYTES, Window};
use crossdock_protocol::messages::ToWorker;
use crossdock_protocol::{AttemptId, QueryId, Result};

#[derive(Default)]
pub(crate) struct SendQueue {
    ready: Vec<ToWorker>,
    /// The parts of large messages, and the messages that must not pass them.
    waiting: VecDeque<Waiting>,
    pub(crate) window: Window,
}

struct Waiting {
    message: ToWorker,
    query: Option<QueryId>,
    /// The attempt that the message starts, or helps to.
    starts: Option<AttemptId>,
}

impl SendQueue {
    /// Whether anything may be sent now.
    pub(crate) fn is_ready(&self) -> bool {
        !self.ready.is_empty() || (!self.waiting.is_empty() && self.window.is_open())
    }

    pub(crate) fn push(&mut self, message: ToWorker) -> Result<()> {
        let query = query_of(&message);
        let starts = if let ToWorker::Start(assignment) = &message { Some(assignment.attempt) } else { None };
        if query.is_some() && crossdock_link::encoded_bytes(&message) > PART_BYTES {
            let mut rest = Bytes::from(crossdock_link::encode(&message)?);
            while !rest.is_empty() {
                let bytes = rest.split_to(PART_BYTES.min(rest.len()));
                let message = ToWorker::Part { bytes, is_last: rest.is_empty() };
                self.waiting.push_back(Waiting { message, query, starts });
            }
            return Ok(());
        }
        let must_follow = |earlier: &Waiting| match message {
            ToWorker::Stop { attempt } => earlier.starts == Some(attempt),
            _ => query.is_some() && earlier.query == query,
        };
        match self.waiting.iter().rposition(must_follow) {
            Some(position) => self.waiting.insert(position + 1, Waiting { message, query, starts }),
            None => self.ready.push(message),
        }
        Ok(())
    }

    /// All that is ready, then the next part of a large message, and what waited only for that.
    pub(crate) fn take_batch(&mut self) -> Vec<ToWorker> {
        let mut may_send_part = self.window.is_open();
        while let Some(next) =
            self.waiting.pop_front_if(|next| may_send_part || !matches!(next.message, ToWorker::Part { .. }))
        {
            if let ToWorker::Part { bytes, .. } = &next.message {
                self.window.note_sent(bytes.len());
                may_send_part = false;
            }
            self.ready.push(next.message);
        }
        std::mem::take(&mut self.ready)
    }
}

fn query_of(message: &ToWorker) -> Option<QueryId> {
    match message {
        ToWorker::Plan { stage, .. }
        | ToWorker::FileTail { stage, .. }
        | ToWorker::Homes { stage, .. }
        | ToWorker::Winners { stage, .. }
        | ToWorker::Read { stage, .. }
        | ToWorker::Saved { stage, .. } => Some(stage.query),
        ToWorker::Start(assignment) => Some(assignment.attempt.query()),
        ToWorker::Forget { stages } => stages.first().map(|stage| stage.query),
        ToWorker::Relay(relay) => Some(relay.stage.query),
        ToWorker::Copy(order) => Some(order.input.stage.query),
        _ => None,
    }
}
