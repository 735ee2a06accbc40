//! The kernels of Trino's functions, where no other kernel gives Trino's answer.
//!
//! A statement never names one. `crates/sql/src/trino/functions.sql` says which function comes to which kernels.

mod bytes;
mod casts;
mod collections;
mod format;
mod guards;
mod json;
mod json_casts;
mod json_paths;
mod moment_text;
mod moments;
mod numbers;
mod patterns;
mod spelling;
mod text;

use super::signature::Function;

pub(super) fn all() -> Vec<Function> {
    let modules = [
        bytes::all,
        casts::all,
        collections::all,
        format::all,
        guards::all,
        json::all,
        json_paths::all,
        moments::all,
        numbers::all,
        patterns::all,
        text::all,
    ];
    modules.into_iter().flat_map(|all| all()).collect()
}
