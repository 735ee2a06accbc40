//! Orders the messages to one worker, so that a lease or a stop never waits for more than a part of a task.
//!
//! A task may take megabytes, and all workers' tasks share the coordinator's link. A worker whose lease
//! waited behind them would give up all of its work, and then be sent the same tasks again.

use std::collections::VecDeque;

use crossdock_link::{PART_BYTES, Window};
use crossdock_protocol::AttemptId;
use crossdock_protocol::messages::ToWorker;

#[derive(Default)]
pub(crate) struct SendQueue {
    small: Vec<ToWorker>,
    /// Large starts, and the stops that must not pass them.
    large: VecDeque<ToWorker>,
    pub(crate) window: Window,
}

impl SendQueue {
    /// Whether anything may be sent now.
    pub(crate) fn is_ready(&self) -> bool {
        !self.small.is_empty() || (!self.large.is_empty() && self.window.is_open())
    }

    pub(crate) fn extend(&mut self, messages: impl IntoIterator<Item = ToWorker>) {
        for message in messages {
            match &message {
                ToWorker::Start(assignment) if assignment.task.len() > PART_BYTES => {
                    self.large.push_back(message)
                }
                ToWorker::Stop { attempt } => match self.position_of_start(*attempt) {
                    Some(position) => self.large.insert(position + 1, message),
                    None => self.small.push(message),
                },
                _ => self.small.push(message),
            }
        }
    }

    /// All that is small, and the next part of what is large.
    pub(crate) fn take_batch(&mut self) -> Vec<ToWorker> {
        let next = match self.large.front_mut() {
            _ if !self.window.is_open() => None,
            Some(ToWorker::Start(assignment)) if assignment.task.len() > PART_BYTES => {
                self.window.note_sent(PART_BYTES);
                Some(ToWorker::TaskPart {
                    attempt: assignment.attempt,
                    bytes: assignment.task.split_to(PART_BYTES),
                })
            }
            _ => self.large.pop_front(),
        };
        self.small.extend(next);
        std::mem::take(&mut self.small)
    }

    fn position_of_start(&self, attempt: AttemptId) -> Option<usize> {
        self.large
            .iter()
            .position(|message| matches!(message, ToWorker::Start(start) if start.attempt == attempt))
    }
}
