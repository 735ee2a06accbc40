//! A real coordinator and store, with workers that do only what each test tells them to.
//! "Trap" numbers are those of `journal/fencing.md`.

mod assignments;
mod cleanup;
mod crowd;
mod limits;
mod rig;
mod sentinels;
mod streamed_log;
mod takeover;
mod winners;
