//! One readable script for each race, and seeded simulation for the races that nobody thought of.

mod analysts;
mod failovers;
mod long_shuffle;
mod overload;
mod script;
mod sharing;
mod simulation;
mod uneven_machines;
