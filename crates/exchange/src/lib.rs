//! Moves rows between stages through the spool.
