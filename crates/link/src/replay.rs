//! Lets a conversation move to a new connection without losing or repeating a message.
//!
//! After a partition, TCP may wait as long again before it retransmits. So each end counts the messages that it has
//! received, and keeps those that it has sent until the other end has reported that count.

use std::collections::VecDeque;

use crossdock_protocol::{ErrorKind, Result};
use serde::Serialize;

use crate::Sender;

pub struct ReplayingSender<T> {
    sender: Sender<T>,
    /// How many messages came before those in `unacknowledged`.
    acknowledged: u64,
    unacknowledged: VecDeque<T>,
    /// How many of `unacknowledged` the present connection has been given.
    sent: usize,
}

impl<T: Serialize> ReplayingSender<T> {
    pub fn new(sender: Sender<T>) -> Self {
        Self { sender, acknowledged: 0, unacknowledged: VecDeque::new(), sent: 0 }
    }

    /// Forgets the first `received` messages of the conversation.
    pub fn acknowledge(&mut self, received: u64) {
        let count = received.saturating_sub(self.acknowledged).min(self.sent as u64);
        self.unacknowledged.drain(..count as usize);
        self.acknowledged += count;
        self.sent -= count as usize;
    }

    /// If this is cancelled, the conversation must move before more is sent.
    pub async fn send_all(&mut self, messages: Vec<T>) -> Result<()> {
        self.unacknowledged.extend(messages);
        self.flush().await
    }

    /// Sends whatever the present connection has not been given.
    pub async fn flush(&mut self) -> Result<()> {
        let first = std::mem::replace(&mut self.sent, self.unacknowledged.len());
        self.sender.send_all(&self.unacknowledged.make_contiguous()[first..]).await
    }

    /// Goes on with `sender`. The other end has `received` so many messages, and reads no more from the old connection.
    pub fn move_to(&mut self, sender: Sender<T>, received: u64) -> Result<()> {
        self.acknowledge(received);
        if self.acknowledged != received {
            return Err(ErrorKind::Protocol.with("the two ends have counted different messages"));
        }
        self.sender = sender;
        self.sent = 0;
        Ok(())
    }
}
