//! Rows between operators, in encodings that are cheap to compute on.
//!
//! A [`Batch`] is some [`Column`]s and a selection of their rows. A column's encoding is no part of its type, and may
//! change from one batch to the next. So an operator has fast paths for the encodings that it gains from, and calls
//! [`Column::flatten`] for the others. `journal/encoded-batches.md` has the reasons and the measurements.
//!
//! This crate only holds and moves values. It knows nothing of what SQL does with them.

mod batch;
mod column;
mod compress;
mod concat;
mod flags;
mod integers;
mod prefetch;
pub mod records;
mod runs;
mod size;
mod step;
mod take;
mod template;
pub mod testing;
mod uuids;
mod vectors;

pub use batch::{Batch, BatchStream, flattened, from_flat};
pub use column::{Column, Constant, Dictionary, Entries, flatten_all};
pub use compress::{compress, compress_in_place, expand, extend_repeated, filter_nulls};
pub use concat::concat_nulls;
pub use flags::{flags_of, flags_of_pairs, set_rows, update_by_flags};
pub use integers::{Bounds, Integers, Narrow, Values, Width, is_narrowable};
pub use prefetch::prefetch;
pub use runs::Runs;
pub use size::{ARRAY_OVERHEAD_BYTES, column_bytes};
pub use step::Step;
pub use take::{take, take_flags, take_nulls, take_values, trimmed};
pub use template::{Template, Templated};
pub use uuids::Uuids;
pub use vectors::{extend_mapped, map_pairs, map_values, update_values, vectorized};
