//! Brings what earlier builds have stored up to today's format.

pub(crate) mod earlier_root;
pub(crate) mod quotient_columns;
pub(crate) mod upgrade;
