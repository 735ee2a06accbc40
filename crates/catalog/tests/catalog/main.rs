//! The catalog over real and in-memory stores, with rival coordinators and lost stores.

mod busy_tables;
mod fencing;
mod fixture;
mod planning;
mod sweeping;
