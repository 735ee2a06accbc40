//! One readable script for each race, and seeded simulation for the races that nobody thought of.

mod script;
mod sharing;
mod simulation;
