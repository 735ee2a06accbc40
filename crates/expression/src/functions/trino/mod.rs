//! The kernels of Trino's functions, where no other kernel gives Trino's answer.
//!
//! A statement never names one. `crates/sql/src/trino/functions.sql` says which function comes to which kernels.

mod addresses;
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
mod zoned_formats;

use super::signature::Function;

pub(super) fn all() -> Vec<Function> {
    let modules = [
        addresses::all,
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
        zoned_formats::all,
    ];
    modules.into_iter().flat_map(|all| all()).collect()
}
