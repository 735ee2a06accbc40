//! One reservation, shared by all the buffers of a scan.

use std::sync::Arc;

use crossdock_protocol::Result;
use crossdock_resources::Reservation;
use parking_lot::Mutex;

#[derive(Clone)]
pub(crate) struct Memory(Arc<Mutex<Reservation>>);

/// One buffer's part of the reservation, given back when dropped.
pub(crate) struct Held {
    memory: Memory,
    bytes: usize,
}

impl Memory {
    pub fn new(reservation: Reservation) -> Self {
        Self(Arc::new(Mutex::new(reservation)))
    }

    pub fn held_bytes(&self) -> usize {
        self.0.lock().bytes()
    }

    /// What could be added without taking from other operators' floors.
    pub fn spare_bytes(&self) -> usize {
        let reservation = self.0.lock();
        reservation.available() - reservation.bytes()
    }

    pub fn hold(&self, bytes: usize) -> Result<Held> {
        let mut held = Held { memory: self.clone(), bytes: 0 };
        held.grow_to(bytes)?;
        Ok(held)
    }
}

impl Held {
    pub fn grow_to(&mut self, bytes: usize) -> Result<()> {
        if bytes > self.bytes {
            let reservation = &mut *self.memory.0.lock();
            reservation.resize(reservation.bytes() + bytes - self.bytes)?;
            self.bytes = bytes;
        }
        Ok(())
    }
}

impl Drop for Held {
    fn drop(&mut self) {
        let reservation = &mut *self.memory.0.lock();
        let granted = reservation.try_resize(reservation.bytes() - self.bytes);
        debug_assert!(granted, "a reservation can always shrink");
    }
}
