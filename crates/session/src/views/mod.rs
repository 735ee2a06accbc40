//! What a view means: the sources that its query was resolved to, and the columns that it was written for.

pub(crate) mod column_names;
mod foreign;
pub(crate) mod pending;
pub(crate) mod sources;
