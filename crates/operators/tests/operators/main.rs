//! Tests of the operators, through `execute`.

mod bounds;
mod inputs;
mod join;
mod recursion;
mod sort;
mod table;
mod window;
