//! Flow control for the parts of large messages, so that they leave the network's queues short.
//!
//! A heartbeat can pass the parts that its sender still holds, but not those in a socket or a router. TCP fills
//! those until packets are lost, which on a slow link takes longer than a lease lasts. So the receiver acknowledges
//! each part, and the sender has only as many under way as are acknowledged promptly.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

pub const PART_BYTES: usize = 32 << 10;

pub const MAX_PARTS_UNDER_WAY: usize = 64;

const FIRST_WINDOW_BYTES: usize = 2 * PART_BYTES;

/// A part that is acknowledged later than this has waited in a queue.
const TARGET_DELAY: Duration = Duration::from_millis(200);

pub struct Window {
    bytes: usize,
    /// When each part that is under way was sent, and its size.
    sent: VecDeque<(Instant, usize)>,
    last_receipt: Instant,
}

impl Default for Window {
    fn default() -> Self {
        Self { bytes: FIRST_WINDOW_BYTES, sent: VecDeque::new(), last_receipt: Instant::now() }
    }
}

impl Window {
    pub fn is_open(&self) -> bool {
        let sent_bytes: usize = self.sent.iter().map(|(_, bytes)| bytes).sum();
        sent_bytes < self.bytes && self.sent.len() < MAX_PARTS_UNDER_WAY
    }

    pub fn note_sent(&mut self, bytes: usize) {
        // Others may have begun to use the link during a pause.
        if self.sent.is_empty() && self.last_receipt.elapsed() > TARGET_DELAY {
            self.bytes = self.bytes.min(FIRST_WINDOW_BYTES);
        }
        self.sent.push_back((Instant::now(), bytes));
    }

    pub fn note_received(&mut self) {
        let Some((sent, bytes)) = self.sent.pop_front() else { return };
        self.last_receipt = Instant::now();
        let wanted = if sent.elapsed() <= TARGET_DELAY { self.bytes + bytes } else { self.bytes / 2 };
        self.bytes = wanted.clamp(PART_BYTES, MAX_PARTS_UNDER_WAY * PART_BYTES);
    }
}
