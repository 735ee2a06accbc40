//! Evaluates expressions and aggregate functions exactly.
