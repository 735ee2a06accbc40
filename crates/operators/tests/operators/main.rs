//! Tests of the operators, through `execute`.

mod aggregate;
mod bounds;
mod encodings;
mod inputs;
mod join;
mod recursion;
mod sharing;
mod shortlist;
mod sort;
mod streaming;
mod table;
mod window;
