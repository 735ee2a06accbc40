//! Runs a plan on one thread within a memory share.
