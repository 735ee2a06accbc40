//! Runs attempts under a lease and a memory budget.
